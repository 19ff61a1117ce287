"""Exploration of rooms: a shared graph of the free space, and the flight to its frontiers."""
