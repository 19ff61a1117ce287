"""The tiles of one snapshot assembled into dense arrays, and vertical queries on them.

Heights in the compiled functions are in cells above the grid's origin. Open space is made of
free cells only; the surface refines where it ends, and never adds a cell to it.
"""

import math
from collections.abc import Callable, Iterable

import numpy as np
from numba import njit
from numpy.typing import NDArray

from tilemesh.evaluation.scoring.lattice import get_tile_slices
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TILE_CELLS, TileGrid
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.tile_geometry import CROSSING_STEPS, TILE_CROSSINGS, TileGeometry


class Volume:
    """Not thread-safe."""

    def __init__(self, grid: TileGrid, get_geometry: Callable[[StoredView], TileGeometry]) -> None:
        self.grid = grid
        self._get_geometry = get_geometry
        self._sequences = [0] * grid.tile_count
        self.cells = np.zeros(np.multiply(grid.shape, TILE_CELLS), np.uint8)
        self.crossings = np.zeros((*np.multiply(grid.shape, TILE_CROSSINGS), 2), np.uint8)

    def update_tiles(self, snapshot: Snapshot, tiles: Iterable[int]) -> None:
        """Make `tiles` equal to their content in `snapshot`."""
        for tile in tiles:
            if snapshot.get_sequence(tile) == self._sequences[tile]:
                continue
            view = snapshot.views.get(tile)
            geometry = self._get_geometry(view) if view else None
            cells, crossings = (
                (geometry.cells, geometry.crossings) if geometry else (CELL_UNKNOWN, 0)
            )
            self.cells[get_tile_slices(self.grid, tile)] = cells
            self.crossings[get_tile_slices(self.grid, tile, TILE_CROSSINGS)] = crossings
            self._sequences[tile] = snapshot.get_sequence(tile)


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
