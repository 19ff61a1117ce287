"""The operator's recovery, which only the addressed boot of a survivor executes."""

from unittest.mock import ANY

import pytest

from testbed.replication.clients import Client, Writer, create_read, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.damage import damage_table, restart_with_damaged_page
from testbed.replication.log_gaps import damage_entries
from testbed.replication.recoveries import (
    create_recovery,
    recover_during_partition,
    recover_shard,
    send_recovery,
    stall_cluster,
)
from tilemesh.protocol.messages import Outcome, ReadReply, Status
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import remove_epoch, replace_epoch
from tilemesh.replication.storage import store


def list_versions(cluster):
    return [r.service.get_tile_version(0) for r in cluster.replicas.values() if r.service]


@pytest.mark.parametrize("restarts_survivor", [False, True])
@pytest.mark.parametrize(
    "faults", [("gone", "gone"), ("gone", "wipe"), ("wipe", "wipe"), ("gone", "crash")]
)
def test_recovery_restores_three_copies(faults, restarts_survivor):
    cluster = start_cluster(replica_count=9)
    client, survivor = Client(cluster), cluster.find_leader()
    client.write_versions(3)
    gone = []
    for fault, follower in zip(faults, cluster.list_followers(), strict=True):
        (cluster.crash_replica if fault == "crash" else cluster.replace_disk)(follower)
        gone.append(follower) if fault == "gone" else cluster.start_replica(follower)
    for witness in cluster.placement.witnesses[0][1:]:
        cluster.replace_disk(witness)
        gone.append(witness)
    if restarts_survivor:
        cluster.crash_replica(survivor)
        cluster.start_replica(survivor)
    cluster.run_for(150)
    assert cluster.find_leader() is None
    recover_shard(cluster, gone)
    cluster.run_until(cluster.is_healthy, 15)
    version = replace_epoch(3, survivor)
    assert client.write_delta(2) == Outcome(ANY, Status.APPLIED, version)
    assert client.write_delta(3, base_version=version).version == version + 1


def test_recovery_is_void_once_the_shard_has_made_progress(cluster, client):
    leader = cluster.find_leader()
    recover_shard(cluster, gone=cluster.list_followers())
    client.write_versions(1)
    cluster.isolate_replica(leader)
    cluster.run_for(60)
    assert cluster.list_infos()[leader].leader is None


def test_member_that_was_cut_off_restores_its_deltas_once(cluster, client):
    survivor, other = cluster.list_followers()
    cluster.isolate_replica(survivor)
    client.write_versions(3)
    cluster.run_for(15)
    cluster.allows_divergence = True
    recover_shard(cluster, gone=set(cluster.replicas) - {survivor})
    cluster.run_for(5)
    cluster.cut_links.clear()
    cluster.run_for(30)
    assert cluster.get_status(other)["diverged_logs"] == 1
    assert len(list(store.read_log(cluster.replicas[other].disk.database, ~0))) == 3
    assert cluster.is_healthy()
    assert list_versions(cluster) == [replace_epoch(3, survivor)] * 3
    for node_id in cluster.replicas:
        cluster.crash_replica(node_id)
    cluster.start_all().run_for(40)
    assert list_versions(cluster) == [replace_epoch(3, survivor)] * 3


def test_recovery_that_an_idle_shard_did_not_need_expires(cluster):
    leader = cluster.find_leader()
    recover_shard(cluster, gone=cluster.list_followers())
    cluster.run_for(40)
    cluster.isolate_replica(leader)
    cluster.run_for(60)
    assert cluster.get_group(leader).log.configuration.members != (leader,)


def test_survivor_that_is_rolled_back_to_its_takeover_catches_up():
    cluster, client, (survivor, _) = stall_cluster()
    cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.replicas[survivor].disk.sync()
    image = cluster.replicas[survivor].disk.create_image()
    cluster.run_for(30)
    version = client.write_delta(3, list_versions(cluster)[0]).version
    cluster.replace_disk(survivor, image)
    cluster.isolate_replica(survivor)
    cluster.start_replica(survivor)
    cluster.run_for(20)
    assert not cluster.get_group(survivor).leader
    cluster.cut_links.clear()
    cluster.run_for(40)
    assert list_versions(cluster) == [version] * 2
    assert cluster.sum_counter("diverged_logs") == 0


def test_member_that_archives_its_log_stays_an_intact_voter(cluster, client):
    survivor, other = cluster.list_followers()
    copy_id = cluster.get_group(other).log.incarnation.copy_id
    cluster.isolate_replica(survivor)
    client.write_versions(3)
    cluster.run_for(15)
    cluster.allows_divergence = True
    cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.cut_links.clear()
    cluster.run_until(lambda: cluster.get_status(other).get("diverged_logs"), 30)
    assert cluster.get_group(other).log.incarnation.copy_id == copy_id


def test_concurrent_recoveries_keep_the_log():
    cluster, client, survivors = stall_cluster()
    for survivor in survivors:
        cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.run_for(30)
    assert list(map(remove_epoch, list_versions(cluster))) == [3, 3]
    assert client.write_delta(3, list_versions(cluster)[0]).status == Status.APPLIED


def test_reader_of_a_lost_version_reads_and_writes_again():
    cluster = start_cluster(replica_count=5)
    client, survivor = Client(cluster), cluster.list_followers()[0]
    cluster.isolate_replica(survivor)
    cluster.run_for(40)
    client.write_versions(3)
    for member in cluster.get_configuration().members:
        cluster.replace_disk(member)
    cluster.cut_links.clear()
    cluster.allows_divergence = True
    cluster.get_group(survivor).force_leadership(cluster.now)
    cluster.run_until(cluster.find_leader, 60)
    cluster.run_for(2)
    (reply,) = client.send_request(cluster.find_leader(), create_read(min_version=3, min_index=4))
    assert reply.view.version == replace_epoch(0, survivor)
    assert client.write_delta(3, base_version=3).status == Status.STALE_BASE
    assert client.write_delta(4, reply.view.version).version == reply.view.version + 1


def test_shard_passes_the_epoch_of_a_recovery_that_only_a_reader_has_seen(cluster, client):
    client.write_versions(3)
    request = create_read(min_version=replace_epoch(1, 8))
    client.send_request(cluster.find_leader(), request, wait_s=40)
    (reply,) = client.send_request(cluster.find_leader(), request)
    assert reply.view.version > request.min_version
    assert remove_epoch(reply.view.version) == 3


def test_delta_that_a_later_epoch_refuses_is_not_restored():
    cluster, client, _, survivor = recover_during_partition()
    *_, outcome = client.send_request(survivor, create_submit(client.node_id, 0))
    cluster.cut_links.clear()
    cluster.run_for(60)
    applied_count = remove_epoch(cluster.replicas[survivor].service.get_tile_version(0))
    assert (outcome.status, applied_count) != (Status.STALE_BASE, 1)


def test_reader_that_lost_its_state_gets_the_newest_version_of_the_epoch_that_it_reaches():
    _, client, leader, survivor = recover_during_partition()
    for node_id, expected_version in ((survivor, replace_epoch(0, survivor)), (leader, 1)):
        *_, reply = client.send_request(node_id, create_read(min_index=None))
        assert reply.view.version == expected_version
    request = create_read(min_version=replace_epoch(0, survivor), min_index=None)
    assert not any(isinstance(reply, ReadReply) for reply in client.send_request(leader, request))


def stop_follower(**options):
    cluster = start_cluster(has_tablet=True, **options)
    Client(cluster).write_versions(8)
    cluster.run_for(2)
    cluster.crash_replica(follower := cluster.list_followers()[0])
    return cluster, follower


def run_writer(cluster, duration_s):
    writer = Writer(cluster)
    cluster.run_for(duration_s)
    writer.is_stopped = True
    cluster.run_for(duration_s / 6)


def lose_other_replicas(cluster, survivor):
    lost_ids = cluster.replicas.keys() - {survivor}
    for node_id in lost_ids:
        cluster.replace_disk(node_id)
    cluster.allows_divergence = True
    cluster._commits.clear()
    return lost_ids


def assert_takeover(cluster, survivor):
    lost_ids = lose_other_replicas(cluster, survivor)
    cluster.start_all().run_for(10)
    assert cluster.find_leader() is None
    recover_shard(cluster, lost_ids)
    cluster.run_for(60)
    assert cluster.find_leader() is not None


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_follower_with_a_corrupt_entry_takes_over(is_corrupt):
    cluster, survivor = stop_follower()
    damage_entries(cluster.replicas[survivor], *[3] * is_corrupt)
    assert_takeover(cluster, survivor)


def test_member_with_an_outdated_configuration_takes_over():
    cluster, survivor = stop_follower()
    run_writer(cluster, 60)
    assert_takeover(cluster, survivor)


def test_member_that_missed_an_earlier_recovery_takes_over():
    cluster, survivor = stop_follower()
    cluster.allows_divergence = True
    cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
    cluster.run_for(60)
    assert_takeover(cluster, survivor)


@pytest.mark.parametrize("table", ["outcomes", "tiles"])
def test_survivor_that_must_rebuild_its_tiles_takes_over(table):
    cluster, survivor = stop_follower()
    damage_table(cluster.replicas[survivor].disk, table)
    assert_takeover(cluster, survivor)


def test_survivor_with_a_damaged_page_takes_over(tmp_path):
    cluster, survivor = stop_follower()
    lost_ids = lose_other_replicas(cluster, survivor)
    restart_with_damaged_page(cluster, survivor, tmp_path / "node.sqlite", "tiles", 0.1)
    cluster.run_for(10)
    cluster.send_message(TABLET_ID, survivor, create_recovery(cluster, lost_ids))
    cluster.run_for(60)
    assert remove_epoch(cluster.replicas[cluster.find_leader()].service.get_tile_version(0)) == 8


@pytest.mark.parametrize("reachable", ["all", "none", "tablet", "empty_replica"])
@pytest.mark.parametrize("is_recovered", [False, True])
def test_recovery_for_an_earlier_boot_does_not_take_over_a_shard_that_has_healed(
    reachable, is_recovered
):
    cluster, follower = stop_follower(replica_count=5)
    recovery = create_recovery(cluster, cluster.replicas.keys() - {follower})
    cluster.allows_divergence = True
    if is_recovered:
        cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
    cluster.run_for(60)
    epoch, neighbour = (
        cluster.get_group(cluster.find_leader()).log.epoch,
        cluster.list_followers()[0],
    )
    if reachable == "empty_replica":
        cluster.replace_disk(neighbour)
    side = {"all": cluster.nodes, "none": (), "tablet": [TABLET_ID], "empty_replica": [neighbour]}
    cluster.cut_links = cluster.list_boundary_links({follower, *side[reachable]})
    send_recovery(cluster.start_all(), recovery)
    cluster.run_for(60)
    assert not cluster.get_group(follower).leader
    cluster.cut_links.clear()
    cluster.run_for(60)
    assert cluster.get_group(cluster.find_leader()).log.epoch == epoch


def test_block_image_from_before_a_recovery_does_not_repeat_it():
    cluster, _, (survivor, _) = stall_cluster()
    recovery = create_recovery(cluster, cluster.replicas.keys() - {survivor})
    image = cluster.replicas[survivor].disk.create_image()
    send_recovery(cluster, recovery)
    cluster.run_until(cluster.find_leader, 30)
    cluster.replace_disk(survivor, image)
    cluster.isolate_replica(survivor)
    send_recovery(cluster.start_all(), recovery)
    cluster.run_for(40)
    assert not cluster.get_group(survivor).leader


def test_each_recovery_uses_at_most_as_many_epochs_as_there_are_replicas():
    cluster, survivor = stop_follower()
    lost_ids, epochs = lose_other_replicas(cluster, survivor), []
    for _ in range(20):
        cluster.start_replica(survivor)
        recover_shard(cluster, lost_ids)
        cluster.run_for(30)
        epochs.append(cluster.get_group(survivor).log.epoch)
        cluster.crash_replica(survivor)
    assert epochs == list(range(survivor, survivor + 60, 3))


def test_malformed_request_is_counted_and_ignored(cluster):
    cluster.replicas[1].disk.recovery_request = b"\x91\x01"
    cluster.run_for(2)
    assert (cluster.sum_counter("invalid_messages"), cluster.is_healthy()) == (1, True)
