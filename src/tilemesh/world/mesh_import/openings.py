"""Finds the rectangular openings in a mesh's walls and slabs, in any unit and orientation.

An opening through which people walk is flush with the floor, so it shows which way is up.
"""

from collections.abc import Iterator
from itertools import permutations, product
from typing import Final, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from tilemesh.graphics.raycast import MeshRayCaster
from tilemesh.world.arrays import FloatArray
from tilemesh.world.coordinates import Axis

_TOLERANCE: Final = 0.03
"""Of an opening's shorter side: the offset up to which two surfaces are flush."""
_STEP: Final = 0.7
"""Of an opening's shorter side: the distance at which the space on each side is measured."""
_CORNER_OFFSET: Final = 0.4
"""Of each side of an opening, from its centre: where it is checked to be rectangular."""
_DOOR_HEIGHT_RANGE_M: Final = (1.85, 2.45)
_DOOR_WIDTH_RANGE_M: Final = (0.6, 1.3)
_MIN_PASSAGE_SIZE_M: Final = (0.6, 1.8)
"""The width and the height."""
_WALL_HEIGHT_SHARES: Final = (0.3, 0.6, 0.9)
_AXES: Final[tuple[Axis, ...]] = get_args(Axis)
_DIRECTIONS: Final = np.stack([-np.eye(3), np.eye(3)], axis=1)


class Passage(NamedTuple):
    """An opening in a wall that is flush with the floor if `up_axis` is up, in the mesh's units."""

    up_axis: Axis
    width: float
    height: float
    has_lintel: bool

    def is_door(self, scale: float) -> bool:
        """Return whether it is an ordinary doorway at `scale` metres per unit."""
        return (
            self.has_lintel
            and _DOOR_HEIGHT_RANGE_M[0] <= self.height * scale <= _DOOR_HEIGHT_RANGE_M[1]
            and _DOOR_WIDTH_RANGE_M[0] <= self.width * scale <= _DOOR_WIDTH_RANGE_M[1]
        )

    def is_walkable(self, scale: float) -> bool:
        min_width_m, min_height_m = _MIN_PASSAGE_SIZE_M
        return self.width * scale >= min_width_m and self.height * scale >= min_height_m


def find_passages(caster: MeshRayCaster, points: FloatArray, frame: FloatArray) -> list[Passage]:
    """Return the passages that contain one of `points`. The rows of `frame` are the walls' axes."""
    return list(_OpeningSearch(caster, frame).find_passages(points @ frame.T))


class _OpeningSearch:
    """Works in the coordinates of `frame`."""

    def __init__(self, caster: MeshRayCaster, frame: FloatArray) -> None:
        self._caster, self._frame = caster, frame

    def find_passages(self, points: FloatArray) -> Iterator[Passage]:
        clearances = self._measure_clearances(points)
        for normal in range(3):
            plane = [axis for axis in range(3) if axis != normal]
            centers, sizes = self._select_rectangles(points, clearances, normal, plane)
            shorter_sides = sizes[:, plane].min(axis=1)
            steps = _STEP * np.outer(shorter_sides, np.eye(3)[normal])
            # By the wall's side, opening, axis and edge: how far the surface recedes from the edge.
            recesses = np.array([self._measure_clearances(centers + s * steps) for s in (-1, 1)])
            recesses = (recesses - sizes[..., None] / 2) / shorter_sides[:, None, None]
            is_flush, is_receding = np.abs(recesses) <= _TOLERANCE, recesses > _TOLERANCE
            for (up, across), bottom in product(permutations(plane), range(2)):
                is_passage = is_flush[:, :, up, bottom].any(axis=0)
                is_passage &= is_receding[:, :, across].any(axis=2).all(axis=0)
                direction = np.eye(3)[up] * (-1) ** bottom
                tops = centers + np.outer(sizes[:, up] / 2, direction)
                rises = recesses[:, :, up, 1 - bottom] * shorter_sides
                has_lintel = is_passage & is_receding[:, :, up, 1 - bottom].all(axis=0)
                has_lintel[has_lintel] = self._find_walls(
                    tops[has_lintel], steps[has_lintel], direction, rises[:, has_lintel]
                )
                for index in np.flatnonzero(is_passage):
                    yield Passage(
                        _AXES[up + 3 * bottom],
                        sizes[index, across],
                        sizes[index, up],
                        has_lintel[index],
                    )

    def _find_walls(
        self, tops: FloatArray, steps: FloatArray, up: FloatArray, rises: FloatArray
    ) -> NDArray[np.bool_]:
        """Return which openings have a wall from their top to a ceiling, unlike those in furniture.

        `rises` are the heights of the ceiling above `tops`, at minus and plus `steps`.
        """
        has_wall = np.zeros(len(tops), np.bool_)
        for sign, side_rises in zip((-1, 1), rises, strict=True):
            is_blocked = np.isfinite(side_rises)
            for share in _WALL_HEIGHT_SHARES:
                lifts = np.outer(np.where(is_blocked, share * side_rises, 0), up)
                origins = (tops + sign * steps + lifts) @ self._frame
                is_blocked &= self._caster.cast(origins, -sign * steps @ self._frame, 2)[1] >= 0
            has_wall |= is_blocked
        return has_wall

    def _select_rectangles(
        self, points: FloatArray, clearances: FloatArray, normal: int, plane: list[int]
    ) -> tuple[FloatArray, FloatArray]:
        """Return the centres and sizes of distinct rectangular sections, open along `normal`."""
        sizes = clearances.sum(axis=2)
        steps = _STEP * sizes[:, plane].min(axis=1)
        is_open = np.isfinite(sizes[:, plane]).all(axis=1) & (steps > 0)
        is_open &= clearances[:, normal].min(axis=1) > steps
        centers, sizes, steps = points[is_open], sizes[is_open], steps[is_open]
        centers[:, plane] += np.diff(clearances[is_open][:, plane])[..., 0] / 2
        sizes[:, normal] = 0
        keys = np.column_stack([centers / steps[:, None], np.log(sizes[:, plane]) / _TOLERANCE])
        indices = np.unique(keys.round(), axis=0, return_index=True)[1]
        centers, sizes = centers[indices], sizes[indices]
        tolerances = _TOLERANCE * sizes[:, plane].min(axis=1)
        is_rectangle = np.ones(len(centers), np.bool_)
        for signs in product((-1, 1), repeat=2):
            offsets = np.zeros_like(sizes)
            offsets[:, plane] = _CORNER_OFFSET * sizes[:, plane] * signs
            errors = self._measure_clearances(centers + offsets).sum(axis=2) - sizes
            is_rectangle &= np.abs(errors[:, plane]).max(axis=1) <= tolerances
        return centers[is_rectangle], sizes[is_rectangle]

    def _measure_clearances(self, points: FloatArray) -> FloatArray:
        """Return (point_count, 3, 2) distances along each axis, backward and forward."""
        origins = points @ self._frame
        directions = _DIRECTIONS.reshape(-1, 3) @ self._frame
        distances = [self._caster.cast(origins, direction)[0] for direction in directions]
        return np.array(distances, np.float64).T.reshape(-1, 3, 2)
