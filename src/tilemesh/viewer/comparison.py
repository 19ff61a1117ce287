"""What has changed since an earlier sortie, and where no scout has looked since."""

import itertools
from dataclasses import dataclass

from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.changes import Change
from tilemesh.viewer.floors import Floor, list_layer_tiles
from tilemesh.viewer.observation import ObservationTimes
from tilemesh.viewer.sorties import list_sorties
from tilemesh.viewer.tablet_map import TabletMap


@dataclass(frozen=True)
class FloorCoverage:
    """The parts of a floor in which the lack of a change proves nothing."""

    floor: int
    tile_count: int
    """The tiles that have surface on this floor."""
    uncompared_tiles: list[int]
    """Those of them that the earlier sortie had not mostly mapped, or that are unobserved since."""
    uncompared_floor_m2: float
    """Floor in the other tiles that has not been observed since either."""


@dataclass(frozen=True)
class Comparison:
    since_sortie: int
    since_s: float
    """The tablet's last record of that sortie."""
    changes: list[Change]
    floors: list[FloorCoverage]


def compare_with_sortie(tablet_map: TabletMap, snapshot: Snapshot, number: int) -> Comparison:
    """Raises ValueError unless the tablet has a record of sortie `number` and of a later one."""
    pairs = itertools.pairwise(list_sorties(tablet_map.layout, snapshot.t))
    next_starts_s = {earlier.number: later.start_s for earlier, later in pairs}
    if number not in next_starts_s:
        raise ValueError(
            f"since_sortie must be an earlier sortie that this tablet has a record of "
            f"({', '.join(map(str, next_starts_s)) or 'it has none'}), got {number}"
        )
    # Another tablet may have found changes in sorties that this one has missed.
    since_s = tablet_map.archive.read_status_time(next_starts_s[number]) or 0.0
    changes = tablet_map.list_changes(snapshot, since_s)
    earlier_tiles = tablet_map.changes.list_mapped_tiles(since_s, snapshot.t)
    times = ObservationTimes(tablet_map.layout, snapshot)
    # The sortie may have gone on after `since_s`, and its own sightings compare nothing.
    later_s = next_starts_s[number]
    older_floor = [item for item in times.list_older_floor() if item.observed_s < later_s]

    def measure_coverage(floor: Floor) -> FloorCoverage:
        tiles = list_layer_tiles(tablet_map.grid, floor.layers)
        times_s = times.list_floor_times(floor.index, tiles)
        compared_tiles = {tile for tile, t in times_s.items() if t >= later_s} & earlier_tiles
        area_m2 = sum(
            item.area_m2
            for item in older_floor
            if item.floor == floor.index and item.tile in compared_tiles
        )
        uncompared_tiles = sorted(times_s.keys() - compared_tiles)
        return FloorCoverage(floor.index, len(times_s), uncompared_tiles, area_m2)

    return Comparison(number, since_s, changes, list(map(measure_coverage, tablet_map.floors)))
