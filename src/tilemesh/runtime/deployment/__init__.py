"""Missions across several hosts."""
