"""The `Platform` that the driver loop gives to one boot of one node."""

import random
from collections.abc import Callable
from functools import partial
from typing import Any, Final

import msgspec

from tilemesh.protocol.devices import FlightController
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import Disk, FlightPhase, FlightState
from tilemesh.protocol.radio import RadioCommand, ResetPeer, Tune

_MAX_COORDINATE: Final = 1e9
_GROUND_STATE: Final = FlightState(FlightPhase.LANDED, 0.0, 0.0, has_autopilot=True)


class _FixedPosition:
    """The flight controller of a node without a drone."""

    def __init__(self, position: Vector) -> None:
        self._position = position

    def get_position(self) -> Vector:
        return self._position

    def get_flight_state(self) -> FlightState:
        return _GROUND_STATE

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        pass

    def land(self) -> None:
        pass


class NodePlatform:
    """Collects what a node call did. The loop reads and resets the public lists and counts.

    It is also the `Clock` of the mission time.
    """

    def __init__(
        self,
        name: str,
        seed: str,
        disk: Disk | None,
        position: Vector,
        operation_time_s: float,
        mission_id: str = "",
    ) -> None:
        """The node stays at `position` until `flight` is set."""
        self.flight: FlightController = _FixedPosition(position)
        self.random = random.Random(seed)
        self.boot_id = self.random.getrandbits(32)
        self.is_launch_boot, self.waited_s = False, 0.0
        self.follows_unmeasured_outage = False
        self.now = 0.0
        """The mission time at which the current call started."""
        self.operation_count = 0
        """Operations charged during the current call."""
        self.records: list[bytes] = []
        """History records that the node has made but that are not yet visible."""
        self.radio_commands: list[RadioCommand] = []
        self.flight_command: Callable[[], None] | None = None
        """Applies the latest `set_waypoint` or `land`."""
        self._name, self._mission_id = name, mission_id
        self._disk = disk
        self.operation_time_s = operation_time_s

    @property
    def disk(self) -> Disk:
        if self._disk is None:
            raise RuntimeError(f"{self._name} has no disk: scouts keep their data in memory")
        return self._disk

    def has_output(self) -> bool:
        return bool(
            self.operation_count or self.records or self.radio_commands or self.flight_command
        )

    def get_time(self) -> float:
        return self.now

    def get_position(self) -> Vector:
        return self.flight.get_position()

    def get_flight_state(self) -> FlightState:
        return self.flight.get_flight_state()

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        x, y, z = map(float, position)
        if not all(abs(value) < _MAX_COORDINATE for value in (x, y, z, yaw_rad)):
            raise ValueError(f"position {position} or yaw_rad {yaw_rad} is out of range")
        self.flight_command = partial(self.flight.set_waypoint, (x, y, z), yaw_rad)

    def land(self) -> None:
        self.flight_command = self.flight.land

    def tune_radio(self, channel: int) -> None:
        self.radio_commands.append(Tune(channel))

    def reset_radio_peer(self, peer: int, is_accepted: bool) -> None:
        self.radio_commands.append(ResetPeer(peer, is_accepted))

    def charge_operations(self, operation_count: int) -> None:
        if operation_count < 0:
            raise ValueError(f"operation_count is {operation_count}; it must not be negative")
        self.operation_count += int(operation_count)

    def record_event(self, event: str, tile: int, **fields: Any) -> None:
        t = round(self.now + self.operation_count * self.operation_time_s, 6)
        header = {"t": t, "node": self._name, "boot": self.boot_id, "event": event, "tile": tile}
        self.records.append(msgspec.json.encode(header | fields | {"mission": self._mission_id}))
