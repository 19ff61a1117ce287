"""Missions with faults, and their measurements."""
