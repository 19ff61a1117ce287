"""Bugs that the search must catch. Each function injects one through a `pytest.MonkeyPatch`."""

import sqlite3

import msgspec

from testbed.replication.mutations import (
    SLOW_APPLY_MUTATIONS,
    count_any_majority,
    time_out_slow_copy,
)
from tilemesh.nodes.scout.evidence import Evidence
from tilemesh.nodes.tablet.feed_receiver import FeedReceiver
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.node import Tablet
from tilemesh.protocol.messages import Status
from tilemesh.replication.admission.apply_gate import ApplyGate
from tilemesh.replication.admission.writes import WriteServer
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft import reconfiguration
from tilemesh.replication.raft.election import Election
from tilemesh.replication.raft.group import Group
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.restore.restorer import Restorer
from tilemesh.replication.service import ReplicationService
from tilemesh.replication.sharding.launch import ElectionDelay
from tilemesh.replication.sharding.placement import Placement
from tilemesh.replication.sharding.placer import Placer
from tilemesh.replication.sharding.reads import ReadServer
from tilemesh.replication.sharding.state_machine import StateMachine
from tilemesh.replication.storage import archives, store
from tilemesh.replication.storage.scrubber import Scrubber
from tilemesh.replication.storage.shard_log import ShardLog


def skip_duplicate_check(patch):
    patch.setattr(StateMachine, "find_outcome", lambda self, delta_id: None)


def check_age_before_duplicate(patch):
    def get_final_outcome(self, delta):
        return self.check_age(delta) or self.find_outcome(delta.delta_id)

    patch.setattr(StateMachine, "get_final_outcome", get_final_outcome)


def acknowledge_one_copy(patch):
    """Neither the commit nor the acknowledgement waits for a follower's copy."""
    advance_commit = Leader.advance_commit

    def commit_last_index(self, now):
        advance_commit(self, now)
        if self.may_commit:
            self._log.advance_applicable_index(self._log.last_index)

    patch.setattr(Leader, "advance_commit", commit_last_index)
    patch.setattr(Leader, "is_stored", lambda self, index, min_round=0: True)


def acknowledge_inherited_entry(patch):
    patch.setattr(*SLOW_APPLY_MUTATIONS["inherited_entry_unconfirmed"])


def ignore_restart_after_commit(patch):
    patch.setattr(*SLOW_APPLY_MUTATIONS["restart_after_commit_ignored"])


def skip_fsync(patch):
    """The disk syncs on its own now and then, as a write-back cache does."""
    sync_disk = ReplicaContext.sync_disk

    def sync_sometimes(self):
        if self.random.random() < 0.2:
            sync_disk(self)

    patch.setattr(ReplicaContext, "sync_disk", sync_sometimes)


def vote_while_recovering(patch):
    patch.setattr(Election, "is_won", count_any_majority)


def read_below_version(patch):
    """Replicas ignore the reader's minimum, and the tablet does not drop a late, older view."""
    store_view = Tablet._store_view

    def store_any_view(self, now, coded):
        if coded.reference is None:
            self._views.discard_entry(coded.tile)
        return store_view(self, now, coded)

    patch.setattr(ReadServer, "is_servable", lambda self, request: True)
    patch.setattr(Tablet, "_store_view", store_any_view)


def accept_earlier_nonce(patch):
    """A restarted tablet takes the batches that were on their way to its earlier boot."""
    patch.setattr(FeedReceiver, "_has_own_nonce", lambda self, message: True)


def tag_views_unconfirmed(patch):
    """A leader that hears a new nonce does not ask its members whether it still leads."""

    def confirm_at_once(self, shard_id, callback):
        callback(self._shards[shard_id].log.client_index)
        return True

    patch.setattr(ReplicationService, "confirm_index", confirm_at_once)


def rebase_by_renumbering(patch):
    """The refused payload is sent again under the new base's version and digest."""
    resolve_delta, fit_delta = Evidence.resolve_delta, Evidence.fit_delta
    refused_payloads = {}

    def resolve_and_keep(self, delta, outcome):
        if outcome.status == Status.STALE_BASE:
            refused_payloads[delta.submit.delta_id] = delta.submit.payload
        resolve_delta(self, delta, outcome)

    def fit_or_renumber(self, *arguments):
        delta = fit_delta(self, *arguments)
        if delta is not None and delta.origin.replaces:
            payload = refused_payloads[delta.origin.replaces[0]]
            self.delta_bytes += len(payload) - len(delta.submit.payload)
            delta.submit = msgspec.structs.replace(delta.submit, payload=payload)
        return delta

    patch.setattr(Evidence, "resolve_delta", resolve_and_keep)
    patch.setattr(Evidence, "fit_delta", fit_or_renumber)


def drop_slow_member(patch):
    """A member that delays a commit for 4 s leaves the in-sync set, and two copies suffice."""
    patch.setattr(reconfiguration.Reconfigurer, "_awaits_third_copy", lambda *_: False)
    patch.setattr(reconfiguration.Reconfigurer, "_may_await", lambda *_: False)
    patch.setattr(Leader, "is_late", lambda self, now, n: now - self.followers[n].waiting_s > 4)


def omit_tablet_witness(patch):
    """A small swarm has an odd count of voters, which dead and restarted ones exhaust."""
    patch.setattr(Placement, "_list_voters", lambda self, n: self.members[n] + self.witnesses[n])
    patch.setattr(Placer, "_list_tablets", lambda self, now: [])


def write_in_one_pack(patch):
    """Shards start at the entrance, and acknowledge while their members fly side by side."""
    patch.setattr(ElectionDelay, "is_over", lambda self, now: True)
    patch.setattr(WriteServer, "check_spread", lambda self, now: True)
    patch.setattr(ApplyGate, "_is_safe", lambda self, index: True)


def launch_with_odd_voter_count(patch):
    """The launch counts as a restart, so it needs three of three voters, or five of seven."""

    def list_voters(self, shard):
        return (self.members[shard] + self.witnesses[shard])[:7]

    patch.setattr(Placement, "_list_voters", list_voters)


def disown_invitation(patch):
    """A replica that restarts before it has stored that it is a voter discards its state."""
    initialize = Group.__init__

    def initialize_and_disown(self, *arguments):
        initialize(self, *arguments)
        if self._may_be_voter and not self._is_voter():
            self._may_be_voter = False
            self.forget_votes()

    patch.setattr(Group, "__init__", initialize_and_disown)
    patch.setattr(reconfiguration.Reconfigurer, "_may_be_named", lambda *_: True)


def omit_reserves(patch):
    """A voter that is dropped during an outage is of no use when it returns."""
    split = reconfiguration.split_participants
    patch.setattr(reconfiguration, "split_participants", lambda *each: (split(*each)[0], ()))


def skip_scrubbing(patch):
    patch.setattr(Scrubber, "verify_next_records", lambda *_: None)


def truncate_at_corrupt_entry(patch):
    """A starting replica deletes the entries behind a corrupt one before it has asked a peer."""
    initialize = ShardLog.__init__

    def truncate_and_initialize(self, context, shard):
        intact_count = len(list(archives.read_intact_entries(context.database, shard)))
        store.LOG.delete_from(context.database, shard, intact_count + 2)
        initialize(self, context, shard)

    patch.setattr(ShardLog, "__init__", truncate_and_initialize)


def stop_tablet_on_full_disk(patch):
    sync = MapWriter.sync

    def sync_or_raise(self):
        sync(self)
        if self.failure:
            raise sqlite3.OperationalError(self.failure)

    patch.setattr(MapWriter, "sync", sync_or_raise)


def ignore_recovery(patch):
    patch.setattr(Group, "force_leadership", lambda *_: None)


def skip_restoration(patch):
    """A replica that returns after a recovery keeps its deltas to itself."""
    patch.setattr(Restorer, "_restore_logs", lambda self: iter(()))


MUTATIONS = {
    mutation.__name__: mutation
    for mutation in (
        skip_duplicate_check,
        check_age_before_duplicate,
        acknowledge_one_copy,
        acknowledge_inherited_entry,
        ignore_restart_after_commit,
        skip_fsync,
        vote_while_recovering,
        read_below_version,
        accept_earlier_nonce,
        tag_views_unconfirmed,
        rebase_by_renumbering,
        drop_slow_member,
        omit_tablet_witness,
        write_in_one_pack,
        launch_with_odd_voter_count,
        disown_invitation,
        time_out_slow_copy,
        omit_reserves,
        skip_scrubbing,
        truncate_at_corrupt_entry,
        stop_tablet_on_full_disk,
        ignore_recovery,
        skip_restoration,
    )
}
