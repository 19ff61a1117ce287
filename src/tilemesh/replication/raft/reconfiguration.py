"""The leader's changes of the configuration, one at a time, toward a target that it is given.

Without a new target, it adds members that have caught up, and names the new incarnations of voters
that have restarted. When an in-sync member is late, it seals the log until three copies exist
again, or until waiting for the third has become pointless. If clients wait and that copy is slow,
two members commit meanwhile, and only the acknowledgements wait. The seal stays for as long as all
copies would share one of several hosts.

A pending configuration that allows no commits is superseded by one that does. Both need a quorum of
the same committed voters, and nothing commits in between, so the first counts as never proposed.
"""

import math
from collections.abc import Iterable
from typing import Final, NamedTuple

from msgspec.structs import replace

from tilemesh.replication.raft import election
from tilemesh.replication.raft.failure_detector import Suspicion
from tilemesh.replication.raft.host import Host
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.raft.log import AnyLog
from tilemesh.replication.raft.messages import (
    MEMBER_COUNT,
    Configuration,
    Incarnation,
    Voters,
)
from tilemesh.replication.raft.progress import FollowerProgress, Role
from tilemesh.replication.raft.voter_selection import (
    BASE_VOTER_COUNT,
    has_several_hosts,
    has_spare_witnesses,
    split_participants,
)

_STUCK_TIMEOUT_S: Final = 45.0
"""A replica that shows signs of life is replaced if it makes no progress for this long."""
_STANDBY_DELAY_S: Final = 15.0
"""The next standby's copy waits for this repair, and for others that the same loss caused."""
_LONG_COPY_TIMEOUT_S: Final = 12.0
"""Acknowledgements wait this long for a third member that is far behind."""
_SHORT_COPY_BYTES: Final = 4000
"""Commits wait for a third member that lacks no more. It needs about as long as one more change."""
_THIRD_COPY_TIMEOUT_S: Final = 40.0
_FLASH_BYTES_PER_LOG_BYTE: Final = 6
"""With outcomes, tile states and indexes, a long log takes three times its size. It also grows."""
_FREE_BYTES_LIFETIME_S: Final = 60.0
"""A former follower that lacked room is then asked again, since it may have gained some."""
_RESERVE_LIFETIME_S: Final = 100.0
"""Beside four voters. Any two of them can decide with the reserves, so while those are silent, a
restart of two voters needs the operator."""
_RISKY_LATE_COUNT: Final = 2
_LATE_POLL_AGE_S: Final = 10.0
_MIN_LAG_TIMEOUT_S: Final = 0.25
_LAG_CHECK_INTERVAL_S: Final = 0.1
_DEFERRAL_S: Final = 1.0
_COALESCING_S: Final = 3.0
"""A change that blocks no commit waits this long for the rest of the target to be ready, or as
long as the last change has taken."""
_WITNESS_COALESCING_S: Final = 12.0
"""Replaces that if a change only moves some of the witnesses that the target moves."""
_SATURATED_DEFERRAL_S: Final = 25.0
"""Times the channel's saturation: the wait of a change that only improves the witnesses."""
_INVITATION_TIMEOUT_S: Final = 3.0
"""The first configuration waits this long for its new voters, since a second would need the distant
first witnesses again."""
_EMPTY_DELAY_S: Final = 10.0
"""One without in-sync members only names voters, and waits this long for the members."""
_NAMING_DELAY: Final = 5
"""Times the duration of the last change. Distant first witnesses are mostly replaced by then."""
_MAX_NAMING_S: Final = 20.0


class Target(NamedTuple):
    members: tuple[int, ...]
    """Starting with the leader."""
    witnesses: tuple[int, ...]
    """The best future member first."""


class _Members(NamedTuple):
    members: tuple[int, ...]
    in_sync: tuple[int, ...]
    sealed_end: tuple[int, int] | None


class Reconfigurer:
    def __init__(self, host: Host, log: AnyLog, leader: Leader) -> None:
        self._host = host
        self._log = log
        self._leader = leader
        self._repaired_s = -math.inf
        self._stuck_s: dict[int, float] = {}
        self._dropped_s: dict[int, float] = {}
        """When each replica was last a lost voter."""
        self._reserved_s: dict[Incarnation, float] = {}
        """Since when this leader has known each reserve as one."""
        self._free_bytes: dict[int, int | None] = {}
        self._free_bytes_expiry_at = -math.inf
        self._sealed_s = self._degraded_s = math.inf
        """Since when no commit is allowed, and since when a third copy has been awaited."""
        self._degraded_index = log.last_index
        """The end of the log at `_degraded_s`."""
        leader.awaits_third_copy = (
            len(log.configuration.in_sync) == MEMBER_COUNT - 1 and self._has_spare_replicas
        )
        self._proposed_s, self._commit_delay_s = math.inf, 0.0
        """When the last configuration was proposed, and how long it has been pending."""
        self._deferred_id: int | None = None
        self._may_supersede = False
        """The last proposal allows no commits, and its previous voters are the committed ones."""
        self._late_ids: set[int] = set()
        """The voters that were late at the last poll."""
        self._lost_ids: set[int] = set()
        self._lost_s = self._changed_s = math.inf
        """Since when those voters have been lost, and a change has been due."""
        members = _deduplicate((host.node_id, *log.configuration.members))[:MEMBER_COUNT]
        voter_ids = (voter.node_id for voter in log.configuration.voters)
        self.set_target(Target(members, tuple(v for v in voter_ids if v not in members)))

    @property
    def _has_spare_replicas(self) -> bool:
        return len(self._host.plan.replica_ids) > MEMBER_COUNT

    def set_target(self, target: Target) -> None:
        self.target, self._allows_standby = target, False
        self.is_settled = False
        """The target is the committed configuration, and all of its members are in sync."""
        self._assign_roles()

    def is_lost(self, now: float, replica: int) -> bool:
        """Return whether `replica` should be replaced, or not be chosen."""
        progress = self._leader.followers.get(replica)
        is_reserve = any(node.node_id == replica for node in self._log.configuration.reserves)
        if is_reserve and not (progress and progress.replied_round):
            return True
        if (
            is_reserve
            and progress
            and progress.replied_s <= self._dropped_s.get(replica, -math.inf)
        ):
            return True  # A stale route ends the suspicion, but only a reply shows a return.
        if is_reserve and self._leader.is_late(now, replica):
            return True
        is_witness = progress is not None and progress.role is not Role.MEMBER
        if is_witness and replica in self._late_ids and len(self._late_ids) >= _RISKY_LATE_COUNT:
            return True
        is_witness &= replica not in self._lost_ids
        # Without a spare, a voter only becomes a reserve, and the next loss is safe only then.
        is_needed = not self._has_spare_replicas or (
            self._leader.has_waiting_clients and not is_witness
        )
        suspicion = self._host.detector.get_suspicion(
            now, replica, is_witness=is_witness, is_needed=is_needed
        )
        if suspicion >= Suspicion.GONE:
            return True
        if progress and self._is_stuck(now, progress):
            self._stuck_s[replica] = now
        return now - self._stuck_s.get(replica, -math.inf) < _STUCK_TIMEOUT_S

    def has_room(self, replica: int) -> bool:
        """Return whether the entries that `replica` lacks fit its disk, as far as is known."""
        progress = self._leader.followers.get(replica)
        if progress and progress.replied_round:
            self._free_bytes[replica] = progress.free_bytes
        free_bytes = self._free_bytes.get(replica)
        if free_bytes == 0 and self._log.configuration.allows_commits:
            return False  # Its flash is low. It still serves to end a seal.
        missing_bytes = self._log.estimate_bytes_after(progress.match_index if progress else 0)
        ratio = min(_FLASH_BYTES_PER_LOG_BYTE, self._host.flash_bytes_per_log_byte)
        return free_bytes is None or ratio * missing_bytes <= free_bytes

    def poll(self, now: float) -> None:
        log, leader, current = self._log, self._leader, self._log.configuration
        if now >= self._free_bytes_expiry_at:
            self._free_bytes, self._free_bytes_expiry_at = {}, now + _FREE_BYTES_LIFETIME_S
        self._sealed_s = math.inf if current.allows_commits else min(self._sealed_s, now)
        self._update_third_copy_wait(now)
        self._update_late_voters(now)
        is_pending = leader.is_configuration_pending and not leader.is_inviting
        if is_pending:
            self._commit_delay_s = now - self._proposed_s
            if not self._may_supersede:
                return
        is_degraded = len(current.in_sync) < MEMBER_COUNT or not current.allows_commits
        if is_degraded and set(self.target.members) - set(current.members):
            self._repaired_s = now
        self._allows_standby = now - self._repaired_s > _STANDBY_DELAY_S
        self._deferred_id = self._find_deferred_member(now)
        self._assign_roles()
        if is_pending:
            if (proposal := self._create_proposal(now)).allows_commits:
                self._propose_configuration(now, proposal)
            return
        self._proposed_s = now
        unchanged = replace(current, term=log.term, sequence=current.sequence + 1)
        if current.previous_voters:  # It may be uncommitted, so its old voters must agree first.
            self._may_supersede = False
            leader.propose_configuration(unchanged)
            return
        target_ids = {*self.target.members, *self.target.witnesses}
        is_first = not current.in_sync and current.term < log.term
        if is_first and not target_ids.issubset(current.list_voter_ids()):
            leader.propose_invitation(unchanged)  # A replica stores only one of this term.
            return
        proposal = self._create_proposal(now)
        is_complete = self._is_complete(proposal)
        if proposal == unchanged and leader.committed_sequence:
            self.is_settled, self._changed_s = is_complete, math.inf
            return
        self.is_settled, self._changed_s = False, min(self._changed_s, now)
        is_blocked = not leader.can_commit(now) or len(proposal.in_sync) < len(current.in_sync)
        is_idle_seal = bool(
            leader.committed_sequence and proposal.sealed_end and current.sealed_end
        )
        has_priority = (
            is_blocked and not is_idle_seal and (current.in_sync or leader.has_waiting_clients)
        )
        waited_s = (now - self._changed_s) / self._host.timers.scale_timeout_by_saturation(1)
        is_due = waited_s > _COALESCING_S and now - self._changed_s > self._commit_delay_s
        if leader.may_commit and _names_only_launch_voters(current, proposal):
            is_complete, is_due = (
                False,
                waited_s > min(_NAMING_DELAY * self._commit_delay_s, _MAX_NAMING_S),
            )
        if leader.may_commit and self._moves_only_live_witnesses(proposal):
            is_due &= waited_s > _WITNESS_COALESCING_S
        deferral_s = _SATURATED_DEFERRAL_S * self._host.mesh.get_saturation()
        if now - self._changed_s < deferral_s and self._is_optional(proposal):
            is_complete = is_due = False
        if not current.in_sync:
            is_invited = target_ids.issubset(proposal.list_participant_ids())
            has_priority = has_priority and (is_invited or waited_s > _INVITATION_TIMEOUT_S)
            is_due &= bool(proposal.in_sync) or waited_s > _EMPTY_DELAY_S
        if (has_priority and proposal.in_sync) or is_complete or is_due:
            self._propose_configuration(now, proposal)

    def _update_late_voters(self, now: float) -> None:
        """One late witness can wait for its timeouts. After a collapse, one more loss may be final.

        The first late voter has all others asked, since a route outlives a distant one.
        """
        leader, host = self._leader, self._host
        may_replace = host.mesh.is_landed() and has_spare_witnesses(host.plan)
        voter_ids = [voter.node_id for voter in self._log.configuration.voters if may_replace]
        late_ids = {n for n in voter_ids if n in leader.followers and leader.is_late(now, n)}
        if late_ids - self._late_ids:
            leader.poll_followers(now, _LATE_POLL_AGE_S)
        self._late_ids = late_ids

    def _is_optional(self, proposal: Configuration) -> bool:
        """Return whether `proposal` changes only witnesses, of which none is lost or restarted."""
        current = self._log.configuration
        named = (
            current.get_voter(voter.node_id) for voter in {*proposal.voters} - {*current.voters}
        )
        return (
            self._leader.may_commit
            and proposal.allows_commits
            and (proposal.members, proposal.in_sync) == (current.members, current.in_sync)
            and not (self._lost_ids or any(voter and voter.nonce for voter in named))
        )

    def _moves_only_live_witnesses(self, proposal: Configuration) -> bool:
        current = self._log.configuration
        kept = [voter for voter in proposal.voters if current.get_voter(voter.node_id)]
        return (
            (proposal.members, proposal.in_sync) == (current.members, current.in_sync)
            and proposal.allows_commits
            and len(kept) < len(proposal.voters) == len(current.voters)
            and set(kept) <= set(current.voters)
            and not self._lost_ids
        )

    def _propose_configuration(self, now: float, proposal: Configuration) -> None:
        new_members = set(proposal.members) - set(self._log.configuration.members)
        self._host.counters["member_changes"] += len(new_members)
        if proposal.allows_commits and not self._is_unchanged(proposal.in_sync):
            self._leader.awaits_third_copy |= self._awaits_third_copy(now, proposal.in_sync)
        self._leader.propose_configuration(proposal)
        self._proposed_s, self._changed_s = now, math.inf
        self._may_supersede = not proposal.allows_commits

    def get_deadline(self, now: float) -> float:
        """Return when to poll again although no message has arrived; see `_is_late`."""
        has_choice = len(self._log.configuration.in_sync) == len(self._host.plan.replica_ids)
        is_waiting = self._leader.may_commit and self._leader.has_waiting_clients
        return now + _LAG_CHECK_INTERVAL_S if has_choice and is_waiting else math.inf

    def has_caught_up(self, replica: int) -> bool:
        progress = self._leader.followers[replica]
        if not self._log.configuration.in_sync:
            return progress.replied_round > 0  # Its vote may be minutes old.
        return (
            progress.incarnation is not None
            and progress.match_index >= self._leader.max_commit_index
        )

    def _may_be_named(self, replica: int) -> bool:
        """Return whether `replica` would keep its copy id through a restart."""
        is_named = self._log.configuration.get_voter(replica) is not None
        return is_named or self._leader.followers[replica].sequence > 0

    def _is_far_behind(self, index: int) -> bool:
        return self._log.estimate_bytes_after(index) > self._leader.standby_lag_bytes

    def _find_deferred_member(self, now: float) -> int | None:
        """A long third copy waits for every second copy that this replica has to make."""
        followers = self._leader.followers
        members = sorted(self.target.members[1:], key=lambda member: followers[member].match_index)
        if len(members) < 2 or not all(followers[member].replied_round for member in members):
            return None
        if not self._log.configuration.allows_commits and not any(
            self.has_caught_up(n) and not self._leader.is_late(now, n) for n in followers
        ):
            self._host.single_copy_s = now
        is_deferred = now - self._host.single_copy_s < _DEFERRAL_S
        is_new = members[0] not in self._log.configuration.in_sync
        is_long = is_new and self._is_far_behind(followers[members[0]].match_index)
        return members[0] if is_deferred and is_long else None

    def _assign_roles(self) -> None:
        configuration, followers = self._log.configuration, self._leader.followers
        witnesses = self.target.witnesses
        recipient_ids = election.list_recipient_ids(self._host, configuration)
        roles = dict.fromkeys((*recipient_ids, *witnesses), Role.WITNESS)
        replicas = [w for w in witnesses if w in self._host.plan.replica_ids and self.has_room(w)]
        if replicas and self._allows_standby:
            standby = max(replicas, key=lambda w: w in followers and followers[w].match_index)
            roles[standby] = Role.STANDBY
        members = _deduplicate(self.target.members + configuration.members)[:MEMBER_COUNT]
        roles |= dict.fromkeys(configuration.in_sync + members, Role.MEMBER)
        if self._deferred_id in roles:
            roles[self._deferred_id] = Role.WITNESS
        for member in set(members) - set(configuration.in_sync):
            if not self.has_room(member):
                roles[member] = Role.WITNESS
        del roles[self._host.node_id]
        self._leader.set_roles(roles)

    def _create_proposal(self, now: float) -> Configuration:
        current, own_id = self._log.configuration, self._host.node_id
        members, in_sync, sealed_end = self._choose_members(now)
        old_ids = [voter.node_id for voter in current.voters if voter.node_id != own_id]
        lost_ids = {replica for replica in old_ids if self.is_lost(now, replica)}
        self._dropped_s |= dict.fromkeys(lost_ids, now)
        are_losses_known = self._are_losses_known(now, lost_ids)
        # The third voter is kept while it replies, even if it cannot store.
        min_other_count = 1 if all(self._leader.is_late(now, r) for r in lost_ids) else 2
        if are_losses_known and len(set(old_ids) - lost_ids) >= min_other_count:
            members = tuple(m for m in members if m in in_sync or m not in lost_ids)
        may_shrink = are_losses_known and lost_ids.isdisjoint(members)
        kept_ids = () if may_shrink else old_ids
        reserve_ids = [reserve.node_id for reserve in current.reserves]
        # The target may be older than the loss of a reserve, and still name it.
        skipped_ids = {own_id, *lost_ids, *(r for r in reserve_ids if self.is_lost(now, r))}
        candidates = (*self.target.members, *self.target.witnesses, *old_ids, *reserve_ids)
        witnesses = (r for r in candidates if r not in skipped_ids and self._may_be_named(r))
        voter_ids = _deduplicate((*members, *witnesses, *kept_ids))
        known = [voter for r in voter_ids if (voter := self._choose_incarnation(r, in_sync))]
        max_count = max(BASE_VOTER_COUNT, sum(map(len, self.target)))
        voters, reserves = split_participants(self._host.plan, known, members, current, max_count)
        reserves = self._expire_reserves(now, voters, reserves)
        committed = current.voters, current.reserves
        if current.previous_voters:
            committed = current.previous_voters, current.previous_reserves
        previous_voters, previous_reserves = (
            ((), ()) if committed == (voters, reserves) else committed
        )
        return Configuration(
            self._log.term,
            current.sequence + 1,
            (own_id, *sorted(set(members) - {own_id})),
            tuple(sorted(in_sync)),
            voters,
            previous_voters,
            sealed_end,
            reserves,
            previous_reserves,
        )

    def _expire_reserves(self, now: float, voters: Voters, reserves: Voters) -> Voters:
        self._reserved_s = {node: self._reserved_s.get(node, now) for node in reserves}
        is_expired = all(now - t > _RESERVE_LIFETIME_S for t in self._reserved_s.values())
        return () if is_expired and len(voters) == MEMBER_COUNT + 1 else reserves

    def _choose_members(self, now: float) -> _Members:
        current, target, leader = self._log.configuration, self.target, self._leader
        own_id, *others = _deduplicate(target.members + current.members)
        in_sync = self._select_copies([m for m in others if self._is_in_sync(now, m)])
        if self._has_enough_hosts(in_sync) and (
            len(in_sync) == MEMBER_COUNT or (in_sync[1:] and self._allows_two_copies(now, in_sync))
        ):
            lagging = sorted(current.members, key=lambda member: member not in target.members)
            return _Members(_deduplicate((*in_sync, *lagging))[:MEMBER_COUNT], in_sync, None)
        followers = sorted(set(current.members) - {own_id}, key=lambda m: leader.is_late(now, m))
        members = (own_id, *followers)[:MEMBER_COUNT]
        if not current.in_sync:
            return _Members(members, (), None)
        if not self._has_enough_hosts((own_id, *set(members).intersection(current.in_sync))):
            members = self._select_copies([m for m in followers if m in current.in_sync])
        in_sync = tuple(m for m in members if m == own_id or m in current.in_sync)
        return _Members(members, in_sync, self._find_sealed_end())

    def _select_copies(self, followers: list[int]) -> tuple[int, ...]:
        """Return this replica and the first two of `followers`, with one of another host if any."""
        plan, own_id = self._host.plan, self._host.node_id
        remote_ids = [n for n in followers if plan.get_host(n) != plan.get_host(own_id)]
        return _deduplicate((own_id, *remote_ids[:1], *followers))[:MEMBER_COUNT]

    def _has_enough_hosts(self, in_sync: tuple[int, ...]) -> bool:
        """One of several hosts suffices only from an operator's recovery until another is found."""
        plan, current = self._host.plan, self._log.configuration
        if has_several_hosts(plan, in_sync):
            return True
        is_recovered = current.in_sync and not has_several_hosts(plan, current.in_sync)
        replica_ids = self.target.members if is_recovered else plan.replica_ids
        return not has_several_hosts(plan, replica_ids)

    def _find_sealed_end(self) -> tuple[int, int]:
        """Return the earliest entry of which this leader knows that no later one is committed."""
        log = self._log
        if log.configuration.sealed_end and election.has_sealed_entries(log):
            return log.configuration.sealed_end
        index = max(log.commit_index, self._leader.first_index - 1)
        return log.get_term(index), index

    def _is_unchanged(self, in_sync: tuple[int, ...]) -> bool:
        current = self._log.configuration
        return current.allows_commits and set(in_sync) == set(current.in_sync)

    def _allows_two_copies(self, now: float, in_sync: tuple[int, ...]) -> bool:
        if self._is_unchanged(in_sync) or not self._awaits_third_copy(now, in_sync):
            return True
        missing_bytes = self._log.estimate_bytes_after(max(self._list_spare_indices(now, in_sync)))
        leader = self._leader
        is_expected = leader.expects_clients and not leader.committed_sequence
        return (leader.has_waiting_clients or is_expected) and missing_bytes > _SHORT_COPY_BYTES

    def _awaits_third_copy(self, now: float, in_sync: tuple[int, ...]) -> bool:
        """A late member may hold the log, so the next two losses would cost only new entries."""
        if len(in_sync) == MEMBER_COUNT or not (indices := self._list_spare_indices(now, in_sync)):
            return False
        missing_bytes = self._log.estimate_bytes_after(max(indices))
        missing_bytes -= self._log.estimate_bytes_after(self._degraded_index)
        is_long = missing_bytes > self._leader.standby_lag_bytes
        return now - self._degraded_s < (_LONG_COPY_TIMEOUT_S if is_long else _THIRD_COPY_TIMEOUT_S)

    def _list_spare_indices(self, now: float, in_sync: tuple[int, ...]) -> list[int]:
        """Return the match index of each replica that could become the third member."""
        candidates = {*self.target.members[1:], *self.target.witnesses} - {*in_sync}
        candidates = set(filter(self.has_room, candidates - {*self._host.plan.tablet_ids}))
        followers = self._leader.followers
        return [followers[r].match_index for r in candidates if not self._is_late(now, r)]

    def _update_third_copy_wait(self, now: float) -> None:
        """A wait that has ended does not begin again before the next loss."""
        leader, current = self._leader, self._log.configuration
        if leader.awaits_third_copy and current.allows_commits:
            leader.awaits_third_copy = self._awaits_third_copy(now, current.in_sync)
        is_waiting = leader.awaits_third_copy or not current.allows_commits
        self._degraded_s = min(self._degraded_s, now) if is_waiting else math.inf
        if not is_waiting:
            self._degraded_index = self._log.last_index

    def _is_late(self, now: float, replica: int) -> bool:
        """Three replicas cannot outlast two losses, so they do not wait for the slowest."""
        leader, progress = self._leader, self._leader.followers[replica]
        if leader.is_late(now, replica) or self._is_stuck(now, progress):
            return True
        timeout_s = max(_MIN_LAG_TIMEOUT_S, 2 * self._host.timers.get_round_trip_s(replica))
        is_slow = now - progress.waiting_s > timeout_s and not self._has_spare_replicas
        return is_slow and any(
            other.match_index > progress.match_index and not leader.is_late(now, follower)
            for follower, other in leader.followers.items()
            if follower in self._log.configuration.in_sync
        )

    def _is_in_sync(self, now: float, replica: int) -> bool:
        configuration, progress = self._log.configuration, self._leader.followers[replica]
        is_unchanged = progress.incarnation in (None, configuration.get_voter(replica))
        may_join = self._may_be_named(replica) and self.has_caught_up(replica)
        is_present = configuration.allows_commits or progress.replied_s >= self._sealed_s
        is_kept = is_unchanged and is_present and replica in configuration.in_sync
        if self._is_late(now, replica):
            return is_kept and self._may_await(now, replica)
        return is_kept or may_join

    def _may_await(self, now: float, member: int) -> bool:
        """A brief silence costs less than a seal, which matters most to a lone survivor."""
        leader, in_sync = self._leader, self._log.configuration.in_sync
        return (
            leader.may_commit
            and self._has_spare_replicas
            and not (self.is_lost(now, member) or leader.is_unresponsive(now, member))
            and any(not leader.is_late(now, n) for n in in_sync if n in leader.followers)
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
        is_in_sync = proposal.allows_commits and set(proposal.in_sync) == set(members)
        return is_in_sync and all(
            self._leader.followers[replica].incarnation in proposal.voters + proposal.reserves
            for replica in members[1:] + witnesses
        )

    def _are_losses_known(self, now: float, lost_ids: set[int]) -> bool:
        """Fewer voters survive fewer losses, so all others must reply before any is dropped."""
        if lost_ids != self._lost_ids:
            self._lost_ids, self._lost_s = lost_ids, now
            self._leader.poll_followers(now, 0 if lost_ids else math.inf)
        other_ids = set(self._log.configuration.list_voter_ids()) - lost_ids - {self._host.node_id}
        return all(self._leader.followers[r].replied_s > self._lost_s for r in other_ids)

    def _is_stuck(self, now: float, progress: FollowerProgress) -> bool:
        """A member with low flash stays only if reads need it, and the log then takes no delta."""
        timeout_s = self._host.timers.scale_timeout_by_load(_STUCK_TIMEOUT_S)
        is_low_member = progress.role is Role.MEMBER and progress.free_bytes == 0
        if is_low_member and self._leader.has_flash_for_two_copies():
            return True
        return not progress.can_store or now - progress.waiting_s > timeout_s


def _names_only_launch_voters(current: Configuration, proposal: Configuration) -> bool:
    """Return whether `proposal` only adds the incarnations of voters that had not yet replied."""
    return (
        (proposal.members, proposal.in_sync, proposal.sealed_end, proposal.reserves)
        == (current.members, current.in_sync, current.sealed_end, current.reserves)
        and proposal.list_voter_ids() == current.list_voter_ids()
        and not any(voter.nonce for voter in set(current.voters) - set(proposal.voters))
    )


def _deduplicate(replicas: Iterable[int]) -> tuple[int, ...]:
    return tuple(dict.fromkeys(replicas))
