"""Messages by which the tablet keeps copies of the operator's markers on replicas.

Markers are a set of records that merge by `supersedes`, so copies need no order and no quorum.
"""

import hashlib
from collections.abc import Iterable
from enum import IntEnum
from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import Message, Payload, Unsigned

KEY_BYTES: Final = 16
CHANGE_KEY_PREFIX: Final = b"change"
CLOCK_LEAD_KEY: Final = b"clock_lead"
"""The keys of changed cells, and of the fastest clock's lead, in `RecordSet.NODE`."""
SUMMARY_INTERVAL_S: Final = 5.0
_PAGE_BYTES: Final = 1000

Key = Annotated[bytes, msgspec.Meta(max_length=KEY_BYTES)]


class RecordSet(IntEnum):
    """Each set has its own digest and messages, so that no marker waits for a large collapse."""

    MARKERS = 0
    NODE = 1
    """What the tablet node has derived from its views."""

    @property
    def priority(self) -> int:
        return int(self is RecordSet.MARKERS)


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
    record_set: RecordSet = RecordSet.MARKERS


class MarkerSummary(Message, frozen=True, tag=26):
    """A replica that holds records also sends this unasked, since the tablet may have lost them."""

    digest: Key
    """Of all records of `record_set` on the sender's disk."""
    after_key: Key | None
    records: tuple[MarkerRecord, ...]
    record_set: RecordSet = RecordSet.MARKERS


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
