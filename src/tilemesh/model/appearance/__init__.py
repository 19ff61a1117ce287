"""Trained appearance: hashed feature levels that a small shared network decodes into texels."""
