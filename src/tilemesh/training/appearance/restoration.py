"""Trains the restoration network on maps of noisy frames, against the colours of ideal ones."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Final

import numpy as np

from tilemesh.model.appearance import restoration
from tilemesh.model.appearance.layout import (
    BLOCK_TEXELS,
    FIRST_CHROMA_NODE,
    FIRST_TEXEL_NODE,
    NO_BLOCK,
    find_adjacent_blocks,
    index_blocks,
)
from tilemesh.model.appearance.restoration import (
    CHROMA_INPUT_COUNT,
    COLOR_SCALE,
    INPUT_COUNT,
    LUMA_INPUT_COUNT,
    OUTPUT_COUNT,
    PATCH_TEXELS,
    RESTORER_DTYPE,
    BlockImages,
    list_patch_colors,
)
from tilemesh.model.appearance.texture import decode_images
from tilemesh.model.appearance.training import build_targets
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Floats, Records
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import Weights
from tilemesh.protocol.messages import Quality
from tilemesh.training.adam import Adam
from tilemesh.training.appearance.examples import (
    create_training_swarm,
    project_samples,
    record_sweep,
)
from tilemesh.training.appearance.swarm import write_appearance

_STEP_RANGES: Final = ((2, 4), (4, 10))
_BATCH_SIZE: Final = 512
_EPOCH_COUNT: Final = 12
_LEARNING_RATE: Final = 0.001
_SHARPENING: Final = 0.1
"""Texels are drawn through a bilinear filter, whose blur the targets anticipate."""
_CHROMA_WEIGHT: Final = 2 / 3 * PATCH_TEXELS**2
"""A patch's chroma covers all its texels, in two of the three colour channels."""


def collect_restoration_examples(weights: Weights, building_index: int) -> Records:
    """Return one row per patch: the inputs, the true changes, and the weights of those."""
    swarm, random = create_training_swarm(building_index), np.random.default_rng(building_index)
    end_s, model = swarm.world.flight_plan.sweep_end_s, SceneModel(weights=weights)
    sweep = record_sweep(swarm, end_s)
    ideal_sweep = record_sweep(replace(swarm, is_noisy=False, versions={}), 1.5 * end_s)
    true_texels, rows = project_samples(sweep, ideal_sweep.observations), []
    for step_range in _STEP_RANGES:
        states = dict(sweep.states)
        writes = write_appearance(
            model, states, sweep.observations, int(random.integers(*step_range))
        )
        for tile in sorted({write.tile for write in writes if write.payload} & true_texels.keys()):
            view = model.build_view(states[tile], Quality.FULL)
            rows.append(_list_examples(view, true_texels[tile], weights.appearance_layers))
    return np.vstack(rows)


def _list_examples(view: TileView, texels: Records, layers: Records) -> Records:
    images, inputs = decode_images(view, layers)
    indices = index_blocks(texels)[view.appearance.copy_blocks()["site"]]
    values = build_targets(texels)["values"]
    luma = values[:, FIRST_TEXEL_NODE:FIRST_CHROMA_NODE].reshape(-1, BLOCK_TEXELS, BLOCK_TEXELS)
    around = restoration.add_border(luma, find_adjacent_blocks(texels))
    sums = around[:, 2:, 1:-1] + around[:, :-2, 1:-1] + around[:, 1:-1, 2:] + around[:, 1:-1, :-2]
    luma = luma + _SHARPENING * (4 * luma - sums)
    truth = BlockImages(luma[indices], values[indices, FIRST_CHROMA_NODE:].reshape(-1, 2, 2, 2))
    is_seen = (texels["weights"][indices] > 0) & (indices != NO_BLOCK)[:, None]
    is_seen = restoration.cut_windows(is_seen.reshape(truth.luma.shape), PATCH_TEXELS)
    chroma_weights = _CHROMA_WEIGHT * is_seen.mean(axis=1, keepdims=True)
    changes = (list_patch_colors(truth) - list_patch_colors(images)) / COLOR_SCALE
    rows = np.hstack([inputs, changes, is_seen, chroma_weights, chroma_weights])
    return np.asarray(rows[is_seen.any(axis=1)], np.float16)


def train_restorer(building_examples: Iterable[Records]) -> tuple[Records, float]:
    """Return the weights, and their gain in dB on the last batches."""
    examples, random = np.vstack(list(building_examples)), np.random.default_rng(0)
    parameters, gradients = np.zeros((2, 1), RESTORER_DTYPE)
    restorer, names = parameters.reshape(()), RESTORER_DTYPE.names or ()
    for name in names[:-1]:
        restorer[name] = random.normal(0, len(restorer[name]) ** -0.5, restorer[name].shape)
    step_count = _EPOCH_COUNT * len(examples) // _BATCH_SIZE
    optimizer, losses = Adam(parameters.view(np.float32), _LEARNING_RATE, step_count), np.zeros(2)
    for _ in range(step_count):
        batch = examples[random.integers(len(examples), size=_BATCH_SIZE)].astype(np.float32)
        inputs, changes, weights = np.split(
            batch, [INPUT_COUNT, INPUT_COUNT + OUTPUT_COUNT], axis=1
        )
        _invert_colors(inputs, changes, random)
        *activations, outputs = restoration.evaluate_layers(restorer, inputs)
        errors = weights * (outputs - changes)
        losses = 0.99 * losses + [
            np.sum(weights * changes**2),
            np.sum(errors * (outputs - changes)),
        ]
        for name, layer_inputs in zip(names[::-1], activations[::-1], strict=True):
            gradients[name] = layer_inputs.T @ errors
            errors = errors @ restorer[name].T * (layer_inputs > 0)
        optimizer.take_step(gradients.view(np.float32))
    return restorer, float(10 * np.log10(losses[0] / losses[1]))


def _invert_colors(inputs: Floats, changes: Floats, random: np.random.Generator) -> None:
    """Negate each channel of half of the rows, so that there is no palette to learn."""
    signs = random.choice(np.array([-1, 1], np.float32), (len(inputs), 3))
    counts = LUMA_INPUT_COUNT, CHROMA_INPUT_COUNT // 2, CHROMA_INPUT_COUNT // 2
    inputs[:, : sum(counts)] *= signs.repeat(counts, axis=1)
    changes *= signs.repeat((PATCH_TEXELS**2, 1, 1), axis=1)
