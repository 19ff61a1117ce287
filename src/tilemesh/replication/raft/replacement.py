"""Replacement of a member that has been silent for too long, run by the leader.

The new replica first receives the log as a learner, which no quorum counts. One log entry then
swaps it for the silent member. A later leader ranks the candidates alike, so it usually resumes
where the learner's log ends.
"""

import math
from typing import Final

from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.leader import CONTACT_TIMEOUT_S, Leader
from tilemesh.replication.raft.log import ShardLog
from tilemesh.replication.sharding.placement import rank_replacements
from tilemesh.replication.wire import MembershipChange

REPLACEMENT_OUTAGE_S: Final = 70.0
"""Longer than a crash of a minute and the restart after it."""

_MIN_OUTAGE_S: Final = 10.0
_MIN_LEAD_S: Final = 6.0
"""The copy starts at least this long before the swap."""
_TARGET_S: Final = 100.0
_REPAIR_BYTES_PER_S: Final = 600
"""A copy starts early enough to end at `_TARGET_S` at this rate: that of a saturated hotspot."""
_MIN_LEADING_S: Final = 2.0
"""A new leader may have been cut off itself, so it first gives the members time to reply."""
_MAX_LEARNER_LAG: Final = 16
_CANDIDATE_COUNT: Final = 8
_CONFIRMATION_LIFETIME_S: Final = 1.0


class Replacement:
    def __init__(self, context: ReplicaContext, log: ShardLog, leader: Leader) -> None:
        self._context = context
        self._log = log
        self._leader = leader
        self._attempt_count = 0
        self._is_confirming = False
        self._confirmed_s = -math.inf
        self._outage_s = 0.0

    @property
    def is_swap_due(self) -> bool:
        """Whether a learner is chosen, and the absent member's outage is long enough."""
        return self._learner is not None and self._outage_s >= REPLACEMENT_OUTAGE_S

    @property
    def _learner(self) -> int | None:
        return self._context.learners.get(self._log.shard)

    def poll(self, now: float) -> None:
        log, leader, context = self._log, self._leader, self._context
        membership, *pending = log.get_memberships()
        if pending or log.commit_index < leader.first_index:
            return
        self._outage_s, absent = max(
            (context.peers.get_outage_s(now, member), member)
            for member in membership.members
            if member != context.node_id
        )
        leading_s = now - leader.start_s
        if self._outage_s < self._compute_start_s() or leading_s < _MIN_LEADING_S:
            self._drop_learner()
            self._attempt_count = 0
            return
        if self._learner is None or self._is_unusable(now, self._learner):
            self._choose_learner(now, membership.members, absent)
        elif (
            self.is_swap_due
            and leading_s >= CONTACT_TIMEOUT_S
            and self._is_caught_up(self._learner)
        ):
            self._swap_member(now, membership.members, absent, self._learner)

    def _compute_start_s(self) -> float:
        """Return the outage at which the copy starts."""
        start_s = _TARGET_S - self._log.entry_bytes / _REPAIR_BYTES_PER_S
        return max(min(start_s, REPLACEMENT_OUTAGE_S - _MIN_LEAD_S), _MIN_OUTAGE_S)

    def _swap_member(self, now: float, members: tuple[int, ...], absent: int, learner: int) -> None:
        """A change that cannot commit would only add to the members that a recovery must hear."""
        if now - self._confirmed_s < _CONFIRMATION_LIFETIME_S:
            change = MembershipChange(tuple(learner if m == absent else m for m in members))
            self._leader.propose_command(change)
            self._context.counters["replacements"] += 1
            del self._context.learners[self._log.shard]
        elif not self._is_confirming:
            self._is_confirming = self._leader.confirm_index(0, self._record_confirmation)

    def _record_confirmation(self, now: float) -> None:
        self._is_confirming, self._confirmed_s = False, now

    def _is_unusable(self, now: float, learner: int) -> bool:
        """A learner that is heard but does not answer gets longer: the catch-up class is paced.

        So does one that has replied: if it is up to date, it is silent until it is probed.
        """
        peers, progress = self._context.peers, self._leader.followers[learner]
        unanswered_s = now - progress.contact_s
        timeout_s = CONTACT_TIMEOUT_S if progress.replied_round else CONTACT_TIMEOUT_S / 2
        return (
            peers[learner].disk_failure_s < now
            or min(unanswered_s, peers.get_silence_s(now, learner)) > timeout_s
            or unanswered_s > 3 * CONTACT_TIMEOUT_S
        )

    def _is_caught_up(self, learner: int) -> bool:
        """It must have recovered too, or its empty start would count as a member's lost disk."""
        index = self._leader.followers[learner].counted_index
        return index > 0 and index + _MAX_LEARNER_LAG >= self._log.commit_index

    def _drop_learner(self) -> None:
        if self._learner is not None:
            del self._leader.followers[self._context.learners.pop(self._log.shard)]

    def _choose_learner(self, now: float, members: tuple[int, ...], absent: int) -> None:
        self._drop_learner()
        context, shard = self._context, self._log.shard
        learners = [*self._predict_learners(now, absent), *context.learners.values()]
        candidates = self._rank_candidates(now, shard, members, absent, learners)
        if candidates:
            learner = context.learners[shard] = candidates[self._attempt_count % len(candidates)]
            self._attempt_count += 1
            self._leader.add_follower(now, learner)

    def _predict_learners(self, now: float, absent: int) -> list[int]:
        """Return the likely learners of the lower-numbered shards of `absent`, whoever leads them.

        One processor applies all of a learner's logs, so each shard should get its own learner.
        """
        learners: list[int] = []
        for shard, members in enumerate(self._context.placement.members[: self._log.shard]):
            if absent in members:
                learners += self._rank_candidates(now, shard, members, absent, learners)[:1]
        return learners

    def _rank_candidates(
        self, now: float, shard: int, members: tuple[int, ...], absent: int, learners: list[int]
    ) -> list[int]:
        context = self._context
        remaining = tuple(member for member in members if member != absent)
        return [
            replica
            for replica in rank_replacements(context.plan, remaining, shard, learners)
            if replica != absent and now >= context.get_activation_s(replica)
        ][:_CANDIDATE_COUNT]
