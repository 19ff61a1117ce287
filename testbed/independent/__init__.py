"""A checker of client histories that uses no code of Tilemesh."""
