"""A client's knowledge of where each shard is served, and of how far it has read."""

from dataclasses import dataclass
from typing import Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.messages import Redirect

_MAX_CANDIDATE_COUNT: Final = 8
_MEMBER_COUNT: Final = 3
_ROUTE_BYTES: Final = 400


@dataclass(slots=True)
class ShardRoute:
    candidates: list[int]
    """Replicas to try, starting with the presumed leader."""
    ready_s: float
    """When the initial members will have landed."""
    min_index: int | None = None
    """The highest log index read in this boot; None until a quorum has confirmed one."""
    timeout_count: int = 0
    """Timeouts and redirects since the last answer."""
    round_trip_s: float = 0.0
    """A moving average over recent reads."""

    @property
    def target(self) -> int:
        return self.candidates[0]


class ShardDirectory:
    """Follows redirects, and rotates through a shard's members when they do not answer."""

    def __init__(self, context: NodeContext) -> None:
        self._plan = context.plan
        self._placement = context.placement
        self._routes: dict[int, ShardRoute] = {}

    @property
    def nbytes(self) -> int:
        return len(self._routes) * _ROUTE_BYTES

    def get_route(self, shard: int) -> ShardRoute:
        route = self._routes.get(shard)
        if route is None:
            members = list(self._placement.members[shard])
            ready_s = max(self._plan.stations[member].landing_s for member in members)
            route = self._routes[shard] = ShardRoute(members, ready_s)
        return route

    def get_tile_route(self, tile: int) -> ShardRoute:
        return self.get_route(self._placement.tile_shards[tile])

    def record_index(self, shard: int, index: int) -> None:
        route = self.get_route(shard)
        route.min_index = max(route.min_index or 0, index)
        route.timeout_count = 0

    def record_timeout(self, shard: int, replica: int) -> None:
        """Move on from `replica`. After two silent rounds, also try the shard's neighbours."""
        route = self.get_route(shard)
        if route.target != replica:
            return
        route.candidates.append(route.candidates.pop(0))
        route.timeout_count += 1
        if route.timeout_count % (2 * _MEMBER_COUNT) == 0:
            self._add_nearest_replica(shard, route)

    def handle_redirect(self, source: int, redirect: Redirect) -> None:
        route = self._routes.get(redirect.shard)
        if route is None or route.target != source:
            return
        route.timeout_count += 1
        hinted = [] if redirect.leader is None else [redirect.leader]
        # Members keep their rotation order, so that leaderless redirects visit each in turn.
        known = [replica for replica in route.candidates[1:] if replica in redirect.members]
        ordered = dict.fromkeys(
            replica
            for replica in (*hinted, *known, *redirect.members, *route.candidates)
            if replica != source and 0 < replica <= self._plan.replica_count
        )
        route.candidates = list(ordered)[: _MAX_CANDIDATE_COUNT - 1]
        # If the named leader fails, a member that has answered is a better guess than the third.
        is_informed = bool(hinted) and source in redirect.members
        route.candidates.insert(1 if is_informed else len(route.candidates), source)

    def _add_nearest_replica(self, shard: int, route: ShardRoute) -> None:
        """Replacements come from the neighbourhood, and may outlive every known member."""
        plan = self._plan
        others = set(range(1, plan.replica_count + 1)).difference(route.candidates)
        if others and len(route.candidates) < _MAX_CANDIDATE_COUNT:
            origin = plan.stations[self._placement.members[shard][0]].position
            route.candidates.append(
                min(
                    others,
                    key=lambda r: plan.compute_radio_distance(origin, plan.stations[r].position),
                )
            )
