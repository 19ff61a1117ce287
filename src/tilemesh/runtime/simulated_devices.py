"""A drone of the simulated world, as a sensor and a flight controller."""

from tilemesh.protocol.devices import Clock
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightState, SensorFrame
from tilemesh.world.motion.drone import Drone


class SimulatedDrone:
    def __init__(self, drone: Drone, clock: Clock) -> None:
        """`clock` has the mission time, which must not decrease."""
        self.drone, self._get_time = drone, clock.get_time

    def read_sensor(self) -> SensorFrame | None:
        """The frames that were taken while this one waited are shed."""
        now = self._get_time()
        return self.drone.pop_frame(now) if self.drone.next_frame_s <= now else None

    def get_position(self) -> Vector:
        return self.drone.estimate_position(self._get_time())

    def get_flight_state(self) -> FlightState:
        return self.drone.get_flight_state(self._get_time())

    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        self.drone.set_waypoint(self._get_time(), position, yaw_rad)

    def land(self) -> None:
        self.drone.land(self._get_time())
