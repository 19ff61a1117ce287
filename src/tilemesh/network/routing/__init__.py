"""Next-hop selection."""
