"""The four devices of a drone, as the driver loop sees them.

The simulator, the shipped adapters and a user's own driver implement these. Their method names
differ, so one object may be several devices. Positions are estimates, in the mission's metres with
z up. No method but `exchange_radio` may wait.
"""

from typing import NamedTuple, Protocol

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightState, SensorFrame
from tilemesh.protocol.radio import RadioCommand, RadioEvent


class Clock(Protocol):
    def get_time(self) -> float:
        """Return seconds. Only a tablet's first launch takes the value, as its mission time."""


class Sensor(Protocol):
    def read_sensor(self) -> SensorFrame | None:
        """Return the newest frame, or None if there has been none since the last call."""


class FlightController(Protocol):
    def get_position(self) -> Vector: ...

    def get_flight_state(self) -> FlightState: ...

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        """Start to fly straight to a pose and hover there, after a vertical take-off if landed."""

    def land(self) -> None:
        """Start to descend vertically."""


class Radio(Protocol):
    def exchange_radio(self, commands: list[RadioCommand]) -> list[RadioEvent]:
        """Give `commands` to the transceiver at its next exchange, and return its events."""


class Devices(NamedTuple):
    """A tablet has neither a sensor nor a flight controller."""

    clock: Clock
    radio: Radio
    sensor: Sensor | None = None
    flight: FlightController | None = None
