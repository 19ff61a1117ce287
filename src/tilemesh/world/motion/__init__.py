"""The drones' true trajectories."""
