"""A delta on the base of an earlier epoch is either restored or refused, never both."""

import pytest

from testbed.replication.clients import Client, create_submit, create_withdrawal
from testbed.replication.cluster import start_cluster
from testbed.replication.recoveries import heal_partition, recover_during_partition
from tilemesh.protocol.messages import Status
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.raft.epochs import TERMS_PER_EPOCH
from tilemesh.replication.raft.messages import Entry
from tilemesh.replication.sharding.diagnosis import list_restorable_ids
from tilemesh.replication.wire import RestoreReply


def test_late_duplicate_does_not_block_the_restoration_of_an_acknowledged_delta():
    cluster, client, _, survivor = recover_during_partition()
    submit = create_submit(client.node_id, 0)
    *_, outcome = client.send_request(survivor, submit)
    assert (outcome.status, heal_partition(cluster)) == (Status.EARLIER_EPOCH, 1)
    *_, outcome = client.send_request(cluster.find_leader(), create_withdrawal(submit, outcome))
    assert outcome.status == Status.APPLIED


@pytest.mark.parametrize("restarts_replicas", [False, True])
def test_withdrawn_delta_is_refused_and_never_restored(restarts_replicas):
    cluster, client, _, survivor = recover_during_partition()
    submit = create_submit(client.node_id, 0)
    withdrawal = create_withdrawal(submit, client.send_request(survivor, submit)[-1])
    assert client.send_request(survivor, withdrawal)[-1].status == Status.STALE_BASE
    for node_id in list(cluster.replicas) * restarts_replicas:
        cluster.crash_replica(node_id)
    assert heal_partition(cluster.start_all()) == 0
    for request in (submit, withdrawal):
        assert client.send_request(cluster.find_leader(), request)[-1].status == Status.STALE_BASE


def test_copy_that_precedes_a_withdrawal_does_not_count_as_restorable():
    cluster, client, _, survivor = recover_during_partition()
    submit = create_submit(client.node_id, 0)
    databases = [replica.disk.database for replica in cluster.replicas.values()]
    withdrawal = create_withdrawal(submit, client.send_request(survivor, submit)[-1])
    assert list_restorable_ids(databases, 0) == {submit.delta_id}
    client.send_request(survivor, withdrawal)
    assert list_restorable_ids(databases, 0) == set()


def test_withdrawal_gets_an_outcome_although_the_replicas_of_its_epoch_are_gone():
    cluster, client, leader, survivor = recover_during_partition()
    submit = create_submit(client.node_id, 0)
    withdrawal = create_withdrawal(submit, client.send_request(survivor, submit)[-1])
    Client(cluster).send_request(survivor, withdrawal)  # This refusal does not reach the scout.
    client.send_request(leader, withdrawal, wait_s=45)
    *_, outcome = client.send_request(leader, withdrawal)
    assert outcome.status == Status.APPLIED
    assert get_epoch(outcome.version) > withdrawal.epoch

    # The side with the withdrawal prevails after all, but the scout has its acknowledgement.
    cluster.get_group(survivor).record_client_epoch(cluster.now, get_epoch(outcome.version))
    cluster.get_group(survivor).force_leadership(cluster.now)
    assert heal_partition(cluster) == 1


def test_refusal_holds_only_in_its_epoch_if_both_sides_of_a_partition_are_recovered():
    cluster, client, leader, survivor = recover_during_partition()
    submit = create_submit(client.node_id, 0)
    withdrawal = create_withdrawal(submit, client.send_request(survivor, submit)[-1])
    *_, outcome = client.send_request(survivor, withdrawal)
    cluster.get_group(leader).record_client_epoch(cluster.now, withdrawal.epoch)
    cluster.get_group(leader).force_leadership(cluster.now)
    assert (outcome.status, heal_partition(cluster)) == (Status.STALE_BASE, 1)
    *_, later_outcome = client.send_request(cluster.find_leader(), withdrawal)
    assert later_outcome.status == Status.APPLIED
    assert get_epoch(later_outcome.version) > get_epoch(outcome.version)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the later survivor knows nothing of the refusal"
)
def test_refused_delta_is_not_merged_after_a_further_recovery():
    cluster, client, leader, survivor = recover_during_partition()
    submit = create_submit(client.node_id, 0)
    withdrawal = create_withdrawal(submit, client.send_request(survivor, submit)[-1])
    *_, outcome = client.send_request(survivor, withdrawal)
    cluster.get_group(leader).record_client_epoch(cluster.now, withdrawal.epoch)
    cluster.get_group(leader).force_leadership(cluster.now)
    assert (outcome.status, heal_partition(cluster)) == (Status.STALE_BASE, 0)


def test_restorer_offers_no_entry_that_its_log_has_gained_in_the_current_epoch(cluster, client):
    client.write_versions(1)
    shard = cluster.replicas[cluster.list_followers()[0]].service._shards[0]
    restorer, now = shard._restorer, cluster.now + 20
    shard.log.record.term = TERMS_PER_EPOCH
    restorer.poll(cluster.now)
    restorer.handle_reply(now, RestoreReply(0, restorer.poll(now).request_id, ()))
    request = restorer.poll(now)
    shard.log.append_entry(Entry(TERMS_PER_EPOCH, create_submit(client.node_id, 1)))
    restorer.handle_reply(now, RestoreReply(0, request.request_id, (1,)))
    request = restorer.poll(now)
    assert (request.delta_ids, request.commands, any(request.pending_mask)) == ((), (), False)
    restorer.handle_reply(now, RestoreReply(0, request.request_id, ()))
    assert restorer.poll(now) is None


def test_uncommitted_delta_that_was_refused_before_a_recovery_is_not_restored():
    cluster = start_cluster(replica_count=5)
    client, deposed = Client(cluster), cluster.find_leader()
    cluster.cut_links = cluster.list_boundary_links({deposed})
    client.send_request(deposed, create_submit(client.node_id, 50), wait_s=60)
    client.write_versions(5)
    outcome = client.write_delta(50)
    cluster.allows_divergence = True
    cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
    cluster.run_for(30)
    assert (outcome.status, heal_partition(cluster)) != (Status.STALE_BASE, 6)


def test_refusal_that_a_later_epoch_repeats_is_final():
    cluster, client, leader, survivor = recover_during_partition()
    submit = create_submit(client.node_id, 0)
    client.send_request(
        survivor, create_withdrawal(submit, client.send_request(survivor, submit)[-1])
    )
    for node_id, other_id in ((leader, survivor), (survivor, leader)):
        group = cluster.get_group(node_id)
        group.record_client_epoch(cluster.now, cluster.get_group(other_id).log.epoch)
        group.force_leadership(cluster.now)
    cluster.run_for(60)
    withdrawal = create_withdrawal(submit, client.send_request(survivor, submit)[-1])
    *_, outcome = client.send_request(survivor, withdrawal)
    assert (outcome.status, heal_partition(cluster)) == (Status.STALE_BASE, 0)


@pytest.mark.parametrize("restarts_holder", [False, True])
@pytest.mark.parametrize(("version_count", "expected_count"), [(4, 5), (5, 5), (9, 9)])
def test_uncommitted_delta_is_restored_only_if_it_was_never_stale(
    version_count, expected_count, restarts_holder
):
    cluster = start_cluster(replica_count=5)
    client, deposed = Client(cluster), cluster.find_leader()
    cluster.cut_links = cluster.list_boundary_links({deposed})
    client.send_request(deposed, create_submit(client.node_id, 50), wait_s=60)
    client.write_versions(version_count)
    cluster.allows_divergence = True
    cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
    cluster.run_for(30)
    assert heal_partition(cluster) == expected_count
    if restarts_holder:
        cluster.crash_replica(deposed)
        assert heal_partition(cluster.start_all()) == expected_count


def test_committed_delta_that_three_old_disks_have_lost_is_restored_although_it_is_stale():
    cluster = start_cluster(replica_count=5)
    client, holder = Client(cluster), cluster.find_leader()
    images = {n: r.disk.create_image() for n, r in cluster.replicas.items()}
    assert client.write_delta(50).status == Status.APPLIED
    current_image = cluster.replicas[holder].disk.create_image()
    cluster.allows_divergence = True
    for node_id, image in images.items():
        cluster.replace_disk(node_id, image)
        cluster.start_replica(node_id)
    cluster.run_until(cluster.is_healed, 90)
    cluster.replace_disk(holder, current_image)
    cluster.run_for(30)
    Client(cluster).write_versions(6)
    cluster.get_group(cluster.find_leader()).force_leadership(cluster.now)
    cluster.run_for(30)
    assert heal_partition(cluster.start_all()) == 7
