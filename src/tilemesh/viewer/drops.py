"""Finds the edges of a surface beyond which a person would fall, for plans and routes alike.

Each test is relative to the surface on which the person stands, whatever its floor's level.
Heights are in cells above the first layer.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.kernels import compile_inline_kernel, compile_inner_kernel, compile_kernel
from tilemesh.model.verification.layer import Verdict
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED
from tilemesh.viewer.raster_filters import list_window
from tilemesh.viewer.tile_geometry import CROSSING_STEPS, FLOOR, IS_UNDERSIDE, WALL_BOTTOM
from tilemesh.viewer.volume import has_cell, probe_floor

MIN_DROP_M: Final = 0.5
_DEEP_WALL_M: Final = 0.3
"""A wall that continues this far below the floor around a gap is the side of a hole."""
_SHALLOW_WALL_M: Final = 0.15
"""A wall this deep may be a slab's edge, or the patch of a noisy normal on solid floor."""
_MIN_CRACK_NEIGHBOR_COUNT: Final = 7
"""The mesh is not watertight: a probe line amid this many pixels of floor may pass a crack."""
_FLOOR_REACH_CELLS: Final = 0.25
"""A floor this near to the cell above can occupy that cell too."""
_SHAFT_BOTTOM_PIXELS: Final = 4
"""The overhang cannot close a shaft whose bottom has more pixels."""
_ROOM_PIXELS: Final = 3
"""A wall that was seen from a room has a free cell within this distance."""
_MIN_RIM_WALL_PIXELS: Final = 3
_MIN_WALLED_SHARE: Final = 0.6
"""Of the border of a gap. The border of unseen floor has stray walls too, but fewer."""
_MIN_WALLED_SHARE_IF_FREE: Final = 0.25
_MIN_FREE_SHARE: Final = 0.8


@compile_inner_kernel
def is_drop(
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    x: int,
    y: int,
    floor: float,
    cell_m: float,
) -> bool:
    """Return whether (x, y) is mapped as lower ground or a shaft beside a surface at `floor`.

    Every cell of a narrow shaft holds some of its wall, so only that wall shows the shaft.
    """
    column, line, step = cells[x, y], crossings[x, y], MIN_DROP_M / cell_m
    layer = int(floor) + 1
    layer += layer < len(column) and column[layer] != CELL_FREE
    if layer >= len(column) or column[layer] != CELL_FREE:
        return False
    surface, free_layer = probe_floor(column, line, layer, 0, math.nan)
    if surface >= floor - step:
        return False
    has_bottom = not (math.isnan(surface) or math.isnan(_find_top(line, surface - 0.1, floor)))
    # A riser ends at the tread below, and the side of a hole continues under all its neighbours.
    lowest_floor, neighbor_count = floor, 0
    for i in list_window(x, 1, cells.shape[0]):
        for j in list_window(y, 1, cells.shape[1]):
            top = _find_top(crossings[i, j], floor - step, floor + step)
            if not math.isnan(top):
                lowest_floor = min(top, lowest_floor)
            # A slab that was seen only from below surrounds a crack too.
            underside = _find_surface(crossings[i, j], floor - step, floor, True)
            neighbor_count += not (math.isnan(top) and math.isnan(underside))
    if has_bottom and neighbor_count < _MIN_CRACK_NEIGHBOR_COUNT:
        return True
    is_opening = free_layer + 1 <= floor and _has_unseen_gap(cells, crossings, x, y, floor)
    return _has_wall_below(
        line, lowest_floor, _SHALLOW_WALL_M if is_opening else _DEEP_WALL_M, cell_m
    )


@compile_inline_kernel
def _has_wall_below(line: NDArray[np.uint8], floor: float, depth_m: float, cell_m: float) -> bool:
    """Return whether a wall that faces the pixel of `line` reaches `depth_m` below `floor`.

    A wall that also rises above `floor` is that of two storeys, whose foot may be unseen.
    """
    step = MIN_DROP_M / cell_m
    is_below = _has_wall(line, floor - 1.5 * step, floor - depth_m / cell_m)
    return is_below and not _has_wall(line, floor + 1.5 * step, floor + 3 * step)


@compile_kernel(nogil=True)
def open_shafts(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], cell_m: float
) -> NDArray[np.uint8]:
    """Return `crossings` without the surface that overhangs the wall of a narrow shaft.

    That surface can close the shaft. A wall of the storey below differs by its ceiling, or by the
    free cells from which it was seen, and the side of a ramp by the ground that continues under it.
    """
    opened = crossings.copy()
    for x, y in np.ndindex(cells.shape[:2]):
        for z in range(cells.shape[2]):
            is_top = crossings[x, y, z, FLOOR] and not crossings[x, y, z, IS_UNDERSIDE]
            if is_top and _is_over_shaft(cells, crossings, x, y, z, cell_m):
                opened[x, y, z, FLOOR] = 0
    return opened


@compile_inner_kernel
def _is_over_shaft(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], x: int, y: int, z: int, cell_m: float
) -> bool:
    line, step = crossings[x, y], MIN_DROP_M / cell_m
    floor = z + (line[z, FLOOR] - 1) / CROSSING_STEPS
    first = max(int(floor - 3 * step), 0)
    if not _has_wall_below(line, floor, 0.9 * MIN_DROP_M, cell_m) or _has_surface(line, first, z):
        return False
    for i in list_window(x, _ROOM_PIXELS, cells.shape[0]):
        for j in list_window(y, _ROOM_PIXELS, cells.shape[1]):
            if has_cell(cells[i, j], first, z, CELL_FREE):
                return False
    ground_count = 0
    for i in list_window(x, 1, cells.shape[0]):
        for j in list_window(y, 1, cells.shape[1]):
            ground_count += not math.isnan(_find_top(crossings[i, j], first, floor - step))
    return ground_count <= _SHAFT_BOTTOM_PIXELS


@compile_inline_kernel
def _has_surface(line: NDArray[np.uint8], first: int, stop: int) -> bool:
    is_found = False
    for layer in range(first, min(stop, len(line))):
        is_found |= line[layer, FLOOR] > 0
    return is_found


@compile_inline_kernel
def _find_top(line: NDArray[np.uint8], low: float, high: float) -> float:
    """Return the highest surface that faces up between `low` and `high`, or NaN."""
    return _find_surface(line, low, high, False)


@compile_inline_kernel
def _find_surface(line: NDArray[np.uint8], low: float, high: float, is_underside: bool) -> float:
    for layer in range(min(int(high), len(line) - 1), max(int(low), 0) - 1, -1):
        height = layer + (line[layer, FLOOR] - 1) / CROSSING_STEPS
        if (
            line[layer, FLOOR]
            and line[layer, IS_UNDERSIDE] == is_underside
            and low <= height <= high
        ):
            return float(height)
    return math.nan


@compile_inner_kernel
def _has_unseen_gap(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], x: int, y: int, floor: float
) -> bool:
    """Return whether (x, y) is in a gap of a surface at `floor` that could hide a hole.

    The overhang can leave two pixels of a hole. Along a wall, rays miss a whole strip of pixels.
    """
    layer = int(floor + _FLOOR_REACH_CELLS)
    ground, body, stop = max(int(floor) - 1, 0), layer + 1, layer + 3
    is_blocked = has_cell(cells[x, y], body, stop, CELL_OCCUPIED)
    if is_blocked or _has_surface(crossings[x, y], ground, stop):
        return False
    gap_count, is_at_wall = 0, min(x, y, cells.shape[0] - 1 - x, cells.shape[1] - 1 - y) == 0
    for i in list_window(x, 1, cells.shape[0]):
        for j in list_window(y, 1, cells.shape[1]):
            is_wall = has_cell(cells[i, j], body, stop, CELL_OCCUPIED)
            is_at_wall |= is_wall
            gap_count += not (is_wall or _has_surface(crossings[i, j], ground, stop))
    return gap_count > (3 if is_at_wall else 1)


@compile_inline_kernel
def _has_wall(line: NDArray[np.uint8], low: float, high: float) -> bool:
    """Return whether a wall faces the pixel below `high`, in the cell of `low` or above."""
    for layer in range(max(int(low), 0), min(int(high) + 1, len(line))):
        code = line[layer, WALL_BOTTOM]
        if code and layer + (code - 1) / CROSSING_STEPS <= high:
            return True
    return False


@compile_kernel(nogil=True)
def mark_rims(
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    floors: NDArray[np.float64],
    cell_m: float,
) -> NDArray[np.bool_]:
    """Return the pixels of `floors` beside a drop, and the drops."""
    marks = np.zeros((2, *floors.shape), np.bool_)
    is_foot = np.zeros(floors.shape, np.bool_)  # Of a raised edge, and so level with other floor.
    for x, y in np.ndindex(floors.shape):
        if math.isnan(floors[x, y]):
            continue
        for i in list_window(x, 1, floors.shape[0]):
            for j in list_window(y, 1, floors.shape[1]):
                if abs(floors[i, j] - floors[x, y]) * cell_m <= MIN_DROP_M:
                    continue
                if is_drop(cells, crossings, i, j, float(floors[x, y]), cell_m):
                    marks[0, x, y] = marks[1, i, j] = True
                else:
                    is_foot[i, j] = True
    marks[1] &= ~is_foot
    return marks


def add_bottomless_holes(
    verdicts: NDArray[np.uint8],
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    level: float,
    cell_m: float,
) -> None:
    """Give `Verdict.DROP` to the holes of a floor at `level` whose depth the grid cannot hold.

    With `is_drop`, these verdicts are all the drops of a plan and of a route.
    """
    verdicts[_mark_bottomless_holes(cells, crossings, level, cell_m), 0] = Verdict.DROP


def measure_lowest_level(crossings: NDArray[np.uint8]) -> float:
    """Return the median height of the surface in the grid's lowest layer, or infinity."""
    codes = crossings[:, :, 0, FLOOR][crossings[:, :, 0, IS_UNDERSIDE] == 0]
    return float(np.median(codes[codes > 0]) - 1) / CROSSING_STEPS if codes.any() else math.inf


def _mark_bottomless_holes(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], level: float, cell_m: float
) -> NDArray[np.bool_]:
    """Mark the holes of a floor whose `level` lies in the lowest layer of the grid.

    No free cell and no deep wall fits under that floor, so a hole is a gap with a slab's edge
    along its border. A gap that reaches a side of the grid is the outdoors.
    """
    if level >= 1 or cells.shape[2] < 2:
        return np.zeros(cells.shape[:2], bool)
    is_gap = ~crossings[:, :, :2, FLOOR].any(axis=2) & (cells[..., 1] == CELL_FREE)
    codes = crossings[:, :, 0, WALL_BOTTOM]
    is_wall = (codes > 0) & ((codes - 1.0) / CROSSING_STEPS <= level - _SHALLOW_WALL_M / cell_m)
    is_wall &= ~crossings[:, :, 2:4, WALL_BOTTOM].any(axis=2)  # The foot of the building's wall.
    is_border = is_gap & ~ndimage.binary_erosion(is_gap)
    gaps, gap_count = ndimage.label(is_gap)
    areas, free_areas, wall_counts, borders, walled_borders = (
        np.bincount(gaps[is_counted & is_gap], minlength=gap_count + 1)
        for is_counted in (
            is_gap,
            cells[..., 0] == CELL_FREE,
            is_wall,
            is_border,
            is_border & ndimage.maximum_filter(is_wall, 3),
        )
    )
    is_free = free_areas >= _MIN_FREE_SHARE * areas
    min_shares = np.where(is_free, _MIN_WALLED_SHARE_IF_FREE, _MIN_WALLED_SHARE)
    is_hole = (wall_counts >= _MIN_RIM_WALL_PIXELS) & (walled_borders > min_shares * borders)
    is_hole[gaps[[0, -1]]] = is_hole[gaps[:, [0, -1]]] = False
    return np.asarray(is_hole[gaps])
