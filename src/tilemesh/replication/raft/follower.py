"""A follower of one leader in one term: stores its entries in order."""

from typing import Final

import msgspec

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.log import ShardLog
from tilemesh.replication.wire import Append, AppendReply, encode_message, expand_entries

_REORDER_BUFFER_BYTES: Final = 16_000
_BUFFER_ENTRY_BYTES: Final = 150


class Follower:
    def __init__(self, context: ReplicaContext, log: ShardLog, now: float, leader: int) -> None:
        self._context = context
        self._log = log
        self.leader = leader
        self.contact_s = now
        """When the leader last said that it leads this shard."""
        self.match_index = log.commit_index
        """The log is known to equal the leader's up to this index."""
        self.leader_commit_index = 0
        self.is_reply_due = False
        self.nbytes = 0
        self._round = 0
        self._early_appends: dict[int, bytes] = {}
        """Encoded, by previous index: the mesh may reorder messages."""

    def handle_append(self, now: float, append: Append) -> None:
        self.contact_s = now
        self._round = max(self._round, append.round)
        self.leader_commit_index = max(self.leader_commit_index, append.commit_index)
        self.is_reply_due = True
        if not self._store_entries(append):
            self._buffer_append(append)
            return
        for previous_index in sorted(self._early_appends):
            if previous_index <= self.match_index:
                payload = self._early_appends.pop(previous_index)
                self.nbytes -= len(payload) + _BUFFER_ENTRY_BYTES
                self._store_entries(msgspec.msgpack.decode(payload, type=Append))

    def infer_commit(self) -> None:
        """The leader syncs before it sends, so the two copies of its entry are a majority of three.

        Followers therefore apply an entry at once, and no message announces the commit.
        """
        log = self._log
        holders = (self.leader, self._context.node_id)
        if log.get_term(self.match_index) == log.term and log.is_quorum(holders):
            log.advance_commit(self.match_index)

    def send_reply(self, *, is_recovering: bool) -> None:
        log = self._log
        self.is_reply_due = False
        uncommitted_count = self.match_index - log.commit_index
        reply = AppendReply(
            log.shard,
            log.term,
            self._round,
            self.match_index,
            uncommitted_count,
            is_recovering,
            self._context.repair_count,
        )
        self._context.send_message(
            self.leader, reply, TrafficClass.REPLICATION, key=("reply", log.shard), priority=3
        )

    def _store_entries(self, append: Append) -> bool:
        """Return False if the log lacks the entry that precedes those of `append`."""
        log, index = self._log, append.previous_index
        if not log.has_entry(index, append.previous_term):
            return False
        for index, entry in enumerate(expand_entries(append.entries), append.previous_index + 1):
            if log.has_entry(index, entry.term):
                self._context.counters["duplicate_entries"] += 1
                continue
            if index <= log.last_index:
                log.truncate_entries(index)
            log.append_entry(entry)
        self.match_index = max(self.match_index, index)
        log.advance_commit(min(append.commit_index, self.match_index))
        return True

    def _buffer_append(self, append: Append) -> None:
        payload = encode_message(append)
        size_bytes = len(payload) + _BUFFER_ENTRY_BYTES
        if (
            append.entries
            and append.previous_index not in self._early_appends
            and self.nbytes + size_bytes <= _REORDER_BUFFER_BYTES
        ):
            self._early_appends[append.previous_index] = payload
            self.nbytes += size_bytes
