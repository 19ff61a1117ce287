"""The authenticated, reliable channel to one neighbour."""
