"""A log goes only to replicas that have room for it, and full ones still serve it."""

import pytest
from msgspec.structs import replace

from testbed.replication.clients import Client, Writer, create_read
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import restart_from_file
from tilemesh.protocol.messages import ReadReply
from tilemesh.replication.raft.messages import Append


@pytest.mark.parametrize("has_spare", [False, True])
def test_repair_fills_no_replica_that_the_log_does_not_fit(has_spare):
    cluster = start_cluster(replica_count=7, max_base_age=16)
    small_ids = [4, 5, 6] if has_spare else [4, 5, 6, 7]
    writer, log = Writer(cluster), cluster.get_group(1).log
    cluster.run_until(lambda: log.estimate_bytes_after(0) > 20_000, 600)
    for node_id in (4, 5, 6, 7):
        cluster.replace_disk(node_id)
        cluster.start_replica(node_id)
        if node_id in small_ids:
            cluster.replicas[node_id].disk.limit_size(3)
        cluster.run_for(10)
    cluster.replace_disk(3)
    cluster.run_for(120)
    assert [cluster.get_status(n).get("disk_errors", 0) for n in small_ids] == [0] * len(small_ids)
    assert cluster.get_configuration().in_sync == ((1, 2, 7) if has_spare else (1, 2))
    assert writer.acknowledged_s[-1] > cluster.now - 5


def start_on_small_flash(tmp_path, replica_count, flash_sizes):
    """Return a cluster whose first replicas have `flash_sizes`, and a writer that fills them."""
    cluster = start_cluster(replica_count=replica_count, max_base_age=16)
    for node_id, flash_bytes in enumerate(flash_sizes, 1):
        disk, path = cluster.replicas[node_id].disk, tmp_path / f"{node_id}.sqlite"
        restart_from_file(cluster, node_id, path, disk.create_image(), flash_bytes)
        cluster.run_for(10)
    return cluster, Writer(cluster, padding_bytes=1000)


def assert_serves_every_delta(cluster):
    cluster.run_until(cluster.find_leader, 60)
    (reply,) = Client(cluster).send_request(cluster.find_leader(), create_read(), wait_s=5)
    assert isinstance(reply, ReadReply)
    assert reply.view.version == len(cluster.merges) > 30


@pytest.mark.parametrize(
    "flash_sizes", [(400_000,) * 3, (400_000, 450_000, 500_000), (2**26, 400_000, 600_000)]
)
def test_full_replicas_take_no_delta_and_serve_reads_through_restarts(tmp_path, flash_sizes):
    cluster, writer = start_on_small_flash(tmp_path, 3, flash_sizes)
    cluster.run_for(400)
    assert writer.acknowledged_s[-1] < cluster.now - 60
    assert cluster.get_status(cluster.find_leader())["shards"][0]["out_of_flash"]
    assert_serves_every_delta(cluster)
    for node_ids in ([1], [2], [3], [1, 2, 3]):
        for node_id in node_ids:
            cluster.crash_replica(node_id)
        cluster.run_for(20)
        cluster.start_all().run_for(60)
        assert_serves_every_delta(cluster)
    assert cluster.sum_counter("disk_errors") == 0


@pytest.mark.parametrize("full_count", [1, 2, 3])
def test_full_members_are_replaced_before_a_write_fails(tmp_path, full_count):
    cluster, writer = start_on_small_flash(tmp_path, 6, [400_000] * full_count)
    cluster.run_for(300)
    assert writer.acknowledged_s[-1] > cluster.now - 5
    assert min(cluster.get_configuration().in_sync) > full_count
    assert (len(cluster.get_configuration().in_sync), cluster.sum_counter("disk_errors")) == (3, 0)


@pytest.mark.parametrize("replica_count", [3, 4])
def test_member_that_regains_flash_in_an_idle_shard_gets_the_log_again(tmp_path, replica_count):
    cluster, writer = start_on_small_flash(tmp_path, replica_count, [2**26, 2**26, 400_000])
    if replica_count == 4:
        cluster.crash_replica(4)
    cluster.run_until(lambda: cluster.get_status(3)["is_flash_low"], 300)
    cluster.run_for(20)
    writer.is_stopped = True
    cluster.run_for(100)
    assert 3 not in cluster.get_configuration().in_sync
    disk = cluster.replicas[3].disk
    disk.flash_bytes = 2**26
    disk._limit_size(disk.database)
    cluster.run_until(cluster.is_healthy, 200)


def test_deposed_leader_checks_no_flash_of_a_member_that_it_never_led():
    """The timers may run between the message that ends a term and the next `advance`."""
    cluster = start_cluster(replica_count=12, max_base_age=16)
    Writer(cluster)
    cluster.run_for(10)
    leader_id, successor_id = cluster.find_leader(), cluster.list_followers()[0]
    shard = cluster.replicas[leader_id].service._shards[0]
    log, current = shard.log, shard.log.configuration
    new_id = max(cluster.replicas.keys() - shard.group.leader.followers.keys() - {leader_id})
    members = (successor_id, leader_id, new_id)
    configuration = replace(
        current,
        term=log.term + 1,
        sequence=current.sequence + 1,
        members=members,
        in_sync=tuple(sorted(members)),
        voters=(*current.voters[:-1], replace(current.voters[-1], node_id=new_id)),
    )
    previous = log.last_index, log.get_term(log.last_index)
    append = Append(0, log.term + 1, 1, *previous, log.commit_index, 0, configuration, (), ())
    shard.handle_peer_message(cluster.now, successor_id, append)
    assert (shard.group.leader, log.configuration) == (None, configuration)
    shard.run_timers(cluster.now)
    assert not shard.is_out_of_flash
