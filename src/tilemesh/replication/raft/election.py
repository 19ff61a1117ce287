"""One replica's attempt to become the leader: a pre-vote, then a vote."""

from typing import Final

from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.log import ShardLog, is_recoverable
from tilemesh.replication.wire import Vote, VoteRequest

_RETRY_S: Final = 0.7
_MAX_RETRY_S: Final = 2.0


class Election:
    """Collects the votes for one phase of one term."""

    def __init__(
        self, context: ReplicaContext, log: ShardLog, now: float, *, is_pre_vote: bool
    ) -> None:
        self._context = context
        self._log = log
        self.is_pre_vote = is_pre_vote
        self.term = log.term + is_pre_vote
        self.start_s = now
        self._request_s = now
        self._votes: dict[int, Vote] = {}

    def send_requests(self, now: float) -> None:
        if now < self._request_s:
            return
        self._request_s = now + min(_RETRY_S + (now - self.start_s) / 10, _MAX_RETRY_S)
        log, context = self._log, self._context
        request = VoteRequest(
            log.shard, self.term, context.nonce, self.is_pre_vote, log.last_term, log.last_index
        )
        for voter in sorted(log.get_voters() - {context.node_id}):
            vote = self._votes.get(voter)
            if vote is None or vote.is_recovering:
                context.send_message(voter, request, key=("vote_request", log.shard), priority=3)

    def handle_vote(self, source: int, vote: Vote) -> None:
        expected = (self.term, self.is_pre_vote, self._context.nonce)
        if (vote.term, vote.is_pre_vote, vote.nonce) == expected:
            self._votes[source] = vote

    def is_won(self) -> bool:
        """A recovering voter may have forgotten entries, so it counts only if every member votes.

        The other holder of each committed entry has then compared its log with the candidate's.
        """
        votes = self._votes
        if self._log.is_quorum([voter for voter in votes if self.counts_vote(votes[voter])]):
            return True
        lost_voters = [voter for voter in votes if votes[voter].has_lost_state]
        return self._log.get_voters() <= votes.keys() and is_recoverable(
            self._log.get_memberships(), lost_voters
        )

    def counts_vote(self, vote: Vote) -> bool:
        """Return whether `vote` counts toward a majority."""
        return not vote.is_recovering
