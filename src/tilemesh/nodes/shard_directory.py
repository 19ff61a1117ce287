"""A client's knowledge of where each shard is led, and of how far it has read.

A timeout is no leader change: a client stays with a leader that has answered and still has a route,
and asks another member only now and then. It searches only if no member answers: first the replicas
nearest to the shard's tiles, then all others. So it finds a shard whose members have all changed.
"""

import copy
import math
from dataclasses import dataclass
from typing import Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.messages import Redirect
from tilemesh.protocol.stations import estimate_distance
from tilemesh.replication.sharding.placement import rank_leaders

_SEARCH_COUNT: Final = 2
"""Other replicas tried after each round of the members."""
_LEADER_RETRY_COUNT: Final = 1
_MAX_CANDIDATE_COUNT: Final = 8
_MAX_GUESS_DISTANCE: Final = 2.0
_ROUTE_BYTES: Final = 450


@dataclass(slots=True)
class ShardRoute:
    candidates: list[int]
    """The replicas that remain to be tried in this round, starting with the presumed leader."""
    members: tuple[int, ...]
    sequence: int = 0
    """Of the configuration that named `members`."""
    search_index: int = 0
    min_index: int | None = None
    """The highest log index read in this boot; None until the shard has confirmed one."""
    timeout_count: int = 0
    """Timeouts and redirects since the last answer."""
    leader: int | None = None
    """The replica that last served a request, unless another has been named since."""
    retry_count: int = 0
    """How many more timeouts `leader` is allowed before a member is asked."""

    @property
    def target(self) -> int:
        return self.candidates[0]


class ShardDirectory:
    def __init__(self, context: NodeContext) -> None:
        self._plan = context.plan
        self._placement = context.placement
        self._mesh = context.mesh
        self._routes: dict[int, ShardRoute] = {}

    @property
    def nbytes(self) -> int:
        return len(self._routes) * _ROUTE_BYTES

    def get_route(self, shard: int) -> ShardRoute:
        route = self._routes.get(shard)
        if route is None:
            members = self._placement.members[shard]
            candidates = dict.fromkeys((*self._list_local_replicas(shard)[:1], *members))
            route = self._routes[shard] = ShardRoute(list(candidates), members)
        return route

    def get_tile_route(self, tile: int) -> ShardRoute:
        return self.get_route(self._placement.tile_shards[tile])

    def is_leader(self, shard: int, replica: int) -> bool:
        return shard in self._routes and self._routes[shard].leader == replica

    def record_index(self, shard: int, index: int) -> None:
        route = self.get_route(shard)
        route.min_index = max(route.min_index or 0, index)
        self.record_answer(shard)

    def record_leader(self, shard: int, leader: int) -> None:
        """Note that `leader` has reported unasked that it can commit."""
        route = self.get_route(shard)
        route.candidates = list(dict.fromkeys((leader, *route.candidates)))
        self.record_answer(shard)

    def record_answer(self, shard: int) -> None:
        """Note that the target has served a request."""
        route = self.get_route(shard)
        route.timeout_count = route.search_index = 0
        route.leader, route.retry_count = route.target, _LEADER_RETRY_COUNT
        if route.target not in route.members:  # The shard has moved away from those members.
            route.members = (route.target,)
        route.candidates = list(dict.fromkeys((route.target, *route.members)))

    def reset_route(self, shard: int, leader: int) -> None:
        """Start anew after an override, which may have shortened the log."""
        route = self.get_route(shard)
        route.candidates, route.members, route.min_index = [leader], (leader,), None
        route.leader, route.timeout_count = None, 0

    def record_timeout(self, shard: int, replica: int) -> None:
        route = self.get_route(shard)
        if route.target != replica:
            return
        is_routed = route.leader is not None and self._mesh.estimate_cost(route.leader) < math.inf
        if is_routed and replica == route.leader and route.retry_count:
            route.timeout_count, route.retry_count = route.timeout_count + 1, route.retry_count - 1
        elif is_routed and route.leader and replica != route.leader:
            self._replace_target(shard, route, [])
            route.candidates = list(dict.fromkeys((route.leader, *route.candidates)))
        else:
            self._replace_target(shard, route, [])

    def handle_redirect(self, source: int, redirect: Redirect) -> None:
        route = self._routes.get(redirect.shard)
        if route is None or source not in self._plan.replica_ids:
            return
        if source == redirect.leader:
            if source == route.target or redirect.sequence >= route.sequence:
                route.candidates = list(dict.fromkeys((source, *route.candidates)))
                route.sequence = max(route.sequence, redirect.sequence)
                if all(n in self._plan.replica_ids for n in redirect.members):
                    route.members = redirect.members
                self.record_answer(redirect.shard)
            return
        if route.target != source:
            return
        if source == route.leader or redirect.leader not in (None, route.leader):
            route.leader = None
        elif redirect.leader == route.leader:
            route.retry_count = _LEADER_RETRY_COUNT
        hints = [] if redirect.leader is None else [redirect.leader]
        is_valid = all(n in self._plan.replica_ids for n in (*hints, *redirect.members))
        is_newer = redirect.sequence > route.sequence or redirect.members != route.members
        if is_valid and is_newer and redirect.sequence >= max(1, route.sequence):
            route.sequence, route.members = redirect.sequence, redirect.members
            route.candidates = [source, *(n for n in route.members if n != source)]
        elif not is_valid or redirect.sequence < route.sequence:
            hints = []
        elif source not in redirect.members and route.timeout_count:
            hints = []  # Only a member watches the leader, so other hints could form a cycle.
        if hints and source in route.members and route.timeout_count < _MAX_CANDIDATE_COUNT:
            hints.append(source)  # If that leader is silent, this member is the best guess.
        self._replace_target(redirect.shard, route, hints)

    def list_search_order(self, shard: int) -> list[int]:
        """Return all replicas, those first that are likely to know the shard's members."""
        placement, replica_ids = self._placement, self._plan.replica_ids
        nearest = rank_leaders(self._plan, placement.centers[shard], self._mesh.list_relays())
        first = replica_ids.index(placement.members[shard][0])
        others = *replica_ids[first:], *replica_ids[:first]
        return list(dict.fromkeys((*(relay.node_id for relay in nearest), *others)))

    def _list_local_replicas(self, shard: int) -> list[int]:
        plan, center = self._plan, self._placement.centers[shard]
        return [
            relay.node_id
            for relay in rank_leaders(plan, center, self._mesh.list_relays())
            if estimate_distance(plan, center, relay.position) < _MAX_GUESS_DISTANCE
        ]

    def _replace_target(self, shard: int, route: ShardRoute, hints: list[int]) -> None:
        route.timeout_count += 1
        remaining = [n for n in route.candidates[1:] if self._mesh.estimate_cost(n) < math.inf]
        if not remaining:
            others = [n for n in self.list_search_order(shard) if n not in route.members]
            start = route.search_index % len(others) if others else 0
            route.search_index += _SEARCH_COUNT
            remaining = [*(2 * others)[start : start + _SEARCH_COUNT], *route.members, route.target]
        route.candidates = list(dict.fromkeys(hints + remaining))[:_MAX_CANDIDATE_COUNT]


class DirectoryCopy(ShardDirectory):
    """Starts each route from `original`, which the timeouts of idle traffic must not change."""

    def __init__(self, context: NodeContext, original: ShardDirectory) -> None:
        super().__init__(context)
        self._original = original

    def get_route(self, shard: int) -> ShardRoute:
        if shard not in self._routes:
            self._routes[shard] = copy.deepcopy(self._original.get_route(shard))
        return self._routes[shard]
