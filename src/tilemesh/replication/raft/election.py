"""One replica's attempt to become the leader: a pre-vote, then a vote."""

import math
from collections import defaultdict
from typing import Final

from msgspec.structs import replace

from tilemesh.network.requests import RetrySchedule
from tilemesh.replication.raft import quorum
from tilemesh.replication.raft.host import Host
from tilemesh.replication.raft.log import AnyLog
from tilemesh.replication.raft.messages import Configuration, Vote, VoteRequest

_FEW_VOTER_COUNT: Final = 6
"""With no more, two old disks can be a majority with a tablet and reserves; see `quorum`."""
_MAX_ASKED_REPLICA_COUNT: Final = 16


def is_eligible(log: AnyLog) -> bool:
    configuration, own = log.configuration, log.incarnation
    if not log.stores_entries or configuration.get_voter(own.node_id) is None:
        return False
    voters = configuration.list_in_sync_voters()
    # Restarted intact members cannot be elected over the longer log of a damaged one.
    may_be_damaged = len(voters) >= 2 and log.last_index > 0
    return has_sealed_entries(log) or any(
        voter.node_id == own.node_id and (may_be_damaged or quorum.is_intact(voter, own))
        for voter in voters
    )


def has_sealed_entries(log: AnyLog) -> bool:
    """Return whether the configuration proves this log complete, however old the disk is."""
    configuration = log.configuration
    if configuration.sealed_end is None:
        return not configuration.in_sync
    term, index = configuration.sealed_end
    return index <= log.last_index and log.get_term(index) == term


def list_counted_ids(host: Host, configuration: Configuration) -> list[int]:
    """Return the participants, and all replicas of a small swarm if a quorum may need them."""
    replica_ids = host.plan.replica_ids
    voter_count = min(filter(None, map(len, (configuration.voters, configuration.previous_voters))))
    asks_all = voter_count <= _FEW_VOTER_COUNT and len(replica_ids) <= _MAX_ASKED_REPLICA_COUNT
    return sorted({*configuration.list_participant_ids(), *(replica_ids if asks_all else ())})


def list_recipient_ids(host: Host, configuration: Configuration) -> list[int]:
    """Return the voters, and the others that count and have a route. They may be gone for good."""
    voter_ids = configuration.list_voter_ids()
    return [
        node_id
        for node_id in list_counted_ids(host, configuration)
        if node_id in voter_ids or host.mesh.estimate_cost(node_id) < math.inf
    ]


def create_vote(log: AnyLog, request: VoteRequest) -> Vote:
    return Vote(
        log.group,
        request.term,
        request.nonce,
        request.is_pre_vote,
        log.incarnation,
        log.end,
        log.announced_commit[1],
    )


class Election:
    """Collects the votes for one phase of one term, under one configuration."""

    def __init__(
        self,
        host: Host,
        log: AnyLog,
        start_s: float,
        silent_leader: int | None,
        *,
        is_pre_vote: bool,
    ) -> None:
        """`start_s` is when the group lost its leader. The longer ago, the rarer the retries."""
        self._host = host
        self._log = log
        term, version = log.term + is_pre_vote, log.configuration.version
        self.request = VoteRequest(
            log.group, term, log.incarnation.nonce, is_pre_vote, version, silent_leader
        )
        self.votes = {host.node_id: create_vote(log, self.request)}
        self._reset_retries(start_s)

    def end_early_phase(self, now: float) -> None:
        """Keep the early votes, and ask the other voters again at once."""
        self.request = replace(self.request, is_early=False)
        self._reset_retries(now)

    def _reset_retries(self, start_s: float) -> None:
        timers = self._host.timers
        self._retries = defaultdict[int, RetrySchedule](lambda: RetrySchedule(timers, start_s))

    def send_requests(self, now: float) -> None:
        """Each voter is asked again after its own reply timeout, and later less often."""
        key = "vote_request", self._log.group
        for voter in list_recipient_ids(self._host, self._log.configuration):
            is_due = voter not in self.votes and now >= self._retries[voter].due_at
            if is_due and not self._host.mesh.is_queued(voter, key):
                self._retries[voter].record_attempt(now, voter)
                self._host.detector.record_request(now, voter)
                self._host.send_message(voter, self.request, key=key, priority=3)

    def handle_vote(self, vote: Vote) -> None:
        request = self.request
        expected = (request.term, request.is_pre_vote, request.nonce)
        if (vote.term, vote.is_pre_vote, vote.nonce) == expected:
            self.votes[vote.sender.node_id] = vote
            log = self._log
            log.announced_commit = max(
                log.announced_commit, (log.configuration.term, vote.commit_index)
            )

    def is_won(self) -> bool:
        return self.has_quorum() and self.has_committed_entries()

    def lacks_proof(self) -> bool:
        """Return whether a majority has voted, but old disks among it may hide a longer log."""
        senders = [vote.sender for vote in self.votes.values()]
        return quorum.is_quorum(self._log.configuration, senders, ()) and not self.is_won()

    def has_quorum(self) -> bool:
        senders = [vote.sender for vote in self.votes.values()]
        return quorum.is_quorum(self._log.configuration, senders, self._host.plan.replica_ids)

    def has_committed_entries(self) -> bool:
        """After a restart the disk may be old, so the log must be as recent as a current one.

        That is the log of a member that has not restarted, or else the most recent of all in-sync
        members. No timeout excuses a silent one: it may hold the only disk that is not old.
        A member that never stored its configuration looks empty, but its log must not be ahead.
        """
        log = self._log
        in_sync = log.configuration.list_in_sync_voters()
        if has_sealed_entries(log) or log.incarnation in log.configuration.voters:
            return True
        if log.announced_commit[1] > log.last_index or any(
            vote.log_end > log.end and quorum.is_intact(voter, vote.sender)
            for voter in in_sync
            if (vote := self.votes.get(voter.node_id))
        ):
            return False
        pairs = [
            (voter, vote.sender)
            for voter in in_sync
            if (vote := self.votes.get(voter.node_id)) and vote.log_end <= log.end
        ]
        is_proven = len(pairs) == len(in_sync) or any(voter == sender for voter, sender in pairs)
        are_intact = [quorum.is_intact(voter, sender) for voter, sender in pairs]
        return is_proven and any(are_intact) and quorum.has_current_disk(are_intact, len(in_sync))
