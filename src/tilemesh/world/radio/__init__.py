"""The true radio: links, air time and contention. Nodes never see it."""
