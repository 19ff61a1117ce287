"""A follower of one leader in one term: stores its entries in order, and watches for its loss."""

import math
from typing import Any, Final

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.replication.raft.failure_detector import Suspicion
from tilemesh.replication.raft.host import Host
from tilemesh.replication.raft.leader import MAX_COMMIT_NOTICE_DELAY_S, MEMBER_POLL_INTERVAL_S
from tilemesh.replication.raft.log import AnyLog
from tilemesh.replication.raft.messages import Append, AppendReply

RECENT_CONTACT_S: Final = 2.0

_REORDER_BUFFER_BYTES: Final = 24_000
_BUFFERED_OBJECT_BYTES: Final = 400


class Follower:
    def __init__(
        self, host: Host, log: AnyLog, now: float, leader: int, leader_commit_index: int
    ) -> None:
        self._host = host
        self._log = log
        self.leader = leader
        self.contact_s = now
        self.asked_s = math.inf
        """When the leader was first probed since `contact_s`."""
        self.has_waiting_client = False
        """A client has looked for the leader here since `contact_s`."""
        self.match_index = log.commit_index
        """The log is known to equal the leader's up to this index."""
        if log.is_superseded(log.commit_index):
            # Only a guess, which the next append checks. It is too low to confirm any entry.
            self.match_index = max(0, min(log.commit_index, leader_commit_index - 1))
        self.is_reply_due = False
        self._reported_can_store = True
        self._reported_floor: int | None = None
        self.nbytes = 0
        self._round = self._committed_sequence = 0
        self._early_appends: dict[int, Append[Any]] = {}
        """By previous index: the mesh may reorder messages."""

    def handle_append(self, now: float, append: Append[Any]) -> None:
        """A heartbeat is an append of round 0."""
        if not append.round and now > self.asked_s:
            self._host.timers.record_round_trip(self.leader, now - self.asked_s)
        self.contact_s, self.asked_s, self.has_waiting_client = now, math.inf, False
        self._round = max(self._round, append.round)
        self._committed_sequence = max(self._committed_sequence, append.committed_sequence)
        # The leader of an idle group asks nothing, and would take the disk for full for ever.
        self.is_reply_due |= append.round > 0 or self._host.can_store > self._reported_can_store
        log = self._log
        log.announced_commit = max(log.announced_commit, (append.term, append.commit_index))
        if not self._store_entries(append):
            self._buffer_append(append)
            return
        for previous_index in sorted(self._early_appends):
            if previous_index <= self.match_index:
                early_append = self._early_appends.pop(previous_index)
                self.nbytes -= self._count_bytes(early_append)
                self._store_entries(early_append)

    @property
    def is_waiting(self) -> bool:
        """Whether a client, an entry or a configuration waits for the leader."""
        log = self._log
        awaits_commit = log.commit_index < self.match_index or log.configuration.previous_voters
        return bool(awaits_commit) or self.has_waiting_client

    def needs_probe(self, now: float) -> bool:
        detector, quiet_s = self._host.detector, now - self.contact_s
        margin_s = self._host.timers.scale_timeout_by_saturation(RECENT_CONTACT_S)
        if quiet_s < margin_s:
            return False
        is_waiting = self.is_waiting
        interval_s = MAX_COMMIT_NOTICE_DELAY_S if is_waiting else MEMBER_POLL_INTERVAL_S
        return (
            quiet_s > interval_s + margin_s
            or detector.get_suspicion(now, self.leader) >= Suspicion.MISSING
            or (is_waiting and self.is_leader_silent(now))
        )

    def is_leader_silent(self, now: float) -> bool:
        return self._host.detector.measure_absence(now, self.leader) > RECENT_CONTACT_S

    def has_lost_leader(self, now: float) -> bool:
        detector = self._host.detector
        return now > self.asked_s and (
            detector.get_suspicion(now, self.leader) >= Suspicion.DOWN
            or detector.is_unresponsive(now, self.leader, self.asked_s, is_needed=self.is_waiting)
        )

    def check_floor(self) -> None:
        """The leader of an idle group asks nothing, but must know if its copies gather."""
        if self._host.node_id in self._log.configuration.in_sync:
            self.is_reply_due |= self._reported_floor not in (None, self._host.get_floor())

    def send_reply(self) -> None:
        log, configuration = self._log, self._log.configuration
        self.is_reply_due, self._reported_can_store = False, self._host.can_store
        self._reported_floor = self._host.get_floor()
        sequence = configuration.sequence if configuration.term == log.term else 0
        is_current = sequence >= max(1, self._committed_sequence)
        reply = AppendReply(
            log.group,
            log.term,
            self._round,
            self.match_index,
            sequence,
            None if is_current and log.incarnation in configuration.voters else log.incarnation,
            None if log.has_backlog else round(100 * self._host.mesh.get_load()),
            self._reported_floor,
            self._host.can_store,
            self._measure_free_bytes(),
        )
        self._host.send_message(
            self.leader, reply, TrafficClass.REPLICATION, key=("reply", log.group), priority=3
        )

    def _measure_free_bytes(self) -> int | None:
        """An in-sync member reports only that its flash is low, as 0."""
        if self._host.is_flash_low:
            return 0
        is_in_sync = self._host.node_id in self._log.configuration.in_sync
        return None if is_in_sync else self._host.measure_free_bytes()

    def _store_entries(self, append: Append[Any]) -> bool:
        """Return False if the log lacks the entry that precedes those of `append`."""
        log, index = self._log, append.previous_index
        if not self._has_entry(index, append.previous_term):
            return False
        for index, entry in enumerate(append.entries, append.previous_index + 1):
            if self._has_entry(index, entry.term):
                self._host.counters["duplicate_entries"] += 1
                continue
            if index > log.last_index + 1 or log.is_superseded(index):
                return False
            if index <= log.last_index:
                log.truncate_entries(index)
            log.append_entry(entry)
        self.match_index = max(self.match_index, index)
        log.advance_applicable_index(min(append.commit_index, self.match_index))
        return True

    def _has_entry(self, index: int, term: int) -> bool:
        """A contradicted entry of an earlier epoch may be acknowledged, so it is archived.

        That waits for a configuration of this epoch: an earlier one may name this log in sync.
        """
        log = self._log
        if not log.is_superseded(index) or log.get_term(index) == term:
            return log.has_entry(index, term)
        if self._host.can_store and not log.is_configuration_superseded:
            log.archive_entries(index)
            self.match_index = min(self.match_index, log.last_index)
        return False

    def _buffer_append(self, append: Append[Any]) -> None:
        size_bytes = self._count_bytes(append)
        if (
            append.entries
            and append.previous_index not in self._early_appends
            and self.nbytes + size_bytes <= _REORDER_BUFFER_BYTES
        ):
            self._early_appends[append.previous_index] = append
            self.nbytes += size_bytes

    def _count_bytes(self, append: Append[Any]) -> int:
        object_bytes = _BUFFERED_OBJECT_BYTES * (1 + len(append.entries))
        return object_bytes + sum(map(self._log.estimate_entry_bytes, append.entries))
