"""Next-hop selection on stations, with no routing protocol.

Every station knows the planned graph. A packet goes to the least loaded neighbour that is one hop
closer to its target. Where all such links are down, the station adds them to the packet's list of
failures and routes on the graph without them, as does every later hop. The list only grows, so a
packet cannot loop, and it arrives if any path of working links exists.
"""

import math
from typing import Final

from tilemesh.network.link.link import Link
from tilemesh.network.link.link_table import LinkTable
from tilemesh.network.packets import MAX_FAILURE_COUNT, NO_NODE, URGENT_CLASSES, Packet
from tilemesh.network.routing.topology import UNREACHABLE, Topology, iterate_bits
from tilemesh.protocol.mission import TABLET_ID, MissionPlan

SCOUT_LINK_EXPIRY_S: Final = 40.0

_SCOUT_ROUTE_LIMIT: Final = 256
_SCOUT_ROUTE_BYTES: Final = 100
_INITIAL_LINK_COUNT: Final = 12
_BASE_COST_BYTES: Final = 500
_UNOPENED_COST_S: Final = 0.1
_BLOCKED_COST_S: Final = 1.0
_LATERAL_COST_S: Final = 0.4


def _estimate_delay(link: Link | None, now: float, traffic_class: int, bytes_per_s: float) -> float:
    """Return the expected seconds for a new packet to cross `link`."""
    if link is None:
        return _UNOPENED_COST_S
    rate = bytes_per_s * link.flow.rate_share * (1.01 - link.send_window.loss_rate)
    delay_s = (link.queue.byte_count + _BASE_COST_BYTES) / rate
    delay_s += max(0.0, link.get_silence_s(now) - 0.8)
    if not link.is_established:
        delay_s += _UNOPENED_COST_S
    return delay_s + _BLOCKED_COST_S * (link.flow.blocked_classes >> traffic_class & 1)


class StationRouter:
    """Routes for a replica or the tablet."""

    maintenance_interval_s: Final = 2.0

    def __init__(self, node_id: int, plan: MissionPlan, table: LinkTable) -> None:
        self.topology = Topology(plan, cache_limit_bytes=24_000)
        self._node_id = node_id
        self._plan = plan
        self._table = table
        self._neighbours = tuple(iterate_bits(self.topology.adjacency[node_id]))
        self._scout_gateways: dict[int, int] = {}
        self._scout_limit = plan.drone_count if node_id == TABLET_ID else _SCOUT_ROUTE_LIMIT
        self._has_opened_links = False

    def get_memory_bytes(self) -> int:
        return self.topology.get_memory_bytes() + _SCOUT_ROUTE_BYTES * len(self._scout_gateways)

    def is_attached(self) -> bool:
        return bool(self.topology.landed_mask >> self._node_id & 1)

    def estimate_cost(self, destination: int) -> float:
        is_scout = destination >= len(self._plan.stations)
        target = self._scout_gateways.get(destination, NO_NODE) if is_scout else destination
        if target == NO_NODE:
            return math.inf
        hop_count = self.topology.get_hop_counts(target)[self._node_id]
        return math.inf if hop_count == UNREACHABLE else float(hop_count + is_scout)

    def record_gateway(self, scout: int, gateway: int) -> None:
        self._scout_gateways.pop(scout, None)
        self._scout_gateways[scout] = gateway
        if len(self._scout_gateways) > self._scout_limit:
            del self._scout_gateways[next(iter(self._scout_gateways))]

    def run_maintenance(self, now: float) -> None:
        self.topology.update_landings(now)
        if not self._has_opened_links and self.is_attached():
            self._open_shortest_links(now)
        for link in list(self._table.links.values()):
            if link.peer in self._neighbours:
                if link.is_down:
                    link.send_probe(now)
            elif now - max(link.last_heard_at, link.last_sent_at) > SCOUT_LINK_EXPIRY_S:
                self._table.remove_link(link)

    def choose_link(self, now: float, packet: Packet) -> Link | None:
        """Return the link for `packet`, whose routing fields are updated, or None."""
        self.topology.update_landings(now)
        if packet.destination < len(self._plan.stations):
            return self._choose_station_link(now, packet, packet.destination)
        link = self._table.links.get(packet.destination)
        if packet.upstream == NO_NODE or packet.gateway == self._node_id:
            packet.gateway = self._scout_gateways.get(packet.destination, self._node_id)
        if packet.gateway == self._node_id:
            return link if link and link.is_established else None
        return self._choose_station_link(now, packet, packet.gateway)

    def _open_shortest_links(self, now: float) -> None:
        """Start handshakes, so that near neighbours notice a landing or a restart at once."""
        self._has_opened_links = True
        stations = self._plan.stations
        position = stations[self._node_id].position
        landed = [peer for peer in self._neighbours if self.topology.landed_mask >> peer & 1]
        landed.sort(
            key=lambda peer: self._plan.compute_radio_distance(position, stations[peer].position)
        )
        for peer in landed[:_INITIAL_LINK_COUNT]:
            self._table.get_link(peer).open(now)

    def _choose_station_link(self, now: float, packet: Packet, target: int) -> Link | None:
        node_id, links = self._node_id, self._table.links
        direct = links.get(target)
        if direct and direct.is_established:
            return direct
        while len(packet.failures) <= MAX_FAILURE_COUNT:
            hop_counts = self.topology.get_hop_counts(target, packet.failures)
            if hop_counts[node_id] == UNREACHABLE:
                return None
            closer = self._list_candidates(packet, hop_counts, hop_counts[node_id] - 1)
            usable = [peer for peer in closer if not self._probe_if_down(now, peer)]
            if usable:
                return self._choose_fastest_link(now, packet, usable, hop_counts)
            packet.failures += tuple((node_id, peer) for peer in closer)
        return None

    def _list_candidates(self, packet: Packet, hop_counts: bytes, hop_count: int) -> list[int]:
        node_id, failures = self._node_id, packet.failures
        return [
            peer
            for peer in self._neighbours
            if hop_counts[peer] == hop_count
            and (peer != TABLET_ID or hop_count == 0)
            and not (failures and ((node_id, peer) in failures or (peer, node_id) in failures))
        ]

    def _probe_if_down(self, now: float, peer: int) -> bool:
        """Return whether the link to `peer` is down; since a packet needs it, probe it if so."""
        link = self._table.links.get(peer)
        if link is None or not link.is_down:
            return False
        link.send_probe(now)
        return True

    def _choose_fastest_link(
        self, now: float, packet: Packet, closer: list[int], hop_counts: bytes
    ) -> Link:
        """Choose among `closer`, or a lateral hop if that spreads bulk traffic to the tablet."""
        links, bytes_per_s = self._table.links, self._plan.radio.bytes_per_s
        traffic_class, hop_count = packet.traffic_class, hop_counts[self._node_id]
        delay_s, peer = min(
            (_estimate_delay(links.get(peer), now, traffic_class, bytes_per_s), peer)
            for peer in closer
        )
        if (
            delay_s > _LATERAL_COST_S
            and packet.destination == TABLET_ID
            and hop_count > 1
            and not packet.is_lateral
            and not URGENT_CLASSES >> traffic_class & 1
        ):
            for other in self._list_candidates(packet, hop_counts, hop_count):
                lateral_s = _estimate_delay(links.get(other), now, traffic_class, bytes_per_s)
                if lateral_s + _LATERAL_COST_S < delay_s and not self._probe_if_down(now, other):
                    delay_s, peer = lateral_s + _LATERAL_COST_S, other
        packet.is_lateral = hop_counts[peer] == hop_count
        return self._table.get_link(peer)
