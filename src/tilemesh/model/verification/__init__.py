"""Positive evidence that a person can stand on a pixel of floor, from raw returns."""
