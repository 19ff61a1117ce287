"""Chooses where the replicas land.

Each floor is divided into cells of equal area with one station each. Floors of the same shape get
the same cells, so their stations form vertical stacks, along which one hop can cross two slabs.
"""

import math
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial.distance import cdist

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.scenario.schema import RadioSection
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.planning.clearance import advance_sphere
from tilemesh.world.planning.free_space import FreeSpace
from tilemesh.world.raycast import RayCaster

_COVERAGE_PER_RANGE: Final = 0.9
_LINK_PER_RANGE: Final = 0.98
_TABLET_NEIGHBOUR_COUNT: Final = 4
_MAX_SHIFT_PER_RANGE: Final = 0.3
"""How far a station may move from the centre of its cell to come in range of the tablet."""
_LOWER_FLOOR_PREFERENCE: Final = 0.15
"""Spare stations go to the lower floors, which relay the traffic of all others."""
_MAX_DESCENT_M: Final = 2.0
_MAX_SLOPE_RAD: Final = math.radians(25)
_TOUCHDOWN_TOLERANCE_M: Final = 0.03
_MAX_LANDING_ATTEMPTS: Final = 32
_OCCUPIED_PENALTY_M: Final = 50
_UNSUITABLE_GROUND_PENALTY_M: Final = 100


class Landing(NamedTuple):
    voxel: int
    """The descent to `position` is vertical and starts at this voxel."""
    position: FloatArray


class StationLayout(NamedTuple):
    landings: list[Landing]
    warnings: list[str]


def place_stations(
    space: FreeSpace, caster: RayCaster, radio: RadioSection, min_count: int, max_count: int
) -> StationLayout:
    """Return a layout with the fewest stations that meets the goals, or else the best attempt.

    The goals are that all interior space is in range of a station with a margin, and that after
    the loss of any one station the others are still connected to the tablet.
    """
    planner = _StationPlanner(space, caster, radio)
    attempts = []
    count = min_count
    while True:
        landings = planner.distribute_stations(count)
        uncovered_share, separable_count = planner.measure_unmet_goals(landings)
        warnings = _describe_unmet_goals(count, uncovered_share, separable_count)
        attempts.append((uncovered_share + separable_count / count, landings, warnings))
        if not warnings or count >= max_count:
            return StationLayout(*min(attempts, key=lambda attempt: attempt[0])[1:])
        count = min(count + 1 + count // 12, max_count)


def _describe_unmet_goals(count: int, uncovered_share: float, separable_count: int) -> list[str]:
    remedy = "raise swarm.replicas or radio.range_m"
    warnings = []
    if uncovered_share:
        warnings.append(
            f"{uncovered_share:.1%} of the flyable space is farther than "
            f"{_COVERAGE_PER_RANGE:.0%} of the radio range from all {count} replicas; {remedy}"
        )
    if separable_count:
        warnings.append(
            f"{separable_count} of {count} replicas have no route to the tablet that survives the "
            f"loss of any one other replica; {remedy}"
        )
    return warnings


class _StationPlanner:
    def __init__(self, space: FreeSpace, caster: RayCaster, radio: RadioSection) -> None:
        self._space, self._radio = space, radio
        self._floors = space.get_floors(space.sample_points)
        self._touchdowns, self._penalties_m = _score_ground(space, caster, self._floors)
        self._tablet_distances_m = self._compute_radio_distances(
            self._touchdowns, space.entrance[None]
        )[:, 0]
        self._footprints = [
            _find_footprint(space.sample_points[self._floors == floor], space.sample_spacing_m)
            for floor in range(len(space.floor_levels_m))
        ]

    def distribute_stations(self, count: int) -> list[Landing]:
        """Return `count` landings. Samples are reused only if a floor has too few."""
        areas = np.array([len(footprint) for footprint in self._footprints])
        landings: list[Landing] = []
        for floor, floor_count in enumerate(_apportion_stations(areas, count)):
            samples = np.flatnonzero(self._floors == floor)
            for center in _bisect_footprint(self._footprints[floor], floor_count):
                landings.append(self._find_landing(samples, center, landings))
        self._move_into_tablet_range(landings)
        return landings

    def measure_unmet_goals(self, landings: list[Landing]) -> tuple[float, int]:
        """Return the share of space out of range, and how many stations one loss can cut off."""
        positions = np.array([landing.position for landing in landings])
        is_uncovered = np.ones(len(self._floors), np.bool_)
        for floor in np.unique(self._floors):
            samples = np.flatnonzero(self._floors == floor)
            distances_m = self._compute_radio_distances(
                self._space.sample_points[samples], positions
            )
            is_uncovered[samples] = (
                distances_m.min(axis=1) > self._radio.range_m * _COVERAGE_PER_RANGE
            )
        nodes = np.vstack([self._space.entrance, positions])
        links = self._compute_radio_distances(nodes, nodes) <= self._radio.range_m * _LINK_PER_RANGE
        return float(is_uncovered.mean()), _count_separable_nodes(links)

    def _compute_radio_distances(self, first: FloatArray, second: FloatArray) -> FloatArray:
        """Return the distance plus slab penalties for all pairs."""
        slabs = np.abs(self._space.get_floors(first)[:, None] - self._space.get_floors(second))
        distances_m: FloatArray = cdist(first, second) + self._radio.slab_penalty_m * slabs
        return distances_m

    def _find_landing(
        self, samples: IndexArray, center: FloatArray, others: list[Landing]
    ) -> Landing:
        """Return a landing below one of `samples`, near `center` and apart from `others`."""
        space, touchdowns = self._space, self._touchdowns[samples]
        costs_m = np.linalg.norm(touchdowns[:, :2] - center, axis=1) + self._penalties_m[samples]
        if others:
            gaps_m = cdist(touchdowns, [other.position for other in others]).min(axis=1)
            costs_m += _OCCUPIED_PENALTY_M * (gaps_m < 2 * space.radius_m)
        attempts = []
        for sample in samples[np.argsort(costs_m, kind="stable")[:_MAX_LANDING_ATTEMPTS]]:
            start, end = space.sample_points[sample], self._touchdowns[sample]
            position = advance_sphere(space.triangles, start, end, space.radius_m)
            attempts.append(Landing(int(space.sample_voxels[sample]), position))
            if math.dist(position, end) <= _TOUCHDOWN_TOLERANCE_M:
                return attempts[-1]
        return attempts[0]

    def _move_into_tablet_range(self, landings: list[Landing]) -> None:
        """Move stations that are nearly in range of the tablet until it has parallel paths."""
        range_m = self._radio.range_m
        positions = np.array([landing.position for landing in landings])
        distances_m = self._compute_radio_distances(positions, self._space.entrance[None])[:, 0]
        floors = self._space.get_floors(positions)
        in_range = self._tablet_distances_m <= range_m * _COVERAGE_PER_RANGE
        for index in np.argsort(distances_m, kind="stable")[:_TABLET_NEIGHBOUR_COUNT]:
            samples = np.flatnonzero(in_range & (self._floors == floors[index]))
            if distances_m[index] > range_m * _LINK_PER_RANGE and len(samples):
                landing = self._find_landing(samples, positions[index, :2], landings)
                if math.dist(landing.position, positions[index]) <= range_m * _MAX_SHIFT_PER_RANGE:
                    landings[index] = landing


def _score_ground(
    space: FreeSpace, caster: RayCaster, floors: IndexArray
) -> tuple[FloatArray, FloatArray]:
    """Return where a drone would touch down below each sample, and a penalty for poor ground."""
    points = space.sample_points
    distances_m, faces = caster.cast(points, (0, 0, -1), _MAX_DESCENT_M)
    # Rounding keeps ties independent of the processor's ray-casting code path.
    drops_m = np.minimum(distances_m, _MAX_DESCENT_M).astype(np.float64).round(4)
    normals = compute_area_vectors(space.triangles[faces])
    slopes_rad = np.arctan2(np.hypot(normals[:, 0], normals[:, 1]), np.abs(normals[:, 2]))
    lowest_z = np.minimum(space.floor_levels_m[floors], points[:, 2])
    ground_z = np.maximum(points[:, 2] - drops_m, space.ground_z)
    is_suitable = (faces >= 0) & (slopes_rad < _MAX_SLOPE_RAD)
    is_suitable &= ground_z + space.radius_m >= lowest_z
    touchdowns = points.copy()
    touchdowns[:, 2] = np.clip(ground_z + space.radius_m + 0.01, lowest_z, points[:, 2])
    # The height term penalizes car roofs, and the drop breaks ties towards a short descent.
    penalties_m = 20 * slopes_rad + 4 * np.abs(ground_z - lowest_z) + 0.1 * drops_m
    return touchdowns, np.where(is_suitable, penalties_m, _UNSUITABLE_GROUND_PENALTY_M + drops_m)


def _find_footprint(points: FloatArray, cell_m: float) -> FloatArray:
    """Return the centres of the plan-view cells that contain any of `points`."""
    cells = np.unique(np.floor(points[:, 0] / cell_m) + 1j * np.floor(points[:, 1] / cell_m))
    centers: FloatArray = (np.column_stack([cells.real, cells.imag]) + 0.5) * cell_m
    return centers


def _apportion_stations(areas: IndexArray, count: int) -> list[int]:
    """Return each floor's number of stations, by the Sainte-Lague method."""
    weights = areas * np.linspace(1, 1 - _LOWER_FLOOR_PREFERENCE, len(areas))
    counts = np.zeros(len(areas), np.int64)
    for _ in range(count):
        counts[np.argmax(weights / (2 * counts + 1))] += 1
    return [int(floor_count) for floor_count in counts]


def _bisect_footprint(points: FloatArray, count: int) -> Iterator[FloatArray]:
    """Yield the centroids of `count` cells of equal area, cutting across the longer side."""
    if count <= 1 or len(points) < count:
        yield from (points.mean(axis=0) for _ in range(count))
        return
    width_m, depth_m = np.ptp(points, axis=0)
    ordered = points[np.argsort(points[:, int(depth_m > 1.05 * width_m)], kind="stable")]
    split = len(points) * (count // 2) // count
    yield from _bisect_footprint(ordered[:split], count // 2)
    yield from _bisect_footprint(ordered[split:], count - count // 2)


def _count_separable_nodes(links: NDArray[np.bool_]) -> int:
    """Return how many nodes are cut off from node 0 by the loss of some one other node."""
    is_separable = np.zeros(len(links), np.bool_)
    for failed_node in range(1, len(links)):
        remaining = np.delete(np.arange(len(links)), failed_node)
        labels = connected_components(csr_array(links[np.ix_(remaining, remaining)]))[1]
        is_separable[remaining] |= labels != labels[0]
    return int(is_separable.sum())
