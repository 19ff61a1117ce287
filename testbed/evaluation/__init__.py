"""Maps, missions and histories for tests of the scoring and the audit."""
