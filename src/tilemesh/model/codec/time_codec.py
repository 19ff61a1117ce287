"""Codes a delta's observation times as a few runs of one tick each.

The items are the delta's sites, then its free cells, then its retraction. A run of sites gets its
oldest tick and a run of the others its newest, so rounding never closes a hole. The section is a
MessagePack array: each run's tick, as the change from the previous one, with the lengths between.
"""

from typing import Final

import msgspec
import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.codec.sections import decode_msgpack
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.layout import CELL_COUNT, PATCH_COUNT
from tilemesh.model.field.observation_times import MAX_TICK, UNTIMED, DeltaTimes
from tilemesh.model.field.retraction import FIRST_CELL_KEY
from tilemesh.model.field.site_codes import SiteCodes
from tilemesh.model.field.tile_state import Ticks
from tilemesh.model.kernel import Integers, Records
from tilemesh.protocol.geometry import CELL_FREE

_MIN_SPAN_TICKS: Final = 24
_MAX_RUN_COUNT: Final = 4
"""Of each kind. The span of a run doubles until this many suffice."""
MAX_SECTION_BYTES: Final = 3 + (2 * _MAX_RUN_COUNT + 1) * 8


def encode_times(times: DeltaTimes, has_retraction: bool) -> bytes:
    """Return no bytes for untimed evidence."""
    runs = _find_runs(times.site_ticks, np.minimum) + _find_runs(times.free_ticks, np.maximum)
    runs += [(times.retraction_tick, 1)] * has_retraction
    if all(tick <= UNTIMED for tick, _ in runs):
        return b""
    values, previous_tick = [], 0
    for tick, length in runs:
        values += [tick - previous_tick, length]
        previous_tick = tick
    return msgspec.msgpack.encode(values[:-1])


def decode_times(data: bytes, codes: SiteCodes, has_retraction: bool) -> DeltaTimes:
    values = decode_msgpack(data[: MAX_SECTION_BYTES + 1], list[int])
    free_count = int(np.count_nonzero(codes.cells == CELL_FREE))
    item_count = codes.site_count + free_count + has_retraction
    lengths = [*values[1::2], item_count - sum(values[1::2])]
    if len(values) % 2 == 0 or min(lengths) <= 0 or max(map(abs, values)) > MAX_TICK:
        raise MalformedDataError(f"observation times do not fit a delta of {item_count} items")
    ticks = np.repeat(np.cumsum(values[::2]).clip(UNTIMED, MAX_TICK), lengths)
    return DeltaTimes(ticks[: codes.site_count], ticks[codes.site_count :][:free_count], ticks[-1])


def encode_patch_ticks(keys: Integers, patches: Records, ticks: Ticks | None) -> bytes:
    """Code the `ticks` of the retracted `patches` among `keys`; return no bytes without any.

    The section is a MessagePack array with one tick per cell, as the change from the previous one.
    """
    if ticks is None or len(keys) == 0:
        return b""
    cell_ticks = np.zeros(CELL_COUNT, np.int64)
    np.maximum.at(cell_ticks, patches["key"] // PATCH_COUNT % CELL_COUNT, ticks)
    cells = np.unique(keys // PATCH_COUNT % CELL_COUNT)
    return msgspec.msgpack.encode(np.diff(cell_ticks[cells], prepend=0).tolist())


def decode_patch_ticks(data: bytes, keys: Integers) -> Integers:
    """Return the tick of each patch among the retracted `keys`."""
    values = decode_msgpack(data, list[int])
    cells = keys[keys < FIRST_CELL_KEY] // PATCH_COUNT % CELL_COUNT
    cells, indices = np.unique(cells, return_inverse=True)
    if not 0 < len(values) == len(cells) or max(map(abs, values)) > MAX_TICK:
        raise MalformedDataError(f"retraction times do not fit a retraction in {len(cells)} cells")
    return np.asarray(np.cumsum(values).clip(UNTIMED, MAX_TICK)[indices])


def _find_runs(ticks: Integers, select_tick: np.ufunc) -> list[tuple[int, int]]:
    """Return each run's tick and length."""
    starts = _find_run_starts(ticks)
    run_ticks, lengths = select_tick.reduceat(ticks, starts), np.diff(starts, append=len(ticks))
    return list(zip(run_ticks.tolist(), lengths.tolist(), strict=True))


@compile_kernel
def _find_run_starts(ticks: Integers) -> Integers:
    starts, span = np.zeros(len(ticks), np.int64), _MIN_SPAN_TICKS
    while True:
        run_count = low = high = 0
        for index, tick in enumerate(ticks):
            low, high = min(low, tick), max(high, tick)
            if index == 0 or high - low > span:
                starts[run_count], low, high = index, tick, tick
                run_count += 1
        if run_count <= _MAX_RUN_COUNT:
            return starts[:run_count]
        span *= 2
