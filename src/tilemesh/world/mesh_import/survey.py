"""Infers what a mesh file does not declare: the up axis, the unit, the ground and the floors.

Every inference uses areas or rays that hit both sides of a face, so winding and holes in the mesh
do not matter. The probe points are the same in every run.
"""

from typing import Final

import numpy as np

from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import FloatArray, compute_area_vectors
from tilemesh.world.mesh_import.formats import Axis
from tilemesh.world.raycast import RayCaster

_PROBE_COUNT: Final = 200_000
_MIN_UP_RATIO: Final = 1.25
_HEADROOM_RANGES_M: Final = {1.0: (0.8, 30.0), 0.01: (1.5, 12.0), 0.001: (1.5, 15.0)}
"""The plausible median headroom by metres per unit. At most one unit fits any file."""
_STANDING_HEIGHTS_M: Final = (1.0, 1.5)
_MIN_HEADROOM_M: Final = 1.7
_GROUND_QUANTILE: Final = 0.05
_MAX_FOUNDATION_M: Final = 2.0
_FLOOR_TOLERANCE_M: Final = 0.25
_MIN_STOREY_M: Final = 2.0
_MIN_FLOOR_SHARE: Final = 0.15
"""Of the largest floor's area. Smaller platforms are stair landings or furniture."""


def infer_up_axis(triangles: FloatArray) -> Axis:
    """Return y or z, whichever more surface faces: floors and ceilings exceed parallel walls.

    A small excess of area counts only if the mesh is also clearly shorter along that axis.
    """
    areas = np.abs(compute_area_vectors(triangles)).sum(axis=0)
    extents = np.ptp(triangles, axis=(0, 1))
    up, other = (1, 2) if areas[1] > areas[2] else (2, 1)
    if areas[up] > _MIN_UP_RATIO * areas[other] or extents[other] > _MIN_UP_RATIO * extents[up]:
        return "y" if up == 1 else "z"
    raise ScenarioError(
        "the mesh file declares no up axis, and its geometry does not show one; "
        'set building.up_axis to "y" or "z"'
    )


def infer_scale(caster: RayCaster) -> tuple[float, float]:
    """Return the metres per unit (1, 0.01 or 0.001) and the plausible headroom that they give."""
    points = _sample_probes(caster)
    gaps = caster.cast(points, (0, 0, -1))[0] + caster.cast(points, (0, 0, 1))[0]
    low, high = np.array(caster.building.bounds)
    gaps = gaps[np.isfinite(gaps)]
    headroom = float(np.median(gaps) if len(gaps) else high[2] - low[2])
    for scale, (minimum_m, maximum_m) in _HEADROOM_RANGES_M.items():
        if minimum_m <= headroom * scale <= maximum_m:
            return scale, headroom * scale
    raise ScenarioError(
        f"the mesh file declares no unit, and its rooms are about {headroom:.4g} units high, which "
        "fits neither m, cm nor mm; set building.scale to the metres per unit (0.0254 for inches)"
    )


class FloorSurvey:
    """The surfaces on which a person could stand, sampled evenly by area."""

    def __init__(self, caster: RayCaster) -> None:
        self._bottom_z = caster.building.bounds[0][2]
        points = _sample_probes(caster, headroom_m=_STANDING_HEIGHTS_M[1])
        drops_m = caster.cast(points, (0, 0, -1))[0]
        standing = (drops_m >= _STANDING_HEIGHTS_M[0]) & (drops_m < _STANDING_HEIGHTS_M[1])
        points, drops_m = points[standing], drops_m[standing]
        headrooms_m = drops_m + caster.cast(points, (0, 0, 1))[0]
        sides = [(1, 0, 0), (-1, 0, 0), (0, 1, 0), (0, -1, 0)]
        is_enclosed = np.all([caster.cast(points, side)[1] >= 0 for side in sides], axis=0)
        has_headroom = headrooms_m >= _MIN_HEADROOM_M
        self._heights_m = (points[:, 2] - drops_m)[has_headroom]
        self._is_interior = (np.isfinite(headrooms_m) | is_enclosed)[has_headroom]

    def find_ground(self) -> float:
        """Return the height of the terrain, which a building's mesh usually lacks."""
        if len(self._heights_m):
            ground_z = float(np.quantile(self._heights_m, _GROUND_QUANTILE))
            if ground_z - self._bottom_z <= _MAX_FOUNDATION_M:
                return ground_z
        return self._bottom_z

    def find_floor_levels(self) -> tuple[float, ...]:
        """Return the heights of the large interior floors, and of the ground if it is far below."""
        heights_m = np.sort(self._heights_m[self._is_interior])
        levels_m: list[float] = []
        min_count = 0.0
        while len(heights_m):
            ends = np.searchsorted(heights_m, heights_m + 2 * _FLOOR_TOLERANCE_M)
            start = int(np.argmax(ends - np.arange(len(ends))))
            window_m = heights_m[start : ends[start]]
            if len(window_m) < min_count:
                break
            min_count = min_count or _MIN_FLOOR_SHARE * len(window_m)
            levels_m.append(float(np.median(window_m)))
            heights_m = heights_m[np.abs(heights_m - levels_m[-1]) >= _MIN_STOREY_M]
        ground_z = self.find_ground()
        if min(levels_m, default=np.inf) - ground_z >= _MIN_STOREY_M:
            levels_m.append(ground_z)
        return tuple(sorted(round(level_m, 3) + 0.0 for level_m in levels_m))


def _sample_probes(caster: RayCaster, headroom_m: float = 0.0) -> FloatArray:
    low, high = np.array(caster.building.bounds)
    high[2] += headroom_m
    return np.random.default_rng(0).uniform(low, high, (_PROBE_COUNT, 3))
