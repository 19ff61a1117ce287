"""Upgrades the replica databases of earlier releases. The readers in `store` need no upgrade.

| Version | Differs from the next |
|---|---|
| 2 | Other tiles in each shard, so no replica can continue from it |
| 3 | At most seven voters, and no seal |
| 4 | No owner record |
| 5 | No parity |
| 6 | Parity instead of the redo log and its checkpoint, and stored recoveries in `overrides` |
"""

import sqlite3
from typing import Final

from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage import store
from tilemesh.replication.storage.failures import check_structure
from tilemesh.replication.storage.owner import create_owner, write_owner
from tilemesh.replication.storage.records import RecordTable

_RETIRED_TABLES: Final = (
    RecordTable("log_parity", "shard", "stripe", bytes),
    RecordTable("overrides", "shard", "slot", bytes),
)


def check_database(database: sqlite3.Connection) -> None:
    """Raise one of `DATABASE_ERRORS` unless the header, the schema and all pages are intact."""
    store.FORMAT.read_version(database)
    check_structure(database, {table.schema for table in (*store.TABLES, *_RETIRED_TABLES)})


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
    for table in _RETIRED_TABLES:
        database.execute(f"DROP TABLE IF EXISTS {table.name}")
    store.create_tables(database)
    write_owner(database, create_owner(plan, node_id))
