"""Known issues on slow and lossy links, each as the behaviour that is expected instead."""

import pytest

from tests.replication.clients import Writer
from tests.replication.cluster import start_cluster
from tests.replication.test_stalls import start_writing, wait_for_acknowledgement


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a route outlives a crashed leader")
def test_writes_resume_within_10_s_of_a_distant_leaders_crash():
    cluster = start_cluster(6)
    writer, leader = Writer(cluster), cluster.find_leader()
    cluster.distant_ids.add(leader)
    cluster.run_for(40)
    cluster.crash_replica(leader)
    wait_for_acknowledgement(cluster, writer, timeout_s=10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a burst of loss looks like a crash")
def test_burst_of_loss_on_one_link_replaces_no_member():
    cluster, _ = start_writing(6)
    leader, follower = cluster.find_leader(), cluster.list_followers()[0]
    cluster.cut_links = {(follower, leader)}
    cluster.run_for(12)
    cluster.cut_links = set()
    cluster.run_for(20)
    assert cluster.sum_counter("replacements") == 0
