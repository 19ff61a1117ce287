"""The virtual-time driver."""
