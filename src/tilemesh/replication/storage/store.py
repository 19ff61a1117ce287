"""The format of a replica's database, and readers for replay and audit.

A shard's applied index, tiles and outcomes change in one transaction. Its log is kept for the
whole mission. The readers raise `CorruptRecordError` for a record that fails its checksum.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, Final, NamedTuple

import msgspec

from tilemesh.model.field.tile_state import TileState
from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.messages import Restored, Status, Submit
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.raft.messages import Configuration, Entry
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage.durable_tables import CHECKPOINT, DurableTable, PartlyDurableTable
from tilemesh.replication.storage.formats import DatabaseFormat
from tilemesh.replication.storage.formats import LaterFormatError as LaterFormatError
from tilemesh.replication.storage.formats import UnknownFormatError as UnknownFormatError
from tilemesh.replication.storage.owner import OWNER, create_owner, write_owner
from tilemesh.replication.storage.records import CorruptRecordError, RecordTable
from tilemesh.replication.storage.tile_records import TileRecord, get_restore_range, restore_state

FORMAT_VERSION: Final = 7
OLDEST_FORMAT_VERSION: Final = 2
"""The readers accept every version from this one on. `migration` lists their differences."""
FORMAT: Final = DatabaseFormat("replica", FORMAT_VERSION, (OLDEST_FORMAT_VERSION,))
UNKNOWN_APPLIED_INDEX: Final = 2**32
"""Beyond any log, so the shard opens with lost state. It says nothing of what is committed."""


class ShardRecord(msgspec.Struct, array_like=True):
    term: int = 0
    has_lost_state: bool = False
    """The replica started this shard from nothing or dropped log entries, and has not caught up."""
    applied_index: int = 0
    outcome_count: int = 0
    version_count: int = 0
    """The sum of the versions of the shard's tiles."""
    copy_id: int = 0
    """Version 2 lacks this field and the following ones."""
    configuration: Configuration = Configuration(0, 0, (), (), ())
    past_members: tuple[int, ...] = ()
    """Every replica that this one has known to be in sync. Only the audit reads it."""
    nonce: int = 0
    """Of the last start. Only `tilemesh recover` reads it."""
    archive_commit_indices: dict[int, int] = {}
    """By archive key, the commit index that its log had, if that is known."""


class _MembershipChange(msgspec.Struct, array_like=True, tag=32):
    """A log command of version 2, which changes no tile."""


class StoredEntry(NamedTuple):
    term: int
    command: Submit | Restored | _MembershipChange | None


class OutcomeRecord(msgspec.Struct, frozen=True, array_like=True):
    status: Status
    version: int
    index: int
    """The log index of the delta; 0 if it was refused without a log entry."""


class StoredTile(NamedTuple):
    tile: int
    version: int
    data: bytes
    """Input for `TileState.from_bytes`."""


class LoggedDelta(NamedTuple):
    log_index: int
    term: int
    submit: Submit


SHARDS: Final = PartlyDurableTable(
    "shards",
    "shard",
    "slot",
    ShardRecord,
    derived_fields={"applied_index", "outcome_count", "version_count"},
)
LOG: Final = DurableTable("log", "shard", "log_index", StoredEntry)
OUTCOMES: Final = RecordTable("outcomes", "shard", "delta_id", OutcomeRecord)
TILES: Final = RecordTable("tiles", "tile", "version", TileRecord)
REGISTERS: Final = DurableTable("markers", "slot", "key", msgspec.Raw)
"""`registers.holder` defines its slots."""
TABLES: Final = (SHARDS, LOG, OUTCOMES, TILES, REGISTERS, OWNER, CHECKPOINT)
DURABLE_TABLES: Final[dict[str, DurableTable[Any]]] = {
    table.name: table for table in TABLES if isinstance(table, DurableTable)
}
"""The redo log holds these too. The others are derived from them."""


def initialize_disk(disk: Disk, node_id: int, plan: MissionPlan) -> None:
    """Create the replica's shards before launch. An empty disk never means a new shard."""
    create_tables(disk.database)
    write_owner(disk.database, create_owner(plan, node_id))
    placement = plan_shards(plan)
    for shard in placement.list_shards(node_id):
        record = ShardRecord(configuration=placement.create_configuration(shard))
        SHARDS.write(disk.database, shard, 0, record)
    disk.sync()


def create_tables(database: sqlite3.Connection) -> None:
    for table in TABLES:
        table.create(database)
    FORMAT.write_version(database)


def is_initialized(database: sqlite3.Connection) -> bool:
    """Return False for an empty database; raise `LaterFormatError` or `UnknownFormatError`."""
    return FORMAT.read_version(database) > 0


def mark_state_lost(database: sqlite3.Connection, shard: int) -> None:
    """An applied index beyond the log's end marks the state as lost."""
    with suppress(CorruptRecordError):
        record = read_shard_record(database, shard)
        SHARDS.write(
            database, shard, 0, msgspec.structs.replace(record, applied_index=UNKNOWN_APPLIED_INDEX)
        )


def measure_free_bytes(database: sqlite3.Connection) -> int:
    """Return the flash that the database and its redo log may still take."""
    max_count, used_count, free_count, page_bytes = (
        int(database.execute(f"PRAGMA {name}").fetchone()[0])
        for name in ("max_page_count", "page_count", "freelist_count", "page_size")
    )
    return (max_count - used_count + free_count) * page_bytes


def list_shards(database: sqlite3.Connection) -> list[int]:
    """Return the shards that the replica holds or once held; none for an empty database."""
    return SHARDS.list_owners(database) if is_initialized(database) else []


def read_shard_record(database: sqlite3.Connection, shard: int) -> ShardRecord:
    record = SHARDS.read(database, shard, 0)
    if record is None:
        raise CorruptRecordError(f"the record of shard {shard} is missing")
    return record


def convert_entry(entry: StoredEntry) -> Entry[Submit]:
    term, command = entry
    return Entry(term, command if isinstance(command, Submit) else None)


def read_entries(
    database: sqlite3.Connection, shard: int, first_index: int = 1
) -> Iterator[tuple[int, Entry[Submit]]]:
    """Yield (index, entry) without gaps. Entries past `applied_index` may be uncommitted."""
    for index, (item, entry) in enumerate(LOG.scan(database, shard, first_index), first_index):
        if item != index:
            raise CorruptRecordError(f"entry {index} of shard {shard} is missing")
        yield index, convert_entry(entry)


def read_log(database: sqlite3.Connection, shard: int) -> Iterator[LoggedDelta]:
    """Yield the deltas in the log, including refused and not yet applied ones."""
    for index, entry in read_entries(database, shard):
        if entry.command:
            yield LoggedDelta(index, entry.term, entry.command)


def read_tile_records(
    database: sqlite3.Connection, tile: int, versions: range
) -> Iterator[TileRecord]:
    rows = TILES.scan(database, tile, versions.start)
    for version in versions:
        row = next(rows, None)
        if row is None or row[0] != version:
            raise CorruptRecordError(f"version {version} of tile {tile} is missing")
        yield row[1]


def read_tiles(database: sqlite3.Connection) -> Iterator[StoredTile]:
    """Yield the latest state of every tile that has one."""
    blank_data = TileState.create_blank().to_bytes()
    for tile in TILES.list_owners(database) if is_initialized(database) else []:
        version = max(int(version) for version, _ in TILES.scan(database, tile))
        records = read_tile_records(database, tile, get_restore_range(version))
        yield StoredTile(tile, version, restore_state(blank_data, records))
