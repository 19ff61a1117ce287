"""The tablet role."""
