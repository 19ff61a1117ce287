"""One replica's part in one shard's Raft group: terms, votes and changes of role.

Only the term is stored. A replica never votes in the term that it starts with, which replaces
the stored vote. While it is recovering, it counts toward no majority and serves no client.
"""

from typing import Final

from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.election import Election
from tilemesh.replication.raft.follower import Follower
from tilemesh.replication.raft.leader import CONTACT_TIMEOUT_S, Leader
from tilemesh.replication.raft.log import DivergedLogError, ShardLog
from tilemesh.replication.raft.recovery import Recovery
from tilemesh.replication.raft.replacement import Replacement
from tilemesh.replication.sharding.balancing import Balancer
from tilemesh.replication.sharding.override import pop_override
from tilemesh.replication.wire import (
    Append,
    AppendReply,
    GroupMessage,
    Heartbeat,
    RecoveryReport,
    ReportRequest,
    TransferLeadership,
    Vote,
    VoteRequest,
)

_CLOSED_VOTE: Final = (-1, -1)
_FIRST_ELECTION_STAGGER_S: Final = 3.0
_RESTART_DELAY_S: Final = 1.5
_VOTE_TIMEOUT_S: Final = 4.0
_SUSPICION_SHARE: Final = 0.7
"""A follower supports an election once the leader's silence reaches this share of the timeout."""
_OVERRIDE_TERM_STEP: Final = 1000
_OVERRIDE_CHECK_INTERVAL_S: Final = 3.0


class Group:
    def __init__(self, context: ReplicaContext, log: ShardLog, now: float) -> None:
        self._context = context
        self.log = log
        self.leader: Leader | None = None
        self.follower: Follower | None = None
        self._replacement: Replacement | None = None
        self._balancer: Balancer | None = None
        self._election: Election | None = None
        self._vote: tuple[int, int] | None = _CLOSED_VOTE
        """The (candidate, nonce) that has this replica's vote in the current term."""
        self._reported_membership = log.get_memberships()[0]
        self._recovery = None if self._is_first_start() else Recovery(context, log, now)
        self._election_s = self._plan_first_election(now)
        self._override_check_s = now + CONTACT_TIMEOUT_S

    @property
    def is_recovering(self) -> bool:
        return self._recovery is not None

    @property
    def is_member(self) -> bool:
        return self._context.node_id in self.list_members()

    @property
    def nbytes(self) -> int:
        role = self.leader or self.follower
        return self.log.nbytes + (role.nbytes if role else 0)

    def list_members(self) -> tuple[int, ...]:
        """Return the newest members known here; during a change, the old and the new ones."""
        committed, *pending = self.log.get_memberships()
        if self._reported_membership.index > committed.index:
            committed = self._reported_membership
        if pending and pending[0].index > committed.index:
            return tuple(dict.fromkeys(committed.members + pending[0].members))
        return committed.members

    def get_live_leader(self, now: float, timeout_share: float = _SUSPICION_SHARE) -> int | None:
        if self.leader:
            return self._context.node_id
        if self.follower is None or now - self.follower.contact_s > CONTACT_TIMEOUT_S:
            return None
        leader, peers = self.follower.leader, self._context.peers
        timeout_s = timeout_share * peers.get_silence_timeout_s(leader)
        return leader if peers.get_silence_s(now, leader) < timeout_s else None

    def has_leader_contact(self, now: float) -> bool:
        """Return whether this replica leads, or has heard its leader within two timeouts."""
        return self.get_live_leader(now, 2.0) is not None

    def is_leader_overdue(self, now: float) -> bool:
        """Return whether an election is running or may start soon."""
        return self._election is not None or (
            self.follower is not None and self.is_member and self.get_live_leader(now, 0.5) is None
        )

    def is_connected(self, now: float) -> bool:
        """Return whether this replica is in recent contact with a majority that can commit."""
        if self.leader:
            return self.leader.can_commit(now)
        return not self.is_recovering and self.has_leader_contact(now)

    def count_lag(self, now: float) -> int:
        """Return how many committed entries this replica has yet to send, receive or apply."""
        log = self.log
        if self.leader:
            return max(log.unapplied_count, self.leader.count_follower_lag(now))
        if self.follower and self.has_leader_contact(now):
            return max(
                log.unapplied_count, self.follower.leader_commit_index - log.record.applied_index
            )
        return 0

    def handle_message(self, now: float, source: int, message: GroupMessage) -> None:
        is_pre_vote = isinstance(message, VoteRequest | Vote) and message.is_pre_vote
        if message.term > self.log.term and not is_pre_vote:
            self._enter_term(now, message.term)
        is_current = message.term == self.log.term
        match message:
            case Append() if is_current:
                self._follow_leader(now, source).handle_append(now, message)
            case Append():
                self._reject_old_leader(source)
            case AppendReply() if is_current and self.leader:
                self.leader.handle_reply(now, source, message)
            case VoteRequest():
                self._handle_vote_request(now, source, message)
            case Vote() if self._election:
                self._election.handle_vote(source, message)
                self._check_election(now)
            case ReportRequest():
                self._handle_report_request(now, source, message)
            case RecoveryReport() if message.nonce == self._context.nonce:
                self._handle_report(now, source, message)
            case TransferLeadership() if is_current and not self.is_recovering and self.is_member:
                if not self.log.has_backlog:
                    self._start_election(now, is_pre_vote=False)

    def handle_heartbeat(self, now: float, source: int, heartbeat: Heartbeat) -> None:
        log = self.log
        terms = {
            s: t for s, t, followers in heartbeat.leading if self._context.node_id in followers
        }
        term = terms.get(log.shard)
        if term is not None and term < log.term:
            self._reject_old_leader(source)
        elif term is not None:
            if term > log.term:
                self._enter_term(now, term)
            self._follow_leader(now, source).contact_s = now
        elif self.follower and self.follower.leader == source:
            # The heartbeat may predate the election, so one omission only shortens the timeout.
            self.follower.contact_s -= CONTACT_TIMEOUT_S / 2
        elif self.leader and (log.shard, log.term) in heartbeat.following:
            self.leader.record_contact(now, source)

    def run_timers(self, now: float) -> None:
        if self.leader and not self.leader.has_contact(now):
            self._clear_role(now)
        if self.leader and self._replacement and self._balancer:
            self._replacement.poll(now)
            self._balancer.poll(now, is_swap_due=self._replacement.is_swap_due)
            self.leader.send_probes(now)
        elif not self.is_member or self._context.node_id not in self.log.get_voters():
            self._election = None
        elif self._election:
            if not self._election.is_pre_vote and now - self._election.start_s > _VOTE_TIMEOUT_S:
                self._election = None
                self._election_s = now + self._context.random.random()
        elif (
            now >= self._election_s
            and self.get_live_leader(now, 1.0) is None
            and not self.log.has_backlog
        ):
            self._start_election(now, is_pre_vote=True)
        if self.is_connected(now):
            self._override_check_s = now + CONTACT_TIMEOUT_S
        elif now >= self._override_check_s:
            self._check_override(now)

    def advance(self, now: float) -> None:
        """Update the commit index and the recovery state, and send the messages that are due."""
        if self.leader and self._balancer:
            self.leader.advance_commit()
            self._balancer.request_transfer(now)
            if self._context.node_id not in self.log.get_voters():
                self._clear_role(now)  # It was elected while its own removal was pending.
        elif self._election:
            self._election.send_requests(now)
        follower = self.follower
        if self._recovery and follower and self._recovery.is_complete(follower.match_index):
            self._finish_recovery()
            follower.is_reply_due = True
        if self._recovery and (self.is_member or self.get_live_leader(now) is not None):
            self._recovery.send_requests(now, self.get_live_leader(now))
        if follower and not self.is_recovering:
            follower.infer_commit()
        if follower and follower.is_reply_due:
            follower.send_reply(is_recovering=self.is_recovering)

    def _is_first_start(self) -> bool:
        """No earlier start can have promised anything if the drone is still at the launch point."""
        is_unused = self.log.term == 0 and not self.log.record.has_lost_state
        return is_unused and self._context.is_at_launch_point()

    def _plan_first_election(self, now: float) -> float:
        """The preferred leader tries first; the others allow for its landing and its election."""
        context, members = self._context, self.list_members()
        rank = members.index(context.node_id) if context.node_id in members else len(members)
        if self.is_recovering:
            return (
                max(now, context.get_activation_s(context.node_id)) + _RESTART_DELAY_S + 0.5 * rank
            )
        landings_s = [context.get_activation_s(member) for member in members]
        return max(landings_s[0], sorted(landings_s)[1]) + _FIRST_ELECTION_STAGGER_S * rank

    def _clear_role(self, now: float) -> None:
        if self.leader:
            self._election_s = now + _VOTE_TIMEOUT_S / 2
            self._context.learners.pop(self.log.shard, None)
        self.leader = self.follower = self._replacement = self._balancer = self._election = None

    def _enter_term(self, now: float, term: int) -> None:
        self._clear_role(now)
        self._vote = None
        self._election_s = max(self._election_s, now + 0.5 + self._context.random.random())
        self.log.record.term = term
        self.log.save_record()

    def _follow_leader(self, now: float, leader: int) -> Follower:
        if self.leader or (self.follower and self.follower.leader != leader):
            raise DivergedLogError(self.log.shard, f"term {self.log.term} has two leaders")
        self._election, self._vote, self._election_s = None, _CLOSED_VOTE, now
        if self.follower is None:
            self.follower = Follower(self._context, self.log, now, leader)
            if self._recovery:
                self._recovery.record_new_leader(leader)
        return self.follower

    def _reject_old_leader(self, source: int) -> None:
        reply = AppendReply(self.log.shard, self.log.term, 0, 0, 0, is_recovering=True)
        self._context.send_message(source, reply, key=("rejection", self.log.shard))

    def _finish_recovery(self) -> None:
        self._recovery = None
        self._context.counters["recoveries"] += 1
        self.log.record.has_lost_state = False
        self.log.save_record()

    def _start_election(self, now: float, *, is_pre_vote: bool) -> None:
        context = self._context
        if not is_pre_vote:
            self._enter_term(now, self.log.term + 1)
            self._vote = _CLOSED_VOTE
        election = self._election = Election(context, self.log, now, is_pre_vote=is_pre_vote)
        own_vote = self._create_vote(election.term, context.nonce, is_pre_vote=is_pre_vote)
        election.handle_vote(context.node_id, own_vote)

    def _create_vote(self, term: int, nonce: int, *, is_pre_vote: bool) -> Vote:
        log = self.log
        return Vote(
            log.shard, term, nonce, is_pre_vote, self.is_recovering, log.record.has_lost_state
        )

    def _check_election(self, now: float) -> None:
        if self._election is None or not self._election.is_won():
            return
        if self._election.is_pre_vote:
            self._start_election(now, is_pre_vote=False)
        else:
            self._become_leader(Leader(self._context, self.log, now))

    def _become_leader(self, leader: Leader) -> None:
        if self.is_recovering:
            self._finish_recovery()
        self._election, self.leader = None, leader
        self._replacement = Replacement(self._context, self.log, leader)
        self._balancer = Balancer(self._context, self.log, leader)
        self._context.counters["elections"] += 1

    def _check_override(self, now: float) -> None:
        """Take the leadership without votes if `tilemesh recover` has asked for it."""
        log = self.log
        self._override_check_s = now + _OVERRIDE_CHECK_INTERVAL_S
        self._context.sync_disk()  # Only a new transaction sees another process's write.
        change = pop_override(self._context.database, log.shard, log.record.applied_index)
        if change is not None:
            self._enter_term(now, log.term + _OVERRIDE_TERM_STEP)
            self._vote = _CLOSED_VOTE
            self._become_leader(Leader(self._context, log, now, change))

    def _handle_vote_request(self, now: float, source: int, request: VoteRequest) -> None:
        log, election = self.log, self._election
        is_candidate = election is not None and not election.is_pre_vote
        if is_candidate and not request.is_pre_vote and request.term == log.term:
            self._break_tie(now, source, request)
            return
        if request.is_pre_vote:
            is_open = request.term > log.term and self.get_live_leader(now) is None
        else:
            is_open = request.term == log.term and self._vote in (None, (source, request.nonce))
        if not is_open or (request.last_term, request.last_index) < (log.last_term, log.last_index):
            if request.term <= log.term or source not in self.list_members():
                self._send_report(now, source, request.nonce)
            elif is_open and self._blocks_election():
                self._start_election(now, is_pre_vote=False)
            return
        if not request.is_pre_vote:
            self._vote = (source, request.nonce)
            self._election = None
            self._election_s = now + _VOTE_TIMEOUT_S
        vote = self._create_vote(request.term, request.nonce, is_pre_vote=request.is_pre_vote)
        self._context.send_message(source, vote, key=("vote", log.shard), priority=3)

    def _blocks_election(self) -> bool:
        """A voter with a backlog starts no election by itself, but no shorter log can win one.

        It therefore leads until another member has its entries, and then hands over.
        """
        is_voter = self.is_member and self._context.node_id in self.log.get_voters()
        return is_voter and self.log.has_backlog and not self.is_recovering

    def _break_tie(self, now: float, source: int, request: VoteRequest) -> None:
        """Of two candidates in one term, the one with the longer log or lower id starts another."""
        log = self.log
        own_rank = (log.last_term, log.last_index, -self._context.node_id)
        if own_rank > (request.last_term, request.last_index, -source):
            self._start_election(now, is_pre_vote=False)

    def _handle_report_request(self, now: float, source: int, request: ReportRequest) -> None:
        if self.follower and self.follower.leader == source and request.term == self.log.term:
            # The leader of this term has restarted.
            self.follower.contact_s = now - 2 * CONTACT_TIMEOUT_S
        self._send_report(now, source, request.nonce)
        leader, log = self.leader, self.log

        def release_learner(confirmed_s: float) -> None:
            if source not in log.get_voters():
                self._send_report(confirmed_s, source, request.nonce, is_learner=True)

        if leader and source in leader.followers and source not in log.get_voters():
            leader.confirm_index(log.last_index, release_learner)

    def _send_report(
        self, now: float, destination: int, nonce: int, *, is_learner: bool = False
    ) -> None:
        log, leader = self.log, self.leader
        if leader:
            leader.record_nonce(now, destination, nonce)
        report = RecoveryReport(
            log.shard,
            log.term,
            nonce,
            tuple(log.get_memberships()),
            log.record.has_lost_state,
            log.last_index if leader else None,
            is_learner or (leader is not None and leader.is_forced),
        )
        self._context.send_message(destination, report, key=("report", log.shard, is_learner))

    def _handle_report(self, now: float, source: int, report: RecoveryReport) -> None:
        if report.memberships[0].index > self._reported_membership.index:
            self._reported_membership = report.memberships[0]
        if report.leader_last_index is not None and report.term == self.log.term:
            self._follow_leader(now, source)
        if self._recovery:
            self._recovery.handle_report(source, report)
