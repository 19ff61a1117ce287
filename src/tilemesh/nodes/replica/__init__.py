"""The replica role."""
