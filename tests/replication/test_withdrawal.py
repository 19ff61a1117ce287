"""A delta on the base of an earlier epoch is either restored or refused, never both."""

import pytest

from tests.replication.clients import Client, create_submit, create_withdrawal
from tests.replication.test_override import recover_during_partition
from tilemesh.protocol.messages import Status
from tilemesh.protocol.versions import get_epoch, remove_epoch


def heal_partition(cluster):
    """Return how many deltas the shard has applied afterwards."""
    cluster.cut_links.clear()
    cluster.run_for(60)
    return remove_epoch(cluster.replicas[cluster.find_leader()].service.get_tile_version(0))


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no side knows the other's outcomes")
def test_withdrawal_is_final_although_both_sides_of_a_partition_are_recovered():
    cluster, client, leader, survivor = recover_during_partition()
    submit = create_submit(client.node_id, 0)
    withdrawal = create_withdrawal(submit, client.send_request(survivor, submit)[-1])
    *_, outcome = client.send_request(survivor, withdrawal)
    cluster.get_group(leader).record_client_epoch(cluster.now, withdrawal.epoch)
    cluster.get_group(leader).force_leadership(cluster.now)
    assert (outcome.status, heal_partition(cluster)) != (Status.STALE_BASE, 1)
