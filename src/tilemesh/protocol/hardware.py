"""The interfaces between flight software and a driver, where real hardware would attach.

Node code is sans-IO. A driver calls one `Node` method at a time and passes the node's clock
as `now`, in mission seconds. The driver keeps it on the launch's time. A skew would misorder
evidence, but no promise of replication depends on it.
"""

import math
import random
import sqlite3
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, Final, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.radio import Send, SendReport
from tilemesh.protocol.radio import TrafficClass as TrafficClass

MAX_YAW_RATE_RAD_S: Final = math.pi


class Detection(NamedTuple):
    """A person that a driver's own detector has found in a frame."""

    box: tuple[float, float, float, float]
    """Left, top, right and bottom, as shares of the depth image's width and height."""
    confidence: float
    """From 0 to 1."""


@dataclass(frozen=True, slots=True)
class SensorFrame:
    """One posed colour and depth image. Camera axes are x right, y down, z forward."""

    depth: NDArray[np.float32]
    """(height, width) metres along the optical axis. 0: no reading; inf: free up to `range_m`."""
    color: NDArray[np.uint8]
    """(height, width, 3) RGB."""
    position: NDArray[np.float64]
    """(3,) estimated camera position in world coordinates."""
    rotation: NDArray[np.float64]
    """(3, 3) camera-to-world rotation."""
    intrinsics: tuple[float, float, float, float]
    """fx, fy, cx, cy. Pixel (row, column) looks along ((column - cx) / fx, (row - cy) / fy, 1)."""
    range_m: float
    """Maximum Euclidean length of a ray."""
    thermal: NDArray[np.float32] | None = None
    """(rows, columns) degrees Celsius, of any size, with the view of `depth`. NaN: no reading."""
    detections: tuple[Detection, ...] | None = None
    """None if the driver ran no detector of its own on this frame."""


class FlightPhase(IntEnum):
    WAITING = 0
    """At the entrance, until the drone's launch time."""
    FLYING = 1
    """The only phase with sensor frames, and the only one that uses flight time."""
    LANDED = 2
    EXHAUSTED = 3
    DESTROYED = 4
    """By a collision. No node runs in this phase."""


class FlightState(NamedTuple):
    phase: FlightPhase
    yaw_rad: float
    """Estimated. It turns from +x towards +y."""
    remaining_s: float
    """Flight time; infinite without a limit."""
    has_autopilot: bool
    """Whether an autopilot steers, so that the node's flight commands have no effect."""


class File(Protocol):
    """A file that shares a disk's flash, and is empty while it is missing.

    Every method raises `sqlite3.Error` if it fails.
    """

    def measure_size(self) -> int: ...

    def read(self, offset: int, size: int) -> bytes: ...

    def write(self, offset: int, data: bytes) -> None:
        """A crash may keep any part of the writes since the last `sync`."""

    def truncate(self, size: int) -> None: ...

    def sync(self) -> None: ...


FileOpener = Callable[[str], File]


class Disk(Protocol):
    """A node's SQLite database. Statements join one open transaction until `sync`."""

    @property
    def database(self) -> sqlite3.Connection:
        """The connection. Callers never commit it, and never use `executescript`.

        Raises `sqlite3.Error` while the file cannot be opened.
        """

    def pop_recovery_request(self) -> bytes:
        """Take what `tilemesh recover` has left beside the database; empty if there is nothing."""

    @property
    def flash_bytes(self) -> int | None:
        """The limit of all files together, if there is one."""

    @property
    def redo_file(self) -> File:
        """A replica's redo log."""

    def open_file(self, name: str) -> File:
        """Return an archive or a checkpoint, which are beside the database."""

    def sync(self) -> None:
        """Commit and fsync. A crash discards all writes since the last `sync`.

        Raises `sqlite3.Error` if the disk is full or damaged.
        """

    def quarantine(self) -> None:
        """Keep the synced database under another name, and make `database` a new, empty one."""

    def open_quarantined(self, first_page: bytes) -> sqlite3.Connection | None:
        """Write `first_page` over that of the last quarantined database, if any, and open it."""

    def quarantine_redo_file(self) -> None:
        """Keep the content of `redo_file` under another name."""

    @property
    def quarantined_bytes(self) -> int:
        """The flash that quarantined files use."""

    def delete_quarantined(self) -> None: ...


class Platform(Protocol):
    """The services that a driver provides to one boot of one node."""

    @property
    def disk(self) -> Disk:
        """Available on replicas and the tablet."""

    @property
    def random(self) -> random.Random:
        """The node's only source of randomness."""

    @property
    def boot_id(self) -> int:
        """A random 32-bit integer that changes at each start."""

    @property
    def is_launch_boot(self) -> bool:
        """Whether this boot has no predecessor in its launch.

        That holds for a tablet that has started the launch, and for a simulated drone until its
        own launch time. A real drone cannot tell.
        """

    @property
    def follows_unmeasured_outage(self) -> bool:
        """Whether no clock of the launch kept running before this boot, so time may be missing."""

    @property
    def waited_s(self) -> float:
        """How long the driver, and so its odometry, had been running before this boot."""

    def get_position(self) -> Vector:
        """Return the estimated position, in the coordinates of the node's sensor frames."""

    def get_flight_state(self) -> FlightState: ...

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        """Fly straight to an estimated pose and hover there, after a vertical take-off if landed.

        A flight command replaces the previous one once the call's operations are done. It stays
        in force while the node is down.
        """

    def land(self) -> None:
        """Descend vertically to the surface below."""

    def tune_radio(self, channel: int) -> None:
        """Queue a `radio.Tune` command."""

    def reset_radio_peer(self, peer: int, is_accepted: bool) -> None:
        """Queue a `radio.ResetPeer` command."""

    def charge_operations(self, operation_count: int) -> None:
        """Account for computation. The driver calls the node again only after its duration."""

    def record_event(self, event: str, tile: int, **fields: Any) -> None:
        """Append a record to the client history; the driver adds `t`, `node` and `boot`."""


class Node(Protocol):
    """One boot of a scout, a replica or the tablet.

    After any `handle_*` call, and at `get_deadline()`, the driver calls `poll`. It then calls
    `pop_transmission` while the transceiver can accept a frame, until that returns None.
    """

    def handle_radio_frame(self, now: float, frame: bytes, distance_m: float, age_s: float) -> None:
        """Handle a frame that ended `age_s` ago.

        `distance_m` is its signal strength, as a noisy radio distance that can be negative.
        """

    def handle_send_report(self, now: float, report: SendReport) -> None: ...

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None: ...

    def poll(self, now: float) -> None:
        """Run the work that is due at `now`."""

    def pop_transmission(self, now: float) -> Send | None: ...

    def get_deadline(self) -> float:
        """Return when `poll` is next due."""

    def get_memory_bytes(self) -> int:
        """Return the bytes that count against the memory limit, in constant time."""

    def get_status(self) -> Mapping[str, Any]:
        """Return JSON-serializable counters for telemetry."""
