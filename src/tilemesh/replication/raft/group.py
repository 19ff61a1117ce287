"""One node's part in one group: terms, votes and changes of role.

The vote is not stored. Instead, a replica never votes in the term that it starts with.

A group is dormant until it is needed: no timer runs. Its first candidate may collect the votes
meanwhile. That equals an election whose votes are slow, so it changes no rule.
"""

import math
import statistics
from typing import Any, Final

from msgspec.structs import astuple, replace

from tilemesh.replication.raft import election
from tilemesh.replication.raft.election import Election
from tilemesh.replication.raft.epochs import (
    choose_epoch_term,
    get_first_term,
    get_term_epoch,
)
from tilemesh.replication.raft.failure_detector import CONTACT_TIMEOUT_S, Suspicion
from tilemesh.replication.raft.follower import RECENT_CONTACT_S, Follower
from tilemesh.replication.raft.host import Host
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.raft.log import AnyLog, DivergedLogError
from tilemesh.replication.raft.messages import (
    Append,
    AppendReply,
    Configuration,
    ContactQuery,
    ContactReport,
    GroupMessage,
    Heartbeat,
    PeerState,
    Probe,
    TransferLeadership,
    Vote,
    VoteRequest,
)
from tilemesh.replication.raft.reconfiguration import Reconfigurer

_CLOSED_VOTE: Final = (-1, -1)
_LAUNCH_STAGGER_S: Final = 1.0
_ELECTION_STAGGER_S: Final = 0.6
_RESTART_DELAY_S: Final = 1.5
"""A member that has restarted, or has a backlog to apply, lets the others stand first."""
_VOTE_TIMEOUT_S: Final = 6.0
_SLOW_VOTE_TIMEOUT_S: Final = 15.0
_WITNESS_DEFERRAL_S: Final = 40.0
_MIN_PROBE_INTERVAL_S: Final = 1.0
_WAITING_PROBE_INTERVAL_S: Final = 3.0
_MAX_PROBE_INTERVAL_S: Final = 8.0
_ANNOUNCEMENT_INTERVAL_S: Final = 3.0
_RECENT_USE_S: Final = 20.0
_LATER_EPOCH_TIMEOUT_S: Final = 30.0
"""A leader waits this long to be deposed by a later epoch that a client has named."""


class Group:
    def __init__(self, host: Host, log: AnyLog, now: float) -> None:
        self._host = host
        self.log = log
        self.leader: Leader | None = None
        self.reconfigurer: Reconfigurer | None = None
        self.follower: Follower | None = None
        self._election: Election | None = None
        self._vote: tuple[int, int] | None = _CLOSED_VOTE
        """The (candidate, nonce) that has this replica's vote in the current term."""
        self._voted_s = -math.inf
        self._silent_leader: int | None = None
        self._lost_leader: tuple[int, float] | None = None
        """The last leader if it fell silent while clients waited, and when it was first asked."""
        self._used_s = -math.inf
        """When a client last asked this replica, or an entry arrived."""
        self._was_in_sync = False
        self._leaderless_s = math.inf
        self._probe_count = 0
        self._announcement_s = now
        self._client_epoch, self._client_epoch_s = 0, math.inf
        """The highest epoch that a client has named, and when it first did."""
        first_term = get_first_term(host.plan)
        self.is_dormant = log.configuration.term == first_term and not log.incarnation.copy_id
        """This node has only the configuration from before launch, and awaits `start_launch`."""
        if self.is_dormant:
            self._election_s = self._probe_s = math.inf
        else:
            self._election_s = now + _RESTART_DELAY_S + _ELECTION_STAGGER_S * self._get_rank()
            self._probe_s = self._leaderless_s = now
        self._may_be_voter = log.configuration.term > first_term
        """A leader has invited an earlier incarnation, and has neither named nor dismissed this."""
        if not (self._is_voter() or self._may_be_voter):
            self.forget_votes()

    @property
    def _has_launch_state(self) -> bool:
        return self.log.term == get_first_term(self._host.plan) and not self.log.incarnation.copy_id

    @property
    def is_candidate(self) -> bool:
        is_voting = self._election is not None and not self._election.request.is_pre_vote
        return is_voting and not self.is_dormant

    @property
    def is_member(self) -> bool:
        return self._host.node_id in self.log.configuration.members

    @property
    def is_recovering(self) -> bool:
        """Whether the group knows this replica only from before its last start."""
        if self.is_member:
            return not self._was_in_sync
        configuration = self.log.configuration
        next_ids = [node.node_id for node in configuration.voters + configuration.reserves]
        if self.follower and self._is_voter() and self._host.node_id not in next_ids:
            return False  # The leader is dismissing it, so it need not ask to be named.
        voters = configuration.list_participants()
        return self.log.incarnation not in voters and (self._may_be_voter or self._is_voter())

    @property
    def is_leader_overdue(self) -> bool:
        return self.follower is not None and self.follower.asked_s < math.inf

    @property
    def nbytes(self) -> int:
        role = self.leader or self.follower
        return self.log.nbytes + (role.nbytes if role else 0)

    def collect_early_votes(self, now: float) -> None:
        """As the first candidate of a dormant group, ask for the votes of the first term."""
        if self.is_dormant and self._has_launch_state and self._get_rank() == 0:
            self._store_early_vote(now, _CLOSED_VOTE)
            self._election = Election(self._host, self.log, now, None, is_pre_vote=False)
            self._election.request = replace(self._election.request, is_early=True)

    def start_launch(self, now: float, rank: int) -> None:
        """Lead if the early votes suffice. Otherwise stand, after `rank` other voters."""
        self.is_dormant, self._leaderless_s = False, now
        if self._election is None:
            self._election_s = now + _LAUNCH_STAGGER_S * rank**2 + (rank > 0)
            self._probe_s = self._election_s + _VOTE_TIMEOUT_S
        elif self._election.is_won():
            self._become_leader(now, *self._election.votes.values())
        else:
            self._election.end_early_phase(now)
            self._election_s = now + self._draw_election_timeout_s(now)
            self._probe_s = now + _VOTE_TIMEOUT_S

    def get_live_leader(self, now: float) -> int | None:
        follower = self.follower
        if follower and not (follower.asked_s <= now and follower.is_leader_silent(now)):
            return follower.leader
        return self._host.node_id if self.leader else None

    def is_connected(self, now: float) -> bool:
        """Return whether this replica can commit, or is in sync with a leader."""
        if self.leader:
            return self.leader.can_commit(now)
        configuration = self.log.configuration
        is_active = configuration.allows_commits and not configuration.previous_voters
        return is_active and self._is_in_sync_follower()

    def needs_operator(self, now: float) -> bool:
        """Return whether a quorum answers, but all that could prove this log complete are down."""
        poll, detector = self._election, self._host.detector
        if poll is None or now - self._leaderless_s < _VOTE_TIMEOUT_S:
            return False
        others = set(self.log.configuration.in_sync) - poll.votes.keys()
        return (
            poll.lacks_proof()
            and bool(others)
            and all(detector.get_suspicion(now, member) >= Suspicion.DOWN for member in others)
        )

    def record_waiting_client(self, now: float) -> None:
        """A client that turns to a follower may have timed out at the leader."""
        self._used_s = now
        if self.follower and self.is_member:
            self.follower.has_waiting_client = True
            self._watch_leader(now, self.follower)
        elif self.follower:
            if (
                self._host.detector.get_suspicion(now, self.follower.leader, is_witness=True)
                >= Suspicion.MISSING
            ):
                self._clear_role(now, 0)
        elif not self.leader and now >= self._probe_s:
            self._search_leader(now)  # A former voter's redirects lead nowhere otherwise.

    def handle_message(self, now: float, source: int, message: GroupMessage) -> None:
        if self.is_dormant and self._handle_dormant_message(now, source, message):
            return
        is_pre_vote = isinstance(message, VoteRequest | Vote) and message.is_pre_vote
        if message.term > self.log.term and not is_pre_vote:
            self._enter_term(now, message.term)
        is_current = message.term == self.log.term
        match message:
            case Append() if is_current:
                self._handle_append(now, source, message)
            case Heartbeat() if is_current:
                self._handle_heartbeat(now, source, message)
            case Append() | Heartbeat():
                self._send_state(source)
            case AppendReply() if is_current and self.leader:
                self.leader.handle_reply(now, source, message)
            case VoteRequest():
                self._handle_vote_request(now, source, message)
            case Vote() if self._election:
                self._election.handle_vote(message)
            case Vote() if is_current and not is_pre_vote:
                self._record_voter(message)
            case Probe():
                self._handle_probe(now, source, message)
            case PeerState():
                self._handle_state(now, source, message)
            case ContactQuery(replica=replica, max_age_ms=max_age_ms):
                if now - self._host.mesh.get_last_heard(replica) < max_age_ms / 1000:
                    report = ContactReport(message.group, message.term, replica)
                    self._host.send_message(source, report, key=("contact_report", replica))
            case ContactReport(replica=replica):
                self._host.detector.record_indirect_contact(now, replica)
            case TransferLeadership() if is_current and self._is_in_sync_follower():
                if not self.log.has_backlog:
                    self._start_election(now, is_pre_vote=False)

    def run_timers(self, now: float) -> None:
        if self.leader and self.reconfigurer:
            self.reconfigurer.poll(now)
            self.leader.run_timers(now)
            self._announce_epoch(now, self.leader)
            self._check_quorum(now, self.leader)
            is_overdue = now - self._client_epoch_s > _LATER_EPOCH_TIMEOUT_S
            if self._client_epoch > self.log.epoch and is_overdue and self.is_connected(now):
                self._start_election(now, is_pre_vote=False, begins_epoch=True)
            return
        if not (self.is_member or self.is_recovering or election.is_eligible(self.log)):
            return
        if self.follower:
            self.follower.check_floor()
            self._watch_leader(now, self.follower)
        if self.follower:
            return
        if now >= self._probe_s:
            self._search_leader(now)
        if (
            now >= self._election_s
            and election.is_eligible(self.log)
            and not self._awaits_candidate(now)
        ):
            # The first candidate of a mission has no leader to disturb.
            is_first = self._has_launch_state and self._get_rank() == 0
            self._start_election(now, is_pre_vote=not is_first)

    def advance(self, now: float) -> float:
        """Update the role and the commit index, and return when to call again at the latest."""
        deadline_s = math.inf
        while self._election and self._election.is_won():
            if self.is_dormant:
                return deadline_s
            if self._election.request.is_pre_vote:
                self._start_election(now, is_pre_vote=False)
            else:
                self._become_leader(now, *self._election.votes.values())
        if self._election:
            self._election.send_requests(now)
        elif self.leader and self.reconfigurer:
            self.leader.advance_commit(now)
            deadline_s = self.reconfigurer.get_deadline(now)
            is_settled = self.reconfigurer.is_settled and self.leader.is_stored(0)
            if deadline_s < math.inf or not is_settled:
                self.reconfigurer.poll(now)
        elif self.follower and self.follower.is_reply_due:
            self.follower.send_reply()
        configuration = self.log.configuration
        self._may_be_voter &= (
            self.log.incarnation not in configuration.voters + configuration.reserves
        )
        if not self._was_in_sync and not configuration.previous_voters:
            is_named = self.log.incarnation in configuration.list_in_sync_voters()
            self._was_in_sync = is_named and not self.log.is_configuration_superseded
            self._host.counters["recoveries"] += self._was_in_sync
        return deadline_s

    def force_leadership(self, now: float) -> None:
        """The operator's recovery: declare every other voter lost, and continue from this log."""
        log, members, term = self.log, (self._host.node_id,), self._choose_epoch_term()
        if get_term_epoch(term) >= self._host.plan.epoch_limit:
            return
        self._enter_term(now, term)
        sequence = max(term, log.configuration.sequence + 1)  # Clients compare only sequences.
        log.store_configuration(Configuration(term, sequence, members, members, (log.incarnation,)))
        self._start_election(now, is_pre_vote=False)

    def record_client_epoch(self, now: float, epoch: int) -> None:
        """A client has seen `epoch`, and accepts no version of an earlier one."""
        epoch_limit = self._host.plan.epoch_limit - len(self._host.plan.replica_ids)
        if max(self._client_epoch, self.log.epoch) < epoch < epoch_limit:
            self._client_epoch, self._client_epoch_s = epoch, now

    def forget_votes(self) -> None:
        """No leader updates a former voter, so it must not count for an old configuration."""
        self.log.renew_copy_id()

    def is_outdated(self, request: VoteRequest) -> bool:
        return request.configuration_version < self.log.configuration.version

    def _handle_dormant_message(self, now: float, source: int, message: GroupMessage) -> bool:
        """Return whether `message` needs no further handling."""
        first_term = get_first_term(self._host.plan)
        if isinstance(message, VoteRequest) and message.is_early and message.term == first_term + 1:
            if self.log.term == first_term:
                self._store_early_vote(now, (source, message.nonce))
            if (self.log.term, self._vote) == (message.term, (source, message.nonce)):
                self._send_vote(source, message)
            return True
        if self._election and isinstance(message, Probe | VoteRequest):
            self.start_launch(now, 0)  # Another voter is awake, and would hold its own election.
        elif isinstance(message, Append | Heartbeat | PeerState) and (
            first_term < message.term == self.log.term
        ):
            self._clear_role(now, _VOTE_TIMEOUT_S)
        return False

    def _store_early_vote(self, now: float, vote: tuple[int, int]) -> None:
        self._vote, self._voted_s = vote, now
        self.log.record.term += 1
        self.log.save_record()

    def _choose_epoch_term(self) -> int:
        known_epoch = max(self.log.epoch, self._client_epoch)
        return choose_epoch_term(known_epoch, self._host.node_id, self._host.plan.replica_ids)

    def _announce_epoch(self, now: float, leader: Leader) -> None:
        """Any replica may hold a log of an earlier epoch, or still serve it with others."""
        host = self._host
        is_recovered = self.log.epoch > host.plan.sortie.first_epoch
        if is_recovered and now >= self._announcement_s and leader.may_commit:
            self._announcement_s = now + _ANNOUNCEMENT_INTERVAL_S * host.mesh.get_retry_factor()
            others = set(host.plan.replica_ids) - {host.node_id, *leader.followers}
            if routed := sorted(n for n in others if host.mesh.estimate_cost(n) < math.inf):
                self._probe_count += 1
                self._send_state(routed[self._probe_count % len(routed)])

    def _awaits_candidate(self, now: float) -> bool:
        """Return whether a better candidate is alive, and may only be waiting for slow voters."""
        detector, members = self._host.detector, self.log.configuration.members
        is_recent = now - self._leaderless_s < _WITNESS_DEFERRAL_S
        if is_recent and not self.is_member:
            return any(
                detector.measure_absence(now, member) < _VOTE_TIMEOUT_S / 2 for member in members
            )
        if self._vote is None or self._vote == _CLOSED_VOTE:
            return False
        candidate = self._vote[0]
        is_alive = detector.measure_absence(now, candidate) < _VOTE_TIMEOUT_S / 2
        timeout_s = self._host.timers.scale_timeout_by_path(
            _SLOW_VOTE_TIMEOUT_S, self.log.configuration.list_voter_ids()
        )
        return is_alive and now - self._voted_s < timeout_s

    def _is_in_sync_follower(self) -> bool:
        in_sync = self.log.configuration.list_in_sync_voters()
        return self.follower is not None and self.log.incarnation in in_sync

    def _is_voter(self) -> bool:
        return self._host.node_id in self.log.configuration.list_participant_ids()

    def _get_rank(self) -> int:
        configuration, own_id = self.log.configuration, self._host.node_id
        order = (*configuration.members, *reversed(configuration.list_voter_ids()), own_id)
        return list(dict.fromkeys(order)).index(own_id)

    def _get_witness_rank(self) -> int:
        return 0 if self.is_member else self._get_rank()

    def _clear_role(self, now: float, election_delay_s: float) -> None:
        self.leader = self.reconfigurer = self.follower = self._election = None
        self.is_dormant, self._leaderless_s, self._silent_leader = False, now, None
        self._election_s = now + election_delay_s + _RESTART_DELAY_S * self.log.has_backlog
        self._probe_s = self._election_s + _MIN_PROBE_INTERVAL_S

    def _enter_term(self, now: float, term: int) -> None:
        self._clear_role(now, _RESTART_DELAY_S + self._host.random.random())
        self._vote = None
        if get_term_epoch(term) != self.log.epoch:  # The new epoch's log may be shorter.
            self._was_in_sync, self.log.announced_commit = False, (0, 0)
        self.log.record.term = term
        self.log.save_record()

    def _handle_append(self, now: float, leader: int, append: Append[Any]) -> None:
        log = self.log
        if self.leader or (self.follower and self.follower.leader != leader):
            raise DivergedLogError(log.group, f"term {log.term} has two leaders")
        self._election, self._vote, self._probe_s = None, _CLOSED_VOTE, now
        self._lost_leader, self._used_s = None, now if append.entries else self._used_s
        self.follower = self.follower or Follower(self._host, log, now, leader, append.commit_index)
        self.follower.handle_append(now, append)
        for replica in append.silent_ids:
            self._host.detector.record_report(now, replica)
        if append.configuration:
            self._store_configuration(now, append.configuration)
        configuration = log.configuration
        is_committed = configuration.version == (append.term, append.committed_sequence)
        if configuration.previous_voters and is_committed:
            self._store_configuration(now, configuration.mark_committed())

    def _handle_heartbeat(self, now: float, leader: int, heartbeat: Heartbeat) -> None:
        group, term, index, previous_term, commit_index, sequence, nonce = astuple(heartbeat)
        append: Append[Any] = Append(
            group, term, 0, index, previous_term, commit_index, sequence, None, ()
        )
        self._handle_append(now, leader, append)
        if nonce != self.log.incarnation.nonce:
            probe = Probe(group, term, self.log.incarnation)
            self._host.send_message(leader, probe, key=("probe", group))

    def _handle_state(self, now: float, source: int, state: PeerState) -> None:
        was_recovering = self.is_recovering
        self._store_configuration(now, state.configuration)
        if state.term == self.log.term:
            self._drop_leader(now, source)
        if self.leader:
            return
        if state.configuration.version < self.log.configuration.version:
            self._send_state(source)  # It may not know that it is the member to elect.
        elif state.is_leader and was_recovering and not self._is_voter():
            self._may_be_voter = False
            self.forget_votes()

    def _store_configuration(self, now: float, configuration: Configuration) -> None:
        if self.leader:
            return
        if configuration.version > self.log.configuration.version:
            if self._election:
                self._election, self._election_s = None, now
            if self._host.node_id not in configuration.in_sync:  # Another log is longer.
                self._election_s = max(self._election_s, now + _VOTE_TIMEOUT_S)
        self._may_be_voter |= self.is_recovering
        self.log.store_configuration(configuration)

    def _watch_leader(self, now: float, follower: Follower) -> None:
        if follower.has_lost_leader(now):
            self._drop_leader(now, follower.leader)
            if follower.has_waiting_client:
                self._lost_leader = follower.leader, follower.asked_s
            is_heard = now - self._host.mesh.get_last_heard(follower.leader) <= RECENT_CONTACT_S
            self._silent_leader = None if is_heard else follower.leader
        elif now >= self._probe_s and (follower.asked_s < now or follower.needs_probe(now)):
            follower.asked_s = min(follower.asked_s, now)
            timers, interval_s = self._host.timers, _MIN_PROBE_INTERVAL_S
            if self._host.is_radio_busy():
                interval_s = timers.get_timeout_s(follower.leader)
            if follower.is_waiting:  # Several attempts must precede its shorter timeout.
                factor = self._host.mesh.get_retry_factor()
                interval_s = min(interval_s, _WAITING_PROBE_INTERVAL_S * factor)
            self._probe_s = now + max(interval_s, timers.get_backoff_s(now - follower.asked_s))
            self._send_probe(now, follower.leader)

    def _drop_leader(self, now: float, leader: int) -> None:
        if self.follower and self.follower.leader == leader:
            self._clear_role(now, _ELECTION_STAGGER_S * max(0, self._get_rank() - 1))

    def _search_leader(self, now: float) -> None:
        """Probe the members, and in turn the others, since all known members may be gone.

        A long search is slow, and a candidate's requests find the leader among the voters anyway.
        """
        host, configuration = self._host, self.log.configuration
        interval_s = _MIN_PROBE_INTERVAL_S + (now - self._leaderless_s) / 5
        factor = host.mesh.get_retry_factor() * (1 if self.is_member else 2)
        self._probe_s = now + factor * min(interval_s, _MAX_PROBE_INTERVAL_S)
        self._probe_count += 1
        voter_ids, members = configuration.list_voter_ids(), configuration.members
        replica_ids = host.plan.replica_ids
        destinations = {replica_ids[(host.node_id + self._probe_count) % len(replica_ids)]}
        if self._election is None:
            is_long = interval_s > 2 * _MIN_PROBE_INTERVAL_S and not self.is_member
            destinations.update([members[self._probe_count % len(members)]] if is_long else members)
            destinations.add(voter_ids[self._probe_count % len(voter_ids)])
        for destination in sorted(destinations - {host.node_id}):
            self._send_probe(now, destination)

    def _send_probe(self, now: float, destination: int) -> None:
        log = self.log
        probe = Probe(log.group, log.term, log.incarnation if self.is_recovering else None)
        self._host.detector.record_request(now, destination)
        self._host.send_message(destination, probe, key=("probe", log.group))

    def _handle_probe(self, now: float, source: int, probe: Probe) -> None:
        if self.leader and source in self.leader.followers:
            if probe.restarted:
                self.leader.record_incarnation(probe.restarted)
            self.leader.answer_probe(now, source)
            return
        self._send_state(source)
        if probe.restarted and probe.term == self.log.term:
            self._drop_leader(now, source)

    def _send_state(self, destination: int) -> None:
        log = self.log
        state = PeerState(log.group, log.term, log.configuration, bool(self.leader))
        self._host.send_message(destination, state, key=("state", self.log.group))

    def _check_quorum(self, now: float, leader: Leader) -> None:
        """A leader that is heard but hears nothing would keep its followers from an election."""
        if leader.can_commit(now):
            return
        leader.poll_followers(now, CONTACT_TIMEOUT_S)
        if not leader.has_quorum(lambda replica: leader.may_reply(now, replica)):
            self._clear_role(now, _VOTE_TIMEOUT_S)
            for member in set(self.log.configuration.members) - {self._host.node_id}:
                self._send_state(member)

    def _start_election(self, now: float, *, is_pre_vote: bool, begins_epoch: bool = False) -> None:
        term = self.log.term + 1
        if begins_epoch or get_term_epoch(term) != get_term_epoch(self.log.configuration.term):
            term = self._choose_epoch_term()
        if get_term_epoch(term) >= self._host.plan.epoch_limit:
            self._election = None
            return
        if not is_pre_vote:
            self._enter_term(now, term)
            self._vote, self._voted_s, self._probe_s = _CLOSED_VOTE, now, now + _VOTE_TIMEOUT_S
        # A pre-vote for another member ends each election, so a retry may have none before it.
        is_retry = self._election or now - self._leaderless_s >= _SLOW_VOTE_TIMEOUT_S
        if is_retry and not self._is_leader_still_silent(now):
            self._silent_leader = None
        self._election = Election(
            self._host, self.log, self._leaderless_s, self._silent_leader, is_pre_vote=is_pre_vote
        )
        self._election_s = now + self._draw_election_timeout_s(now)

    def _draw_election_timeout_s(self, now: float) -> float:
        voter_ids = self.log.configuration.list_voter_ids()
        reply_s = statistics.median(map(self._host.timers.get_timeout_s, voter_ids))
        timeout_s = max(_VOTE_TIMEOUT_S, 3 * reply_s)
        timeout_s += min(now - self._leaderless_s, 4 * _VOTE_TIMEOUT_S)
        timeout_s = self._host.timers.scale_timeout_by_path(timeout_s, voter_ids)
        return timeout_s * (1 + self._host.random.random())

    def _is_leader_still_silent(self, now: float) -> bool:
        """A leader that others hear keeps this member for a while, and is not deposed meanwhile."""
        return (
            self._silent_leader is not None
            and self._host.mesh.get_last_heard(self._silent_leader) < self._leaderless_s
            and now - self._leaderless_s < _SLOW_VOTE_TIMEOUT_S
        )

    def _become_leader(self, now: float, *votes: Vote) -> None:
        self._election, self.leader = None, Leader(self._host, self.log)
        self.leader.expects_clients = now - self._used_s < _RECENT_USE_S
        self.reconfigurer = Reconfigurer(self._host, self.log, self.leader)
        self._host.counters["elections"] += 1
        for vote in votes:
            self._record_voter(vote)
        if self._lost_leader:  # Its timeout need not begin again.
            node_id, asked_s = self._lost_leader
            progress, self._lost_leader = self.leader.followers.get(node_id), None
            if progress and progress.incarnation is None:
                progress.waiting_s = asked_s

    def _record_voter(self, vote: Vote) -> None:
        """Knowing the incarnation saves a round trip before the first configuration."""
        progress = self.leader and self.leader.followers.get(vote.sender.node_id)
        if progress and progress.incarnation is None:
            progress.incarnation = vote.sender

    def _grant_pre_vote(self, now: float, candidate: int, request: VoteRequest) -> bool:
        """A voter that grants it leaves the election to a candidate of a better rank."""
        contact_s = self.follower.contact_s if self.follower else self._voted_s
        if request.silent_leader is not None:
            contact_s = max(contact_s, self._host.mesh.get_last_heard(request.silent_leader))
        if self.leader or now - contact_s < RECENT_CONTACT_S:
            return False
        if self._get_witness_rank():
            self._election_s = max(self._election_s, now + _SLOW_VOTE_TIMEOUT_S)
        elif (
            candidate in self.log.configuration.members[1 : self._get_rank()]
            and not self.is_candidate
        ):
            self._election, self._election_s = None, now + _VOTE_TIMEOUT_S / 2
        return True

    def _handle_vote_request(self, now: float, source: int, request: VoteRequest) -> None:
        log = self.log
        if self.leader and source in self.leader.followers:
            self.leader.answer_probe(now, source)
            return
        if self.is_outdated(request) or request.term < log.term + request.is_pre_vote:
            self._send_state(source)
            return
        if request.is_pre_vote:
            self._drop_leader(now, source)
            if not self._grant_pre_vote(now, source, request):
                return
        elif self._vote in (None, (source, request.nonce)):
            self._vote, self._voted_s = (source, request.nonce), now
            self._clear_role(
                now, _VOTE_TIMEOUT_S + _LAUNCH_STAGGER_S * self._get_witness_rank() ** 2
            )
        else:
            if self._election and source > self._host.node_id:  # The vote may be split.
                self._election_s = min(self._election_s, now + RECENT_CONTACT_S)
            return
        self._send_vote(source, request)

    def _send_vote(self, candidate: int, request: VoteRequest) -> None:
        vote = election.create_vote(self.log, request)
        self._host.send_message(candidate, vote, key=("vote", self.log.group), priority=3)
