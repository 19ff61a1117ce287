"""The tile codec with the packaged weights."""

from tilemesh.model.codec.tile_codec import Codec
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.weights import load_weights

CODEC = Codec(load_weights().context_networks, ignore_operations)
