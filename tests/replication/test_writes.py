import msgspec
import pytest

from testbed.replication.clients import Client, create_outcome_query, create_submit
from testbed.replication.cluster import start_cluster
from testbed.replication.copies import stall_applies
from testbed.replication.recoveries import recover_shard
from tilemesh.protocol.messages import Outcome, Redirect, Status
from tilemesh.replication.raft.messages import Append, AppendReply, Probe
from tilemesh.replication.storage import store


def list_statuses(messages):
    return [message.status for message in messages if isinstance(message, Outcome)]


def has_entries(message):
    return isinstance(message, Append) and bool(message.entries)


def count_synced_copies(cluster, submit):
    for replica in cluster.replicas.values():
        replica.disk.drop_unsynced()
    logs = (store.read_log(replica.disk.database, 0) for replica in cluster.replicas.values())
    return sum(any(delta.submit == submit for delta in log) for log in logs)


def test_delta_is_acknowledged_only_once_a_second_replica_has_it(cluster, client):
    leader, submit = cluster.find_leader(), create_submit(client.node_id, 1)
    cluster.filter_message = lambda _, __, message: not isinstance(message, Append)
    assert client.send_request(leader, submit, wait_s=5) == []
    assert count_synced_copies(cluster, submit) == 1
    cluster.filter_message = lambda *_: True
    cluster.run_until(lambda: client.inbox, 10, step_s=0.01)
    assert client.inbox == [Outcome(submit.delta_id, Status.APPLIED, 1)]
    assert count_synced_copies(cluster, submit) >= 2


def test_duplicate_is_acknowledged_with_its_first_version_even_when_its_base_is_stale(
    cluster, client
):
    client.write_versions(8)
    submit = create_submit(client.node_id, 0)
    for message in (submit, create_outcome_query(submit)):
        answers = client.send_request(cluster.find_leader(), message)
        assert answers == [Outcome(submit.delta_id, Status.APPLIED, 1)]
    assert [replica.service.get_tile_version(0) for replica in cluster.replicas.values()] == [8] * 3
    assert cluster.sum_counter("duplicates_suppressed") == 1


def test_duplicate_in_the_log_is_applied_once(cluster, client):
    client.write_versions(1)
    leader = cluster.replicas[cluster.find_leader()].service._shards[0].group.leader
    leader.propose_command(create_submit(client.node_id, 0))
    cluster.run_for(2)
    assert cluster.sum_counter("duplicates_suppressed") == 3
    assert len(cluster.merges) == 1


def test_repeated_acknowledgement_needs_a_second_holder_after_the_request(cluster, client):
    client.write_versions(1)
    leader, query = cluster.find_leader(), create_outcome_query(create_submit(client.node_id, 0))
    for follower in cluster.list_followers():
        cluster.crash_replica(follower)
    assert Status.APPLIED not in list_statuses(client.send_request(leader, query, wait_s=30))


@pytest.mark.parametrize("fault", ["wipe_leader", "wipe_follower", "recovery"])
def test_entry_that_lost_a_copy_before_its_apply_waits_for_another_copy(cluster, client, fault):
    leader, (follower, third) = cluster.find_leader(), cluster.list_followers()
    survivor, wiped = (leader, follower) if fault == "wipe_follower" else (follower, leader)
    submit = create_submit(client.node_id, 1)
    with stall_applies(lambda: True):
        cluster.filter_message = lambda _, to, message: to != third or not has_entries(message)
        assert client.send_request(leader, submit, wait_s=13) == []
        assert cluster.get_group(survivor).log.unapplied_count == 1
        assert count_synced_copies(cluster, submit) == 2
        cluster.filter_message = lambda _, __, message: not has_entries(message)
        cluster.replace_disk(wiped)
        if fault == "recovery":
            cluster.replace_disk(third)
            recover_shard(cluster, gone=(wiped, third))
        cluster.start_all().run_for(1)
        cluster.run_until(lambda: cluster.get_status(survivor)["leading"], 30)
        answers = client.send_request(survivor, create_outcome_query(submit))
        assert list_statuses(answers) == [Status.BUSY]
    cluster.run_for(2)
    assert count_synced_copies(cluster, submit) == 1
    assert list_statuses(client.inbox) == [Status.BUSY]
    cluster.filter_message = lambda *_: True
    cluster.run_until(lambda: Status.APPLIED in list_statuses(client.inbox), 10, step_s=0.01)
    assert count_synced_copies(cluster, submit) >= 2


def test_reply_from_before_a_wipe_does_not_count(cluster, client):
    leader, (wiped, isolated) = cluster.find_leader(), cluster.list_followers()
    held_replies = []

    def hold_replies(source, _, message):
        if isinstance(message, AppendReply) and message.sender is None and message.match_index:
            held_replies.append(message)
            return False
        return True

    cluster.isolate_replica(isolated)
    cluster.filter_message = hold_replies
    client.send_request(leader, create_submit(client.node_id, 1))
    cluster.replace_disk(wiped)
    cluster.start_replica(wiped)
    cluster.run_for(1)
    cluster.filter_message = lambda *_: True
    assert held_replies[-1].match_index == 2
    cluster.send_message(wiped, leader, held_replies[-1])
    cluster.run_for(5)
    assert client.inbox == []


@pytest.mark.parametrize("announcement", [Probe, AppendReply, None])
def test_reply_from_before_a_wipe_counts_only_until_the_restart_is_announced(
    cluster, client, announcement
):
    leader, (wiped, isolated) = cluster.find_leader(), cluster.list_followers()
    held_replies = []

    def hold_replies(source, _, message):
        if isinstance(message, AppendReply) and message.sender is None:
            held_replies.append(message)
            return False
        return source != wiped or type(message) is announcement

    cluster.isolate_replica(isolated)
    cluster.run_for(15)
    cluster.filter_message = hold_replies
    client.send_request(leader, create_submit(client.node_id, 1))
    cluster.replace_disk(wiped)
    cluster.start_replica(wiped)
    cluster.run_for(4 if announcement is AppendReply else 1)
    cluster.filter_message = lambda source, _, message: source != wiped or message in held_replies
    assert held_replies[-1].match_index == 2
    cluster.send_message(wiped, leader, held_replies[-1])
    cluster.run_for(0.2)
    cluster.filter_message = lambda *_: True
    cluster.run_for(5)
    assert list_statuses(client.inbox) == ([] if announcement else [Status.APPLIED])
    cluster.cut_links.clear()
    cluster.crash_replica(leader)
    cluster.start_all().run_until(cluster.is_healthy, 30)
    assert count_synced_copies(cluster, create_submit(client.node_id, 1)) == 3


def test_base_is_accepted_up_to_the_age_limit_and_refused_beyond_it(cluster, client):
    client.write_versions(5)
    assert client.write_delta(10, base_version=0).status == Status.STALE_BASE
    assert client.write_delta(11, base_version=1) == Outcome(
        create_submit(client.node_id, 11).delta_id, Status.APPLIED, 6
    )


def test_age_is_checked_again_at_apply(cluster, client):
    leader = cluster.replicas[cluster.find_leader()].service._shards[0].group.leader
    for sequence in range(6):
        leader.propose_command(create_submit(client.node_id, sequence))
    cluster.run_for(2)
    assert len(cluster.merges) == 5
    assert client.write_delta(5).status == Status.STALE_BASE


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({"payload": b"x"}, Status.MALFORMED),
        ({"base_version": 3}, Status.MALFORMED),
        ({"model_hash": 1}, Status.WRONG_MODEL),
    ],
)
def test_bad_delta_is_refused_for_good(cluster, client, changes, status):
    submit = msgspec.structs.replace(create_submit(client.node_id, 99), **changes)
    assert list_statuses(client.send_request(cluster.find_leader(), submit)) == [status]
    client.write_versions(3)
    assert list_statuses(client.send_request(cluster.find_leader(), submit)) == [status]
    assert len(cluster.merges) == 3


def test_outcome_query_of_an_unknown_delta_asks_for_the_payload(cluster, client):
    query = create_outcome_query(create_submit(client.node_id, 1))
    assert list_statuses(client.send_request(cluster.find_leader(), query)) == [Status.UNKNOWN]


def test_follower_redirects_a_write(cluster, client):
    answers = client.send_request(cluster.list_followers()[0], create_submit(client.node_id, 1))
    members, sequence = cluster.placement.members[0], cluster.get_configuration().sequence
    assert answers == [Redirect(0, cluster.find_leader(), members, sequence)]


def test_delta_for_a_tile_outside_the_grid_is_counted_and_dropped(cluster, client):
    assert client.send_request(cluster.find_leader(), create_submit(client.node_id, 1, 50)) == []
    assert cluster.sum_counter("invalid_messages") == 1


def test_write_costs_one_append_and_one_reply_per_member_and_an_idle_shard_none():
    cluster = start_cluster(replica_count=9)
    cluster.message_counts.clear()
    Client(cluster).write_versions(10)
    assert cluster.message_counts.pop("Heartbeat") == 2  # One witness is told every 5 s.
    assert cluster.message_counts == {"Submit": 10, "Append": 20, "AppendReply": 20, "Outcome": 10}
    cluster.run_for(5)
    assert {info.applied_index for info in cluster.list_infos().values()} == {11}
    del cluster.message_counts["Heartbeat"]
    cluster.run_for(60)
    assert cluster.message_counts.pop("Heartbeat") <= 11
    assert cluster.message_counts == {"Submit": 10, "Append": 20, "AppendReply": 20, "Outcome": 10}
