"""The scout role."""
