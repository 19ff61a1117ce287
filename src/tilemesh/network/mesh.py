"""The mesh network of one boot of one node.

Delivery is reliable on each hop and best effort end to end: a message may be dropped, duplicated
or reordered, but is never altered or delivered long after its lifetime. After any call that
passes a frame or a message, the driver calls `pop_transmission` until it returns None.
"""

import math
from collections.abc import Hashable, Iterable
from typing import Any, Final, NamedTuple

from tilemesh.network.discovery import beacons
from tilemesh.network.discovery.advertiser import Advertiser
from tilemesh.network.discovery.beacons import HOP_COST, UNREACHABLE, decode_position
from tilemesh.network.discovery.neighbours import NeighbourTable
from tilemesh.network.link import frames
from tilemesh.network.link.frames import MalformedFrameError
from tilemesh.network.link.link import Link
from tilemesh.network.link.link_table import LinkTable
from tilemesh.network.load import BUSY_LOAD
from tilemesh.network.packets import MAX_MESSAGE_BYTES, MAX_PRIORITY, NO_NODE, Packet, PacketKind
from tilemesh.network.routing.attachment import Attachment
from tilemesh.network.routing.distance_vector import DistanceVector
from tilemesh.network.routing.router import Router
from tilemesh.network.scheduler import Scheduler
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase, Platform
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import Send, SendOutcome, SendReport, TrafficClass

_FIXED_BYTES: Final = 14_000
_ROUTER_MAINTENANCE_INTERVAL_S: Final = 0.5
_SCOUT_MAINTENANCE_INTERVAL_S: Final = 1.0
_PAUSE_TIMEOUT_S: Final = 8.0
"""A node whose timer is this late was paused: its sessions end, so buffered frames are void."""
_MAX_WAITING_LINK_S: Final = 60.0
"""A scout that launches later than this opens no link before. Relays cannot serve such a crowd."""
_MAX_INHERITED_AGE_S: Final = 5.0
"""A replacement keeps its predecessor's age, and so its position in the queue, up to this.

So does a relayed `FEED` packet on a saturated channel. Backpressure bounds its queues, and packets
that expire behind the bottleneck would waste all of its air time.
"""


class Delivery(NamedTuple):
    source: int
    payload: bytes


class Relay(NamedTuple):
    node_id: int
    position: Vector
    is_landed: bool
    cost: float
    """Of the best route, in good hops; infinite without one."""


class Neighbour(NamedTuple):
    """A relay or a tablet that is heard directly, and whose link is not down."""

    node_id: int
    position: Vector
    is_landed: bool
    distance_m: float
    """The smoothed signal strength, as a radio distance."""
    cost: float
    """Of this link, in good hops."""
    received_at: float
    tablet_cost: float
    """From it to its nearest tablet."""
    is_search_blocked: bool
    """It should search for contact, but cannot fly."""


def _convert_to_hops(cost: int) -> float:
    return cost / HOP_COST if cost < UNREACHABLE else math.inf


class Mesh:
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        platform: Platform,
        now: float,
        mission_s: float = 0.0,
    ) -> None:
        """`now` may have any origin. `mission_s` is the time since the launch, if it is known."""
        if plan.radio.frame_bytes < frames.MIN_FRAME_BYTES:
            raise ValueError(
                f"radio.frame_bytes is {plan.radio.frame_bytes}; "
                f"the mesh needs at least {frames.MIN_FRAME_BYTES}"
            )
        if plan.drone_count >= frames.MAX_NODE_COUNT:
            raise ValueError(
                f"drone_count is {plan.drone_count}; the limit is {frames.MAX_NODE_COUNT - 1}"
            )
        self._node_id = node_id
        self._plan = plan
        self._table = LinkTable(node_id, plan, platform, now)
        self._context = self._table.context
        self._scheduler = Scheduler(self._context)
        platform.tune_radio(self._context.get_channel(node_id))
        self._buffer = self._context.buffer
        self._neighbours = neighbours = NeighbourTable(plan, self._table)
        self._vector = DistanceVector(neighbours, now)
        self._advertiser = Advertiser(
            plan, platform, self._context, neighbours, self._vector, now, mission_s
        )
        self._router = Router(
            plan, self._table, neighbours, self._vector, self._advertiser.directory, now
        )
        self._attachment = Attachment(self._table, neighbours, self._send_keep_alive)
        self._buffer.memory_bytes += _FIXED_BYTES
        self._table_bytes = 0
        self._waiting_packets: list[Packet] = []
        """Without a route, until the next maintenance."""
        self._maintenance_at = now
        self._is_launch_late = (
            plan.get_launch_time_s(node_id) - plan.sortie.start_s > _MAX_WAITING_LINK_S
        )

    def send(
        self,
        now: float,
        destination: int,
        payload: bytes,
        traffic_class: TrafficClass,
        *,
        key: Hashable | None = None,
        priority: int = 0,
        is_expendable: bool = False,
    ) -> bool:
        """Queue a message. Return False if the queue is full or `destination` has no route now.

        The message replaces one with the same `destination` and `key` that has not been started.
        A higher `priority` goes first within `traffic_class` at every hop. A periodic report
        `is_expendable`: it saves the confirmations, and a forged link acknowledgement can drop it.
        """
        self._check_message(destination, payload, priority)
        packet = Packet(self._node_id, destination, traffic_class, payload, now, priority, key=key)
        packet.is_expendable = is_expendable
        previous = None if key is None else self._buffer.find_packet(destination, key)
        if previous is None or previous.is_started or previous in self._waiting_packets:
            is_queued = self._admit_packet(now, packet) and self._route_packet(now, packet)
        else:
            is_queued = self._replace_packet(now, previous, packet)
        self._reroute_packets(now)
        return is_queued

    def multicast(
        self, now: float, destinations: Iterable[int], payload: bytes, traffic_class: TrafficClass
    ) -> bool:
        """Queue a message for each of `destinations`. Return whether all were accepted."""
        results = [
            Mesh.send(self, now, node_id, payload, traffic_class) for node_id in destinations
        ]
        return all(results)

    def broadcast(self, now: float, payload: bytes, receivers: Iterable[int] | None = None) -> bool:
        """Send one unacknowledged frame to every node in range. Return False if too many wait.

        With `receivers`, it is sent only on their channels.
        """
        if len(payload) > self.max_broadcast_bytes:
            raise ValueError(
                f"payload has {len(payload)} bytes; the limit is {self.max_broadcast_bytes}"
            )
        return self._advertiser.broadcast(now, payload, receivers)

    def create_broadcast_frame(self, now: float, payload: bytes) -> bytes:
        """Return a frame that `broadcast` could have queued. Another thread may call this."""
        return self._advertiser.sign_message(now, payload)

    @property
    def max_broadcast_bytes(self) -> int:
        return self._context.frame_bytes - beacons.BROADCAST_OVERHEAD_BYTES

    def set_announcement(self, now: float, payload: bytes) -> None:
        """Have the beacons flood `payload` from this tablet, instead of its earlier ones."""
        if len(payload) > self.max_announcement_bytes:
            raise ValueError(
                f"payload has {len(payload)} bytes; the limit is {self.max_announcement_bytes}"
            )
        if self._advertiser.announcements.set_payload(payload):
            self._advertiser.announce_change()

    def get_announcement(self, tablet_id: int) -> bytes | None:
        """Return the newest announcement of `tablet_id` that has arrived, however old it is."""
        return self._advertiser.announcements.get_payload(self._plan.tablet_ids.index(tablet_id))

    def raise_shared_value(self, value: bytes) -> None:
        """Have the beacons flood `value` from any relay or tablet, unless a greater one is out."""
        if len(value) > self.max_announcement_bytes:
            raise ValueError(
                f"value has {len(value)} bytes; the limit is {self.max_announcement_bytes}"
            )
        if self._advertiser.announcements.raise_shared_value(value):
            self._advertiser.announce_change()

    def get_shared_value(self) -> bytes:
        """Return the greatest that has arrived; empty if none has."""
        return self._advertiser.announcements.shared_value

    def request_beacon(self, now: float) -> None:
        """Have this relay or tablet send one at the next `poll`, whatever their usual rate."""
        self._advertiser.request_beacon(now)

    @property
    def max_announcement_bytes(self) -> int:
        """15, or 8 in the shortest frames."""
        space = self._context.frame_bytes - beacons.BEACON_OVERHEAD_BYTES - beacons.ROUTE_BYTES
        return min(beacons.MAX_ANNOUNCEMENT_BYTES, space - beacons.ANNOUNCEMENT_OVERHEAD_BYTES)

    def may_reach(self, destination: int) -> bool:
        """Return whether a message for `destination` is worth sending."""
        return self.estimate_cost(destination) < math.inf

    def set_relaying(self, now: float, is_relay: bool) -> None:
        """Start or stop offering routes. Packets that still arrive are forwarded."""
        if is_relay != self._advertiser.is_relay:
            self._table.set_relaying(self._node_id, is_relay)
            self._vector.update_routes(now)
            self._advertiser.set_relaying(now, is_relay)

    def set_search_blocked(self, is_blocked: bool) -> None:
        """Set the `Neighbour.is_search_blocked` that this node's beacons carry."""
        self._advertiser.is_search_blocked = is_blocked

    def handle_frame(
        self, now: float, frame: bytes, distance_m: float, age_s: float
    ) -> list[Delivery]:
        """Process arbitrary bytes from the radio, and return the messages that they complete."""
        if now >= self._maintenance_at:
            self._run_maintenance(now)
        self._context.counters["received_frames"] += 1
        try:
            self._context.charge_authentication(frame)
            sender, is_hello = frames.decode_prefix(frame)
            if sender == self._node_id or sender >= self._context.node_count:
                raise MalformedFrameError(f"node {sender} cannot be a neighbour")
            if frames.is_broadcast(frame):
                if age_s > _PAUSE_TIMEOUT_S:
                    return []
                payload = self._advertiser.handle_broadcast(now, sender, frame, distance_m)
                if self._advertiser.is_relay and self._vector.can_gain_tablet_route(sender):
                    self._update_routes(now)
                return [] if payload is None else [Delivery(sender, payload)]
            packets = self._table.handle_frame(now, sender, frame, is_hello)
        except MalformedFrameError:
            self._context.counters["malformed_frames"] += 1
            packets = None
        if packets is not None:
            self._neighbours.record_signal(now, sender, distance_m)
        deliveries, received_classes = [], 0
        for packet in packets or ():
            received_classes |= 1 << packet.traffic_class
            self._router.record_arrival(now, packet)
            if packet.destination != self._node_id:
                self._relay_packet(now, packet)
                continue
            self._record_gateway(now, packet)
            if packet.kind is PacketKind.DATA:
                deliveries.append(Delivery(packet.source, packet.payload))
                continue
            try:
                self._handle_notice(now, packet, distance_m)
            except MalformedFrameError:
                self._context.counters["malformed_frames"] += 1
        self._reroute_packets(now)
        if received_classes and (link := self._table.links.get(sender)):
            link.apply_backpressure(now, received_classes)
        return deliveries

    def handle_send_report(self, now: float, report: SendReport) -> None:
        link = self._scheduler.handle_report(now, report)
        if link is not None and report.outcome is SendOutcome.DELIVERED:
            self._neighbours.record_signal(now, link.peer, report.distance_m)
        self._reroute_packets(now)

    def poll(self, now: float) -> None:
        if now >= self._maintenance_at:
            self._run_maintenance(now)
        if now >= self._scheduler.wakeup_at:
            self._scheduler.wakeup_at = math.inf  # The next pop_transmission runs the timers.
        if now >= self._advertiser.deadline:
            self._advertiser.poll(now)

    def pop_transmission(self, now: float) -> Send | None:
        transmission = self._scheduler.pop_transmission(now)
        while self._context.unrouted_packets:
            self._reroute_packets(now)
            transmission = transmission or self._scheduler.pop_transmission(now)
        return transmission

    def get_deadline(self) -> float:
        return min(self._maintenance_at, self._scheduler.wakeup_at, self._advertiser.deadline)

    def get_memory_bytes(self) -> int:
        return self._buffer.memory_bytes + self._table_bytes

    def limit_growth(self, byte_count: int) -> None:
        """Refuse packets, and hold back neighbours, so as to grow by at most `byte_count`."""
        self._buffer.limit_growth(byte_count)

    def is_attached(self, now: float) -> bool:
        """Return whether a scout has a working link to a relay, or any other node a neighbour.

        On a saturated channel, a gateway suffices: the scout's next message opens the link.
        """
        entries, links = self._neighbours.entries, self._table.links
        if self._context.is_router(self._node_id):
            return bool(self._neighbours.list_usable())
        if self._context.load_meter.is_saturated and self.get_gateway() is not None:
            return True
        return any(
            link.is_established and not link.is_down and peer in entries and entries[peer].is_relay
            for peer, link in links.items()
        )

    def is_relaying(self) -> bool:
        return self._advertiser.is_relay

    def is_landed(self) -> bool:
        """Return whether this node has landed. Waiting for the launch does not count."""
        return self._advertiser.is_landed

    def get_gateway(self) -> int | None:
        """Return the relay to which this node reports its position, unless it relays itself."""
        gateway = self._attachment.gateway
        link = self._table.links.get(gateway)
        is_deferred = self._context.load_meter.is_saturated and gateway in self._neighbours.entries
        is_usable = not link.is_down if link else is_deferred
        return gateway if is_usable and not self._context.is_router(self._node_id) else None

    def record_gateway(self, now: float, scout: int, gateway: int) -> None:
        """Route to `scout`, which need not have sent this node anything, through `gateway`."""
        self._router.record_gateway(now, scout, gateway)

    def get_uplink(self, tablet_id: int | None = None) -> Neighbour | None:
        """Return the first hop toward `tablet_id`, or else the nearest tablet; None without one."""
        if tablet_id is None:
            tablet_id = min(self._plan.tablet_ids, key=self.estimate_cost)
        if self.estimate_cost(tablet_id) in (0, math.inf):
            return None
        costs = {
            item: item.cost + self.estimate_cost_from(item.node_id, tablet_id)
            for item in self.list_neighbours()
        }
        return min(
            (item for item in costs if costs[item] < math.inf), key=costs.__getitem__, default=None
        )

    def list_neighbours(self) -> list[Neighbour]:
        return [
            Neighbour(
                entry.node_id,
                decode_position(entry.position, self._plan.entrance),
                entry.is_landed,
                entry.distance_m,
                entry.link_cost / HOP_COST,
                entry.heard_at,
                _convert_to_hops(self._neighbours.get_tablet_offer(entry)),
                entry.is_search_blocked,
            )
            for entry in self._neighbours.list_usable()
        ]

    def get_relay(self, node_id: int) -> Relay | None:
        """Return what is known of another relay in the scope. A scout knows only its neighbours."""
        records = self._advertiser.directory.records
        known = self._neighbours.entries.get(node_id) or records.get(node_id)
        if known is None or node_id in self._context.tablet_ids:
            return None
        position = decode_position(known.position, self._plan.entrance)
        return Relay(node_id, position, known.is_landed, self.estimate_cost(node_id))

    def list_relays(self) -> list[Relay]:
        node_ids = self._advertiser.directory.records.keys() | self._neighbours.entries.keys()
        return [relay for node_id in sorted(node_ids) if (relay := self.get_relay(node_id))]

    def estimate_cost_from(self, neighbour: int, destination: int) -> float:
        """Return the cost to `destination` that `neighbour` advertises; infinite if unknown."""
        entry = self._neighbours.entries.get(neighbour)
        return (
            _convert_to_hops(self._neighbours.get_offer(entry, destination)) if entry else math.inf
        )

    def estimate_relay_delay_s(self) -> float:
        """Return the air time of the requests, bases and deltas that wait here to be relayed."""
        return self._buffer.relayed_write_bytes / self._plan.radio.bytes_per_s

    def get_path_delay_s(self, tablet_id: int) -> float:
        """Return how long `FEED` packets queue from here, or from the gateway, to `tablet_id`.

        The value of each further hop is about one beacon interval older.
        """
        return self._advertiser.path_delays.get_delay_s(tablet_id, self.get_gateway())

    def is_queued(self, destination: int, key: Hashable) -> bool:
        """Return whether the first hop has yet to acknowledge the last message with `key`."""
        return self._buffer.find_packet(destination, key) is not None

    def estimate_cost(self, destination: int) -> float:
        """Return the cost of the route to `destination` in good hops; infinite without one.

        For a replica that may be beyond the scope, it is a guess from the distance to its station.
        """
        return self._router.estimate_cost(destination)

    def has_route(self, relay: int) -> bool:
        """Return whether beacons or recent packets show a path from this relay to `relay`."""
        return self._router.has_route(relay)

    def get_load(self) -> float:
        """Return the recent busy share of this radio, or of the channels that it sends on."""
        return self._context.load_meter.load

    def get_contention(self) -> float:
        """Return how far fewer frames outweigh less latency, from 0 to 1."""
        return self._context.load_meter.contention

    def get_retry_factor(self) -> float:
        """Return how much a saturated channel stretches retries and queries: 1 or more."""
        return self._context.load_meter.retry_factor

    def get_saturation(self) -> float:
        """Return how far the channel's load around this node exceeds the efficient one: 0 to 10."""
        return self._context.load_meter.saturation

    def get_last_heard(self, node_id: int) -> float:
        """Return when the neighbour `node_id` last sent a fresh frame; -inf if unknown."""
        link = self._table.links.get(node_id)
        return link.last_heard_at if link else -math.inf

    def get_status(self) -> dict[str, Any]:
        return {
            **self._table.get_status(),
            "class_bytes": self._scheduler.get_class_bytes(),
            "load": round(self.get_load(), 3),
            "saturation": round(self.get_saturation(), 2),
            "memory_bytes": self.get_memory_bytes(),
            "table_bytes": self._table_bytes,
            "tables": self._measure_tables(),
            "neighbour_count": len(self._neighbours.entries),
            "queues": self._buffer.get_queue_status(),
            "drops": dict(self._buffer.drops),
        }

    def _check_message(self, destination: int, payload: bytes, priority: int) -> None:
        if len(payload) > MAX_MESSAGE_BYTES:
            raise ValueError(f"payload has {len(payload)} bytes; the limit is {MAX_MESSAGE_BYTES}")
        if not 0 <= priority <= MAX_PRIORITY:
            raise ValueError(f"priority is {priority}; expected 0 to {MAX_PRIORITY}")
        if not 0 <= destination < self._context.node_count or destination == self._node_id:
            raise ValueError(f"node {self._node_id} cannot send to destination {destination}")

    def _admit_packet(self, now: float, packet: Packet) -> bool:
        if not self._buffer.can_admit(packet):
            self._buffer.drops["queue_full" if packet.upstream == NO_NODE else "relay_full"] += 1
            return False
        self._buffer.add_packet(now, packet)
        return True

    def _replace_packet(self, now: float, previous: Packet, packet: Packet) -> bool:
        """Queue `packet` instead of `previous`, which stays queued if `packet` does not fit."""
        link = self._table.links[previous.next_hop]
        link.queue.remove_packet(previous)
        link.activate()
        self._buffer.remove_packet(previous)
        if not self._buffer.can_admit(packet):
            self._buffer.add_packet(previous.queued_at, previous)
            link.add_packet(now, previous)
        else:
            packet.created_at = max(previous.created_at, now - _MAX_INHERITED_AGE_S)
        return self._admit_packet(now, packet) and self._route_packet(now, packet)

    def _relay_packet(self, now: float, packet: Packet) -> None:
        if packet.upstream == packet.source:
            self._record_gateway(now, packet)
        if packet.traffic_class == TrafficClass.FEED and self._context.load_meter.is_saturated:
            packet.created_at = max(packet.created_at, now - _MAX_INHERITED_AGE_S)
        if self._admit_packet(now, packet):
            self._route_packet(now, packet)

    def _route_packet(self, now: float, packet: Packet) -> bool:
        if packet.is_expired(now, self._context.load_meter):
            self._buffer.remove_packet(packet, "expired")
            return False
        is_for_gateway = (
            packet.kind is PacketKind.KEEP_ALIVE and packet.destination == self.get_gateway()
        )
        if is_for_gateway or (packet.kind is PacketKind.BEACON and packet.upstream == NO_NODE):
            link: Link | None = self._table.get_link(packet.destination)
        else:
            link = self._router.choose_link(now, packet)
        if link:
            link.add_packet(now, packet)
            is_report = packet.traffic_class == TrafficClass.CONTROL and packet.key is not None
            is_request = packet.kind is PacketKind.DATA and not is_report
            if is_request and not self._context.is_router(self._node_id):
                self._attachment.record_request(now, link.peer)
            return True
        if self._router.may_wait_for_route(now, packet):
            self._waiting_packets.append(packet)
            return True
        self._buffer.remove_packet(packet, "no_route")
        return False

    def _reroute_packets(self, now: float) -> None:
        """Route the packets without a next hop. Routing one may add others, but never recurses."""
        packets = self._context.unrouted_packets
        while packets:
            packet = packets.popleft()
            is_direct = (
                packet.kind is PacketKind.KEEP_ALIVE
                and packet.upstream == NO_NODE
                and packet.next_hop == packet.destination
            )
            is_link_local = packet.kind in (PacketKind.BACKPRESSURE, PacketKind.BEACON)
            if is_direct or (is_link_local and packet.next_hop != NO_NODE):
                self._buffer.remove_packet(packet)
            else:
                self._route_packet(now, packet)

    def _record_gateway(self, now: float, packet: Packet) -> None:
        if packet.source in self._context.scout_ids:
            self._router.record_gateway(now, packet.source, packet.source_gateway)

    def _send_keep_alive(self, now: float, destination: int) -> None:
        self._send_notice(now, destination, PacketKind.KEEP_ALIVE, b"")

    def _send_notice(self, now: float, destination: int, kind: PacketKind, payload: bytes) -> None:
        key = kind, bool(payload)
        if not self.is_queued(destination, key):
            packet = Packet(
                self._node_id, destination, TrafficClass.CONTROL, payload, now, 0, kind, key=key
            )
            if self._admit_packet(now, packet):
                self._context.unrouted_packets.append(packet)

    def _handle_notice(self, now: float, packet: Packet, distance_m: float) -> None:
        if packet.kind is PacketKind.BACKPRESSURE and len(packet.payload) == 1:
            self._table.get_link(packet.upstream).block_classes(now, packet.payload[0])
        elif packet.kind is PacketKind.BEACON and not packet.payload:
            if self._advertiser.is_relay:
                self._send_notice(
                    now, packet.source, packet.kind, self._advertiser.encode_unicast_beacon(now)
                )
        elif packet.kind is PacketKind.BEACON and packet.source == packet.upstream:
            self._advertiser.handle_unicast_beacon(now, packet.source, packet.payload, distance_m)
        elif packet.payload or packet.kind is not PacketKind.KEEP_ALIVE:
            raise MalformedFrameError(f"{packet.kind.name} has {len(packet.payload)} bytes")

    def _update_routes(self, now: float) -> None:
        if self._vector.update_routes(now) and self._advertiser.is_relay:
            self._advertiser.announce_change()

    def _is_waiting_silently(self) -> bool:
        platform = self._context.platform
        return self._is_launch_late and platform.get_flight_state().phase is FlightPhase.WAITING

    def _run_maintenance(self, now: float) -> None:
        was_paused = now - self._maintenance_at > _PAUSE_TIMEOUT_S
        is_router = self._context.is_router(self._node_id)
        interval_s = _ROUTER_MAINTENANCE_INTERVAL_S if is_router else _SCOUT_MAINTENANCE_INTERVAL_S
        self._maintenance_at = now + interval_s * self._context.platform.random.uniform(0.8, 1)
        self._context.load_meter.update_load(now)
        self._buffer.blocks_idle_classes = self.get_load() > BUSY_LOAD
        if was_paused:
            self._table.close_all()
        for link in self._context.active_links.values():
            link.drop_expired(now)
        self._table.remove_idle_links(now)
        self._advertiser.update_position()
        self._neighbours.run_maintenance(now)
        if is_router:
            self._update_routes(now)
            self._advertiser.path_delays.update_waits(now)
            for neighbour in self._advertiser.pop_overdue_neighbours(now):
                self._context.counters["fetched_beacons"] += 1
                self._send_notice(now, neighbour, PacketKind.BEACON, b"")
        elif now >= self._advertiser.start_at and not self._is_waiting_silently():
            self._attachment.run_maintenance(now)
        self._context.unrouted_packets += self._waiting_packets
        self._waiting_packets.clear()
        self._reroute_packets(now)
        self._router.reverse_paths.remove_expired(now)
        self._table_bytes = sum(self._measure_tables().values())

    def _measure_tables(self) -> dict[str, int]:
        neighbours, advertiser = self._neighbours, self._advertiser
        return {
            "neighbours": neighbours.get_memory_bytes(),
            "routes": self._vector.get_memory_bytes() + neighbours.destinations.get_memory_bytes(),
            "paths": self._router.get_memory_bytes(),
            "positions": advertiser.directory.get_memory_bytes(),
            "broadcasts": advertiser.replay_filter.get_memory_bytes()
            + advertiser.announcements.get_memory_bytes(),
        }
