"""Sequences of faults after which a shard must take writes again without an operator."""

import itertools
from collections import Counter

import pytest

from testbed.replication.clients import Writer
from testbed.replication.cluster import Cluster, start_cluster
from testbed.replication.fakes import create_plan
from testbed.replication.mutations import time_out_slow_copy
from testbed.replication.writers import start_writing, wait_for_acknowledgement
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.raft.messages import Append
from tilemesh.replication.wire import encode_message


def run_until_configuration(cluster, predicate):
    """Return the first matching configuration that a leader sends, before anybody receives it."""
    found = []

    def observe_message(source, destination, message):
        if isinstance(message, Append) and message.configuration:
            found.extend(filter(predicate, [message.configuration]))
        return True

    cluster.filter_message = observe_message
    cluster.run_until(lambda: found, 200, step_s=0.01)
    return found[0]


def restart_nodes(cluster, node_ids, wiped_id=None, duration_s=2):
    for node_id in node_ids:
        cluster.crash_replica(node_id)
    if wiped_id:
        cluster.replace_disk(wiped_id)
    cluster.run_for(duration_s)
    for node_id in node_ids:
        cluster.start_replica(node_id)


@pytest.mark.parametrize("is_one_wiped", [False, True])
@pytest.mark.parametrize("delay_s", [0, 0.05, 1])
def test_all_replicas_restart_during_a_change_of_voters(delay_s, is_one_wiped):
    cluster, writer = start_writing(12)
    old_ids = set(cluster.get_configuration().list_voter_ids())
    for node_id in sorted(old_ids)[-4:]:
        cluster.replicas[node_id].position = (120.0, 0.0, 0.0)
    new = run_until_configuration(cluster, lambda c: len({*c.list_voter_ids()} - old_ids) == 4)
    cluster.run_for(delay_s)
    restart_nodes(cluster, cluster.replicas, new.members[1] if is_one_wiped else None)
    wait_for_acknowledgement(cluster, writer)


@pytest.mark.parametrize("delay_s", [0, 0.05, 1])
def test_first_members_restart_before_the_first_commit(delay_s):
    cluster = Cluster(create_plan(12)).start_all()
    writer, (leader, *followers) = Writer(cluster), cluster.placement.members[0]
    for node_id in range(1, 12):
        cluster.replicas[node_id].position = (30.0, 0.0, 0.0)
    for node_id in followers:
        cluster.isolate_replica(node_id)
    first = run_until_configuration(cluster, lambda configuration: configuration.in_sync)
    cluster.run_for(delay_s)
    restart_nodes(cluster, first.in_sync, wiped_id=leader)
    cluster.cut_links.clear()
    wait_for_acknowledgement(cluster, writer)


@pytest.mark.parametrize("replica_count", [3, 4, 5, 6, 7, 12])
def test_any_minority_is_destroyed_at_launch(replica_count):
    plan = create_plan(replica_count)
    voter_ids = Cluster(plan).placement.create_configuration(0).list_voter_ids()
    minorities = list(itertools.combinations(voter_ids, (len(voter_ids) - 1) // 2))
    for minority in minorities[:: 1 + len(minorities) // 20]:
        cluster = Cluster(plan).start_all()
        for node_id in minority:
            cluster.replace_disk(node_id)
        wait_for_acknowledgement(cluster, Writer(cluster), 45)


@pytest.mark.parametrize(("has_tablet", "delay_s"), [(True, 0), (True, 5), (True, 15), (False, 25)])
@pytest.mark.parametrize("restarted", [1, 3])
def test_two_witnesses_are_destroyed_and_a_member_restarts(has_tablet, delay_s, restarted):
    cluster, writer = start_writing(5, has_tablet=has_tablet)
    for node_id in (4, 5):
        cluster.replace_disk(node_id)
    cluster.run_for(delay_s)
    restart_nodes(cluster, [restarted])
    wait_for_acknowledgement(cluster, writer)


@pytest.mark.parametrize(("destroyed_count", "restarted_count"), [(2, 7), (3, 1)])
def test_witnesses_of_eight_voters_are_destroyed_while_others_restart(
    destroyed_count, restarted_count
):
    cluster, writer = start_writing(9)
    configuration = cluster.get_configuration()
    witness_ids = sorted({*configuration.list_voter_ids()} - {*configuration.members})
    destroyed = set(witness_ids[-destroyed_count:])
    for node_id in destroyed:
        cluster.replace_disk(node_id)
    restart_nodes(cluster, sorted(cluster.replicas.keys() - destroyed)[:restarted_count])
    wait_for_acknowledgement(cluster, writer)


@pytest.mark.parametrize("survivor", [1, 2])
def test_only_member_left_restarts_before_it_has_copied_its_log(survivor):
    cluster, writer = start_writing(5, has_tablet=True)
    cluster.filter_message = lambda _, __, message: not getattr(message, "entries", None)
    for node_id in {1, 2, 3} - {survivor}:
        cluster.replace_disk(node_id)
    cluster.run_for(12)
    restart_nodes(cluster, [survivor])
    cluster.filter_message = lambda *_: True
    wait_for_acknowledgement(cluster, writer)


def test_configuration_that_is_lost_among_entries_is_sent_again():
    cluster, writer = start_writing(5, has_tablet=True)
    cluster.filter_message = lambda _, __, m: not getattr(m, "configuration", None)
    restart_nodes(cluster, [TABLET_ID])
    cluster.run_for(5)
    cluster.filter_message = lambda *_: True
    wait_for_acknowledgement(cluster, writer, 10)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_tablet_restarts_and_counts_again(is_wiped):
    cluster, writer = start_writing(5, has_tablet=True)
    (cluster.replace_disk if is_wiped else cluster.crash_replica)(TABLET_ID)
    cluster.start_all().run_until(cluster.is_healed, 70)
    for node_id in (4, 5):
        cluster.replace_disk(node_id)
    restart_nodes(cluster, [1])
    wait_for_acknowledgement(cluster, writer)


@pytest.mark.parametrize("seed", range(3))
def test_slow_copy_after_a_double_loss_deposes_no_leader(seed):
    cluster = start_cluster(replica_count=6, max_base_age=16, seed=seed)
    writers = [Writer(cluster, think_s=0.1, padding_bytes=1000) for _ in range(10)]
    cluster.run_until(lambda: len(cluster.merges) > 300, 100)
    cluster.delay_s = (0.8, 1.2)
    for follower in cluster.list_followers():
        cluster.replace_disk(follower)
    cluster.run_for(5)
    start_s = cluster.now
    cluster.run_until(lambda: any(w.acknowledged_s[-1] > start_s for w in writers), 40)
    cluster.run_until(cluster.is_healthy, 400)
    assert cluster.sum_counter("elections") == 1


def limit_append_rate(cluster, bytes_per_s):
    """Each replica's appends share one queue, as on a congested radio."""
    idle_s = Counter()

    def enqueue_append(source, destination, message):
        if isinstance(message, Append):
            air_time_s = len(encode_message(message)) / bytes_per_s
            idle_s[source] = max(idle_s[source], cluster.now) + air_time_s
            delay_s = idle_s[source] - cluster.now
            cluster.schedule(delay_s, cluster._deliver, source, destination, message)
        return not isinstance(message, Append)

    cluster.filter_message = enqueue_append


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("bytes_per_s", "timeout_s"), [(1500, 25), (600, 60)])
def test_copies_through_one_congested_radio_depose_no_leader(seed, bytes_per_s, timeout_s):
    cluster = start_cluster(replica_count=6, max_base_age=16, seed=seed)
    writers = [Writer(cluster, padding_bytes=1000) for _ in range(3)]
    cluster.run_until(lambda: len(cluster.merges) > 60, 100)
    limit_append_rate(cluster, bytes_per_s)
    for follower in cluster.list_followers():
        cluster.replace_disk(follower)
    cluster.run_for(5)
    start_s = cluster.now
    cluster.run_until(lambda: any(w.acknowledged_s[-1] > start_s for w in writers), timeout_s)
    cluster.run_until(cluster.is_healthy, 400)
    assert cluster.sum_counter("elections") == 1


def test_congested_radio_exposes_a_leader_that_times_out_its_copies(monkeypatch):
    time_out_slow_copy(monkeypatch)
    with pytest.raises(AssertionError, match=r"not reached within 220 s|elections"):
        test_copies_through_one_congested_radio_depose_no_leader(0, 600, 220)


@pytest.mark.parametrize("seed", range(3))
def test_overload_causes_no_election_and_no_replacement(seed):
    cluster, _ = start_writing(9, seed=seed)
    for delay_s in (0.5, 2, 4, 7):
        cluster.delay_s = (delay_s / 2, delay_s)
        cluster.run_for(60)
    assert (cluster.sum_counter("elections"), cluster.sum_counter("member_changes")) == (1, 0)
