"""How a node on the hardware API learns which launch it is in, and the mission time."""
