"""The systems that a user would otherwise choose, on Tilemesh's flights, mesh and scorer."""
