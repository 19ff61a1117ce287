"""Bare meshes in virtual time, and synthetic traffic on them."""
