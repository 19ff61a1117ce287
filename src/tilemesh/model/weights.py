"""The frozen weights that all nodes share, as `tilemesh train` writes them."""

from dataclasses import dataclass, field, fields
from functools import cache, cached_property
from pathlib import Path
from typing import Final

import numpy as np

from tilemesh.model.appearance.network import LAYER_COUNT, LAYER_DTYPE
from tilemesh.model.appearance.restoration import RESTORER_DTYPE
from tilemesh.model.codec.range_coder import NETWORK_DTYPE
from tilemesh.model.codec.tile_codec import NETWORK_NAMES
from tilemesh.model.field.tile_state import compute_digest
from tilemesh.model.kernel import Records
from tilemesh.model.surface.decoder import DECODER_DTYPE

FORMAT_VERSION: Final = 4
"""Version 3 lacks the restorer, and version 2 all weights for appearance. Those load untrained."""
SHIPPED_PATH: Final = Path(__file__).with_name("weights.npz")


@dataclass(frozen=True, eq=False)
class Weights:
    context_networks: Records
    """One `NETWORK_DTYPE` record for each of `NETWORK_NAMES`."""
    decoder: Records
    """One `DECODER_DTYPE` record."""
    appearance_layers: Records = field(default_factory=lambda: np.zeros(LAYER_COUNT, LAYER_DTYPE))
    appearance_contexts: Records = field(default_factory=lambda: np.zeros(1, NETWORK_DTYPE))
    restorer: Records = field(default_factory=lambda: np.zeros((), RESTORER_DTYPE))

    @staticmethod
    def create_untrained() -> "Weights":
        """Return weights that code every decision in one bit and decode the plain sum of levels."""
        return Weights(np.zeros(len(NETWORK_NAMES), NETWORK_DTYPE), np.zeros((), DECODER_DTYPE))

    @cached_property
    def digest(self) -> int:
        """Of the weights for geometry."""
        return compute_digest(self.context_networks.tobytes() + self.decoder.tobytes())

    @cached_property
    def appearance_digest(self) -> int:
        return compute_digest(self.appearance_layers.tobytes() + self.appearance_contexts.tobytes())


def save_weights(weights: Weights, path: Path) -> None:
    with path.open("wb") as file:
        arrays = {item.name: getattr(weights, item.name) for item in fields(weights)}
        np.savez_compressed(file, format_version=FORMAT_VERSION, **arrays)


@cache
def load_weights(path: Path = SHIPPED_PATH) -> Weights:
    with np.load(path) as arrays:
        if (version := int(arrays["format_version"])) not in (2, 3, FORMAT_VERSION):
            raise ValueError(f"{path} has format version {version}, not {FORMAT_VERSION}")
        return Weights(**{name: arrays[name] for name in arrays if name != "format_version"})
