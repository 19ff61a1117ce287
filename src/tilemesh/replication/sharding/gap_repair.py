"""Fetches the corrupt entries of a log from peers, with or without a leader.

Two logs that hold an entry of the same term and index are equal before it. So the intact entry
after a gap identifies the missing ones, and any replica that has it can supply them. The last gap
is filled first, so that replicas with different gaps do not wait for each other.
"""

from collections.abc import Iterator
from typing import Final

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Submit
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.messages import Entry
from tilemesh.replication.storage import store
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.shard_log import ShardLog
from tilemesh.replication.wire import GapQuery, GapReply, LogGap

_MIN_QUERY_INTERVAL_S: Final = 1.0
_MAX_QUERY_INTERVAL_S: Final = 5.0
_REPLY_BYTES: Final = 1000
"""A reply takes no further entry once it has this size."""


class LogRepairedError(Exception):
    """The stored log has changed, and the service must restart to load it."""


class GapRepair:
    def __init__(self, context: ReplicaContext, log: ShardLog, now: float) -> None:
        self._context, self._log = context, log
        self._query_s = self._progress_s = now
        self._query_count = 0
        self.leader: int | None = None
        """A leader that has been heard since the last query."""

    def send_query(self, now: float) -> None:
        """Ask the leader, or else the other voters in turn, the members first."""
        log, context = self._log, self._context
        if log.gap is None or now < self._query_s:
            return
        interval_s = _MIN_QUERY_INTERVAL_S + (now - self._progress_s) / 10
        self._query_s = now + min(interval_s, _MAX_QUERY_INTERVAL_S)
        voter_ids = (*log.configuration.members, *log.configuration.list_voter_ids())
        peers = [n for n in voter_ids if n not in (context.node_id, *context.plan.tablet_ids)]
        if peers := [self.leader] if self.leader else peers:
            self._query_peer(peers[self._query_count % len(peers)])
            self._query_count, self.leader = self._query_count + 1, None

    def handle_query(self, source: int, query: GapQuery, *, is_leader: bool) -> None:
        log, gap = self._log, query.gap
        entries: list[Entry[Submit]] = []
        try:
            entries.extend(self._read_gap_entries(gap))
        except CorruptRecordError:
            if log.gap is None:  # This replica must repair itself first.
                raise
        if entries or is_leader:
            reply = GapReply(log.group, log.term, gap, tuple(entries))
            self._context.send_message(
                source, reply, TrafficClass.REPLICATION, key=("gap_reply", log.group)
            )

    def handle_reply(self, now: float, source: int, reply: GapReply) -> None:
        log = self._log
        if reply.gap != log.gap or not (reply.entries or reply.term >= log.term):
            return
        indices = reversed(range(reply.gap.first_index, reply.gap.end_index))
        for index, entry in zip(indices, reply.entries, strict=False):
            stored = store.StoredEntry(entry.term, entry.command)
            store.LOG.write(self._context.database, log.group, index, stored)
            self._context.counters["fetched_entries"] += 1
        if not reply.entries:
            log.discard_entries(reply.gap.first_index, reply.term)
        elif gap := log.find_last_gap(reply.gap.end_index):
            log.gap, self._progress_s = gap, now
            self._query_s = now + _MAX_QUERY_INTERVAL_S
            self._query_peer(source)
            return
        self._context.sync_disk()
        raise LogRepairedError

    def _read_gap_entries(self, gap: LogGap) -> Iterator[Entry[Submit]]:
        """Yield one reply's entries, the last first; none if this log is another one."""
        log, byte_count = self._log, 0
        if log.gap is None and gap.end_index > log.last_index:
            return
        if log.read_entry(gap.end_index).term == gap.end_term:
            for index in reversed(range(gap.first_index, gap.end_index)):
                yield (entry := log.read_entry(index))
                byte_count += log.estimate_entry_bytes(entry)
                if byte_count > _REPLY_BYTES:
                    return

    def _query_peer(self, peer: int) -> None:
        log = self._log
        assert log.gap is not None
        query = GapQuery(log.group, log.term, log.gap)
        self._context.send_message(peer, query, key=("gap_query", log.group))
