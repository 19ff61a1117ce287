"""Finds the floor under each run of free cells, and infers it where the map lacks a small part.

Scouts see stairs from below or at a grazing angle, so the map lacks treads. An inferred floor is
only a candidate: like any other, it is unverified without a verdict. Heights are in metres above
the grid's origin. See journal/tablet/bugs/stairs-close-as-evidence-arrives.md.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_inner_kernel, compile_kernel
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN
from tilemesh.viewer.drops import is_drop
from tilemesh.viewer.volume import (
    MAX_CLIMB_M,
    SLAB_CELLS,
    find_run_end,
    probe_ceiling,
    probe_floor,
    probe_obstacle,
)

MAX_STEP_M: Final = 0.3
FLAT_TOLERANCE_M: Final = 0.1
_DIRECTIONS: Final = np.array([(1, 0), (0, 1), (-1, 0), (0, -1)])
"""The opposite of direction d is d ^ 2, and those across it are d ^ 1 and d ^ 3."""
_PROFILE_PIXELS: Final = 6
"""Within this distance, stairs rise by over MAX_CLIMB_M, and a single step does not."""
_PROFILE_TOLERANCE_M: Final = 1.0
"""A floor that differs more from that of the previous pixel is on another storey."""
_MAX_GAP_PIXELS: Final = 2
"""On stairs, a gap is bridged if it is one pixel long, or at most this long and wide."""
_MAX_COVER_M: Final = 1.0
"""The top of an unknown cell on stairs is at most this far above their surface."""


class Surfaces(NamedTuple):
    """Arrays by x, y and run of free cells. Heights are NaN for other indices."""

    floors: NDArray[np.float32]
    ceilings: NDArray[np.float32]
    obstacles: NDArray[np.float32]
    """The highest surface under the run."""
    is_inferred: NDArray[np.bool_]


def find_surfaces(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], cell_m: float
) -> Surfaces:
    """`cells` is the result of `refine_cells`."""
    heights, (is_underside, is_covered) = _probe_runs(cells, crossings, cell_m)
    floors, ceilings, obstacles, bottoms = heights
    _remove_covered_floors(floors, is_covered)
    is_inferred = is_underside | is_covered | np.isnan(floors)
    _bridge_cracks(cells, crossings, floors, bottoms, cell_m)
    return Surfaces(floors, ceilings, obstacles, is_inferred)


@compile_kernel(nogil=True)
def _probe_runs(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], cell_m: float
) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
    """Return the heights of `Surfaces` and the runs' bottoms, and two marks of each floor.

    These are whether it was seen only from below, and whether one unknown cell covers it.
    """
    run_count = 1
    for x, y in np.ndindex(cells.shape[:2]):
        count = int(cells[x, y, 0] == CELL_FREE)
        for z in range(1, cells.shape[2]):
            count += (cells[x, y, z] == CELL_FREE) & (cells[x, y, z - 1] != CELL_FREE)
        run_count = max(run_count, count)
    heights = np.full((4, *crossings.shape[:2], run_count), np.nan, np.float32)
    marks = np.zeros((2, *crossings.shape[:2], run_count), np.bool_)
    for x, y in np.ndindex(crossings.shape[:2]):
        column, line = cells[x, y], crossings[x, y]
        layer, z = 0, 0
        while layer < len(column):
            end_layer = find_run_end(column, layer)
            if end_layer > layer:
                floor, is_underside = _probe_ground(column, line, layer, layer)
                if math.isnan(floor) and layer > 1 and column[layer - 1] == CELL_UNKNOWN:
                    floor, is_underside = _probe_ground(column, line, layer, layer - 2)
                    floor = floor if (layer - floor) * cell_m <= _MAX_COVER_M else math.nan
                    marks[1, x, y, z] = not math.isnan(floor)
                ceiling = probe_ceiling(column, line, end_layer)
                heights[0, x, y, z] = floor * cell_m if ceiling - floor >= 1 else math.nan
                heights[1, x, y, z] = ceiling * cell_m
                heights[2, x, y, z] = probe_obstacle(line, layer) * cell_m
                heights[3, x, y, z] = layer * cell_m
                marks[0, x, y, z] = is_underside
                z += 1
            layer = end_layer + 1
    return heights, marks


@compile_inline_kernel
def _probe_ground(
    column: NDArray[np.uint8], line: NDArray[np.uint8], layer: int, first_layer: int
) -> tuple[float, bool]:
    """Return the floor, in cells, of the run from `layer`, and whether it was seen only from below.

    The search descends from `first_layer`. An underside may reach into the free cell below it.
    """
    floor, free_layer = probe_floor(column, line, first_layer, layer - 3, SLAB_CELLS)
    is_separate = column[free_layer] == CELL_FREE and free_layer < layer and floor < layer - 1
    is_underside = math.isnan(probe_floor(column, line, first_layer, layer - 3, math.nan)[0])
    return math.nan if is_separate else floor, is_underside


@compile_kernel(nogil=True)
def _remove_covered_floors(floors: NDArray[np.float32], is_covered: NDArray[np.bool_]) -> None:
    """Remove each floor that `is_covered` by an unknown cell, except on or just beside stairs.

    There, that cell lies against the next tread, so rays seldom cross enough of it to free it. It
    is occupied while the tread's patch reaches into it, and unknown once that patch is refined.
    """
    original, levels = floors.copy(), np.empty((len(_DIRECTIONS), _PROFILE_PIXELS), np.float32)
    for x, y, z in np.argwhere(is_covered):
        _read_profiles(original, x, y, float(original[x, y, z]), levels)
        is_on_stairs = False
        for axis in range(2):
            first_m = _follow_floor(original[x, y, z], levels[axis])
            last_m = _follow_floor(original[x, y, z], levels[axis ^ 2])
            is_on_stairs |= abs(last_m - first_m) > MAX_CLIMB_M
        if not is_on_stairs:
            floors[x, y, z] = np.nan


@compile_kernel(nogil=True)
def _bridge_cracks(
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    floors: NDArray[np.float32],
    bottoms: NDArray[np.float32],
    cell_m: float,
) -> None:
    """Give a floor to each pixel of an occupied cell that its neighbours show to be solid.

    The mesh is not watertight, so a probe line can pass between the patches of a floor. On stairs,
    a camera below sees the risers and misses whole treads.
    """
    original, levels = floors.copy(), np.empty((len(_DIRECTIONS), _PROFILE_PIXELS), np.float32)
    for x, y, z in np.ndindex(floors.shape):
        if not math.isnan(floors[x, y, z]) or math.isnan(bottoms[x, y, z]):
            continue
        bottom_m = float(bottoms[x, y, z])
        layer = round(bottom_m / cell_m)
        if layer == 0 or cells[x, y, layer - 1] != CELL_OCCUPIED:
            continue
        _read_profiles(original, x, y, bottom_m - cell_m / 2, levels)
        floor = _interpolate_floor(levels)
        # The floor above an underside is an estimate, and can be a little too high.
        if not max(bottom_m - 2 * cell_m, 0) <= floor < bottom_m + MAX_STEP_M / 2:
            continue
        is_solid = cells[x, y, min(int(floor / cell_m), layer - 1)] == CELL_OCCUPIED
        if is_solid and not is_drop(cells, crossings, x, y, floor / cell_m, cell_m):
            floors[x, y, z] = floor


@compile_inner_kernel
def _read_profiles(
    floors: NDArray[np.float32], x: int, y: int, floor_m: float, levels: NDArray[np.float32]
) -> None:
    """Fill `levels`, by direction and pixel from (x, y), with the surface near `floor_m`."""
    for direction in range(len(_DIRECTIONS)):
        i, j, last_m = x, y, floor_m
        for step in range(_PROFILE_PIXELS):
            i, j = i + _DIRECTIONS[direction, 0], j + _DIRECTIONS[direction, 1]
            levels[direction, step] = np.nan
            is_inside = 0 <= i < floors.shape[0] and 0 <= j < floors.shape[1]
            for z in range(floors.shape[2] * is_inside):
                if abs(floors[i, j, z] - last_m) <= _PROFILE_TOLERANCE_M:
                    levels[direction, step] = floors[i, j, z]
            last_m = last_m if math.isnan(levels[direction, step]) else levels[direction, step]


@compile_inner_kernel
def _interpolate_floor(levels: NDArray[np.float32]) -> float:
    """Return the floor amid four neighbours in one plane or in a gap of stairs, or NaN.

    The slit between two flights does not qualify, since each flight is level across it.
    """
    x_mean, y_mean = (levels[0, 0] + levels[2, 0]) / 2, (levels[1, 0] + levels[3, 0]) / 2
    rises_m = abs(levels[0, 0] - levels[2, 0]), abs(levels[1, 0] - levels[3, 0])
    if abs(x_mean - y_mean) <= MAX_STEP_M / 2 and max(rises_m) <= 1.5 * MAX_STEP_M:
        return 0.5 * float(x_mean + y_mean)
    for up in range(len(_DIRECTIONS)):
        below, above = _measure_gap(levels[up ^ 2]), _measure_gap(levels[up])
        length = below + 1 + above
        width = _measure_gap(levels[up ^ 1]) + 1 + _measure_gap(levels[up ^ 3])
        if length > 1 and max(length, width) > _MAX_GAP_PIXELS:
            continue
        low, high = levels[up ^ 2, below], levels[up, above]
        rise_m = _follow_floor(high, levels[up, above:]) - _follow_floor(
            low, levels[up ^ 2, below:]
        )
        is_flight = rise_m > max(MAX_CLIMB_M, high - low + FLAT_TOLERANCE_M)
        if is_flight and -FLAT_TOLERANCE_M < high - low <= (length + 2) * MAX_STEP_M / 2:
            return float(low + (high - low) * (below + 1) / (length + 1))
    return math.nan


@compile_inline_kernel
def _measure_gap(levels: NDArray[np.float32]) -> int:
    """Return the count of `levels` before the first that has a floor."""
    count = 0
    while count < len(levels) and math.isnan(levels[count]):
        count += 1
    return count


@compile_inline_kernel
def _follow_floor(floor: float, levels: NDArray[np.float32]) -> float:
    """Return the last of `levels` that steps of at most MAX_CLIMB_M reach from `floor`."""
    for level in levels:
        if abs(level - floor) > MAX_CLIMB_M:
            break
        floor = floor if math.isnan(level) else level
    return floor
