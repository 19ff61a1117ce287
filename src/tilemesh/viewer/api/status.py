"""The layout of the mission, and its progress."""

from fastapi import APIRouter

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.versions import EPOCH_STRIDE
from tilemesh.viewer.annotations import PriorityRegion
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    ClockDependency,
    MapDependency,
    TileSnapshotDependency,
)
from tilemesh.viewer.api.flight_order import OrderDependency, OrderProgress
from tilemesh.viewer.api.recovery import StalledRegion, list_shard_floors, list_stalled_regions
from tilemesh.viewer.archive import SupersededView
from tilemesh.viewer.floor_plan import LEGEND, UNVERIFIED_LEGEND
from tilemesh.viewer.floor_warnings import find_gap_start
from tilemesh.viewer.markers import DeletedMarker, Marker
from tilemesh.viewer.observation import OBSERVATION_TIMEOUT_S, ObservationTimes, OlderFloor
from tilemesh.viewer.sorties import SortieStart, list_sorties
from tilemesh.viewer.stairs import STAIRS_LABEL
from tilemesh.viewer.uncertainty import get_tile_uncertainty
from tilemesh.viewer.verification import CLAIM

router = APIRouter(tags=["status"])


class FloorLayout(ApiModel):
    level_m: float
    top_m: float
    layers: list[int]
    """The z indices of the tiles that hold this floor's space."""


class LegendEntry(ApiModel):
    space: int
    """The value in a floor plan's `spaces`."""
    name: str
    label: str
    color: str


class Layout(ApiModel):
    mission_id: str
    """Tile versions are comparable within one mission."""
    is_live: bool
    origin: Vector
    """Coordinates are in metres with z up."""
    tile_shape: tuple[int, int, int]
    """Tile ids increase along x first, then y, then z."""
    tile_size_m: Vector
    entrance: Vector
    floors: list[FloorLayout]
    legend: list[LegendEntry]
    unverified_label: str
    unverified_color: str
    """Covers walkable floor that is only mapped."""
    stairs_label: str
    verification_claim: str
    silence_timeout_s: float
    """A drone that has not been heard for longer is silent."""
    observation_timeout_s: float
    """A tile or a floor that has not been observed for longer may have changed unnoticed."""
    epoch_stride: int
    """A version is this times its shard's epoch, which a recovery raises, plus a count."""
    is_exploring: bool
    """The drones steer themselves, so a priority region draws scouts."""


class DronePosition(ApiModel):
    name: str
    is_relay: bool
    position: Vector
    floor: int
    t: float
    """Mission time at which the drone was last heard, at `position`."""
    is_recent: bool
    """The drone is in contact. Otherwise the tablet has not heard it since `t`."""
    is_verified: bool
    """False after a restart or a jump, until the map confirms its pose. It writes nothing then."""
    is_lost: bool
    """It is unverified because its frames contradict the map, so `position` is unreliable."""
    is_replica: bool
    """It stores tiles. Saving needs two of them."""
    is_landed: bool
    """It was not flying at its last report."""
    flight_s: float | None
    """The flight time left, rounded down to 10 s: 0 for a spent battery, null over 10 minutes."""
    is_impaired: bool
    """A replica cannot write its disk, or a flying scout has no usable frames."""


class ArchiveProgress(ApiModel):
    """The tablet's copy of the shards' logs."""

    entry_count: int
    pending_count: int
    """Entries that are known to exist, and tiles of a checkpoint, that are not archived yet."""
    size_bytes: int
    is_complete: bool
    """Every shard has closed, all of its log is archived, and no sortie or tile is missing."""
    closing_s: float
    """The mission time from which the shards take no more updates."""
    radio_end_s: float
    """The mission time at which the first drone's radio stops."""
    failure: str | None
    """Why the tablet cannot write its archive. It retries by itself."""
    missing_sorties: list[int]
    """The earlier sorties of whose logs this tablet may lack a part."""
    missing_tiles: list[int]
    """Those whose logs it cannot replay, for lack of the state that a sortie started from."""
    is_only_copy: bool
    """No other tablet is in contact, or has been since the closing time."""


class Status(ApiModel):
    """Lists named `tile_*` are indexed by tile id."""

    mission_id: str
    incident_id: str
    """Unlike `mission_id`, it is the same for the live page and for `tilemesh view`."""
    t: float
    """Mission time in seconds."""
    is_receiving: bool
    """False for a finished run, and while the tablet node is not responding."""
    storage_failure: str | None
    """Why the tablet cannot store updates, such as a full disk. It retries by itself."""
    has_ended: bool
    speed: float
    """Mission seconds per wall second, with which a client continues `t` during an outage."""
    history_start_s: float | None
    """When the oldest stored view arrived. A wiped tablet knows of no change before it."""
    last_record_s: float | None
    """Null, unless the tablet has no record of the 5 s before `t`. 0 if it has none before `t`."""
    restarted_s: float | None
    """The tablet's last restart, or the end of its last pause. It heard nothing just before."""
    is_roster_complete: bool
    """The tablet has listened for `silence_timeout_s`. Until then, nobody counts as silent."""
    tile_versions: list[int]
    """0 if the tablet holds no view."""
    tile_sequences: list[int]
    """Arrival number of the view. It also changes when only the quality improves."""
    tile_qualities: list[int]
    """0: no surface; 1: geometry; 2: finest geometry and colour."""
    tile_states: list[int]
    """0: received, as its shard last reported it; 1: stale; 2: unavailable; 3: unmapped; 4: no
    report yet. None of them says that the building is still so; see `tile_observed_s`."""
    superseded_tiles: list[int]
    """Their floor counts as unverified, since their views lack saved deltas or a later epoch."""
    outdated_tiles: list[int]
    """Tiles of which a newer version is known to exist."""
    unverified_tiles: list[int]
    """Tiles that a restart may have lost or made older, and that are not fetched again yet."""
    tile_uncertainties_m: list[float]
    """The distance from its true position that 90% of the surface is within; 0 without a view."""
    tile_observed_s: list[float | None]
    """Since when scouts have seen 85% of its surface, and all of its floor but `older_floor`: 0 if
    unknown, null without surface."""
    older_floor: list[OlderFloor]
    floor_observed_s: list[float | None]
    """By floor, the time since which a tenth of its mapped tiles are unobserved."""
    unknown_age_floors: list[int]
    """Floors whose time precedes an outage that no clock has measured: they may be far older."""
    cut_off_tiles: list[int]
    """Tiles whose shard or floor is silent."""
    cut_off_floors: list[int]
    """Floors whose drones are silent or missing, or that hold tiles of a silent shard."""
    stalled_floors: list[int]
    """Those of `cut_off_floors` whose drones are not silent, but only a shard."""
    cut_off_since_s: float | None
    """The earliest last contact among `cut_off_floors`."""
    unheard_floors: list[int]
    """Floors from which the tablet's records have no drone."""
    can_save: bool
    """False if fewer than two replicas are in contact and can write."""
    drones: list[DronePosition]
    unheard_drones: list[str]
    """The names of the drones of which the tablet has no record. A restart may have lost it."""
    stalled_regions: list[StalledRegion]
    withheld_floors: list[int]
    """Floors whose updates arrive, but are not acknowledged: one collapse could take all copies."""
    markers: list[Marker]
    uncopied_marker_ids: list[int]
    """The markers whose current revision no quorum of drones has confirmed."""
    may_lack_markers: bool
    """No quorum of drones has been read since a restart or for 20 s, the file was damaged, or
    there are `missing_marker_sorties`."""
    missing_marker_sorties: list[int]
    """Earlier sorties whose end this tablet has missed, and whose markers none has passed on."""
    marker_recovery_id: int | None
    """Set while no marker can be saved until `PUT /api/recoveries/{id}` replaces the holders."""
    changed_cell_count: int
    """The cells of announced changes, on which the list of decks depends."""
    priority_region: PriorityRegion | None
    overruled_regions: list[PriorityRegion]
    """Those that lost to a concurrent write. The next write of the region removes them."""
    is_priority_region_saved: bool
    """A quorum of drones has confirmed the region, or its removal."""
    priority_visit_s: float | None
    """Since when all mapped tiles of the region have been seen, once that follows its mark."""
    priority_seen_tiles: list[int]
    """The region's tiles that have been seen since it was marked."""
    archive: ArchiveProgress | None
    """Null unless the drones' radio time is limited."""
    sorties: list[SortieStart]
    """Those that this tablet has taken part in by `t`, the earliest first."""
    priority_unseen_m2: float
    """The floor of `priority_seen_tiles` that may not have been; see `older_floor`."""
    flight_order: OrderProgress | None
    """As `GET /api/flight-order`."""


@router.get("/layout")
def get_layout(tablet_map: MapDependency, clock: ClockDependency) -> Layout:
    """The tile grid and the floors, which are constant during a mission."""
    return Layout(
        mission_id=tablet_map.mission_id,
        is_live=clock is not None,
        origin=tablet_map.grid.origin,
        tile_shape=tablet_map.grid.shape,
        tile_size_m=tablet_map.grid.tile_size_m,
        entrance=tablet_map.layout.entrance,
        floors=[
            FloorLayout(level_m=floor.level_m, top_m=floor.top_m, layers=list(floor.layers))
            for floor in tablet_map.floors
        ],
        legend=[
            LegendEntry(space=space, name=space.name.lower(), label=label, color=color)
            for space, (label, color) in LEGEND.items()
        ],
        unverified_label=UNVERIFIED_LEGEND[0],
        unverified_color=UNVERIFIED_LEGEND[1],
        stairs_label=STAIRS_LABEL,
        verification_claim=CLAIM,
        silence_timeout_s=tablet_map.layout.silence_timeout_s,
        observation_timeout_s=OBSERVATION_TIMEOUT_S,
        epoch_stride=EPOCH_STRIDE,
        is_exploring=tablet_map.layout.is_exploring,
    )


@router.get("/deleted-markers", tags=["annotations"])
def list_deleted_markers(tablet_map: MapDependency) -> list[DeletedMarker]:
    """For a program that has passed markers on, and may have missed their deletion."""
    return tablet_map.annotations.list_deleted_markers()


@router.get("/status")
def get_status(
    tablet_map: MapDependency,
    snapshot: TileSnapshotDependency,
    clock: ClockDependency,
    flight_order: OrderDependency,
) -> Status:
    """Everything that changes, without tile content. The page polls this."""
    trust = tablet_map.get_trust(snapshot)
    views = [snapshot.views.get(tile) for tile in range(tablet_map.grid.tile_count)]
    status, times = snapshot.status, ObservationTimes(tablet_map.layout, snapshot)
    region = tablet_map.annotations.read_priority_region()
    marker_list = tablet_map.annotations.read_marker_list()
    region_times = times.list_floor_times(region.floor, region.tiles) if region else {}
    seen_times = {n: t for n, t in region_times.items() if region and t and t >= region.t}
    older_floor = times.list_older_floor()
    return Status(
        mission_id=tablet_map.mission_id,
        incident_id=tablet_map.layout.mission_id or tablet_map.mission_id,
        t=snapshot.t,
        is_receiving=clock is not None and clock.is_running(),
        storage_failure=clock.storage_failure if clock else None,
        has_ended=clock is None or clock.has_ended,
        speed=clock.speed if clock else 0,
        history_start_s=tablet_map.archive.get_first_view_time(),
        last_record_s=find_gap_start(snapshot),
        restarted_s=status.restarted_at if status else None,
        is_roster_complete=trust.roster.is_complete,
        tile_versions=[view.version if view else 0 for view in views],
        tile_sequences=[view.sequence if view else 0 for view in views],
        tile_qualities=[view.quality if view else 0 for view in views],
        tile_states=list(trust.states),
        superseded_tiles=[view.tile for view in views if isinstance(view, SupersededView)],
        outdated_tiles=trust.outdated_tiles,
        unverified_tiles=status.unverified_tiles if status else [],
        tile_uncertainties_m=[get_tile_uncertainty(snapshot, tile) for tile in range(len(views))],
        tile_observed_s=list(map(times.get_tile_time, range(len(views)))),
        older_floor=older_floor,
        floor_observed_s=list(map(times.compute_floor_time, tablet_map.floors)),
        unknown_age_floors=[f.index for f in tablet_map.floors if times.has_unknown_age(f)],
        cut_off_tiles=sorted(trust.cut_off_tiles),
        cut_off_floors=list(trust.cut_off_floors),
        stalled_floors=trust.stalled_floors,
        cut_off_since_s=min(trust.cut_off_floors.values(), default=None),
        unheard_floors=trust.unheard_floors,
        can_save=trust.can_save,
        drones=[
            DronePosition.model_validate(drone, from_attributes=True)
            for drone in trust.roster.heard_drones
        ],
        unheard_drones=trust.roster.unheard_names,
        stalled_regions=list_stalled_regions(tablet_map, snapshot),
        withheld_floors=list_shard_floors(
            tablet_map, snapshot, status.withheld_shards if status else ()
        ),
        markers=marker_list.markers,
        uncopied_marker_ids=marker_list.uncopied_ids,
        may_lack_markers=marker_list.may_be_partial or snapshot.may_lack_markers,
        missing_marker_sorties=marker_list.missing_sorties,
        marker_recovery_id=status.marker_recovery_id if status else None,
        changed_cell_count=(
            sum(map(len, snapshot.status.changed_cells.values())) if snapshot.status else 0
        ),
        priority_region=region,
        overruled_regions=tablet_map.annotations.list_overruled_regions(),
        is_priority_region_saved=tablet_map.annotations.is_priority_region_saved(),
        priority_visit_s=min(seen_times.values(), default=None)
        if seen_times == region_times
        else None,
        priority_seen_tiles=list(seen_times),
        flight_order=flight_order,
        archive=ArchiveProgress.model_validate(status.archive, from_attributes=True)
        if status and status.archive
        else None,
        sorties=list_sorties(tablet_map.layout, snapshot.t),
        priority_unseen_m2=sum(
            item.area_m2
            for item in older_floor
            if region and item.tile in seen_times and item.observed_s < region.t
        ),
    )
