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
    RecordSet,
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
        record_set, after_key = request.record_set, request.after_key
        for record in request.records if can_store else ():
            if record.supersedes(self._read_record(record_set, record.key)):
                MARKERS.write(self._context.database, record_set.value, record.key, record)
        page = () if after_key is None else take_page(self._scan_records(record_set, after_key))
        digest = compute_digest(self._scan_records(record_set))
        self._send_summary(MarkerSummary(digest, after_key, page, record_set))

    def run_timer(self, now: float) -> None:
        if now >= self._summary_s:
            self._summary_s = now + SUMMARY_INTERVAL_S
            for record_set in RecordSet:
                if (digest := compute_digest(self._scan_records(record_set))) != _EMPTY_DIGEST:
                    self._send_summary(MarkerSummary(digest, None, (), record_set))

    def _send_summary(self, summary: MarkerSummary) -> None:
        key = (summary.record_set.name, summary.after_key is None)
        self._context.send_message(
            TABLET_ID,
            summary,
            TrafficClass.REPLICATION,
            key=key,
            priority=summary.record_set.priority,
        )

    def _read_record(self, record_set: RecordSet, key: bytes) -> MarkerRecord | None:
        with suppress(CorruptRecordError):
            return MARKERS.read(self._context.database, record_set.value, key)
        return None

    def _scan_records(
        self, record_set: RecordSet, after_key: bytes = b""
    ) -> Iterator[MarkerRecord]:
        query = "SELECT key FROM markers WHERE slot = ? AND key > ? ORDER BY key"
        for (key,) in self._context.database.execute(query, (record_set.value, after_key)):
            if record := self._read_record(record_set, key):
                byte_operations = _OPERATIONS_PER_BYTE * len(record.data)
                self._context.charge_operations(_OPERATIONS_PER_RECORD + byte_operations)
                yield record
