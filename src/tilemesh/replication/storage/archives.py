"""Logs that a leader has contradicted. They stay in the `log` table, under negative shard keys."""

import sqlite3
from collections.abc import Iterator
from contextlib import suppress
from typing import Final

from tilemesh.protocol.messages import Submit
from tilemesh.replication.raft.messages import Entry
from tilemesh.replication.storage import store
from tilemesh.replication.storage.records import CorruptRecordError

_SHARD_LIMIT: Final = 2**16


def list_archives(database: sqlite3.Connection, shard: int) -> list[int]:
    """Return the keys of the archived logs of `shard`, the newest first."""
    keys = store.LOG.list_owners(database)
    return [key for key in keys if key < 0 and ~key % _SHARD_LIMIT == shard]


def list_logged_shards(database: sqlite3.Connection) -> set[int]:
    """Return the shards that have entries or archives, whether or not they have a record."""
    return {key if key >= 0 else ~key % _SHARD_LIMIT for key in store.LOG.list_owners(database)}


def create_archive(database: sqlite3.Connection, shard: int) -> int:
    """Copy the intact entries of `shard` to a new archive, and return its key."""
    key = min(list_archives(database, shard), default=~shard + _SHARD_LIMIT) - _SHARD_LIMIT
    for index, entry in store.LOG.scan_intact_backwards(database, shard):
        store.LOG.write(database, key, index, entry)
    return key


def archive_log(database: sqlite3.Connection, shard: int) -> None:
    """Archive the log of `shard`, which is not open, and let it start from nothing."""
    create_archive(database, shard)
    store.LOG.delete_from(database, shard)
    store.mark_state_lost(database, shard)


def read_intact_entries(
    database: sqlite3.Connection, key: int, first_index: int = 1
) -> Iterator[tuple[int, Entry[Submit]]]:
    """Yield the entries of a shard's log or of an archive, up to the first corrupt one."""
    with suppress(CorruptRecordError):
        yield from store.read_entries(database, key, first_index)
