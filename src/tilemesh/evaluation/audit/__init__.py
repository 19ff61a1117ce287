"""Checks a run against the five promises."""
