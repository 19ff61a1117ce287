"""Decodes views into triangle meshes."""
