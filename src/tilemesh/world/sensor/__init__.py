"""The simulated colour and depth camera."""
