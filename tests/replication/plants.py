"""Bugs that the fault search must catch. Each replaces one method of the product."""

import msgspec

from tilemesh.replication.admission.shared_bases import SharedBases
from tilemesh.replication.admission.writes import WriteServer
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.election import Election
from tilemesh.replication.raft.group import Group
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.sharding.reads import ReadServer
from tilemesh.replication.sharding.state_machine import StateMachine

_find_reply = SharedBases.find_reply

PLANTS = {
    "no_duplicate_check": (StateMachine, "find_outcome", lambda self, delta_id: None),
    "age_before_duplicate": (
        StateMachine,
        "get_final_outcome",
        lambda self, delta: self.check_age(delta) or self.find_outcome(delta.delta_id),
    ),
    "acknowledgement_after_one_copy": (Leader, "is_stored", lambda self, index, min_round=0: True),
    "no_fsync": (ReplicaContext, "sync_disk", lambda self: None),
    "voting_while_recovering": (Election, "counts_vote", lambda self, vote: True),
    "read_below_version": (
        ReadServer,
        "is_servable",
        lambda self, request: request.min_index is not None,
    ),
    "shared_base_below_version": (
        SharedBases,
        "find_reply",
        lambda self, now, request: _find_reply(
            self, now, msgspec.structs.replace(request, min_version=0, min_index=0)
        ),
    ),
    "no_recovery": (Group, "_is_first_start", lambda self: True),
}

SLOW_APPLY_PLANTS = {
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
