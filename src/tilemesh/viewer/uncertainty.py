"""How far each part of the map may lie from its true position."""

from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M, UNCERTAINTY_UNIT_M
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import Floor, list_layer_tiles


def get_tile_uncertainty(snapshot: Snapshot, tile: int) -> float:
    """Return the 90% radius of the tile's least certain writer in metres, or 0 without a view."""
    if tile not in snapshot.views:
        return 0.0
    codes = snapshot.status.tile_uncertainties if snapshot.status else b""
    return max(round(codes[tile] * UNCERTAINTY_UNIT_M, 2) if codes else 0, BASE_UNCERTAINTY_M)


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
