Moved to [journal/replication/decisions/tile-ownership.md](replication/decisions/tile-ownership.md).
