"""The leader's changes of the configuration, one at a time, toward a target that it is given.

Without a new target, it removes late members from the in-sync set, adds those that have caught
up, and names the new incarnations of voters that have restarted.
"""

import math
from collections.abc import Iterable
from typing import Final, NamedTuple

from msgspec.structs import replace

from tilemesh.replication.raft.host import Host
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.raft.log import AnyLog
from tilemesh.replication.raft.messages import (
    MAX_VOTER_COUNT,
    MEMBER_COUNT,
    Configuration,
    Incarnation,
)
from tilemesh.replication.raft.progress import Role

_STUCK_TIMEOUT_S: Final = 45.0
"""A replica that shows signs of life is replaced if it makes no progress for this long."""
_STANDBY_DELAY_S: Final = 15.0
"""The next standby's copy waits for this repair, and for others that the same loss caused."""
_COALESCING_S: Final = 3.0
"""A change that blocks no commit waits this long for the rest of the target to be ready."""


class Target(NamedTuple):
    members: tuple[int, ...]
    """Starting with the leader."""
    witnesses: tuple[int, ...]
    """The best future member first."""


class Reconfigurer:
    def __init__(self, host: Host, log: AnyLog, leader: Leader) -> None:
        self._host = host
        self._log = log
        self._leader = leader
        self._repaired_s = -math.inf
        self._allows_standby = False
        self._stuck_s: dict[int, float] = {}
        self._lost_ids: set[int] = set()
        self._lost_s = self._changed_s = math.inf
        """Since when those voters have been lost, and a change has been due."""
        members = _deduplicate((host.node_id, *log.configuration.members))
        voter_ids = (voter.node_id for voter in log.configuration.voters)
        self.set_target(Target(members, tuple(v for v in voter_ids if v not in members)))

    def set_target(self, target: Target) -> None:
        self.target = target
        self.is_settled = False
        """The target is the committed configuration, and all of its members are in sync."""
        self._assign_roles()

    def is_lost(self, now: float, replica: int) -> bool:
        """Return whether `replica` should be replaced, or not be chosen."""
        progress = self._leader.followers.get(replica)
        is_witness = progress is not None and progress.role is not Role.MEMBER
        if self._host.peers.is_gone(
            now, replica, is_witness=is_witness and replica not in self._lost_ids
        ):
            return True
        if progress and now - progress.waiting_s > _STUCK_TIMEOUT_S:
            self._stuck_s[replica] = now
        return now - self._stuck_s.get(replica, -math.inf) < _STUCK_TIMEOUT_S

    def poll(self, now: float) -> None:
        log, leader, current = self._log, self._leader, self._log.configuration
        if leader.is_configuration_pending:
            return
        if len(current.in_sync) < MEMBER_COUNT and set(self.target.members) - set(current.members):
            self._repaired_s = now
        self._allows_standby = now - self._repaired_s > _STANDBY_DELAY_S
        self._assign_roles()
        unchanged = replace(current, term=log.term, sequence=current.sequence + 1)
        if current.previous_voters:  # It may be uncommitted, so its old voters must agree first.
            leader.propose_configuration(unchanged)
            return
        proposal = self._create_proposal(now)
        is_complete = self._is_complete(proposal)
        if proposal == unchanged and leader.committed_sequence:
            self.is_settled, self._changed_s = is_complete, math.inf
            return
        self.is_settled, self._changed_s = False, min(self._changed_s, now)
        is_urgent = bool(current.in_sync) and not leader.can_commit(now)
        if is_urgent or is_complete or now - self._changed_s > _COALESCING_S:
            self._host.counters["member_changes"] += len({*proposal.members} - {*current.members})
            leader.propose_configuration(proposal)
            self._changed_s = math.inf

    def has_caught_up(self, replica: int) -> bool:
        progress = self._leader.followers[replica]
        min_index = self._leader.max_commit_index if self._log.configuration.in_sync else 0
        return progress.incarnation is not None and progress.match_index >= min_index

    def _is_confirmed_voter(self, replica: int) -> bool:
        """A replica that restarts before it has stored that it is a voter renews its copy id."""
        configuration, progress = self._log.configuration, self._leader.followers[replica]
        is_named = configuration.get_voter(replica) is not None
        return is_named and progress.sequence == configuration.sequence

    def _assign_roles(self) -> None:
        configuration, followers = self._log.configuration, self._leader.followers
        witnesses = self.target.witnesses
        roles = dict.fromkeys((*configuration.list_voter_ids(), *witnesses), Role.WITNESS)
        if witnesses and self._allows_standby:
            standby = max(witnesses, key=lambda w: w in followers and followers[w].match_index)
            roles[standby] = Role.STANDBY
        roles |= dict.fromkeys(configuration.members + self.target.members, Role.MEMBER)
        del roles[self._host.node_id]
        self._leader.set_roles(roles)

    def _create_proposal(self, now: float) -> Configuration:
        current, own_id = self._log.configuration, self._host.node_id
        members, in_sync = self._choose_members(now)
        old_ids = [voter.node_id for voter in current.voters if voter.node_id != own_id]
        lost_ids = {replica for replica in old_ids if self.is_lost(now, replica)}
        may_shrink = self._are_losses_known(now, lost_ids) and lost_ids.isdisjoint(members)
        kept_ids = () if may_shrink else old_ids
        candidates = (*self.target.members, *self.target.witnesses, *old_ids)
        witnesses = (r for r in candidates if r not in lost_ids)
        voter_ids = _deduplicate((*members, *witnesses, *kept_ids))
        known = [voter for r in voter_ids if (voter := self._choose_incarnation(r, in_sync))]
        voters = tuple(sorted(known[:MAX_VOTER_COUNT], key=lambda voter: voter.node_id))
        return Configuration(
            self._log.term,
            current.sequence + 1,
            (own_id, *sorted(set(members) - {own_id})),
            tuple(sorted(in_sync)),
            voters,
            () if voters == current.voters else current.voters,
        )

    def _choose_members(self, now: float) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return the members, and those in sync. A lone leader keeps its predecessors eligible."""
        current, target = self._log.configuration, self.target
        own_id, *others = _deduplicate(target.members + current.members)
        in_sync = (own_id, *(m for m in others if self._is_in_sync(now, m)))[:MEMBER_COUNT]
        if len(in_sync) < 2:
            return current.members, current.in_sync
        lagging = sorted(current.members, key=lambda member: member not in target.members)
        return _deduplicate((*in_sync, *lagging))[:MEMBER_COUNT], in_sync

    def _is_in_sync(self, now: float, replica: int) -> bool:
        configuration, progress = self._log.configuration, self._leader.followers[replica]
        is_unchanged = progress.incarnation in (None, configuration.get_voter(replica))
        is_voter = not configuration.in_sync or self._is_confirmed_voter(replica)
        may_join = is_voter and self.has_caught_up(replica)
        return not self._leader.is_late(now, replica) and (
            (is_unchanged and replica in configuration.in_sync) or may_join
        )

    def _choose_incarnation(self, replica: int, in_sync: tuple[int, ...]) -> Incarnation | None:
        if replica == self._host.node_id:
            return self._log.incarnation
        named = self._log.configuration.get_voter(replica)
        if replica in in_sync and not self.has_caught_up(replica):
            return named
        return self._leader.followers[replica].incarnation or named

    def _is_complete(self, proposal: Configuration) -> bool:
        members, witnesses = self.target
        return set(proposal.in_sync) == set(members) and all(
            self._leader.followers[replica].incarnation in proposal.voters
            for replica in members[1:] + witnesses
        )

    def _are_losses_known(self, now: float, lost_ids: set[int]) -> bool:
        """Fewer voters survive fewer losses, so all others must reply before any is dropped."""
        if lost_ids != self._lost_ids:
            self._lost_ids, self._lost_s = lost_ids, now
            self._leader.poll_followers(now, 0 if lost_ids else math.inf)
        other_ids = set(self._log.configuration.list_voter_ids()) - lost_ids - {self._host.node_id}
        return all(self._leader.followers[r].replied_s > self._lost_s for r in other_ids)


def _deduplicate(replicas: Iterable[int]) -> tuple[int, ...]:
    return tuple(dict.fromkeys(replicas))
