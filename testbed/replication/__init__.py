"""A cluster of replication services in virtual time, and the searches that run on it."""
