"""A swarm without a radio, and buildings to explore with it."""
