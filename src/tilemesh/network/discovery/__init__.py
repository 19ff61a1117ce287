"""Beacons, and what a node learns from them about other nodes."""
