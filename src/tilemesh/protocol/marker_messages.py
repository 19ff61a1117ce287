"""Messages by which the tablet keeps copies of the operator's markers on replicas.

Markers are a set of records that merge by `supersedes`, so copies need no order and no quorum.
"""

import hashlib
from collections.abc import Iterable
from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import Message, Payload, Unsigned

KEY_BYTES: Final = 16
CHANGE_KEY_PREFIX: Final = b"change"
CLOCK_LEAD_KEY: Final = b"clock_lead"
"""The keys of changed cells, and of the fastest clock's lead, are shorter than a marker's."""
SUMMARY_INTERVAL_S: Final = 5.0
_PAGE_BYTES: Final = 1000

Key = Annotated[bytes, msgspec.Meta(max_length=KEY_BYTES)]


class MarkerRecord(msgspec.Struct, frozen=True, array_like=True):
    """One marker, its tombstone, or a record of the tablet node. No replica decodes `data`."""

    key: Key
    version: Unsigned
    data: Payload

    def supersedes(self, other: "MarkerRecord | None") -> bool:
        """The higher `version` wins, and then the lower `data`."""
        return other is None or (self.version, other.data) > (other.version, self.data)


class MarkerRequest(Message, frozen=True, tag=25):
    """The replica stores `records`, and then answers with a `MarkerSummary`."""

    records: tuple[MarkerRecord, ...]
    after_key: Key | None
    """Unless None, requests the page of records that follows this key."""


class MarkerSummary(Message, frozen=True, tag=26):
    """A replica that holds records also sends this unasked, since the tablet may have lost them."""

    digest: Key
    """Of all records on the sender's disk."""
    after_key: Key | None
    records: tuple[MarkerRecord, ...]


def is_marker_key(key: bytes) -> bool:
    """Return False for the records of the tablet node, which the viewer does not store."""
    return len(key) == KEY_BYTES or not key.startswith((CHANGE_KEY_PREFIX, CLOCK_LEAD_KEY))


def compute_digest(records: Iterable[MarkerRecord]) -> bytes:
    """`records` are in ascending order of key."""
    digest = hashlib.blake2s(digest_size=8)
    for record in records:
        digest.update(msgspec.msgpack.encode(record))
    return digest.digest()


def take_page(records: Iterable[MarkerRecord]) -> tuple[MarkerRecord, ...]:
    """Return as many of the first `records` as one message carries."""
    page, byte_count = [], 0
    for record in records:
        page.append(record)
        if (byte_count := byte_count + len(record.key) + len(record.data)) >= _PAGE_BYTES:
            break
    return tuple(page)
