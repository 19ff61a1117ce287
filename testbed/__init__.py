"""Helpers, checkers and fault searches that tests/ and benchmarks/ share."""
