"""Codes pages of the cell map with an adaptive range coder, one flag of a page after another."""

from typing import Final

import numpy as np

from tilemesh.exploration.frontiers.cells import EDGE, OPENING, SEEN, SURFACE, TOUCHED, VISITED
from tilemesh.kernels import compile_kernel
from tilemesh.model.codec.range_coder import CODER_DTYPE, code_bit, finish_coding, start_coding
from tilemesh.model.kernel import Bytes, Record

PAGE_SHAPE: Final = (4, 8, 8)
"""Along z, y and x."""
PAGE_OPERATIONS: Final = 150_000
_X, _Y, _Z = 1, 10, 100
"""The strides of a page with one cell of padding."""
_EDGE_X, _EDGE_Y, _EDGE_Z = (EDGE << axis for axis in range(3))
_CONTEXTS: Final = np.array(
    [
        [(0, TOUCHED), (-_X, TOUCHED), (-_Y, TOUCHED), (-_Z, TOUCHED), (_X - _Y, TOUCHED), (0, 0)],
        [(0, SEEN), (0, TOUCHED), (-_X, SEEN), (-_Y, SEEN), (_Z, TOUCHED), (_Y, TOUCHED)],
        [(0, SURFACE), (0, SEEN), (-_X, SURFACE), (-_Y, SURFACE), (-_Z, SURFACE), (0, TOUCHED)],
        [(0, _EDGE_X), (0, SEEN), (0, SURFACE), (_X, SURFACE), (-_X, _EDGE_X), (-_Y, _EDGE_X)],
        [(0, _EDGE_Y), (0, _EDGE_X), (_Y, _EDGE_X), (-_X, _EDGE_Y), (-_Y, _EDGE_Y), (0, SEEN)],
        [(0, _EDGE_Z), (0, 3 * EDGE), (_Z, 3 * EDGE), (-_X, _EDGE_Z), (-_Y, _EDGE_Z), (0, 0)],
        [(0, VISITED), (0, 7 * EDGE), (-_X, VISITED), (-_Y, VISITED), (0, 0), (0, 0)],
        [(0, OPENING), (0, 7 * EDGE), (0, SURFACE), (-_X, OPENING), (-_Y, OPENING), (0, 0)],
    ]
)
"""Per flag: itself, and then the offset and the mask of each flag that predicts it."""
_PRIOR_COUNT: Final = 0.3


def encode_pages(pages: Bytes) -> bytes:
    """`pages` has the shape (count, *`PAGE_SHAPE`)."""
    coder = np.zeros(1, CODER_DTYPE)
    _code_pages(coder[0], pages)
    return bytes(coder["buffer"][0, : coder["position"][0]])


def decode_pages(data: bytes, count: int) -> Bytes:
    """Any `data` of at most `MAX_PAYLOAD_BYTES` decodes."""
    coder, pages = np.zeros(1, CODER_DTYPE), np.zeros((count, *PAGE_SHAPE), np.uint8)
    coder["is_decoding"], coder["buffer"][0, : len(data)] = True, np.frombuffer(data, np.uint8)
    _code_pages(coder[0], pages)
    return pages


@compile_kernel
def _code_pages(coder: Record, pages: Bytes) -> None:
    start_coding(coder)
    counts = np.full((len(_CONTEXTS), 32, 2), _PRIOR_COUNT)
    for page in pages:
        coded = np.zeros(_Z * (PAGE_SHAPE[0] + 2), np.uint8)
        for plane, contexts in enumerate(_CONTEXTS):
            flag = contexts[0, 1]
            for z, y, x in np.ndindex(PAGE_SHAPE):
                cell, context = _X * (x + 1) + _Y * (y + 1) + _Z * (z + 1), 0
                for index in range(1, len(contexts)):
                    context += context + (coded[cell + contexts[index, 0]] & contexts[index, 1] > 0)
                clear_count, set_count = counts[plane, context, 0], counts[plane, context, 1]
                probability = int(65534 * set_count / (clear_count + set_count)) + 1
                is_set = code_bit(coder, probability, page[z, y, x] & flag != 0)
                counts[plane, context, int(is_set)] += 1
                coded[cell] |= flag * is_set
                page[z, y, x] |= flag * is_set
    if not coder.is_decoding:
        finish_coding(coder)
