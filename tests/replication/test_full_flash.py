"""A repair copies a log only to replicas that have room for it."""

import pytest

from testbed.replication.clients import Writer
from testbed.replication.cluster import start_cluster


@pytest.mark.parametrize("has_spare", [False, True])
def test_repair_fills_no_replica_that_the_log_does_not_fit(has_spare):
    cluster = start_cluster(replica_count=7, max_base_age=16)
    small_ids = [4, 5, 6] if has_spare else [4, 5, 6, 7]
    writer, log = Writer(cluster), cluster.get_group(1).log
    cluster.run_until(lambda: log.estimate_bytes_after(0) > 20_000, 600)
    for node_id in (4, 5, 6, 7):
        cluster.replace_disk(node_id)
        cluster.start_replica(node_id)
        if node_id in small_ids:
            cluster.replicas[node_id].disk.limit_size(3)
        cluster.run_for(10)
    cluster.replace_disk(3)
    cluster.run_for(120)
    assert [cluster.get_status(n).get("disk_errors", 0) for n in small_ids] == [0] * len(small_ids)
    assert cluster.get_configuration().in_sync == ((1, 2, 7) if has_spare else (1, 2))
    assert writer.acknowledged_s[-1] > cluster.now - 5
