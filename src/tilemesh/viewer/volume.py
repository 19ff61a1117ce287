"""The tiles of one snapshot assembled into dense arrays, and vertical queries on them.

Heights in the compiled functions are in cells above the grid's origin. The surface refines
where open space ends within an occupied cell, and never adds an unknown cell to it.
"""

import copy
import math
import queue
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.verification.layer import UPRIGHT_HEADROOM_M, Verdict
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import (
    CELL_FREE,
    CELL_OCCUPIED,
    CELL_UNKNOWN,
    TILE_CELLS,
    TileGrid,
    get_tile_slices,
)
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M, UNCERTAINTY_UNIT_M
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.tile_geometry import (
    CEILING,
    CROSSING_CHANNELS,
    CROSSING_STEPS,
    FLOOR,
    IS_UNDERSIDE,
    OBSTACLE,
    PIXELS_PER_CELL,
    TILE_CROSSINGS,
    TileGeometry,
)
from tilemesh.viewer.verification import limit_verdicts, unverify_buried_floor

MAX_CLIMB_M: Final = 0.45
"""The highest step or obstacle on a person's route."""
MIN_LOW_BARRIER_M: Final = 0.2
"""The patch of a single step's riser ends less than this above that step."""
STEP_RADIUS_PIXELS: Final = 3
"""Within this distance, stairs span over MAX_CLIMB_M, and a single step does not."""
SLAB_CELLS: Final = 0.5
"""The assumed thickness of a slab or a flight of stairs that was seen from one side only."""
MIN_SHEET_CELLS: Final = 0.05
"""Crossings that are nearer to each other are the same side of a slab."""


class Volume:
    """Not thread-safe."""

    def __init__(self, grid: TileGrid, get_geometry: Callable[[StoredView], TileGeometry]) -> None:
        self.grid = grid
        self._get_geometry = get_geometry
        self._views: list[StoredView | None] = [None] * grid.tile_count
        self.cells = np.zeros(np.multiply(grid.shape, TILE_CELLS), np.uint8)
        self.crossings = np.zeros(
            (*np.multiply(grid.shape, TILE_CROSSINGS), len(CROSSING_CHANNELS)), np.uint8
        )
        self.verdicts = np.zeros(self.crossings.shape[:3], np.uint8)
        self.radius_codes = b""
        """By tile, as `SwarmStatus.tile_uncertainties`."""

    def copy(self) -> "Volume":
        volume = copy.copy(self)
        volume._views = self._views.copy()
        volume.cells, volume.crossings = self.cells.copy(), self.crossings.copy()
        volume.verdicts = self.verdicts.copy()
        return volume

    def compute_verdicts(self, layers: slice = slice(None)) -> NDArray[np.uint8]:
        """Return the verdicts in `layers`, less what debris covers or a pose's error has moved."""
        grid, pixel_m = self.grid, self.grid.cell_m / PIXELS_PER_CELL
        codes = np.frombuffer(self.radius_codes.ljust(grid.tile_count, b"\0"), np.uint8)
        excess_m = (codes * UNCERTAINTY_UNIT_M - BASE_UNCERTAINTY_M - 1e-6).clip(0)
        margins = np.ceil(excess_m / pixel_m).clip(max=255).astype(np.uint8)
        margins = margins.reshape(grid.shape[::-1]).T.repeat(TILE_CELLS[2], 2)[:, :, layers]
        verdicts = self.verdicts[:, :, layers].copy()
        unverify_buried_floor(
            verdicts, np.ascontiguousarray(self.crossings[:, :, layers]), float(grid.cell_m)
        )
        return limit_verdicts(verdicts, np.ascontiguousarray(margins))

    def update_tiles(self, snapshot: Snapshot, tiles: Iterable[int]) -> None:
        """Make `tiles` equal to their content in `snapshot`."""
        self.radius_codes = snapshot.radius_codes
        for tile in tiles:
            if (view := snapshot.views.get(tile)) is self._views[tile]:
                continue
            geometry = self._get_geometry(view) if view else None
            cells, crossings = (
                (geometry.cells, geometry.crossings) if geometry else (CELL_UNKNOWN, 0)
            )
            self.cells[get_tile_slices(self.grid, tile)] = cells
            self.crossings[get_tile_slices(self.grid, tile, TILE_CROSSINGS)] = crossings
            verdicts = geometry.verdicts if geometry else Verdict.UNVERIFIED
            self.verdicts[get_tile_slices(self.grid, tile, TILE_CROSSINGS)] = verdicts
            self._views[tile] = view


class VolumePool:
    """Lets `size` threads compute at once, each on its own snapshot."""

    def __init__(
        self, grid: TileGrid, get_geometry: Callable[[StoredView], TileGeometry], size: int
    ) -> None:
        # The last one is taken first, so the memory of the others is touched only under load.
        self._volumes = queue.LifoQueue[Volume]()
        for _ in range(size):
            self._volumes.put(Volume(grid, get_geometry))

    @contextmanager
    def open_volume(self, snapshot: Snapshot, tiles: Iterable[int]) -> Iterator[Volume]:
        """Yield a volume in which `tiles` are those of `snapshot`. Calls must not be nested."""
        volume = self._volumes.get()
        try:
            volume.update_tiles(snapshot, tiles)
            yield volume
        finally:
            self._volumes.put(volume)


@compile_kernel(nogil=True)
def refine_cells(cells: NDArray[np.uint8], crossings: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Return a column of CELL_* values for each pixel.

    A quarter of an occupied cell is free if it holds no surface and borders a free cell of its
    layer. Otherwise a wall would take up to a whole cell from the passage beside it.
    """
    refined = np.empty(crossings.shape[:3], np.uint8)
    for i, j in np.ndindex(crossings.shape[:2]):
        x, y = i // PIXELS_PER_CELL, j // PIXELS_PER_CELL
        side_x = min(max(x + 2 * (i % PIXELS_PER_CELL) - 1, 0), cells.shape[0] - 1)
        side_y = min(max(y + 2 * (j % PIXELS_PER_CELL) - 1, 0), cells.shape[1] - 1)
        for z in range(cells.shape[2]):
            is_free = (
                cells[x, y, z] == CELL_OCCUPIED
                and not crossings[i, j, z, FLOOR] | crossings[i, j, z, OBSTACLE]
                and CELL_FREE
                in (cells[side_x, y, z], cells[x, side_y, z], cells[side_x, side_y, z])
            )
            refined[i, j, z] = CELL_FREE if is_free else cells[x, y, z]
        for z in range(1, cells.shape[2] - 1):
            if (
                crossings[i, j, z, FLOOR]
                and refined[i, j, z - 1] == refined[i, j, z + 1] == CELL_FREE
            ):
                refined[i, j, z] = CELL_OCCUPIED  # The surface of an adjacent cell reaches into it.
    return refined


def close_barriers(refined: NDArray[np.uint8], verdicts: NDArray[np.uint8], cell_m: float) -> None:
    """Make the free pixels of `refined` unknown where a scout has hit a bar above the floor."""
    x, y, z = np.unravel_index(np.flatnonzero(verdicts == Verdict.BARRIER.value), verdicts.shape)
    for offset in range(1, math.ceil(UPRIGHT_HEADROOM_M / cell_m)):
        pixels = x, y, np.minimum(z + offset, refined.shape[2] - 1)
        refined[pixels] = np.where(refined[pixels] == CELL_FREE, CELL_UNKNOWN, refined[pixels])


def compute_flight_cells(cells: NDArray[np.uint8], refined: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Return `cells`, with each free cell unknown if one of its pixels in `refined` is."""
    cells = cells.copy()
    for i, j in np.ndindex(PIXELS_PER_CELL, PIXELS_PER_CELL):
        np.copyto(cells, refined[i::PIXELS_PER_CELL, j::PIXELS_PER_CELL], where=cells == CELL_FREE)
    return cells


@compile_inline_kernel
def has_cell(column: NDArray[np.uint8], first: int, stop: int, value: int) -> bool:
    """Return whether `column[first:stop]` has `value`. `first` is not negative."""
    is_found = False
    for layer in range(first, min(stop, len(column))):
        is_found |= column[layer] == value
    return is_found


@compile_inline_kernel
def find_run_end(column: NDArray[np.uint8], layer: int) -> int:
    """Return the first layer at or above `layer` that is not free."""
    while layer < len(column) and column[layer] == CELL_FREE:
        layer += 1
    return layer


@compile_kernel(inline=True)
def probe_floor(
    column: NDArray[np.uint8],
    line: NDArray[np.uint8],
    layer: int,
    lowest_layer: int,
    thickness: float,
) -> tuple[float, int]:
    """Descend from the free cell at `layer` through known cells to the first surface.

    Returns its height, or NaN if there is none, and the lowest free layer on the way. A surface
    that was seen only from below is `thickness` above its underside, and none if that is NaN.
    """
    free_layer = layer
    for current in range(layer, max(lowest_layer, 0) - 1, -1):
        if column[current] == CELL_FREE:
            free_layer = current
        if line[current, FLOOR]:
            height = current + (line[current, FLOOR] - 1) / CROSSING_STEPS
            return height + (thickness if line[current, IS_UNDERSIDE] else 0), free_layer
        if column[current] == CELL_UNKNOWN:
            break
    return math.nan, free_layer


@compile_inline_kernel
def probe_ceiling(column: NDArray[np.uint8], line: NDArray[np.uint8], end_layer: int) -> float:
    """Return the height up to which a run of free cells that stops at `end_layer` is open."""
    last = line[end_layer - 1]
    if last[FLOOR] | last[OBSTACLE] and last[CEILING] > CROSSING_STEPS // 2:
        # A surface just below a cell's face belongs to the cell above, and leaves this one free.
        return float(end_layer - 1 + (last[CEILING] - 1) / CROSSING_STEPS)
    if end_layer == len(column) or column[end_layer] != CELL_OCCUPIED:
        return float(end_layer)
    codes = line[end_layer]
    height = end_layer + max(codes[CEILING] - 1, 0) / CROSSING_STEPS
    if codes[FLOOR] and not codes[IS_UNDERSIDE]:
        top = end_layer + (codes[FLOOR] - 1) / CROSSING_STEPS
        if top - height < MIN_SHEET_CELLS:
            return float(min(end_layer, top - SLAB_CELLS))
    return float(height)


@compile_inline_kernel
def probe_obstacle(line: NDArray[np.uint8], layer: int) -> float:
    """Return the height of the pixel's highest surface below `layer`, or 0 if there is none."""
    for current in range(layer - 1, -1, -1):
        code = max(line[current, OBSTACLE], line[current, FLOOR])
        if code:
            return float(current + (code - 1) / CROSSING_STEPS)
    return 0.0
