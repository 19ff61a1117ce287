"""Counts the copies of a delta at the moment of its acknowledgement. Both searches use it."""

from collections import defaultdict
from itertools import islice
from unittest import mock

from tilemesh.protocol.messages import OutcomeQuery, Submit
from tilemesh.replication.raft.messages import AppendReply, Probe
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.sharding.shard import Shard


class CopyCounter:
    """A lost copy counts only for a leader that cannot know of the loss: one that led the shard
    and had the request before the loss, and has received no announcement of the restart since.
    """

    def __init__(self, plan, has_delta):
        """`has_delta(replica, shard, delta_id)` reads the replica's synced log."""
        self._placement = plan_shards(plan)
        self._replica_ids = range(1, plan.replica_count + 1)
        self._has_delta = has_delta
        self._shards = {}
        self._requests = defaultdict(set)
        """Delta ids, by (receiver, shard)."""
        self._announcements = set()
        self._last_replies = {}
        self._lost_copies = defaultdict(set)
        """Delta ids, by (leader, shard, former holder)."""

    def record_delivery(self, source, destination, message):
        tile_shards = self._placement.tile_shards
        if isinstance(message, Submit | OutcomeQuery) and message.tile < len(tile_shards):
            shard = self._shards[message.delta_id] = tile_shards[message.tile]
            self._requests[destination, shard].add(message.delta_id)
        elif isinstance(message, Probe) and message.restarted:
            self._record_announcement(destination, message.group, message.restarted)
        elif isinstance(message, AppendReply):
            key = (destination, message.group, source)
            is_newest = (message.term, message.round) > self._last_replies.get(key, (0, 0))
            if is_newest:
                self._last_replies[key] = message.term, message.round
            if is_newest and message.sender:
                self._record_announcement(destination, message.group, message.sender)

    def _record_announcement(self, leader, shard, incarnation):
        if (leader, shard, incarnation) not in self._announcements:
            self._announcements.add((leader, shard, incarnation))
            self._lost_copies.pop((leader, shard, incarnation.node_id), None)

    def record_disk_loss(self, holder, statuses):
        """Call this before the loss. `statuses` has the status of each running replica, by id."""
        for leader, status in statuses.items():
            for shard in status["leading"] if leader != holder else ():
                self._lost_copies[leader, shard, holder].update(
                    delta_id
                    for delta_id in self._requests[leader, shard]
                    if self._has_delta(holder, shard, delta_id)
                )

    def count_copies(self, leader, delta_id):
        """Return 0, 1 or 2: counting stops at the second copy."""
        return len(list(islice(self.iterate_holders(leader, delta_id), 2)))

    def iterate_holders(self, leader, delta_id):
        shard = self._shards[delta_id]
        for holder in dict.fromkeys((*self._placement.members[shard], *self._replica_ids)):
            is_excused = delta_id in self._lost_copies[leader, shard, holder]
            if is_excused or self._has_delta(holder, shard, delta_id):
                yield holder


def stall_applies(is_stalled):
    """Return a patch under which replicas apply no entry while `is_stalled()` holds."""
    has_entries = Shard._has_entries_to_apply
    return mock.patch.object(
        Shard,
        "_has_entries_to_apply",
        lambda self: not is_stalled() and has_entries(self),
    )
