"""An entry that becomes corrupt while its replica runs must not cut a superseded log short."""

import pytest

from testbed.replication.clients import Client
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import DAMAGES, damage_entry
from testbed.replication.fakes import zero_redo_log
from testbed.replication.recoveries import heal_partition
from tilemesh.replication.storage import archives, scrubber, store


@pytest.fixture(autouse=True)
def disable_scrubber(monkeypatch):
    """In a long log, its next pass can take minutes."""
    monkeypatch.setattr(scrubber.Scrubber, "verify_next_records", lambda *arguments: None)


def recover_without_holder(cluster, holder):
    """The other replicas lose their disks, and one of them is recovered."""
    cluster.isolate_replica(holder)
    other_ids = sorted(cluster.replicas.keys() - {holder})
    for node_id in other_ids:
        cluster.replace_disk(node_id)
    cluster.allows_divergence = True
    cluster.start_all().run_for(5)
    group = cluster.get_group(other_ids[0])
    group.record_client_epoch(cluster.now, cluster.get_group(holder).log.epoch)
    group.force_leadership(cluster.now)
    cluster.run_for(30)


def supersede_log():
    """Return a cluster, and the isolated replica that alone holds its eight deltas."""
    cluster = start_cluster(max_base_age=16)
    Client(cluster).write_versions(8)
    cluster.run_for(2)
    recover_without_holder(cluster, holder := cluster.list_followers()[0])
    return cluster, holder


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("index", [3, 5, 9])
def test_log_with_a_corrupt_entry_is_archived_whole(index, damage):
    cluster, holder = supersede_log()
    damage_entry(cluster.replicas[holder].disk, index, damage)
    assert heal_partition(cluster) == 8


def test_log_with_a_corrupt_entry_and_no_redo_log_keeps_its_later_deltas():
    cluster, holder = supersede_log()
    zero_redo_log(disk := cluster.replicas[holder].disk)
    damage_entry(disk, 5)
    assert heal_partition(cluster) == 8  # Seven deltas, and a view of the stored tile.


def test_log_with_a_gap_is_archived_with_the_entries_that_the_redo_log_restores():
    cluster, holder = supersede_log()
    zero_redo_log(disk := cluster.replicas[holder].disk)
    damage_entry(disk, 8)
    cluster.crash_replica(holder)
    cluster.start_all().run_for(5)
    damage_entry(disk, 4)
    assert heal_partition(cluster) == 8
    deltas = store.read_log(cluster.replicas[cluster.find_leader()].disk.database, 0)
    assert [delta.submit.delta_id.sequence for delta in deltas][:7] == [*range(6), 7]


def test_corrupt_entry_of_an_archive_is_rebuilt_for_its_restoration():
    cluster, holder = supersede_log()
    disk = cluster.replicas[holder].disk
    cluster.cut_links.clear()
    cluster.run_until(lambda: archives.list_archives(disk.database, 0), 60)
    disk.database.execute("UPDATE log SET record = x'00' WHERE shard < 0 AND log_index = 5")
    disk.sync()
    assert heal_partition(cluster) == 8
