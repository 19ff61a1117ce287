"""The ways to a relay that no neighbour offers: its position, or its packets' reverse path."""

import math
from typing import Final, NamedTuple

from tilemesh.network.discovery.beacons import HOP_COST, UNREACHABLE, decode_position
from tilemesh.network.discovery.destinations import is_scoped
from tilemesh.network.discovery.directory import RelayDirectory
from tilemesh.network.discovery.neighbours import NeighbourEntry, NeighbourTable
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_distance, get_station, plan_compact_stations

REVERSE_PATH_LIFETIME_S: Final = 60.0
POSITION_BASE_COST: Final = 32 * HOP_COST
"""Above the costs of routes, so that a packet that falls back to positions makes a detour."""

_MAX_REVERSE_PATH_COUNT: Final = 192
_REVERSE_PATH_BYTES: Final = 190
_SCOPE_DISTANCE: Final = 1.25
"""In radio ranges. A replica that is at a nearer station is in the scope."""
_COST_PER_RANGE: Final = 2 * HOP_COST
_OFFER_DISTANCE: Final = 1.5
"""In radio ranges. The offers for a farther relay are tens of seconds old on a busy mesh."""
_LINK_DISTANCE: Final = 0.9
"""In radio ranges. A dead end this near to a relay's position mostly means that it is dead."""
_DETOUR_RATIO: Final = 1.5
_FLYING_RECORD_LIFETIME_S: Final = 10.0

Candidate = tuple[int, NeighbourEntry]
"""A neighbour, after its cost to the target."""


class ReversePath(NamedTuple):
    next_hop: int
    cost: int
    """From `next_hop` on."""
    received_at: float


class ReversePaths:
    """By relay, the neighbour from which its latest packet, or that of its scout, arrived."""

    def __init__(self, max_count: int = _MAX_REVERSE_PATH_COUNT) -> None:
        self._max_count = max_count
        self._paths: dict[int, ReversePath] = {}
        """The oldest first."""

    def get_memory_bytes(self) -> int:
        return _REVERSE_PATH_BYTES * len(self._paths)

    def get_path(self, relay: int) -> ReversePath | None:
        return self._paths.get(relay)

    def record_path(self, relay: int, path: ReversePath) -> None:
        self._paths.pop(relay, None)
        self._paths[relay] = path
        if len(self._paths) > self._max_count:
            del self._paths[next(iter(self._paths))]

    def remove_expired(self, now: float) -> None:
        while self._paths:
            relay, path = next(iter(self._paths.items()))
            if now - path.received_at < REVERSE_PATH_LIFETIME_S:
                return
            del self._paths[relay]


class PositionGuide:
    """Greedy forwarding toward a replica's reported position, or else toward its station."""

    def __init__(
        self, plan: MissionPlan, neighbours: NeighbourTable, directory: RelayDirectory
    ) -> None:
        self._plan, self._neighbours, self._directory = plan, neighbours, directory
        self._is_scoped = is_scoped(plan)

    def get_memory_bytes(self) -> int:
        return plan_compact_stations(self._plan).nbytes if self._is_scoped else 0

    def estimate_cost(self, target: int) -> float:
        """Return the likely cost of a path to `target`; infinite unless its station is distant."""
        if (station := self._get_station(target)) is None:
            return math.inf
        distance = estimate_distance(self._plan, self._neighbours.position, station)
        return HOP_COST + _COST_PER_RANGE * distance if distance > _SCOPE_DISTANCE else math.inf

    def has_current_offers(self, now: float, target: int) -> bool:
        """Offers take several seconds per hop, so they follow the trail of a relay that flies."""
        record = self._directory.records.get(target)
        is_landed = record is not None and record.is_landed
        return is_landed and self._measure_distance(now, target) <= _OFFER_DISTANCE

    def is_detour(self, now: float, target: int, path: ReversePath) -> bool:
        """Return whether `path` is so long that the straight way to `target` is likely blocked."""
        straight_cost = HOP_COST + _COST_PER_RANGE * self._measure_distance(now, target)
        return path.cost > _DETOUR_RATIO * straight_cost

    def is_in_range(self, now: float, target: int) -> bool:
        """Return whether `target` is expected within one hop, or has no known position."""
        return self._measure_distance(now, target) <= _LINK_DISTANCE

    def list_candidates(
        self, now: float, target: int, entries: list[NeighbourEntry]
    ) -> list[Candidate]:
        """Return the relays among `entries`, with the costs of their distances from `target`."""
        if (goal := self._locate_target(now, target)) is None:
            return []
        return [
            (self._compute_cost(decode_position(entry.position, self._plan.entrance), goal), entry)
            for entry in entries
            if entry.is_relay
        ]

    def list_nearer_candidates(
        self, now: float, target: int, entries: list[NeighbourEntry]
    ) -> list[Candidate]:
        """Return the relays among `entries` that are nearer to `target` than this node is."""
        own_cost = POSITION_BASE_COST + round(_COST_PER_RANGE * self._measure_distance(now, target))
        candidates = self.list_candidates(now, target, entries)
        return [
            (min(cost, UNREACHABLE - 1), entry) for cost, entry in candidates if cost < own_cost
        ]

    def _compute_cost(self, position: Vector, goal: Vector) -> int:
        distance = estimate_distance(self._plan, position, goal)
        return POSITION_BASE_COST + round(_COST_PER_RANGE * distance)

    def _measure_distance(self, now: float, target: int) -> float:
        position = self._neighbours.position
        return estimate_distance(self._plan, position, self._locate_target(now, target) or position)

    def _locate_target(self, now: float, target: int) -> Vector | None:
        station, record = self._get_station(target), self._directory.records.get(target)
        if station is None or record is None:
            return station
        is_current = record.is_landed or now - record.observed_at < _FLYING_RECORD_LIFETIME_S
        return decode_position(record.position, self._plan.entrance) if is_current else station

    def _get_station(self, target: int) -> Vector | None:
        has_station = self._is_scoped and target in self._plan.replica_ids
        return get_station(self._plan, target) if has_station else None
