"""How a drone steers through an unknown building by its own frames and advisory messages."""
