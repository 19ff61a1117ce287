"""Classifies each position of a floor by whether a person can stand there.

A pixel is free only with a mapped floor surface and free cells above it. Missing evidence
always gives UNKNOWN. The mapped surface can hide a small hole or lack a thin bar, so only a scout's
verdict makes a pixel verified.
"""

import math
from dataclasses import dataclass
from enum import IntEnum
from functools import partial
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.kernels import compile_inline_kernel, compile_inner_kernel, compile_kernel
from tilemesh.model.verification.columns import MAX_STEP_M
from tilemesh.model.verification.layer import (
    STOOPED_HEADROOM_M,
    UPRIGHT_HEADROOM_M,
    Verdict,
    mark_verified,
)
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TileGrid
from tilemesh.viewer.drops import MIN_DROP_M, add_bottomless_holes, mark_rims, open_shafts
from tilemesh.viewer.floors import Floor, find_tile_range, list_layer_tiles
from tilemesh.viewer.raster_filters import filter_maximum, filter_minimum
from tilemesh.viewer.tile_geometry import (
    CEILING,
    CROSSING_STEPS,
    FLOOR,
    OBSTACLE,
    PIXELS_PER_CELL,
)
from tilemesh.viewer.unseen_spaces import mark_covered_columns
from tilemesh.viewer.verification import find_verdicts
from tilemesh.viewer.volume import (
    MAX_CLIMB_M,
    MIN_LOW_BARRIER_M,
    STEP_RADIUS_PIXELS,
    Volume,
    find_run_end,
    has_cell,
    probe_ceiling,
    probe_floor,
    probe_obstacle,
    refine_cells,
)

_CRAWL_HEADROOM_M: Final = 0.8
_LEVEL_TOLERANCE_M: Final = 0.3
"""A surface this near to the floor's level is the floor itself."""
_SLAB_M: Final = 0.5
"""Occupied cells this near to a floor level may be the slab, and so are no obstacle."""
_MAX_DESCENT_M: Final = 1.5
"""A ramp or stairs further below the floor's level show as a drop."""
_SHAFT_DEPTH_M: Final = 1.0
"""The evidence of a hole lies up to this far below its surface."""
MAX_ROOM_HEIGHT_M: Final = 3.0
"""Space further above the floor's level, such as a roof or a gallery, does not decide a pixel."""
MAX_RISER_M: Final = 0.4
"""The largest step between neighbouring pixels of one walkable surface."""
_RIM_PIXELS: Final = 2
"""A hole's edge is this far at most from the cells that rays have passed through."""
HEADROOM_ERROR_M: Final = 0.25
"""The model flattens low objects, and rounds both a floor and its ceiling."""
UNEVEN_ERROR_M: Final = MAX_STEP_M - HEADROOM_ERROR_M
"""Further, since the model can lack a narrow object of any height that `Verdict.UNEVEN` allows."""
_NEIGHBORS: Final = np.ones((3, 3), bool)


class Space(IntEnum):
    UNKNOWN = 0
    FREE = 1
    BLOCKED = 2
    HOLE = 3
    LOW = 4
    SLOPE = 5


WALKABLE_SPACES: Final = (Space.FREE, Space.LOW, Space.SLOPE)
_WALKABLE_VALUES: Final = tuple(map(int, WALKABLE_SPACES))
LEGEND: Final = {
    Space.FREE: ("Verified floor", "#ffffff"),
    Space.SLOPE: ("Slope or rubble", "#a9d4f5"),
    Space.LOW: (f"Headroom under {UPRIGHT_HEADROOM_M} m", "#ffc233"),
    Space.HOLE: ("Hole or drop", "#e0202e"),
    Space.BLOCKED: ("Blocked", "#1b2028"),
    Space.UNKNOWN: ("Unknown", "#8d949e"),
}
"""Label and colour on the page and on paper. Unknown space is also hatched."""
UNVERIFIED_LEGEND: Final = ("Mapped, not verified", "#c9b48a")
"""Covers the colour of walkable floor."""


@dataclass(frozen=True)
class FloorPlan:
    """Arrays are indexed [x, y], from the grid's origin."""

    floor: Floor
    pixel_m: float
    spaces: NDArray[np.uint8]
    elevation_m: NDArray[np.float32]
    """Height of the walkable surface above the floor's level; 0 where there is none."""
    headroom_m: NDArray[np.float32]
    """A lower bound of the open height above the walkable surface; 0 where there is none."""
    obstacle_m: NDArray[np.float32]
    """Height above the walkable surface of the faces beside the pixel's probe line, or 0."""
    verdicts: NDArray[np.uint8]
    """The `Verdict` on the walkable surface; `UNVERIFIED` where there is none."""
    void_headroom_m: NDArray[np.float32]
    """A lower bound of the open height over level floor that lies under a slope; else 0."""

    @property
    def is_verified(self) -> NDArray[np.bool_]:
        return mark_verified(self.verdicts)

    @property
    def is_unverified(self) -> NDArray[np.bool_]:
        """Walkable floor that is only mapped."""
        return mark_walkable(self.spaces) & ~self.is_verified


@compile_kernel(nogil=True)
def mark_walkable(spaces: NDArray[np.uint8]) -> NDArray[np.bool_]:
    is_walkable = np.zeros(spaces.shape, np.bool_)
    for space in _WALKABLE_VALUES:
        is_walkable |= spaces == space
    return is_walkable


def list_source_tiles(grid: TileGrid, floor: Floor) -> range:
    """Return the tiles that the plan of `floor` depends on."""
    return list_layer_tiles(grid, find_tile_range(grid, 2, *get_probe_interval(grid, floor)))


def is_below_split_level(floor: Floor) -> bool:
    """Return whether the next floor is too low to be the ceiling of `floor`, as a dock is."""
    return floor.top_m - floor.level_m < UPRIGHT_HEADROOM_M + _SLAB_M


def get_probe_interval(grid: TileGrid, floor: Floor) -> tuple[float, float]:
    """Return the heights between which the ground and the ceiling of `floor` are sought."""
    high_m = floor.top_m + UPRIGHT_HEADROOM_M
    if is_below_split_level(floor):
        high_m = max(high_m, grid.origin[2] + grid.shape[2] * grid.tile_size_m[2])
    return floor.level_m - _MAX_DESCENT_M - _SHAFT_DEPTH_M, high_m


def compute_floor_plan(volume: Volume, floor: Floor) -> FloorPlan:
    """`volume` must be up to date in `list_source_tiles`."""
    grid = volume.grid
    cell_m = grid.cell_m
    low, high = ((z - grid.origin[2]) / cell_m for z in get_probe_interval(grid, floor))
    window = slice(max(math.floor(low + 1e-6), 0), math.ceil(high - 1e-6))
    level, top = (
        (z - grid.origin[2]) / cell_m - window.start for z in (floor.level_m, floor.top_m)
    )
    crossings = np.ascontiguousarray(volume.crossings[:, :, window])
    raw_cells = np.ascontiguousarray(volume.cells[:, :, window])
    cells = refine_cells(raw_cells, crossings)
    crossings = open_shafts(cells, crossings, cell_m)
    first = max(math.floor(level - _MAX_DESCENT_M / cell_m + 1e-6), 0)
    probe_pixels = partial(
        _probe_pixels, cells, crossings, first, level - first, top - first, cell_m
    )
    spaces, heights = probe_pixels(_CRAWL_HEADROOM_M, np.ones(cells.shape[:2], bool))
    elevation, headroom, obstacle = heights
    _classify_off_level_surfaces(spaces, elevation)
    # Its occupied cells add to a run, so one free cell under an obstacle can be a crawl space.
    void_spaces, void_heights = probe_pixels(cell_m, np.isin(spaces, (Space.BLOCKED, Space.SLOPE)))
    is_void = (void_spaces == Space.LOW) & mark_level_pixels(void_heights[0])
    is_covered_void = is_void & (spaces == Space.SLOPE) & (elevation > void_heights[1])
    void_headroom = np.where(is_covered_void, (void_heights[1] - HEADROOM_ERROR_M).clip(0.1), 0)
    is_void &= spaces == Space.BLOCKED
    spaces[is_void], heights[:, is_void] = Space.LOW, void_heights[:, is_void]
    is_parapet = (spaces == Space.HOLE) & _mark_walls(cells, crossings, level, cell_m)
    layer_verdicts = volume.compute_verdicts(window)
    add_bottomless_holes(layer_verdicts, cells, crossings, level, cell_m)
    _mark_drops(spaces, elevation, cells, crossings, layer_verdicts, level, cell_m)
    spaces[is_parapet & (spaces == Space.UNKNOWN)] = Space.BLOCKED
    _block_obstacles(spaces, elevation, obstacle)
    floors = level + elevation / cell_m
    edge_headroom = (_measure_edge_ceilings(raw_cells, cells, crossings, floors) - floors) * cell_m
    verdicts = find_verdicts(layer_verdicts, floors, cell_m)
    _limit_headroom(spaces, elevation, headroom, edge_headroom, verdicts)
    is_barrier = (
        find_verdicts(layer_verdicts, np.nan_to_num(floors, nan=level), cell_m) == Verdict.BARRIER
    )
    spaces[is_barrier & (spaces != Space.HOLE)] = Space.BLOCKED
    is_covered = mark_covered_columns(volume, floor)
    is_covered = is_covered.repeat(PIXELS_PER_CELL, 0).repeat(PIXELS_PER_CELL, 1)
    spaces[is_covered & (spaces == Space.BLOCKED)] = Space.UNKNOWN
    _trim_open_edges(spaces, elevation, verdicts)
    is_walkable = mark_walkable(spaces)
    elevation, headroom, obstacle = np.where(is_walkable, heights, 0).astype(np.float32)
    verdicts[~is_walkable] = Verdict.UNVERIFIED
    return FloorPlan(
        floor,
        cell_m / PIXELS_PER_CELL,
        spaces,
        elevation,
        headroom,
        obstacle,
        verdicts,
        void_headroom,
    )


def mark_level_pixels(elevation_m: NDArray[np.float32]) -> NDArray[np.bool_]:
    return np.abs(elevation_m) <= _LEVEL_TOLERANCE_M


def _mark_walls(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], level: float, cell_m: float
) -> NDArray[np.bool_]:
    """Mark the pixels that have a mapped face in every cell from `level` to above a person's climb.

    A probe line within a parapet over a door ends at the door's top, which looks like a drop.
    """
    layers = slice(max(math.floor(level), 0), math.floor(level + MAX_CLIMB_M / cell_m) + 2)
    is_wall = np.ones(cells.shape[:2], bool)
    for z in range(cells.shape[2])[layers]:
        is_wall &= (cells[:, :, z] == CELL_OCCUPIED) & (crossings[:, :, z, OBSTACLE] > 0)
    return is_wall


def _block_obstacles(
    spaces: NDArray[np.uint8], elevation: NDArray[np.float32], obstacle: NDArray[np.float32]
) -> None:
    """Block the pixels whose `obstacle` is too high to be the riser of adjacent ground.

    Beside a single step, a line of obstacles counts from the lower side, as it does for routes.
    """
    is_walkable = mark_walkable(spaces)

    def measure_range(heights_m: NDArray[np.float32], size: int) -> NDArray[np.float32]:
        lowest_m = filter_minimum(np.where(is_walkable, heights_m, np.inf), size)
        highest_m = filter_maximum(np.where(is_walkable, heights_m, -np.inf), size)
        return np.stack([lowest_m, highest_m])

    tops_m = np.where(np.isnan(elevation), -np.inf, elevation + obstacle)
    is_blocked = tops_m > measure_range(elevation, 3)[1] + MAX_CLIMB_M
    # A probe line that meets a rail takes it for the ground.
    ground_m = filter_maximum(filter_minimum(np.where(is_walkable, elevation, np.inf), 3), 3)
    low_m, high_m = measure_range(ground_m, 3)
    far_low_m, far_high_m = measure_range(ground_m, 2 * STEP_RADIUS_PIXELS + 1)
    is_barrier = (tops_m > high_m + MIN_LOW_BARRIER_M) & (tops_m > low_m + MAX_CLIMB_M)
    is_barrier &= far_high_m < far_low_m + MAX_CLIMB_M
    is_barrier &= ndimage.convolve(is_barrier | is_blocked, _NEIGHBORS, np.uint8, "constant") > 1
    spaces[is_walkable & (is_blocked | is_barrier)] = Space.BLOCKED


def _classify_off_level_surfaces(spaces: NDArray[np.uint8], elevation: NDArray[np.float32]) -> None:
    """Separate slopes, which small steps connect to a floor, from obstacles' tops and drops."""
    # Even rows and columns are pixels; the elements between them are the steps that join them.
    graph = np.zeros((2 * spaces.shape[0] - 1, 2 * spaces.shape[1] - 1), bool)
    graph[::2, ::2] = np.isfinite(elevation)
    graph[1::2, ::2] = np.abs(np.diff(elevation, axis=0)) <= MAX_RISER_M
    graph[::2, 1::2] = np.abs(np.diff(elevation, axis=1)) <= MAX_RISER_M
    components = ndimage.label(graph)[0][::2, ::2]
    is_level = mark_level_pixels(elevation)
    is_connected = np.isin(components, components[is_level])
    is_off_level = np.isfinite(elevation) & ~is_level
    spaces[is_off_level & is_connected & (spaces == Space.FREE)] = Space.SLOPE
    spaces[is_off_level & ~is_connected & (elevation > 0)] = Space.BLOCKED
    spaces[is_off_level & ~is_connected & (elevation < 0)] = Space.HOLE


def _mark_drops(
    spaces: NDArray[np.uint8],
    elevation: NDArray[np.float32],
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    verdicts: NDArray[np.uint8],
    level: float,
    cell_m: float,
) -> None:
    """Mark each drop as a hole, and its rim too, since the surface overhangs edges by a pixel."""
    is_walkable = mark_walkable(spaces)
    floors = np.where(is_walkable, level + elevation.astype(np.float64) / cell_m, np.nan)
    is_rim, is_drop = mark_rims(cells, crossings, floors, cell_m)
    # A gap is judged at the height of the nearest walkable pixel, which differs on a slope.
    distances, nearest = ndimage.distance_transform_cdt(~is_walkable, return_indices=True)
    is_near = (distances >= 0) & (distances <= _RIM_PIXELS)
    decks = np.where(is_near, floors[tuple(nearest)], level)
    has_void, is_slab_free = _probe_decks(cells, decks)
    is_unseen = is_near & np.isnan(elevation) & ~has_void
    spaces[is_unseen & (spaces == Space.HOLE)] = Space.UNKNOWN
    is_open = is_drop | is_slab_free | np.isfinite(elevation)
    is_hole = spaces == Space.HOLE
    is_open = ndimage.binary_dilation(is_open & is_hole, _NEIGHBORS, _RIM_PIXELS, mask=is_hole)
    spaces[is_hole & ~is_open] = Space.UNKNOWN
    rises_m = (elevation - (decks - level) * cell_m).astype(np.float32)
    is_gap = (spaces == Space.UNKNOWN) & ~(rises_m >= -MIN_DROP_M)
    is_shaft = ndimage.binary_dilation(is_drop & is_gap, _NEIGHBORS, _RIM_PIXELS, mask=is_gap)
    is_shaft |= (is_gap | is_walkable) & (find_verdicts(verdicts, decks, cell_m) == Verdict.DROP)
    spaces[is_shaft] = Space.HOLE
    is_rim |= ndimage.binary_dilation(spaces == Space.HOLE, _NEIGHBORS)
    spaces[is_rim & is_walkable] = Space.HOLE


def _trim_open_edges(
    spaces: NDArray[np.uint8], elevation: NDArray[np.float32], verdicts: NDArray[np.uint8]
) -> None:
    """Make unknown the unverified pixels beside a gap in the surface that is wider than a crack.

    The gap may be a drop whose side is not mapped yet, and the surface overhangs edges by a pixel.
    """
    is_gap = (spaces == Space.UNKNOWN) & np.isnan(elevation)
    is_edge = ndimage.binary_dilation(ndimage.binary_opening(is_gap, np.ones((2, 2), bool)))
    spaces[is_edge & mark_walkable(spaces) & ~mark_verified(verdicts)] = Space.UNKNOWN


@compile_kernel(nogil=True)
def _probe_decks(cells: NDArray[np.uint8], decks: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the pixels with a free cell just below `decks`, and those whose slab is free."""
    marks = np.zeros((2, *decks.shape), np.bool_)
    marks[1] = True
    for x, y in np.ndindex(decks.shape):
        for offset in range(-3, 1):
            layer = min(max(round(float(decks[x, y])) + offset, 0), cells.shape[2] - 1)
            is_free = cells[x, y, layer] == CELL_FREE
            marks[0, x, y] |= is_free and layer + 1 <= decks[x, y]
            marks[1, x, y] &= is_free or offset < -1
    return marks


@compile_kernel(nogil=True)
def _measure_edge_ceilings(
    raw_cells: NDArray[np.uint8],
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    floors: NDArray[np.float32],
) -> NDArray[np.float64]:
    """Return the lowest surface above `floors` in the overhanging cells of slabs, or infinity.

    `refine_cells` frees the pixels beside such a surface, whose mapped edge can be a pixel short.
    """
    heights = np.full(floors.shape, np.inf)
    for x, y in np.ndindex(raw_cells.shape[:2]):
        for z in range(1, raw_cells.shape[2]):
            if raw_cells[x, y, z - 1] != CELL_FREE or not _is_in_slab(raw_cells, x, y, z):
                continue
            # A probe line that meets a surface has its own lowest one, and another has the cell's.
            columns = range(x * PIXELS_PER_CELL, (x + 1) * PIXELS_PER_CELL)
            rows, lowest = range(y * PIXELS_PER_CELL, (y + 1) * PIXELS_PER_CELL), math.inf
            for i in columns:
                for j in rows:
                    if crossings[i, j, z, CEILING]:
                        lowest = min(lowest, z + (crossings[i, j, z, CEILING] - 1) / CROSSING_STEPS)
            for i in columns:
                for j in rows:
                    if cells[i, j, z] == CELL_FREE and z > floors[i, j] + np.float32(1):
                        heights[i, j] = min(heights[i, j], lowest)
    return heights


@compile_inline_kernel
def _is_in_slab(cells: NDArray[np.uint8], x: int, y: int, z: int) -> bool:
    """Return whether a cell is in a square of two by two cells that are not free."""
    if cells[x, y, z] == CELL_FREE:
        return False
    for i in range(max(x - 1, 0), min(x + 1, cells.shape[0] - 1)):
        for j in range(max(y - 1, 0), min(y + 1, cells.shape[1] - 1)):
            square = cells[i, j, z], cells[i + 1, j, z], cells[i, j + 1, z], cells[i + 1, j + 1, z]
            if CELL_FREE not in square:
                return True
    return False


def _limit_headroom(
    spaces: NDArray[np.uint8],
    elevation: NDArray[np.float32],
    headroom: NDArray[np.float32],
    edge_headroom: NDArray[np.float64],
    verdicts: NDArray[np.uint8],
) -> None:
    """Measure `headroom` from the highest adjacent ground to the lowest adjacent ceiling.

    The model rounds off each step, and a probe line can pass a crack or the edge of a ceiling.
    The adjacent ceiling does not change a pixel's space, which would widen every low area.
    That of `edge_headroom` does, since the pixel's own cell holds it.
    """
    is_walkable = mark_walkable(spaces)
    ceilings_m = filter_minimum(np.where(is_walkable, elevation + headroom, np.inf), 3)
    np.fmin(headroom, edge_headroom, out=headroom)
    excess_m = np.where(is_walkable, elevation + headroom - ceilings_m, 0)
    highest_m = filter_maximum(np.where(is_walkable, elevation, -np.inf), 3)
    headroom -= np.where(highest_m - elevation <= MAX_RISER_M, highest_m - elevation, 0)
    is_low = (headroom < UPRIGHT_HEADROOM_M) | (verdicts == Verdict.LOW)
    spaces[is_walkable & is_low] = Space.LOW
    spaces[is_walkable & (headroom < _CRAWL_HEADROOM_M)] = Space.BLOCKED
    verified_m = np.where(verdicts == Verdict.LOW, STOOPED_HEADROOM_M, UPRIGHT_HEADROOM_M)
    least_m = np.minimum(verified_m * mark_verified(verdicts), headroom)
    headroom -= UNEVEN_ERROR_M * (verdicts == Verdict.UNEVEN)
    headroom[:] = np.maximum(headroom - excess_m.clip(0) - HEADROOM_ERROR_M, least_m.clip(0.1))
    headroom[verdicts == Verdict.LOW] = STOOPED_HEADROOM_M


@compile_kernel(nogil=True)
def _probe_pixels(
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    first_layer: int,
    level: float,
    top: float,
    cell_m: float,
    min_run_m: float,
    is_probed: NDArray[np.bool_],
) -> tuple[NDArray[np.uint8], NDArray[np.float32]]:
    """Return the spaces, and the stacked arrays of elevation, headroom and obstacle.

    `level` and `top` count from `first_layer`, below which nothing is probed.
    """
    spaces = np.zeros(crossings.shape[:2], np.uint8)
    heights = np.zeros((3, *spaces.shape), np.float32)
    for i, j in np.ndindex(spaces.shape):
        if not is_probed[i, j]:
            continue
        column, line = cells[i, j, first_layer:], crossings[i, j, first_layer:]
        spaces[i, j], elevation_m, heights[1, i, j] = _probe_pixel(
            column, line, level, top, cell_m, min_run_m
        )
        heights[0, i, j] = elevation_m
        if not math.isnan(elevation_m):
            layer = min(int(level + elevation_m / cell_m) + 1, len(column))
            while layer < len(column) and column[layer] == CELL_OCCUPIED:
                layer += 1
            heights[2, i, j] = (probe_obstacle(line, layer) - level) * cell_m - elevation_m
    return spaces, heights


@compile_inner_kernel
def _probe_pixel(
    column: NDArray[np.uint8],
    line: NDArray[np.uint8],
    level: float,
    top: float,
    cell_m: float,
    min_run_m: float,
) -> tuple[int, float, float]:
    """Return the space, elevation and headroom along one probe line.

    The lowest run of `min_run_m` decides, so that the sky does not hide a room. If it
    has no floor at this level the longest run decides, which may lie on a ramp above.
    """
    first = max(round(level), 0)
    stop = min(round(min(top, level + MAX_ROOM_HEIGHT_M / cell_m)), len(column))
    layer = _select_run(column, first, stop, min_run_m / cell_m)
    result = _probe_run(column, line, layer, level, stop, cell_m)
    if result[0] == Space.HOLE.value or result[1] < -_LEVEL_TOLERANCE_M:
        layer = _select_run(column, first, stop, math.inf)
        return _probe_run(column, line, layer, level, stop, cell_m)
    return result


@compile_inner_kernel
def _probe_run(
    column: NDArray[np.uint8],
    line: NDArray[np.uint8],
    layer: int,
    level: float,
    top: float,
    cell_m: float,
) -> tuple[int, float, float]:
    slab = _SLAB_M / cell_m
    first, stop = max(math.ceil(level + slab / 2), 0), max(math.floor(top - slab), 0)
    has_obstacle = has_cell(column, first, stop, CELL_OCCUPIED)
    # Under a split level that range can be empty, and a vertical face tells a wall from a slab.
    if first < len(column) and column[first] == CELL_OCCUPIED:
        has_obstacle |= line[first, OBSTACLE] > 0 and line[first, FLOOR] == 0
    unsupported = Space.BLOCKED.value if has_obstacle else Space.UNKNOWN.value
    if layer < 0:
        return unsupported, math.nan, 0.0
    floor, free_layer = probe_floor(column, line, layer, 0, math.nan)
    if math.isnan(floor):
        return (Space.HOLE.value if free_layer + 1 <= level else unsupported), math.nan, 0.0
    end_layer = find_run_end(column, layer)
    elevation_m = (floor - level) * cell_m
    headroom_m = (probe_ceiling(column, line, end_layer) - floor) * cell_m
    if (free_layer - floor) * cell_m > _CRAWL_HEADROOM_M or (
        free_layer < layer and find_run_end(column, free_layer) < layer
    ):
        # An occupied cell lies between the surface and the open space: an edge or a thin obstacle.
        is_drop = elevation_m < -_LEVEL_TOLERANCE_M
        return (Space.HOLE.value if is_drop else Space.BLOCKED.value), math.nan, 0.0
    if headroom_m >= UPRIGHT_HEADROOM_M:
        return Space.FREE.value, elevation_m, headroom_m
    if end_layer == len(column) or column[end_layer] != CELL_OCCUPIED:
        return unsupported, elevation_m, 0.0
    space = Space.LOW.value if headroom_m >= _CRAWL_HEADROOM_M else Space.BLOCKED.value
    return space, elevation_m, headroom_m


@compile_inline_kernel
def _select_run(column: NDArray[np.uint8], first: int, stop: int, sufficient_length: float) -> int:
    """Return the first layer of a run of free cells in [first, stop), or -1 if there is none.

    That is the lowest run of `sufficient_length`, or else the longest.
    """
    best_layer, best_length, layer = -1, 0, first
    while layer < stop and best_length < sufficient_length:
        if column[layer] != CELL_FREE:
            layer += 1
            continue
        end_layer = min(find_run_end(column, layer), stop)
        if end_layer - layer > best_length:
            best_layer, best_length = layer, end_layer - layer
        layer = end_layer
    return best_layer
