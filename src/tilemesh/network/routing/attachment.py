"""Next-hop selection on scouts.

A scout sends straight to a destination in planned range, and otherwise through the replica in
range that is fewest hops from it. Links open on demand. One of them, the gateway, is kept open by
position reports, and is replaced before the scout leaves its range.
"""

import math
import struct
from collections.abc import Callable
from typing import Final

from tilemesh.network.link.link import Link
from tilemesh.network.link.link_table import LinkTable
from tilemesh.network.packets import NO_NODE, Packet, PacketKind
from tilemesh.network.routing.router import SCOUT_LINK_EXPIRY_S
from tilemesh.network.routing.topology import UNREACHABLE, Topology
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.mission import TABLET_ID, MissionPlan

KEEP_ALIVE_INTERVAL_S: Final = 6.0
POSITION_FORMAT: Final = struct.Struct(">3f")

_CANDIDATE_LIMIT: Final = 16
_CANDIDATE_BYTES: Final = 90
_RESCAN_DISTANCE_M: Final = 2.0
_EDGE_SHARE: Final = 0.92
"""Share of the radio range beyond which a station is used only if nothing better is in range."""
_IDLE_EXPIRY_S: Final = SCOUT_LINK_EXPIRY_S - 10
_REPLY_WINDOW_S: Final = 15.0
"""A station that was used this recently may still hold replies when the scout leaves its range."""

SendNotice = Callable[[float, int, PacketKind, bytes], None]


class ScoutRouter:
    maintenance_interval_s: Final = 1.0

    def __init__(
        self, plan: MissionPlan, platform: Platform, table: LinkTable, send_notice: SendNotice
    ) -> None:
        self.topology = Topology(plan, cache_limit_bytes=3_000)
        self._plan = plan
        self._platform = platform
        self._table = table
        self._send_notice = send_notice
        self._gateway = NO_NODE
        self._reported_at = -math.inf
        self._position = platform.get_position()
        self._scanned = (self._position, 0)
        self._candidates: dict[int, float] = {}
        """Landed stations in range at the last scan, nearest first, with their range shares."""

    def get_memory_bytes(self) -> int:
        return self.topology.get_memory_bytes() + _CANDIDATE_LIMIT * _CANDIDATE_BYTES

    def is_attached(self) -> bool:
        return any(
            link.is_established for peer, link in self._table.links.items() if peer != TABLET_ID
        )

    def estimate_cost(self, destination: int) -> float:
        if destination in self._candidates and not self._is_down(destination):
            return 1.0
        hop_counts = self.topology.get_hop_counts(destination)
        hop_count = min((hop_counts[peer] for peer in self._list_relays()), default=UNREACHABLE)
        return math.inf if hop_count == UNREACHABLE else 1.0 + hop_count

    def run_maintenance(self, now: float) -> None:
        self._scan_stations(now)
        departed = []
        for link in list(self._table.links.values()):
            idle_s = now - link.last_heard_at
            if self._get_range_share(link.peer) > 1:
                self._table.remove_link(link)
                if idle_s < _REPLY_WINDOW_S:
                    departed.append(link.peer)
            elif idle_s > _IDLE_EXPIRY_S and link.is_established:
                self._table.remove_link(link)
        for peer in departed:
            self._send_notice(now, peer, PacketKind.DETACHED, b"")
        self._maintain_gateway(now)

    def choose_link(self, now: float, packet: Packet) -> Link | None:
        self._scan_stations(now)
        destination, links = packet.destination, self._table.links
        hop_counts = self.topology.get_hop_counts(destination)
        costs = [
            (hop_counts[peer] + self._get_link_cost(now, peer), peer)
            for peer in self._list_relays()
            if peer != destination and hop_counts[peer] != UNREACHABLE
        ]
        if hop_counts[destination] == 0 and self._get_range_share(destination) <= 1:
            if self._is_down(destination):
                links[destination].send_probe(now)
            else:
                costs.append((self._get_link_cost(now, destination), destination))
        if not costs:
            return None
        packet.gateway = min(costs)[1]
        return self._table.get_link(packet.gateway)

    def _get_link_cost(self, now: float, peer: int) -> float:
        """Return the cost, in hops, that using the link to `peer` adds to a route."""
        share = self._candidates.get(peer, 1.0)
        cost = 0.2 * share + (0.6 if share > _EDGE_SHARE else 0.0)
        link = self._table.links.get(peer)
        if link is None:
            return cost + 0.3
        cost += 0.0 if link.is_established else 0.2
        cost += 0.3 * (1 - link.flow.rate_share) + max(0.0, link.send_window.loss_rate - 0.6) * 5
        return cost + max(0.0, link.get_silence_s(now) - 1.0)

    def _is_down(self, peer: int) -> bool:
        link = self._table.links.get(peer)
        return link is not None and link.is_down

    def _list_relays(self) -> list[int]:
        return [peer for peer in self._candidates if peer != TABLET_ID and not self._is_down(peer)]

    def _get_range_share(self, peer: int) -> float:
        plan = self._plan
        distance_m = plan.compute_radio_distance(self._position, plan.stations[peer].position)
        return distance_m / plan.radio.range_m

    def _scan_stations(self, now: float) -> None:
        self.topology.update_landings(now)
        self._position = self._platform.get_position()
        position, landed_mask = self._scanned
        moved_m = self._plan.compute_radio_distance(position, self._position)
        if moved_m < _RESCAN_DISTANCE_M and landed_mask == self.topology.landed_mask:
            return
        landed_mask = self.topology.landed_mask
        self._scanned = self._position, landed_mask
        shares = sorted(
            (self._get_range_share(peer), peer)
            for peer in range(len(self._plan.stations))
            if landed_mask >> peer & 1
        )
        self._candidates = {peer: share for share, peer in shares[:_CANDIDATE_LIMIT] if share <= 1}

    def _maintain_gateway(self, now: float) -> None:
        if not self.is_attached():
            self._probe_replicas(now)
        relays = self._list_relays()
        if not relays:
            return
        links = self._table.links
        best = min(relays, key=lambda peer: self._get_link_cost(now, peer))
        current = links.get(self._gateway)
        if (
            current is None
            or self._gateway not in relays
            or self._get_link_cost(now, best) + 0.1 < self._get_link_cost(now, self._gateway)
        ):
            self._gateway, self._reported_at = best, -math.inf
        if now - self._reported_at >= KEEP_ALIVE_INTERVAL_S:
            self._reported_at = now
            payload = POSITION_FORMAT.pack(*self._position)
            self._send_notice(now, self._gateway, PacketKind.POSITION, payload)

    def _probe_replicas(self, now: float) -> None:
        """Probe up to three failed links: the nearest, and two at random."""
        failed = [peer for peer in self._candidates if peer != TABLET_ID and self._is_down(peer)]
        others = self._platform.random.sample(failed[1:], min(2, len(failed[1:])))
        for peer in failed[:1] + others:
            self._table.links[peer].send_probe(now)
