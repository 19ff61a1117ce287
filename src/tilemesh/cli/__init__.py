"""The tilemesh command."""
