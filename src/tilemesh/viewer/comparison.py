"""What has changed since an earlier sortie, and where no scout has looked since."""

import itertools
from dataclasses import dataclass, replace

from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.changes import Change
from tilemesh.viewer.floors import Floor, list_layer_tiles, list_region_tiles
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
    """Those of them that the earlier sortie did not mostly see, or that are unobserved since."""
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
    starts_s = {earlier.number: (earlier.start_s, later.start_s) for earlier, later in pairs}
    if number not in starts_s:
        raise ValueError(
            f"since_sortie must be an earlier sortie that this tablet has a record of "
            f"({', '.join(map(str, starts_s)) or 'it has none'}), got {number}"
        )
    start_s, later_s = starts_s[number]
    # Another tablet may have found changes in sorties that this one has missed.
    since_s = tablet_map.archive.read_status_time(later_s) or 0.0
    changes = tablet_map.list_changes(snapshot, since_s)
    mapped_tiles = tablet_map.changes.list_mapped_tiles(since_s, snapshot.t)
    earlier_times, times = (
        ObservationTimes(tablet_map.layout, item)
        for item in (tablet_map.archive.read_snapshot(since_s), snapshot)
    )
    # The sortie may have gone on after `since_s`, and its own sightings compare nothing.
    older_floor = [item for item in times.list_older_floor() if item.observed_s < later_s]

    def list_times(source: ObservationTimes, floor: Floor) -> dict[int, float]:
        return source.list_floor_times(floor.index, list_layer_tiles(tablet_map.grid, floor.layers))

    unseen_tiles = [
        {tile for tile, t in list_times(earlier_times, floor).items() if t < start_s}
        for floor in tablet_map.floors
    ]

    def flag_change(change: Change) -> Change:
        floor = tablet_map.floors[change.floor]
        tiles = list_region_tiles(tablet_map.grid, floor, change.minimum, change.maximum)
        return replace(change, may_be_older=not unseen_tiles[floor.index].isdisjoint(tiles))

    def measure_coverage(floor: Floor) -> FloorCoverage:
        times_s, earlier_tiles = list_times(times, floor), mapped_tiles - unseen_tiles[floor.index]
        compared_tiles = {tile for tile, t in times_s.items() if t >= later_s} & earlier_tiles
        area_m2 = sum(
            item.area_m2
            for item in older_floor
            if item.floor == floor.index and item.tile in compared_tiles
        )
        uncompared_tiles = sorted(times_s.keys() - compared_tiles)
        return FloorCoverage(floor.index, len(times_s), uncompared_tiles, area_m2)

    changes = list(map(flag_change, changes))
    return Comparison(number, since_s, changes, list(map(measure_coverage, tablet_map.floors)))
