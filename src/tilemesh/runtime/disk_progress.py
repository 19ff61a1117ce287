"""Detects a database that is older than its node's telemetry, as after a mixed or partial copy."""

import sqlite3
from collections import defaultdict
from collections.abc import Sequence
from contextlib import closing
from typing import Final

import msgspec

from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.mission import is_tablet_name
from tilemesh.replication.storage import store
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.formats import LaterFormatError
from tilemesh.runtime.records import Telemetry
from tilemesh.runtime.run_directory import RunDirectory

_MIN_INTERVAL_S: Final = 1.0
_MAX_INTERVAL_S: Final = 4.0
"""Telemetry records are 2 s apart, unless the node was paused."""
_MAX_STATUS_LAG_S: Final = 3.0
"""A running tablet commits a status every second."""


def describe_outdated_disk(directory: RunDirectory, name: str) -> str | None:
    """Return what the node's database lacks of its last boot. Damage is left to other checks."""
    boots = _list_last_boots(directory, name)
    describe_lag = _describe_tablet_lag if is_tablet_name(name) else _describe_replica_lag
    try:
        with closing(directory.open_database(name)) as database:
            lags = [describe_lag(database, _select_last_interval(records)) for records in boots]
    except (*DATABASE_ERRORS, msgspec.DecodeError, LaterFormatError):
        return None
    if not lags or not all(lags):
        return None
    return (
        f"{directory.get_database_path(name).relative_to(directory.path)} is older than its "
        f"node's telemetry: {lags[-1]}. Copy its host's directory again, to an unused path"
    )


def _list_last_boots(directory: RunDirectory, name: str) -> list[list[Telemetry]]:
    """Return the records of the last boot, and of those that ran on other hosts at the time."""
    boots: dict[int, list[Telemetry]] = defaultdict(list)
    for record in directory.read_telemetry(name):
        boots[record.boot].append(record)
    start_s = max((records[0].t for records in boots.values()), default=0.0)
    return [records for records in boots.values() if records[-1].t >= start_s]


def _select_last_interval(records: Sequence[Telemetry]) -> Sequence[Telemetry]:
    """Return the last records of a boot, if it ran for long enough to commit the first's state."""
    for index in reversed(range(len(records))):
        if (interval_s := records[-1].t - records[index].t) >= _MIN_INTERVAL_S:
            return records[index:] if interval_s <= _MAX_INTERVAL_S else ()
    return ()


def _describe_tablet_lag(database: sqlite3.Connection, records: Sequence[Telemetry]) -> str | None:
    if not records or any(record.status.get("storage_failure", "unknown") for record in records):
        return None
    status = TabletStore(database).read_status()
    # Only earlier releases lack `stored_s`, which is independent of the host's clock.
    expected_s = records[0].status.get("stored_s", records[0].t - _MAX_STATUS_LAG_S)
    if (stored_s := status.t if status else 0.0) < expected_s:
        return f"it ends at {stored_s:.0f} s, but the tablet ran until {records[-1].t:.0f} s"
    return None


def _describe_replica_lag(database: sqlite3.Connection, records: Sequence[Telemetry]) -> str | None:
    """A replica that was killed may have set a log aside since its last record."""
    if not records or records[-1].is_running:
        return None
    shard_states = [record.status.get("shards", {}) for record in records]
    for shard in store.list_shards(database):
        commit_index = min(s.get(str(shard), {}).get("commit_index", 0) for s in shard_states)
        applied_index = store.read_shard_record(database, shard).applied_index
        last_index = max([applied_index, *store.LOG.list_indices(database, shard)])
        if last_index < commit_index:
            return f"it has {last_index} of the {commit_index} committed entries of shard {shard}"
    return None
