"""Checkers, fault missions and the browser driver that tests/ and benchmarks/ share."""
