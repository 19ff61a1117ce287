"""A replica's copy of the operator's markers. It is read from flash, and takes no memory."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Final

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.marker_messages import (
    SUMMARY_INTERVAL_S,
    MarkerRecord,
    MarkerRequest,
    MarkerSummary,
    compute_digest,
    take_page,
)
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.store import MARKERS

_OPERATIONS_PER_RECORD: Final = 1000
_OPERATIONS_PER_BYTE: Final = 10
_EMPTY_DIGEST: Final = compute_digest(())


class MarkerCopies:
    """A corrupt record counts as absent, so the digest makes the tablet send it again."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._summary_s = 0.0

    def handle_request(self, request: MarkerRequest, *, can_store: bool) -> None:
        for record in request.records if can_store else ():
            if record.supersedes(self._read_record(record.key)):
                MARKERS.write(self._context.database, 0, record.key, record)
        after_key = request.after_key
        page = () if after_key is None else take_page(self._scan_records(after_key))
        self._send_summary(MarkerSummary(compute_digest(self._scan_records()), after_key, page))

    def run_timer(self, now: float) -> None:
        if now >= self._summary_s:
            self._summary_s = now + SUMMARY_INTERVAL_S
            if (digest := compute_digest(self._scan_records())) != _EMPTY_DIGEST:
                self._send_summary(MarkerSummary(digest, None, ()))

    def _send_summary(self, summary: MarkerSummary) -> None:
        key = ("markers", summary.after_key is None)
        self._context.send_message(TABLET_ID, summary, TrafficClass.REPLICATION, key=key)

    def _read_record(self, key: bytes) -> MarkerRecord | None:
        with suppress(CorruptRecordError):
            return MARKERS.read(self._context.database, 0, key)
        return None

    def _scan_records(self, after_key: bytes = b"") -> Iterator[MarkerRecord]:
        query = "SELECT key FROM markers WHERE slot = 0 AND key > ? ORDER BY key"
        for (key,) in self._context.database.execute(query, (after_key,)):
            if record := self._read_record(key):
                byte_operations = _OPERATIONS_PER_BYTE * len(record.data)
                self._context.charge_operations(_OPERATIONS_PER_RECORD + byte_operations)
                yield record
