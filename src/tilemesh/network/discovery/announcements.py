"""Each tablet's announcement: a few bytes that the beacons flood to every node.

The higher version wins. A tablet stores none, so it overtakes any announcement of an earlier boot
that it hears, as an OSPF router does with its own link states (RFC 2328, section 13.4).

The *shared value* takes the same field of a beacon. It has no owner: the greatest one wins.
"""

from typing import Final

from tilemesh.network.discovery.beacons import ANNOUNCEMENT_VERSION_MASK, Announcement

_REPEAT_COUNT: Final = 3
"""A new version is in this many consecutive beacons on every channel."""
_ENTRY_BYTES: Final = 250
_SHARED_INDEX: Final = 15
"""The tablet index that marks the shared value."""


class AnnouncementTable:
    def __init__(self, own_index: int | None) -> None:
        """`own_index` is this node's index in `plan.tablet_ids`, if it is a tablet."""
        self._own_index = own_index
        self._announcements: dict[int, Announcement] = {}
        """By tablet index, the least recently advertised first."""
        self._repeat_counts: dict[int, int] = {}
        self.shared_value, self._shared_count = b"", 0
        """`_shared_count` beacons carry it in a row, and then every second one."""
        self._is_due = False

    @property
    def has_changes(self) -> bool:
        return bool(self._repeat_counts)

    def get_memory_bytes(self) -> int:
        return _ENTRY_BYTES * len(self._announcements)

    def get_payload(self, tablet_index: int) -> bytes | None:
        announcement = self._announcements.get(tablet_index)
        return announcement.payload if announcement else None

    def set_payload(self, payload: bytes) -> bool:
        """Return whether this tablet's announcement has changed."""
        if self._own_index is None:
            raise ValueError("only a tablet has an announcement")
        previous = self._announcements.get(self._own_index)
        if previous and previous.payload == payload:
            return False
        self._store_successor(previous or Announcement(self._own_index, 0, b""), payload)
        return True

    def add_announcement(self, received: Announcement) -> bool:
        """Return whether the table has changed."""
        if received.tablet_index == _SHARED_INDEX:
            return self.raise_shared_value(received.payload)
        known = self._announcements.get(received.tablet_index)
        advance = received.version - known.version & ANNOUNCEMENT_VERSION_MASK if known else 1
        if received == known or advance > ANNOUNCEMENT_VERSION_MASK // 2:
            return False
        if received.tablet_index == self._own_index:
            if known:
                self._store_successor(received, known.payload)
            return known is not None
        if advance:
            self._store_announcement(received)
        return advance > 0

    def raise_shared_value(self, value: bytes) -> bool:
        """Return whether `value` is greater than the known one."""
        if is_greater := value > self.shared_value:
            self.shared_value, self._shared_count = value, _REPEAT_COUNT
        return is_greater

    def pop_beacon_field(self, is_due: bool) -> Announcement | None:
        """An announcement that `is_due`, or has changed, may wait for the shared value."""
        self._is_due |= is_due or self.has_changes
        if self.shared_value and self._shared_count > 0:
            self._shared_count -= 1
            return Announcement(_SHARED_INDEX, 0, self.shared_value)
        is_due, self._is_due, self._shared_count = self._is_due, False, 1
        return self.pop_announcement() if is_due else None

    def pop_announcement(self) -> Announcement | None:
        """Return the one for the next beacon: a new version, or else each in turn."""
        index = next(iter(self._repeat_counts or self._announcements), None)
        if index is None:
            return None
        if (remaining_count := self._repeat_counts.pop(index, 0) - 1) > 0:
            self._repeat_counts[index] = remaining_count
        announcement = self._announcements[index] = self._announcements.pop(index)
        return announcement

    def _store_successor(self, previous: Announcement, payload: bytes) -> None:
        version = previous.version + 1 & ANNOUNCEMENT_VERSION_MASK
        self._store_announcement(Announcement(previous.tablet_index, version, payload))

    def _store_announcement(self, announcement: Announcement) -> None:
        self._announcements[announcement.tablet_index] = announcement
        self._repeat_counts[announcement.tablet_index] = _REPEAT_COUNT
