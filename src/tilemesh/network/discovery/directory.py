"""The last known position of every relay, spread by gossip in beacons.

Records carry an age, and the younger one wins, so a restart needs no sequence number.
"""

import itertools
from typing import Final

from tilemesh.network.discovery.beacons import PositionRecord

_NEWS_REPEAT_COUNT: Final = 2
_RECORD_BYTES: Final = 250


class RelayDirectory:
    def __init__(self) -> None:
        self.records: dict[int, PositionRecord] = {}
        """The least recently advertised first."""
        self.news: dict[int, int] = {}
        """By relay: how often its landing or take-off is still to be advertised."""

    def get_memory_bytes(self) -> int:
        return len(self.records) * _RECORD_BYTES

    def add_record(self, record: PositionRecord) -> None:
        previous = self.records.get(record.node_id)
        if previous is None or record.observed_at > previous.observed_at:
            self.records[record.node_id] = record
            if _get_landing(record) != _get_landing(previous):
                self.news[record.node_id] = _NEWS_REPEAT_COUNT

    def pop_records(self, count: int) -> list[PositionRecord]:
        """Return `count` records to advertise: news, and then all others in turn."""
        news = sorted(self.news, key=self.news.__getitem__, reverse=True)
        node_ids = list(dict.fromkeys([*news, *itertools.islice(self.records, count)]))[:count]
        for node_id in node_ids:
            self.records[node_id] = self.records.pop(node_id)
            if (remaining_count := self.news.pop(node_id, 0) - 1) > 0:
                self.news[node_id] = remaining_count
        return [self.records[node_id] for node_id in node_ids]


def _get_landing(record: PositionRecord | None) -> bytes | None:
    return record.position if record and record.is_landed else None
