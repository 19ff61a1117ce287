"""How far each part of the map may lie from its true position."""

import itertools
from collections.abc import Callable
from typing import Final, Literal

import numpy as np

from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M, UNCERTAINTY_UNIT_M
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import Floor, list_layer_tiles
from tilemesh.viewer.tile_geometry import TileGeometry

_MIN_FACING_COSINE: Final = 0.7
_MIN_WALL_AREA_M2: Final = 0.5
_MIN_WALL_FRACTION: Final = 0.04
"""Of the area that faces the other axis, whose roughness gives less."""
_RADII_M: Final = [max(round(n * UNCERTAINTY_UNIT_M, 2), BASE_UNCERTAINTY_M) for n in range(256)]
"""By code."""


def get_tile_uncertainty(snapshot: Snapshot, tile: int) -> float:
    """Return the 90% radius of the tile's least certain writer in metres, or 0 without a view."""
    if tile not in snapshot.views:
        return 0.0
    codes = snapshot.radius_codes
    return _RADII_M[codes[tile] if codes else 0]


def compute_region_uncertainties(
    grid: TileGrid, snapshot: Snapshot, floor: Floor, side_tile_count: int = 1
) -> dict[tuple[int, int], float]:
    """Return the largest uncertainty in each mapped square of `floor`, by its x and y index."""
    regions: dict[tuple[int, int], float] = {}
    for tile in snapshot.views.keys() & list_layer_tiles(grid, floor.layers):
        x, y, _ = (index // side_tile_count for index in grid.get_tile_index(tile))
        regions[x, y] = max(regions.get((x, y), 0), get_tile_uncertainty(snapshot, tile))
    return regions


def compute_floor_uncertainty(grid: TileGrid, snapshot: Snapshot, floor: Floor) -> float:
    regions = compute_region_uncertainties(grid, snapshot, floor)
    return max(regions.values(), default=BASE_UNCERTAINTY_M)


def find_unconstrained_axis(
    grid: TileGrid,
    snapshot: Snapshot,
    tile: int,
    get_geometry: Callable[[StoredView], TileGeometry],
) -> Literal["x", "y", "xy"] | None:
    """Return the axes that no mapped surface in or beside `tile` faces, as in a plain corridor.

    A slide of the odometry along them changes no depth image, so the radius does not cover it.
    """
    if tile not in snapshot.views:
        return None
    (x, y, z), areas_m2 = grid.get_tile_index(tile), np.zeros(2)
    # A ceiling is seen from the layer below.
    for i, j, k in itertools.product(range(x - 1, x + 2), range(y - 1, y + 2), (z - 1, z)):
        is_inside = 0 <= i < grid.shape[0] and 0 <= j < grid.shape[1] and k >= 0
        if is_inside and (view := snapshot.views.get(grid.get_tile_id(i, j, k))):
            surface = get_geometry(view).surface
            a, b, c = surface.vertices[surface.faces].transpose(1, 0, 2)
            areas = np.abs(np.cross(b - a, c - a)) / 2
            is_facing = areas > _MIN_FACING_COSINE * np.linalg.norm(areas, axis=1, keepdims=True)
            areas_m2 += (areas * is_facing).sum(axis=0)[:2]
    is_x_free, is_y_free = areas_m2 < max(_MIN_WALL_AREA_M2, _MIN_WALL_FRACTION * areas_m2.max())
    if is_x_free:
        return "xy" if is_y_free else "x"
    return "y" if is_y_free else None
