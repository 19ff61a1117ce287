"""Colour patterns for tests of the appearance model."""
