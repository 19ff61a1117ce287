"""Meshes and sites for tests of the simulated world."""
