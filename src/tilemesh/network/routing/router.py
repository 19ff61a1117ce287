"""Chooses each packet's next hop from the costs that neighbours advertise.

A packet carries the cost that its last hop expected of this one. A hop that cannot lower that
bound makes a detour: it adds itself to a list of nodes to which the packet never returns. The list
is limited, so no packet loops, however stale the routes are.

A scout that does not relay has no route of its own. Packets reach it through the gateway of its
latest message.
"""

import math
from typing import Final

from tilemesh.network.discovery.beacons import HOP_COST, UNREACHABLE
from tilemesh.network.discovery.neighbours import NeighbourEntry, NeighbourTable
from tilemesh.network.link.link import Link
from tilemesh.network.link.link_table import LinkTable
from tilemesh.network.packets import MAX_DETOUR_COUNT, NO_NODE, PRIORITY_CLASSES, Packet
from tilemesh.network.routing.distance_vector import DistanceVector
from tilemesh.protocol.mission import TABLET_ID, MissionPlan

_SCOUT_ROUTE_LIMIT: Final = 256
_SCOUT_ROUTE_BYTES: Final = 100
_UNKNOWN_ROUTE_COST: Final = 3 * HOP_COST // 2
"""A scout assumes that any relay is at most this much farther than the best that it knows of."""
_STARTUP_INTERVAL_COUNT: Final = 3
_ROUTE_WAIT_S: Final = 3.0
_LIVENESS_S: Final = 7.0
_LIVENESS_HOP_S: Final = 0.6
"""Times the squared cost. With an older sequence number, a target gets only one detour."""

# The penalties of a link are in hops.
_HOP_DELAY_S: Final = 1.0
"""One more hop is taken to save this much queueing."""
_UNOPENED_PENALTY: Final = 0.3
_BLOCKED_PENALTY: Final = 2.5
_RETURN_PENALTY: Final = 8.0
_USUAL_SILENCE_S: Final = 0.8

_Candidate = tuple[int, NeighbourEntry]
"""A neighbour, after its cost to the target."""


class Router:
    def __init__(
        self,
        plan: MissionPlan,
        table: LinkTable,
        neighbours: NeighbourTable,
        vector: DistanceVector,
        now: float,
    ) -> None:
        self._context = table.context
        self._node_id = table.context.node_id
        self._replica_count = plan.replica_count
        self._table, self._neighbours, self._vector = table, neighbours, vector
        self._scout_gateways: dict[int, int] = {}
        self._scout_limit = plan.drone_count if self._node_id == TABLET_ID else _SCOUT_ROUTE_LIMIT
        interval_s = neighbours.compute_beacon_interval(plan.replica_count)
        self._startup_until = now + _STARTUP_INTERVAL_COUNT * interval_s

    def get_memory_bytes(self) -> int:
        return _SCOUT_ROUTE_BYTES * len(self._scout_gateways)

    def record_gateway(self, now: float, scout: int, gateway: int) -> None:
        """Route to `scout` through `gateway`, also what waits on a direct link that is silent."""
        link = self._table.links.get(scout)
        if (
            link
            and gateway != self._node_id
            and min(link.get_silence_s(now), now - link.last_heard_at) > _USUAL_SILENCE_S
        ):
            self._table.remove_link(link)
        self._scout_gateways.pop(scout, None)
        self._scout_gateways[scout] = gateway
        if len(self._scout_gateways) > self._scout_limit:
            del self._scout_gateways[next(iter(self._scout_gateways))]

    def estimate_cost(self, destination: int) -> float:
        if destination == self._node_id:
            return 0.0
        if self._context.is_router(self._node_id):
            cost = self._vector.get_cost(destination)
        else:
            candidates = self._list_candidates(destination)
            cost = min((cost + entry.link_cost for cost, entry in candidates), default=UNREACHABLE)
        if cost < UNREACHABLE:
            return cost / HOP_COST
        gateway = self._scout_gateways.get(destination, destination)
        cost = 0 if gateway == self._node_id else self._vector.get_cost(gateway)
        return 1 + cost / HOP_COST if cost < UNREACHABLE else math.inf

    def choose_link(self, now: float, packet: Packet) -> Link | None:
        """Return the link for `packet`, whose routing fields are updated, or None."""
        target = packet.destination
        if target > self._replica_count:
            target = packet.destination_gateway = self._find_gateway(packet)
        if target == self._node_id:
            link = self._table.find_link(packet.destination)
            return link if link and link.is_established else None
        packet.next_bound = 0
        link, entry = self._table.links.get(target), self._neighbours.entries.get(target)
        is_open = link is not None and link.is_established and not link.is_down
        if link and is_open and link.get_silence_s(now) < _USUAL_SILENCE_S:
            is_good = entry.link_cost < 2 * HOP_COST if entry else now - link.last_heard_at < 1
            if is_good:
                return link
        excluded = packet.detours + (packet.upstream,) * self.is_starting(now)
        if candidates := self._list_candidates(target, excluded):
            return self._choose_neighbour(now, packet, target, candidates)
        # Until beacons have been heard, a replica that starts among the others tries them directly.
        if self.is_starting(now) and not (link and link.is_down):
            return self._table.get_link(target) if target <= self._replica_count else None
        return None

    def is_starting(self, now: float) -> bool:
        """Return whether this router may not have heard all its neighbours yet."""
        return now < self._startup_until and self._context.is_router(self._node_id)

    def may_wait_for_route(self, now: float, packet: Packet) -> bool:
        """Return whether an accepted packet waits, for a scout's handover or for beacons."""
        is_accepted = packet.upstream != NO_NODE or packet.next_hop != NO_NODE
        wait_s = _ROUTE_WAIT_S * (1 + 2 * (packet.destination > self._replica_count))
        return is_accepted and now - packet.queued_at < wait_s

    def _find_gateway(self, packet: Packet) -> int:
        """Return the relay next to the scout that is the destination, or the scout if it relays."""
        scout = packet.destination
        if packet.upstream != NO_NODE and packet.destination_gateway != self._node_id:
            return packet.destination_gateway
        if self._vector.get_cost(scout) < UNREACHABLE:
            return scout
        return self._scout_gateways.get(scout, scout)

    def _list_candidates(self, target: int, excluded: tuple[int, ...] = ()) -> list[_Candidate]:
        entries = [e for e in self._neighbours.list_usable() if e.node_id not in excluded]
        is_known = target < self._neighbours.destination_count
        candidates = [
            (e.costs[target], e) for e in entries if is_known and e.costs[target] < UNREACHABLE
        ]
        if self._context.is_router(self._node_id):
            return candidates
        costs = {entry: cost for cost, entry in candidates}
        limit = min(costs.values(), default=HOP_COST) + _UNKNOWN_ROUTE_COST
        return [(min(limit, costs.get(e, limit)), e) for e in entries if e.is_relay or e in costs]

    def _choose_neighbour(
        self, now: float, packet: Packet, target: int, candidates: list[_Candidate]
    ) -> Link | None:
        """Choose among the neighbours that are closer to the target than this node is."""
        own_cost = min(cost + entry.link_cost for cost, entry in candidates)
        # Bulk traffic to the tablet may take one lateral hop at a time, which spreads the load.
        slack = packet.destination == TABLET_ID and not PRIORITY_CLASSES >> packet.traffic_class & 1
        limit = max(own_cost, min(own_cost + slack, packet.bound))
        _, cost, peer = min(
            (
                cost + entry.link_cost + HOP_COST * self._compute_penalty(now, packet, entry),
                cost,
                entry.node_id,
            )
            for cost, entry in candidates
            if cost < limit
        )
        if cost and cost >= packet.bound and self._node_id not in packet.detours:
            age_s = now - self._vector.get_advance_time(target)
            is_alive = age_s < _LIVENESS_S + _LIVENESS_HOP_S * (own_cost / HOP_COST) ** 2
            if len(packet.detours) >= (MAX_DETOUR_COUNT if is_alive else 1):
                return None
            packet.detours += (self._node_id,)
            self._context.counters["detours"] += 1
        packet.next_bound = cost + (slack and cost < own_cost and cost + 1 < packet.bound)
        if not self._context.is_router(self._node_id):
            packet.next_bound = UNREACHABLE
        return self._neighbours.get_link(now, peer)

    def _compute_penalty(self, now: float, packet: Packet, entry: NeighbourEntry) -> float:
        """Return what the present state of the link to `entry` adds to its cost."""
        link = self._table.links.get(entry.node_id)
        if link is None:
            return _UNOPENED_PENALTY
        delay_s = max(0.0, link.get_silence_s(now) - _USUAL_SILENCE_S)
        penalty = 0.0 if link.is_established else _UNOPENED_PENALTY
        if self._context.is_router(self._node_id):
            delay_s += link.queue.byte_count / (
                (1.01 - link.loss_rate) * self._context.bytes_per_s / 3
            )
            penalty += _BLOCKED_PENALTY * (link.blocked_classes >> packet.traffic_class & 1)
        return penalty + delay_s / _HOP_DELAY_S + _RETURN_PENALTY * (link.peer == packet.upstream)
