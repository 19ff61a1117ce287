"""Flight planning."""

from tilemesh.world.flight import Flight, FlightPlan

__all__ = ["Flight", "FlightPlan"]
