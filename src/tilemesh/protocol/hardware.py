"""The interfaces between flight software and a driver, where real hardware would attach.

Node code is sans-IO. A driver calls one `Node` method at a time and passes the node's clock
as `now`, in mission seconds. Clocks may be skewed; no promise depends on them.
"""

import random
import sqlite3
from collections.abc import Mapping
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector


class TrafficClass(IntEnum):
    """Scheduling classes of the mesh, also used to attribute air time."""

    CONTROL = 0
    REPLICATION = 1
    FEED = 2
    DELTA = 3
    BASE = 4
    BACKLOG = 5
    CATCH_UP = 6


class Transmission(NamedTuple):
    """One frame. Its air time is charged to the sender and to every recipient in range."""

    recipients: tuple[int, ...]
    frame: bytes
    class_bytes: tuple[tuple[TrafficClass, int], ...] = ()
    """Message bytes in `frame` by class; the remainder is link overhead."""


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

    def get_position(self) -> Vector: ...

    def charge_operations(self, operation_count: int) -> None:
        """Account for computation. The driver calls the node again only after its duration."""

    def record_event(self, event: str, tile: int, **fields: Any) -> None:
        """Append a record to the client history; the driver adds `t`, `node` and `boot`."""


class Node(Protocol):
    """One boot of a scout, a replica or the tablet.

    After any `handle_*` call, and at `get_deadline()`, the driver calls `poll`. It then calls
    `pop_transmission` whenever the radio can accept a frame, until that returns None.
    """

    def handle_radio_frame(self, now: float, frame: bytes) -> None: ...

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None: ...

    def poll(self, now: float) -> None:
        """Run the work that is due at `now`."""

    def pop_transmission(self, now: float) -> Transmission | None: ...

    def get_deadline(self) -> float:
        """Return when `poll` is next due. The driver ignores it while a frame is being sent."""

    def get_memory_bytes(self) -> int:
        """Return the bytes that count against the memory limit, in constant time."""

    def get_status(self) -> Mapping[str, Any]:
        """Return JSON-serializable counters for telemetry."""
