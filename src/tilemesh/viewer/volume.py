"""The tiles of one snapshot assembled into dense arrays, and vertical queries on them.

Heights in the compiled functions are in cells above the grid's origin. Open space is made of
free cells only; the surface refines where it ends, and never adds a cell to it.
"""

import math
from collections.abc import Callable, Iterable

import numpy as np
from numba import njit
from numpy.typing import NDArray

from tilemesh.nodes.tablet_store import StoredView
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS, TileGrid
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.tile_geometry import CROSSING_STEPS, PIXELS_PER_CELL, TileGeometry


class Volume:
    """Not thread-safe."""

    def __init__(self, grid: TileGrid, get_geometry: Callable[[StoredView], TileGeometry]) -> None:
        self.grid = grid
        self._get_geometry = get_geometry
        self._sequences = [0] * grid.tile_count
        x, y, z = (count * size for count, size in zip(grid.shape, TILE_CELLS, strict=True))
        self.cells = np.zeros((x, y, z), np.uint8)
        self.crossings = np.zeros((x * PIXELS_PER_CELL, y * PIXELS_PER_CELL, z, 2), np.uint8)

    def update_tiles(self, snapshot: Snapshot, tiles: Iterable[int]) -> None:
        """Make `tiles` equal to their content in `snapshot`."""
        for tile in tiles:
            if snapshot.get_sequence(tile) == self._sequences[tile]:
                continue
            view = snapshot.views.get(tile)
            geometry = self._get_geometry(view) if view else None
            self.cells[self._get_slices(tile, 1)] = geometry.cells if geometry else CELL_UNKNOWN
            self.crossings[self._get_slices(tile, PIXELS_PER_CELL)] = (
                geometry.crossings if geometry else 0
            )
            self._sequences[tile] = snapshot.get_sequence(tile)

    def _get_slices(self, tile: int, scale: int) -> tuple[slice, ...]:
        sizes = (TILE_CELLS[0] * scale, TILE_CELLS[1] * scale, TILE_CELLS[2])
        indices = self.grid.get_tile_index(tile)
        return tuple(slice(i * n, (i + 1) * n) for i, n in zip(indices, sizes, strict=True))


@njit(cache=True, nogil=True)
def find_run_end(column: NDArray[np.uint8], layer: int) -> int:
    """Return the first layer at or above `layer` that is not free."""
    while layer < len(column) and column[layer] == CELL_FREE:
        layer += 1
    return layer


@njit(cache=True, nogil=True)
def probe_floor(
    column: NDArray[np.uint8], line: NDArray[np.uint8], layer: int, lowest_layer: int
) -> tuple[float, int]:
    """Descend from the free cell at `layer` through known cells to the first surface.

    Returns its height, or NaN if there is none, and the lowest free layer on the way.
    """
    free_layer = layer
    for current in range(layer, max(lowest_layer, 0) - 1, -1):
        if column[current] == CELL_FREE:
            free_layer = current
        if line[current, 1]:
            return current + (line[current, 1] - 1) / CROSSING_STEPS, free_layer
        if column[current] == CELL_UNKNOWN:
            break
    return math.nan, free_layer


@njit(cache=True, nogil=True)
def probe_ceiling(column: NDArray[np.uint8], line: NDArray[np.uint8], end_layer: int) -> float:
    """Return the height up to which a run of free cells that stops at `end_layer` is open."""
    if end_layer < len(column) and column[end_layer] == CELL_OCCUPIED and line[end_layer, 0]:
        return float(end_layer + (line[end_layer, 0] - 1) / CROSSING_STEPS)
    return float(end_layer)
