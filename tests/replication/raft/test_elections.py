"""Elections among restarted members whose disks are old or damaged."""

import pytest

from testbed.replication.clients import Client, create_read, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.recoveries import recover_stalled_shard
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.raft.leader import WITNESS_NOTICE_INTERVAL_S
from tilemesh.replication.storage.store import mark_state_lost
from tilemesh.replication.wire import ForceRecovery


def read_version(cluster):
    cluster.run_until(cluster.find_leader, 90)
    (reply,) = Client(cluster).send_request(cluster.find_leader(), create_read(min_index=None))
    return reply.view.version


def roll_back_two_members(replica_count, current_index, idle_s, outage_s):
    """Return the version that the shard serves after it has acknowledged version 2."""
    cluster = start_cluster(replica_count, has_tablet=True)
    client, members = Client(cluster), list(cluster.get_configuration().members)
    current_id = members.pop(current_index)
    client.write_versions(1)
    images = {n: cluster.replicas[n].disk.create_image() for n in members}
    assert client.write_delta(50, base_version=1).version == 2
    cluster.run_for(idle_s)
    cluster.crash_replica(current_id)
    for node_id, image in images.items():
        cluster.replace_disk(node_id, image)
        cluster.start_replica(node_id)
    cluster.run_for(outage_s)
    cluster.start_all().run_for(30)
    return read_version(cluster)


@pytest.mark.parametrize("replica_count", [3, 5, 10])
@pytest.mark.parametrize("current_index", range(3))
@pytest.mark.parametrize(
    ("idle_s", "outage_s"), [(0, 0), (0, 10), (0, 200), (WITNESS_NOTICE_INTERVAL_S + 1, 200)]
)
def test_two_old_disks_wait_for_the_third(replica_count, current_index, idle_s, outage_s):
    assert roll_back_two_members(replica_count, current_index, idle_s, outage_s) == 2


def test_two_old_disks_with_an_earlier_configuration_of_three_members_wait_for_the_third():
    """The only witness has missed the later configuration, and the commits under it."""
    cluster = start_cluster(has_tablet=True)
    client, earlier = Client(cluster), cluster.get_configuration()
    client.write_versions(1)
    images = {n: cluster.replicas[n].disk.create_image() for n in (1, 2)}
    cluster.isolate_replica(TABLET_ID)
    cluster.crash_replica(3)
    cluster.start_all().run_for(120)
    assert cluster.get_configuration().version > earlier.version
    assert client.write_delta(50, base_version=1).version == 2
    cluster.crash_replica(3)
    for node_id, image in images.items():
        cluster.replace_disk(node_id, image)
        cluster.start_replica(node_id)
    cluster.cut_links.clear()
    cluster.run_for(200)
    assert cluster.find_leader() is None
    cluster.start_all().run_for(30)
    assert read_version(cluster) == 2


def test_two_old_disks_with_an_earlier_configuration_of_two_members_wait_for_the_third():
    cluster = start_cluster(has_tablet=True)
    client = Client(cluster)
    client.write_versions(1)
    cluster.crash_replica(3)
    cluster.run_for(40)
    assert cluster.get_configuration().in_sync == (1, 2)
    images = {n: cluster.replicas[n].disk.create_image() for n in (1, 2)}
    cluster.isolate_replica(TABLET_ID)
    cluster.start_all().run_until(cluster.is_healthy, 60)
    assert client.write_delta(50, base_version=1).version == 2
    cluster.isolate_replica(3)
    for node_id, image in images.items():
        cluster.replace_disk(node_id, image)
        cluster.start_replica(node_id)
    cluster.cut_links = cluster.list_boundary_links({3})
    cluster.run_for(200)
    assert cluster.find_leader() is None
    cluster.cut_links.clear()
    assert read_version(cluster) == 2


@pytest.mark.parametrize("member_ids", [{1}, set()], ids=str)
def test_three_of_eight_voters_are_destroyed_while_all_others_restart(member_ids):
    cluster = start_cluster(9)
    Client(cluster).write_versions(2)
    destroyed = {*member_ids, *cluster.get_configuration().list_voter_ids()[len(member_ids) - 3 :]}
    for node_id in cluster.replicas:
        (cluster.replace_disk if node_id in destroyed else cluster.crash_replica)(node_id)
    for node_id in cluster.replicas.keys() - destroyed:
        cluster.start_replica(node_id)
    recover_stalled_shard(cluster, destroyed, 2)
    cluster.run_until(cluster.is_healed, 120)


@pytest.mark.parametrize("seed", range(4))
def test_two_restarted_members_ask_the_operator_about_a_destroyed_third(seed):
    cluster = start_cluster(has_tablet=True, seed=seed)
    Client(cluster).write_versions(2)
    cluster.replace_disk(3)
    for node_id in (1, 2):
        cluster.crash_replica(node_id)
        cluster.start_replica(node_id)
    cluster.run_until(lambda: cluster.message_counts["CopyReport"], 30)
    cluster.run_for(200)
    assert not any(group.leader for group in cluster.list_groups().values())
    report = cluster.replicas[1].service._shards[0].create_report()
    cluster.send_message(TABLET_ID, 1, ForceRecovery(report))
    assert remove_epoch(read_version(cluster)) == 2


@pytest.mark.parametrize("damaged_id", [1, 2])
@pytest.mark.parametrize("is_third_destroyed", [False, True])
def test_two_members_elect_a_leader_although_one_has_lost_its_shard_record(
    damaged_id, is_third_destroyed
):
    """The third replica returns empty. If it is destroyed, the operator's recovery is needed."""
    cluster = start_cluster(has_tablet=True)
    client = Client(cluster)
    client.write_versions(2)
    cluster.replace_disk(3)
    cluster.run_for(40)
    cluster.crash_replica(2)
    client.send_request(1, create_submit(client.node_id, 50, base_version=2))
    assert cluster.get_group(1).log.end > (1, cluster.get_group(1).log.commit_index)
    cluster.crash_replica(1)
    disk = cluster.replicas[damaged_id].disk
    disk.database.execute("UPDATE shards SET record = zeroblob(20)")
    disk.sync()
    if is_third_destroyed:
        for node_id in (1, 2):
            cluster.start_replica(node_id)
        recover_stalled_shard(cluster, [3], 3)  # It commits the last entry too.
    else:
        cluster.start_all()
        assert read_version(cluster) >= 2


def test_three_restarted_members_elect_a_leader_although_the_longest_log_was_rebuilt(
    cluster, client
):
    client.write_versions(2)
    leader = cluster.find_leader()
    cluster.cut_links = cluster.list_boundary_links({leader})
    client.send_request(leader, create_submit(client.node_id, 50, base_version=2), wait_s=0.1)
    assert cluster.get_group(leader).log.last_index > cluster.get_group(leader).log.commit_index
    for node_id in cluster.replicas:
        cluster.crash_replica(node_id)
    cluster.replace_disk(leader, None, cluster.replicas[leader].disk.create_redo_image())
    cluster.cut_links.clear()
    cluster.start_all().run_until(cluster.is_healthy, 60)
    assert read_version(cluster) >= 2


def test_salvaged_log_does_not_take_its_uncommitted_end_for_committed(cluster, client):
    client.write_versions(2)
    leader = cluster.find_leader()
    cluster.cut_links = cluster.list_boundary_links({leader})
    assert client.send_request(leader, create_submit(client.node_id, 50, base_version=2)) == []
    cluster.crash_replica(leader)
    disk = cluster.replicas[leader].disk
    mark_state_lost(disk.database, 0)
    disk.sync()
    cluster.start_replica(leader)
    cluster.run_for(20)
    assert cluster.replicas[leader].service.get_tile_version(0) <= 2
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy, 60)
    assert read_version(cluster) == 2
