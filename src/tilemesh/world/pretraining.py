"""Trains the shipped weights: the surface decoder and the range coder's context networks."""

import math
import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Final

import numpy as np

from tilemesh.model import decoder
from tilemesh.model.codec import NETWORK_NAMES, Codec, Content, select_network
from tilemesh.model.kernel import Floats, Integers, Records, compile_kernel, ignore_operations
from tilemesh.model.range_coder import (
    CONTEXT_COUNT,
    CONTEXT_VALUES,
    HIDDEN_COUNT,
    MAX_CONTEXTS,
    NETWORK_DTYPE,
    NODE_COUNT,
    WEIGHT_SCALE,
)
from tilemesh.model.weights import Weights
from tilemesh.world.pretraining_data import Examples, collect_examples

_MAX_DECISIONS: Final = 30_000_000
"""Per context network; they take 34 bytes each."""
_CONTEXT_LEARNING_RATES: Final = (0.02, 0.01, 0.004, 0.001)
_MAX_WEIGHT: Final = 127 / WEIGHT_SCALE
_DECODER_EPOCHS: Final = 8
_DECODER_BATCH: Final = 256
_HUBER_DELTAS: Final = np.array([0.06] * 3 + [0.2] * 4 + [0.3] * 3, np.float32)


def train_weights(
    building_count: int, worker_count: int, report: Callable[[str], None] = print
) -> Weights:
    """Return weights trained on `building_count` generated buildings."""
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(worker_count, context) as executor:
        examples = Examples()
        for index, part in enumerate(executor.map(collect_examples, range(building_count))):
            examples.contents += part.contents
            examples.inputs += part.inputs
            examples.targets += part.targets
            report(f"mapped building {index + 1} of {building_count}")
        groups: list[list[tuple[Content, Content]]] = [[] for _ in NETWORK_NAMES]
        for content, reference in examples.contents:
            groups[select_network(content.kind, reference)].append((content, reference))
        results = executor.map(train_context_network, groups)
        decoder_weights, loss = train_decoder(
            np.vstack(examples.inputs), np.vstack(examples.targets)
        )
        report(f"decoder: loss {loss:.5f}")
        networks = np.zeros(len(NETWORK_NAMES), NETWORK_DTYPE)
        for index, (network, mean_bytes) in enumerate(results):
            networks[index] = network
            report(f"context network for a {NETWORK_NAMES[index]}: {mean_bytes:.1f} bytes")
    return Weights(networks, decoder_weights)


def train_context_network(pairs: Sequence[tuple[Content, Content]]) -> tuple[Records, float]:
    """Return a `NETWORK_DTYPE` record, and its mean coded size on `pairs` in the last epoch."""
    random = np.random.default_rng(0)
    codec = Codec(Weights.create_untrained().context_networks, ignore_operations)
    traces, decision_count = [], 0
    for index in random.permutation(len(pairs)):
        traces.append(codec.trace_decisions(*pairs[index]))
        if (decision_count := decision_count + len(traces[-1])) >= _MAX_DECISIONS:
            break
    decisions, pair_count = np.concatenate(traces), len(traces)
    del traces
    embeddings = np.zeros((CONTEXT_COUNT * CONTEXT_VALUES, HIDDEN_COUNT), np.float32)
    is_used = np.zeros(len(embeddings) + 1, np.bool_)
    is_used[decisions["rows"]] = True
    embeddings[is_used[:-1]] = random.normal(0.02, 0.05, (is_used[:-1].sum(), HIDDEN_COUNT))
    outputs = random.normal(0, 0.3, (NODE_COUNT, HIDDEN_COUNT)).astype(np.float32)
    biases = np.zeros(NODE_COUNT, np.float32)
    for rate in _CONTEXT_LEARNING_RATES:
        order = random.permutation(len(decisions))
        loss_bits = _descend_contexts(decisions, order, embeddings, outputs, biases, rate)
    network = np.zeros((), NETWORK_DTYPE)
    network["embeddings"] = np.rint(embeddings.ravel() * WEIGHT_SCALE)
    network["outputs"] = np.rint(outputs.ravel() * WEIGHT_SCALE)
    network["biases"] = np.rint(biases * WEIGHT_SCALE**2)
    return network, loss_bits / 8 / pair_count


@compile_kernel
def _descend_contexts(
    decisions: Records,
    order: Integers,
    embeddings: Floats,
    outputs: Floats,
    biases: Floats,
    rate: float,
) -> float:
    """Run one epoch of stochastic gradient descent and return its total code length in bits."""
    hidden, gradients = np.empty(HIDDEN_COUNT, np.float32), np.empty(HIDDEN_COUNT, np.float32)
    limit, loss_bits = np.float32(_MAX_WEIGHT), 0.0
    for index in order:
        decision = decisions[index]
        node, rows = decision["node"], decision["rows"]
        count = 0
        hidden[:] = 0
        while count < MAX_CONTEXTS and rows[count] >= 0:
            embedding = embeddings[rows[count]]
            for unit in range(HIDDEN_COUNT):
                hidden[unit] += embedding[unit]
            count += 1
        logit = biases[node]
        for unit in range(HIDDEN_COUNT):
            logit += max(hidden[unit], np.float32(0)) * outputs[node, unit]
        error = 1 / (1 + math.exp(-max(-15, min(15, logit)))) - decision["bit"]
        loss_bits -= math.log2(1 - abs(error))
        if abs(error) < 2e-5:
            continue
        step = np.float32(rate * error)
        biases[node] -= step
        for unit in range(HIDDEN_COUNT):
            gradients[unit] = step * outputs[node, unit] * np.float32(hidden[unit] > 0)
            updated = outputs[node, unit] - np.float32(0.3) * step * max(
                hidden[unit], np.float32(0)
            )
            outputs[node, unit] = max(-limit, min(limit, updated))
        for position in range(count):
            embedding = embeddings[rows[position]]
            for unit in range(HIDDEN_COUNT):
                embedding[unit] = max(-limit, min(limit, embedding[unit] - gradients[unit]))
    return loss_bits


def train_decoder(inputs: Floats, targets: Floats) -> tuple[Records, float]:
    """Fit the decoder with Adam under a Huber loss; NaN targets are ignored."""
    random = np.random.default_rng(0)
    weights, gradients = np.zeros((2, 1), decoder.DECODER_DTYPE)
    weights["hidden_weights"] = random.normal(0, 0.15, weights["hidden_weights"].shape)
    parameters, flat_gradients = weights.view(np.float32), gradients.view(np.float32)
    momentum, variance = np.zeros_like(parameters), np.zeros_like(parameters)
    record = weights.reshape(())
    step_count = _DECODER_EPOCHS * math.ceil(len(inputs) / _DECODER_BATCH)
    loss = 0.0
    for step in range(1, step_count + 1):
        batch = random.integers(len(inputs), size=_DECODER_BATCH)
        batch_inputs = inputs[batch]
        hidden = np.maximum(batch_inputs @ record["hidden_weights"] + record["hidden_biases"], 0)
        errors = hidden @ record["output_weights"] + record["output_biases"] - targets[batch]
        errors[np.isnan(errors)] = 0
        slopes = errors.clip(-_HUBER_DELTAS, _HUBER_DELTAS)
        loss += (float(np.mean(slopes * (errors - slopes / 2))) - loss) / min(step, 1000)
        hidden_slopes = slopes @ record["output_weights"].T * (hidden > 0)
        gradients["output_weights"], gradients["output_biases"] = hidden.T @ slopes, slopes.sum(0)
        gradients["hidden_weights"] = batch_inputs.T @ hidden_slopes
        gradients["hidden_biases"] = hidden_slopes.sum(0)
        momentum += 0.1 * (flat_gradients - momentum)
        variance += max(0.002, 1 / step) * (flat_gradients**2 - variance)
        rate = 0.002 * (1 - step / step_count)
        parameters -= rate * momentum / (np.sqrt(variance) + 1e-6)
    return record, loss
