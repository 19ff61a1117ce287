"""An acknowledged delta has three copies, which no collapse of two floors destroys."""

import pytest

from testbed.replication.clients import Client, Writer, create_submit
from testbed.replication.cluster import Cluster, start_cluster
from testbed.replication.fakes import create_plan
from testbed.replication.writers import record_holders
from tilemesh.protocol.messages import Status
from tilemesh.replication.raft.messages import Append


@pytest.mark.parametrize("duration_s", [3, 6, 15, 60])
@pytest.mark.parametrize("fault", ["slow", "isolated", "crashed_follower", "crashed_leader"])
def test_every_acknowledged_delta_has_three_copies_while_a_member_is_absent(fault, duration_s):
    cluster = start_cluster(replica_count=5, has_tablet=True)
    writers = [Writer(cluster) for _ in range(3)]
    cluster.run_for(10)
    is_slow = [fault == "slow"]
    cluster.filter_message = lambda _, to, message: (
        not (is_slow[0] and to == 3 and isinstance(message, Append))
    )
    holders = record_holders(cluster)
    if fault == "isolated":
        cluster.isolate_replica(3)
    elif fault != "slow":
        cluster.crash_replica(1 if fault == "crashed_leader" else 3)
    cluster.run_for(duration_s)
    is_slow[0] = False
    cluster.cut_links.clear()
    cluster.start_all().run_for(20)
    assert min(map(len, holders)) >= 3
    assert all(writer.acknowledged_s[-1] > cluster.now - 10 for writer in writers)


def test_writes_continue_on_two_copies_if_no_third_replica_is_left():
    cluster = start_cluster(replica_count=5, has_tablet=True)
    writer = Writer(cluster)
    for node_id in (5, 4, 3):
        cluster.replace_disk(node_id)
        cluster.run_for(30)
    assert writer.acknowledged_s[-1] > cluster.now - 5


def start_pack(replica_count):
    cluster = Cluster(create_plan(replica_count))
    for replica in cluster.replicas.values():
        replica.position, replica.is_landed = (2.0, 2.0, 12.0 + replica.node_id % 2 * 3), False
    return cluster.start_all()


def test_write_waits_while_all_replicas_fly_in_one_pack_but_not_for_ever():
    cluster = start_pack(9)
    client = Client(cluster)
    client.send_request(cluster.placement.members[0][0], create_submit(client.node_id, 0))
    cluster.run_until(cluster.is_healed, 9)  # A shard is dormant until its first request.
    submit, start_s = create_submit(client.node_id, 1), cluster.now
    while client.send_request(cluster.find_leader(), submit)[0].status == Status.BUSY:
        assert cluster.now < start_s + 47
    assert cluster.now > start_s + 45


def test_members_in_a_pack_take_a_landed_one_on_another_floor_before_the_first_write():
    cluster = start_pack(12)
    cluster.replicas[12].position, cluster.replicas[12].is_landed = (30.0, 2.0, 0.0), True
    holders, writer = record_holders(cluster), Writer(cluster)
    cluster.run_until(lambda: len(writer.acknowledged_s) > 5, 15)
    assert all(12 in replicas for replicas in holders)
