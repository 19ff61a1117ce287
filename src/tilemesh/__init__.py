"""Tilemesh: a drone swarm that trains one 3D model of a building over a lossy radio mesh."""
