"""The three node roles: scout, replica and tablet."""
