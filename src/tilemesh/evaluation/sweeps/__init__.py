"""Runs every combination of some scenario values."""
