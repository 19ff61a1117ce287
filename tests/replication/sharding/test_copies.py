"""An acknowledged delta has three copies, which no collapse of two floors destroys."""

import pytest
from msgspec.structs import replace

from testbed.replication.clients import (
    Client,
    Writer,
    create_outcome_query,
    create_read,
    create_submit,
)
from testbed.replication.cluster import Cluster, start_cluster
from testbed.replication.fakes import create_plan
from testbed.replication.writers import record_holders
from tilemesh.protocol.messages import ReadReply, Status
from tilemesh.replication.raft.messages import Append, AppendReply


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
    cluster = Cluster(create_plan(replica_count, placement="across_floors"))
    for replica in cluster.replicas.values():
        replica.position, replica.is_landed = (2.0, 2.0, 12.0 + replica.node_id % 2 * 3), False
    return cluster.start_all()


def test_disk_loss_after_its_confirmation_is_the_one_fault_that_the_delta_survives(cluster, client):
    leader, (wiped_id, isolated_id) = cluster.find_leader(), cluster.list_followers()
    cluster.isolate_replica(isolated_id)
    cluster.run_for(20)
    submit, had_synced = create_submit(client.node_id, 1), []

    def wipe_after_confirmation(source, _, message):
        is_confirmation = isinstance(message, AppendReply) and message.match_index == 2
        if source == wiped_id and is_confirmation and not had_synced:
            had_synced.append(cluster._has_delta(wiped_id, 0, submit.delta_id))
            cluster.schedule(0, cluster.replace_disk, wiped_id)
        return True

    cluster.filter_message = wipe_after_confirmation
    holders = record_holders(cluster)
    (outcome,) = client.send_request(leader, submit)
    assert (outcome.status, had_synced, holders) == (Status.APPLIED, [True], [{leader}])
    cluster.cut_links.clear()
    cluster.start_all().run_until(cluster.is_healthy, 60)
    assert all(cluster._has_delta(n, 0, submit.delta_id) for n in cluster.replicas)


@pytest.mark.parametrize("is_landed", [False, True])
def test_copies_on_adjacent_floors_are_neither_read_nor_acknowledged_until_they_spread(is_landed):
    cluster = start_pack(9)
    for replica in cluster.replicas.values():
        replica.is_landed = is_landed
    client = Client(cluster)
    submit = create_submit(client.node_id, 0)
    client.send_request(cluster.placement.members[0][0], submit)
    cluster.run_until(cluster.is_healed, 9)  # A shard is dormant until its first request.
    assert not client.send_request(cluster.find_leader(), submit, wait_s=30)  # It is now logged.
    for _ in range(10):
        (outcome,) = client.send_request(cluster.find_leader(), submit, wait_s=30)
        assert (outcome.status, outcome.version) == (Status.BUSY, 0)
    for node_id in cluster.get_configuration().members:
        assert client.send_request(node_id, create_read())[0].view.version == 0
    confirmed_read = create_read(min_index=None)
    assert client.send_request(cluster.find_leader(), confirmed_read)[0].view.version == 0
    assert cluster.list_infos()[cluster.find_leader()].is_withholding
    cluster.replicas[9].position, cluster.replicas[9].is_landed = (30.0, 2.0, 21.0), True
    cluster.run_for(15)
    assert not cluster.list_infos()[cluster.find_leader()].is_withholding
    holders = record_holders(cluster)
    (outcome,) = client.send_request(cluster.find_leader(), create_outcome_query(submit))
    assert (outcome.status, outcome.version) == (Status.APPLIED, 1)
    assert 9 in holders[0]


@pytest.mark.parametrize(
    ("floor_count", "floors", "expected_status"),
    [
        (1, (0, 0, 0, 0, 0), None),
        (2, (0, 0, 0, 0), None),
        (2, (0, 0, 0, 1), Status.APPLIED),
        (3, (1, 1, 1, 1, 2), Status.APPLIED),
        (4, (1, 1, 1, 2, 2), None),
        (4, (1, 1, 1, 2, 3), Status.APPLIED),
        (12, (0, 0, 0, 0, 0), None),
        (12, (0, 0, 0), None),
        (12, (0, 1, 2), Status.APPLIED),
    ],
)
def test_acknowledgement_needs_the_spread_that_the_building_calls_for(
    floor_count, floors, expected_status
):
    plan = create_plan(len(floors), placement="across_floors")
    cluster = Cluster(replace(plan, floor_levels_m=plan.floor_levels_m[:floor_count]))
    cluster.land_replicas([(2.0, 2.0, 3.0 * floor + 1) for floor in floors])
    writer = Writer(cluster.start_all())
    cluster.run_for(60)
    writer.counts.clear()
    cluster.run_for(60)
    assert writer.counts.keys() == {expected_status} - {None}
    assert bool(cluster.merges) == (expected_status == Status.APPLIED)
    assert cluster.get_group(cluster.find_leader()).log.commit_index > 1


def test_idle_shard_stops_withholding_once_a_member_has_flown_to_another_floor():
    cluster = start_pack(3)
    client = Client(cluster)
    client.send_request(cluster.placement.members[0][0], create_submit(client.node_id, 0))
    cluster.run_until(cluster.is_healed, 9)
    client.send_request(cluster.find_leader(), create_submit(client.node_id, 0), wait_s=5)
    assert cluster.list_infos()[cluster.find_leader()].is_withholding
    cluster.replicas[cluster.list_followers()[0]].position = (2.0, 2.0, 27.0)
    cluster.run_until(lambda: not any(i.is_withholding for i in cluster.list_infos().values()), 12)


def test_acknowledgements_stop_when_the_only_distant_member_is_lost():
    cluster = Cluster(create_plan(5, placement="across_floors"))
    cluster.land_replicas([(2.0, 2.0, 9.0 if n == 3 else 0.0) for n in cluster.replicas])
    writer = Writer(cluster.start_all())
    cluster.run_until(lambda: len(writer.acknowledged_s) > 5, 30)
    cluster.replace_disk(3)
    lost_at = cluster.now
    cluster.run_for(120)
    assert writer.acknowledged_s[-1] < lost_at + 1
    assert cluster.list_infos()[cluster.find_leader()].is_withholding
    assert len(cluster.merges) <= len(writer.acknowledged_s) + 1


def test_members_in_a_pack_take_a_landed_one_on_another_floor_before_the_first_acknowledgement():
    cluster = start_pack(12)
    cluster.replicas[12].position, cluster.replicas[12].is_landed = (30.0, 2.0, 0.0), True
    holders, writer = record_holders(cluster), Writer(cluster)
    cluster.run_until(lambda: len(writer.acknowledged_s) > 5, 15)
    assert all(12 in replicas for replicas in holders)


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_two_members_commit_during_a_slow_copy_and_acknowledge_only_after_it(role):
    cluster = start_cluster(replica_count=9, max_base_age=16)
    writers = [Writer(cluster, think_s=0.1, padding_bytes=200) for _ in range(3)]
    cluster.run_until(lambda: len(cluster.merges) > 40, 60)
    members = cluster.get_configuration().members
    recipients = set(members)
    cluster.filter_message = lambda _, to, message: (
        to in recipients or not (isinstance(message, Append) and message.entries)
    )
    cluster.replace_disk(members[0] if role == "leader" else members[1])
    cluster.run_for(1)
    holders = record_holders(cluster)
    cluster.run_until(lambda: any(writer.counts[Status.WITHHELD] for writer in writers), 9)
    cluster.run_for(10)
    assert not holders
    assert not cluster.list_infos()[cluster.find_leader()].is_withholding  # No tablet archives.
    recipients.update(cluster.replicas)
    cluster.run_until(lambda: len(holders) > 10, 30)
    assert min(map(len, holders)) >= 3


def test_distant_member_joins_under_continuous_writes_while_acknowledgements_wait_for_it():
    cluster = start_pack(9)
    writers = [Writer(cluster, think_s=0.05) for _ in range(6)]
    cluster.run_until(lambda: any(i.is_withholding for i in cluster.list_infos().values()), 20)
    transmit = cluster.transmit
    cluster.transmit = lambda source, to, payload: cluster.schedule(
        1.0 * (9 in (source, to)), transmit, source, to, payload
    )
    cluster.replicas[9].position, cluster.replicas[9].is_landed = (30.0, 2.0, 21.0), True
    cluster.run_until(lambda: any(writer.acknowledged_s for writer in writers), 25)


def test_seal_that_lacks_its_quorum_does_not_delay_the_repair():
    cluster = start_cluster(replica_count=9)
    writer = Writer(cluster)
    members = cluster.get_configuration().members

    def drop_seal_for_witnesses(_, to, message):
        is_seal = isinstance(message, Append) and message.configuration
        is_seal = is_seal and message.configuration.sealed_end
        return not is_seal or to in members or to == cluster.get_group(1).reconfigurer.target[0][-1]

    cluster.filter_message = drop_seal_for_witnesses
    cluster.replace_disk(members[1])
    start_s = cluster.now
    cluster.run_until(lambda: any(t > start_s + 1 for t in writer.acknowledged_s), 12)


def acknowledge_and_gather_members():
    """Return a cluster whose idle members have flown to one floor after an acknowledgement."""
    cluster = Cluster(create_plan(3, placement="across_floors"))
    cluster.land_replicas([(2.0, 2.0, 3.0 * floor + 1) for floor in (0, 2, 4)])
    client = Client(cluster.start_all())
    client.send_request(cluster.placement.members[0][0], create_submit(client.node_id, 0))
    cluster.run_until(cluster.is_healed, 30)
    (outcome,) = client.send_request(cluster.find_leader(), create_submit(client.node_id, 0))
    assert outcome.status == Status.APPLIED
    cluster.run_for(60)
    for replica in cluster.replicas.values():
        replica.position = cluster.replicas[cluster.find_leader()].position
    return cluster


def test_idle_shard_asks_for_an_archive_once_its_members_share_a_floor():
    cluster = acknowledge_and_gather_members()
    cluster.run_until(lambda: cluster.list_infos()[cluster.find_leader()].is_withholding, 5)


def test_repeated_acknowledgement_is_withheld_once_the_members_share_a_floor():
    cluster = acknowledge_and_gather_members()
    (client,) = cluster.clients.values()
    (outcome,) = client.send_request(cluster.find_leader(), create_submit(client.node_id, 0))
    assert (outcome.status, outcome.version) == (Status.WITHHELD, 1)


def test_successor_does_not_apply_inherited_entries_until_they_spread():
    cluster = start_pack(9)
    writers = [Writer(cluster) for _ in range(3)]
    cluster.run_for(30)
    cluster.crash_replica(cluster.find_leader())
    cluster.run_for(60)
    assert cluster.get_group(cluster.find_leader()).log.commit_index > 3
    assert not cluster.merges
    cluster.replicas[9].position, cluster.replicas[9].is_landed = (30.0, 2.0, 21.0), True
    cluster.run_until(lambda: all(writer.acknowledged_s for writer in writers), 30)


def test_version_that_was_read_survives_a_collapse():
    cluster = start_pack(9)
    cluster.replicas[9].position, cluster.replicas[9].is_landed = (30.0, 2.0, 21.0), True
    cluster.isolate_replica(9)
    client = Client(cluster)
    submit = create_submit(client.node_id, 0)
    client.send_request(cluster.placement.members[0][0], submit)
    cluster.run_until(cluster.find_leader, 30)
    client.send_request(cluster.find_leader(), submit, wait_s=30)
    replies = client.send_request(cluster.find_leader(), create_read())
    is_read = any(isinstance(reply, ReadReply) and reply.view.version for reply in replies)
    assert not is_read or cluster._has_delta(9, 0, submit.delta_id), "only two floors hold it"
