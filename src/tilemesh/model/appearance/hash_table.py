"""The replicated appearance of one tile: one hash table for the entries of all levels.

Only entries that are not zero have a slot. Slots store their keys and collisions are resolved by
linear probing, so two surfaces never share a parameter. The table doubles as it fills, and beyond
its largest size it drops the entries that explain the least colour.
"""

import struct
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance.blocks import (
    BLOCK_DTYPE,
    MAX_BLOCKS,
    MAX_STEP,
    STEP_FACTORS,
    Appearance,
)
from tilemesh.model.appearance.layout import ENTRY_COUNT, FEATURE_COUNT
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.layout import SITE_COUNT
from tilemesh.model.kernel import Record, Records, as_int

_HEADER: Final = struct.Struct("<BB")
"""The base-2 logarithm of the slot count, and the quantizer step."""
_SLOT_DTYPE: Final = np.dtype([("key", "<u2"), ("values", "i1", FEATURE_COUNT)])
"""Key 0 marks an empty slot. Keys up to `SITE_COUNT` hold a block's evidence."""
_EVIDENCE_ENTRY: Final = -1
_MIN_SIZE_BITS: Final = 6
_MAX_SIZE_BITS: Final = 12
_MAX_ENTRY_COUNT: Final = 3 * 2**_MAX_SIZE_BITS // 4
LOOKUP_OPERATIONS: Final = 30 * (ENTRY_COUNT + 1)
"""Reading or writing one block."""


def parse_table(data: bytes) -> bytes:
    """Return the table in `data`, or no bytes. Zeros at the end may be missing or in excess."""
    size_bits, step = _HEADER.unpack(data[: _HEADER.size].ljust(_HEADER.size, b"\0"))
    is_valid = _MIN_SIZE_BITS <= size_bits <= _MAX_SIZE_BITS and 0 < step <= MAX_STEP
    length = _HEADER.size + (_SLOT_DTYPE.itemsize << size_bits) if is_valid else 0
    if data[length:].strip(b"\0"):
        raise MalformedDataError(f"{len(data)} bytes after a tile's geometry are no feature table")
    return data[:length].ljust(length, b"\0")


def count_parameter_bytes(table: bytes) -> int:
    return FEATURE_COUNT * int(np.count_nonzero(_get_slots(table)["key"] > SITE_COUNT))


def read_table(table: bytes) -> Appearance:
    if not table:
        return Appearance()
    return Appearance(_HEADER.unpack_from(table)[1], _look_up_blocks(_get_slots(table)).tobytes())


def build_table(step: int, blocks: Records) -> bytes:
    min_magnitude = 1
    while (entry_count := _count_entries(blocks, min_magnitude)) > _MAX_ENTRY_COUNT:
        min_magnitude += 1 + min_magnitude // 4
    if entry_count == 0:
        return b""
    size_bits = max(_MIN_SIZE_BITS, ((4 * entry_count - 1) // 3).bit_length())
    slots = np.zeros(1 << size_bits, _SLOT_DTYPE)
    _insert_blocks(slots, blocks, min_magnitude)
    return _HEADER.pack(size_bits, step) + slots.tobytes()


def _get_slots(table: bytes) -> Records:
    return np.frombuffer(bytearray(table[_HEADER.size :]), _SLOT_DTYPE)


@compile_kernel
def _probe_slot(slots: Records, site: int, entry: int) -> tuple[int, int]:
    """Return the key of an entry, and the slot that holds it or else the empty slot for it."""
    key = 1 + (entry + 1) * SITE_COUNT + site
    slot = key * 2654435761 % (1 << 32) * len(slots) >> 32
    for _ in range(len(slots)):
        if slots[slot].key == key or slots[slot].key == 0:
            break
        slot = slot + 1 & len(slots) - 1
    return key, slot


@compile_kernel
def _look_up_blocks(slots: Records) -> Records:
    is_present = np.zeros(SITE_COUNT, np.bool_)
    for record in slots:
        if 0 < record.key <= SITE_COUNT:
            is_present[record.key - 1] = True
    sites = np.nonzero(is_present)[0][:MAX_BLOCKS]
    blocks: Records = np.zeros(len(sites), BLOCK_DTYPE)
    for index, block in enumerate(blocks):
        block.site = sites[index]
        for entry in range(_EVIDENCE_ENTRY, ENTRY_COUNT):
            key, slot = _probe_slot(slots, sites[index], entry)
            for column in range(FEATURE_COUNT if slots[slot].key == key else 0):
                if entry == _EVIDENCE_ENTRY:
                    block.weights[column] = slots[slot].values[column]
                else:
                    block.features[entry, column] = slots[slot].values[column]
    return blocks


@compile_kernel
def _needs_slot(block: Record, entry: int, min_magnitude: int) -> bool:
    if entry <= 0:
        return bool(block.weights[0] > 0)
    magnitude = 0
    for feature in range(FEATURE_COUNT):
        magnitude = max(magnitude, abs(as_int(block.features[entry, feature])))
    return bool(magnitude >= min_magnitude * STEP_FACTORS[entry])


@compile_kernel
def _count_entries(blocks: Records, min_magnitude: int) -> int:
    entry_count = 0
    for block in blocks:
        for entry in range(_EVIDENCE_ENTRY, ENTRY_COUNT):
            entry_count += _needs_slot(block, entry, min_magnitude)
    return entry_count


@compile_kernel
def _insert_blocks(slots: Records, blocks: Records, min_magnitude: int) -> None:
    for block in blocks:
        for entry in range(_EVIDENCE_ENTRY, ENTRY_COUNT):
            if not _needs_slot(block, entry, min_magnitude):
                continue
            key, slot = _probe_slot(slots, as_int(block.site), entry)
            slots[slot].key = key
            for column in range(FEATURE_COUNT):
                if entry == _EVIDENCE_ENTRY:
                    slots[slot].values[column] = block.weights[column]
                else:
                    slots[slot].values[column] = block.features[entry, column]
