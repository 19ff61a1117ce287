"""Recovers a lone log with damaged entries."""

from testbed.replication.fakes import zero_redo_log
from tilemesh.replication.storage import store


def damage_entries(replica, *indices, statement="UPDATE log SET record = x'00' || record"):
    """The redo log is lost too, so that the replica cannot rebuild the entries by itself."""
    for index in indices:
        zero_redo_log(replica.disk)
        replica.disk.database.execute(f"{statement} WHERE shard = 0 AND log_index = ?", (index,))
    replica.disk.sync()


def recover_lone_log(cluster, *damaged_indices):
    """Return the new log. The other replicas return empty, since one alone commits nothing."""
    for node_id in (2, 3):
        cluster.replace_disk(node_id)
    cluster.crash_replica(1)
    damage_entries(cluster.replicas[1], *damaged_indices)
    cluster.allows_divergence = True
    cluster._commits.clear()
    cluster.start_all().get_group(1).force_leadership(cluster.now)
    cluster.run_for(30)
    assert cluster.is_healthy()
    return [delta.submit for delta in store.read_log(cluster.replicas[2].disk.database, 0)]
