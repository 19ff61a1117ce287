"""What the tablet knows to be outstanding: newer versions, and silent shards, floors and drones.

No state says that a tile is up to date. Scouts may hold newer evidence, and the building may have
changed unseen, so a tile is only ever as it was observed; see `observation`.
"""

from dataclasses import dataclass
from enum import IntEnum
from typing import Final

from tilemesh.nodes.tablet.contacts import find_cut_off_floors
from tilemesh.nodes.tablet.store import MapLayout, SwarmStatus
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import list_floors, list_layer_tiles
from tilemesh.viewer.roster import Roster, build_roster

_STALE_TIMEOUT_FACTOR: Final = 1.4
"""Of a drone's silence timeout. A shard's status also waits for the views that it names."""
_CUT_OFF_TIMEOUT_FACTOR: Final = 2.0
"""This also allows for a change of the shard's leader, which happens without any fault."""


class Freshness(IntEnum):
    RECEIVED = 0
    """The tablet holds the newest geometry that the shard has recently reported."""
    STALE = 1
    """The tablet holds a view, but a newer one exists, or the tablet cannot tell."""
    UNAVAILABLE = 2
    """The tablet holds no view, but one exists, or the shard has stopped reporting."""
    UNMAPPED = 3
    """The shard has recently reported that it has nothing for this tile."""
    WAITING = 4
    """The shard has not reported since the launch, or since the tablet's restart."""


@dataclass(frozen=True)
class FreshnessReport:
    states: list[Freshness]
    """Indexed by tile."""
    outdated_tiles: list[int]
    """Those of which a newer version is known to exist."""
    cut_off_tiles: dict[int, float]
    """The time of the last contact, for each tile whose shard or floor is silent."""
    cut_off_floors: dict[int, float]
    """The same for each floor whose drones are silent, or that holds tiles of a silent shard."""
    stalled_floors: list[int]
    """Those of `cut_off_floors` whose drones are not silent, but only a shard."""
    unheard_floors: list[int]
    """The floors from which the tablet's records have no drone."""
    roster: Roster
    can_save: bool
    """False if fewer than two replicas are in contact and can write: a write needs two copies."""

    @property
    def has_failing_disks(self) -> bool:
        """Two replicas are in contact, and yet no shard can save."""
        replica_count = sum(d.is_replica and d.is_recent for d in self.roster.heard_drones)
        return replica_count >= 2 and not self.can_save


def assess_tiles(layout: MapLayout, snapshot: Snapshot) -> FreshnessReport:
    status, roster = snapshot.status or SwarmStatus(0, [], [], []), build_roster(layout, snapshot)
    silent_shards = _find_silent_shards(layout, snapshot.t, status)
    cut_off_tiles = {
        tile: silent_shards[shard]
        for tile, shard in enumerate(layout.tile_shards)
        if shard in silent_shards
    }
    silent_floors = find_cut_off_floors(layout, status, snapshot.t)
    cut_off_floors, floor_tiles = {}, dict[int, float]()
    for floor in list_floors(layout):
        tiles = list_layer_tiles(layout.grid, floor.layers)
        contact_times = {cut_off_tiles[tile] for tile in tiles if tile in cut_off_tiles}
        if floor.index in silent_floors:
            contact_times.add(silent_floors[floor.index])
            floor_tiles |= dict.fromkeys(tiles, silent_floors[floor.index])
        if contact_times:
            cut_off_floors[floor.index] = min(contact_times)
    cut_off_tiles |= floor_tiles
    heard_floors = {*status.floor_contact_s, *(drone.floor for drone in roster.heard_drones)}
    writable_count = sum(
        drone.is_replica and drone.is_recent and not drone.is_impaired
        for drone in roster.heard_drones
    )
    names = (*roster.unheard_names, *(drone.name for drone in roster.heard_drones))
    required_count = min(2, sum(name.startswith("replica") for name in names))
    can_save = writable_count >= required_count or not roster.is_complete
    return FreshnessReport(
        _list_states(layout, snapshot, status, cut_off_tiles, can_save),
        status.outdated_tiles,
        cut_off_tiles,
        cut_off_floors,
        [floor for floor in cut_off_floors if floor not in silent_floors],
        sorted(set(range(len(layout.floor_levels_m))) - heard_floors),
        roster,
        can_save,
    )


def _find_silent_shards(layout: MapLayout, now: float, status: SwarmStatus) -> dict[int, float]:
    """Return their last contacts. The time in which the tablet was down is not their silence."""
    timeout_s = _CUT_OFF_TIMEOUT_FACTOR * layout.silence_timeout_s
    return {
        shard: contact_at
        for shard, contact_at in enumerate(status.shard_contact_s)
        if contact_at is not None and now - max(contact_at, status.restarted_at or 0) > timeout_s
    }


def _list_states(
    layout: MapLayout,
    snapshot: Snapshot,
    status: SwarmStatus,
    cut_off_tiles: dict[int, float],
    can_save: bool,
) -> list[Freshness]:
    timeout_s = _STALE_TIMEOUT_FACTOR * layout.silence_timeout_s
    synced_at = {shard: t for shard, t in enumerate(status.shard_synced_s) if t is not None}
    can_report = can_save and not snapshot.storage_failure
    reported = {s for s, t in synced_at.items() if can_report and snapshot.t - t <= timeout_s}
    doubtful_tiles, states = {*status.outdated_tiles, *cut_off_tiles}, []
    mapped_tiles = snapshot.list_mapped_tiles()
    for tile, shard in enumerate(layout.tile_shards):
        is_reported = shard in reported and tile not in doubtful_tiles
        if tile in mapped_tiles:
            states.append(Freshness.RECEIVED if is_reported else Freshness.STALE)
        elif shard in synced_at or tile in doubtful_tiles:
            states.append(Freshness.UNMAPPED if is_reported else Freshness.UNAVAILABLE)
        else:
            states.append(Freshness.WAITING)
    return states
