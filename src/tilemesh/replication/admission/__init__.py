"""The leader's admission of deltas."""
