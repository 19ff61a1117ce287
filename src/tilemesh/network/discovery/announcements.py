"""Each tablet's announcement: a few bytes that the beacons flood to every node.

The higher version wins, and then the greater payload. A tablet stores none, so it overtakes any
announcement of an earlier boot that it hears, as an OSPF router does with its own link states
(RFC 2328, section 13.4). A node that hears an outdated one repeats its own copy.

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
        if received == known:
            return False
        if known and (advance > ANNOUNCEMENT_VERSION_MASK // 2 if advance else received < known):
            self._repeat_counts[received.tablet_index] = _REPEAT_COUNT
            return False
        if received.tablet_index == self._own_index:
            if known:
                self._store_successor(received, known.payload)
            return known is not None
        self._store_announcement(received)
        return True

    def repeat_announcements(self) -> None:
        """Advertise all as if they were new, for a neighbour that has restarted."""
        self._repeat_counts = dict.fromkeys(self._announcements, _REPEAT_COUNT)

    def raise_shared_value(self, value: bytes) -> bool:
        """Return whether `value` is greater than the known one."""
        if is_greater := value > self.shared_value:
            self.shared_value, self._shared_count = value, _REPEAT_COUNT
        return is_greater

    def pop_beacon_field(self, is_due: bool, max_count: int) -> list[Announcement]:
        """An announcement that `is_due`, or has changed, may wait for the shared value."""
        self._is_due |= is_due
        if self.shared_value and self._shared_count > 0:
            self._shared_count -= 1
            shared = Announcement(_SHARED_INDEX, 0, self.shared_value)
            return [shared, *self.pop_announcements(False, max_count - 1)]
        is_due, self._is_due, self._shared_count = self._is_due, False, 1
        return self.pop_announcements(is_due, max_count)

    def pop_announcements(self, is_due: bool, max_count: int) -> list[Announcement]:
        """Return the new versions, after the least recently advertised one if that `is_due`."""
        indices = [
            index
            for rank, index in enumerate(self._announcements)
            if index in self._repeat_counts or (is_due and rank == 0)
        ]
        return [self._pop_announcement(index) for index in indices[:max_count]]

    def _pop_announcement(self, index: int) -> Announcement:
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
