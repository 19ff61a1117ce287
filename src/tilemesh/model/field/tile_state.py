"""The replicated state of one tile: a two-level hash grid of 4,096 parameters, and its evidence.

The table has 1,024 slots of four int16 features. A coarse entry (one per site) holds a distance
and a YCoCg colour; a fine entry holds the distances of the site's four patches, and exists only
where they differ from the coarse one. Slots store their keys and collisions are resolved by linear
probing, so two surfaces never share a parameter. A `TileState` is immutable.
"""

import hashlib
from dataclasses import dataclass
from functools import cached_property
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance import hash_table
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.cell_sets import (
    CELL_SET_BYTES,
    CellSet,
)
from tilemesh.model.field.layout import CELL_COUNT, MAX_DISTANCE, MAX_SITES, PATCH_COUNT, SITE_COUNT
from tilemesh.model.field.patch_grid import sum_weights
from tilemesh.model.kernel import Bytes, Records, Shorts
from tilemesh.protocol.pose_error import NO_POSE_ERROR, POSE_ERROR_BYTES, PoseError

FORMAT_VERSION: Final = 3
"""With thin cells or a pose error. A state is stored in the lowest version that holds it."""
TIMED_VERSION: Final = 2
"""Of a state that has observation times."""
_UNTIMED_VERSION: Final = 1
_VERSION_BYTES: Final = 2
SLOT_COUNT: Final = MAX_SITES
FEATURE_COUNT: Final = 4
PARAMETER_COUNT: Final = SLOT_COUNT * FEATURE_COUNT
MODEL_BYTES_PER_TILE: Final = 2 * PARAMETER_COUNT
EMPTY_KEY: Final = -1
FINE_KEY_OFFSET: Final = SITE_COUNT
"""A coarse entry's key is its site; a fine entry's key is its site plus this."""

STATE_DTYPE: Final = np.dtype(
    [
        ("format_version", "<u2"),
        ("keys", "<i2", SLOT_COUNT),
        ("features", "<i2", (SLOT_COUNT, FEATURE_COUNT)),
        ("weights", "u1", (SLOT_COUNT, PATCH_COUNT)),  # Of a coarse entry; 0 means unobserved.
        ("free_cells", "u1", CELL_COUNT),  # 1 where some scout saw through the cell.
    ]
)
_TICK_BYTES: Final = 2 * 5 * CELL_COUNT
_OBJECT_BYTES: Final = 400


def compute_digest(data: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(data, digest_size=4).digest())


def _set_version(data: bytes, version: int) -> bytes:
    return version.to_bytes(_VERSION_BYTES, "little") + data[_VERSION_BYTES:]


@dataclass(frozen=True)
class TileState:
    data: bytes
    """One `STATE_DTYPE` record."""
    appearance: bytes = b""
    """See `appearance.hash_table`. In the stored form it comes last."""
    ticks: bytes = b""
    """See `observation_times`."""
    thin_cells: CellSet = 0
    """See `sampling.thin_returns`. In the stored form they follow `ticks`."""
    pose_error: PoseError = NO_POSE_ERROR
    """The largest of all merged deltas. In the stored form it follows `thin_cells`."""

    @staticmethod
    def create_blank() -> "TileState":
        table = np.zeros((), STATE_DTYPE)
        table["format_version"], table["keys"] = _UNTIMED_VERSION, EMPTY_KEY
        return TileState(table.tobytes())

    @staticmethod
    def from_bytes(data: bytes) -> "TileState":
        if len(data) < STATE_DTYPE.itemsize:
            raise MalformedDataError(
                f"a tile state has at least {STATE_DTYPE.itemsize} bytes, not {len(data)}"
            )
        version = int.from_bytes(data[:_VERSION_BYTES], "little")
        if version not in (_UNTIMED_VERSION, TIMED_VERSION, FORMAT_VERSION):
            raise MalformedDataError(f"tile state has format {version}, not {FORMAT_VERSION}")
        tick_bytes, rest = _TICK_BYTES * (version >= TIMED_VERSION), data[STATE_DTYPE.itemsize :]
        error_offset = tick_bytes + CELL_SET_BYTES * (version == FORMAT_VERSION)
        appearance_offset = error_offset + POSE_ERROR_BYTES * (version == FORMAT_VERSION)
        state = TileState(
            _set_version(data[: STATE_DTYPE.itemsize], _UNTIMED_VERSION),
            hash_table.parse_table(bytes(rest[appearance_offset:])),
            bytes(rest[:tick_bytes]).ljust(tick_bytes, b"\0"),
            int.from_bytes(rest[tick_bytes:error_offset], "little"),
            PoseError.from_bytes(rest[error_offset:appearance_offset]),
        )
        table = state.table
        if not _are_entries_valid(table["keys"], table["features"]):
            raise MalformedDataError("tile state has a key or a feature out of range")
        return state

    def to_bytes(self) -> bytes:
        if self.thin_cells or self.pose_error != NO_POSE_ERROR:
            data = _set_version(self.data, FORMAT_VERSION) + self.tick_table.tobytes()
            data += self.thin_cells.to_bytes(CELL_SET_BYTES, "little")
            return data + bytes(self.pose_error) + self.appearance
        data = _set_version(self.data, TIMED_VERSION) if self.ticks else self.data
        return data + self.ticks + self.appearance

    def matches(self, data: bytes) -> bool:
        """Return whether `data` is a stored form of this state. Final zeros carry no meaning."""
        return data.rstrip(b"\0") == self.to_bytes().rstrip(b"\0")

    @property
    def table(self) -> Records:
        """A read-only view of `data`."""
        return np.frombuffer(self.data, STATE_DTYPE).reshape(())

    @property
    def tick_table(self) -> Records:
        """A read-only (kind of evidence, cell) view of `ticks`."""
        return np.frombuffer(self.ticks or bytes(_TICK_BYTES), "<u2").reshape(-1, CELL_COUNT)

    @cached_property
    def digest(self) -> int:
        return compute_digest(self.to_bytes())

    @property
    def nbytes(self) -> int:
        return len(self.data) + len(self.ticks) + len(self.appearance) + _OBJECT_BYTES

    def count_parameter_bytes(self) -> int:
        """Count the bytes of the features in use, without their keys and evidence."""
        entry_count = int(np.count_nonzero(self.table["keys"] != EMPTY_KEY))
        return 2 * FEATURE_COUNT * entry_count + hash_table.count_parameter_bytes(self.appearance)


@compile_kernel
def _are_entries_valid(keys: Shorts, features: Shorts) -> bool:
    for slot in range(SLOT_COUNT):
        if not EMPTY_KEY <= keys[slot] < FINE_KEY_OFFSET + SITE_COUNT:
            return False
        for feature in range(FEATURE_COUNT):
            if not -MAX_DISTANCE <= features[slot, feature] <= MAX_DISTANCE:
                return False
    return True


@compile_kernel
def probe_slot(keys: Shorts, key: int) -> int:
    """Return the slot that holds `key`, else the empty slot for it, else -1."""
    start = (key * 2654435761 >> 16) % SLOT_COUNT
    for offset in range(SLOT_COUNT):
        slot = (start + offset) % SLOT_COUNT
        if keys[slot] == key or keys[slot] == EMPTY_KEY:
            return slot
    return -1


@compile_kernel
def find_slot(keys: Shorts, key: int) -> int:
    """Return the slot that holds `key`, or -1."""
    slot = probe_slot(keys, key)
    return slot if slot >= 0 and keys[slot] == key else -1


@compile_kernel
def select_victim(keys: Shorts, weights: Bytes) -> int:
    """Return the slot to reuse in a full table: a fine entry, else the least observed site."""
    victim, least_weight = 0, 1 << 30
    for slot in range(SLOT_COUNT):
        if keys[slot] >= FINE_KEY_OFFSET:
            return slot
        weight = sum_weights(weights, slot)
        if weight < least_weight:
            victim, least_weight = slot, weight
    return victim
