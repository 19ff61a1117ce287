"""Describes and checks a world before launch."""
