"""Voters that were dropped during an outage count again when they return."""

import itertools

import pytest

from testbed.replication.clients import Client
from testbed.replication.cluster import start_cluster
from testbed.replication.fakes import FakeMesh
from testbed.replication.recoveries import recover_stalled_shard
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.raft.failure_detector import FailureDetector, Suspicion
from tilemesh.replication.raft.messages import Incarnation
from tilemesh.replication.raft.quorum import is_quorum_of, tolerates_two_old_disks

REPAIR_S = 40


def start_written_cluster(replica_count, seed=1):
    cluster = start_cluster(replica_count, has_tablet=True, seed=seed)
    Client(cluster).write_versions(2)
    return cluster


def start_outage(cluster, kind, node_ids):
    for node_id in node_ids:
        {"crash": cluster.crash_replica, "partition": cluster.isolate_replica}[kind](node_id)
    cluster.run_for(REPAIR_S)


def restart_nodes(cluster, node_ids):
    for node_id in node_ids:
        cluster.crash_replica(node_id)
        cluster.start_replica(node_id)


def end_outages(cluster, destroyed_ids):
    cluster.run_for(REPAIR_S)
    cluster.cut_links.clear()
    for node_id in cluster.nodes.keys() - set(destroyed_ids):
        if not cluster.nodes[node_id].service:
            cluster.start_replica(node_id)


def assert_writes_resume(cluster, destroyed_ids):
    end_outages(cluster, destroyed_ids)
    cluster.run_until(cluster.find_leader, 60)
    assert Client(cluster).write_delta(50, base_version=2).version == 3


@pytest.mark.parametrize("kind", ["crash", "partition"])
@pytest.mark.parametrize("outages", [[[3], [0]], [[0], [3]], [[0, 3]], [[3]]], ids=str)
@pytest.mark.parametrize("destroyed_id", [1, 2])
def test_three_replicas_survive_one_loss_during_outages(kind, outages, destroyed_id):
    cluster = start_written_cluster(3)
    for node_ids in outages:
        start_outage(cluster, kind, node_ids)
    cluster.replace_disk(destroyed_id)
    assert_writes_resume(cluster, [destroyed_id])


@pytest.mark.parametrize("kind", ["crash", "partition"])
@pytest.mark.parametrize("restarted_ids", [[2], [3]], ids=str)
def test_loss_and_later_restart_during_an_outage_of_the_tablet(kind, restarted_ids):
    cluster = start_written_cluster(3)
    start_outage(cluster, kind, [TABLET_ID])
    cluster.replace_disk(1)
    cluster.run_for(REPAIR_S)
    restart_nodes(cluster, restarted_ids)
    assert_writes_resume(cluster, [1])


@pytest.mark.parametrize("kind", ["crash", "partition"])
def test_power_cut_on_two_copies_needs_the_operator_if_the_third_is_destroyed(kind):
    """With two old disks, the third replica would be the only one with the later deltas."""
    cluster = start_written_cluster(3)
    start_outage(cluster, kind, [TABLET_ID])
    cluster.replace_disk(1)
    cluster.run_for(REPAIR_S)
    restart_nodes(cluster, [2, 3])
    end_outages(cluster, [1])
    recover_stalled_shard(cluster, [1], 2)


def test_power_cut_on_two_copies_ends_with_the_outage_of_the_third():
    cluster = start_written_cluster(3)
    start_outage(cluster, "crash", [1])
    restart_nodes(cluster, [2, 3])
    assert_writes_resume(cluster, [])


@pytest.mark.parametrize("replica_count", [4, 5, 7])
def test_three_members_survive_a_power_cut_long_after_the_loss_of_all_others(replica_count):
    cluster = start_written_cluster(replica_count)
    destroyed_ids = range(4, replica_count + 1)
    for node_id in destroyed_ids:
        cluster.replace_disk(node_id)
        cluster.run_for(REPAIR_S)
    cluster.run_for(100)
    restart_nodes(cluster, [TABLET_ID, 1, 2, 3])
    assert_writes_resume(cluster, destroyed_ids)


def test_reserve_that_is_no_longer_suspected_stays_one_until_it_replies(monkeypatch):
    """The route to a dead replica can outlast its removal, and end the suspicion."""

    def list_voter_ids():
        return [voter.node_id for voter in cluster.get_group(1).log.configuration.voters]

    cluster = start_written_cluster(3)
    cluster.crash_replica(3)
    with monkeypatch.context() as patch:
        patch.setattr(FakeMesh, "estimate_cost", lambda *_: 1.0)
        suspicions = {3: Suspicion.GONE}
        patch.setattr(FailureDetector, "is_unresponsive", lambda *_, **options: False)
        patch.setattr(
            FailureDetector,
            "get_suspicion",
            lambda _, now, replica, **options: suspicions.get(replica, Suspicion.NONE),
        )
        cluster.run_until(lambda: 3 not in list_voter_ids(), REPAIR_S)
        suspicions.clear()
        cluster.run_for(10)
        assert 3 not in list_voter_ids()
    cluster.start_all().run_until(cluster.is_healthy, 60)


def test_destroyed_tablet_and_power_cut_during_an_outage_of_a_replica():
    cluster = start_written_cluster(3)
    start_outage(cluster, "partition", [3])
    cluster.replace_disk(TABLET_ID)
    restart_nodes(cluster, cluster.replicas)
    assert_writes_resume(cluster, [TABLET_ID])


@pytest.mark.parametrize("kind", ["crash", "partition"])
@pytest.mark.parametrize("destroyed_ids", [[1, 2], [2, 3], [1, 4]], ids=str)
def test_five_replicas_survive_two_losses_during_two_outages(kind, destroyed_ids):
    cluster = start_written_cluster(5)
    start_outage(cluster, kind, [TABLET_ID, 5])
    for node_id in destroyed_ids:
        cluster.replace_disk(node_id)
    assert_writes_resume(cluster, destroyed_ids)


@pytest.mark.parametrize(("destroyed_ids", "silent_id"), [([5, 4, 3], 0), ([5, 4, 0], 3)])
@pytest.mark.parametrize("restarted_ids", [[1], [1, 2]], ids=str)
def test_only_two_restarts_make_an_outage_after_earlier_losses_permanent(
    destroyed_ids, silent_id, restarted_ids
):
    cluster = start_written_cluster(5)
    for node_id in destroyed_ids:
        cluster.replace_disk(node_id)
        cluster.run_for(REPAIR_S)
    start_outage(cluster, "partition", [silent_id])
    restart_nodes(cluster, restarted_ids)
    if len(restarted_ids) == 1:
        assert_writes_resume(cluster, destroyed_ids)
    else:
        end_outages(cluster, destroyed_ids)
        recover_stalled_shard(cluster, destroyed_ids, 2)


def test_wiped_reserve_and_power_cut_long_after_the_tablets_destruction():
    cluster = start_written_cluster(3)
    for node_id in (TABLET_ID, 3):
        cluster.replace_disk(node_id)
        cluster.run_for(REPAIR_S)
    restart_nodes(cluster, [1, 2])
    assert_writes_resume(cluster, [TABLET_ID])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="both reserves are gone, and may have decided with the restarted voter",
)
def test_restart_long_after_the_destruction_of_a_replica_and_the_tablet():
    cluster = start_written_cluster(3)
    for node_id in (3, TABLET_ID):
        cluster.replace_disk(node_id)
        cluster.run_for(REPAIR_S)
    restart_nodes(cluster, [1])
    assert_writes_resume(cluster, [3, TABLET_ID])


@pytest.mark.parametrize("wiped_id", [1, 2, 3])
def test_wipe_beside_a_destroyed_tablet(wiped_id):
    cluster = start_written_cluster(3)
    cluster.replace_disk(TABLET_ID)
    cluster.replace_disk(wiped_id)
    assert_writes_resume(cluster, [TABLET_ID])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the lost and the restarted voter are two of three, and may have decided alone",
)
def test_loss_and_restart_within_one_repair_during_an_outage_of_the_tablet():
    cluster = start_written_cluster(3)
    start_outage(cluster, "partition", [TABLET_ID])
    cluster.replace_disk(1)
    restart_nodes(cluster, [2])
    assert_writes_resume(cluster, [1])


@pytest.mark.parametrize(
    ("voter_count", "reserve_count"), [(v, r) for v in range(2, 7) for r in range(7 - v)]
)
def test_every_quorum_has_a_node_that_remembers_any_earlier_one(voter_count, reserve_count):
    named = [Incarnation(node_id, 0, 0) for node_id in range(voter_count + reserve_count)]
    fields = {"unchanged": (0, 0), "restarted": (0, 1), "wiped": (1, 1)}
    earlier_sets, remembering_sets = set(), set()
    for states in itertools.product([*fields, None], repeat=len(named)):
        responders = {n: Incarnation(n, *fields[state]) for n, state in enumerate(states) if state}
        if is_quorum_of(named[:voter_count], responders, named[voter_count:]):
            earlier_sets.add(frozenset(responders))
            intact_ids = frozenset(n for n in responders if states[n] != "wiped")
            old_ids = [n for n in responders if states[n] == "restarted" and "wiped" not in states]
            remembering_sets |= {intact_ids, *(intact_ids - {old_id} for old_id in old_ids)}
    assert earlier_sets
    assert all(a & b for a, b in itertools.product(earlier_sets, remembering_sets))


@pytest.mark.parametrize(
    ("voter_count", "reserve_count"), [(v, r) for v in range(2, 7) for r in range(7 - v)]
)
def test_every_quorum_remembers_any_earlier_one_with_two_old_or_empty_disks(
    voter_count, reserve_count
):
    named = [Incarnation(node_id, 0, 1) for node_id in range(voter_count + reserve_count)]
    voters, reserves = named[:voter_count], named[voter_count:]
    fields = {"unchanged": (0, 1), "restarted": (0, 2), "wiped": (1, 2)}
    earlier_sets, remembering_sets = set(), set()
    for states in itertools.product([*fields, None], repeat=len(named)):
        responders = {n: Incarnation(n, *fields[state]) for n, state in enumerate(states) if state}
        if is_quorum_of(voters, responders, reserves):
            earlier_sets.add(frozenset(responders))
            if tolerates_two_old_disks(voters, responders, reserves, range(len(named))):
                intact_ids = frozenset(n for n in responders if states[n] != "wiped")
                restarted_ids = [n for n in responders if states[n] == "restarted"]
                old_count = min(len(restarted_ids), max(0, 2 - states.count("wiped")))
                old_id_sets = itertools.combinations(restarted_ids, old_count)
                remembering_sets.update(intact_ids.difference(ids) for ids in old_id_sets)
    assert remembering_sets
    assert all(a & b for a, b in itertools.product(earlier_sets, remembering_sets))
