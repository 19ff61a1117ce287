"""The scene model: sampling, training, merging, coding and surface extraction."""
