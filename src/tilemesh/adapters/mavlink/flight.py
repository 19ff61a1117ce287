"""The `FlightController` on a MAVLink connection.

A thread streams the setpoints and watches the pose, so neither waits for the node's computation.
"""

import contextlib
import hashlib
import logging
import math
import os
import socket
import sys
import threading
import time
from contextlib import ExitStack
from functools import partial
from typing import Any, Final

from pymavlink import mavutil
from pymavlink.dialects.v20 import common as mavlink

from tilemesh.adapters.config import FlightConfig
from tilemesh.adapters.errors import DeviceError
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.mavlink.guidance import SETPOINT_INTERVAL_S, Guidance, Stage
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightState
from tilemesh.protocol.mission import NavigationSpec
from tilemesh.runtime.launch.clock import read_uptime

_READ_BYTES: Final = 65_535
_MAX_READ_COUNT: Final = 256
_NODE_TIMEOUT_S: Final = 30.0
_LANDING_TIMEOUT_S: Final = 3.0
"""How long a closing connection repeats the command to land, until the mode changes."""
_logger = logging.getLogger(__name__)


def _lock_connection(config: FlightConfig) -> socket.socket:
    """Keep any other node of this computer from the autopilot, until the socket is closed.

    The name is in the abstract namespace of unix(7), so it ends with its process.
    """
    name = hashlib.blake2s(f"{config.connection} {config.system_id}".encode()).hexdigest()
    lock_socket = socket.socket(socket.AF_UNIX)
    try:
        lock_socket.bind(f"\0tilemesh-flight-{name}")
    except OSError as error:
        lock_socket.close()
        raise DeviceError(
            f"flight.connection: another node already flies system {config.system_id} on "
            f"{config.connection}; stop it first ({error})"
        ) from error
    return lock_socket


class _Connection:
    """A broken connection loses all messages, so it counts as a silent autopilot.

    No call blocks: what the system has no room for is lost.
    """

    def __init__(self, config: FlightConfig) -> None:
        self._lock_socket = _lock_connection(config)
        try:
            with contextlib.redirect_stdout(sys.stderr):
                self._port = mavutil.mavlink_connection(config.connection, config.baud, retries=0)
        except OSError as error:
            self._lock_socket.close()
            raise DeviceError(
                f"flight.connection: cannot open {config.connection}: {error}"
            ) from error
        self._is_stream = not config.connection.startswith("udp")
        self._read_bytes, self._write_bytes = self._port.recv, self._port.write
        if config.connection.startswith("tcp"):  # pymavlink would print its end at every call.
            self._read_bytes, self._write_bytes = self._port.port.recv, self._port.port.send
        elif self._is_stream:  # pyserial would wait for room, although its port does not block.
            self._write_bytes = partial(os.write, self._port.fd)
        self.protocol = mavlink.MAVLink(
            self, config.system_id, mavlink.MAV_COMP_ID_ONBOARD_COMPUTER
        )
        self.protocol.robust_parsing = True

    def close(self) -> None:
        self._port.close()
        self._lock_socket.close()

    def write(self, data: bytes) -> None:
        with contextlib.suppress(OSError):
            self._write_bytes(data)

    def read_messages(self) -> list[Any]:
        messages: list[Any] = []
        with contextlib.suppress(OSError):
            for _ in range(1 if self._is_stream else _MAX_READ_COUNT):
                if not (data := self._read_bytes(_READ_BYTES)):
                    break
                messages += self.protocol.parse_buffer(data) or ()
        return messages


class MavlinkFlight:
    def __init__(
        self, config: FlightConfig, frame: LocalFrame, navigation: NavigationSpec, stack: ExitStack
    ) -> None:
        """`stack` lands the drone, and closes the connection."""
        self._connection = _Connection(config)
        self._guidance = Guidance(self._connection.protocol, config, frame, navigation)
        self._lock, self._closing_deadline = threading.Lock(), math.inf
        self._idle_s = 0.0
        """Since the node last asked for the flight state."""
        # No daemon, so that it sends the command to land even if `_stop_thread` is interrupted.
        self._thread = threading.Thread(target=self._run_thread, name="mavlink")
        self._thread.start()
        stack.callback(self._stop_thread)

    @property
    def failure(self) -> str | None:
        """Why the drone no longer follows its node."""
        return self._guidance.failure

    @property
    def is_following(self) -> bool:
        """Whether the take-off has ended, and no landing has begun."""
        return self._guidance.stage is Stage.FLYING

    def describe_wait(self) -> str | None:
        """Return None once the autopilot has sent all that a flight needs."""
        with self._lock:
            guidance = self._guidance
            return None if guidance.stage else guidance.describe_silence() or "flight: starting"

    def record_failure(self, failure: str) -> None:
        """Land for good."""
        with self._lock:
            self._guidance.record_failure(failure)

    def get_position(self) -> Vector:
        x, y, z = self._guidance.vehicle.position.tolist()
        return x, y, z

    def get_flight_state(self) -> FlightState:
        with self._lock:
            self._idle_s = 0.0
            return self._guidance.get_flight_state()

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        with self._lock:
            self._guidance.set_waypoint(position, yaw_rad)

    def land(self) -> None:
        with self._lock:
            self._guidance.land()

    def _run_thread(self) -> None:
        with contextlib.closing(self._connection):
            self._run_guidance()

    def _has_closed(self) -> bool:
        guidance = self._guidance
        if self._closing_deadline == math.inf and not threading.main_thread().is_alive():
            self._start_closing()
        is_landing_due = guidance.stage is Stage.LANDING and guidance.vehicle.is_in_control_mode
        return self._closing_deadline < (time.monotonic() if is_landing_due else math.inf)

    def _run_guidance(self) -> None:
        guidance, polled_at, is_reported = self._guidance, read_uptime(), False
        while not self._has_closed():
            time.sleep(max(0.0, polled_at + SETPOINT_INTERVAL_S - read_uptime()))
            if (now := read_uptime()) <= polled_at:
                continue
            try:
                self._run_cycle(now - polled_at)
            except Exception as error:  # Without this thread, the pose would freeze unnoticed.
                self.record_failure(f"flight: the adapter raised {error!r}")
            polled_at = now
            if guidance.failure and not is_reported:
                is_reported = True
                action = "gets no command" if guidance.stage is Stage.RELEASED else "stays down"
                action = "lands" if guidance.stage is Stage.LANDING else action
                _logger.error(
                    "%s. The drone %s; restart its node to fly again.", guidance.failure, action
                )

    def _run_cycle(self, interval_s: float) -> None:
        guidance, messages = self._guidance, self._connection.read_messages()
        with self._lock:
            for message in messages:
                guidance.handle_message(message)
            self._idle_s += SETPOINT_INTERVAL_S
            if self._idle_s > _NODE_TIMEOUT_S and guidance.vehicle.is_airborne:
                guidance.record_failure(f"the node has hung for {_NODE_TIMEOUT_S:g} s")
            guidance.poll(interval_s)

    def _start_closing(self) -> None:
        self.land()
        self._closing_deadline = time.monotonic() + _LANDING_TIMEOUT_S

    def _stop_thread(self) -> None:
        self._start_closing()
        self._thread.join()
