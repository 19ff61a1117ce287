"""A replica's database: logs, outcomes and tile states."""
