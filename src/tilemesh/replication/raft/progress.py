"""The leader's knowledge of one follower, and the window of entries in flight to it."""

import math
from collections import deque
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.replication.wire import AppendReply

YIELD_S: Final = 4.0
"""A catch-up yields to other traffic until it is this far behind `_MIN_CATCH_UP_BYTES_PER_S`."""

_WINDOW_BYTES: Final = 8000
"""Keeps a radio busy with a copy at 30% loss; twice as much is no faster."""
_URGENT_WINDOW_BYTES: Final = 4000
"""On a slow link, more would expire in the mesh's queue and be sent again."""
_WINDOW_BATCH_COUNT: Final = 24
_MIN_CATCH_UP_BYTES_PER_S: Final = 3000


class InflightAppend(NamedTuple):
    round: int
    last_index: int
    size_bytes: int
    sent_s: float


@dataclass(slots=True)
class FollowerProgress:
    """Entries are never sent again on a timeout alone. An empty probe follows them instead, and
    only its reply moves `next_index` back.
    """

    next_index: int
    min_round: int
    """A reply to an earlier round may come from before the follower's last start."""
    contact_s: float
    probe_round: int | None
    """While set, entries wait for a reply to this round or a later one."""
    nonce: int | None = None
    urgent_s: float = math.inf
    """When its catch-up stops yielding to other traffic."""
    match_index: int = 0
    commit_index: int = 0
    is_recovering: bool = False
    repair_count: int = 0
    counted_index: int = 0
    counted_round: int = 0
    """With `counted_index`, what the follower has confirmed while it was not recovering."""
    sent_round: int = 0
    replied_round: int = 0
    sent_s: float = -math.inf
    replied_s: float = -math.inf
    advanced_s: float = -math.inf
    timeout_count: int = 0
    traffic_class: TrafficClass = TrafficClass.REPLICATION
    in_flight: deque[InflightAppend] = field(default_factory=deque)

    @property
    def is_probe_due(self) -> bool:
        return self.probe_round is not None and self.sent_round < self.probe_round

    def accepts_entries(self, now: float) -> bool:
        if self.probe_round is not None:
            return self.is_probe_due
        in_flight_bytes = sum(batch.size_bytes for batch in self.in_flight)
        window_bytes = _WINDOW_BYTES if now < self.urgent_s else _URGENT_WINDOW_BYTES
        return in_flight_bytes < window_bytes and len(self.in_flight) < _WINDOW_BATCH_COUNT

    def get_waiting_s(self, now: float) -> float:
        """Return for how long the leader has been waiting for the follower to advance."""
        if self.in_flight and self.probe_round is None:
            return now - max(self.in_flight[0].sent_s, self.advanced_s)
        return now - self.sent_s

    def handle_reply(self, now: float, reply: AppendReply) -> float | None:
        """Return the round trip that `reply` measures, if it measures one."""
        self.contact_s = self.replied_s = now
        self.repair_count = reply.repair_count
        self._count_reply(reply)
        round_trip_s = None
        if reply.match_index > self.match_index:
            self.match_index, self.advanced_s, self.timeout_count = reply.match_index, now, 0
        self.commit_index = max(self.commit_index, reply.match_index - reply.uncommitted_count)
        while self.in_flight and self.in_flight[0].last_index <= self.match_index:
            batch = self.in_flight.popleft()
            self._extend_yielding(now, batch.size_bytes)
            if batch.round == reply.round:
                round_trip_s = now - batch.sent_s
        if self.probe_round is not None and reply.round >= self.probe_round:
            self.probe_round = None
            self.in_flight.clear()
            self.match_index, self.next_index = reply.match_index, reply.match_index + 1
        if not self.in_flight and not self.is_recovering:
            self.timeout_count = 0
        self.next_index = max(self.next_index, self.match_index + 1)
        self.replied_round = max(self.replied_round, reply.round)
        return round_trip_s

    def _extend_yielding(self, now: float, confirmed_bytes: int) -> None:
        if self.urgent_s < math.inf:
            earned_s = confirmed_bytes / _MIN_CATCH_UP_BYTES_PER_S
            self.urgent_s = min(max(self.urgent_s, now - YIELD_S) + earned_s, now + YIELD_S)

    def _count_reply(self, reply: AppendReply) -> None:
        if not reply.is_recovering:
            self.is_recovering = False
            self.counted_index = max(self.counted_index, reply.match_index)
            self.counted_round = max(self.counted_round, reply.round)
        elif reply.round > self.counted_round:
            self.is_recovering = True
            self.counted_index, self.min_round = 0, reply.round
