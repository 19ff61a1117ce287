"""A driver's sensor and flight controller, with their readings checked and their poses logged.

Both are read once, just before the clock, and the node sees those readings for a whole cycle, as in
the simulator. A position from after a stall within the cycle would look like a jump.
"""

from tilemesh.protocol.devices import Clock, FlightController, Sensor
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase, FlightState, SensorFrame
from tilemesh.runtime.driver_readings import ReadingFilter
from tilemesh.runtime.reported_poses import PoseLog


class CheckedFlight:
    def __init__(
        self, flight: FlightController, readings: ReadingFilter, clock: Clock, launch_s: float
    ) -> None:
        """Until `clock` shows `launch_s`, a drone on the ground waits for those before it."""
        self._flight, self._readings = flight, readings
        self._clock, self._launch_s = clock, launch_s
        self.set_waypoint, self.land = flight.set_waypoint, flight.land
        self.read_device()

    def read_device(self) -> None:
        self._state = self._readings.filter_state(self._flight.get_flight_state())
        self._position = self._readings.filter_position(self._flight.get_position())

    def get_position(self) -> Vector:
        return self._position

    def get_flight_state(self) -> FlightState:
        state = self._state
        is_waiting = state.phase is FlightPhase.LANDED and self._clock.get_time() < self._launch_s
        return state._replace(phase=FlightPhase.WAITING) if is_waiting else state


class CheckedSensor:
    def __init__(
        self, sensor: Sensor, readings: ReadingFilter, clock: Clock, poses: PoseLog, end_s: float
    ) -> None:
        """From `end_s` on, it reads no frame."""
        self._sensor, self._readings = sensor, readings
        self._clock, self._poses, self._end_s = clock, poses, end_s
        self._frame: SensorFrame | None = None

    def read_device(self) -> None:
        reading = self._sensor.read_sensor() if self._clock.get_time() < self._end_s else None
        self._frame = reading and self._readings.filter_frame(reading)

    def read_sensor(self) -> SensorFrame | None:
        now, frame, self._frame = self._clock.get_time(), self._frame, None
        if frame is None or now >= self._end_s:
            return None
        self._poses.add_frame(now, frame)
        return frame
