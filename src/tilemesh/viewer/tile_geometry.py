"""The decoded content of one stored view, in the forms that the viewer needs."""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.surface.extraction import Surface
from tilemesh.model.verification import layer as verification
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import CELL_FREE, TILE_CELLS, TileGrid
from tilemesh.viewer.archive import SupersededView

PIXELS_PER_CELL: Final = verification.PIXELS_PER_CELL
"""Vertical probe lines per cell, along x and along y. Floor plans have one pixel per line."""
TILE_CROSSINGS: Final = (
    TILE_CELLS[0] * PIXELS_PER_CELL,
    TILE_CELLS[1] * PIXELS_PER_CELL,
    TILE_CELLS[2],
)
CROSSING_STEPS: Final = 254
"""A crossing is 0 (none) or 1 plus its height within the cell, in steps of 1/254 of a cell."""
CROSSING_CHANNELS: Final = range(5)
CEILING, FLOOR, OBSTACLE, IS_UNDERSIDE, WALL_BOTTOM = CROSSING_CHANNELS
"""Within one cell, FLOOR is the highest surface on a probe line, and IS_UNDERSIDE is 1 if it was
seen from below. CEILING and OBSTACLE are the pixel's lowest and highest surface, which includes the
vertical faces that pass between probe lines. If the line meets no surface, CEILING is the cell's
lowest. WALL_BOTTOM is the lower edge of the vertical faces that point at the pixel."""
_INSET_CELLS: Final = 0.5 / PIXELS_PER_CELL
"""A face is an obstacle in the first pixel whose centre is on its solid side."""
_NOMINAL_CELL_M: Final = 0.5
"""The cell size at which the model states areas."""


@dataclass(frozen=True)
class TileGeometry:
    cells: NDArray[np.uint8]
    """(8, 8, 6) CELL_* values."""
    crossings: NDArray[np.uint8]
    """(16, 16, 6, 4) the CROSSING_CHANNELS of each probe line in each cell."""
    surface: Surface
    evidence_m2: float
    verdicts: NDArray[np.uint8]
    """(16, 16, 6) the scouts' `Verdict` on the floor of each pixel in each layer."""


def decode_tile(grid: TileGrid, stored: StoredView) -> TileGeometry:
    model = SceneModel()
    view = model.decode_view(stored.data, stored.quality)
    surface = model.extract_surface(grid, stored.tile, view)
    crossings = np.zeros((*TILE_CROSSINGS, len(CROSSING_CHANNELS)), np.uint8)
    local = (surface.vertices - np.array(grid.get_tile_origin(stored.tile))) / grid.cell_m
    rasterize_crossings(local, np.ascontiguousarray(surface.faces), view.cells, crossings)
    evidence_m2 = float(view.evidence) * (grid.cell_m / _NOMINAL_CELL_M) ** 2
    verdicts = verification.unpack_values(view.verification)
    if isinstance(stored, SupersededView):
        verdicts = verdicts * ~verification.mark_verified(verdicts)
    return TileGeometry(view.cells, crossings, surface, evidence_m2, verdicts)


@compile_kernel(nogil=True)
def rasterize_crossings(
    vertices: NDArray[np.float64],
    faces: NDArray[np.int32],
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
) -> None:
    """Intersect the probe lines with triangles whose `vertices` are in cells from the origin."""
    for face in faces:
        a, b, c = vertices[face[0]], vertices[face[1]], vertices[face[2]]
        area = (b[0] - a[0]) * (c[1] - a[1]) - (c[0] - a[0]) * (b[1] - a[1])
        if abs(area) < 1e-9:
            continue
        rise = max(a[2], b[2], c[2]) - min(a[2], b[2], c[2])
        is_underside = area < 0 and rise**2 < -2 * area
        for i in _list_lines(a[0], b[0], c[0], crossings.shape[0]):
            for j in _list_lines(a[1], b[1], c[1], crossings.shape[1]):
                x, y = (i + 0.5) / PIXELS_PER_CELL - a[0], (j + 0.5) / PIXELS_PER_CELL - a[1]
                u = (x * (c[1] - a[1]) - (c[0] - a[0]) * y) / area
                v = ((b[0] - a[0]) * y - x * (b[1] - a[1])) / area
                if min(u, v, 1 - u - v) >= -1e-4:
                    z = a[2] + u * (b[2] - a[2]) + v * (c[2] - a[2])
                    _record_crossing(crossings[i, j], z, is_underside)
    _record_extents(vertices, faces, cells, crossings)


@compile_kernel(nogil=True)
def _record_extents(
    vertices: NDArray[np.float64],
    faces: NDArray[np.int32],
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
) -> None:
    """Record each face's top and bottom in the pixel on the solid side of its centroid."""
    for face in faces:
        a, b, c = vertices[face[0]], vertices[face[1]], vertices[face[2]]
        normal_x = (b[1] - a[1]) * (c[2] - a[2]) - (b[2] - a[2]) * (c[1] - a[1])
        normal_y = (b[2] - a[2]) * (c[0] - a[0]) - (b[0] - a[0]) * (c[2] - a[2])
        scale = -_INSET_CELLS / (math.hypot(normal_x, normal_y) + 1e-9)
        center_x, center_y = (a[0] + b[0] + c[0]) / 3, (a[1] + b[1] + c[1]) / 3
        layer = min(max(int((a[2] + b[2] + c[2]) / 3), 0), crossings.shape[2] - 1)
        x = _find_pixel(center_x + normal_x * scale, crossings.shape[0])
        y = _find_pixel(center_y + normal_y * scale, crossings.shape[1])
        if abs(normal_x) < abs(normal_y):
            x = _move_sliver(x, a[0], b[0], c[0], crossings.shape[0])
        else:
            y = _move_sliver(y, a[1], b[1], c[1], crossings.shape[1])
        if cells[x // PIXELS_PER_CELL, y // PIXELS_PER_CELL, layer] == CELL_FREE:
            # An obstacle in a free cell has no effect, so a thin one stays in its own cell.
            x = _clip_to_cell(x, _find_pixel(center_x, crossings.shape[0]))
            y = _clip_to_cell(y, _find_pixel(center_y, crossings.shape[1]))
        top = _encode_height(max(a[2], b[2], c[2]) - layer)
        crossings[x, y, layer, OBSTACLE] = max(crossings[x, y, layer, OBSTACLE], top)
        bottom = _encode_height(min(a[2], b[2], c[2]) - layer)
        for i, j in np.ndindex(PIXELS_PER_CELL, PIXELS_PER_CELL):
            codes = crossings[x - x % PIXELS_PER_CELL + i, y - y % PIXELS_PER_CELL + j, layer]
            if not codes[FLOOR]:
                codes[CEILING] = min(codes[CEILING] or bottom, bottom)
        normal_z = (b[0] - a[0]) * (c[1] - a[1]) - (c[0] - a[0]) * (b[1] - a[1])
        if math.hypot(normal_x, normal_y) > abs(normal_z):
            crossings[x, y, layer, CEILING] = min(crossings[x, y, layer, CEILING], bottom)
            x = math.floor((center_x - normal_x * scale) * PIXELS_PER_CELL)
            y = math.floor((center_y - normal_y * scale) * PIXELS_PER_CELL)
            if 0 <= x < crossings.shape[0] and 0 <= y < crossings.shape[1]:
                codes = crossings[x, y, layer]
                codes[WALL_BOTTOM] = min(codes[WALL_BOTTOM] or bottom, bottom)


@compile_kernel(nogil=True)
def _find_pixel(position: float, pixel_count: int) -> int:
    return min(max(int(position * PIXELS_PER_CELL), 0), pixel_count - 1)


@compile_kernel(nogil=True)
def _move_sliver(pixel: int, a: float, b: float, c: float, pixel_count: int) -> int:
    """Return the adjacent pixel for a face whose corners lie on one side of `pixel`'s centre.

    The end of a wall would otherwise block a pixel into which it reaches by a few centimetres.
    """
    center = (pixel + 0.5) / PIXELS_PER_CELL
    side = int(min(a, b, c) > center) - int(max(a, b, c) < center)
    return min(max(pixel + side, 0), pixel_count - 1)


@compile_kernel(nogil=True)
def _clip_to_cell(pixel: int, cell_pixel: int) -> int:
    """Return the pixel nearest to `pixel` within the cell that contains `cell_pixel`."""
    first = cell_pixel - cell_pixel % PIXELS_PER_CELL
    return min(max(pixel, first), first + PIXELS_PER_CELL - 1)


@compile_kernel(nogil=True)
def _list_lines(a: float, b: float, c: float, line_count: int) -> range:
    first = int(np.ceil(min(a, b, c) * PIXELS_PER_CELL - 0.501))
    last = int(np.floor(max(a, b, c) * PIXELS_PER_CELL - 0.499))
    return range(max(first, 0), min(last + 1, line_count))


@compile_kernel(nogil=True)
def _record_crossing(line: NDArray[np.uint8], z: float, is_underside: bool) -> None:
    layer = min(max(int(z), 0), len(line) - 1)
    code = _encode_height(z - layer)
    line[layer, CEILING] = min(line[layer, CEILING] or code, code)
    if code > line[layer, FLOOR]:
        line[layer, FLOOR], line[layer, IS_UNDERSIDE] = code, is_underside


@compile_kernel(nogil=True)
def _encode_height(height_in_cell: float) -> int:
    return 1 + round(min(max(height_in_cell, 0.0), 1.0) * CROSSING_STEPS)
