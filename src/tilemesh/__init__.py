"""Tilemesh: a drone swarm that trains one 3D model of a building over a lossy radio mesh."""

from tilemesh._kernel_cache import ensure_cache_directory

ensure_cache_directory()
