"""The destinations to which one node keeps routes: its scope.

The scope has every tablet, the nearest relays, and the relays for which a route was requested.
So neither a table nor a beacon grows with the swarm. Each destination has one column in the
neighbours' offers and in the distance vector.
"""

from collections.abc import Iterable, Sequence
from typing import Final

from tilemesh.network.discovery.beacons import HOP_COST, UNREACHABLE, RouteRequest
from tilemesh.network.packets import NO_NODE
from tilemesh.protocol.mission import MissionPlan

SCOPE_SIZE: Final = 32
"""The number of nearest relays. Their routes fit in one beacon of 250 bytes."""
LARGE_PARTITION_SIZE: Final = 3 * SCOPE_SIZE // 4
"""With fewer routes than this, the scope holds every relay that can be reached."""

_ADMISSION_MARGIN: Final = HOP_COST // 2
"""A relay displaces another from a full scope only if it is this much nearer."""
_MAX_COLUMN_COUNT: Final = 3 * SCOPE_SIZE
_LOST_RETENTION_S: Final = 60.0
"""A destination without an offer keeps its column, and so its sequence number, for this long."""
_REQUEST_LIFETIME_S: Final = 60.0
_MAX_REQUEST_COUNT: Final = 64
_REQUEST_REPEAT_COUNT: Final = 6
_COLUMN_BYTES: Final = 110
_REQUEST_BYTES: Final = 160


def is_scoped(plan: MissionPlan) -> bool:
    """Return whether `plan` has more replicas than a node keeps routes to."""
    return len(plan.replica_ids) > SCOPE_SIZE


class RouteRequests:
    """The requests of the whole mesh, which beacons flood. Most are for dead relays."""

    def __init__(self) -> None:
        self.requested_at: dict[int, float] = {}
        self._repeat_counts: dict[int, int] = {}

    def add_request(self, now: float, request: RouteRequest) -> bool:
        """Return whether `request` is new. It is renewed only after it has expired.

        A full table refuses it. A displaced request would be made again at once, and none last.
        """
        destination, requested_at = request
        is_refused = (
            destination in self.requested_at or len(self.requested_at) >= _MAX_REQUEST_COUNT
        )
        if is_refused or now - requested_at > _REQUEST_LIFETIME_S:
            return False
        self.requested_at[destination] = requested_at
        self._repeat_counts[destination] = _REQUEST_REPEAT_COUNT
        return True

    def pop_requests(self, count: int) -> list[RouteRequest]:
        """Return up to `count` for a beacon, those first that were advertised least."""
        counts = self._repeat_counts
        destinations = sorted(counts, key=counts.__getitem__, reverse=True)[:count]
        for destination in destinations:
            if remaining_count := counts.pop(destination) - 1:
                counts[destination] = remaining_count
        return [RouteRequest(node_id, self.requested_at[node_id]) for node_id in destinations]

    def remove_expired(self, now: float) -> None:
        for destination, requested_at in list(self.requested_at.items()):
            if now - requested_at > _REQUEST_LIFETIME_S:
                del self.requested_at[destination]
                self._repeat_counts.pop(destination, None)


class DestinationTable:
    def __init__(self, node_id: int, plan: MissionPlan) -> None:
        permanent_ids: Iterable[int] = (
            *plan.tablet_ids,
            *(() if is_scoped(plan) else plan.replica_ids),
        )
        self.node_ids = [other for other in permanent_ids if other != node_id]
        """By column; `NO_NODE` in a free one. The tablets are first."""
        self.columns = {other: column for column, other in enumerate(self.node_ids)}
        self.tablet_count = sum(other != node_id for other in plan.tablet_ids)
        self.permanent_count = len(self.node_ids)
        self.horizon = UNREACHABLE
        """The cost of the farthest of the nearest relays, if the scope is full."""
        self.offered_count = 0
        """Of the nearest relays."""
        self.requests = RouteRequests()
        self._node_id = node_id
        self._unoffered_since: dict[int, float] = {}

    def get_memory_bytes(self) -> int:
        return _COLUMN_BYTES * len(self.node_ids) + _REQUEST_BYTES * len(self.requests.requested_at)

    def admit_destination(self, node_id: int, cost: int) -> int | None:
        """Return a new column for `node_id`, or None if a route of `cost` is beyond the scope."""
        is_near = cost + _ADMISSION_MARGIN <= self.horizon
        has_room = len(self.columns) < _MAX_COLUMN_COUNT
        is_requested = node_id in self.requests.requested_at and cost < UNREACHABLE
        if node_id == self._node_id or not ((is_near and has_room) or is_requested):
            return None
        if len(self.columns) == len(self.node_ids):
            self.node_ids.append(NO_NODE)
        column = self.columns[node_id] = self.node_ids.index(NO_NODE)
        self.node_ids[column] = node_id
        return column

    def evict_destinations(self, now: float, costs: Sequence[int]) -> list[int]:
        """Free and return the columns beyond the scope. `costs` has the best offer of each."""
        self.requests.remove_expired(now)
        offered, unoffered_since = [], {}
        for column in range(self.permanent_count, len(self.node_ids)):
            if costs[column] < UNREACHABLE:
                offered.append(column)
            elif self.node_ids[column] != NO_NODE:
                unoffered_since[column] = self._unoffered_since.get(column, now)
        offered.sort(key=costs.__getitem__)
        self.offered_count = min(len(offered), SCOPE_SIZE)
        is_full = self.offered_count == SCOPE_SIZE
        self.horizon = costs[offered[SCOPE_SIZE - 1]] if is_full else UNREACHABLE
        evicted = [
            column
            for column in offered[SCOPE_SIZE:]
            if self.node_ids[column] not in self.requests.requested_at
        ]
        lost = sorted(unoffered_since, key=unoffered_since.__getitem__, reverse=True)
        for index, column in enumerate(lost):
            if index >= SCOPE_SIZE or now - unoffered_since[column] > _LOST_RETENTION_S:
                evicted.append(column)
                del unoffered_since[column]
        for column in evicted:
            del self.columns[self.node_ids[column]]
            self.node_ids[column] = NO_NODE
        self._unoffered_since = unoffered_since
        return evicted
