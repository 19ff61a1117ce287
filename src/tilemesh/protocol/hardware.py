"""The interfaces between flight software and a driver, where real hardware would attach.

Node code is sans-IO. A driver calls one `Node` method at a time and passes the node's clock
as `now`, in mission seconds. Clocks may be skewed; no promise depends on them.
"""

import math
import random
import sqlite3
from collections.abc import Mapping
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, Final, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector

TURNAROUND_S: Final = 0.0002
"""On the shared channel, the time of a retune, and of the turn from listening to sending."""
MAX_YAW_RATE_RAD_S: Final = math.pi
BROADCAST: Final[tuple[int, ...]] = (-1,)
"""As `Transmission.recipients`, addresses every node in range."""


class TrafficClass(IntEnum):
    """Scheduling classes of the mesh, also used to attribute air time."""

    CONTROL = 0
    REPLICATION = 1
    FEED = 2
    DELTA = 3
    BASE = 4
    BACKLOG = 5
    CATCH_UP = 6
    APPEARANCE = 7
    """Uses only air time that the other classes leave idle."""


ClassBytes = tuple[tuple[TrafficClass, int], ...]


class Backoff(NamedTuple):
    """Makes the transceiver send only if it senses no sender in range on the channel.

    Attempt `i` waits `delay_s` plus a uniform draw up to `windows_s[i]`, and then senses. After a
    busy attempt, the next wait begins when the sensed frames end. The radio listens meanwhile.
    """

    windows_s: tuple[float, ...]
    delay_s: float = 0.0
    aborts_on_receive: bool = False
    """Whether a received frame that names this node cancels the transmission."""


class Transmission(NamedTuple):
    """One frame. On the shared channel an empty one is not sent, so it only senses the carrier."""

    recipients: tuple[int, ...]
    frame: bytes
    class_bytes: ClassBytes = ()
    """Message bytes in `frame` by class; the remainder is link overhead."""
    channel: int | None = None
    """The radio is tuned to it from the backoff to the frame's end. None: the listening channel."""
    backoff: Backoff | None = None
    """None sends without sensing. It has no effect without the shared channel."""


class SendResult(IntEnum):
    PENDING = 0
    SENT = 1
    BUSY = 2
    """Every attempt of the backoff sensed a carrier."""
    ABORTED = 3
    """See `Backoff.aborts_on_receive`."""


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


class Disk(Protocol):
    """A node's SQLite database. Statements join one open transaction until `sync`."""

    @property
    def database(self) -> sqlite3.Connection:
        """The connection. Callers never commit it, and never use `executescript`."""

    def sync(self) -> None:
        """Commit and fsync. A crash discards all writes since the last `sync`.

        Raises `sqlite3.Error` if the disk is full or damaged.
        """

    def quarantine(self) -> None:
        """Keep the synced database under another name, and make `database` a new, empty one."""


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

    def tune_radio(self, channel: int, overhears: bool = False) -> None:
        """Set the listening channel, from the end of a pending transmission on. It is 0 at boot.

        With `overhears`, the node also gets the frames that name only other nodes. Neither has
        an effect without the shared channel.
        """

    def get_send_result(self) -> SendResult:
        """Return the result of the latest transmission."""

    def charge_operations(self, operation_count: int) -> None:
        """Account for computation. The driver calls the node again only after its duration."""

    def record_event(self, event: str, tile: int, **fields: Any) -> None:
        """Append a record to the client history; the driver adds `t`, `node` and `boot`."""


class Node(Protocol):
    """One boot of a scout, a replica or the tablet.

    After any `handle_*` call, and at `get_deadline()`, the driver calls `poll`. It then calls
    `pop_transmission` whenever the radio can accept a frame, until that returns None.
    """

    def handle_radio_frame(self, now: float, frame: bytes, distance_m: float, age_s: float) -> None:
        """Handle a frame that ended `age_s` ago.

        `distance_m` is its signal strength, as a noisy radio distance that can be negative.
        """

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None: ...

    def poll(self, now: float) -> None:
        """Run the work that is due at `now`."""

    def pop_transmission(self, now: float) -> Transmission | None: ...

    def get_deadline(self) -> float:
        """Return when `poll` is next due. The driver ignores it during a transmission."""

    def get_memory_bytes(self) -> int:
        """Return the bytes that count against the memory limit, in constant time."""

    def get_status(self) -> Mapping[str, Any]:
        """Return JSON-serializable counters for telemetry."""
