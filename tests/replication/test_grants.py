import pytest

from testbed.replication.clients import Client, Writer, create_read, create_submit
from testbed.replication.cluster import start_cluster
from tilemesh.protocol.messages import ReadReply, Release, Status, Unavailable


def request_grant(cluster, client, priority=1):
    return client.send_request(cluster.find_leader(), create_read(write_priority=priority), 0.3)


def fill_grants(cluster):
    """Open as many grants as `max_base_age` allows, and return their holders."""
    holders = [Client(cluster) for _ in range(cluster.plan.max_base_age + 1)]
    assert all(isinstance(request_grant(cluster, holder)[0], ReadReply) for holder in holders)
    return holders


@pytest.mark.parametrize("max_base_age", [4, 16])
def test_50_writers_on_one_tile_are_rarely_refused_and_none_starves(max_base_age):
    """The 5% of messages that are lost end to end are those that per-hop retries give up on."""
    cluster = start_cluster(
        max_base_age=max_base_age, loss=0.05, duplicate=0.15, delay_s=(0.03, 0.4)
    )
    writers = [Writer(cluster, priority=1 + index) for index in range(50)]
    cluster.run_for(240)
    applied_count = sum(writer.counts[Status.APPLIED] for writer in writers)
    assert sum(writer.counts[Status.STALE_BASE] for writer in writers) < 0.05 * applied_count
    assert min(writer.counts[Status.APPLIED] for writer in writers) >= 2
    assert writers[-1].counts[Status.APPLIED] > writers[0].counts[Status.APPLIED]
    assert cluster.sum_counter("duplicates_suppressed") > 0


def test_50_writers_without_grants_are_mostly_refused():
    cluster = start_cluster(delay_s=(0.03, 0.4))
    writers = [Writer(cluster, grant_share=0) for _ in range(50)]
    cluster.run_for(20)
    applied_count = sum(writer.counts[Status.APPLIED] for writer in writers)
    assert sum(writer.counts[Status.STALE_BASE] for writer in writers) > applied_count > 0


def test_every_holder_can_come_last(cluster):
    holders = fill_grants(cluster)
    assert request_grant(cluster, Client(cluster)) == [Unavailable(1, queued=True)]
    assert [holder.write_delta(1).status for holder in holders] == [Status.APPLIED] * 5


def test_delta_without_a_grant_waits_for_the_holders(cluster):
    holders, intruder = fill_grants(cluster), Client(cluster)
    assert intruder.write_delta(1).status == Status.BUSY
    holders[0].send_request(cluster.find_leader(), Release(0))
    assert intruder.write_delta(1).status == Status.APPLIED


def test_highest_priority_goes_first(cluster):
    holders, low, high = fill_grants(cluster), Client(cluster), Client(cluster)
    oldest = Client(cluster)
    for client, priority in ((oldest, 1), (low, 2), (high, 9)):
        request_grant(cluster, client, priority)
    for holder in holders[:2]:
        holder.send_request(cluster.find_leader(), Release(0))
    is_granted = [isinstance(client.inbox[-1], ReadReply) for client in (oldest, low, high)]
    assert is_granted == [True, False, True]


def test_unused_grants_expire(cluster):
    fill_grants(cluster)
    waiter = Client(cluster)
    request_grant(cluster, waiter)
    cluster.run_until(lambda: isinstance(waiter.inbox[-1], ReadReply), 12)


def test_late_copy_of_a_used_request_opens_no_grant(cluster, client):
    request_grant(cluster, client)
    client.write_delta(1)
    assert request_grant(cluster, client) == []


def test_grant_that_a_late_copy_of_an_old_delta_closed_can_be_requested_again(cluster, client):
    client.write_versions(5)
    request_grant(cluster, client)
    client.send_request(cluster.find_leader(), create_submit(client.node_id, 50), wait_s=4)
    assert isinstance(request_grant(cluster, client)[0], ReadReply)


def test_redundant_write_yields_to_relayed_traffic_but_does_not_starve(cluster):
    leader = cluster.find_leader()
    cluster.replicas[leader].mesh.relay_delay_s = 1.0
    redundant, start_s = Client(cluster), cluster.now
    while not any(isinstance(message, ReadReply) for message in redundant.inbox):
        backlog = Client(cluster)
        assert isinstance(request_grant(cluster, backlog, priority=16)[0], ReadReply)
        backlog.send_request(leader, Release(0), 0.3)
        cluster.send_message(redundant.node_id, leader, create_read(write_priority=1))
        assert cluster.now < start_s + 22
    assert cluster.now > start_s + 20


@pytest.mark.parametrize(("relay_delay_s", "timeout_s"), [(0.0, 1.4), (1.0, 2.0)])
def test_redundant_write_is_granted_once_the_relay_or_the_shard_is_idle(
    cluster, client, relay_delay_s, timeout_s
):
    mesh = cluster.replicas[cluster.find_leader()].mesh
    mesh.relay_delay_s = 1.0
    request_grant(cluster, Client(cluster), priority=16)
    assert request_grant(cluster, client) == [Unavailable(1, queued=True)]
    mesh.relay_delay_s = relay_delay_s
    cluster.run_until(lambda: isinstance(client.inbox[-1], ReadReply), timeout_s)


def test_redundant_write_still_yields_in_a_gap_between_relayed_bursts(cluster, client):
    leader = cluster.find_leader()
    mesh = cluster.replicas[leader].mesh
    mesh.relay_delay_s = 1.0
    Client(cluster).send_request(leader, create_read(write_priority=16), 0.1)
    mesh.relay_delay_s = 0.0
    replies = client.send_request(leader, create_read(write_priority=1), 1.3)
    assert replies == [Unavailable(1, queued=True)]
    cluster.run_until(lambda: isinstance(client.inbox[-1], ReadReply), 0.4)
