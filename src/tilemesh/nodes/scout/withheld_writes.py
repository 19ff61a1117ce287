"""One shard's committed deltas whose acknowledgements are withheld, and when to ask about them.

They occupy no tile and no write slot. One query stands for all of them, at a growing interval.
Once a query is answered with an acknowledgement, all of them are due. Short of memory, a scout
keeps only what names them.
"""

import bisect
import math
from array import array
from typing import Final, Generic, NamedTuple, Protocol, TypeVar

_MIN_QUERY_INTERVAL_S: Final = 4.0
_ARCHIVE_QUERY_INTERVAL_S: Final = 20.0
"""The least with a radio time. The leader acknowledges unasked, so a query only repairs a loss."""
_MAX_QUERY_INTERVAL_S: Final = 30.0
_QUERY_INTERVAL_FRACTION: Final = 0.5
"""Of the time for which the shard has acknowledged nothing."""


class _CommittedWrite(Protocol):
    committed_s: float


_Write = TypeVar("_Write", bound=_CommittedWrite)


class PackedDelta(NamedTuple):
    """A committed delta without its payload."""

    sequence: int
    tile: int
    base_version: int
    sample_count: int
    redundant_count: int


class WithheldWrites(Generic[_Write]):
    def __init__(self, now: float, closing_s: float) -> None:
        """From `closing_s` on, little radio time is left, and nothing else needs it."""
        self._closing_s = closing_s
        self.writes: list[_Write] = []
        """In the order of their commits, which is that of their acknowledgements."""
        self._packed_fields = array("I")
        self._withheld_at = now
        self.query_at = math.inf

    @property
    def is_empty(self) -> bool:
        return not (self.writes or self._packed_fields)

    @property
    def packed_bytes(self) -> int:
        return self._packed_fields.itemsize * len(self._packed_fields)

    def add_packed_delta(self, delta: PackedDelta) -> None:
        self._packed_fields.extend(delta)

    def pop_packed_delta(self) -> PackedDelta | None:
        fields = self._packed_fields[: len(PackedDelta._fields)]
        del self._packed_fields[: len(fields)]
        return PackedDelta(*fields) if fields else None

    @property
    def is_released(self) -> bool:
        return self.query_at == -math.inf

    def add_write(self, now: float, write: _Write) -> None:
        """A new delta postpones no query: a tablet may have archived the earlier ones."""
        bisect.insort(self.writes, write, key=lambda item: item.committed_s)
        if now < self.query_at < math.inf:
            return
        self.query_at = self._compute_query_time(now)

    def remove_write(self, now: float, write: _Write) -> None:
        """The shard has acknowledged `write` unasked. If it skipped an older one, ask for that."""
        self._withheld_at = now
        if write is self.writes[0] and not self.is_released:
            self.query_at = self._compute_query_time(now)
        else:
            self.query_at = min(self.query_at, now + _MIN_QUERY_INTERVAL_S)
        self.writes.remove(write)

    def release_writes(self, now: float) -> None:
        self._withheld_at, self.query_at = now, -math.inf

    def _compute_query_time(self, now: float) -> float:
        interval_s = _MIN_QUERY_INTERVAL_S + _QUERY_INTERVAL_FRACTION * (now - self._withheld_at)
        if self._closing_s < math.inf:
            interval_s = max(interval_s, _ARCHIVE_QUERY_INTERVAL_S)
        max_interval_s = max(self._closing_s - now, _MIN_QUERY_INTERVAL_S)
        return now + min(interval_s, max_interval_s, _MAX_QUERY_INTERVAL_S)
