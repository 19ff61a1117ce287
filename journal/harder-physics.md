Moved to [journal/measurement/decisions/harder-physics.md](measurement/decisions/harder-physics.md).
