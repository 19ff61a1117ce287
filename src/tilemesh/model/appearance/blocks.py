"""Integer features with their evidence: the content of appearance deltas, states and views.

Deltas and views have one block for each site in `list_blocks` of their geometry. A block without
evidence is absent, and all its features are zero.
"""

from dataclasses import dataclass
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance.layout import (
    ENTRY_COUNT,
    ENTRY_LEVELS,
    FEATURE_COUNT,
    LEVEL_COUNT,
    NO_BLOCK,
    get_layer_site,
    index_blocks,
)
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    BIT_COUNTS,
    MAX_WEIGHT,
    NEIGHBORS,
    clamp,
    divide_rounded,
)
from tilemesh.model.field.site_codes import MASK, SiteCodes
from tilemesh.model.kernel import Records, as_int

BLOCK_DTYPE: Final = np.dtype(
    [
        ("site", "<u2"),
        ("weights", "u1", LEVEL_COUNT - 1),
        ("features", "i1", (ENTRY_COUNT, FEATURE_COUNT)),  # In colour levels; luma minus 128.
    ]
)
MAX_BLOCKS: Final = 400
"""Per tile. Further sites keep their own colour."""
MAX_FEATURE: Final = 127
MAX_STEP: Final = 15
"""A *step* is the quantizer step of the two coarse levels."""
STEP_FACTORS: Final = np.array([1, 1, 2, 4])[ENTRY_LEVELS]
"""Each entry's quantizer step relative to that, so that one step is the same squared error."""
WEIGHT_COLUMNS: Final = np.array([0, 0, 1, 2])[ENTRY_LEVELS]
"""The column of `weights` that holds each entry's evidence."""
CONFIDENCE_WEIGHTS: Final = np.array(
    [
        [0, 1, 2, 4, 8, 16, 32, 64, 128],
        [0, 0, 1, 2, 4, 12, 28, 64, 128],
        [0, 0, 0, 0, 0, 4, 16, 48, 128],
    ],
    np.uint8,
).T.copy()
"""(confidence, column). A distant look has no evidence for the levels that it cannot resolve."""
MAX_CONFIDENCE: Final = len(CONFIDENCE_WEIGHTS) - 1
CONFIDENCES: Final = np.array([weight.bit_length() for weight in range(MAX_WEIGHT + 1)])
"""The highest confidence that a weight in column 0 amounts to."""
BLOCK_OPERATIONS: Final = 8 * ENTRY_COUNT * FEATURE_COUNT
"""Aligning, merging or quantizing one block."""


@dataclass(frozen=True, slots=True)
class Appearance:
    step: int = 0
    """0 if there are no features."""
    data: bytes = b""
    """`BLOCK_DTYPE` records by ascending site."""

    @staticmethod
    def from_blocks(step: int, blocks: Records) -> "Appearance":
        return Appearance(step, blocks.tobytes()) if blocks["weights"].any() else Appearance()

    def __bool__(self) -> bool:
        return bool(self.data)

    def copy_blocks(self) -> Records:
        return np.frombuffer(bytearray(self.data), BLOCK_DTYPE)


NO_APPEARANCE: Final = Appearance()


def create_blocks(sites: Records) -> Records:
    blocks = np.zeros(len(sites), BLOCK_DTYPE)
    blocks["site"] = sites
    return blocks


def list_blocks(codes: SiteCodes) -> Records:
    """Return the absent blocks of a geometry. Two sites that share a slope share the lower one."""
    masks, sites = codes.to_dense()[:, MASK], codes.sites
    lower_masks = masks[NEIGHBORS[sites, AXIS_DOWN]]
    sites = sites[(lower_masks == 0) | (lower_masks & masks[sites] != 0)]
    if len(sites) > MAX_BLOCKS:
        sites = np.sort(sites[np.argsort(BIT_COUNTS[masks[sites]], kind="stable")[-MAX_BLOCKS:]])
    return create_blocks(sites)


def join_blocks(blocks: Records, others: Records) -> Records:
    """Return the merge of two lists whose sites differ."""
    sites = np.array(sorted({*blocks["site"].tolist(), *others["site"].tolist()}), np.uint16)
    joined = align_blocks(blocks, create_blocks(sites))
    merge_blocks(joined, align_blocks(others, create_blocks(sites)))
    return joined


@compile_kernel
def align_blocks(source: Records, blocks: Records) -> Records:
    """Fill the absent `blocks` from `source`, and return them.

    Noise can put a surface into either of two layers, so a block also matches a source in the
    next layer that has no block of its own. The match with the most evidence wins.
    """
    source_indices, indices = index_blocks(source), index_blocks(blocks)
    for index in range(len(blocks)):
        site = as_int(blocks[index].site)
        for layer in range(3):
            other_site = get_layer_site(site, layer)
            other = source_indices[other_site]
            is_match = other != NO_BLOCK and (layer == 0 or indices[other_site] == NO_BLOCK)
            if is_match and source[other].weights[0] > blocks[index].weights[0]:
                blocks[index] = source[other]
                blocks[index].site = site
    return blocks


@compile_kernel
def merge_blocks(blocks: Records, others: Records) -> None:
    """Move each entry of `blocks` to its evidence-weighted mean with the aligned `others`."""
    for index in range(len(blocks)):
        block, other = blocks[index], others[index]
        for entry in range(ENTRY_COUNT):
            evidence = as_int(other.weights[WEIGHT_COLUMNS[entry]])
            total = evidence + block.weights[WEIGHT_COLUMNS[entry]]
            for feature in range(FEATURE_COUNT if evidence else 0):
                value = as_int(block.features[entry, feature])
                change = divide_rounded(evidence * (other.features[entry, feature] - value), total)
                block.features[entry, feature] = value + change
        for column in range(LEVEL_COUNT - 1):
            total = as_int(block.weights[column]) + other.weights[column]
            block.weights[column] = min(total, MAX_WEIGHT)


@compile_kernel
def quantize_blocks(blocks: Records, step: int, keeps_evidence: bool) -> Records:
    """Round the features to `step` and the evidence down to a confidence, and return `blocks`.

    Without `keeps_evidence`, each present block gets the highest confidence.
    """
    for block in blocks:
        confidence = CONFIDENCES[block.weights[0]]
        if confidence and not keeps_evidence:
            confidence = MAX_CONFIDENCE
        for column in range(LEVEL_COUNT - 1):
            block.weights[column] = CONFIDENCE_WEIGHTS[confidence, column]
        for entry in range(ENTRY_COUNT):
            entry_step = step * STEP_FACTORS[entry]
            for feature in range(FEATURE_COUNT):
                value, code = as_int(block.features[entry, feature]), 0
                if value and step and block.weights[WEIGHT_COLUMNS[entry]]:
                    code = (5 * abs(value) + 2 * entry_step) // (5 * entry_step)
                    code = clamp(code if value > 0 else -code, MAX_FEATURE // entry_step)
                block.features[entry, feature] = code * entry_step
    return blocks
