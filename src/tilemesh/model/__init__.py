"""The scene model: sampling, local training, merging, views, codecs and surfaces."""
