"""The seeded fault search over small missions."""
