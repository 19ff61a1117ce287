"""When each part of the map was last observed. A later change of the building is not in the map."""

from typing import Final

import numpy as np

from tilemesh.nodes.tablet.store import VISIT_DTYPE
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import Floor, list_layer_tiles

OBSERVATION_TIMEOUT_S: Final = 45.0
_FLOOR_QUANTILE: Final = 0.1
"""Excludes the few tiles, such as those outside the walls, that no scout approaches."""


def list_observation_times(grid: TileGrid, snapshot: Snapshot) -> list[float | None]:
    """Return when a scout last observed each tile: 0 if unknown, and None without surface.

    The arrival of a view says nothing about the age of its evidence, which the next status has.
    """
    visits = snapshot.status.tile_visits if snapshot.status else b""
    visits_s = np.frombuffer(visits, VISIT_DTYPE).tolist() or [0] * grid.tile_count
    times_s: list[float | None] = [None] * grid.tile_count
    for tile, view in snapshot.views.items():
        if view.quality != Quality.EVIDENCE and snapshot.is_mapped(tile):
            has_status = snapshot.status is not None and view.t < snapshot.status.t
            times_s[tile] = visits_s[tile] or (0.0 if has_status else None)
    return times_s


def compute_floor_observation_time(
    grid: TileGrid, tile_times_s: list[float | None], floor: Floor
) -> float | None:
    """Return the time since which a tenth of the mapped tiles of `floor` are unobserved."""
    tiles = list_layer_tiles(grid, floor.layers)
    times_s = sorted(t for t in tile_times_s[tiles.start : tiles.stop] if t is not None)
    return times_s[int(_FLOOR_QUANTILE * len(times_s))] if times_s else None
