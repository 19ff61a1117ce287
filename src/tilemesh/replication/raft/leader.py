"""The leader of one term: sends entries and configurations, and commits them."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Any, Final, NamedTuple

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.replication.raft import quorum
from tilemesh.replication.raft.election import list_counted_ids
from tilemesh.replication.raft.failure_detector import Suspicion
from tilemesh.replication.raft.host import Host
from tilemesh.replication.raft.log import AnyLog
from tilemesh.replication.raft.messages import (
    MEMBER_COUNT,
    UNKNOWN_FLOOR,
    Append,
    AppendReply,
    Configuration,
    ContactQuery,
    Entry,
    Heartbeat,
    Incarnation,
    TransferLeadership,
)
from tilemesh.replication.raft.progress import FollowerProgress, InflightAppend, Role

MEMBER_POLL_INTERVAL_S: Final = 20.0
WITNESS_POLL_INTERVAL_S: Final = 60.0
"""A heartbeat finds a replica that has restarted without knowing that it is a voter."""
WITNESS_NOTICE_INTERVAL_S: Final = 5.0
MAX_COMMIT_NOTICE_DELAY_S: Final = 4.0
"""A commit is announced by the next append, or by a heartbeat: on a full radio, after this long."""
STANDBY_LAG_BYTES: Final = 24_000
"""About what a full radio copies in ten seconds. A shorter log needs no standby."""

_BATCH_BYTES: Final = 2000
_BATCH_ENTRY_COUNT: Final = 32
_BATCH_INTERVAL_S: Final = 0.5
_BUSY_BATCH_INTERVAL_S: Final = 1.0
_MIN_COMMIT_NOTICE_DELAY_S: Final = 1.2
_MAX_JOIN_DELAY_S: Final = 1.5
_MAX_NEEDED_JOIN_DELAY_S: Final = 4.0
"""Replaces that while acknowledgements wait for the member, which may be several hops away."""
_RECENT_FRAME_S: Final = 4.0
_SUSPECT_RETRY_S: Final = 0.4
"""Many attempts tell loss from death."""
_FLOOR_POLL_INTERVAL_S: Final = 8.0
_FAILED_DISK_POLL_INTERVAL_S: Final = 10.0
"""A replica tries its disk again after about this long."""
_CONTACT_QUERY_COUNT: Final = 2
_QUORUM_TIMEOUT_S: Final = 40.0
_TRANSFER_TIMEOUT_S: Final = 2.5
_MAX_CONFIRMATION_COUNT: Final = 96
_CONFIRMATION_BYTES: Final = 600
_PROGRESS_BYTES: Final = 800
_INFLIGHT_BYTES: Final = 200


class _Confirmation(NamedTuple):
    round: int
    log_index: int
    callback: Callable[[float], None]


class Leader:
    def __init__(self, host: Host, log: AnyLog) -> None:
        self._host = host
        self._log = log
        self._round = 0
        self._confirmations: list[_Confirmation] = []
        self._released_index = self._released_round = 0
        """Entries and confirmations up to these may be sent."""
        self._released_s = -math.inf
        self._awaited: list[Incarnation] = []
        """The other in-sync members of the committed configuration and of the pending one."""
        self._successor: int | None = None
        self._transfer_end_s = math.inf
        self.committed_sequence = 0
        """Of the last configuration that this leader has committed."""
        self.may_commit = False
        """This leader has committed a configuration that allows commits, and has sealed none."""
        self.has_paused_clients = self.is_inviting = False
        self.expects_clients = False
        """The group was in use just before this term, and its clients have yet to find it."""
        self.awaits_third_copy = False
        """Two members commit, but no delta is acknowledged while another is catching up."""
        self.withheld_at = math.inf
        """Since when acknowledgements have been withheld; see `admission.spread`."""
        self.first_index = self.propose_command(None)
        self._witness_notice_s, self._witness_notice_index = -math.inf, self.first_index
        self.followers: dict[int, FollowerProgress] = {}

    @property
    def nbytes(self) -> int:
        return len(self._confirmations) * _CONFIRMATION_BYTES + sum(
            _PROGRESS_BYTES + _INFLIGHT_BYTES * len(p.in_flight) for p in self.followers.values()
        )

    @property
    def max_commit_index(self) -> int:
        """No leader has committed a later entry."""
        return max(self._log.commit_index, self.first_index)

    @property
    def max_read_index(self) -> int:
        """No replica has applied a later entry."""
        return max(self._log.applicable_index, self.first_index)

    @property
    def is_configuration_pending(self) -> bool:
        configuration = self._log.configuration
        is_own = configuration.term == self._log.term
        return is_own and configuration.sequence > self.committed_sequence

    @property
    def standby_lag_bytes(self) -> int:
        """In a small swarm, the survivor of two losses repairs up to three groups at once."""
        is_small = 5 <= len(self._host.plan.replica_ids) < 10
        return STANDBY_LAG_BYTES // (MEMBER_COUNT if is_small else 1)

    @property
    def has_waiting_clients(self) -> bool:
        has_entries = self._log.last_index > self.max_commit_index
        is_holding = self.has_paused_clients or self.awaits_third_copy
        return is_holding or bool(self._confirmations) or has_entries

    @property
    def is_transferring(self) -> bool:
        """New commands are held off, so that the successor stores and this replica applies all."""
        return self._transfer_end_s < math.inf

    def propose_command(self, command: object) -> int:
        self._log.append_entry(Entry(self._log.term, command))
        return self._log.last_index

    def propose_configuration(self, configuration: Configuration) -> None:
        """It may supersede a pending one, if it has the same previous voters."""
        self.is_inviting = False
        self._log.store_configuration(configuration)
        self._awaited = list(dict.fromkeys(self._awaited + self._list_in_sync_followers()))
        self.may_commit &= configuration.allows_commits
        self._host.counters["configurations"] += 1

    def propose_invitation(self, configuration: Configuration) -> None:
        """Send `configuration` only to the followers that are no voters, until it is superseded."""
        self._log.store_configuration(configuration)
        self.is_inviting = True

    def set_roles(self, roles: Mapping[int, Role]) -> None:
        """Make the replicas in `roles` the only followers."""
        self.followers = {r: self.followers.get(r) or self._create_progress() for r in roles}
        for replica, role in roles.items():
            self.followers[replica].set_role(role)

    def start_transfer(self, now: float, successor: int) -> None:
        """The pending entries must commit first, which takes the slowest member's round trip."""
        reply_s = max(self._host.timers.get_timeout_s(v.node_id) for v in self._awaited)
        self._successor, self._transfer_end_s = successor, now + _TRANSFER_TIMEOUT_S + 2 * reply_s

    def confirm_index(self, index: int, callback: Callable[[float], None]) -> bool:
        """Call back once `index` is applied, and confirmed by all in-sync members from now on."""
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
        """Return whether every in-sync member has confirmed `index`, in `min_round` or later."""
        return (
            self.may_commit
            and bool(self._awaited)
            and all(self.has_confirmed(voter, index, min_round) for voter in self._awaited)
        )

    def has_confirmed(self, voter: Incarnation, index: int, min_round: int) -> bool:
        progress = self.followers[voter.node_id]
        return (
            progress.incarnation == voter
            and progress.match_index >= index
            and progress.replied_round >= min_round
        )

    def list_copy_floors(self, index: int = 0) -> list[int]:
        """Return the known floors of this replica and the in-sync followers that hold `index`."""
        copies = (self.followers[voter.node_id] for voter in self._list_in_sync_followers())
        floors = (progress.floor for progress in copies if progress.match_index >= index)
        return [
            f for f in (self._host.get_floor(), *floors) if f is not None and f != UNKNOWN_FLOOR
        ]

    def list_followers_with_flash(self) -> list[int]:
        """Return the in-sync followers that have not reported low flash."""
        in_sync_ids = (voter.node_id for voter in self._list_in_sync_followers())
        return [node_id for node_id in in_sync_ids if self.followers[node_id].free_bytes != 0]

    def has_flash_for_two_copies(self) -> bool:
        return len(self.list_followers_with_flash()) + (not self._host.is_flash_low) >= 2

    def can_commit(self, now: float) -> bool:
        return self.is_stored(0) and not any(self.is_late(now, v.node_id) for v in self._awaited)

    def is_late(self, now: float, replica: int) -> bool:
        return self._host.detector.get_suspicion(
            now, replica
        ) >= Suspicion.DOWN or self.is_unresponsive(now, replica)

    def is_unresponsive(self, now: float, replica: int) -> bool:
        """A slow follower is neither late nor unresponsive, as long as it replies."""
        progress = self.followers[replica]
        asked_s = max(progress.waiting_s, progress.replied_s)
        is_needed = progress.incarnation in self._awaited and any(
            self.followers[voter.node_id].match_index > progress.match_index
            for voter in self._awaited
        )
        return self._host.detector.is_unresponsive(now, replica, asked_s, is_needed=is_needed)

    def may_reply(self, now: float, replica: int) -> bool:
        """No successor would fare better in a congested mesh, so a route earns much more time."""
        progress, timers = self.followers[replica], self._host.timers
        timeout_s = timers.scale_timeout_by_path(
            timers.scale_timeout_by_load(_QUORUM_TIMEOUT_S), [replica]
        )
        is_overdue = now - max(progress.waiting_s, progress.replied_s) > timeout_s
        is_absent = is_overdue or self._host.detector.get_suspicion(now, replica) >= Suspicion.DOWN
        return not (is_absent and self.is_unresponsive(now, replica))

    def has_quorum(self, predicate: Callable[[int], bool]) -> bool:
        others = [
            p.incarnation for n, p in self.followers.items() if p.incarnation and predicate(n)
        ]
        responders = [self._log.incarnation, *others]
        return quorum.is_quorum(self._log.configuration, responders, self._host.plan.replica_ids)

    def record_incarnation(self, incarnation: Incarnation) -> None:
        """What another incarnation of that replica has confirmed no longer counts."""
        previous = self.followers[incarnation.node_id]
        progress = self.followers[incarnation.node_id] = self._create_progress()
        progress.incarnation = incarnation
        progress.role, progress.waiting_s = previous.role, previous.waiting_s
        progress.sent_index = previous.sent_index

    def answer_probe(self, now: float, source: int) -> None:
        if not self.followers[source].is_probe_due:
            self._send_heartbeat(now, source)

    def handle_reply(self, now: float, source: int, reply: AppendReply) -> None:
        progress, configuration = self.followers.get(source), self._log.configuration
        is_named = reply.sequence == configuration.sequence
        sender = reply.sender or (configuration.get_voter(source) if is_named else None)
        if (
            progress is None
            or sender is None
            or not progress.min_round <= reply.round <= self._round
            or reply.match_index > self._log.last_index
        ):
            return
        if progress.incarnation not in (None, sender):
            self.record_incarnation(sender)
            return
        progress.incarnation = sender
        is_copying = bool(progress.in_flight)
        round_trip_s = progress.handle_reply(now, reply)
        if round_trip_s is not None and (source in configuration.in_sync or not is_copying):
            self._host.timers.record_round_trip(source, round_trip_s)

    def advance_commit(self, now: float) -> None:
        log = self._log
        sequence = log.configuration.sequence
        if self.is_configuration_pending and self.has_quorum(
            lambda replica: self.followers[replica].sequence == sequence
        ):
            self.committed_sequence, self._awaited = sequence, self._list_in_sync_followers()
            self.may_commit = log.configuration.allows_commits
            log.store_configuration(log.configuration.mark_committed())
        if log.commit_index == log.last_index:
            return
        match_indices = (
            progress.match_index
            for replica, progress in self.followers.items()
            if progress.incarnation in self._awaited or self._is_joining(now, replica)
        )
        index = min(match_indices, default=0)
        if index >= self.first_index and self.is_stored(index):
            log.advance_commit(index)

    def send_entries(self, now: float) -> float:
        """Send what is due, and return when to call again for what is held back."""
        release_s = self._release_batch(now)
        while batches := self._group_followers():
            for (next_index, last_index, *_), followers in batches.items():
                max_bytes = min(_BATCH_BYTES, *(self.followers[n].window_bytes for n in followers))
                entries = self._read_batch(next_index, last_index, max_bytes)
                self._send_append(now, followers, entries)
        for follower, progress in self.followers.items():
            is_unconfirmed = progress.replied_round == progress.sent_round < self._released_round
            if (
                (progress.is_probe_due and not self._awaits_configuration(follower))
                or self._needs_configuration(follower)
                or (is_unconfirmed and progress.incarnation in self._awaited)
            ):
                self._send_append(now, [follower], ())
            elif now >= (notice_s := self._get_notice_time(progress)):
                self._send_heartbeat(now, follower)
            else:
                release_s = min(release_s, notice_s)
        self._request_transfer(now)
        return release_s

    def poll_followers(self, now: float, max_age_s: float) -> None:
        """Ask those for a reply that have not been asked within `max_age_s`."""
        for follower, progress in self.followers.items():
            is_due = progress.waiting_s == math.inf and now - progress.sent_s > max_age_s
            if is_due and not self._awaits_configuration(follower):
                self._send_append(now, [follower], ())

    def run_timers(self, now: float) -> None:
        detector = self._host.detector
        if now >= self._transfer_end_s:
            self._successor, self._transfer_end_s = None, math.inf
        for follower, progress in self.followers.items():
            if self._awaits_configuration(follower):
                continue
            is_member = progress.role is Role.MEMBER
            poll_interval_s = MEMBER_POLL_INTERVAL_S if is_member else WITNESS_POLL_INTERVAL_S
            if not progress.can_store:
                poll_interval_s = _FAILED_DISK_POLL_INTERVAL_S
            if progress.waiting_s < math.inf:
                if is_member and (max_age_s := detector.pop_contact_query(now, follower)):
                    self._query_contact(follower, max_age_s)
                if self._is_retry_due(now, follower):
                    progress.sent_sequence, progress.is_retrying = progress.sequence, True
                    self._send_append(now, [follower], ())
                    progress.probe_round = progress.probe_round or self._round
            elif (
                detector.get_suspicion(now, follower, is_witness=not is_member) >= Suspicion.MISSING
            ):
                self._send_append(now, [follower], ())
            elif progress.is_disk_impaired and now - progress.sent_s > poll_interval_s:
                self._send_append(now, [follower], ())  # Only a reply shows its recovery.
            elif (
                is_member and now - max(progress.sent_s, self.withheld_at) > _FLOOR_POLL_INTERVAL_S
            ):
                self._send_append(now, [follower], ())  # Only a reply shows its floor.
            elif now - max(progress.sent_s, progress.heartbeat_s) > poll_interval_s:
                self._send_heartbeat(now, follower)
        self._notify_witness(now)

    def _query_contact(self, member: int, max_age_s: float) -> None:
        """Ask the nearest followers whether only this replica's link to `member` has failed."""
        query = ContactQuery(self._log.group, self._log.term, member, int(1000 * max_age_s))
        others = sorted(self.followers.keys() - {member}, key=self._host.mesh.estimate_cost)
        for follower in others[:_CONTACT_QUERY_COUNT]:
            self._host.send_message(follower, query, key=("contact_query", member))

    def _notify_witness(self, now: float) -> None:
        """Tell the nearest witness of new commits, so that it can expose two old disks."""
        mesh, log = self._host.mesh, self._log
        if now < self._witness_notice_s or log.applicable_index <= self._witness_notice_index:
            return
        self._witness_notice_s = now + WITNESS_NOTICE_INTERVAL_S
        witnesses = [
            voter.node_id
            for voter in log.configuration.voters + log.configuration.reserves
            if (progress := self.followers.get(voter.node_id))
            and progress.role is not Role.MEMBER
            and progress.waiting_s == math.inf
        ]
        if witnesses and not self._host.is_radio_busy():
            self._witness_notice_index = log.applicable_index
            self._send_heartbeat(now, min(witnesses, key=mesh.estimate_cost))

    def _is_retry_due(self, now: float, follower: int) -> bool:
        """Only an idle radio hurries, and no attempt follows one that is still queued."""
        detector, mesh, progress = self._host.detector, self._host.mesh, self.followers[follower]
        timeout_s, is_member = (
            self._host.timers.get_timeout_s(follower),
            progress.role is Role.MEMBER,
        )
        is_heard = now - mesh.get_last_heard(follower) < _RECENT_FRAME_S
        may_retry_early = is_member and not self._host.is_radio_busy()
        if may_retry_early and detector.allows_fast_retry(now, follower):
            timeout_s = _SUSPECT_RETRY_S
        elif may_retry_early and progress.is_retrying and is_heard:
            timeout_s = 2 * _SUSPECT_RETRY_S
        elif not may_retry_early or detector.get_suspicion(now, follower) >= Suspicion.DOWN:
            timeout_s = max(timeout_s, self._host.timers.get_backoff_s(now - progress.waiting_s))
        factor = math.sqrt(1 + mesh.get_saturation()) if is_member else mesh.get_retry_factor()
        if self.is_configuration_pending and not self.may_commit:  # Commits await the witnesses.
            factor = math.sqrt(factor)
        is_queued = mesh.is_queued(follower, ("append", self._log.group))
        return now - progress.timer_start_s > timeout_s * factor and not is_queued

    def _get_notice_time(self, progress: FollowerProgress) -> float:
        """Return when a member is to be told of the commits since its last message."""
        sequence, commit_index = progress.sent_commit
        if progress.role is not Role.MEMBER or progress.waiting_s < math.inf:
            return math.inf
        if sequence < self.committed_sequence:
            return -math.inf
        if commit_index == self._log.applicable_index:
            return math.inf
        delay_s = MAX_COMMIT_NOTICE_DELAY_S * min(1.0, 2 * self._host.mesh.get_load())
        return progress.sent_s + max(_MIN_COMMIT_NOTICE_DELAY_S, delay_s)

    def _create_progress(self) -> FollowerProgress:
        return FollowerProgress(self._log.last_index, self._round + 1, self._round + 1)

    def _list_in_sync_followers(self) -> list[Incarnation]:
        voters = self._log.configuration.list_in_sync_voters()
        return [voter for voter in voters if voter.node_id != self._host.node_id]

    def _is_joining(self, now: float, replica: int) -> bool:
        """Commits wait for a nearly current member, or a slower one would never reach them."""
        progress = self.followers[replica]
        is_withholding = self.awaits_third_copy or self.withheld_at < math.inf
        max_delay_s = _MAX_NEEDED_JOIN_DELAY_S if is_withholding else _MAX_JOIN_DELAY_S
        return (
            progress.role is Role.MEMBER
            and progress.probe_round is None
            and progress.sequence == self._log.configuration.sequence
            and progress.next_index > self._log.commit_index
            and now - progress.waiting_s < max_delay_s
        )

    def _request_transfer(self, now: float) -> None:
        log = self._log
        is_done = log.commit_index == log.last_index and not log.unapplied_count
        if self._successor is not None and is_done:
            # In the class of the appends, so that it follows the notice of the last commit.
            message = TransferLeadership(log.group, log.term)
            self._host.send_message(self._successor, message, TrafficClass.REPLICATION, priority=0)
            self._host.counters["transfers"] += 1
            self._successor, self._transfer_end_s = None, now + _TRANSFER_TIMEOUT_S

    def _release_batch(self, now: float) -> float:
        """Frames are dear, so a busy radio or an uncommitted batch delays the next."""
        needed_round = self._confirmations[-1].round if self._confirmations else 0
        if self._released_index == self._log.last_index and self._released_round >= needed_round:
            return math.inf
        is_waiting = self._log.commit_index < self._released_index
        mesh = self._host.mesh
        interval_s = _BATCH_INTERVAL_S * (1.0 if is_waiting else mesh.get_load())
        interval_s = max(interval_s, _BUSY_BATCH_INTERVAL_S * mesh.get_contention())
        release_s = self._released_s + interval_s
        if now < release_s:
            return release_s
        self._released_index, self._released_round = self._log.last_index, needed_round
        self._released_s = now
        return math.inf

    def _group_followers(self) -> dict[tuple[int, int, TrafficClass, bool], list[int]]:
        """Followers that need the same append share one transmission."""
        batches = defaultdict(list)
        for follower, progress in self.followers.items():
            if progress.role is Role.WITNESS:
                continue
            last_index = self._released_index
            if progress.role is Role.STANDBY:
                last_index = self._log.find_index_before(self.standby_lag_bytes)
            if progress.next_index <= last_index and progress.accepts_entries:
                content = self._choose_class(follower), self._needs_configuration(follower)
                batches[progress.next_index, last_index, *content].append(follower)
        return batches

    def _choose_class(self, follower: int) -> TrafficClass:
        """A copy is paced, unless the group lacks a member or acknowledgements wait for it."""
        in_sync = self._log.configuration.in_sync
        is_optional = follower not in in_sync and len(in_sync) == MEMBER_COUNT and self.is_stored(0)
        is_optional &= self.withheld_at == math.inf or self.followers[follower].role is Role.STANDBY
        return TrafficClass.CATCH_UP if is_optional else TrafficClass.REPLICATION

    def _awaits_configuration(self, follower: int) -> bool:
        """This leader's first configuration follows within seconds, and probes a witness too."""
        configuration = self._log.configuration
        return (
            (configuration.term < self._log.term or self.is_inviting)
            and self.followers[follower].role is not Role.MEMBER
            and configuration.get_voter(follower) is not None
        )

    def _needs_configuration(self, follower: int) -> bool:
        configuration = self._log.configuration
        progress = self.followers[follower]
        if self.is_inviting:
            return not progress.sent_sequence and configuration.get_voter(follower) is None
        is_invited = progress.incarnation is not None and not progress.sent_sequence
        return (
            progress.sent_sequence < configuration.sequence
            and configuration.term == self._log.term
            and (is_invited or follower in list_counted_ids(self._host, configuration))
        )

    def _read_batch(
        self, first_index: int, last_index: int, max_bytes: int
    ) -> tuple[Entry[Any], ...]:
        last_index = min(last_index, first_index + _BATCH_ENTRY_COUNT - 1)
        entries: list[Entry[Any]] = []
        size_bytes = 0
        for _, entry in self._log.read_entries(first_index, last_index):
            size_bytes += self._log.estimate_entry_bytes(entry)
            if entries and size_bytes > max_bytes:
                break
            entries.append(entry)
        return tuple(entries)

    def _send_heartbeat(self, now: float, follower: int) -> None:
        log, progress = self._log, self.followers[follower]
        if progress.incarnation is None:
            self._send_append(now, [follower], ())
            return
        index = progress.next_index - 1
        progress.heartbeat_s = now
        progress.sent_commit = self.committed_sequence, log.applicable_index
        heartbeat = Heartbeat(
            log.group,
            log.term,
            index,
            log.get_term(index),
            log.applicable_index,
            self.committed_sequence,
            progress.incarnation.nonce,
        )
        self._host.send_message(follower, heartbeat, key=("heartbeat", log.group))

    def _send_append(
        self, now: float, followers: list[int], entries: tuple[Entry[Any], ...]
    ) -> None:
        log, first = self._log, self.followers[followers[0]]
        self._round += 1
        has_configuration = self._needs_configuration(followers[0])
        voter_ids = (voter.node_id for voter in log.configuration.voters if has_configuration)
        append = Append(
            log.group,
            log.term,
            self._round,
            first.next_index - 1,
            log.get_term(first.next_index - 1),
            log.applicable_index,
            self.committed_sequence,
            log.configuration if has_configuration else None,
            entries,
            self._host.detector.list_silent_neighbours(now, voter_ids),
        )
        key = ("append", log.group)
        if entries:
            self._host.send_append(followers, append, self._choose_class(followers[0]))
        else:
            # An empty append must not overtake the entries about which it asks.
            is_behind = first.in_flight and (first.is_retrying or not has_configuration)
            traffic_class = (
                self._choose_class(followers[0]) if is_behind else TrafficClass.REPLICATION
            )
            priority = 0 if is_behind else 2
            self._host.send_message(followers[0], append, traffic_class, key=key, priority=priority)
        for follower in followers:
            self._record_append(now, follower, append)

    def _record_append(self, now: float, follower: int, append: Append[Any]) -> None:
        progress = self.followers[follower]
        progress.sent_commit = append.committed_sequence, append.commit_index
        self._host.detector.record_request(now, follower)
        progress.sent_round, progress.sent_s = append.round, now
        progress.first_request = progress.first_request or (append.round, now)
        progress.waiting_s = min(progress.waiting_s, now)
        if append.configuration:
            progress.sent_sequence = append.configuration.sequence
        if append.entries:
            progress.next_index += len(append.entries)
            progress.sent_index = progress.next_index - 1
            size_bytes = sum(map(self._log.estimate_entry_bytes, append.entries))
            batch = InflightAppend(append.round, progress.sent_index, size_bytes, now)
            progress.in_flight.append(batch)
            self._host.counters["entries_sent"] += len(append.entries)
