"""Assigns points to floors, and separates detail from slabs and outer walls."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.scoring.thresholds import DETAIL_MARGIN_M, MIN_FLOOR_SHARE
from tilemesh.world.building import Building

_LEVEL_MARGIN_M: Final = 0.05
"""Keeps a deck that lies on its floor's level on that floor, despite rounding and map noise."""


class Zones:
    """Zone `2 * group` is the slabs and outer walls of a floor group; the next is its detail.

    A group is one floor, or in a building that was not generated, a floor together with
    neighbours that hold too little of the reference to be scored alone.
    """

    def __init__(self, building: Building, reference_positions: NDArray[np.float32]) -> None:
        self._levels_m = np.array(building.floor_levels_m)
        self._planes_m = (*building.floor_levels_m, building.bounds[1][2])
        # The outer walls are the bounding box of the geometry, cut to the mapped volume.
        minimum = np.maximum(building.bounds[0], building.vertices.min(axis=0))
        maximum = np.minimum(building.bounds[1], building.vertices.max(axis=0))
        self._inner_minimum = minimum + DETAIL_MARGIN_M
        self._inner_maximum = maximum - DETAIL_MARGIN_M
        counts = np.bincount(self.find_floors(reference_positions), minlength=len(self._levels_m))
        self.floor_point_counts = counts
        self.floor_groups = group_floors(counts, 0.0 if building.generated else MIN_FLOOR_SHARE)
        self._floor_group_indices = np.repeat(
            np.arange(len(self.floor_groups)), [len(group) for group in self.floor_groups]
        )
        self.zone_count = 2 * len(self.floor_groups)

    def find_floors(self, points: NDArray[Any]) -> NDArray[np.intp]:
        return np.asarray(np.digitize(points[:, 2] + _LEVEL_MARGIN_M, self._levels_m[1:]))

    def find_zones(self, points: NDArray[Any]) -> NDArray[np.intp]:
        is_detail = np.ones(len(points), dtype=np.bool_)
        for axis in range(2):
            is_detail &= points[:, axis] > self._inner_minimum[axis]
            is_detail &= points[:, axis] < self._inner_maximum[axis]
        heights = np.ascontiguousarray(points[:, 2])
        for plane_m in self._planes_m:
            is_detail &= np.abs(heights - plane_m) > DETAIL_MARGIN_M
        return 2 * self._floor_group_indices[self.find_floors(points)] + is_detail


def group_floors(point_counts: NDArray[Any], min_share: float) -> list[tuple[int, ...]]:
    """Merge the smallest group into its smaller neighbour until each has `min_share`."""
    groups: list[tuple[int, ...]] = [(floor,) for floor in range(len(point_counts))]
    while len(groups) > 1:
        sizes = [point_counts[list(group)].sum() for group in groups]
        smallest = int(np.argmin(sizes))
        if sizes[smallest] >= min_share * sum(sizes):
            break
        neighbours = [index for index in (smallest - 1, smallest + 1) if 0 <= index < len(groups)]
        lower = min(smallest, min(neighbours, key=lambda index: sizes[index]))
        groups[lower : lower + 2] = [groups[lower] + groups[lower + 1]]
    return groups
