"""Decides whether a quarantined database is salvaged, and when it is no longer needed."""

import sqlite3
from collections.abc import Mapping
from contextlib import suppress

from tilemesh.protocol.hardware import Disk
from tilemesh.replication.raft.group import Group
from tilemesh.replication.storage import store
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.owner import Owner, may_salvage, salvage_owner
from tilemesh.replication.storage.pages import create_first_page


def copy_salvageable(disk: Disk, owner: Owner) -> sqlite3.Connection | None:
    """Return a readable copy of the last quarantined database, unless it is not `owner`'s."""
    try:
        with suppress(*DATABASE_ERRORS):
            copy = disk.copy_quarantined(first_page=b"")
            if copy and store.is_initialized(copy) and may_salvage(copy, owner):
                return copy
    except store.LaterFormatError:
        return None
    repaired = disk.copy_quarantined(create_first_page(store.create_tables))
    return repaired if repaired and salvage_owner(repaired) == owner else None


def is_redundant(damaged: sqlite3.Connection, groups: Mapping[int, Group]) -> bool:
    """Raises one of `DATABASE_ERRORS` if the damage hides which shards `damaged` holds."""
    try:
        _check_table(damaged, "shards")
        records = {s: store.read_shard_record(damaged, s) for s in store.list_shards(damaged)}
    except DATABASE_ERRORS:
        keys = _list_log_keys(damaged)
        return all(key in groups and _has_replaced_copy(groups[key]) for key in keys)
    return bool(records) and all(
        record.term == 0 or (shard in groups and _has_other_copies(groups[shard], record))
        for shard, record in records.items()
    )


def _list_log_keys(damaged: sqlite3.Connection) -> list[int]:
    """Every log has parity, so either table names them all."""
    try:
        _check_table(damaged, "log")
        return store.LOG.list_owners(damaged)
    except DATABASE_ERRORS:
        _check_table(damaged, "log_parity")
        return store.LOG.parities.list_owners(damaged)


def _check_table(damaged: sqlite3.Connection, name: str) -> None:
    (result,) = damaged.execute(f"PRAGMA integrity_check({name})").fetchall()[0]
    if result != "ok":
        raise sqlite3.DatabaseError(result)


def _has_replaced_copy(group: Group) -> bool:
    """Without the earlier record, only a configuration that names this boot is surely later."""
    log = group.log
    return _is_settled(group) and log.incarnation in log.configuration.voters


def _is_settled(group: Group) -> bool:
    """Return whether two in-sync members have every acknowledged delta.

    After a recovery, they may still lack the deltas of a superseded log.
    """
    configuration = group.log.configuration
    return (
        group.log.epoch == 0 and configuration.allows_commits and not configuration.previous_voters
    )


def _has_other_copies(group: Group, record: store.ShardRecord) -> bool:
    """Return whether a leader has since found two in-sync members without the copy of `record`."""
    log, configuration = group.log, group.log.configuration
    copies = {(voter.node_id, voter.copy_id) for voter in configuration.list_in_sync_voters()}
    return (
        _is_settled(group)
        and (configuration.version > record.configuration.version or not group.is_recovering)
        and (log.incarnation.node_id, record.copy_id) not in copies
    )
