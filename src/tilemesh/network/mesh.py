"""The mesh network of one boot of one node.

Delivery is reliable on each hop and best effort end to end: a message may be dropped, duplicated
or reordered, but is never altered or delivered long after its lifetime. After any call that
passes a frame or a message, the driver calls `pop_transmission` until it returns None.
"""

import math
from collections.abc import Hashable, Iterable
from typing import Any, Final, NamedTuple

from tilemesh.network.link import frames
from tilemesh.network.link.link_table import LinkTable
from tilemesh.network.mac.scheduler import Scheduler
from tilemesh.network.packets import MAX_MESSAGE_BYTES, MAX_PRIORITY, Packet, PacketKind
from tilemesh.network.routing.attachment import KEEP_ALIVE_INTERVAL_S, POSITION_FORMAT, ScoutRouter
from tilemesh.network.routing.router import StationRouter
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import Platform, TrafficClass, Transmission
from tilemesh.protocol.mission import MissionPlan

_FIXED_BYTES: Final = 6_000
_POSITION_BYTES: Final = 250
_POSITION_EXPIRY_S: Final = 1.5 * KEEP_ALIVE_INTERVAL_S
_PAUSE_TIMEOUT_S: Final = 8.0
"""A node whose timer is this late was paused: its sessions end, so buffered frames are void."""
_UNREACHABLE_HOLD_S: Final = 2.0
_MAX_INHERITED_AGE_S: Final = 5.0
"""A replacement keeps its predecessor's age, and so its position in the queue, up to this."""
_MIN_MULTICAST_BYTES: Final = 100
"""Shorter payloads are cheaper packed with each link's other messages and acknowledgements."""


class Delivery(NamedTuple):
    source: int
    payload: bytes


class AttachedDrone(NamedTuple):
    """The last keep-alive of a neighbour that uses this node as its gateway."""

    node_id: int
    heard_s: float
    position: Vector


class Mesh:
    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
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
        self._role = plan.get_role(node_id)
        self._table = LinkTable(node_id, plan, platform.random, now)
        self._context = self._table.context
        self._scheduler = Scheduler(self._context)
        self._buffer = self._context.buffer
        self._router = (
            ScoutRouter(plan, platform, self._table, self._send_notice)
            if self._role == "scout"
            else StationRouter(node_id, plan, self._table)
        )
        self._router.topology.update_landings(now)
        self._buffer.memory_bytes += _FIXED_BYTES
        self._router_bytes = 0
        self._multicast_count = 0
        self._maintenance_at = now
        self._attached_drones: dict[int, AttachedDrone] = {}
        self._unreachable_until: dict[int, float] = {}

    def send(
        self,
        now: float,
        destination: int,
        payload: bytes,
        traffic_class: TrafficClass,
        *,
        key: Hashable | None = None,
        priority: int = 0,
    ) -> bool:
        """Queue a message. Return False if the queue is full or `destination` has no route now.

        The message replaces one with the same `destination` and `key` that has not been started.
        A higher `priority` goes first within `traffic_class` at every hop.
        """
        self._check_message(destination, payload, priority)
        packet = Packet(self._node_id, destination, traffic_class, payload, now, priority, key=key)
        previous = None if key is None else self._buffer.find_packet(destination, key)
        if previous is None or previous.is_started:
            return self._admit_packet(now, packet)
        return self._replace_packet(now, previous, packet)

    def multicast(
        self, now: float, destinations: Iterable[int], payload: bytes, traffic_class: TrafficClass
    ) -> bool:
        """Queue a message for each of `destinations`. Return whether all were accepted.

        Pairs of neighbours share the first transmission of each fragment.
        """
        packets = []
        for destination in destinations:
            self._check_message(destination, payload, 0)
            packets.append(Packet(self._node_id, destination, traffic_class, payload, now))
        direct = [packet for packet in packets if self._is_connected(packet.destination)]
        if min(len(payload), self._context.frame_bytes) >= _MIN_MULTICAST_BYTES:
            self._multicast_count += 1
            for packet in direct[: len(direct) // 2 * 2]:
                packet.multicast_id = self._multicast_count
        results = [self._admit_packet(now, packet) for packet in packets]
        return all(results)

    def handle_frame(self, now: float, frame: bytes) -> list[Delivery]:
        """Process arbitrary bytes from the radio, and return the messages that they complete."""
        if now >= self._maintenance_at:
            self._run_maintenance(now)
        packets = self._table.handle_frame(now, frame)
        self._reroute_packets(now)
        deliveries = []
        for packet in packets:
            self._unreachable_until.pop(packet.source, None)
            if packet.destination != self._node_id:
                self._relay_packet(now, packet)
                continue
            self._record_gateway(packet)
            if packet.kind is PacketKind.DATA:
                deliveries.append(Delivery(packet.source, packet.payload))
            else:
                self._handle_notice(now, packet)
        self._reroute_packets(now)
        return deliveries

    def poll(self, now: float) -> None:
        if now >= self._maintenance_at:
            self._run_maintenance(now)
        if now >= self._scheduler.wakeup_at:
            self._scheduler.wakeup_at = math.inf  # The next pop_transmission runs the timers.

    def pop_transmission(self, now: float) -> Transmission | None:
        if now >= self._maintenance_at:
            self._run_maintenance(now)
        transmission = self._scheduler.pop_transmission(now)
        while self._context.unrouted_packets:
            self._reroute_packets(now)
            transmission = transmission or self._scheduler.pop_transmission(now)
        return transmission

    def get_deadline(self) -> float:
        return min(self._maintenance_at, self._scheduler.wakeup_at)

    def get_memory_bytes(self) -> int:
        return self._buffer.memory_bytes

    def is_attached(self, now: float) -> bool:
        """Return whether a scout has a working link to a replica, or a station has landed."""
        self._router.topology.update_landings(now)
        return self._router.is_attached()

    def estimate_relay_delay_s(self) -> float:
        """Return the air time of the requests, bases and deltas that wait here to be relayed."""
        return self._buffer.relayed_write_bytes / self._plan.radio.bytes_per_s

    def is_queued(self, destination: int, key: Hashable) -> bool:
        """Return whether the first hop has yet to acknowledge the last message with `key`."""
        return self._buffer.find_packet(destination, key) is not None

    def estimate_cost(self, destination: int) -> float:
        """Return the planned hop count to `destination`; infinite if no route is known."""
        return self._router.estimate_cost(destination)

    def get_load(self) -> float:
        """Return the share of this radio's air time that was in use in the last few seconds."""
        return self._context.rate_controller.load

    def get_last_heard(self, node_id: int) -> float:
        """Return when the neighbour `node_id` last sent a fresh frame; -inf if unknown."""
        link = self._table.links.get(node_id)
        return link.last_heard_at if link else -math.inf

    def list_attached_drones(self) -> list[AttachedDrone]:
        """Return the neighbours that recently sent this node a keep-alive."""
        return list(self._attached_drones.values())

    def get_status(self) -> dict[str, Any]:
        return {
            **self._table.get_status(),
            "class_bytes": self._scheduler.get_class_bytes(),
            "load": round(self.get_load(), 3),
            "memory_bytes": self._buffer.memory_bytes,
            "queues": self._buffer.get_queue_status(),
            "drops": dict(self._buffer.drops),
        }

    def _check_message(self, destination: int, payload: bytes, priority: int) -> None:
        if len(payload) > MAX_MESSAGE_BYTES:
            raise ValueError(f"payload has {len(payload)} bytes; the limit is {MAX_MESSAGE_BYTES}")
        if not 0 <= priority <= MAX_PRIORITY:
            raise ValueError(f"priority is {priority}; expected 0 to {MAX_PRIORITY}")
        last_id = self._plan.replica_count if self._role == "scout" else self._plan.drone_count
        if not 0 <= destination <= last_id or destination == self._node_id:
            raise ValueError(f"node {self._node_id} cannot send to destination {destination}")

    def _is_connected(self, node_id: int) -> bool:
        link = self._table.links.get(node_id)
        return link is not None and link.is_established

    def _admit_packet(self, now: float, packet: Packet) -> bool:
        destination, is_local = packet.destination, packet.source == self._node_id
        is_unreachable = now < self._unreachable_until.get(destination, now)
        if is_unreachable and is_local and not self._is_connected(destination):
            self._buffer.drops["no_route"] += 1
            return False
        if not self._buffer.can_admit(packet):
            self._buffer.drops["queue_full" if is_local else "relay_full"] += 1
            return False
        self._buffer.add_packet(now, packet)
        is_routed = self._route_packet(now, packet)
        self._reroute_packets(now)
        return is_routed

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
        return self._admit_packet(now, packet)

    def _relay_packet(self, now: float, packet: Packet) -> None:
        if self._role != "replica":
            self._buffer.drops["not_a_relay"] += 1
            return
        if packet.upstream == packet.source:
            self._record_gateway(packet)
        self._admit_packet(now, packet)

    def _route_packet(self, now: float, packet: Packet) -> bool:
        if packet.is_expired(now):
            self._buffer.remove_packet(packet, "expired")
            return False
        link = self._router.choose_link(now, packet)
        if link:
            link.add_packet(now, packet)
            return True
        self._buffer.remove_packet(packet, "no_route")
        is_reportable = packet.kind is PacketKind.DATA and packet.source != self._node_id
        if is_reportable and packet.destination <= self._plan.replica_count:
            self._record_gateway(packet)
            payload = packet.destination.to_bytes(2)
            self._send_notice(now, packet.source, PacketKind.UNREACHABLE, payload)
        return False

    def _reroute_packets(self, now: float) -> None:
        packets = self._context.unrouted_packets
        while packets:
            packet = packets.pop(0)
            if packet.kind is PacketKind.POSITION:
                self._buffer.remove_packet(packet)
            else:
                self._route_packet(now, packet)

    def _record_gateway(self, packet: Packet) -> None:
        if packet.source > self._plan.replica_count and isinstance(self._router, StationRouter):
            self._router.record_gateway(packet.source, packet.gateway)

    def _send_notice(self, now: float, destination: int, kind: PacketKind, payload: bytes) -> None:
        key = kind, payload if kind is PacketKind.UNREACHABLE else None
        if not self.is_queued(destination, key):
            packet = Packet(self._node_id, destination, TrafficClass.CONTROL, payload, now, key=key)
            packet.kind = kind
            self._admit_packet(now, packet)

    def _handle_notice(self, now: float, packet: Packet) -> None:
        is_from_scout = packet.source > self._plan.replica_count
        if packet.kind is PacketKind.UNREACHABLE and len(packet.payload) == 2:
            self._unreachable_until[int.from_bytes(packet.payload)] = now + _UNREACHABLE_HOLD_S
        elif packet.kind is PacketKind.DETACHED and is_from_scout:
            if packet.gateway != self._node_id and (link := self._table.links.get(packet.source)):
                self._table.remove_link(link)
        elif packet.kind is PacketKind.POSITION and len(packet.payload) == POSITION_FORMAT.size:
            position = POSITION_FORMAT.unpack(packet.payload)
            if is_from_scout and packet.upstream == packet.source and math.isfinite(sum(position)):
                self._attached_drones[packet.source] = AttachedDrone(packet.source, now, position)
        else:
            self._context.counters["malformed_frames"] += 1

    def _run_maintenance(self, now: float) -> None:
        was_paused = now - self._maintenance_at > _PAUSE_TIMEOUT_S
        self._maintenance_at = now + self._router.maintenance_interval_s
        self._context.rate_controller.update_rate(now)
        if was_paused:
            for link in list(self._table.links.values()):
                self._table.remove_link(link)
        for link in self._context.active_links.values():
            link.queue.drop_expired(now)
            link.wakeup_at = -math.inf
        self._router.run_maintenance(now)
        self._reroute_packets(now)
        self._unreachable_until = {n: t for n, t in self._unreachable_until.items() if t > now}
        self._attached_drones = {
            node_id: drone
            for node_id, drone in self._attached_drones.items()
            if now - drone.heard_s < _POSITION_EXPIRY_S
        }
        position_bytes = _POSITION_BYTES * len(self._attached_drones)
        router_bytes = self._router.get_memory_bytes() + position_bytes
        self._buffer.memory_bytes += router_bytes - self._router_bytes
        self._router_bytes = router_bytes
