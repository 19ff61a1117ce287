"""The stages of the flight planner, which `world.planning.flight_plan` calls in order."""
