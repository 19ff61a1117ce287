"""Finds the mezzanines and half levels that lie between or below a mission's floor levels.

A plan has one surface for each position, so each such deck needs a plan of its own. It keeps the
index of the floor below it, or else of the lowest, by which markers and reports name it.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.nodes.tablet.store import CellChange, ChangedCell
from tilemesh.protocol.geometry import CELL_FREE, TILE_CELLS
from tilemesh.viewer.floor_plan import (
    FloorPlan,
    compute_floor_plan,
    mark_level_pixels,
    mark_walkable,
)
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.tile_geometry import CROSSING_STEPS, FLOOR, IS_UNDERSIDE, PIXELS_PER_CELL
from tilemesh.viewer.volume import Volume

MIN_FLOOR_DISTANCE_M: Final = 1.1
"""A surface that is nearer to a floor's level is a slope, an obstacle or a drop on that plan."""
_MIN_DECK_DISTANCES_M: Final = (0.6, 0.25)
"""Between two decks; the second applies to a surface that the other decks' plans omit too."""
_MIN_AREA_M2: Final = 20.0
_MIN_PART_AREA_M2: Final = 2.0
"""A smaller surface counts if this much of it stands and has fallen; debris may cover the rest."""
_FALLEN_WEIGHT: Final = 2.0
"""Of fallen surface in a deck's area, since an announced change omits its ragged border."""
_WINDOW_M: Final = 2.25
"""The least width of a deck."""
_MAX_RISE_M: Final = 0.2
"""Within `_WINDOW_M`. Ramps and hanging slabs are steeper."""
_MIN_MAPPED_SHARE: Final = 0.8


def find_decks(
    volume: Volume, plan: FloorPlan, changed_cells: Mapping[int, list[ChangedCell]] | None = None
) -> list[Floor]:
    """Return the decks that `plan` omits, from below. `volume` is that of `plan`.

    A deck includes its part that has fallen, by `SwarmStatus.changed_cells`.
    """
    floor, plans, levels_m = plan.floor, [plan], list[float]()
    is_gone = _mark_gone_cells(volume, changed_cells or {})
    for min_distance_m in _MIN_DECK_DISTANCES_M:
        plans += [compute_floor_plan(volume, replace(floor, level_m=z_m)) for z_m in levels_m]
        for _, level_m in sorted(_iterate_level_surfaces(volume, plans, is_gone), reverse=True):
            distance_m = min(abs(level_m - floor.level_m), floor.top_m - level_m)
            is_apart = distance_m >= MIN_FLOOR_DISTANCE_M and (
                level_m > floor.level_m or not floor.index
            )
            if is_apart and all(abs(level_m - other) >= min_distance_m for other in levels_m):
                levels_m.append(level_m)
        if not levels_m:
            break
        is_gone[:] = False  # No plan shows those cells, so they would be found again.
    sunken_count = sum(level_m < floor.level_m for level_m in levels_m)
    return [
        replace(floor, level_m=level_m, deck=index + (index >= 0))
        for index, level_m in enumerate(sorted(levels_m), -sunken_count)
    ]


def _mark_gone_cells(
    volume: Volume, changed_cells: Mapping[int, list[ChangedCell]]
) -> NDArray[np.bool_]:
    is_gone = np.zeros(volume.cells.shape, bool)
    for tile, cells in changed_cells.items():
        indices = np.array([c.cell_index for c in cells if c.change != CellChange.FILLED], int)
        first_cell = np.multiply(volume.grid.get_tile_index(tile), TILE_CELLS)
        is_gone[*(np.unravel_index(indices, TILE_CELLS) + first_cell[:, None])] = True
    return np.asarray(is_gone & (volume.cells == CELL_FREE))


def _iterate_level_surfaces(
    volume: Volume, plans: list[FloorPlan], is_gone: NDArray[np.bool_]
) -> Iterator[tuple[float, float]]:
    """Yield the area and level of each large surface that `plans` omit, possibly twice."""
    grid, floor, pixel_m = volume.grid, plans[0].floor, plans[0].pixel_m
    first, stop = (
        (z_m - grid.origin[2]) / grid.cell_m
        for z_m in (floor.level_m + MIN_FLOOR_DISTANCE_M, floor.top_m - MIN_FLOOR_DISTANCE_M)
    )
    size, min_count = round(_WINDOW_M / pixel_m) | 1, _MIN_AREA_M2 / pixel_m**2
    lower_m = np.full(plans[0].spaces.shape, np.nan)
    sunken_stop = first - 2 * MIN_FLOOR_DISTANCE_M / grid.cell_m if floor.index == 0 else 0
    for layer in range(math.ceil(stop)):
        if sunken_stop <= layer < math.floor(first):
            lower_m = np.full_like(lower_m, np.nan)
            continue
        upper_m = np.maximum.reduce([_measure_hidden_tops(volume, plan, layer) for plan in plans])
        tops_m, lower_m = np.fmax(lower_m, upper_m), upper_m  # A deck can straddle two layers.
        is_top = np.isfinite(tops_m)
        is_fallen = is_gone[:, :, layer].repeat(PIXELS_PER_CELL, 0).repeat(PIXELS_PER_CELL, 1)
        weights = np.where(is_fallen, _FALLEN_WEIGHT, is_top)
        if is_fallen.any():
            yield from _iterate_remnants(tops_m, is_fallen, pixel_m)
        if weights.sum() < min_count:
            continue
        shares = ndimage.uniform_filter((weights > 0).astype(np.float32), size, mode="constant")
        if not (is_center := shares >= _MIN_MAPPED_SHARE).any():
            continue
        highest_m = ndimage.maximum_filter(np.where(is_top, tops_m, -np.inf), size)
        lowest_m = ndimage.minimum_filter(np.where(is_top, tops_m, np.inf), size)
        is_center &= highest_m - lowest_m <= _MAX_RISE_M
        labels = ndimage.label(ndimage.maximum_filter(is_center, size))[0]
        counts = np.bincount(labels.ravel(), weights.ravel())
        for label in np.flatnonzero(counts[1:] >= min_count) + 1:
            heights_m = tops_m[(labels == label) & is_top]
            center_m = grid.origin[2] + (layer + 0.5) * grid.cell_m
            level_m = float(np.median(heights_m)) if len(heights_m) else center_m
            yield float(counts[label] * pixel_m**2), round(level_m, 1)


def _iterate_remnants(
    tops_m: NDArray[np.float64], is_fallen: NDArray[np.bool_], pixel_m: float
) -> Iterator[tuple[float, float]]:
    """Yield the area and level of each level surface beside a fallen one, whatever its width."""
    is_top, min_count = np.isfinite(tops_m), _MIN_PART_AREA_M2 / pixel_m**2
    labels = ndimage.label(ndimage.binary_dilation(is_top | is_fallen))[0]
    for label in np.flatnonzero(np.bincount(labels[is_fallen]) >= min_count):
        if len(heights_m := tops_m[(labels == label) & is_top]) >= min_count:
            level_m = float(np.median(heights_m))
            if np.mean(np.abs(heights_m - level_m) <= _MAX_RISE_M / 2) >= _MIN_MAPPED_SHARE:
                yield len(heights_m) * pixel_m**2, round(level_m, 1)


def _measure_hidden_tops(volume: Volume, plan: FloorPlan, layer: int) -> NDArray[np.float64]:
    """Return the height of the open surface in `layer`; NaN if there is none or `plan` shows it."""
    codes = volume.crossings[:, :, layer]
    layers = layer + (codes[..., FLOOR] - 1.0) / CROSSING_STEPS
    tops_m = volume.grid.origin[2] + layers * volume.grid.cell_m
    is_open = np.zeros(volume.cells.shape[:2], bool)
    for cells in np.moveaxis(volume.cells, 2, 0)[layer + 1 : layer + 3]:
        is_open |= cells == CELL_FREE
    is_top = is_open.repeat(PIXELS_PER_CELL, 0).repeat(PIXELS_PER_CELL, 1)
    is_top &= (codes[..., FLOOR] > 0) & (codes[..., IS_UNDERSIDE] == 0)
    offsets_m = (tops_m - plan.floor.level_m - plan.elevation_m).astype(np.float32)
    is_shown = mark_walkable(plan.spaces) & mark_level_pixels(offsets_m)
    return np.where(is_top & ~is_shown, tops_m, np.nan)
