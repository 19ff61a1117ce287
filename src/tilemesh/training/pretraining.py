"""Trains the shipped weights: the surface decoder and the range coder's context networks."""

import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from tilemesh.model.codec.range_coder import NETWORK_DTYPE
from tilemesh.model.codec.tile_codec import NETWORK_NAMES, Content, select_network
from tilemesh.model.weights import Weights
from tilemesh.training.contexts import train_context_network
from tilemesh.training.examples import Examples, collect_examples
from tilemesh.training.surface_decoder import train_decoder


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
        results = executor.map(train_context_network, groups)
        decoder_weights, loss = train_decoder(
            np.vstack(examples.inputs), np.vstack(examples.targets)
        )
        report_progress(f"decoder: loss {loss:.5f}")
        networks = np.zeros(len(NETWORK_NAMES), NETWORK_DTYPE)
        for index, (network, mean_bytes) in enumerate(results):
            networks[index] = network
            report_progress(f"context network for a {NETWORK_NAMES[index]}: {mean_bytes:.1f} bytes")
    return Weights(networks, decoder_weights)
