"""Codes the voxels and cells that a scout adds to a tile, with a static context model.

The context of a bit is its already coded neighbours and what this scout has sent of the tile
before, so the tablet keeps that state per scout. Bits are only ever added. The encoder sets an
`OPTIONAL` bit to its likelier value, which fills pinholes and omits speckle at no cost in bytes.
"""

import functools
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.codec.range_coder import (
    CODER_DTYPE,
    code_bit,
    code_bits,
    finish_coding,
    start_coding,
)
from tilemesh.model.kernel import Bytes, Codes, Integers, Record
from tilemesh.protocol.geometry import TILE_CELLS

OPTIONAL: Final = 1
REQUIRED: Final = 2
CONTEXT_COUNT: Final = 6 << 14
LOGIT_SCALE: Final = 12
FORMAT_VERSION: Final = 1
LOGITS_PATH: Final = Path(__file__).with_name("voxel_contexts.npz")
BIT_OPERATIONS: Final = 60

_PROBABILITIES: Final = np.rint(65536 / (1 + np.exp(-np.arange(-128, 128) / LOGIT_SCALE))).astype(
    np.int64
)
_COLOR_BITS: Final = 4
_REPEAT_PROBABILITY: Final = 40_000
_NO_COUNTS: Final = np.zeros((2, 0, 2), np.int64)


class Occupancy(NamedTuple):
    """One tile, indexed [x, y, z]."""

    voxels: Bytes
    """1 where the voxel holds surface."""
    cells: Bytes
    """1 where the 0.5 m cell is known: it is free unless it holds an occupied voxel."""


def create_blank(voxel_shape: tuple[int, int, int]) -> Occupancy:
    return Occupancy(np.zeros(voxel_shape, np.uint8), np.zeros(TILE_CELLS, np.uint8))


@functools.cache
def load_logits() -> Codes:
    """Return the scaled logit of a set bit, as (voxels or cells, context)."""
    with np.load(LOGITS_PATH) as archive:
        if (version := archive["format_version"]) != FORMAT_VERSION:
            raise ValueError(f"{LOGITS_PATH} has format {version}; expected {FORMAT_VERSION}")
        return np.asarray(archive["logits"])


class Stream:
    """One range-coded message. Each `code_*` call ignores its value when decoding `data`."""

    def __init__(
        self, logits: Codes, data: bytes | None = None, counts: Integers = _NO_COUNTS
    ) -> None:
        """`counts`, shaped (voxels or cells, context, bit), accumulates statistics for training."""
        self._logits, self._counts = logits, counts
        self._coder = np.zeros(1, CODER_DTYPE)[0]
        if data is not None:
            self._coder["is_decoding"] = 1
            self._coder["buffer"][: len(data)] = np.frombuffer(data, np.uint8)
        start_coding(self._coder)

    @property
    def byte_count(self) -> int:
        return int(self._coder["position"])

    def code_integer(self, value: int, bit_count: int) -> int:
        return code_bits(self._coder, value, bit_count)

    def code_occupancy(self, demand: Occupancy, sent: Occupancy) -> Occupancy:
        """Return `sent` with the bits that this call adds."""
        coder, logits, counts = self._coder, self._logits, self._counts
        voxels = _code_volume(coder, logits[0], counts[0], demand.voxels, sent.voxels)
        known = sent.cells | find_occupied_cells(voxels)
        return Occupancy(voxels, _code_volume(coder, logits[1], counts[1], demand.cells, known))

    def code_colors(self, colors: Bytes, sent: Occupancy) -> Bytes:
        """Code the (cell, 3) colours of the cells that hold a voxel of `sent`; others are 0."""
        return _code_colors(self._coder, colors, find_occupied_cells(sent.voxels).ravel())

    def finish(self) -> bytes:
        finish_coding(self._coder)
        return bytes(self._coder["buffer"][: self.byte_count])


@compile_kernel
def find_occupied_cells(voxels: Bytes) -> Bytes:
    """Return 1 for each cell that holds the centre of an occupied voxel."""
    cells = np.zeros(TILE_CELLS, np.uint8)
    scale = TILE_CELLS[0] / voxels.shape[0]
    for x, y, z in np.ndindex(voxels.shape):
        if voxels[x, y, z]:
            cells[int((x + 0.5) * scale), int((y + 0.5) * scale), int((z + 0.5) * scale)] = 1
    return cells


@compile_kernel
def _compute_context(state: Bytes, x: int, y: int, z: int) -> int:
    """`state` is padded by 2 and holds 1 for a bit sent before and 3 for a new one."""
    context = 0
    for value in (
        state[x, y + 1, z],
        state[x + 1, y, z],
        state[x, y, z + 1],
        state[x - 2, y, z],
        state[x, y - 2, z],
        state[x - 1, y, z - 1],
        state[x, y - 1, z - 1],
        max(state[x + 1, y, z - 1], state[x, y + 1, z - 1]),
        state[x + 1, y - 1, z],
        state[x - 1, y - 1, z],
        state[x, y, z - 1],
        state[x, y - 1, z],
        state[x - 1, y, z],
    ):
        context = 2 * context + int(value != 0)
    follows_new_bit = int(max(state[x - 1, y, z], state[x, y - 1, z], state[x, y, z - 1]) == 3)
    layer = 1 if z == 2 else (2 if z == state.shape[2] - 3 else 0)
    return ((2 * layer + (x == 2 or y == 2)) * 2 + follows_new_bit << 13) + context


@compile_kernel
def _code_volume(
    coder: Record, logits: Codes, counts: Integers, demand: Bytes, sent: Bytes
) -> Bytes:
    size_x, size_y, size_z = sent.shape
    state = np.zeros((size_x + 4, size_y + 4, size_z + 4), np.uint8)
    state[2:-2, 2:-2, 2:-2] = sent
    for z, y, x in np.ndindex((size_z, size_y, size_x)):
        if sent[x, y, z]:
            continue
        context = _compute_context(state, x + 2, y + 2, z + 2)
        level, logit = demand[x, y, z], logits[context]
        is_set = level == REQUIRED or (level == OPTIONAL and logit > 0)
        is_set = code_bit(coder, _PROBABILITIES[logit + 128], is_set)
        state[x + 2, y + 2, z + 2] = 3 * is_set
        if len(counts):
            counts[context, int(is_set)] += 1
    return (state[2:-2, 2:-2, 2:-2] & 1).astype(np.uint8)


@compile_kernel
def _code_colors(coder: Record, colors: Bytes, is_occupied: Bytes) -> Bytes:
    """Each colour repeats the latest one in its layer if that is near, or is 12 raw bits."""
    result, latest = np.zeros_like(colors), np.zeros((TILE_CELLS[2], 3), np.uint8)
    step = 256 >> _COLOR_BITS
    for cell in np.flatnonzero(is_occupied):
        previous = latest[cell % TILE_CELLS[2]]
        is_near = np.abs(colors[cell].astype(np.int64) - previous).max() <= step
        if not code_bit(coder, _REPEAT_PROBABILITY, is_near):
            for channel in range(3):
                level = code_bits(coder, colors[cell, channel] // step, _COLOR_BITS)
                previous[channel] = level * step + step // 2
        result[cell] = previous
    return result
