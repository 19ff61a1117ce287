"""The distance field of a tile: its state, local training, merging and views."""
