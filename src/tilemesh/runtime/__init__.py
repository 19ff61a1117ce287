"""The process driver, the simulator, the launcher, limits and faults."""
