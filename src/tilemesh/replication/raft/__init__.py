"""Consensus: elections, log replication, recovery and membership changes."""
