"""The replicated state of one tile: a two-level hash grid of parameters, and its evidence.

The table starts with 1,024 slots of four int16 features, and grows on demand. A coarse entry (one
per site) holds a distance and a YCoCg colour; a fine entry holds the distances of the site's four
patches, and exists only where they differ from the coarse one. Slots store their keys and
collisions are resolved by linear probing, so two surfaces never share a parameter. A `TileState`
is immutable.
"""

import hashlib
import io
import math
from dataclasses import dataclass, replace
from functools import cache, cached_property
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance import hash_table
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.cell_sets import (
    CELL_SET_BYTES,
    CellSet,
)
from tilemesh.model.field.layout import CELL_COUNT, MAX_DISTANCE, MAX_SITES, PATCH_COUNT, SITE_COUNT
from tilemesh.model.field.patch_grid import sum_weights
from tilemesh.model.findings.reports import decode_findings
from tilemesh.model.kernel import Bytes, Integers, Records, Shorts, as_int
from tilemesh.model.verification.layer import check_records
from tilemesh.protocol.pose_error import NO_POSE_ERROR, POSE_ERROR_BYTES, PoseError

FORMAT_VERSION: Final = 4
"""With ticks over 16 bits, a restored view, verdicts or findings. A state has the lowest
version for its content."""
THIN_CELL_VERSION: Final = 3
"""With thin cells, a pose error or a grown table."""
TIMED_VERSION: Final = 2
"""Of a state that has observation times."""
_UNTIMED_VERSION: Final = 1
_VERSION_BYTES: Final = 1
SLOT_COUNT: Final = MAX_SITES
_GROWTH_SLOTS: Final = 512
_MAX_GROWTH_COUNT: Final = (2 * SITE_COUNT - SLOT_COUNT) // _GROWTH_SLOTS
FEATURE_COUNT: Final = 4
PARAMETER_COUNT: Final = SLOT_COUNT * FEATURE_COUNT
MODEL_BYTES_PER_TILE: Final = 2 * PARAMETER_COUNT
EMPTY_KEY: Final = -1
FINE_KEY_OFFSET: Final = SITE_COUNT
"""A coarse entry's key is its site; a fine entry's key is its site plus this."""

_TICK_COUNT: Final = 5 * CELL_COUNT
_LOW_TICK_BYTES: Final = 2 * _TICK_COUNT
_RESTORED_TICK_BYTES: Final = 4
_LENGTH_BYTES: Final = 2
_FINDINGS_FLAG: Final = 1 << 15
"""In the length of the verdicts."""
_FINDINGS_BLOCK_BYTES: Final = 128
"""Most changes of the findings then move no later field, which a stored difference would hold."""
_OBJECT_BYTES: Final = 400


@cache
def _create_table_dtype(growth_count: int) -> np.dtype[np.void]:
    slot_count = SLOT_COUNT + growth_count * _GROWTH_SLOTS
    return np.dtype(
        [
            ("format_version", "u1"),
            ("growth_count", "u1"),
            ("keys", "<i2", slot_count),
            ("features", "<i2", (slot_count, FEATURE_COUNT)),
            ("weights", "u1", (slot_count, PATCH_COUNT)),  # Of a coarse entry; 0 means unobserved.
            ("free_cells", "u1", CELL_COUNT),  # 1 where some scout saw through the cell.
        ]
    )


STATE_DTYPE: Final = _create_table_dtype(0)
TICK_DTYPE: Final = np.uint32
Ticks = NDArray[np.uint32]


def compute_digest(data: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(data, digest_size=4).digest())


def _pad_length(length: int) -> int:
    return length + -length % _FINDINGS_BLOCK_BYTES


def _set_version(data: bytes, version: int) -> bytes:
    return version.to_bytes(_VERSION_BYTES, "little") + data[_VERSION_BYTES:]


@dataclass(frozen=True)
class TileState:
    data: bytes
    """One record of `_create_table_dtype`."""
    appearance: bytes = b""
    """See `appearance.hash_table`. In the stored form it comes last."""
    ticks: bytes = b""
    """The low 16 bits of each tick, then their third bytes if any is set; see `tick_table`."""
    thin_cells: CellSet = 0
    """See `sampling.thin_returns`. In the stored form they follow `ticks`."""
    pose_error: PoseError = NO_POSE_ERROR
    """The largest of all merged deltas. In the stored form it follows `thin_cells`."""
    restored_tick: int = 0
    """See `restored_views`. In the stored form, it and the third bytes follow `pose_error`."""
    verification: bytes = b""
    """See `verification.layer`. In the stored form it follows those, after its length."""
    findings: bytes = b""
    """See `findings.reports`. If present, it follows `verification` in the same way, padded."""

    @staticmethod
    def create_blank(min_slot_count: int = SLOT_COUNT) -> "TileState":
        growth_count = math.ceil((min_slot_count - SLOT_COUNT) / _GROWTH_SLOTS)
        table = np.zeros((), _create_table_dtype(growth_count))
        table["growth_count"] = growth_count
        table["format_version"], table["keys"] = _UNTIMED_VERSION, EMPTY_KEY
        return TileState(table.tobytes())

    @staticmethod
    def from_bytes(data: bytes) -> "TileState":
        if len(data) < STATE_DTYPE.itemsize:
            raise MalformedDataError(
                f"a tile state has at least {STATE_DTYPE.itemsize} bytes, not {len(data)}"
            )
        version = int.from_bytes(data[:_VERSION_BYTES], "little")
        if not _UNTIMED_VERSION <= version <= FORMAT_VERSION:
            raise MalformedDataError(f"tile state has format {version}, not {FORMAT_VERSION}")
        growth_count = data[_VERSION_BYTES]
        if growth_count > _MAX_GROWTH_COUNT * (version >= THIN_CELL_VERSION):
            raise MalformedDataError(f"tile state has format {version} and {growth_count=}")
        stream = io.BytesIO(data)

        def read_field(size_bytes: int, min_version: int) -> bytes:
            size_bytes *= version >= min_version
            return stream.read(size_bytes).ljust(size_bytes, b"\0")

        table_data = read_field(_create_table_dtype(growth_count).itemsize, _UNTIMED_VERSION)
        low_ticks = read_field(_LOW_TICK_BYTES, TIMED_VERSION)
        thin_cells = int.from_bytes(read_field(CELL_SET_BYTES, THIN_CELL_VERSION), "little")
        pose_error = PoseError.from_bytes(read_field(POSE_ERROR_BYTES, THIN_CELL_VERSION))
        restored_tick = int.from_bytes(read_field(_RESTORED_TICK_BYTES, FORMAT_VERSION), "little")
        high_ticks = read_field(_TICK_COUNT, FORMAT_VERSION)
        length = int.from_bytes(read_field(_LENGTH_BYTES, FORMAT_VERSION), "little")
        has_findings, verification_bytes = divmod(length, _FINDINGS_FLAG)
        verification = check_records(read_field(verification_bytes, FORMAT_VERSION))
        length = int.from_bytes(read_field(_LENGTH_BYTES * has_findings, FORMAT_VERSION), "little")
        decode_findings(findings := read_field(_pad_length(length), FORMAT_VERSION)[:length])
        state = TileState(
            _set_version(table_data, _UNTIMED_VERSION),
            hash_table.parse_table(stream.read()),
            low_ticks + high_ticks * any(high_ticks),
            thin_cells,
            pose_error,
            restored_tick,
            verification,
            findings,
        )
        table = state.table
        if not _are_entries_valid(table["keys"], table["features"]):
            raise MalformedDataError("tile state has a key or a feature out of range")
        return state

    def to_bytes(self) -> bytes:
        version = self._select_version()
        ticks = self.ticks.ljust(_LOW_TICK_BYTES + _TICK_COUNT, b"\0")
        fields = [_set_version(self.data, version)]
        if version >= TIMED_VERSION:
            fields.append(ticks[:_LOW_TICK_BYTES])
        if version >= THIN_CELL_VERSION:
            fields += self.thin_cells.to_bytes(CELL_SET_BYTES, "little"), bytes(self.pose_error)
        if version >= FORMAT_VERSION:
            fields.append(self.restored_tick.to_bytes(_RESTORED_TICK_BYTES, "little"))
            fields.append(ticks[_LOW_TICK_BYTES:])
            length = len(self.verification) + _FINDINGS_FLAG * bool(self.findings)
            fields += length.to_bytes(_LENGTH_BYTES, "little"), self.verification
        if length := len(self.findings):
            fields.append(length.to_bytes(_LENGTH_BYTES, "little"))
            fields.append(self.findings.ljust(_pad_length(length), b"\0"))
        return b"".join([*fields, self.appearance])

    def _select_version(self) -> int:
        has_layers = self.verification or self.findings
        if self.restored_tick or has_layers or len(self.ticks) > _LOW_TICK_BYTES:
            return FORMAT_VERSION
        if self.thin_cells or self.pose_error != NO_POSE_ERROR or self.slot_count > SLOT_COUNT:
            return THIN_CELL_VERSION
        return TIMED_VERSION if self.ticks else _UNTIMED_VERSION

    def matches(self, data: bytes) -> bool:
        """Return whether `data` is a stored form of this state. Final zeros carry no meaning."""
        return data.rstrip(b"\0") == self.to_bytes().rstrip(b"\0")

    @property
    def table(self) -> Records:
        """A read-only view of `data`."""
        return np.frombuffer(self.data, _create_table_dtype(self.data[_VERSION_BYTES])).reshape(())

    @property
    def slot_count(self) -> int:
        return SLOT_COUNT + self.data[_VERSION_BYTES] * _GROWTH_SLOTS

    def reserve_slots(self, sites: Integers) -> "TileState":
        """Return the state with room for a coarse and a fine entry of each of `sites`."""
        keys, is_used = self.table["keys"], np.zeros(FINE_KEY_OFFSET + SITE_COUNT, np.bool_)
        is_used[keys[keys != EMPTY_KEY]] = is_used[sites] = is_used[sites + FINE_KEY_OFFSET] = True
        return self.resize_table(int(np.count_nonzero(is_used)))

    def resize_table(self, min_slot_count: int) -> "TileState":
        """Return the state with at least `min_slot_count` slots. A table never shrinks."""
        if min_slot_count <= self.slot_count:
            return self
        old, new = self.table.copy(), TileState.create_blank(min_slot_count).table.copy()
        copy_observed_entries(
            old["keys"],
            old["features"],
            old["weights"],
            new["keys"],
            new["features"],
            new["weights"],
        )
        new["free_cells"] = old["free_cells"]
        return replace(self, data=new.tobytes())

    @property
    def tick_table(self) -> Ticks:
        """A new (kind of evidence, cell) array of the ticks of `observation_times`."""
        data = self.ticks or bytes(_LOW_TICK_BYTES)
        ticks = np.frombuffer(data, "<u2", _TICK_COUNT).astype(TICK_DTYPE)
        if high_ticks := data[_LOW_TICK_BYTES:]:
            ticks |= np.frombuffer(high_ticks, np.uint8).astype(TICK_DTYPE) << 16
        return ticks.reshape(-1, CELL_COUNT)

    def replace_ticks(self, ticks: Ticks) -> "TileState":
        """Return the state whose `tick_table` is `ticks`, which have at most 24 bits."""
        high_ticks = (ticks >> 16).astype(np.uint8)
        data = ticks.astype("<u2").tobytes() + high_ticks.tobytes() * bool(high_ticks.any())
        return replace(self, ticks=data)

    @cached_property
    def digest(self) -> int:
        return compute_digest(self.to_bytes())

    @property
    def nbytes(self) -> int:
        return (
            sum(
                map(len, (self.data, self.ticks, self.appearance, self.verification, self.findings))
            )
            + _OBJECT_BYTES
        )

    def count_parameter_bytes(self) -> int:
        """Count the bytes of the features in use, without their keys and evidence."""
        entry_count = int(np.count_nonzero(self.table["keys"] != EMPTY_KEY))
        return 2 * FEATURE_COUNT * entry_count + hash_table.count_parameter_bytes(self.appearance)


@compile_kernel
def _are_entries_valid(keys: Shorts, features: Shorts) -> bool:
    for slot in range(len(keys)):
        if not EMPTY_KEY <= keys[slot] < FINE_KEY_OFFSET + SITE_COUNT:
            return False
        for feature in range(FEATURE_COUNT):
            if not -MAX_DISTANCE <= features[slot, feature] <= MAX_DISTANCE:
                return False
    return True


@compile_kernel
def probe_slot(keys: Shorts, key: int) -> int:
    """Return the slot that holds `key`, else the empty slot for it, else -1."""
    start = (key * 2654435761 >> 16) % len(keys)
    for offset in range(len(keys)):
        slot = (start + offset) % len(keys)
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
    for slot in range(len(keys)):
        if keys[slot] >= FINE_KEY_OFFSET:
            return slot
        weight = sum_weights(weights, slot)
        if weight < least_weight:
            victim, least_weight = slot, weight
    return victim


@compile_kernel
def copy_observed_entries(
    keys: Shorts,
    features: Shorts,
    weights: Bytes,
    new_keys: Shorts,
    new_features: Shorts,
    new_weights: Bytes,
) -> None:
    """Rehash the sites that still have a patch into a blank table, which frees the other slots."""
    for slot in range(len(keys)):
        coarse = find_slot(keys, keys[slot] % FINE_KEY_OFFSET) if keys[slot] >= 0 else -1
        if coarse >= 0 and sum_weights(weights, coarse) > 0:
            new_slot = probe_slot(new_keys, as_int(keys[slot]))
            new_keys[new_slot] = keys[slot]
            for column in range(FEATURE_COUNT):
                new_features[new_slot, column] = features[slot, column]
                new_weights[new_slot, column] = weights[slot, column]
