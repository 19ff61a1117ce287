"""The true positions of all nodes, as the radio and the drivers read them."""

from typing import Protocol

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.world.arrays import FloatArray
from tilemesh.world.motion.flight import FlightPlan


class Positions(Protocol):
    def get_position(self, node_id: int, t: float) -> Vector: ...

    def get_positions(self, t: float) -> FloatArray:
        """Return the (node_count, 3) positions at mission time `t`, indexed by node id."""


class PlannedPositions:
    def __init__(self, flight_plan: FlightPlan) -> None:
        self._flight_plan = flight_plan

    def get_position(self, node_id: int, t: float) -> Vector:
        if node_id == TABLET_ID:
            return self._flight_plan.stations[TABLET_ID].position
        return self._flight_plan.flights[node_id].get_position(t)

    def get_positions(self, t: float) -> FloatArray:
        return self._flight_plan.get_positions(t)
