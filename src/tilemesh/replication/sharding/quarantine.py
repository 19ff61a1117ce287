"""Decides when a quarantined database can no longer be the last copy of a delta."""

import sqlite3
from collections.abc import Mapping

from tilemesh.replication.raft.group import Group
from tilemesh.replication.storage import store


def is_redundant(damaged: sqlite3.Connection, groups: Mapping[int, Group]) -> bool:
    """Raises one of `DATABASE_ERRORS` if the damage hides which shards `damaged` holds."""
    shards = store.list_shards(damaged)
    (result,) = damaged.execute("PRAGMA integrity_check(shards)").fetchall()[0]
    records = {shard: store.read_shard_record(damaged, shard) for shard in shards}
    return (
        result == "ok"
        and bool(records)
        and all(
            record.term == 0 or (shard in groups and _has_other_copies(groups[shard], record))
            for shard, record in records.items()
        )
    )


def _has_other_copies(group: Group, record: store.ShardRecord) -> bool:
    """Return whether a leader has since found two in-sync members without the copy of `record`.

    After a recovery, those may still lack the deltas of a superseded log.
    """
    log, configuration = group.log, group.log.configuration
    copies = {(voter.node_id, voter.copy_id) for voter in configuration.list_in_sync_voters()}
    return (
        log.epoch == 0
        and (configuration.version > record.configuration.version or not group.is_recovering)
        and configuration.allows_commits
        and not configuration.previous_voters
        and (log.incarnation.node_id, record.copy_id) not in copies
    )
