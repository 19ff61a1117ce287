"""Connects exploration to a node's flight controls and mesh."""
