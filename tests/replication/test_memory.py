import gc
import tracemalloc

import pytest

from testbed.replication.clients import Client, Writer
from testbed.replication.cluster import start_cluster
from testbed.replication.fakes import FakeState, FakeView
from tilemesh.protocol.messages import Quality, ReadRequest, Release, ViewId
from tilemesh.replication import service


@pytest.mark.fresh_process
def test_accounting_covers_full_queues_and_caches(monkeypatch):
    """The fake states are tiny, so the overhead of each cache entry decides."""
    monkeypatch.setattr(FakeState, "nbytes", 200)
    monkeypatch.setattr(FakeView.__new__, "__defaults__", (260,))
    tracemalloc.start()
    cluster = start_cluster(tile_count=300)
    for _ in range(60):
        Writer(cluster, think_s=0.1)
    cluster.run_for(8)
    leader = cluster.find_leader()
    for client in [Client(cluster) for _ in range(200)]:
        for tile in cluster.placement.get_tiles(0)[:3]:
            request = ReadRequest(1000 + tile, tile, Quality.FULL, 0, 1, None, 5)
            cluster.send_message(client.node_id, leader, request)
    cluster.run_for(1)
    accounted_bytes = cluster.replicas[leader].service.get_memory_bytes()
    gc.collect()
    traced_bytes = tracemalloc.get_traced_memory()[0]
    cluster.replicas[leader].service = None
    gc.collect()
    freed_bytes = traced_bytes - tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert 200_000 < freed_bytes <= accounted_bytes - service._FIXED_BYTES
    assert accounted_bytes < 900_000


@pytest.mark.fresh_process
def test_accounting_covers_the_requests_of_issued_grants():
    cluster = start_cluster()
    leader, client = cluster.find_leader(), Client(cluster)
    shard = cluster.replicas[leader].service._shards[0]
    held = ViewId(1000, 2**31, Quality.GEOMETRY)
    tracemalloc.start()
    for request_id in range(2**30, 2**30 + 60):
        request = ReadRequest(request_id, 0, Quality.GEOMETRY, 0, 0, held, 5)
        client.send_request(leader, request, 0.25)
        client.send_request(leader, Release(0), 0.25)
    accounted_bytes = shard._writes.nbytes
    gc.collect()
    traced_bytes = tracemalloc.get_traced_memory()[0]
    shard._writes = None
    gc.collect()
    freed_bytes = traced_bytes - tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert 15_000 < freed_bytes <= accounted_bytes
