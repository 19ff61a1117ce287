"""Codes a tile's verdicts with the range coder and adaptive probabilities.

A pixel repeats its predecessor along y, or else that along x, or else its value follows in full.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.codec import range_coder
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.kernel import Bytes, Integers, Record, as_int
from tilemesh.model.verification.layer import SHAPE, VERDICT_COUNT, Verdict, Verdicts

CODING_OPERATIONS: Final = 60 * VERDICT_COUNT

_TICK_BITS: Final = 24
_VALUE_BITS: Final = 3
_NEIGHBOR_CONTEXT_COUNT: Final = 8
_CONTEXT_COUNT: Final = _NEIGHBOR_CONTEXT_COUNT + 1 + (1 << _VALUE_BITS)


def encode_values(values: Bytes) -> bytes:
    return _encode_section(values, np.empty(0, np.int64))


def decode_values(data: bytes) -> Bytes:
    return _decode_section(data, np.empty(0, np.int64))


def encode_verdicts(verdicts: Verdicts) -> bytes:
    return _encode_section(verdicts.values, np.array(verdicts[1:], np.int64))


def decode_verdicts(data: bytes) -> Verdicts:
    ticks = np.zeros(2, np.int64)
    values = _decode_section(data, ticks)
    if not 0 < ticks[0] <= ticks[1]:
        raise MalformedDataError(f"verdicts have ticks from {ticks[0]} to {ticks[1]}")
    return Verdicts(values, *ticks.tolist())


def _encode_section(values: Bytes, ticks: Integers) -> bytes:
    coder = np.zeros(1, range_coder.CODER_DTYPE)[0]
    _code_section(coder, values.copy(), ticks)
    return bytes(coder["buffer"][: coder["position"]])


def _decode_section(data: bytes, ticks: Integers) -> Bytes:
    """Raises `MalformedDataError` unless `data` is exactly the encoding of its content."""
    coder, values = np.zeros(1, range_coder.CODER_DTYPE)[0], np.zeros(SHAPE, np.uint8)
    buffer = np.frombuffer(data[: len(coder["buffer"])], np.uint8)
    coder["is_decoding"], coder["buffer"][: len(buffer)] = True, buffer
    _code_section(coder, values, ticks)
    if values.max() > Verdict.DROP or _encode_section(values, ticks) != data:
        raise MalformedDataError(f"{len(data)} bytes do not parse as verdicts")
    return values


@compile_kernel
def _code_adaptive_bit(coder: Record, counts: Integers, context: int, bit: bool) -> bool:
    probability = (counts[context, 1] << 16) // (counts[context, 0] + counts[context, 1])
    bit = range_coder.code_bit(coder, probability, bit)
    counts[context, int(bit)] += 2
    return bit


@compile_kernel
def _code_section(coder: Record, values: Bytes, ticks: Integers) -> None:
    range_coder.start_coding(coder)
    for index in range(len(ticks)):
        ticks[index] = range_coder.code_bits(coder, ticks[index], _TICK_BITS)
    counts, last_y = np.ones((_CONTEXT_COUNT, 2), np.int64), values.shape[1] - 1
    for z in range(values.shape[2]):
        if not range_coder.code_bits(coder, int(values[:, :, z].any()), 1):
            continue
        for x, y in np.ndindex(values.shape[:2]):
            above = as_int(values[x - 1, y, z]) if x else 0
            left = as_int(values[x, y - 1, z]) if y else above
            corner = values[x - 1, y - 1, z] if x and y else above
            ahead = values[x - 1, min(y + 1, last_y), z] if x else above
            context = (left == above) + 2 * (corner == above) + 4 * (ahead == above)
            value, node = as_int(values[x, y, z]), _NEIGHBOR_CONTEXT_COUNT
            if _code_adaptive_bit(coder, counts, context, value == left):
                value = left
            elif left != above and _code_adaptive_bit(coder, counts, node, value == above):
                value = above
            else:
                prefix = 1
                for shift in range(_VALUE_BITS - 1, -1, -1):
                    bit = _code_adaptive_bit(coder, counts, node + prefix, value >> shift & 1 != 0)
                    prefix = 2 * prefix + bit
                value = prefix - (1 << _VALUE_BITS)
            values[x, y, z] = value
    range_coder.finish_coding(coder)
