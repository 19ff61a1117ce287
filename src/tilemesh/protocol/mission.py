"""The mission plan: everything that a node knows before launch.

A node's role comes from the roster: `tablet_ids`, `replica_ids` and `scout_ids`.
"""

import bisect
import hashlib
import math
from collections.abc import Iterable, Sequence
from typing import Final, Literal

import msgspec

from tilemesh.protocol.geometry import TileGrid, Vector
from tilemesh.protocol.site import Site
from tilemesh.protocol.versions import EPOCH_COUNT

PLANNED_LAUNCH_ID: Final = 0
"""Of the one launch that `run`, `simulate` and `node` fly with a plan."""
TABLET_ID: Final = 0
FRAME_OVERHEAD_BYTES: Final = 16
"""Air time that every frame costs in addition to its length."""
_MIN_SORTIE_EPOCH_COUNT: Final = 32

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
    drone_offset: int = 0
    """The drones of earlier sorties. Added to an id, it gives the number in a drone's name."""
    first_epoch: int = 0
    """It follows the epochs that earlier sorties may have used, whether or not they did."""
    checkpoint_digest: int = 0
    has_map: bool = False
    """Whether any tablet has surface, against which the drones correct their placement.

    The checkpoint may be blank all the same, and that tablet then restores the map in flight.
    """
    match_positions: tuple[Vector, ...] = ()
    """Where a scout flies that finds no match on its way. With a map, there is at least one."""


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

    def derive_key(self, purpose: bytes, size: int = 32) -> bytes:
        """Return a value that only this launch of this site has."""
        salt = self.launch_id.to_bytes(8)
        return hashlib.blake2s(self.key, digest_size=size, salt=salt, person=purpose).digest()

    @property
    def tablet_ids(self) -> Sequence[int]:
        """By tablet number. The ids of further tablets follow those of the drones."""
        if len(self.tablet_positions) < 2:
            return (TABLET_ID,)
        return TABLET_ID, *self.node_ids[self.drone_ids.stop :]

    @property
    def node_ids(self) -> range:
        return range(len(self.drone_ids) + max(1, len(self.tablet_positions)))

    @property
    def drone_ids(self) -> range:
        return range(1, self.drone_count + 1)

    @property
    def replica_ids(self) -> Sequence[int]:
        return range(1, self.replica_count + 1)

    @property
    def scout_ids(self) -> Sequence[int]:
        return range(self.replica_count + 1, self.drone_count + 1)

    def get_role(self, node_id: int) -> Role:
        if node_id in self.tablet_ids:
            return "tablet"
        return "replica" if node_id in self.replica_ids else "scout"

    def get_launch_time_s(self, node_id: int) -> float:
        """Drones launch in the order of the roster, the replicas first. Tablets are on."""
        drone_ids = *self.replica_ids, *self.scout_ids
        index = 0 if node_id in self.tablet_ids else drone_ids.index(node_id)
        return self.sortie.start_s + index * self.navigation.launch_interval_s

    def get_radio_end_s(self, node_id: int) -> float:
        """Return when the drone's chip and radio stop; infinite without a limit."""
        return self.get_launch_time_s(node_id) + (self.radio_time_s or math.inf)

    @property
    def radio_end_s(self) -> float:
        """When the first drone stops."""
        return self.sortie.start_s + (self.radio_time_s or math.inf)

    @property
    def epoch_limit(self) -> int:
        """The first epoch that a later sortie may use, which needs a limited radio time."""
        if self.radio_time_s is None:
            return EPOCH_COUNT
        return self.sortie.first_epoch + count_sortie_epochs(self.replica_count)

    def list_sorties(self) -> Sequence["MissionPlan"]:
        """Return the plan of each sortie that this one covers; see `site_plan`."""
        return (self,)

    def get_node_name(self, node_id: int) -> str:
        if node_id in self.tablet_ids:
            return get_tablet_name(self.tablet_ids.index(node_id))
        return f"{self.get_role(node_id)}-{self.sortie.drone_offset + node_id:03d}"

    def list_names(self, node_ids: Iterable[int]) -> list[str]:
        return list(map(self.get_node_name, node_ids))

    def get_start_position(self, node_id: int) -> Vector:
        """Return where a tablet stands, or where a drone launches."""
        if self.tablet_positions and node_id in self.tablet_ids:
            return self.tablet_positions[self.tablet_ids.index(node_id)]
        return self.entrance

    def get_floor(self, z: float) -> int:
        return max(0, bisect.bisect_right(self.floor_levels_m, z) - 1)
