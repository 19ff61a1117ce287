"""The colours of one floor as seen from above, tile by tile."""

from typing import Final

import numpy as np

from tilemesh.graphics.pictures import ColoredMesh
from tilemesh.graphics.pinhole import Pixels
from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid
from tilemesh.viewer.atlas import TEXELS_PER_CELL
from tilemesh.viewer.floors import Floor

PHOTO_SIZE: Final = TILE_CELLS[0] * TEXELS_PER_CELL

_ABOVE_LEVEL_M: Final = 2.0
_BELOW_LEVEL_M: Final = 1.5
_MAX_HEIGHT_SHARE: Final = 0.75
"""Of a low floor, so that the decks above and below it stay out of the picture."""
_BRIGHTNESS_PER_M: Final = 0.2


def render_tile_photo(grid: TileGrid, tile: int, surface: Surface, floor: Floor) -> Pixels:
    """Return RGBA indexed [y, x] of the surface that faces up near `floor`'s level; empty if none.

    Higher surface is brighter, which separates objects from a deck of the same colour.
    """
    limit_m = _MAX_HEIGHT_SHARE * (floor.top_m - floor.level_m)
    top_m = floor.level_m + min(_ABOVE_LEVEL_M, limit_m)
    bottom_m = floor.level_m - min(_BELOW_LEVEL_M, limit_m)
    corners = surface.vertices[surface.faces].astype(np.float64)
    is_near = (corners[..., 2].min(axis=1) < top_m) & (corners[..., 2].max(axis=1) > bottom_m)
    faces = np.flatnonzero(is_near & (compute_area_vectors(corners)[:, 2] > 0))
    if len(faces) == 0:
        return np.empty((0, 0, 4), np.uint8)
    mesh = ColoredMesh(
        surface.vertices,
        surface.faces[faces],
        lambda indices, points: surface.sample_colors(faces[indices], points),
    )
    y, x = (np.indices((PHOTO_SIZE, PHOTO_SIZE)).reshape(2, -1) + 0.5) / TEXELS_PER_CELL
    origins = grid.cell_m * np.column_stack([x, y, x]) + grid.get_tile_origin(tile)
    origins[:, 2] = top_m
    hits = mesh.cast_rays(origins, np.array([0, 0, -1]), top_m - bottom_m)
    brightness = 1 + _BRIGHTNESS_PER_M * (hits.points[:, 2:] - floor.level_m)
    pixels = np.zeros((len(origins), 4), np.uint8)
    pixels[hits.is_hit, :3] = np.minimum(hits.colors * brightness, 255)
    pixels[:, 3] = 255 * hits.is_hit
    return pixels.reshape(PHOTO_SIZE, PHOTO_SIZE, 4)
