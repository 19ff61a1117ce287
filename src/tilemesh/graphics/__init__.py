"""Triangles, rays and pictures, for the simulated world and for the viewer alike."""
