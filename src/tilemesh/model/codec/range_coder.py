"""A binary range coder whose probabilities come from a small integer network.

One traversal serves encoding and decoding: `code_bit` takes the bit to encode, ignores it when
decoding, and returns the bit in both cases. A sequence of bits has one valid encoding.
"""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Record, as_int
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES

HIDDEN_COUNT: Final = 16
CONTEXT_VALUES: Final = 64
"""Each context of a symbol is an integer below this."""
MAX_CONTEXTS: Final = 17
CONTEXT_COUNT: Final = 92
NODE_COUNT: Final = 128
"""A node is one binary decision in the binarization of one type of symbol."""
WEIGHT_SCALE: Final = 32
MAX_LOGIT: Final = 11 * WEIGHT_SCALE

NETWORK_DTYPE: Final = np.dtype(
    [
        ("embeddings", "i1", CONTEXT_COUNT * CONTEXT_VALUES * HIDDEN_COUNT),
        ("outputs", "i1", NODE_COUNT * HIDDEN_COUNT),
        ("biases", "<i4", NODE_COUNT),
    ]
)
"""The hidden layer is the rectified sum of one embedding per context; each node has one output."""

CODER_DTYPE: Final = np.dtype(
    [
        ("low", np.int64),
        ("high", np.int64),
        ("value", np.int64),
        ("position", np.int64),  # Bytes shifted out. Those past the buffer are counted and dropped.
        ("is_decoding", np.int64),
        ("operation_count", np.int64),
        ("trace_length", np.int64),
        ("contexts", np.int64, MAX_CONTEXTS),
        ("hidden", np.int16, HIDDEN_COUNT),
        ("buffer", np.uint8, MAX_PAYLOAD_BYTES),
    ]
)
TRACE_DTYPE: Final = np.dtype(
    [("rows", np.int16, MAX_CONTEXTS), ("node", np.uint8), ("bit", np.uint8)]
)
"""One decision, recorded for training. `rows` indexes the embeddings and is padded with -1."""

_WORD_MASK: Final = 0xFFFFFFFF
_HALF_PROBABILITY: Final = 1 << 15


def _build_sigmoid_table() -> np.ndarray:
    """Return 16-bit probabilities by logit, from integers so that all processors agree."""
    fixed_one, step_factor = 1 << 48, 272_814_902_101_423  # 1 and exp(-1 / WEIGHT_SCALE)
    exponential, probabilities = fixed_one, []
    for _ in range(MAX_LOGIT + 1):
        probabilities.append(min((fixed_one << 16) // (fixed_one + exponential), 65535))
        exponential = exponential * step_factor >> 48
    return np.array([65536 - value for value in probabilities[:0:-1]] + probabilities, np.int64)


_PROBABILITIES: Final = _build_sigmoid_table()


@compile_kernel
def _read_byte(coder: Record, position: int) -> int:
    return as_int(coder.buffer[position]) if position < MAX_PAYLOAD_BYTES else 0


@compile_kernel
def start_coding(coder: Record) -> None:
    coder.high = _WORD_MASK
    for position in range(4):
        coder.value = coder.value << 8 | _read_byte(coder, position)


@compile_kernel
def _shift_byte(coder: Record, byte: int) -> None:
    if coder.position < MAX_PAYLOAD_BYTES:
        coder.buffer[coder.position] = byte
    coder.value = (coder.value << 8 & _WORD_MASK) | _read_byte(coder, coder.position + 4)
    coder.position += 1


@compile_kernel
def finish_coding(coder: Record) -> None:
    """Append the shortest suffix that, padded with zeros, lies in the final interval."""
    if coder.low > 0:
        _shift_byte(coder, (coder.low >> 24) + 1)


@compile_kernel
def code_bit(coder: Record, probability: int, bit: bool) -> bool:
    """Code one bit that is set with `probability` / 65,536."""
    split = coder.low + ((coder.high - coder.low) * probability >> 16)
    if coder.is_decoding:
        bit = coder.value <= split
    if bit:
        coder.high = split
    else:
        coder.low = split + 1
    while (coder.low ^ coder.high) >> 24 == 0:
        _shift_byte(coder, coder.low >> 24)
        coder.low = coder.low << 8 & _WORD_MASK
        coder.high = (coder.high << 8 & _WORD_MASK) | 255
    return bit


@compile_kernel
def code_bits(coder: Record, value: int, bit_count: int) -> int:
    """Code the low `bit_count` bits of `value` without a model."""
    result = 0
    for position in range(bit_count):
        result |= as_int(code_bit(coder, _HALF_PROBABILITY, value >> position & 1 != 0)) << position
    coder.operation_count += 12 * bit_count
    return result


@compile_kernel
def select_contexts(coder: Record, network: Record, first_context: int, context_count: int) -> None:
    """Compute the hidden layer from the first `context_count` values of `coder.contexts`."""
    hidden, embeddings = coder.hidden, network.embeddings
    for unit in range(HIDDEN_COUNT):
        hidden[unit] = 0
    for index in range(context_count):
        value = coder.contexts[index] & CONTEXT_VALUES - 1
        row = (first_context + index) * CONTEXT_VALUES + value
        coder.contexts[index] = row
        start = np.uint64(row * HIDDEN_COUNT)
        for unit in range(HIDDEN_COUNT):
            hidden[unit] += embeddings[start + np.uint64(unit)]
    for index in range(context_count, MAX_CONTEXTS):
        coder.contexts[index] = -1
    coder.operation_count += context_count * (HIDDEN_COUNT + 12)


@compile_kernel
def code_decision(coder: Record, network: Record, trace: Record, node: int, bit: bool) -> bool:
    """Code one bit under the selected contexts, and record it unless `trace` is full."""
    if coder.trace_length < len(trace):
        entry = trace[coder.trace_length]
        entry.node, entry.bit = node, bit
        for index in range(MAX_CONTEXTS):
            entry.rows[index] = coder.contexts[index]
        coder.trace_length += 1
    logit, start = np.int32(network.biases[node]), np.uint64(node * HIDDEN_COUNT)
    for unit in range(HIDDEN_COUNT):
        weight = network.outputs[start + np.uint64(unit)]
        logit = np.int32(logit + np.int32(max(coder.hidden[unit], np.int16(0))) * np.int32(weight))
    index = max(-MAX_LOGIT, min(MAX_LOGIT, (as_int(logit) + WEIGHT_SCALE // 2) // WEIGHT_SCALE))
    coder.operation_count += 2 * HIDDEN_COUNT + 16
    return code_bit(coder, _PROBABILITIES[MAX_LOGIT + index], bit)
