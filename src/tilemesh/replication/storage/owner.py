"""The record by which an SQLite database names its mission and its node."""

import sqlite3
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Final

import msgspec

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage.failures import DATABASE_ERRORS, read_schema
from tilemesh.replication.storage.records import CorruptRecordError, RecordTable


class ForeignDataError(ValueError):
    """Another mission or another node wrote the database."""


class Owner(msgspec.Struct, frozen=True, array_like=True):
    mission_id: str
    node_name: str

    def __str__(self) -> str:
        return f"{self.node_name} of mission {self.mission_id}"

    def encode_identity(self) -> bytes:
        """Every checksum in a redo log covers these bytes."""
        return msgspec.msgpack.encode(self)


OWNER: Final = RecordTable("owner", "id", "slot", Owner, is_tagged=False)
_NAME_ID: Final = 1
"""Of a second record, whose key names the owner. So the index's page holds a copy of that name."""


def create_owner(plan: MissionPlan, node_id: int) -> Owner:
    """One tablet may start from a copy of another's disk, which is like an old disk of its own."""
    return Owner(
        plan.mission_id, "tablet" if node_id in plan.tablet_ids else plan.get_node_name(node_id)
    )


def write_owner(database: sqlite3.Connection, owner: Owner) -> None:
    OWNER.create(database)
    OWNER.write(database, 0, 0, owner)
    OWNER.delete_from(database, _NAME_ID)
    OWNER.write(database, _NAME_ID, str(owner).encode(), owner)


def read_owner(database: sqlite3.Connection) -> Owner | None:
    """Return None for a format without the records, or if each fails its checksum."""
    if OWNER.schema in read_schema(database):
        for record_id in (0, _NAME_ID):
            with suppress(CorruptRecordError):
                for _, owner in OWNER.scan(database, record_id):
                    return owner
    return None


def salvage_owner(damaged: sqlite3.Connection) -> Owner | None:
    """Like `read_owner`, but a damaged page of the index does not hide the record."""
    with closing(sqlite3.connect(":memory:")) as intact:
        OWNER.create(intact)
        OWNER.copy_intact_records(damaged, intact)
        return read_owner(intact)


def may_salvage(
    damaged: sqlite3.Connection, owner: Owner, read_mission_id: Callable[[], str]
) -> bool:
    """Without a readable record, the index decides, unless it names nobody, as in earlier releases.

    Then `read_mission_id` does, from another page.
    """
    if OWNER.schema not in read_schema(damaged):
        return False
    if stored_owner := salvage_owner(damaged):
        return stored_owner == owner
    with suppress(*DATABASE_ERRORS):
        if names := OWNER.list_items(damaged, _NAME_ID, b""):
            return names == [str(owner).encode()]
    with suppress(msgspec.DecodeError, *DATABASE_ERRORS):
        return read_mission_id() == owner.mission_id
    return False


def check_owner(database: sqlite3.Connection, expected: Owner) -> None:
    """Raise `ForeignDataError` if the database names another owner."""
    if (owner := read_owner(database)) not in (None, expected):
        raise ForeignDataError(f"it belongs to {owner}, not to {expected}")
