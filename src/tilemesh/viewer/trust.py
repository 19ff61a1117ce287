"""Classifies each tile as current, stale or unavailable, and finds the floors that are cut off.

A tile is current only if the whole path from the sensor to the tablet works: its shard is in
contact, and so are the scouts around it. A shard alone proves nothing, since its members on other
floors answer while it receives no delta.
"""

import math
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Final

import numpy as np
from scipy.spatial import distance

from tilemesh.nodes.tablet.store import MapLayout, SwarmStatus
from tilemesh.protocol.geometry import TileGrid
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import Floor, list_floors, list_layer_tiles
from tilemesh.viewer.roster import HeardDrone, Roster, build_roster

_SHARD_STALE_S: Final = 25.0
"""An idle shard is polled every 14 s, so this allows one lost poll and its retries."""
_SHARD_TIMEOUT_S: Final = 35.0
"""This also allows for a search for the shard's leader, which happens without any fault."""
_SILENT_RADIUS_M: Final = 12.0
"""How far from its last position a silent scout is assumed to hold unsent evidence."""


class Freshness(IntEnum):
    CURRENT = 0
    """The tile is not cut off, and its shard has announced nothing newer."""
    STALE = 1
    """The tablet holds a view, but a newer one exists or the tile is cut off."""
    UNAVAILABLE = 2
    """The tablet holds no view, and one exists or the tile is cut off."""
    UNMAPPED = 3
    """The shard is in contact and has nothing for this tile."""
    WAITING = 4
    """The shard has not reported yet, or no drone has from this floor."""


@dataclass(frozen=True)
class Trust:
    states: list[Freshness]
    """Indexed by tile."""
    cut_off_tiles: dict[int, float]
    """The time of the last contact, for each tile whose shard, floor or nearest scout is silent."""
    cut_off_floors: dict[int, float]
    """The same for each floor whose drones are silent, or that holds tiles of a silent shard."""
    unheard_floors: list[int]
    """The floors from which no drone has ever been heard."""
    roster: Roster
    can_save: bool
    """False unless two replicas are in contact and can write, since a write needs two copies."""
    stalled_floors: list[int] = field(default_factory=list)
    """Those of `cut_off_floors` whose drones are not silent, but only a shard."""

    @property
    def has_failing_disks(self) -> bool:
        """Two replicas are in contact, and yet no shard can save."""
        replica_count = sum(d.is_replica and d.is_recent for d in self.roster.heard_drones)
        return replica_count >= 2 and not self.can_save


def assess_tiles(layout: MapLayout, snapshot: Snapshot) -> Trust:
    status = snapshot.status or SwarmStatus(0, [], [], [])
    roster, floors = build_roster(layout, snapshot), list_floors(layout)
    located_drones = [d for d in roster.heard_drones if d.is_confirmed or not d.is_recent]
    heard_floors = {*status.floor_contact_s, *(drone.floor for drone in located_drones)}
    unheard_floors = sorted({floor.index for floor in floors} - heard_floors)
    is_launch_over = snapshot.t - status.joined_s > layout.silence_timeout_s
    trust = Trust([], {}, {}, unheard_floors, roster, _can_save(roster, is_launch_over))
    has_unheard_scouts = is_launch_over and any(n.startswith("scout") for n in roster.unheard_names)
    shard_contact_s = {shard: t for shard, t in enumerate(status.shard_contact_s) if t is not None}
    for tile, shard in enumerate(layout.tile_shards):
        if snapshot.t - shard_contact_s.get(shard, math.inf) > _SHARD_TIMEOUT_S:
            trust.cut_off_tiles[tile] = shard_contact_s[shard]
    silent_shard_tiles, unheard_tiles = dict(trust.cut_off_tiles), set[int]()
    for floor in floors:
        tiles = list_layer_tiles(layout.grid, floor.layers)
        drones = [drone for drone in located_drones if drone.floor == floor.index]
        if floor.index in heard_floors:
            scouted_s = status.floor_contact_s.get(floor.index, -math.inf)
            cut_off_s = None
            if snapshot.t - scouted_s > layout.silence_timeout_s:
                cut_off_s = _find_silence_start(drones, scouted_s - layout.silence_timeout_s)
            # A wiped tablet does not know where the scouts that mapped this floor fell silent.
            has_heard_scout = scouted_s > -math.inf or not all(d.is_relay for d in drones)
            may_hold_unheard_scout = has_unheard_scouts and not has_heard_scout
            if cut_off_s is None and may_hold_unheard_scout and any(map(snapshot.is_mapped, tiles)):
                cut_off_s = status.joined_s
        else:
            unheard_tiles.update(tiles)
            cut_off_s = _find_missing_drone_time(layout, snapshot.t, status, roster, floor)
            cut_off_s = trust.cut_off_floors.get(floor.index - 1, cut_off_s)
        if (silence_s := status.floor_silence_s.get(floor.index)) is not None:
            cut_off_s = silence_s if cut_off_s is None else min(cut_off_s, silence_s)
        contact_times = [silent_shard_tiles[tile] for tile in silent_shard_tiles.keys() & tiles]
        if cut_off_s is None:
            if contact_times:
                trust.stalled_floors.append(floor.index)
            for tile, heard_s in _find_silent_scout_tiles(layout.grid, floor, drones).items():
                # A version that arrives a timeout later is the work of a scout that is in contact.
                if snapshot.written_s.get(tile, -math.inf) - heard_s <= layout.silence_timeout_s:
                    trust.cut_off_tiles[tile] = heard_s
        else:
            trust.cut_off_tiles.update(dict.fromkeys(tiles, cut_off_s))
            contact_times.append(cut_off_s)
        if contact_times:
            trust.cut_off_floors[floor.index] = min(contact_times)
    outdated_tiles = {*status.outdated_tiles, *trust.cut_off_tiles}
    for tile, shard in enumerate(layout.tile_shards):
        is_answering = snapshot.t - shard_contact_s.get(shard, -math.inf) <= _SHARD_STALE_S
        is_in_contact = is_answering and tile not in unheard_tiles and not snapshot.storage_failure
        is_current = trust.can_save and is_in_contact and tile not in outdated_tiles
        if snapshot.is_mapped(tile):
            trust.states.append(Freshness.CURRENT if is_current else Freshness.STALE)
        elif tile in outdated_tiles or (shard in shard_contact_s and tile not in unheard_tiles):
            trust.states.append(Freshness.UNMAPPED if is_current else Freshness.UNAVAILABLE)
        else:
            trust.states.append(Freshness.WAITING)
    return trust


def _can_save(roster: Roster, is_launch_over: bool) -> bool:
    """While drones are still joining, the replicas that are not yet heard may be among them."""
    replicas = [drone for drone in roster.heard_drones if drone.is_replica]
    missing_count = sum(name.startswith("replica") for name in roster.unheard_names)
    required_count = min(len(replicas) + missing_count * is_launch_over, 2)
    return sum(drone.is_recent and not drone.is_impaired for drone in replicas) >= required_count


def _find_silence_start(drones: list[HeardDrone], earliest_s: float) -> float | None:
    """Return when a floor's `drones` were last heard, if all its scouts or all of them are silent.

    A drone that fell silent before `earliest_s` does not count: scouts worked on after it, and
    have left the floor since.
    """
    for group in ([drone for drone in drones if not drone.is_relay], drones):
        latest = max(group, key=lambda drone: drone.t, default=None)
        if latest and not latest.is_recent and latest.t >= earliest_s:
            return latest.t
    return None


def _find_missing_drone_time(
    layout: MapLayout, now: float, status: SwarmStatus, roster: Roster, floor: Floor
) -> float | None:
    """Return since when drones are missing that may be on `floor`, where none was ever heard.

    Such a drone fell silent on an adjacent floor, or was never heard although the launch is over.
    """
    is_launch_over = roster.heard_drones and now - status.joined_s > layout.silence_timeout_s
    if is_launch_over and roster.unheard_names:
        return 0.0
    silent_drones = (drone for drone in roster.heard_drones if not drone.is_recent)
    return min((d.t for d in silent_drones if abs(d.floor - floor.index) == 1), default=None)


def _find_silent_scout_tiles(
    grid: TileGrid, floor: Floor, drones: list[HeardDrone]
) -> dict[int, float]:
    """Return the tiles of `floor` whose nearest scout is silent, and when it was last heard."""
    scouts = [drone for drone in drones if not drone.is_relay and not drone.is_revisited]
    if all(scout.is_recent for scout in scouts):
        return {}
    tiles = list_layer_tiles(grid, floor.layers)
    centers = np.array([grid.get_tile_origin(tile) for tile in tiles]).reshape(-1, 3)
    centers = centers + np.divide(grid.tile_size_m, 2)
    distances_m = distance.cdist(centers[:, :2], [scout.position[:2] for scout in scouts])
    return {
        tile: scouts[index].t
        for tile, index, distance_m in zip(
            tiles, distances_m.argmin(axis=1), distances_m.min(axis=1), strict=True
        )
        if not scouts[index].is_recent and distance_m <= _SILENT_RADIUS_M
    }
