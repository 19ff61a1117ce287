"""Trains the shipped weights: the surface decoder and the range coder's context networks."""

import math
import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Final

import numpy as np

from tilemesh.model.codec.range_coder import NETWORK_DTYPE
from tilemesh.model.codec.tile_codec import NETWORK_NAMES, Content, select_network
from tilemesh.model.weights import Weights
from tilemesh.training.appearance.pretraining import train_appearance_weights
from tilemesh.training.contexts import train_geometry_contexts
from tilemesh.training.examples import Examples, collect_examples
from tilemesh.training.surface_decoder import train_decoder

_TEXTURED_SHARE: Final = 1 / 12
"""Appearance needs fewer buildings, since each gives ten times as many symbols."""


def train_weights(
    building_count: int, worker_count: int, report_progress: Callable[[str], None]
) -> Weights:
    """Return weights trained on `building_count` generated buildings."""
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(worker_count, context) as executor:
        examples = Examples()
        all_examples = executor.map(collect_examples, range(building_count))
        for index, building_examples in enumerate(all_examples):
            examples.contents += building_examples.contents
            examples.inputs += building_examples.inputs
            examples.targets += building_examples.targets
            report_progress(f"mapped building {index + 1} of {building_count}")
        groups: list[list[tuple[Content, Content]]] = [[] for _ in NETWORK_NAMES]
        for content, reference in examples.contents:
            groups[select_network(content.kind, reference)].append((content, reference))
        results = executor.map(train_geometry_contexts, groups)
        decoder_weights, loss = train_decoder(
            np.vstack(examples.inputs), np.vstack(examples.targets)
        )
        report_progress(f"decoder: loss {loss:.5f}")
        networks = np.zeros(len(NETWORK_NAMES), NETWORK_DTYPE)
        for index, (network, mean_bytes) in enumerate(results):
            networks[index] = network
            report_progress(f"context network for a {NETWORK_NAMES[index]}: {mean_bytes:.1f} bytes")
        del examples, groups
        textured_count = math.ceil(building_count * _TEXTURED_SHARE)
        weights = Weights(networks, decoder_weights)
        return train_appearance_weights(weights, textured_count, executor, report_progress)
