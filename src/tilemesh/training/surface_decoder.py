"""Trains the surface decoder on patches whose true surface is known."""

import math
from typing import Final

import numpy as np

from tilemesh.model.kernel import Floats, Records
from tilemesh.model.surface import decoder
from tilemesh.training.adam import Adam

_EPOCH_COUNT: Final = 8
_BATCH_SIZE: Final = 256
_LEARNING_RATE: Final = 0.002
_HUBER_DELTAS: Final = np.array([0.06] * 3 + [0.2] * 4 + [0.3] * 3, np.float32)


def train_decoder(inputs: Floats, targets: Floats) -> tuple[Records, float]:
    """Fit the decoder with Adam under a Huber loss; NaN targets are ignored."""
    random = np.random.default_rng(0)
    weights, gradients = np.zeros((2, 1), decoder.DECODER_DTYPE)
    weights["hidden_weights"] = random.normal(0, 0.15, weights["hidden_weights"].shape)
    record = weights.reshape(())
    step_count = _EPOCH_COUNT * math.ceil(len(inputs) / _BATCH_SIZE)
    optimizer, loss = Adam(weights.view(np.float32), _LEARNING_RATE, step_count), 0.0
    for step in range(1, step_count + 1):
        batch = random.integers(len(inputs), size=_BATCH_SIZE)
        batch_inputs = inputs[batch]
        hidden = np.maximum(batch_inputs @ record["hidden_weights"] + record["hidden_biases"], 0)
        errors = hidden @ record["output_weights"] + record["output_biases"] - targets[batch]
        errors[np.isnan(errors)] = 0
        output_gradients = errors.clip(-_HUBER_DELTAS, _HUBER_DELTAS)
        batch_loss = float(np.mean(output_gradients * (errors - output_gradients / 2)))
        loss += (batch_loss - loss) / min(step, 1000)
        hidden_gradients = output_gradients @ record["output_weights"].T * (hidden > 0)
        gradients["output_weights"] = hidden.T @ output_gradients
        gradients["output_biases"] = output_gradients.sum(0)
        gradients["hidden_weights"] = batch_inputs.T @ hidden_gradients
        gradients["hidden_biases"] = hidden_gradients.sum(0)
        optimizer.take_step(gradients.view(np.float32))
    return record, loss
