"""Shards: their placement, state machine and reads."""
