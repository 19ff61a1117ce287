"""What limits the use of one floor's plan, as sentences for exports."""

from typing import Final

from tilemesh.nodes.tablet.store import MAX_RECORD_AGE_S
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.changes import Change
from tilemesh.viewer.floors import Floor, list_layer_tiles
from tilemesh.viewer.observation import OBSERVATION_TIMEOUT_S, ObservationTimes
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.time_text import format_clock, format_duration
from tilemesh.viewer.trust import Freshness, FreshnessReport
from tilemesh.viewer.uncertainty import compute_floor_uncertainty

MAX_CHANGE_COUNT: Final = 3
_MIN_GROWTH_DELAY_S: Final = 45.0
"""Scouts take about this long to map one collapse."""
_CHANGE_TEXTS: Final = {
    "gone": "mapped surface are gone",
    "debris": "new debris",
    "moved": "floor or ceiling have moved",
}


def find_gap_start(snapshot: Snapshot) -> float | None:
    """Return the time of the last record, if the tablet has none from shortly before `t`."""
    records = filter(None, (snapshot.status, *snapshot.views.values()))
    record_s = max((record.t for record in records), default=0.0)
    return round(record_s, 1) if snapshot.t - record_s > MAX_RECORD_AGE_S else None


def list_record_warnings(snapshot: Snapshot) -> list[str]:
    """Return why `snapshot` may differ from the map that the tablet showed at its time."""
    warnings = []
    if (record_s := find_gap_start(snapshot)) is not None and not snapshot.storage_failure:
        warnings.append(
            f"This is the map of {record_s:.0f} s: the tablet was down from then on, "
            "or has lost those records."
        )
    if snapshot.is_fetching_tiles:
        warnings.append("The tablet has restarted, and tiles may still be older or missing.")
    if snapshot.lacks_damaged_views:
        warnings.append("The tablet's database is damaged, so tiles may be older or missing.")
    return warnings


def list_floor_warnings(
    tablet_map: TabletMap, snapshot: Snapshot, floor: Floor, since_s: float = 0.0
) -> list[str]:
    """Return the most severe warning first. Changes before `since_s` are left out."""
    trust, progress = tablet_map.get_trust(snapshot), tablet_map.get_progress(snapshot, floor)
    changes = [c for c in tablet_map.list_changes(snapshot, since_s) if c.floor == floor.index]
    warnings = list_record_warnings(snapshot)
    if tablet_map.is_site_open:
        warnings.append(
            f"This is the map of {snapshot.t:.0f} s. Add the time since then to every age."
        )
    if failure := snapshot.storage_failure:
        warnings.append(f"The map is frozen, since the tablet cannot store updates: {failure}.")
    elif floor.index in trust.cut_off_floors:
        duration_s = snapshot.t - trust.cut_off_floors[floor.index]
        cause = (
            "No updates: its replicas have not confirmed the map"
            if floor.index in trust.stalled_floors
            else "Cut off: no radio contact"
        )
        warnings.append(f"{cause} for {format_duration(duration_s)}. The map may be out of date.")
    tiles = list_layer_tiles(tablet_map.grid, floor.layers)
    shards = {tablet_map.select_layout(snapshot).tile_shards[tile] for tile in tiles}
    stalls = snapshot.status.stalls if snapshot.status else []
    stall_count = len(shards) if trust.has_failing_disks else sum(s.shard in shards for s in stalls)
    if stall_count:
        warnings.append(f"Stalled regions, in which nothing new can be saved: {stall_count}.")
    warnings += [] if failure else _list_swarm_warnings(trust)
    if (marker_list := tablet_map.annotations.read_marker_list()).is_damaged:
        warnings.append("The markers' file was damaged, so markers may be missing.")
    elif marker_list.missing_sorties:
        numbers = ", ".join(map(str, marker_list.missing_sorties))
        warnings.append(f"Markers and decisions of earlier sorties may be missing: {numbers}.")
    elif snapshot.is_fetching_markers:
        warnings.append("The tablet has restarted, and markers may still be missing.")
    elif snapshot.has_stale_markers:
        warnings.append("Recent markers of other tablets may be missing.")
    if floor.index in trust.unheard_floors:
        restarted_at = snapshot.status and snapshot.status.restarted_at
        ending = (
            f" since the restart at {restarted_at:.0f} s"
            if restarted_at
            else ": not reached yet, or cut off"
        )
        warnings.append(f"No drone has been heard from this floor{ending}.")
    warnings += (describe_change(tablet_map, snapshot, c) for c in changes[:MAX_CHANGE_COUNT])
    if changes[MAX_CHANGE_COUNT:]:
        warnings.append(f"Earlier changes: {len(changes) - MAX_CHANGE_COUNT}.")
    times = ObservationTimes(tablet_map.layout, snapshot)
    observed_s = times.compute_floor_time(floor)
    if times.has_unknown_age(floor):
        warnings.append(
            "Parts of this floor were observed before an outage of unknown length. "
            "A collapse since then may not be on this plan."
        )
    elif observed_s is not None and (age_s := snapshot.t - observed_s) > OBSERVATION_TIMEOUT_S:
        warnings.append(
            f"Parts of this floor were observed {format_duration(age_s)} ago. "
            "A collapse since then may not be on this plan."
        )
    drones = [drone for drone in trust.roster.heard_drones if drone.floor == floor.index]
    silent_count = sum(not drone.is_recent for drone in drones)
    if silent_count and trust.roster.is_complete and not failure:
        warnings.append(
            f"Silent drones on this floor: {silent_count} of {len(drones)}. "
            "What they have not sent is not on this plan."
        )
    if lost_count := sum(drone.is_lost for drone in drones):
        warnings.append(f"Scouts that have lost their position and are not mapping: {lost_count}.")
    if unverified_count := sum(not drone.is_verified for drone in drones) - lost_count:
        warnings.append(f"Scouts with an unverified position, not mapping: {unverified_count}.")
    uncertainty_m = compute_floor_uncertainty(tablet_map.grid, snapshot, floor)
    if uncertainty_m > BASE_UNCERTAINTY_M:
        condition = ", and one in ten by more, if the odometry is as declared"
        effect = " That can also cause a false change." if changes else ""
        warnings.append(f"Positions may be off by {uncertainty_m:g} m{condition}.{effect}")
    states = [trust.states[tile] for tile in tiles]
    if stale_count := states.count(Freshness.STALE) + states.count(Freshness.UNAVAILABLE):
        warnings.append(f"Stale or unavailable tiles: {stale_count} of {len(states)}.")
    if not progress.is_complete:
        spaces = progress.unseen_spaces
        cause = f"Floor or ceiling without mapped surface: {progress.unmapped_area_m2:,.1f} m²."
        if spaces:
            cause = f"Unseen spaces: {len(spaces)}, the largest of {spaces[0].volume_m3:,.1f} m³."
        warnings.append(
            f"Incomplete: {int(100 * progress.explored_share)}% of the search box is explored. "
            + cause
        )
    if progress.openings:
        warnings.append(f"Unexplored openings: {len(progress.openings)}.")
    if floor.index not in tablet_map.list_reachable_floors(snapshot):
        warnings.append("No route for a person is known from the entrance to this floor.")
    return warnings


def describe_change(tablet_map: TabletMap, snapshot: Snapshot, change: Change) -> str:
    """Name the level if the floor has decks, since their sheets share the floor's warnings."""
    level, area = "", f"{change.area_m2:.{2 * (change.area_m2 < 1)}f}"
    if tablet_map.list_decks(snapshot, tablet_map.floors[change.floor]):
        level = f", level {tablet_map.select_change_level(snapshot, change).level_m:.1f} m"
    time = format_clock(change.first_t)
    if change.t - change.first_t > _MIN_GROWTH_DELAY_S:
        time += f" to {format_clock(change.t)}"
    return (
        f"Changed at {time}: {area} m² of {_CHANGE_TEXTS[change.kind]} at "
        f"x {change.minimum[0]:.0f} to {change.maximum[0]:.0f} m, "
        f"y {change.minimum[1]:.0f} to {change.maximum[1]:.0f} m{level}."
    )


def _list_swarm_warnings(trust: FreshnessReport) -> list[str]:
    warnings = []
    drones = [drone for drone in trust.roster.heard_drones if drone.is_recent]
    replicas = [drone for drone in drones if drone.is_replica]
    if not trust.can_save:
        cause = "are in contact" if len(replicas) < 2 else "can write their disks"
        warnings.append(f"Fewer than two replicas {cause}, so nothing new can be saved.")
    scouts = [drone for drone in drones if not drone.is_relay]
    if scouts and all(scout.flight_s == 0 for scout in scouts):
        warnings.append("The scouts' batteries are spent. Later changes will not be mapped.")
    elif scouts and all(scout.is_landed for scout in scouts) and Freshness.RECEIVED in trust.states:
        warnings.append("The scouts have landed, so changes go unseen.")
    return warnings
