"""When each part of the map was last observed. A later change of the building is not in the map.

A tile was observed at T if scouts have seen most of its mapped surface since T, and the tablet
holds what they saw. That includes all of its floor, except what is listed as `OlderFloor`. Here 0
means an unknown time, and a tile without surface has no time.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Final

import numpy as np

from tilemesh.nodes.tablet.store import MapLayout
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.nodes.tile_blocks import NO_SURFACE, UNKNOWN_TIME, TileBlocks
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import Floor, list_layer_tiles

OBSERVATION_TIMEOUT_S: Final = 45.0
_FLOOR_QUANTILE: Final = 0.1
"""Excludes the few tiles, such as those outside the walls, that no scout approaches."""


@dataclass(frozen=True)
class OlderFloor:
    """Floor of a tile that scouts have not seen since the tile's time. It may have fallen."""

    tile: int
    floor: int
    observed_s: float
    area_m2: float
    squares: str
    """A hexadecimal number whose bit `8 * x + y` is 1 for the tile's column of cells (x, y)."""


class ObservationTimes:
    def __init__(self, layout: MapLayout, snapshot: Snapshot) -> None:
        self._grid, self._mapped_tiles = layout.grid, snapshot.list_mapped_tiles()
        self._outage_s = snapshot.status.unmeasured_outage_at if snapshot.status else None
        self._blocks = TileBlocks(layout.grid, layout.floor_levels_m)
        self._times = TileTimes(layout.grid.tile_count, snapshot.status)
        times = self._times.compute_observation_times()
        self._storey_times: list[list[int]] = times.T.tolist()
        oldest = np.ma.masked_equal(times, NO_SURFACE).min(axis=0)
        self._tile_times: list[int] = oldest.filled(NO_SURFACE).tolist()

    def get_tile_time(self, tile: int) -> float | None:
        """Return the time of the storey that was observed less recently, if floors share `tile`."""
        t = self._tile_times[tile]
        return _convert_time(t) if t != NO_SURFACE and tile in self._mapped_tiles else None

    def list_floor_times(self, floor: int, tiles: Iterable[int]) -> dict[int, float]:
        """Return the times of those of `tiles` that have surface on `floor`."""
        layer_size = self._grid.shape[0] * self._grid.shape[1]
        first_tiles = range(0, self._grid.tile_count, layer_size)
        storeys = [self._blocks.find_storey(tile, floor) for tile in first_tiles]
        times = {
            tile: self._storey_times[tile][storeys[tile // layer_size]]
            for tile in tiles
            if tile in self._mapped_tiles
        }
        return {tile: _convert_time(t) for tile, t in times.items() if t != NO_SURFACE}

    def list_older_floor(self) -> list[OlderFloor]:
        return [
            OlderFloor(
                tile,
                self._blocks.get_floor(tile, storey),
                _convert_time(t),
                squares.bit_count() * self._grid.cell_m**2,
                f"{squares:x}",
            )
            for tile, storey, times in self._times.list_older_floor()
            for t, squares in times.older_sets
            if tile in self._mapped_tiles
        ]

    def compute_floor_time(self, floor: Floor) -> float | None:
        """Return the time since which a tenth of the mapped tiles of `floor` are unobserved."""
        tiles = list_layer_tiles(self._grid, floor.layers)
        times = sorted(self.list_floor_times(floor.index, tiles).values())
        return times[int(_FLOOR_QUANTILE * len(times))] if times else None

    def has_unknown_age(self, floor: Floor) -> bool:
        """Return whether the floor's time precedes an outage that no clock has measured."""
        if self._outage_s is None:
            return False
        observed_s = self.compute_floor_time(floor)
        return observed_s is not None and observed_s < self._outage_s


def _convert_time(t: int) -> float:
    return 0.0 if t == UNKNOWN_TIME else float(t)
