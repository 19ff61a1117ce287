"""One shard's committed deltas whose acknowledgements are withheld, and when to ask about them.

They occupy no tile and no write slot. One query stands for all of them, at a growing interval.
Once a query is answered with an acknowledgement, all of them are due. Short of memory, a scout
keeps only what names them.
"""

import math
from array import array
from typing import Final, Generic, NamedTuple, TypeVar

_MIN_QUERY_INTERVAL_S: Final = 4.0
_MAX_QUERY_INTERVAL_S: Final = 30.0
_QUERY_INTERVAL_FRACTION: Final = 0.5
"""Of the time for which the shard has acknowledged nothing."""

_Write = TypeVar("_Write")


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
        self.writes.append(write)
        if now < self.query_at < math.inf:
            return
        interval_s = _MIN_QUERY_INTERVAL_S + _QUERY_INTERVAL_FRACTION * (now - self._withheld_at)
        max_interval_s = max(self._closing_s - now, _MIN_QUERY_INTERVAL_S)
        self.query_at = now + min(interval_s, max_interval_s, _MAX_QUERY_INTERVAL_S)

    def remove_write(self, now: float, write: _Write) -> None:
        """The shard has acknowledged `write` unasked. If it skipped an older one, ask for that."""
        query_at = now + _MIN_QUERY_INTERVAL_S
        is_in_order = write is self.writes[0] and not self.is_released
        self.query_at = query_at if is_in_order else min(self.query_at, query_at)
        self._withheld_at = now
        self.writes.remove(write)

    def release_writes(self, now: float) -> None:
        self._withheld_at, self.query_at = now, -math.inf
