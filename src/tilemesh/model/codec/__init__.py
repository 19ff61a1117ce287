"""Entropy coding of views and deltas."""
