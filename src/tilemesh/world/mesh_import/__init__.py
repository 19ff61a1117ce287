"""Loads buildings from mesh files."""
