"""Starts commands and hardware drivers."""
