"""Upgrades the replica databases of earlier releases. The readers in `store` need no upgrade.

| Version | Differs from the next |
|---|---|
| 2 | Other tiles in each shard, so no replica can continue from it |
| 3 | At most seven voters, and no seal |
| 4 | No owner record |
| 5 | No parity |
| 6 | Parity instead of the redo log and its checkpoint, and stored recoveries in `overrides` |
"""

import functools
import operator
import sqlite3
from typing import Final

import msgspec

from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage import store
from tilemesh.replication.storage.failures import check_structure, read_schema
from tilemesh.replication.storage.owner import create_owner, write_owner
from tilemesh.replication.storage.records import RecordTable


class _Parity(msgspec.Struct, frozen=True, array_like=True):
    sizes: dict[int, int] = {}
    """By log index, the length of each record of the stripe."""
    data: bytes = b""
    """The XOR of those records, padded with zeros."""


_PARITIES: Final = RecordTable("log_parity", "shard", "stripe", _Parity)
_RETIRED_TABLES: Final = (_PARITIES, RecordTable("overrides", "shard", "slot", bytes))


def check_database(database: sqlite3.Connection) -> None:
    """Raise one of `DATABASE_ERRORS` unless the header, the schema and all pages are intact."""
    store.FORMAT.read_version(database)
    check_structure(database, {table.schema for table in (*store.TABLES, *_RETIRED_TABLES)})


def _repair_stripe(database: sqlite3.Connection, shard: int, parity: _Parity) -> None:
    """Rebuild the stripe's only corrupt or missing entry. Its checksum exposes a wrong result."""
    records = {
        index: store.LOG.read_intact_record(database, shard, index) for index in parity.sizes
    }
    missing_indices = [index for index, record in records.items() if record is None]
    if len(missing_indices) == 1:
        (index,), parts = missing_indices, filter(None, (parity.data, *records.values()))
        value = functools.reduce(operator.xor, (int.from_bytes(part, "little") for part in parts))
        record = value.to_bytes(len(parity.data), "little")[: parity.sizes[index]]
        store.LOG.copy_intact_row(database, (shard, index, record))


def upgrade_database(disk: Disk, node_id: int, plan: MissionPlan) -> None:
    """Bring an empty or earlier database to this version, in the open transaction.

    A used one of version 2 raises `ValueError`.
    """
    database = disk.database
    is_oldest = store.FORMAT.read_version(database) == store.OLDEST_FORMAT_VERSION
    if is_oldest:
        records = (store.read_shard_record(database, s) for s in store.list_shards(database))
        if any(record != store.ShardRecord() for record in records):
            raise ValueError(
                f"the replica database of node {node_id} has format version "
                f"{store.OLDEST_FORMAT_VERSION} and is in use; finish this mission with the "
                "release that began it"
            )
        database.execute(f"DROP TABLE {store.SHARDS.name}")
        store.initialize_disk(disk, node_id, plan)
    if _PARITIES.schema in read_schema(database):
        for shard in _PARITIES.list_owners(database):
            for _, parity in _PARITIES.scan_intact_backwards(database, shard):
                _repair_stripe(database, shard, parity)
    for table in _RETIRED_TABLES:
        database.execute(f"DROP TABLE IF EXISTS {table.name}")
    store.create_tables(database)
    write_owner(database, create_owner(plan, node_id))
