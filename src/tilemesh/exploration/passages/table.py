"""The passages that one node knows, and their wire format.

A box is in voxels of the sector grid, and crosses one slab. Its finder has removed a margin for its
own pose error. Tables merge in any order, and a blocked passage stays blocked until it expires.
"""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Mask
from tilemesh.exploration.sectors import SectorGrid
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import ChargeOperations, Record, Records

LIFETIME_S: Final = 100.0
"""From when its finder saw it. The building may change, so an older passage is discarded."""
PASSAGE: Final = np.dtype(
    [
        ("start", np.int16, 3),
        ("stop", np.int16, 3),
        ("gate", np.int8, 2),  # From the middle of the box; 0, 0 if it needs none.
        ("slab", np.uint8),
        ("is_blocked", np.bool_),  # A drone has seen an obstacle in the box.
        ("is_marked", np.bool_),  # Not shared: it may be free in this drone's voxel map.
        ("found_at", np.float32),
        ("heard_at", np.float32),  # Its last broadcast in range; -inf if it has changed since.
    ],
    align=True,
)
_CODED_PASSAGE: Final = np.dtype(
    [
        ("start", "<i2", 3),
        ("size", "u1", 3),
        ("gate", "i1", 2),
        ("state", "u1"),  # The age in s, and `_BLOCKED`.
    ]
)
CODED_PASSAGE_BYTES: Final = _CODED_PASSAGE.itemsize
_BLOCKED: Final = 0x80
_CAPACITY: Final = 256
MAX_TABLE_BYTES: Final = _CAPACITY * PASSAGE.itemsize
_COVERED_SHARE: Final = 0.45
"""A box is new unless one known box holds this share of its volume."""
_REPLACED_SHARE: Final = 0.7
"""A new box replaces the known ones of which it holds this share."""
_PAIR_OPERATIONS: Final = 10


class PassageTable:
    def __init__(self, grid: SectorGrid, charge: ChargeOperations) -> None:
        self.slab_heights = grid.layer_edges[1:][grid.has_slab].astype(np.int64)[:256]
        self.extent = grid.extent
        self._rows: Records = np.zeros(0, PASSAGE)
        self._charge = charge

    @property
    def nbytes(self) -> int:
        return self._rows.nbytes + self.slab_heights.nbytes

    def clear(self) -> None:
        self._rows = np.zeros(0, PASSAGE)

    def list_passages(self, now: float) -> Records:
        """Return those that have not expired. They are writable until the table next changes."""
        if (is_expired := self._rows["found_at"] < now - LIFETIME_S).any():
            self._rows = self._rows[~is_expired]
        return self._rows

    def add_passages(self, now: float, passages: Records) -> None:
        """A full table drops the passage that was broadcast least recently."""
        known = self.list_passages(now)
        self._charge(_PAIR_OPERATIONS * len(known) * len(passages))
        self._rows = _merge_passages(known, passages)

    def merge_coded_passages(self, now: float, data: bytes, heard_at: float) -> None:
        """Ignore rows that are empty, have expired or cross no slab."""
        coded = np.frombuffer(data, _CODED_PASSAGE, len(data) // CODED_PASSAGE_BYTES)
        start = coded["start"].astype(np.int64)
        stop = start + coded["size"]
        slabs = np.searchsorted(self.slab_heights, start[:, 2], side="right")
        passages = np.zeros(len(coded), PASSAGE)
        passages["start"], passages["stop"], passages["slab"] = start, stop, slabs
        passages["gate"] = coded["gate"]
        passages["is_blocked"] = passages["is_marked"] = coded["state"] & _BLOCKED
        passages["found_at"], passages["heard_at"] = now - coded["state"] % _BLOCKED, heard_at
        is_valid: Mask = np.searchsorted(self.slab_heights, stop[:, 2]) > slabs
        is_valid &= (passages["stop"] > start).all(axis=1)
        self.add_passages(now, passages[is_valid & (passages["found_at"] >= now - LIFETIME_S)])


def encode_passages(now: float, passages: Records) -> bytes:
    coded = np.zeros(len(passages), _CODED_PASSAGE)
    coded["start"], coded["size"] = passages["start"], passages["stop"] - passages["start"]
    coded["gate"] = passages["gate"]
    ages_s = np.ceil(now - passages["found_at"]).clip(0, _BLOCKED - 1)
    coded["state"] = ages_s + _BLOCKED * passages["is_blocked"]
    return coded.tobytes()


@compile_kernel
def _measure_overlap(first: Record, second: Record) -> int:
    volume = int(first.slab == second.slab)
    for axis in range(3 * volume):
        stop = min(first.stop[axis], second.stop[axis])
        volume *= max(stop - max(first.start[axis], second.start[axis]), 0)
    return volume


@compile_kernel
def _merge_passages(known: Records, passages: Records) -> Records:
    count = len(known)
    rows = np.empty(min(count + len(passages), _CAPACITY), known.dtype)
    rows[:count] = known
    for passage in passages:
        is_new, volume = True, _measure_overlap(passage, passage)
        for row in rows[:count]:
            overlap = _measure_overlap(row, passage)
            if passage.is_blocked and overlap and not row.is_blocked:
                row.is_blocked, row.is_marked, row.heard_at = True, True, passage.heard_at
            if row.is_blocked and not passage.is_blocked:
                is_new &= overlap == 0
            elif overlap >= _COVERED_SHARE * volume:
                is_new, row.heard_at = False, max(row.heard_at, passage.heard_at)
        if not is_new:
            continue
        for index in range(count - 1, -1, -1):
            row = rows[index]
            if _measure_overlap(row, passage) >= _REPLACED_SHARE * _measure_overlap(row, row):
                count -= 1
                rows[index] = rows[count]
        index, oldest_at = count, math.inf
        for other in range(count if count == len(rows) else 0):
            heard_at = max(rows[other].heard_at, rows[other].found_at)
            if heard_at < oldest_at:
                index, oldest_at = other, heard_at
        rows[index] = passage
        count = max(count, index + 1)
    return rows[:count].copy()
