"""Chooses each packet's next hop from the first of these that has one:

1. the neighbours that are nearer to the target's position, while it is distant or flies;
2. the costs that neighbours advertise, for a target in the scope;
3. the neighbours that are nearer to its position;
4. the reverse path of its latest packet.

At a dead end, where no neighbour is nearer, a packet makes a detour through the least distant one.
A relay that cannot forward it even so requests a route. All relays then have the target in their
scope for a while, and its offers precede such detours. A reverse path that is far longer than a
straight one shows a dead end, and precedes positions.

A packet carries the cost that its last hop expected of this one. A hop that cannot lower that
bound makes a detour: it adds itself to a list of nodes to which the packet never returns. The list
is limited, so no packet loops, however stale the routes are.

A scout that does not relay has no route of its own. Packets reach it through the gateway of its
latest message.
"""

import math
from typing import Final

from tilemesh.network.discovery.beacons import HOP_COST, UNREACHABLE, RouteRequest
from tilemesh.network.discovery.destinations import LARGE_PARTITION_SIZE
from tilemesh.network.discovery.directory import RelayDirectory
from tilemesh.network.discovery.neighbours import NeighbourEntry, NeighbourTable
from tilemesh.network.link.link import Link
from tilemesh.network.link.link_table import LinkTable
from tilemesh.network.packets import MAX_DETOUR_COUNT, NO_NODE, PRIORITY_CLASSES, Packet
from tilemesh.network.routing.distance_vector import DistanceVector
from tilemesh.network.routing.distant_routes import (
    POSITION_BASE_COST,
    Candidate,
    PositionGuide,
    ReversePath,
    ReversePaths,
)
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import TrafficClass

_SCOUT_ROUTE_LIMIT: Final = 256
_SCOUT_ROUTE_BYTES: Final = 100
_UNKNOWN_ROUTE_COST: Final = 3 * HOP_COST // 2
"""A scout assumes that any relay is at most this much farther than the best that it knows of."""
_STARTUP_INTERVAL_COUNT: Final = 3
_ROUTE_WAIT_S: Final = 3.0
_MAX_STALE_DETOUR_COUNT: Final = 3
"""A packet with this many detours gets no more for a cost above its bound, only at a dead end."""
_SEARCH_INTERVAL_S: Final = 2.0
"""Between two detours for targets with a requested route. A search for those has failed before."""
_LIVENESS_S: Final = 7.0
_LIVENESS_HOP_S: Final = 0.6
"""Times the squared cost. With an older sequence number, a target gets only one detour."""

# The penalties of a link are in hops.
_HOP_DELAY_S: Final = 1.0
"""One more hop is taken to save this much queueing."""
_UNOPENED_PENALTY: Final = 0.3
_BLOCKED_PENALTY: Final = 2.5
_MAX_LOAD_PENALTY: Final = 0.75
"""Load chooses among equally long paths. A longer one would add to the load."""
_NEAR_COST: Final = 9 * HOP_COST // 4
_MAX_NEAR_LOAD_PENALTY: Final = 3.0
"""Replaces that within `_NEAR_COST` of the destination, so that its neighbours share the load."""
_PATH_DELAY_PENALTY: Final = 0.6
"""Per second that the feed queues beyond a neighbour. It spreads the feed over parallel paths."""
_MAX_PATH_PENALTY: Final = 3.0
_RETURN_PENALTY: Final = 8.0
_USUAL_SILENCE_S: Final = 0.8


class Router:
    def __init__(
        self,
        plan: MissionPlan,
        table: LinkTable,
        neighbours: NeighbourTable,
        vector: DistanceVector,
        directory: RelayDirectory,
        now: float,
    ) -> None:
        self._context = table.context
        self._node_id = table.context.node_id
        self._table, self._neighbours, self._vector = table, neighbours, vector
        self._scout_gateways: dict[int, int] = {}
        self._searched_at = -math.inf
        is_tablet, node_count = self._node_id in plan.tablet_ids, self._context.node_count
        self._scout_limit = node_count if is_tablet else _SCOUT_ROUTE_LIMIT
        self.reverse_paths = ReversePaths(node_count) if is_tablet else ReversePaths()
        self._guide = PositionGuide(plan, neighbours, directory)
        interval_s = neighbours.compute_beacon_interval(len(plan.replica_ids))
        self._startup_until = now + _STARTUP_INTERVAL_COUNT * interval_s

    def get_memory_bytes(self) -> int:
        distant_bytes = self.reverse_paths.get_memory_bytes() + self._guide.get_memory_bytes()
        return _SCOUT_ROUTE_BYTES * len(self._scout_gateways) + distant_bytes

    def record_arrival(self, now: float, packet: Packet) -> None:
        """Remember the way back to the source of `packet`, and add the last link to its cost."""
        context = self._context
        relay = packet.source_gateway if packet.source in context.scout_ids else packet.source
        if relay == self._node_id or not context.is_router(self._node_id):
            return
        is_requested = relay in self._neighbours.destinations.requests.requested_at
        is_near = self._vector.get_cost(relay) < UNREACHABLE and not is_requested
        if not (is_near or relay == packet.upstream or relay in context.tablet_ids):
            path = ReversePath(packet.upstream, packet.source_cost, now)
            self.reverse_paths.record_path(relay, path)
        entry = self._neighbours.entries.get(packet.upstream)
        link_cost = entry.link_cost if entry else HOP_COST
        packet.source_cost = min(UNREACHABLE - 1, packet.source_cost + link_cost)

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

    def has_route(self, destination: int) -> bool:
        """Return whether beacons or recent packets show a path to the relay `destination`."""
        return self._get_known_cost(destination) < UNREACHABLE

    def estimate_cost(self, destination: int) -> float:
        if self._context.is_router(self._node_id) or destination == self._node_id:
            cost = self._estimate_relay_cost(destination)
        else:
            candidates = self._list_offers(destination, self._neighbours.list_usable())
            cost = min((cost + entry.link_cost for cost, entry in candidates), default=math.inf)
        if cost == math.inf and destination in self._scout_gateways:
            cost = HOP_COST + self._estimate_relay_cost(self._scout_gateways[destination])
        return cost / HOP_COST

    def choose_link(self, now: float, packet: Packet) -> Link | None:
        """Return the link for `packet`, whose routing fields are updated, or None."""
        target = packet.destination
        if target in self._context.scout_ids:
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
        entries = [e for e in self._neighbours.list_usable() if e.node_id not in excluded]
        if self._follows_positions(now, packet, target):
            others = [entry for entry in entries if entry.node_id != packet.upstream]
            candidates = self._guide.list_nearer_candidates(now, target, others)
            is_requested = target in self._neighbours.destinations.requests.requested_at
            if not (candidates or is_requested) and (
                detour := self._leave_dead_end(now, packet, target, entries)
            ):
                return detour
        else:
            candidates = []
        if candidates := candidates or self._list_offers(target, entries):
            chosen = self._choose_neighbour(now, packet, target, candidates)
        else:
            chosen = self._choose_unoffered_link(now, packet, target, entries)
        if chosen is None and self._context.is_router(self._node_id):
            chosen = self._leave_dead_end(now, packet, target, entries)
            if chosen is None:
                self._request_route(now, target)
        return chosen

    def is_starting(self, now: float) -> bool:
        """Return whether this router may not have heard all its neighbours yet."""
        return now < self._startup_until and self._context.is_router(self._node_id)

    def may_wait_for_route(self, now: float, packet: Packet) -> bool:
        """Return whether an accepted packet waits, for a scout's handover or for beacons."""
        is_accepted = packet.upstream != NO_NODE or packet.next_hop != NO_NODE
        wait_s = _ROUTE_WAIT_S * (1 + 2 * (packet.destination in self._context.scout_ids))
        return is_accepted and now - packet.queued_at < wait_s

    def _get_known_cost(self, relay: int) -> int:
        """A reverse path from before the loss of the route proves nothing."""
        cost = 0 if relay == self._node_id else self._vector.get_cost(relay)
        if cost < UNREACHABLE:
            return cost
        if relay not in self._neighbours.destinations.columns:
            entry, link = self._neighbours.entries.get(relay), self._table.links.get(relay)
            if entry and not (link and link.is_down):
                return entry.link_cost
        path = self.reverse_paths.get_path(relay)
        if path and path.received_at > self._vector.get_loss_time(relay):
            return min(UNREACHABLE - 1, path.cost + HOP_COST)
        return UNREACHABLE

    def _estimate_relay_cost(self, relay: int) -> float:
        if (cost := self._get_known_cost(relay)) < UNREACHABLE:
            return cost
        may_be_distant = self._neighbours.destinations.offered_count >= LARGE_PARTITION_SIZE
        return self._guide.estimate_cost(relay) if may_be_distant else math.inf

    def _has_dead_end(self, now: float, target: int) -> bool:
        """Return whether forwarding toward the position of `target` is likely to fail."""
        path = self.reverse_paths.get_path(target)
        return bool(path and self._guide.is_detour(now, target, path))

    def _follows_positions(self, now: float, packet: Packet, target: int) -> bool:
        """A packet that has begun to follow offers or a reverse path continues to."""
        return not (
            packet.bound < POSITION_BASE_COST
            or not self._context.is_router(self._node_id)
            or target in self._neighbours.entries
            or self._guide.has_current_offers(now, target)
            or self._has_dead_end(now, target)
        )

    def _leave_dead_end(
        self, now: float, packet: Packet, target: int, entries: list[NeighbourEntry]
    ) -> Link | None:
        """Make a detour through the relay that is least distant from `target`, even upstream."""
        detours = packet.detours + (self._node_id,) * (self._node_id not in packet.detours)
        if (
            len(detours) > MAX_DETOUR_COUNT
            or target in self._neighbours.entries
            or self._guide.is_in_range(now, target)
            or not (candidates := self._guide.list_candidates(now, target, entries))
        ):
            return None
        if target in self._neighbours.destinations.requests.requested_at:
            if now - self._searched_at < _SEARCH_INTERVAL_S:
                return None
            self._searched_at = now
        _, peer = self._select_cheapest(now, packet, candidates)
        packet.detours, packet.next_bound = detours, UNREACHABLE
        self._context.counters["detours"] += 1
        return self._neighbours.get_link(now, peer)

    def _choose_unoffered_link(
        self, now: float, packet: Packet, target: int, entries: list[NeighbourEntry]
    ) -> Link | None:
        entries = [entry for entry in entries if entry.node_id != packet.upstream]
        path, link = self.reverse_paths.get_path(target), self._table.links.get(target)
        candidates = [(path.cost, e) for e in entries if path and e.node_id == path.next_hop]
        if not candidates and self.is_starting(now) and not (link and link.is_down):
            # Until beacons have been heard, a replica that starts among the others tries them.
            return None if target in self._context.scout_ids else self._table.get_link(target)
        is_routed = packet.bound < POSITION_BASE_COST
        if not (candidates and (is_routed or self._has_dead_end(now, target))):
            candidates = self._guide.list_nearer_candidates(now, target, entries) or candidates
        return self._choose_neighbour(now, packet, target, candidates) if candidates else None

    def _request_route(self, now: float, target: int) -> None:
        destinations = self._neighbours.destinations
        if destinations.columns.get(target, math.inf) >= destinations.permanent_count:
            is_new = destinations.requests.add_request(now, RouteRequest(target, now))
            self._context.counters["route_requests"] += is_new

    def _find_gateway(self, packet: Packet) -> int:
        """Return the relay next to the scout that is the destination, or the scout if it relays."""
        scout = packet.destination
        if packet.upstream != NO_NODE and packet.destination_gateway != self._node_id:
            return packet.destination_gateway
        if self._vector.get_cost(scout) < UNREACHABLE:
            return scout
        return self._scout_gateways.get(scout, scout)

    def _list_offers(self, target: int, entries: list[NeighbourEntry]) -> list[Candidate]:
        get_offer = self._neighbours.get_offer
        candidates = [(cost, e) for e in entries if (cost := get_offer(e, target)) < UNREACHABLE]
        if self._context.is_router(self._node_id):
            return candidates
        costs = {entry: cost for cost, entry in candidates}
        limit = min(costs.values(), default=HOP_COST) + _UNKNOWN_ROUTE_COST
        return [(min(limit, costs.get(e, limit)), e) for e in entries if e.is_relay or e in costs]

    def _choose_neighbour(
        self, now: float, packet: Packet, target: int, candidates: list[Candidate]
    ) -> Link | None:
        """Choose among the neighbours that are closer to the target than this node is."""
        own_cost = min(cost + entry.link_cost for cost, entry in candidates)
        # Bulk traffic to the tablet may take one lateral hop at a time, which spreads the load.
        is_for_tablet = packet.destination in self._context.tablet_ids
        slack = is_for_tablet and not PRIORITY_CLASSES >> packet.traffic_class & 1
        limit = max(own_cost, min(own_cost + slack, packet.bound))
        cost, peer = self._select_cheapest(now, packet, [c for c in candidates if c[0] < limit])
        if cost and cost >= packet.bound and self._node_id not in packet.detours:
            path = self.reverse_paths.get_path(target)
            alive_at = max(
                self._vector.get_advance_time(target), path.received_at if path else -math.inf
            )
            is_alive = now - alive_at < _LIVENESS_S + _LIVENESS_HOP_S * (own_cost / HOP_COST) ** 2
            link = self._table.links.get(target)
            is_alive &= not (link and link.is_down)
            if len(packet.detours) >= (_MAX_STALE_DETOUR_COUNT if is_alive else 1):
                return None
            packet.detours += (self._node_id,)
            self._context.counters["detours"] += 1
        packet.next_bound = cost + (slack and cost < own_cost and cost + 1 < packet.bound)
        if not self._context.is_router(self._node_id):
            packet.next_bound = UNREACHABLE
        return self._neighbours.get_link(now, peer)

    def _select_cheapest(
        self, now: float, packet: Packet, candidates: list[Candidate]
    ) -> tuple[int, int]:
        """Return the cost and the id of the best candidate, by the present state of its link."""
        _, cost, peer = min(
            (
                cost + entry.link_cost + HOP_COST * self._compute_penalty(now, packet, entry),
                cost,
                entry.node_id,
            )
            for cost, entry in candidates
        )
        return cost, peer

    def _compute_penalty(self, now: float, packet: Packet, entry: NeighbourEntry) -> float:
        """Return what the present state of the link to `entry` adds to its cost."""
        link = self._table.links.get(entry.node_id)
        if link is None:
            return _UNOPENED_PENALTY
        delay_s = max(0.0, link.get_silence_s(now) - _USUAL_SILENCE_S)
        penalty = 0.0 if link.is_established else _UNOPENED_PENALTY
        if self._context.is_router(self._node_id):
            queue_s = link.queue.byte_count / (
                (1.01 - link.loss_rate) * self._context.bytes_per_s / 3
            )
            load_penalty = queue_s / _HOP_DELAY_S
            load_penalty += _BLOCKED_PENALTY * (link.blocked_classes >> packet.traffic_class & 1)
            is_near = self._vector.get_cost(packet.destination) <= _NEAR_COST
            max_penalty = _MAX_NEAR_LOAD_PENALTY if is_near else _MAX_LOAD_PENALTY
            penalty += load_penalty / (1 + load_penalty / max_penalty)
            if packet.traffic_class == TrafficClass.FEED:
                penalty += self._compute_path_penalty(packet.destination, entry)
        return penalty + delay_s / _HOP_DELAY_S + _RETURN_PENALTY * (link.peer == packet.upstream)

    def _compute_path_penalty(self, destination: int, entry: NeighbourEntry) -> float:
        """Delays are seconds old, so a random factor keeps all packets from moving at once."""
        delay_s = self._neighbours.get_path_delay_s(entry, destination)
        penalty = min(_MAX_PATH_PENALTY, _PATH_DELAY_PENALTY * delay_s)
        return penalty and penalty * self._context.platform.random.uniform(0.5, 1.5)
