"""The last known position of each relay in the scope, spread by gossip in beacons.

Records carry an age, and the younger one wins, so a restart needs no sequence number.
"""

import itertools
from collections.abc import Container
from typing import Final

from tilemesh.network.discovery.beacons import PositionRecord

_REPEAT_COUNT: Final = 2.0
"""On each channel."""
_RECORD_BYTES: Final = 250


class RelayDirectory:
    def __init__(self) -> None:
        self.records: dict[int, PositionRecord] = {}
        """The least recently advertised first."""
        self.changes: dict[int, float] = {}
        """By relay: how often its landing or take-off is still to be advertised."""

    def get_memory_bytes(self) -> int:
        return len(self.records) * _RECORD_BYTES

    def add_record(self, record: PositionRecord) -> None:
        previous = self.records.get(record.node_id)
        if previous is None or record.observed_at > previous.observed_at:
            self.records[record.node_id] = record
            if _get_landing(record) != _get_landing(previous):
                self.changes[record.node_id] = _REPEAT_COUNT

    def retain_records(self, node_ids: Container[int]) -> None:
        for node_id in [node_id for node_id in self.records if node_id not in node_ids]:
            del self.records[node_id]
            self.changes.pop(node_id, None)

    def pop_records(self, count: int, channel_share: float) -> list[PositionRecord]:
        """Return `count` records for a share of the channels: changes, then the others."""
        changed_ids = sorted(self.changes, key=self.changes.__getitem__, reverse=True)
        node_ids = list(dict.fromkeys([*changed_ids, *itertools.islice(self.records, count)]))[
            :count
        ]
        for node_id in node_ids:
            self.records[node_id] = self.records.pop(node_id)
            if (remaining_count := self.changes.pop(node_id, 0) - channel_share) > 1e-6:
                self.changes[node_id] = remaining_count
        return [self.records[node_id] for node_id in node_ids]


def _get_landing(record: PositionRecord | None) -> bytes | None:
    return record.position if record and record.is_landed else None
