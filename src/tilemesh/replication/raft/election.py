"""One replica's attempt to become the leader: a pre-vote, then a vote."""

from typing import Final

from tilemesh.replication.raft import quorum
from tilemesh.replication.raft.host import Host
from tilemesh.replication.raft.log import AnyLog
from tilemesh.replication.raft.messages import Vote, VoteRequest

_RETRY_S: Final = 1.0
_MAX_RETRY_S: Final = 5.0


def is_eligible(log: AnyLog) -> bool:
    configuration, own = log.configuration, log.incarnation
    if not configuration.in_sync:
        return own.node_id in configuration.members
    voters = configuration.list_in_sync_voters()
    return any(voter.node_id == own.node_id and quorum.is_intact(voter, own) for voter in voters)


def create_vote(log: AnyLog, request: VoteRequest) -> Vote:
    return Vote(
        log.group, request.term, request.nonce, request.is_pre_vote, log.incarnation, log.end
    )


class Election:
    """Collects the votes for one phase of one term, under one configuration."""

    def __init__(self, host: Host, log: AnyLog, now: float, *, is_pre_vote: bool) -> None:
        self._host = host
        self._log = log
        term, version = log.term + is_pre_vote, log.configuration.version
        self.request = VoteRequest(log.group, term, log.incarnation.nonce, is_pre_vote, version)
        self.votes = {host.node_id: create_vote(log, self.request)}
        self._start_s = self._request_s = now

    def send_requests(self, now: float) -> None:
        if now < self._request_s:
            return
        self._request_s = now + min(_RETRY_S + (now - self._start_s) / 10, _MAX_RETRY_S)
        key = ("vote_request", self._log.group)
        for voter in self._log.configuration.list_voter_ids():
            if voter not in self.votes:
                self._host.peers.record_request(now, voter)
                self._host.send_message(voter, self.request, key=key, priority=3)

    def handle_vote(self, vote: Vote) -> None:
        request = self.request
        expected = (request.term, request.is_pre_vote, request.nonce)
        if (vote.term, vote.is_pre_vote, vote.nonce) == expected:
            self.votes[vote.sender.node_id] = vote

    def is_won(self) -> bool:
        return self.has_quorum() and self.has_committed_entries()

    def has_quorum(self) -> bool:
        senders = [vote.sender for vote in self.votes.values()]
        return quorum.is_quorum(self._log.configuration, senders)

    def has_committed_entries(self) -> bool:
        """After a restart the disk may be old. Of two in-sync disks, at most one is.

        An empty disk counts as that one only if no other in-sync member is left to ask. A member
        that never stored its configuration looks empty too, so its log must not be ahead.
        """
        log = self._log
        in_sync = log.configuration.list_in_sync_voters()
        if not in_sync or log.incarnation in log.configuration.voters:
            return True
        are_intact = [
            quorum.is_intact(voter, vote.sender)
            for voter in in_sync
            if (vote := self.votes.get(voter.node_id)) and vote.log_end <= log.end
        ]
        return sum(are_intact) >= 2 or len(are_intact) == len(in_sync) <= 2
