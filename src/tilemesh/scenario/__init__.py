"""The scenario schema and the packaged scenarios."""
