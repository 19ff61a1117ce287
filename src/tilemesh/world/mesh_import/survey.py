"""Measures what a mesh file does not declare: the ground and the floors.

Vertical lines through the mesh, the same in every run, sample each surface evenly by area. They hit
both sides of a face. Winding decides only about space that no drone can reach.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.world.arrays import FloatArray
from tilemesh.world.raycast import RayCaster

MIN_HEADROOM_M: Final = 0.6
"""A lower gap is no space to search."""
MIN_ROOM_AREA_M2: Final = 2.0

_LINE_COUNT: Final = 40_000
_MAX_LINE_HIT_COUNT: Final = 1_000
_SIDES: Final = np.array([(1, 0, 0), (-1, 0, 0), (0, 1, 0), (0, -1, 0)])
_MAX_PROBE_HEIGHT_M: Final = 1.25
_MIN_FLOOR_RADIUS_M: Final = 0.35
"""Narrower surfaces are the ends of walls, footings or debris."""
_UPRIGHT_HEADROOM_M: Final = 1.7
_GROUND_QUANTILE: Final = 0.05
_MAX_FOUNDATION_M: Final = 2.0
_MAX_PIT_WIDTH_M: Final = 2.0
"""Outside its walls. A wider part may be a stair core that carries the building."""
_MIN_SILL_HEIGHT_M: Final = 0.3
_MIN_TERRAIN_SHARE: Final = 0.3
"""Of the plan area."""
_FLOOR_THICKNESS_M: Final = 0.5
_LEVEL_TOLERANCE_M: Final = 0.05
_MAX_PLATFORM_HEIGHT_M: Final = 2.0
"""A surface this near to a floor, under the same ceiling, belongs to that floor."""
_MIN_FLOOR_SHARE: Final = 0.15
"""Of the largest floor's area. Smaller platforms are stair landings or furniture."""
_MIN_DECK_AREA_M2: Final = 20.0
"""Of one connected surface. Smaller ones are landings or the tops of objects."""
_MAX_DECK_GRADE: Final = 0.065
_MAX_TILTED_GRADE: Final = 0.3
_MIN_TILTED_SHARE: Final = 0.1
"""Of the plan area of all decks. A smaller surface above `_MAX_DECK_GRADE` is a ramp."""
_MAX_DECK_OFFSET_M: Final = 1.2
"""A floor's plan may not show a deck that is further above or below its level."""
_MIN_PARAPET_M: Final = 0.75
_STEP_RANGE_M: Final = (0.25, 0.5)
"""Limits the height of the voxels whose adjacency connects the samples of a walkable surface."""


class _Gaps(NamedTuple):
    """The stretches of vertical lines from each surface up to the next."""

    points: FloatArray
    """(gap_count, 3) lower ends."""
    heights: FloatArray
    """Infinite under the sky."""
    is_solid: NDArray[np.bool_]
    """Whether a finite gap starts at a face that points down."""


class FloorSurvey:
    """The surfaces in `box` on which a person could stand or lie, each with a probe point above."""

    def __init__(self, caster: RayCaster, box: FloatArray) -> None:
        self._bottom_z = float(box[0, 2])
        self._sample_m2 = float(np.ptp(box, axis=0)[:2].prod()) / _LINE_COUNT
        gaps = _find_gaps(caster, box, _sample_points(box))
        has_headroom = gaps.heights >= MIN_HEADROOM_M
        points, headrooms_m = gaps.points[has_headroom], gaps.heights[has_headroom]
        lifts_m = np.minimum(headrooms_m / 2, _MAX_PROBE_HEIGHT_M)
        probes = points + np.outer(lifts_m, (0, 0, 1))
        is_wide = np.ones(len(points), np.bool_)
        for step in _SIDES * _MIN_FLOOR_RADIUS_M:
            is_wide &= caster.cast(probes, step, 1)[1] < 0
            is_wide &= caster.cast(probes + step, (0, 0, -1), lifts_m + _FLOOR_THICKNESS_M)[1] >= 0
        self.probes: FloatArray = probes[is_wide]
        self._heights_m, self._headrooms_m = points[is_wide, 2], headrooms_m[is_wide]
        self._caster, self._points = caster, points[is_wide]
        grades = _measure_grades(caster, probes)
        walkways = np.zeros(len(points), np.int32)
        walkways[grades <= 1] = self._label_surfaces(points[grades <= 1])
        self._grades, self._walkways = grades[is_wide], walkways[is_wide]
        self._is_solid = gaps.is_solid[has_headroom][is_wide]
        self._is_open = np.isinf(self._headrooms_m) & ~_find_enclosed(caster, self.probes)
        self.is_reachable = np.ones(len(self.probes), np.bool_)
        """For each probe. The caller narrows it once the flyable space is known."""

    def find_ground(self) -> float:
        """Return the height below which there is nothing to search."""
        ground_z = self._find_ground_surface()
        return self._bottom_z if ground_z is None else ground_z

    def _find_ground_surface(self) -> float | None:
        """Return None if the mesh lacks both terrain and the slab of its lowest storey."""
        heights_m = self._heights_m[self.is_reachable | ~self._is_solid]
        indoor_heights_m = np.sort(self._heights_m[self._select_indoors()])
        if len(indoor_heights_m) * self._sample_m2 <= MIN_ROOM_AREA_M2:
            is_slab = heights_m < self._bottom_z + MIN_HEADROOM_M
            return float(heights_m.min()) if is_slab.any() else None
        lowest_room_z = indoor_heights_m[int(MIN_ROOM_AREA_M2 / 2 / self._sample_m2)]
        ground_z = float(min(np.quantile(heights_m, _GROUND_QUANTILE), lowest_room_z))
        top_floor_z = np.quantile(indoor_heights_m, 1 - _MIN_FLOOR_SHARE)
        is_terrain = self._is_open & (self._heights_m < top_floor_z + _FLOOR_THICKNESS_M)
        has_terrain = is_terrain.sum() >= _MIN_TERRAIN_SHARE * _LINE_COUNT
        is_foundation = has_terrain or ground_z - self._bottom_z <= _MAX_FOUNDATION_M
        return ground_z if is_foundation or self._has_only_pit_below(ground_z) else None

    def _has_only_pit_below(self, ground_z: float) -> bool:
        """Return whether walled rooms at `ground_z` have only a sump or a pile deep below them.

        The columns or walls of a storey without a slab span the plan, and a canopy has no walls.
        """
        vertices = self._caster.building.vertices
        deep_vertices = vertices[vertices[:, 2] < ground_z - _MAX_FOUNDATION_M]
        is_lowest = self._select_indoors() & (self._heights_m < ground_z + _FLOOR_THICKNESS_M)
        if not len(deep_vertices) or not is_lowest.any():
            return False
        has_walls = self._has_room_walls(self.probes[is_lowest], ground_z)
        return bool(has_walls and np.ptp(deep_vertices[:, :2], axis=0).max() <= _MAX_PIT_WIDTH_M)

    def find_slab_on_columns(self) -> float | None:
        """Return the height of the lowest rooms if only columns or shafts extend far below them.

        Those may be piles in the earth, or an open storey that the mesh gives no slab.
        """
        is_indoors = self._select_indoors()
        if self._find_ground_surface() is not None or not is_indoors.any():
            return None
        slab_z = float(np.quantile(self._heights_m[is_indoors], _GROUND_QUANTILE))
        probes = self.probes[is_indoors & (np.abs(self._heights_m - slab_z) < _FLOOR_THICKNESS_M)]
        if slab_z - self._bottom_z <= _MAX_FOUNDATION_M or not len(probes):
            return None
        lower_heights_m = slab_z - _MAX_FOUNDATION_M, self._bottom_z + _MIN_SILL_HEIGHT_M
        has_lower_walls = self._has_walls(probes, *lower_heights_m)
        return slab_z if self._has_room_walls(probes, slab_z) and not has_lower_walls else None

    def _has_room_walls(self, probes: FloatArray, level_m: float) -> bool:
        return self._has_walls(probes, level_m + _MIN_SILL_HEIGHT_M, level_m + _MAX_PROBE_HEIGHT_M)

    def _has_walls(self, probes: FloatArray, *heights_m: float) -> bool:
        """Return whether most of `probes` are enclosed at one of `heights_m`."""
        layers = (np.insert(probes[:, :2], 2, z, axis=1) for z in heights_m)
        return any(_find_enclosed(self._caster, points).mean() > 0.5 for points in layers)

    def find_floor_levels(self) -> tuple[float, ...]:
        """Return the heights of the large floors, of cellars and decks, and of a missing slab."""
        is_floor = self.is_reachable | (self._headrooms_m >= _UPRIGHT_HEADROOM_M)
        samples = np.flatnonzero(is_floor & self._select_indoors())
        samples = samples[np.argsort(self._heights_m[samples])]
        levels_m: list[float] = []
        min_count = 0.0
        while len(samples):
            heights_m, headrooms_m = self._heights_m[samples], self._headrooms_m[samples]
            ends = np.searchsorted(heights_m, heights_m + _FLOOR_THICKNESS_M)
            start = int(np.argmax(ends - np.arange(len(ends))))
            window, count = slice(start, ends[start]), ends[start] - start
            level_m = float(np.median(heights_m[window]))
            min_count = min_count or _MIN_FLOOR_SHARE * count
            level_area_m2 = (
                np.abs(heights_m - level_m) < _LEVEL_TOLERANCE_M
            ).sum() * self._sample_m2
            is_cellar = (
                level_m < min(levels_m, default=np.inf) and level_area_m2 >= MIN_ROOM_AREA_M2
            )
            if is_cellar or count >= max(min_count, MIN_ROOM_AREA_M2 / self._sample_m2):
                levels_m.append(level_m)
            room_height_m = np.quantile(headrooms_m[window].clip(max=_MAX_PLATFORM_HEIGHT_M), 0.75)
            is_below = heights_m + headrooms_m.clip(max=_MAX_PLATFORM_HEIGHT_M) <= level_m + 0.01
            samples = samples[is_below | (heights_m >= level_m + room_height_m - 0.01)]
        lowest_height_m = min(levels_m, default=np.inf) - self._bottom_z
        if not levels_m or (
            lowest_height_m >= _MAX_PLATFORM_HEIGHT_M and self._find_ground_surface() is None
        ):
            levels_m.append(self.find_ground())
        levels_m += self.find_omitted_decks(levels_m)
        return tuple(sorted(round(level_m, 3) + 0.0 for level_m in levels_m))

    def find_omitted_decks(self, levels_m: Sequence[float]) -> list[float]:
        """Return the levels that split levels, mezzanines and roof decks need beside `levels_m`."""
        is_deck = self._select_indoors() | self._select_roof_decks()
        is_deck &= self.is_reachable & (self._headrooms_m >= _UPRIGHT_HEADROOM_M)
        is_deck &= self._grades <= _MAX_TILTED_GRADE
        min_count = _MIN_DECK_AREA_M2 / self._sample_m2
        min_tilted_count = _MIN_TILTED_SHARE * len(np.unique(self._points[is_deck, 0]))
        shares = 1 / np.where(
            self._grades <= _MAX_DECK_GRADE, min_count, max(min_count, min_tilted_count)
        )
        decks_m: list[float] = []
        while True:
            offsets_m = np.abs(self._heights_m[:, None] - [*levels_m, *decks_m])
            is_deck &= (offsets_m > _MAX_DECK_OFFSET_M).all(axis=1)
            labels = self._label_surfaces(self._points[is_deck])
            sizes = np.bincount(labels, shares[is_deck], minlength=1)
            if sizes.max() < 1:
                return decks_m
            heights_m = self._heights_m[is_deck][labels == sizes.argmax()]
            decks_m.append(float(np.quantile(heights_m, 0.5, method="lower")))

    def _select_roof_decks(self) -> NDArray[np.bool_]:
        """Select the open surfaces above a room that have a parapet or a way indoors."""
        is_indoors = self._select_indoors()
        is_above_room = np.isin(self._points[:, 0], self._points[is_indoors, 0])
        has_parapet = _find_enclosed(self._caster, np.add(self._points, (0, 0, _MIN_PARAPET_M)))
        # The floor of a penthouse, or a roof under eaves, is no way down.
        lowest_m = np.full(self._walkways.max(initial=0) + 1, np.inf)
        np.minimum.at(lowest_m, self._walkways[is_indoors], self._heights_m[is_indoors])
        has_access = lowest_m[self._walkways] < self._heights_m - _MAX_DECK_OFFSET_M
        is_flat_roof = self._is_open & is_above_room & (self._grades <= _MAX_DECK_GRADE)
        return np.asarray(is_flat_roof & (has_parapet | has_access))

    def _label_surfaces(self, points: FloatArray) -> NDArray[np.int32]:
        """Return a label for each of `points`, equal for those that small steps connect."""
        if not len(points):
            return np.zeros(0, np.int32)
        width_m = max(1.5 * self._sample_m2**0.5, _STEP_RANGE_M[0])
        voxel_m = width_m, width_m, min(width_m, _STEP_RANGE_M[1])
        voxels = ((points - points.min(axis=0)) / voxel_m).astype(int)
        is_surface = np.zeros(voxels.max(axis=0) + 1, np.bool_)
        is_surface[tuple(voxels.T)] = True
        return np.asarray(ndimage.label(is_surface, np.ones((3, 3, 3)))[0][tuple(voxels.T)])

    def find_lowest_reachable_surface(self) -> float:
        return float(self._heights_m[self.is_reachable].min(initial=np.inf))

    def measure_unreachable_area(self) -> float:
        """Return the square metres of interior floor that no drone can reach."""
        return float((self._select_indoors() & ~self.is_reachable).sum() * self._sample_m2)

    def has_ceiling(self) -> bool:
        """Return whether at least half of the interior floor is covered."""
        headrooms_m = self._headrooms_m[self._select_indoors()]
        return bool(2 * np.isfinite(headrooms_m).sum() > len(headrooms_m))

    def _select_indoors(self) -> NDArray[np.bool_]:
        is_indoors: NDArray[np.bool_] = ~self._is_open & (self.is_reachable | ~self._is_solid)
        return is_indoors


def measure_covered_area(caster: RayCaster, box: FloatArray, max_z: float) -> float:
    """Return the plan area of `box` with headroom beneath an indoor floor below `max_z`."""
    origins = _sample_points(box)
    origins[:, 2] = box[0, 2] - 0.01
    headrooms_m = caster.cast(origins, (0, 0, 1), max(max_z - origins[0, 2], 0))[0]
    is_covered = np.isfinite(headrooms_m) & (headrooms_m >= MIN_HEADROOM_M)
    origins[:, 2] = max_z
    is_covered &= caster.cast(origins, (0, 0, 1))[1] >= 0
    return float(is_covered.mean() * np.ptp(box, axis=0)[:2].prod())


def _measure_grades(caster: RayCaster, probes: FloatArray) -> FloatArray:
    """Return the rise per run of the face below each of `probes`."""
    building = caster.building
    faces = building.faces[caster.cast(probes, (0, 0, -1))[1]]
    x, y, z = np.abs(compute_area_vectors(building.vertices[faces].astype(np.float64))).T
    return np.asarray(np.tan(np.arctan2(np.hypot(x, y), z)))


def _sample_points(box: FloatArray) -> FloatArray:
    return np.random.default_rng(0).uniform(box[0], box[1], (_LINE_COUNT, 3))


def _find_enclosed(caster: RayCaster, points: FloatArray) -> NDArray[np.bool_]:
    return np.asarray(np.all([caster.cast(points, side)[1] >= 0 for side in _SIDES], axis=0))


def _find_gaps(caster: RayCaster, box: FloatArray, origins: FloatArray) -> _Gaps:
    """Return the gaps that start in `box`, on the vertical lines through `origins`."""
    building = caster.building
    normals_z = compute_area_vectors(building.vertices[building.faces].astype(np.float64))[:, 2]
    epsilon = 1e-5 * max(np.ptp(box, axis=0).max(), np.abs(box[:, 2]).max())
    points = origins.copy()
    points[:, 2] = box[0, 2] - 2 * epsilon
    is_entering = np.zeros(len(points), np.bool_)
    layers: list[_Gaps] = []
    while len(layers) < _MAX_LINE_HIT_COUNT and len(points):
        distances, faces = caster.cast(np.add(points, (0, 0, epsilon)), (0, 0, 1))
        heights = distances.astype(np.float64) + epsilon
        layers.append(_Gaps(points, heights, is_entering & (faces >= 0)))
        is_hit = points[:, 2] + heights <= box[1, 2] + epsilon
        points = points[is_hit] + np.outer(heights[is_hit], (0, 0, 1))
        is_entering = normals_z[faces[is_hit]] < 0
    return _Gaps(*(np.concatenate(items)[len(origins) :] for items in zip(*layers, strict=True)))
