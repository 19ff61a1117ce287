"""The scenario file: every key with its default and its range.

Checks that involve several keys are in `validation`. Every number has a finite range, which
also rejects NaN and infinity.
"""

import math
from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta

from tilemesh.protocol.mission import FarReading, NavigationSpec, OdometryKind, RadioSpec
from tilemesh.protocol.site import Site

MAX_DRONE_COUNT: Final = 4000
MAX_TILE_COUNT: Final = 65_536
MAX_DURATION_S: Final = 7 * 86_400
MIN_REPLICA_COUNT: Final = 3
MAX_TABLET_COUNT: Final = 8
MESH_SUFFIXES: Final = (".dae", ".drc", ".glb", ".gltf", ".obj", ".ply", ".stl")
BAG_SUFFIXES: Final = (".bag", ".db3", ".mcap")
RECORDING_TILE_M: Final = 2
"""The default `model.tile_m` of a recording, whose furniture 0.5 m cells do not resolve."""

Seconds = Annotated[float, Meta(ge=0, le=MAX_DURATION_S)]
PositiveSeconds = Annotated[float, Meta(gt=0, le=MAX_DURATION_S)]
Probability = Annotated[float, Meta(ge=0, le=1)]
Coordinate = Annotated[float, Meta(ge=-1e8, le=1e8)]
Point = tuple[Coordinate, Coordinate, Coordinate]
Angle = Annotated[float, Meta(ge=-360, le=360)]
PositiveNumber = Annotated[float, Meta(gt=0, le=1e9)]
CameraIntrinsics = tuple[PositiveNumber, Coordinate, Coordinate, Coordinate]
DroneCount = Annotated[int, Meta(ge=0, le=MAX_DRONE_COUNT)]
ByteCount = Annotated[int, Meta(ge=1, le=2**40)]
SideLength = Annotated[float, Meta(ge=12, le=512)]

FaultKind = Literal[
    "out_of_range", "crash", "destroy", "pause", "wipe", "rollback", "partition", "loss", "collapse"
]
FaultTarget = Literal[
    "hottest_leader", "scouts", "hotspot_scouts", "replicas", "leaders", "drones", "tablet", "all"
]


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A table of the scenario file."""


class BuildingSection(Section, frozen=True):
    kind: Literal["parking", "mesh", "recording", "site"] = "parking"
    search_bounds: tuple[Point, Point] | None = None
    """The box that the nodes search: of a site all of it, and otherwise an extension of the
    building's, which changes no score."""

    # kind = "parking"
    floors: Annotated[int, Meta(ge=1, le=64)] = 12
    width_m: SideLength = 64
    depth_m: SideLength = 64
    floor_height_m: Annotated[float, Meta(ge=1.5, le=6)] = 3
    stairwells: Annotated[int, Meta(ge=1, le=16)] = 2
    collapse: Annotated[float, Meta(ge=0, le=0.8)] = 0.25
    entrances: Annotated[int, Meta(ge=1, le=4)] = 1
    textures: bool = False
    """Per-pixel colour and targets. Off by default, so that a scenario without the key keeps its
    frames; set it to measure `time_to_detailed_s`. See journal/world/decisions/textures.md."""

    # kind = "mesh" or "recording". None: declared by the file, or found from the geometry.
    path: str | tuple[str, ...] | None = None
    scale: PositiveNumber | None = None
    up_axis: Literal["x", "y", "z", "-x", "-y", "-z"] | None = None
    floor_levels_m: Annotated[tuple[Coordinate, ...], Meta(min_length=1)] | None = None
    bounds: tuple[Point, Point] | None = None

    # kind = "mesh" or "site"; a site also takes `floor_levels_m`
    entrance: Point | None = None
    extra_entrances: tuple[Point, ...] = ()

    # kind = "recording"
    intrinsics: CameraIntrinsics | None = None
    color_intrinsics: CameraIntrinsics | None = None
    depth_scale: PositiveNumber | None = None
    time_unit: Literal["s", "ms", "us", "ns"] | None = None
    up_direction: Point | None = None
    camera_mount: tuple[Coordinate, Coordinate, Coordinate, Angle, Angle, Angle] | None = None
    time_offset_s: Annotated[float, Meta(ge=-1e10, le=1e10)] | None = None
    depth_topic: str | tuple[str, ...] | None = None
    color_topic: str | None = None
    camera_info_topic: str | None = None
    pose_topic: str | None = None
    world_frame: str | None = None

    @property
    def entrance_count(self) -> int:
        return self.entrances if self.kind == "parking" else 1 + len(self.extra_entrances)

    @property
    def paths(self) -> tuple[str, ...]:
        return convert_to_tuple(self.path)


def convert_to_tuple(value: str | tuple[str, ...] | None) -> tuple[str, ...]:
    return (value,) if isinstance(value, str) else value or ()


class SwarmSection(Section, frozen=True):
    drones: Annotated[int, Meta(ge=MIN_REPLICA_COUNT + 1, le=MAX_DRONE_COUNT)] = 240
    replicas: Annotated[int, Meta(ge=MIN_REPLICA_COUNT, le=MAX_DRONE_COUNT)] | None = None
    """None: `requested_replica_count`, or more if the mesh needs them to reach every floor."""
    navigation: Literal["planned", "explore"] = "planned"
    speed_m_s: Annotated[float, Meta(ge=0.05, le=20)] = 1.0
    launch_interval_s: Annotated[float, Meta(ge=0, le=600)] = 0.25
    surveyed_radius_m: Annotated[float, Meta(ge=0, le=1e5)] = 0.3
    hotspot_drones: DroneCount | None = None
    """None: `requested_hotspot_count`."""
    hotspot_landings: Annotated[int, Meta(ge=1, le=1024)] = 3
    hotspot_skew: Annotated[float, Meta(ge=0, le=10)] = 1.0
    radius_m: Annotated[float, Meta(ge=0.01, le=1)] = 0.15
    memory_bytes: ByteCount = 2_097_152
    flash_bytes: ByteCount = 67_108_864
    compute_mflop_s: PositiveNumber = 100
    flight_time_s: PositiveSeconds | None = None
    """Time in the air, after which a drone stops moving and sensing. Off by default, so that a
    scenario without the key keeps its meaning; set it to size a swarm of real drones. See
    journal/measurement/decisions/harder-physics.md."""
    radio_time_s: PositiveSeconds | None = None
    """This long after its launch, a drone's chip and radio stop, so the tablets archive the logs
    before. Off by default, since the archive costs air time; set it whenever the drones' disks
    may not come back. See journal/runtime/decisions/incident.md."""

    @property
    def is_exploring(self) -> bool:
        return self.navigation == "explore"

    @property
    def requested_replica_count(self) -> int:
        if self.replicas is not None:
            return self.replicas
        return max(MIN_REPLICA_COUNT, round(self.drones / 5))

    @property
    def requested_hotspot_count(self) -> int:
        if self.hotspot_drones is not None:
            return self.hotspot_drones
        return 0 if self.is_exploring else self.drones * 50 // 240

    def create_navigation_spec(self) -> NavigationSpec:
        return NavigationSpec(
            mode=self.navigation,
            speed_m_s=self.speed_m_s,
            radius_m=self.radius_m,
            launch_interval_s=self.launch_interval_s,
            surveyed_radius_m=self.surveyed_radius_m,
            flight_time_s=self.flight_time_s,
            autopilot_count=self.requested_hotspot_count if self.is_exploring else 0,
        )


class SensorSection(Section, frozen=True):
    width: Annotated[int, Meta(ge=2, le=640)] = 64
    height: Annotated[int, Meta(ge=2, le=480)] = 48
    rate_hz: Annotated[float, Meta(ge=0.01, le=60)] = 2
    range_m: Annotated[float, Meta(ge=0.5, le=50)] = 6
    fov_deg: Annotated[float, Meta(ge=10, le=150)] = 90
    color: bool = True
    thermal: bool = False
    depth_noise: Annotated[float, Meta(ge=0, le=0.5)] = 0.01
    dropout: Probability = 0
    outliers: Probability = 0
    far_reading: FarReading = "free"
    pose_noise_m: Annotated[float, Meta(ge=0, le=5)] = 0.02
    attitude_noise_deg: Annotated[float, Meta(ge=0, le=45)] = 0
    yaw_drift_deg_min: Annotated[float, Meta(ge=0, le=360)] = 0
    pose_drift_m: Annotated[float, Meta(ge=0, le=1)] = 0
    """Sigma per square root of a second of a random walk in each scout's position estimate. Off
    by default, since the figures assume known poses; set it to model odometry without loop
    closure. See journal/measurement/decisions/harder-physics.md."""
    odometry: OdometryKind | None = None
    """What the nodes are told. None: see `Scenario.declared_odometry`."""

    @property
    def has_drift(self) -> bool:
        return bool(self.pose_drift_m or self.yaw_drift_deg_min)

    @property
    def focal_length_pixels(self) -> float:
        # Rounding makes the tangent exactly 1 at 90 degrees.
        return self.width / 2 / round(math.tan(math.radians(self.fov_deg / 2)), 12)


class RadioSection(Section, frozen=True):
    bitrate_kbit_s: Annotated[float, Meta(ge=1, le=1e6)] = 250
    frame_bytes: Annotated[int, Meta(ge=64, le=1400)] = 250
    loss: Annotated[float, Meta(ge=0, lt=1)] = 0.3
    burst_frames: Annotated[float, Meta(ge=1, le=10_000)] = 1
    duplicate: Probability = 0.0
    reorder: Probability = 0.0
    range_m: Annotated[float, Meta(gt=0, le=100_000)] = 40
    slab_penalty_m: Annotated[float, Meta(ge=0, le=100_000)] = 15
    shadowing_m: Annotated[float, Meta(ge=0, le=100_000)] = 0
    model: str = "range"
    wall_penalty_m: Annotated[float, Meta(ge=0, le=100_000)] = 5
    """Applies to the model "walls"."""
    shared_channel: bool = False
    """Frames contend for air time and collide. Off by default, so that a scenario without the key
    keeps one budget per radio; set it to model real radios. See
    journal/measurement/decisions/shared-channel.md."""
    channels: Annotated[int, Meta(ge=1, le=256)] = 1
    """Applies with `shared_channel`."""
    host_interval_ms: Annotated[float, Meta(ge=1, le=100)] = 20
    """How often a node and its transceiver exchange commands, results and received frames."""

    def create_spec(self) -> RadioSpec:
        return RadioSpec(
            bitrate_kbit_s=self.bitrate_kbit_s,
            frame_bytes=self.frame_bytes,
            range_m=self.range_m,
            shared_channel=self.shared_channel,
            channels=self.channels if self.shared_channel else 1,
        )


class MergeSection(Section, frozen=True):
    max_base_age: Annotated[int, Meta(ge=0, le=255)] = 16
    send_redundant: bool = False
    """Scouts also submit evidence that is already mapped. Off by default, since that costs air
    time for no better map; set it to test full radios. See
    journal/model/decisions/merge-rule.md."""
    rule: str = "prior"
    base: Literal["fetched", "blank"] = "fetched"
    """With "blank", scouts train without the tile's values. It saves no bytes and enlarges
    the views; set it only to compare. See journal/model/decisions/merge-rule.md."""


class ModelSection(Section, frozen=True):
    tile_m: Annotated[float, Meta(ge=0.25, le=16)] = 4
    """Horizontal edge of a tile; its height is three quarters of this."""


class ReplicationSection(Section, frozen=True):
    placement: Literal["across_floors", "same_floor"] = "across_floors"
    """With "same_floor", a shard's replicas are near its tiles, but the loss of that floor takes
    all of them and the map is no faster; set it only to compare. See
    journal/replication/decisions/tile-ownership.md."""


class TabletSection(Section, frozen=True):
    entrance: Annotated[int, Meta(ge=0)] = 0
    start_s: Seconds = 0


class SortieSection(Section, frozen=True):
    at_s: Seconds
    drones: Annotated[int, Meta(ge=1, le=MAX_DRONE_COUNT)]
    entrance: Annotated[int, Meta(ge=0)] = 0
    replicas: Annotated[int, Meta(ge=0, le=MAX_DRONE_COUNT)] | None = None
    """0 is for a sortie that only joins an earlier one."""
    placement_error_m: Annotated[float, Meta(ge=0, le=100)] = 0
    placement_error_deg: Annotated[float, Meta(ge=0, le=180)] = 0
    region: tuple[Point, Point] | None = None
    """The lowest and the highest corner of the box to which the sortie is limited."""


class Fault(Section, frozen=True):
    at_s: Seconds = 120
    kind: FaultKind = "crash"
    target: FaultTarget = "hottest_leader"
    count: Annotated[int, Meta(ge=1, le=MAX_DRONE_COUNT + 1)] = 1
    floors: Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(min_length=1)] | None = None
    tablet: Annotated[int, Meta(ge=0)] | None = None
    """With the target "tablet", its number. None draws among those that have started."""
    fill_target: FaultTarget | None = None
    """If fewer than `count` nodes match, draw the rest from this target, on any floor."""
    spread_s: Seconds = 0
    """Each node is hit at its own random time within this span after `at_s`."""
    duration_s: Seconds = 60
    backlog_bytes: ByteCount | None = None
    min_base_age: Annotated[int, Meta(ge=1)] | None = None
    min_radio_use: Probability | None = None
    """The run is invalid unless the scouts' return was this hard; see `DropoutSummary`."""
    rollback_s: Seconds = 30
    one_way: bool = False
    loss: Probability | None = None


class Scenario(Section, frozen=True):
    name: str = "mission"
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 1
    duration_s: PositiveSeconds = 1200
    drain_s: Seconds = 120
    building: BuildingSection = BuildingSection()
    site: Site | None = None
    swarm: SwarmSection = SwarmSection()
    sensor: SensorSection = SensorSection()
    radio: RadioSection = RadioSection()
    merge: MergeSection = MergeSection()
    model: ModelSection = ModelSection()
    replication: ReplicationSection = ReplicationSection()
    faults: tuple[Fault, ...] = ()
    tablets: Annotated[tuple[TabletSection, ...], Meta(max_length=MAX_TABLET_COUNT - 1)] = ()
    """Those after tablet 0."""
    sorties: tuple[SortieSection, ...] = ()
    """Those after the one that `swarm` describes."""

    @property
    def all_tablets(self) -> tuple[TabletSection, ...]:
        """By tablet number."""
        return TabletSection(), *self.tablets

    @property
    def declared_odometry(self) -> OdometryKind:
        """A simulated sensor declares what it configures. A real one is unknown without the key."""
        if self.sensor.odometry:
            return self.sensor.odometry
        if self.building.kind in ("site", "recording"):
            return "unknown"
        return "drifting" if self.sensor.has_drift else "exact"
