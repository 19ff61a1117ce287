"""The decoded content of one stored view, in the forms that the viewer needs."""

from dataclasses import dataclass
from typing import Final

import numpy as np
from numba import njit
from numpy.typing import NDArray

from tilemesh.model.scene_model import SceneModel
from tilemesh.model.surface.extraction import Surface
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid

PIXELS_PER_CELL: Final = 2
"""Vertical probe lines per cell, along x and along y. Floor plans have one pixel per line."""
TILE_CROSSINGS: Final = (
    TILE_CELLS[0] * PIXELS_PER_CELL,
    TILE_CELLS[1] * PIXELS_PER_CELL,
    TILE_CELLS[2],
)
CROSSING_STEPS: Final = 254
"""A crossing is 0 (none) or 1 plus its height within the cell, in steps of 1/254 of a cell."""
_NOMINAL_CELL_M: Final = 0.5
"""The cell size at which the model states areas."""


@dataclass(frozen=True)
class TileGeometry:
    cells: NDArray[np.uint8]
    """(8, 8, 6) CELL_* values."""
    crossings: NDArray[np.uint8]
    """(16, 16, 6, 2) lowest and highest point at which each probe line meets the surface."""
    surface: Surface
    evidence_m2: float


def decode_tile(grid: TileGrid, stored: StoredView) -> TileGeometry:
    model = SceneModel()
    view = model.decode_view(stored.data, stored.quality)
    surface = model.extract_surface(grid, stored.tile, view)
    crossings = np.zeros((*TILE_CROSSINGS, 2), np.uint8)
    local = (surface.vertices - np.array(grid.get_tile_origin(stored.tile))) / grid.cell_m
    rasterize_crossings(local, np.ascontiguousarray(surface.faces), crossings)
    evidence_m2 = float(view.evidence) * (grid.cell_m / _NOMINAL_CELL_M) ** 2
    return TileGeometry(view.cells, crossings, surface, evidence_m2)


@njit(cache=True, nogil=True)
def rasterize_crossings(
    vertices: NDArray[np.float64], faces: NDArray[np.int32], crossings: NDArray[np.uint8]
) -> None:
    """Intersect the probe lines with triangles whose `vertices` are in cells from the origin."""
    for face in faces:
        a, b, c = vertices[face[0]], vertices[face[1]], vertices[face[2]]
        area = (b[0] - a[0]) * (c[1] - a[1]) - (c[0] - a[0]) * (b[1] - a[1])
        if abs(area) < 1e-9:
            continue
        for i in _list_lines(a[0], b[0], c[0], crossings.shape[0]):
            for j in _list_lines(a[1], b[1], c[1], crossings.shape[1]):
                x, y = (i + 0.5) / PIXELS_PER_CELL - a[0], (j + 0.5) / PIXELS_PER_CELL - a[1]
                u = (x * (c[1] - a[1]) - (c[0] - a[0]) * y) / area
                v = ((b[0] - a[0]) * y - x * (b[1] - a[1])) / area
                if min(u, v, 1 - u - v) >= -1e-4:
                    _record_crossing(crossings[i, j], a[2] + u * (b[2] - a[2]) + v * (c[2] - a[2]))


@njit(cache=True, nogil=True)
def _list_lines(a: float, b: float, c: float, line_count: int) -> range:
    first = int(np.ceil(min(a, b, c) * PIXELS_PER_CELL - 0.501))
    last = int(np.floor(max(a, b, c) * PIXELS_PER_CELL - 0.499))
    return range(max(first, 0), min(last + 1, line_count))


@njit(cache=True, nogil=True)
def _record_crossing(line: NDArray[np.uint8], z: float) -> None:
    layer = min(max(int(z), 0), len(line) - 1)
    code = 1 + round(min(max(z - layer, 0.0), 1.0) * CROSSING_STEPS)
    line[layer, 0] = min(line[layer, 0], code) if line[layer, 0] else code
    line[layer, 1] = max(line[layer, 1], code)
