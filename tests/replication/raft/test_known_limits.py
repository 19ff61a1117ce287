"""Known issues on slow and lossy links, each as the behaviour that is expected instead."""

import pytest

from testbed.replication.clients import Writer
from testbed.replication.cluster import start_cluster
from testbed.replication.writers import start_writing, wait_for_acknowledgement


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a route outlives a crashed leader")
def test_writes_resume_within_10_s_of_a_distant_leaders_crash():
    cluster = start_cluster(6)
    writer, leader = Writer(cluster), cluster.find_leader()
    cluster.distant_ids.add(leader)
    cluster.run_for(40)
    cluster.crash_replica(leader)
    wait_for_acknowledgement(cluster, writer, timeout_s=10)


def test_burst_of_loss_on_one_link_replaces_no_member():
    cluster, _ = start_writing(6)
    leader, follower = cluster.find_leader(), cluster.list_followers()[0]
    cluster.cut_links = {(follower, leader)}
    cluster.run_for(12)
    cluster.cut_links = set()
    cluster.run_for(20)
    assert cluster.sum_counter("replacements") == 0


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("is_symmetric", [False, True])
def test_member_that_others_hear_is_replaced_only_if_its_link_stays_cut(is_symmetric, seed):
    cluster, writer = start_writing(6, seed=seed)
    leader, follower = cluster.find_leader(), cluster.list_followers()[seed % 2]
    links = {(follower, leader), (leader, follower)} if is_symmetric else {(follower, leader)}
    cluster.run_for(seed / 3)
    cluster.cut_links = links
    cluster.run_for(6 + seed)
    cluster.cut_links = set()
    cluster.run_for(20)
    assert cluster.sum_counter("replacements") == 0
    cluster.cut_links = links
    wait_for_acknowledgement(cluster, writer)
