"""A least-recently-used cache that is bounded in bytes."""

from collections.abc import Hashable
from typing import Final, Generic, TypeVar

_ENTRY_OVERHEAD_BYTES: Final = 300

Value = TypeVar("Value")


class ByteCache(Generic[Value]):
    def __init__(self, capacity_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._entries: dict[Hashable, tuple[Value, int]] = {}
        self.nbytes = 0

    def get_value(self, key: Hashable) -> Value | None:
        entry = self._entries.pop(key, None)
        if entry is None:
            return None
        self._entries[key] = entry
        return entry[0]

    def store_value(self, key: Hashable, value: Value, size_bytes: int) -> None:
        self.discard_value(key)
        self._entries[key] = value, size_bytes + _ENTRY_OVERHEAD_BYTES
        self.nbytes += size_bytes + _ENTRY_OVERHEAD_BYTES
        self.set_capacity(self._capacity_bytes)

    def set_capacity(self, capacity_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self.evict_values(capacity_bytes)

    def evict_values(self, max_bytes: int) -> None:
        while self._entries and self.nbytes > max_bytes:
            self.discard_value(next(iter(self._entries)))

    def discard_value(self, key: Hashable) -> None:
        if entry := self._entries.pop(key, None):
            self.nbytes -= entry[1]
