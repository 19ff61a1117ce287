"""Brings drones back to their entrance: on the operator's order, and at the end of a sortie."""
