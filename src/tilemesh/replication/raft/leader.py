"""The leader of one term: sends entries, commits them, and confirms who holds them."""

import math
from collections import defaultdict
from collections.abc import Callable
from typing import Final, NamedTuple

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Submit
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.log import ShardLog, estimate_entry_bytes
from tilemesh.replication.raft.progress import YIELD_S, FollowerProgress, InflightAppend
from tilemesh.replication.wire import Append, AppendReply, Entry, MembershipChange, compact_entries

CONTACT_TIMEOUT_S: Final = 12.0
"""Without a message about their shard for this long, leader and follower are disconnected."""

_BATCH_BYTES: Final = 2000
_BATCH_ENTRY_COUNT: Final = 32
_MAX_BATCH_INTERVAL_S: Final = 0.5
_CATCH_UP_LAG: Final = 32
"""Entries further behind the commit index than this belong to a catch-up."""
_MAX_PROBE_INTERVAL_S: Final = 4.0
_MAX_CONFIRMATION_COUNT: Final = 96
_CONFIRMATION_BYTES: Final = 600
_PROGRESS_BYTES: Final = 5000


class _Confirmation(NamedTuple):
    round: int
    log_index: int
    callback: Callable[[float], None]


class Leader:
    def __init__(
        self,
        context: ReplicaContext,
        log: ShardLog,
        now: float,
        forced_change: MembershipChange | None = None,
    ) -> None:
        self._context = context
        self._log = log
        self._round = 0
        self._confirmations: list[_Confirmation] = []
        self._released_index = self._released_round = 0
        """Entries and confirmations up to these may be sent."""
        self._released_s = -math.inf
        self.start_s = now
        self.is_forced = forced_change is not None
        """Leads by the operator's override, and no follower has recovered yet."""
        self.is_transferring = False
        """New deltas are held off, so that a successor can catch up."""
        self.first_index = self.propose_command(forced_change)
        self.followers: dict[int, FollowerProgress] = {}
        for voter in sorted(log.get_voters() - {context.node_id}):
            self.add_follower(now, voter, self.first_index)

    @property
    def nbytes(self) -> int:
        return (
            len(self.followers) * _PROGRESS_BYTES + len(self._confirmations) * _CONFIRMATION_BYTES
        )

    def propose_command(self, command: Submit | MembershipChange | None) -> int:
        self._log.append_entry(Entry(self._log.term, command))
        return self._log.last_index

    def add_follower(
        self, now: float, replica: int, next_index: int | None = None
    ) -> FollowerProgress:
        """Start without assumptions about `replica`; its earlier replies no longer count."""
        next_round = self._round + 1
        progress = FollowerProgress(
            next_index or self._log.last_index + 1, next_round, now, next_round
        )
        self.followers[replica] = progress
        return progress

    def record_nonce(self, now: float, replica: int, nonce: int) -> None:
        """A new nonce means that `replica` has restarted, and may have lost what it confirmed."""
        if replica in self.followers and self.followers[replica].nonce != nonce:
            contact_s = self.followers[replica].contact_s
            progress = self.add_follower(now, replica)
            progress.nonce, progress.is_recovering, progress.contact_s = nonce, True, contact_s

    def record_contact(self, now: float, replica: int) -> None:
        if replica in self.followers:
            self.followers[replica].contact_s = now

    def confirm_index(self, index: int, callback: Callable[[float], None]) -> bool:
        """Call back once `index` is applied and a quorum has confirmed it after this call."""
        if len(self._confirmations) >= _MAX_CONFIRMATION_COUNT:
            return False
        self._confirmations.append(_Confirmation(self._round + 1, index, callback))
        return True

    def run_confirmations(self, now: float) -> None:
        waiting, self._confirmations = self._confirmations, []
        for confirmation in waiting:
            round_number, index, callback = confirmation
            if index <= self._log.record.applied_index and self.is_stored(index, round_number):
                callback(now)
            else:
                self._confirmations.append(confirmation)

    def is_stored(self, index: int, min_round: int = 0) -> bool:
        """Return whether a quorum has confirmed `index`, in `min_round` or later."""
        return self._is_quorum(lambda p: p.counted_index >= index and p.counted_round >= min_round)

    def has_contact(self, now: float) -> bool:
        return self.is_forced or self._is_quorum(lambda p: now - p.contact_s < CONTACT_TIMEOUT_S)

    def can_commit(self, now: float) -> bool:
        return self._is_quorum(
            lambda p: p.counted_index > 0 and now - p.contact_s < CONTACT_TIMEOUT_S
        )

    def count_follower_lag(self, now: float) -> int:
        """Return how many committed entries the slowest responsive follower lacks."""
        commit_index = self._log.commit_index
        return max((commit_index - p.match_index for p in self._list_responsive(now)), default=0)

    def competes_with_repair(self, now: float) -> bool:
        """Return whether a write would load a replica that is repairing any shard."""
        return self._context.repair_count > 0 or any(
            progress.repair_count for progress in self._list_responsive(now)
        )

    def handle_reply(self, now: float, source: int, reply: AppendReply) -> None:
        progress = self.followers.get(source)
        if (
            progress is None
            or not progress.min_round <= reply.round <= self._round
            or reply.match_index > self._log.last_index
        ):
            return
        round_trip_s = progress.handle_reply(now, reply)
        if round_trip_s is not None and progress.traffic_class == TrafficClass.REPLICATION:
            self._context.peers.record_round_trip(source, round_trip_s)
        self.is_forced = self.is_forced and reply.is_recovering

    def advance_commit(self) -> None:
        log = self._log
        if log.commit_index == log.last_index:
            return
        voters = log.get_voters()
        for index in sorted({log.last_index, *(p.counted_index for p in self.followers.values())}):
            if index > log.commit_index and index >= self.first_index and self.is_stored(index):
                log.advance_commit(index)
        for removed in voters - log.get_voters():
            self.followers.pop(removed, None)

    def send_entries(self, now: float) -> float:
        """Send what is due, and return when to call again for what is held back.

        Followers at the same index share one transmission.
        """
        release_s = self._release_batch(now)
        while batches := self._group_followers(now):
            for (next_index, traffic_class), followers in batches.items():
                entries = self._read_batch(next_index)
                self._send_append(now, followers, next_index, entries, traffic_class)
        voters = self._log.get_voters()
        idle_followers = defaultdict(list)
        for follower, progress in self.followers.items():
            is_needed = progress.replied_round == progress.sent_round < self._released_round
            if progress.is_probe_due or (is_needed and follower in voters):
                idle_followers[progress.next_index].append(follower)
        for next_index, followers in idle_followers.items():
            self._send_append(now, followers, next_index, (), TrafficClass.REPLICATION)
        return release_s

    def send_probes(self, now: float) -> None:
        """Ask followers that are overdue for their state, behind the entries sent to them."""
        for follower, progress in self.followers.items():
            if self._is_up_to_date(now, progress):
                continue
            timeout_s = self._context.peers.get_reply_timeout_s(follower)
            backoff_s = min(timeout_s * (1 + progress.timeout_count / 2), _MAX_PROBE_INTERVAL_S)
            if progress.get_waiting_s(now) > max(timeout_s, backoff_s):
                progress.timeout_count += 1
                is_trailing = progress.in_flight and now < progress.urgent_s
                traffic_class = progress.traffic_class if is_trailing else TrafficClass.REPLICATION
                self._send_append(now, [follower], progress.next_index, (), traffic_class)
                progress.probe_round = progress.probe_round or self._round

    def _release_batch(self, now: float) -> float:
        """Frames cost more than entries do, so a busier radio collects a batch for longer."""
        needed_round = self._confirmations[-1].round if self._confirmations else 0
        if self._released_index == self._log.last_index and self._released_round >= needed_round:
            return math.inf
        release_s = self._released_s + _MAX_BATCH_INTERVAL_S * self._context.mesh.get_load()
        if now < release_s:
            return release_s
        self._released_index, self._released_round = self._log.last_index, needed_round
        self._released_s = now
        return math.inf

    def _list_responsive(self, now: float) -> list[FollowerProgress]:
        return [p for p in self.followers.values() if now - p.replied_s < CONTACT_TIMEOUT_S / 2]

    def _is_quorum(self, predicate: Callable[[FollowerProgress], bool]) -> bool:
        followers = [replica for replica, p in self.followers.items() if predicate(p)]
        return self._log.is_quorum([self._context.node_id, *followers])

    def _is_up_to_date(self, now: float, progress: FollowerProgress) -> bool:
        return (
            progress.replied_round == progress.sent_round
            and progress.counted_index >= self._released_index
            and progress.commit_index >= self._log.commit_index
            and now - progress.contact_s < CONTACT_TIMEOUT_S / 2
        )

    def _group_followers(self, now: float) -> dict[tuple[int, TrafficClass], list[int]]:
        batches = defaultdict(list)
        for follower, progress in self.followers.items():
            if progress.next_index <= self._released_index and progress.accepts_entries(now):
                batches[progress.next_index, self._choose_class(now, progress)].append(follower)
        return batches

    def _choose_class(self, now: float, progress: FollowerProgress) -> TrafficClass:
        """Old entries yield while they keep a minimum rate, unless commits wait for this follower.

        The catch-up class is paced, which leaves the receiver air time for its own sending.
        """
        min_index = self._log.commit_index - _CATCH_UP_LAG
        if progress.match_index >= min_index:
            progress.urgent_s = math.inf
        if progress.next_index >= min_index or not self._is_quorum(
            lambda p: p is not progress and p.timeout_count < 2 and p.counted_index >= min_index
        ):
            return TrafficClass.REPLICATION
        if progress.urgent_s == math.inf:
            progress.urgent_s = now + YIELD_S
        return TrafficClass.CATCH_UP if now < progress.urgent_s else TrafficClass.REPLICATION

    def _read_batch(self, first_index: int) -> tuple[Entry, ...]:
        last_index = min(self._released_index, first_index + _BATCH_ENTRY_COUNT - 1)
        entries: list[Entry] = []
        size_bytes = 0
        for _, entry in self._log.read_entries(first_index, last_index):
            size_bytes += estimate_entry_bytes(entry)
            if entries and size_bytes > _BATCH_BYTES:
                break
            entries.append(entry)
        return tuple(entries)

    def _send_append(
        self,
        now: float,
        followers: list[int],
        next_index: int,
        entries: tuple[Entry, ...],
        traffic_class: TrafficClass,
    ) -> None:
        log = self._log
        self._round += 1
        append = Append(
            log.shard,
            log.term,
            self._round,
            next_index - 1,
            log.get_term(next_index - 1),
            log.commit_index,
            compact_entries(entries),
        )
        self._context.multicast_message(followers, append, traffic_class)
        size_bytes = sum(map(estimate_entry_bytes, entries))
        for follower in followers:
            progress = self.followers[follower]
            progress.sent_round, progress.sent_s = self._round, now
            if entries:
                progress.next_index += len(entries)
                progress.traffic_class = traffic_class
                batch = InflightAppend(self._round, progress.next_index - 1, size_bytes, now)
                progress.in_flight.append(batch)
                self._context.counters["entries_sent"] += len(entries)
