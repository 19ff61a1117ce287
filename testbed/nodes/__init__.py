"""A small swarm of real nodes in virtual time."""
