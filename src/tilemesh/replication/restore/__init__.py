"""Returns to a shard what a recovery has dropped from its log, and some disk still holds."""
