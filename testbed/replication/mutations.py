"""Bugs that the fault search must catch. Most replace one method of the product."""

from tilemesh.replication import witness
from tilemesh.replication.admission import apply_gate
from tilemesh.replication.admission.writes import WriteServer
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft import election, quorum, reconfiguration
from tilemesh.replication.raft.election import Election
from tilemesh.replication.raft.failure_detector import CONTACT_TIMEOUT_S
from tilemesh.replication.raft.group import Group
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.raft.messages import Configuration
from tilemesh.replication.raft.reconfiguration import Reconfigurer
from tilemesh.replication.sharding.reads import ReadServer
from tilemesh.replication.sharding.state_machine import StateMachine

_create_group, _propose_configuration = Group.__init__, Leader.propose_configuration
_has_committed_entries = Election.has_committed_entries


def resume_incarnation(self, host, log, now):
    log.incarnation = log.configuration.get_voter(host.node_id) or log.incarnation
    _create_group(self, host, log, now)


def count_any_majority(self):
    return 2 * len(self.votes) > len(self._log.configuration.voters)


def await_only_new_members(self, configuration):
    self._awaited = []
    _propose_configuration(self, configuration)


def commit_before_own_configuration(self, configuration):
    _propose_configuration(self, configuration)
    self.may_commit = True


def confirm_by_any_incarnation(self, voter, index, min_round):
    progress = self.followers[voter.node_id]
    return progress.match_index >= index and progress.replied_round >= min_round


def seal_too_early(self):
    return self._log.get_term(self._log.commit_index // 2), self._log.commit_index // 2


def ignore_silent_member(self):
    """Two restarted members elect the one with the longer log."""
    log, in_sync = self._log, self._log.configuration.in_sync
    log_ends = [vote.log_end for node_id, vote in self.votes.items() if node_id in in_sync]
    is_longest = len(log_ends) == 2 and log.end == max(log_ends)
    return _has_committed_entries(self) or (
        is_longest and log.announced_commit[1] <= log.last_index
    )


MUTATIONS = {
    "no_duplicate_check": (StateMachine, "find_outcome", lambda self, delta_id: None),
    "age_before_duplicate": (
        StateMachine,
        "get_final_outcome",
        lambda self, delta: self.check_age(delta) or self.find_outcome(delta.delta_id),
    ),
    "acknowledgement_after_one_copy": (Leader, "is_stored", lambda self, index, min_round=0: True),
    "no_fsync": (ReplicaContext, "sync_disk", lambda self: None),
    "voting_while_recovering": (Election, "is_won", count_any_majority),
    "read_below_version": (
        ReadServer,
        "is_servable",
        lambda self, request: request.min_index is not None,
    ),
    "no_recovery": (Group, "__init__", resume_incarnation),
}

HEALING_MUTATIONS = {
    "removed_member_not_awaited": (Leader, "propose_configuration", await_only_new_members),
    "commit_before_own_configuration": (
        Leader,
        "propose_configuration",
        commit_before_own_configuration,
    ),
    "restarted_member_confirms": (Leader, "has_confirmed", confirm_by_any_incarnation),
    "in_sync_before_catching_up": (
        Reconfigurer,
        "has_caught_up",
        lambda self, replica: self._leader.followers[replica].incarnation is not None,
    ),
    "old_voters_ignored": (
        quorum,
        "is_quorum",
        lambda configuration, responders, _: quorum.is_quorum_of(
            configuration.voters,
            {responder.node_id: responder for responder in responders},
            configuration.reserves,
        ),
    ),
    "outdated_candidate_elected": (Group, "is_outdated", lambda self, request: False),
    "lagging_member_elected": (
        election,
        "is_eligible",
        lambda log: log.incarnation.node_id in log.configuration.members,
    ),
    "restarted_candidate_unchecked": (Election, "has_committed_entries", lambda self: True),
    "restarted_voter_counts_fully": (
        quorum,
        "is_quorum_of",
        lambda voters, responders, _: (
            2 * sum(v.node_id in responders for v in voters) > len(voters)
        ),
    ),
    "empty_disk_counts_as_intact": (quorum, "is_intact", lambda voter, responder: True),
}

SEAL_MUTATIONS = {
    "commit_while_sealed": (Configuration, "allows_commits", property(lambda c: bool(c.in_sync))),
    "seal_omits_committed_entries": (Reconfigurer, "_find_sealed_end", seal_too_early),
    "any_log_passes_the_seal": (
        election,
        "has_sealed_entries",
        lambda log: not log.configuration.allows_commits,
    ),
}

OLD_DISKS_MUTATION = (Election, "has_committed_entries", ignore_silent_member)
ONE_OLD_DISK_MUTATION = (quorum, "tolerates_two_old_disks", lambda *_: True)
NO_SPREAD_MUTATION = (WriteServer, "check_spread", lambda self, now: True)
EARLY_APPLY_MUTATION = (apply_gate, "is_spread", lambda plan, floors: True)

FORGETFUL_TABLET_MUTATION = (witness._WitnessLog, "save_record", lambda self: None)
"""It needs a replica's rollback beside the tablet's restart, so `test_restarts.py` scripts it."""

FORMER_VOTER_MUTATION = (Group, "forget_votes", lambda self: None)
"""It shows only after several rare steps, so `test_restarts.py` scripts them."""

SLOW_APPLY_MUTATIONS = {
    "inherited_entry_unconfirmed": (
        WriteServer,
        "_is_confirmed",
        lambda self, pending, index: pending.is_inherited or self.leader.is_stored(index),
    ),
    "restart_after_commit_ignored": (
        WriteServer,
        "_is_confirmed",
        lambda self, pending, index: not pending.is_inherited,
    ),
}


def time_out_slow_copy(patch):
    """All copies run at once, and a follower that has not advanced for 8 s counts as silent."""

    def is_unresponsive(self, now, replica):
        return now - self.followers[replica].waiting_s > CONTACT_TIMEOUT_S

    patch.setattr(Leader, "is_unresponsive", is_unresponsive)
    patch.setattr(Leader, "may_reply", lambda *arguments: not is_unresponsive(*arguments))
    patch.setattr(Reconfigurer, "_find_deferred_member", lambda *_: None)
    patch.setattr(reconfiguration, "_STANDBY_DELAY_S", -1)
