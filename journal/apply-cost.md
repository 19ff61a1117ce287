Moved to [journal/replication/decisions/apply-cost.md](replication/decisions/apply-cost.md).
