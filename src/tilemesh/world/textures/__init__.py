"""The true colour of every point of a building."""
