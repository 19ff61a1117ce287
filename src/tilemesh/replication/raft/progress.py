"""The leader's knowledge of one follower, and the window of entries in flight to it."""

import math
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Final, NamedTuple

from tilemesh.replication.raft.messages import AppendReply, Incarnation

_MAX_WINDOW_BYTES: Final = 6000
"""Keeps a radio busy with a copy at 30% loss."""
_MIN_WINDOW_BYTES: Final = 500
"""On a congested path, more would expire in a queue before any batch is complete."""
_WINDOW_BATCH_COUNT: Final = 24
_WINDOW_ENTRY_COUNT: Final = 48
"""More small entries would overflow a follower's buffer for reordered batches."""


class Role(Enum):
    WITNESS = auto()
    """Receives no entries."""
    STANDBY = auto()
    """A witness that receives all but the newest entries."""
    MEMBER = auto()
    """Receives all entries, as a member or to become one."""


class InflightAppend(NamedTuple):
    round: int
    last_index: int
    size_bytes: int
    sent_s: float


@dataclass(slots=True)
class FollowerProgress:
    """Entries are never sent again on a timeout alone. An empty append follows them instead, and
    only its reply moves `next_index` back.
    """

    next_index: int
    min_round: int
    """A reply to an earlier round may come from an earlier incarnation."""
    probe_round: int | None
    """While set, entries wait for a reply to this round or a later one."""
    role: Role = Role.WITNESS
    incarnation: Incarnation | None = None
    waiting_s: float = math.inf
    """Since when the leader has been waiting for the follower to reply or to advance."""
    match_index: int = 0
    sequence: int = 0
    """With `match_index`, what `incarnation` has confirmed."""
    load_percent: int | None = None
    floor: int | None = None
    """As of the reply to `replied_round`."""
    is_retrying: bool = False
    """A request has timed out since the last reply."""
    can_store: bool = True
    free_bytes: int | None = None
    sent_index: int = 0
    sent_sequence: int = 0
    sent_commit: tuple[int, int] = (0, 0)
    """The committed sequence and the commit index of the last append."""
    sent_round: int = 0
    replied_round: int = 0
    sent_s: float = -math.inf
    first_request: tuple[int, float] | None = None
    """The round and the time of the first since the last reply, which retries would hide."""
    heartbeat_s: float = -math.inf
    replied_s: float = -math.inf
    advanced_s: float = -math.inf
    window_bytes: int = _MAX_WINDOW_BYTES
    """Shrinks with every batch that is lost, and grows with each that arrives."""
    in_flight: list[InflightAppend] = field(default_factory=list)

    @property
    def is_probe_due(self) -> bool:
        return self.probe_round is not None and self.sent_round < self.probe_round

    @property
    def accepts_entries(self) -> bool:
        if self.probe_round is not None:
            return self.is_probe_due
        return not self.in_flight or (
            sum(batch.size_bytes for batch in self.in_flight) < self.window_bytes
            and len(self.in_flight) < _WINDOW_BATCH_COUNT
            and self.sent_index - self.match_index < _WINDOW_ENTRY_COUNT
        )

    @property
    def is_disk_impaired(self) -> bool:
        return not self.can_store or self.free_bytes == 0

    @property
    def timer_start_s(self) -> float:
        """When the retransmission timeout began."""
        if self.in_flight and self.probe_round is None:
            return max(self.in_flight[0].sent_s, self.advanced_s)
        return self.sent_s

    def set_role(self, role: Role) -> None:
        if role is not self.role:
            self.role, self.sent_index = role, 0

    def handle_reply(self, now: float, reply: AppendReply) -> float | None:
        """Return the round trip that `reply` measures, if it measures one."""
        self.replied_s, self.load_percent = now, reply.load_percent
        self.can_store, self.is_retrying = reply.can_store, False
        self.free_bytes = reply.free_bytes
        is_new = reply.round > self.replied_round
        if reply.round >= self.replied_round:
            self.floor = reply.floor
        self.sequence = max(self.sequence, reply.sequence)
        if reply.match_index > self.match_index and self.replied_round:
            self.advanced_s = self.waiting_s = now
        self.match_index = max(self.match_index, reply.match_index)
        self.replied_round = max(self.replied_round, reply.round)
        round_trip_s = now - self.sent_s if reply.round == self.sent_round and is_new else None
        if self.first_request and reply.round >= self.first_request[0]:
            if reply.round == self.first_request[0]:
                round_trip_s = now - self.first_request[1]
            self.first_request = None
        while self.in_flight and self.in_flight[0].last_index <= self.match_index:
            batch = self.in_flight.pop(0)
            self.window_bytes = min(self.window_bytes + batch.size_bytes // 2, _MAX_WINDOW_BYTES)
            if batch.round == reply.round:
                round_trip_s = now - batch.sent_s
        if self.probe_round is not None and reply.round >= self.probe_round:
            if self.probe_round > self.min_round:  # The first probe only finds the log's end.
                lost_bytes = sum(batch.size_bytes for batch in self.in_flight)
                self.window_bytes = max(self.window_bytes - 3 * lost_bytes // 4, _MIN_WINDOW_BYTES)
            self.probe_round, self.next_index, self.sent_sequence = None, 0, self.sequence
            self.in_flight.clear()
        self.next_index = max(self.next_index, self.match_index + 1)
        if self.match_index >= self.sent_index:
            is_answered = self.replied_round >= self.sent_round and not self.in_flight
            self.waiting_s = math.inf if is_answered else now
        if self.replied_round >= self.sent_round:
            self.sent_sequence = self.sequence
        return round_trip_s
