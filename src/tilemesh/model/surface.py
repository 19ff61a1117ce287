"""Extracts a triangle mesh from one view, only where the view has evidence."""

from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.kernel import Bytes, Codes, Floats, compile_kernel
from tilemesh.model.layout import (
    CELL_COUNT,
    CELL_POSITIONS,
    CELL_UNITS,
    PATCH_COUNT,
    SURFACE_BIAS,
    get_direction_sign,
)
from tilemesh.model.site_codes import COLOR, COLOR_STEPS, MASK, dequantize_patch
from tilemesh.model.views import TileView
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality

_RGB_FROM_YCOCG: Final = np.array([[1, 1, 1], [1, 0, -1], [-1, 1, -1]], np.float32)


@dataclass(frozen=True)
class Surface:
    vertices: Floats
    """(vertex_count, 3) in world metres."""
    faces: NDArray[np.int32]
    """(face_count, 3), counter-clockwise as seen from the observed side."""
    colors: Bytes
    """(vertex_count, 3) RGB; grey if the view has no colour."""


def extract_surface(grid: TileGrid, tile: int, view: TileView) -> Surface:
    codes = view.codes.to_dense()
    if view.quality == Quality.EVIDENCE:
        codes[:] = 0
    vertices, colors = _build_quads(codes, int(view.quality))
    corners = np.array([[0, 1, 2], [0, 2, 3]], np.int32)
    faces = (np.arange(0, len(vertices), 4, np.int32)[:, None, None] + corners).reshape(-1, 3)
    return Surface(
        (vertices * grid.cell_m + grid.get_tile_origin(tile)).astype(np.float32),
        faces,
        np.clip(colors @ _RGB_FROM_YCOCG + 128, 0, 255).astype(np.uint8),
    )


@compile_kernel
def _build_quads(codes: Codes, kind: int) -> tuple[Floats, Floats]:
    sites = np.flatnonzero(codes[:, MASK])
    vertices = np.empty((len(sites) * 16, 3), np.float32)
    colors = np.empty((len(sites) * 16, 3), np.float32)
    count = 0
    for site in sites:
        direction, cell = divmod(site, CELL_COUNT)
        axis, sign = direction >> 1, get_direction_sign(direction)
        for patch in range(PATCH_COUNT):
            if not codes[site, MASK] >> patch & 1:
                continue
            distance = dequantize_patch(codes, kind, site, patch) + sign * SURFACE_BIAS
            for u, v in ((0, 0), (1, 0), (1, 1), (0, 1)):
                if sign < 0:
                    u, v = v, u
                vertices[count] = CELL_POSITIONS[cell]
                vertices[count, axis] += 0.5 + distance / CELL_UNITS
                vertices[count, (axis + 1) % 3] += ((patch >> 1) + u) / 2
                vertices[count, (axis + 2) % 3] += ((patch & 1) + v) / 2
                colors[count] = codes[site, COLOR:] * COLOR_STEPS[kind]
                count += 1
    return vertices[:count], colors[:count]
