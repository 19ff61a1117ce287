"""Flies the scouts of a small world with their localizers, and displaces them."""
