"""Trains one context network of the range coder on traces of its binary decisions."""

import math
from collections.abc import Iterable, Sequence
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.codec.range_coder import (
    CONTEXT_COUNT,
    CONTEXT_VALUES,
    HIDDEN_COUNT,
    MAX_CONTEXTS,
    NETWORK_DTYPE,
    NODE_COUNT,
    WEIGHT_SCALE,
)
from tilemesh.model.codec.tile_codec import Codec, Content
from tilemesh.model.kernel import Floats, Integers, Records, ignore_operations
from tilemesh.model.weights import Weights

_MAX_DECISION_COUNT: Final = 30_000_000
"""Per context network; they take 36 bytes each."""
_CONTEXT_LEARNING_RATES: Final = (0.02, 0.01, 0.004, 0.001)
_MAX_WEIGHT: Final = 127 / WEIGHT_SCALE


def train_geometry_contexts(pairs: Sequence[tuple[Content, Content]]) -> tuple[Records, float]:
    codec = Codec(Weights.create_untrained().context_networks, ignore_operations)
    order = np.random.default_rng(0).permutation(len(pairs))
    return train_context_network(codec.trace_decisions(*pairs[index]) for index in order)


def train_context_network(all_traces: Iterable[Records]) -> tuple[Records, float]:
    """Return a `NETWORK_DTYPE` record, and the mean coded size of a trace in the last epoch."""
    random = np.random.default_rng(0)
    traces, decision_count = [], 0
    for trace in all_traces:
        traces.append(trace)
        if (decision_count := decision_count + len(trace)) >= _MAX_DECISION_COUNT:
            break
    decisions, trace_count = np.concatenate(traces), len(traces)
    del traces
    embeddings = np.zeros((CONTEXT_COUNT * CONTEXT_VALUES, HIDDEN_COUNT), np.float32)
    is_used = np.zeros(len(embeddings) + 1, np.bool_)
    is_used[decisions["rows"]] = True
    embeddings[is_used[:-1]] = random.normal(0.02, 0.05, (is_used[:-1].sum(), HIDDEN_COUNT))
    outputs = random.normal(0, 0.3, (NODE_COUNT, HIDDEN_COUNT)).astype(np.float32)
    biases = np.zeros(NODE_COUNT, np.float32)
    for learning_rate in _CONTEXT_LEARNING_RATES:
        order = random.permutation(len(decisions))
        loss_bits = _train_epoch(decisions, order, embeddings, outputs, biases, learning_rate)
    network = np.zeros((), NETWORK_DTYPE)
    network["embeddings"] = np.rint(embeddings.ravel() * WEIGHT_SCALE)
    network["outputs"] = np.rint(outputs.ravel() * WEIGHT_SCALE)
    network["biases"] = np.rint(biases * WEIGHT_SCALE**2)
    return network, loss_bits / 8 / trace_count


@compile_kernel
def _train_epoch(
    decisions: Records,
    order: Integers,
    embeddings: Floats,
    outputs: Floats,
    biases: Floats,
    learning_rate: float,
) -> float:
    """Run one epoch of stochastic gradient descent and return its total code length in bits."""
    hidden, gradients = np.empty(HIDDEN_COUNT, np.float32), np.empty(HIDDEN_COUNT, np.float32)
    max_weight, loss_bits = np.float32(_MAX_WEIGHT), 0.0
    for index in order:
        decision = decisions[index]
        node, rows = decision["node"], decision["rows"]
        context_count = 0
        hidden[:] = 0
        while context_count < MAX_CONTEXTS and rows[context_count] >= 0:
            embedding = embeddings[rows[context_count]]
            for unit in range(HIDDEN_COUNT):
                hidden[unit] += embedding[unit]
            context_count += 1
        logit = biases[node]
        for unit in range(HIDDEN_COUNT):
            logit += max(hidden[unit], np.float32(0)) * outputs[node, unit]
        error = 1 / (1 + math.exp(-max(-15, min(15, logit)))) - decision["bit"]
        loss_bits -= math.log2(1 - abs(error))
        if abs(error) < 2e-5:
            continue
        step = np.float32(learning_rate * error)
        biases[node] -= step
        for unit in range(HIDDEN_COUNT):
            gradients[unit] = step * outputs[node, unit] * np.float32(hidden[unit] > 0)
            activation = max(hidden[unit], np.float32(0))
            updated = outputs[node, unit] - np.float32(0.3) * step * activation
            outputs[node, unit] = max(-max_weight, min(max_weight, updated))
        for position in range(context_count):
            embedding = embeddings[rows[position]]
            for unit in range(HIDDEN_COUNT):
                embedding[unit] = max(
                    -max_weight, min(max_weight, embedding[unit] - gradients[unit])
                )
    return loss_bits
