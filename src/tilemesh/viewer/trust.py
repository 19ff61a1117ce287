"""Classifies each tile as current, stale or unavailable, from its shard's last report."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Final

from tilemesh.nodes.tablet.store import MapLayout
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import find_floor_index, list_floors, list_layer_tiles

CONTACT_TIMEOUT_S: Final = 25.0
"""An idle shard reports every 10 s, so this allows one lost report and its retries."""
POSITION_TIMEOUT_S: Final = 45.0
"""Relays report positions every 20 s, so this allows one lost report."""


class Freshness(IntEnum):
    CURRENT = 0
    """The shard is in contact and has announced nothing newer."""
    STALE = 1
    """The tablet holds a view, but a newer one exists or the shard is cut off."""
    UNAVAILABLE = 2
    """The tablet holds no view, and one exists or the shard is cut off."""
    UNMAPPED = 3
    """The shard is in contact and has nothing for this tile."""
    WAITING = 4
    """The shard has not reported yet."""


@dataclass(frozen=True)
class Trust:
    states: list[Freshness]
    """Indexed by tile."""
    cut_off_tiles: dict[int, float]
    """The time of the last contact, for each tile whose shard has reported and is now silent."""


def assess_tiles(layout: MapLayout, snapshot: Snapshot) -> Trust:
    status = snapshot.status
    outdated_tiles = set(status.outdated_tiles if status else ())
    trust = Trust([], {})
    for tile, shard in enumerate(layout.tile_shards):
        contact_s = status.shard_contact_s[shard] if status else None
        is_held = tile in snapshot.views
        if contact_s is None:
            trust.states.append(Freshness.STALE if is_held else Freshness.WAITING)
            continue
        if snapshot.t - contact_s > CONTACT_TIMEOUT_S:
            trust.cut_off_tiles[tile] = contact_s
        if tile in trust.cut_off_tiles or tile in outdated_tiles:
            trust.states.append(Freshness.STALE if is_held else Freshness.UNAVAILABLE)
        else:
            trust.states.append(Freshness.CURRENT if is_held else Freshness.UNMAPPED)
    return trust


def find_cut_off_floors(layout: MapLayout, snapshot: Snapshot, trust: Trust) -> dict[int, float]:
    """Return the time of the last contact with each floor that is cut off, wholly or in part.

    A floor whose drones are all silent counts too: its shards may stay in contact through their
    members on other floors, but they receive nothing new.
    """
    reported_s: dict[int, float] = {}
    for report in snapshot.status.positions if snapshot.status else ():
        index = find_floor_index(layout, report.position[2])
        reported_s[index] = max(report.t, reported_s.get(index, report.t))
    contact_s = {index: t for index, t in reported_s.items() if snapshot.t - t > POSITION_TIMEOUT_S}
    for floor in list_floors(layout):
        for tile in trust.cut_off_tiles.keys() & list_layer_tiles(layout.grid, floor.layers):
            t = trust.cut_off_tiles[tile]
            contact_s[floor.index] = min(t, contact_s.get(floor.index, t))
    return contact_s
