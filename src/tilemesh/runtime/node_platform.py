"""The `Platform` that both drivers give to one boot of one node."""

import random
from collections.abc import Callable
from functools import partial
from typing import Any, Final

import msgspec

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import Disk, FlightPhase, FlightState
from tilemesh.protocol.radio import RadioCommand, ResetPeer, Tune
from tilemesh.world.motion.drone import Drone

_MAX_COORDINATE: Final = 1e9
_GROUND_STATE: Final = FlightState(FlightPhase.LANDED, 0.0, 0.0, has_autopilot=True)


class NodePlatform:
    """Collects what a node call did. The host reads and resets the public lists and counts."""

    def __init__(
        self,
        name: str,
        seed: str,
        disk: Disk | None,
        carrier: Drone | Vector,
        operation_time_s: float,
        mission_id: str = "",
    ) -> None:
        """`carrier` is the node's drone, or the position of a node that has none."""
        self.random = random.Random(seed)
        self.boot_id = self.random.getrandbits(32)
        self.is_launch_boot, self.waited_s = False, 0.0
        self.now = 0.0
        """The mission time at which the current call started."""
        self.operation_count = 0
        """Operations charged during the current call."""
        self.records: list[bytes] = []
        """History records that the node has made but that are not yet visible."""
        self.radio_commands: list[RadioCommand] = []
        self.flight_command: Callable[[float], None] | None = None
        """Applies the latest `set_waypoint` or `land` at a mission time."""
        self._name, self._mission_id = name, mission_id
        self._disk = disk
        self._carrier = carrier
        self._operation_time_s = operation_time_s

    @property
    def disk(self) -> Disk:
        if self._disk is None:
            raise RuntimeError(f"{self._name} has no disk: scouts keep their data in memory")
        return self._disk

    def has_output(self) -> bool:
        return bool(
            self.operation_count or self.records or self.radio_commands or self.flight_command
        )

    def get_position(self) -> Vector:
        carrier = self._carrier
        return carrier.estimate_position(self.now) if isinstance(carrier, Drone) else carrier

    def get_flight_state(self) -> FlightState:
        carrier = self._carrier
        return carrier.get_flight_state(self.now) if isinstance(carrier, Drone) else _GROUND_STATE

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        x, y, z = map(float, position)
        if not all(abs(value) < _MAX_COORDINATE for value in (x, y, z, yaw_rad)):
            raise ValueError(f"position {position} or yaw_rad {yaw_rad} is out of range")
        if isinstance(self._carrier, Drone):
            set_waypoint = self._carrier.set_waypoint
            self.flight_command = partial(set_waypoint, position=(x, y, z), yaw_rad=yaw_rad)

    def land(self) -> None:
        if isinstance(self._carrier, Drone):
            self.flight_command = self._carrier.land

    def tune_radio(self, channel: int) -> None:
        self.radio_commands.append(Tune(channel))

    def reset_radio_peer(self, peer: int, is_accepted: bool) -> None:
        self.radio_commands.append(ResetPeer(peer, is_accepted))

    def charge_operations(self, operation_count: int) -> None:
        if operation_count < 0:
            raise ValueError(f"operation_count is {operation_count}; it must not be negative")
        self.operation_count += int(operation_count)

    def record_event(self, event: str, tile: int, **fields: Any) -> None:
        t = round(self.now + self.operation_count * self._operation_time_s, 6)
        header = {"t": t, "node": self._name, "boot": self.boot_id, "event": event, "tile": tile}
        self.records.append(msgspec.json.encode(header | fields | {"mission": self._mission_id}))
