"""Checks the floor of a restarted scout that has no map, but agrees with another one.

Walls and stairs repeat, so their agreement holds on any two floors. The floor is known if the scout
has seen too much of the building's height for any other, or if both see the same low objects.
"""

from typing import Final

import numpy as np

from tilemesh.localization.planes import Doubles
from tilemesh.model.kernel import Records

_OUTSIDE_MARGIN_M: Final = 0.7
_OBJECT_HEIGHTS_M: Final = 0.3, 1.8
"""Above the floor level."""
_CEILING_M: Final = 0.6
"""Below the next level."""
_WALL_CLEARANCE_M, _STAIR_CLEARANCE_M = 1.2, 4.0
"""From a low object to anything taller, and to a slab between two levels."""
_UP, _DOWN = 4, 5
_SAME_POINT_M: Final = 0.5
_MIN_POINT_COUNT: Final = 4
_MIN_SPAN_M: Final = 4.0
"""More than the lowest steps of a flight of stairs."""


def is_floor_forced(heights_m: tuple[float, ...], rises_m: list[float], planes_m: Doubles) -> bool:
    """Return whether each rise takes surface of that range of heights out of the building.

    `planes_m` are the floor levels and the building's top.
    """
    low_m, high_m = planes_m[0] - _OUTSIDE_MARGIN_M, planes_m[-1] + _OUTSIDE_MARGIN_M
    is_inside = (low_m < heights_m[0] + rise and heights_m[1] + rise < high_m for rise in rises_m)
    return low_m < heights_m[0] and heights_m[1] < high_m and not any(is_inside)


def share_low_objects(points: Records, peer_points: Records, planes_m: Doubles) -> bool:
    """Return whether both have points on low objects that are no parts of walls or stairs."""
    both = np.concatenate([points, peer_points])
    positions, directions = both["position"], both["direction"]
    floors = (np.searchsorted(planes_m, positions[:, 2]) - 1).clip(0, len(planes_m) - 2)
    heights_m = positions[:, 2] - planes_m[floors]
    is_below_ceiling = planes_m[floors + 1] - positions[:, 2] > _CEILING_M
    is_tall = (heights_m > _OBJECT_HEIGHTS_M[1]) & is_below_ceiling
    is_stair = (is_tall & (directions == _UP)) | (is_below_ceiling & (directions == _DOWN))
    is_tall |= both["is_structure"] & (directions < _UP)
    is_low = ~is_tall & (heights_m > _OBJECT_HEIGHTS_M[0]) & (heights_m <= _OBJECT_HEIGHTS_M[1])
    is_own, shared = np.arange(len(both)) < len(points), []
    clearances_m = np.where(is_stair, _STAIR_CLEARANCE_M, _WALL_CLEARANCE_M * is_tall)
    for index in np.flatnonzero(is_low & ~is_own):
        offsets_m = np.abs(positions - positions[index])
        is_same = (offsets_m.max(axis=1) < _SAME_POINT_M) & (directions == directions[index])
        is_clear = (offsets_m[:, :2].max(axis=1) >= clearances_m).all()
        if is_clear and (is_same & is_own & is_low).any():
            shared.append(positions[index, :2])
    return len(shared) >= _MIN_POINT_COUNT and np.ptp(shared, axis=0).max() >= _MIN_SPAN_M
