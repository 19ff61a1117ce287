"""When each part of the map was last observed. A later change of the building is not in the map.

A tile was observed at T if scouts have seen most of its mapped surface since T, and the tablet
holds what they saw. That includes all of its floor, except what is listed as `OlderFloor`. Here 0
means an unknown time, and a tile without surface has no time.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Final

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
        self._grid, self._snapshot = layout.grid, snapshot
        self._blocks = TileBlocks(layout.grid, layout.floor_levels_m)
        self._times = TileTimes(layout.grid.tile_count, snapshot.status)
        self._storey_times: list[list[int]] = self._times.compute_observation_times().T.tolist()

    def get_tile_time(self, tile: int) -> float | None:
        """Return the time of the storey that was observed less recently, if floors share `tile`."""
        times = [t for t in self._storey_times[tile] if t != NO_SURFACE]
        return _convert_time(min(times)) if times and self._snapshot.is_mapped(tile) else None

    def list_floor_times(self, floor: int, tiles: Iterable[int]) -> dict[int, float]:
        """Return the times of those of `tiles` that have surface on `floor`."""
        times = {
            tile: self._storey_times[tile][self._blocks.find_storey(tile, floor)]
            for tile in filter(self._snapshot.is_mapped, tiles)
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
            if self._snapshot.is_mapped(tile)
        ]

    def compute_floor_time(self, floor: Floor) -> float | None:
        """Return the time since which a tenth of the mapped tiles of `floor` are unobserved."""
        tiles = list_layer_tiles(self._grid, floor.layers)
        times = sorted(self.list_floor_times(floor.index, tiles).values())
        return times[int(_FLOOR_QUANTILE * len(times))] if times else None


def _convert_time(t: int) -> float:
    return 0.0 if t == UNKNOWN_TIME else float(t)
