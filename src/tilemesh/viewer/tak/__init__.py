"""Forwards a tablet's markers and drones to a TAK server. See docs/coordinates.md."""
