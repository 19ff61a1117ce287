"""Replicated shards: consensus, recovery, placement and the tile state machine."""
