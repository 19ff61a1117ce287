"""The flight-time limit: a drone stops where it is, and its radio stays on.

Only positions are limited. `get_pose` keeps the planned trajectory, from which the scorer renders
the reference; a stopped scout gets no frames.
"""

import numpy as np

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.world.arrays import FloatArray
from tilemesh.world.motion.flight import Flight, FlightPlan


class LimitedFlight(Flight):
    def __init__(self, flight: Flight, flight_time_s: float) -> None:
        vars(self).update(vars(flight))
        self._planned_flight = flight
        if flight.launch_s + flight_time_s < flight.stop_s:
            self.stop_s, self.stop_phase = flight.launch_s + flight_time_s, FlightPhase.EXHAUSTED

    def get_position(self, t: float) -> Vector:
        return super().get_position(min(t, self.stop_s))

    def get_pose(self, t: float) -> tuple[FloatArray, FloatArray]:
        return self._planned_flight.get_pose(t)


class LimitedFlightPlan(FlightPlan):
    def __init__(self, plan: FlightPlan, flight_time_s: float) -> None:
        vars(self).update(vars(plan))
        flights = {
            node_id: LimitedFlight(flight, flight_time_s)
            for node_id, flight in plan.flights.items()
        }
        self.flights = dict(flights)
        self._stop_times_s = np.full(len(flights) + 1, np.inf)
        self._stop_positions = np.zeros((len(flights) + 1, 3))
        for node_id, flight in flights.items():
            if flight.stop_phase is FlightPhase.EXHAUSTED:
                self._stop_times_s[node_id] = flight.stop_s
                self._stop_positions[node_id] = flight.get_position(flight.stop_s)

    def get_positions(self, t: float) -> FloatArray:
        is_stopped = self._stop_times_s[:, None] <= t
        return np.where(is_stopped, self._stop_positions, super().get_positions(t))
