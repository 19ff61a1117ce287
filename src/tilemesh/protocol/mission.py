"""The mission plan: everything that a node knows before launch.

A node's role comes from the roster: `tablet_ids`, `replica_ids` and `scout_ids`.
"""

import bisect
import hashlib
import math
from collections.abc import Container, Iterable, Sequence
from typing import Final, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.briefing import Briefing
from tilemesh.protocol.geometry import TileGrid, Vector
from tilemesh.protocol.site import Site
from tilemesh.protocol.versions import EPOCH_COUNT

PLANNED_LAUNCH_ID: Final = 0
"""Of the one launch that `run`, `simulate` and `node` fly with a plan."""
TABLET_ID: Final = 0
FRAME_OVERHEAD_BYTES: Final = 16
"""Air time that every frame costs in addition to its length."""
MAX_JOINED_COUNT: Final = 2048
"""The scouts that may join one sortie in flight."""
_MIN_SORTIE_EPOCH_COUNT: Final = 32
_MAX_CLOSING_MARGIN_S: Final = 60.0
"""Covers a failover and the repetition of lost requests."""
_CLOSING_MARGIN_FRACTION: Final = 0.25
_REGION_TOLERANCE_M: Final = 1e-6

Role = Literal["tablet", "replica", "scout"]
OdometryKind = Literal["exact", "drifting", "unknown"]
FarReading = Literal["free", "none"]
"""What a ray that ends beyond the sensor's range reads: inf, or 0 like a dropout."""


def get_tablet_name(number: int) -> str:
    return f"tablet-{number}" if number else "tablet"


def is_tablet_name(name: str) -> bool:
    return name.partition("-")[0] == "tablet"


class RadioSpec(msgspec.Struct, frozen=True):
    """The radio's data sheet. Loss rates and actual links are learned from frames only."""

    bitrate_kbit_s: float = 250
    frame_bytes: int = 250
    range_m: float = 40
    """Nominal: the weakest signal that the radio is specified to receive."""
    shared_channel: bool = False
    channels: int = 1

    @property
    def bytes_per_s(self) -> float:
        return self.bitrate_kbit_s * 1000 / 8


class NavigationSpec(msgspec.Struct, frozen=True):
    """Who steers, and the limits of a drone's flight."""

    mode: Literal["planned", "explore"] = "planned"
    speed_m_s: float = 1.0
    radius_m: float = 0.15
    launch_interval_s: float = 0.25
    flight_time_s: float | None = None
    autopilot_count: int = 0
    """In an exploring swarm, the scouts with the highest ids that fly fixed routes instead."""
    has_continuous_poses: bool = True
    """False for a recording, whose consecutive frames may be any distance apart."""
    odometry: OdometryKind = "unknown"
    """As the operator declares it. Only exact odometry gives the map no error radii."""
    surveyed_radius_m: float = 0.3
    """A drone that launches this near the entrance knows its pose. Any other matches the map."""
    far_reading: FarReading = "free"


class Sortie(msgspec.Struct, frozen=True):
    """One launch of drones into a site's map."""

    number: int = 0
    """From 1 on, the site may have a map before this sortie's first write."""
    start_s: float = 0.0
    """When its replicas launch, and its logs begin."""
    drone_offset: int = 0
    """The drones of earlier sorties. Added to an id, it gives the number in a drone's name."""
    first_epoch: int = 0
    """It follows the epochs that earlier sorties may have used, whether or not they did."""
    checkpoint_digest: int = 0
    """The CRC-32 of `manifest`. In a plan of version 5, that of the checkpoint's origins."""
    has_map: bool = False
    """Whether any tablet has surface, against which the drones correct their placement.

    The checkpoint may be blank all the same, and that tablet then restores the map in flight.
    """
    match_positions: tuple[Vector, ...] = ()
    """Where a scout flies that finds no match on its way. With a map, there is at least one."""
    joined_at: float | None = None
    """When its scouts launched, if an earlier sortie was still on, whose logs they wrote to."""
    has_logs: bool = True
    """False for a sortie that has only joined earlier ones."""
    briefing: Briefing = Briefing()
    region: tuple[Vector, Vector] | None = None
    """The lowest and the highest corner of the box to which the sortie is limited."""
    earlier_numbers: tuple[int, ...] = ()
    """Of the earlier sorties that have logs."""
    manifest: bytes = b""
    """What its checkpoint includes; see `replication.checkpoint.manifest`."""
    is_time_estimated: bool = False
    """Its tablet could not measure an outage, so those that lack this plan have another time."""

    @property
    def launch_s(self) -> float:
        """When its first drone is switched on."""
        return self.start_s if self.joined_at is None else self.joined_at


class JoinedSortie(msgspec.Struct, frozen=True):
    """A later sortie whose scouts write to the logs of a plan. Its replicas wait on the ground."""

    sortie: Sortie
    entrance: Vector
    replica_count: int
    drone_count: int

    @property
    def scout_count(self) -> int:
        return self.drone_count - self.replica_count


def compute_closing_margin(radio_time_s: float) -> float:
    """Return how long before its first radio stops a sortie closes its logs."""
    return min(_MAX_CLOSING_MARGIN_S, _CLOSING_MARGIN_FRACTION * radio_time_s)


def count_sortie_epochs(replica_count: int) -> int:
    """Return how many epochs a sortie may use. A recovery takes up to `replica_count`."""
    return max(_MIN_SORTIE_EPOCH_COUNT, 2 * replica_count + 1)


class MissionPlan(msgspec.Struct, frozen=True, kw_only=True):
    """Read-only mission parameters, identical on all nodes."""

    key: bytes
    """Authenticates frames."""
    grid: TileGrid
    floor_levels_m: tuple[float, ...]
    """The z coordinate of each floor's lower boundary plane, ascending."""
    entrance: Vector
    """Where the drones launch."""
    drone_count: int
    replica_count: int
    search_maximum: Vector | None = None
    """The far corner of the box to search, which `grid` covers with whole tiles."""
    site_offset: Vector = (0.0, 0.0, 0.0)
    """Added to a position, it gives the coordinates of a georeferenced site."""
    site_rotation: Vector = (0.0, 0.0, 0.0)
    """A rotation vector. Applied after `site_offset`, it gives the axes of a recording's poses."""
    site: Site | None = None
    radio: RadioSpec = RadioSpec()
    navigation: NavigationSpec = NavigationSpec()
    memory_bytes: int = 2_097_152
    flash_bytes: int = 67_108_864
    compute_mflop_s: float = 100
    max_base_age: int = 16
    send_redundant: bool = False
    merge_rule: str = "prior"
    base: Literal["fetched", "blank"] = "fetched"
    """Whether scouts train from the tile's current values or from its cell evidence alone."""
    placement: Literal["across_floors", "same_floor"] = "across_floors"
    has_floor_shards: bool = True
    """False in a plan of version 2 or earlier, whose disks hold shards that span floors."""
    node_hosts: tuple[int, ...] = ()
    """By node id, the index of the computer that runs it. Empty if each node has its own."""
    model_hash: int | None = None
    """Of the weights that every host must have. Only `tilemesh plan` sets it."""
    duration_s: float | None = None
    """The mission time at which the sensors stop. A node takes it from its scenario."""
    launch_id: int = PLANNED_LAUNCH_ID
    """Tells apart the flights with one `key`. A tablet on the hardware API draws it."""
    radio_time_s: float | None = None
    """This long after its launch, a drone stops. With a limit, the tablets archive the logs."""
    tablet_positions: tuple[Vector, ...] = ()
    """By tablet number. Empty for a single tablet at `entrance`."""
    sortie: Sortie = Sortie()
    joined: tuple[JoinedSortie, ...] = ()
    """Those that had launched when the node got its plan. Their ids follow the tablets'."""
    earlier_plans: tuple["MissionPlan", ...] = ()
    """Of the earlier sorties with logs, whose archives the tablets keep."""

    def get_host(self, node_id: int) -> int:
        """Return a number that is equal for nodes that one computer's failure takes together."""
        return self.node_hosts[node_id] if self.node_hosts else node_id

    @property
    def site_id(self) -> str:
        """Is equal for all launches of this plan, and does not reveal `key`."""
        return hashlib.blake2s(self.key, digest_size=8, person=b"mission").hexdigest()

    @property
    def mission_id(self) -> str:
        """Names the site and the launch. For the planned launch, it is `site_id`."""
        return self.derive_key(b"mission", 8).hex()

    @property
    def frame_key(self) -> bytes:
        """Ids are per sortie, so a node with the plan of another one must accept no frame."""
        key, sortie = self.derive_key(b"tilemesh"), self.sortie
        name = f"{sortie.number} {sortie.start_s:.3f}".encode()
        return hashlib.blake2s(name, key=key).digest() if sortie.number else key

    def derive_key(self, purpose: bytes, size: int = 32) -> bytes:
        """Return a value that only this launch of this site has."""
        salt = self.launch_id.to_bytes(8)
        return hashlib.blake2s(self.key, digest_size=size, salt=salt, person=purpose).digest()

    @property
    def tablet_ids(self) -> Sequence[int]:
        """By tablet number. The ids of further tablets follow those of the drones."""
        if len(self.tablet_positions) < 2:
            return (TABLET_ID,)
        return TABLET_ID, *range(self.own_drone_ids.stop, self._first_joined_id)

    @property
    def node_ids(self) -> range:
        return range(self._joined_ids.stop)

    @property
    def id_limit(self) -> int:
        """No node of this mesh has this id or a higher one, whichever sorties join it."""
        return self._first_joined_id + MAX_JOINED_COUNT * (self.navigation.mode == "explore")

    @property
    def own_drone_ids(self) -> range:
        return range(1, self.drone_count + 1)

    @property
    def _first_joined_id(self) -> int:
        return len(self.own_drone_ids) + max(1, len(self.tablet_positions))

    @property
    def _joined_ids(self) -> range:
        first_id = self._first_joined_id
        return range(first_id, first_id + sum(item.scout_count for item in self.joined))

    @property
    def drone_ids(self) -> Sequence[int]:
        return (*self.own_drone_ids, *self._joined_ids) if self.joined else self.own_drone_ids

    @property
    def replica_ids(self) -> Sequence[int]:
        return range(1, self.replica_count + 1)

    @property
    def scout_ids(self) -> Sequence[int]:
        return self.drone_ids[self.replica_count :]

    @property
    def possible_scout_ids(self) -> Container[int]:
        """They include the scouts that join after the node has got its plan."""
        ids = range(self.replica_count + 1, self.id_limit)
        further_tablet_ids = range(self.own_drone_ids.stop, self._first_joined_id)
        return _RangeWithGap(ids, further_tablet_ids) if further_tablet_ids else ids

    def locate_node(self, node_id: int) -> tuple[JoinedSortie | None, int]:
        """Return the joined sortie that a node is of, if any, and its id in its own sortie."""
        index = node_id - self._first_joined_id
        for item in self.joined:
            if 0 <= index < item.scout_count:
                return item, item.replica_count + 1 + index
            index -= item.scout_count
        return None, node_id

    def select_launched(self, t: float) -> "MissionPlan":
        """Return the plan without the sorties that launch after `t`."""
        joined = tuple(item for item in self.joined if item.sortie.launch_s <= t)
        return self if joined == self.joined else msgspec.structs.replace(self, joined=joined)

    def get_role(self, node_id: int) -> Role:
        if node_id in self.tablet_ids:
            return "tablet"
        return "replica" if node_id in self.replica_ids else "scout"

    def get_launch_time_s(self, node_id: int) -> float:
        """Drones launch in the order of the roster, the replicas first. Tablets are on."""
        sortie, delay_s = self._find_launch(node_id)
        return delay_s + (sortie.launch_s if self.get_role(node_id) == "scout" else sortie.start_s)

    def get_radio_end_s(self, node_id: int) -> float:
        """Return when the drone's chip and radio stop; infinite without a limit."""
        sortie, delay_s = self._find_launch(node_id)
        return sortie.launch_s + delay_s + (self.radio_time_s or math.inf)

    def _find_launch(self, node_id: int) -> tuple[Sortie, float]:
        """Return the node's sortie, and the time from the first drone's launch to its own."""
        joined, own_id = self.locate_node(node_id)
        if joined:
            return joined.sortie, (own_id - 1) * self.navigation.launch_interval_s
        drone_ids = *self.replica_ids, *self.scout_ids
        index = 0 if node_id in self.tablet_ids else drone_ids.index(node_id)
        return self.sortie, index * self.navigation.launch_interval_s

    @property
    def radio_end_s(self) -> float:
        """When the first drone stops."""
        return self.sortie.launch_s + (self.radio_time_s or math.inf)

    @property
    def epoch_limit(self) -> int:
        """The first epoch that a later sortie may use, which needs a limited radio time."""
        if self.radio_time_s is None:
            return EPOCH_COUNT
        return self.sortie.first_epoch + count_sortie_epochs(self.replica_count)

    def list_sorties(self) -> Sequence["MissionPlan"]:
        """Return the plan of each sortie that this one covers; see `site_plan`."""
        return (self,)

    def list_logged_sorties(self) -> list["MissionPlan"]:
        """Return the plans of those with logs of their own, each with the ones that joined it."""
        return add_joined_sorties(self.list_sorties())

    def get_node_name(self, node_id: int) -> str:
        if node_id in self.tablet_ids:
            return get_tablet_name(self.tablet_ids.index(node_id))
        return f"{self.get_role(node_id)}-{self.get_drone_number(node_id):03d}"

    def get_drone_number(self, node_id: int) -> int:
        """Return the number in a drone's name, which no other drone of the site has."""
        joined, own_id = self.locate_node(node_id)
        return (joined.sortie if joined else self.sortie).drone_offset + own_id

    def list_names(self, node_ids: Iterable[int]) -> list[str]:
        return list(map(self.get_node_name, node_ids))

    def get_start_position(self, node_id: int) -> Vector:
        """Return where a tablet stands, or where a drone launches."""
        if self.tablet_positions and node_id in self.tablet_ids:
            return self.tablet_positions[self.tablet_ids.index(node_id)]
        joined, _ = self.locate_node(node_id)
        return joined.entrance if joined else self.entrance

    def mark_region_tiles(self) -> NDArray[np.bool_]:
        """Return, by tile, whether it overlaps the sortie's region. Without one, all do."""
        if self.sortie.region is None:
            return np.ones(self.grid.tile_count, np.bool_)
        (low, high), centers = self.sortie.region, self.grid.compute_tile_centers()
        half_m = np.divide(self.grid.tile_size_m, 2) - _REGION_TOLERANCE_M
        return np.asarray(((centers + half_m > low) & (centers - half_m < high)).all(axis=1))

    def get_floor(self, z: float) -> int:
        return max(0, bisect.bisect_right(self.floor_levels_m, z) - 1)


def add_joined_sorties(plans: Sequence[MissionPlan]) -> list[MissionPlan]:
    """Return those of a site's `plans` that have logs, each with the sorties that join it."""
    hosts = [plan for plan in plans if plan.sortie.has_logs]
    next_starts_s = *(host.sortie.start_s for host in hosts[1:]), math.inf
    results = list[MissionPlan]()
    for host, next_start_s in zip(hosts, next_starts_s, strict=True):
        joined = tuple(
            _create_joined_sortie(host, plan)
            for plan in plans
            if plan.sortie.number > host.sortie.number and plan.sortie.launch_s < next_start_s
        )
        earlier_plans = list_earlier_plans(results[-1]) if results else ()
        results.append(msgspec.structs.replace(host, joined=joined, earlier_plans=earlier_plans))
    return results


def list_earlier_plans(previous: MissionPlan) -> tuple[MissionPlan, ...]:
    """Return the `earlier_plans` of the sortie whose logs follow those of `previous`."""
    sortie = msgspec.structs.replace(previous.sortie, briefing=Briefing())
    plan = msgspec.structs.replace(previous, sortie=sortie, joined=(), earlier_plans=())
    return *previous.earlier_plans, plan


def _create_joined_sortie(host: MissionPlan, plan: MissionPlan) -> JoinedSortie:
    """Its scouts match their poses with the map, which begins at the earlier entrances."""
    own, positions = (
        plan.sortie,
        tuple(dict.fromkeys((host.entrance, host.get_start_position(TABLET_ID)))),
    )
    sortie = Sortie(own.number, own.launch_s, own.drone_offset, joined_at=own.launch_s)
    sortie = msgspec.structs.replace(sortie, has_map=True, match_positions=positions)
    return JoinedSortie(sortie, plan.entrance, plan.replica_count, plan.drone_count)


class _RangeWithGap(Container[int]):
    def __init__(self, ids: range, gap: range) -> None:
        self._ids, self._gap = ids, gap

    def __contains__(self, node_id: object) -> bool:
        return node_id in self._ids and node_id not in self._gap
