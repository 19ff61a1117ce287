"""Copies the logs on a returned replica's disk into a tablet's archive."""

import sqlite3
from itertools import islice

from tilemesh.replication.archive.messages import LOG_START, MAX_SEGMENT_ENTRY_COUNT, Segment
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.storage import archives, store


def import_replica_logs(archive: Archive, database: sqlite3.Connection) -> None:
    """Each log is read up to its first corrupt entry."""
    for shard in store.list_shards(database):
        applied_index = store.read_shard_record(database, shard).applied_index
        commit_index = 0 if applied_index == store.UNKNOWN_APPLIED_INDEX else applied_index
        entries = (entry for _, entry in archives.read_intact_entries(database, shard))
        previous = LOG_START
        while batch := tuple(islice(entries, MAX_SEGMENT_ENTRY_COUNT)):
            archive.add_segment(segment := Segment(shard, previous, batch, commit_index))
            previous = segment.end
