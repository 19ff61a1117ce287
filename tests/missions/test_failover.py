"""The loss of one replica under load costs no delta, and at most 10 s of its shards' writes."""

import pytest

from testbed.missions.failover import WriteTap, measure_failover
from testbed.missions.flights import build_small_world


@pytest.mark.parametrize(
    ("kind", "replica_id"), [("crash", 1), ("destroy", 2), ("crash", 3), ("destroy", 4)]
)
def test_shards_recover_from_the_loss_of_a_replica(tmp_path, kind, replica_id):
    world = build_small_world(f'faults=[{{at_s=30, kind="{kind}", duration_s=20}}]')
    result = measure_failover(world, tmp_path, replica_id)
    assert result.list_failures() == []
    assert bool(result.repairs_s) == (kind == "destroy")


@pytest.mark.parametrize("at_s", [3, 30], ids=["in_flight", "landed"])
def test_shards_recover_from_the_loss_of_two_replicas(tmp_path, at_s):
    world = build_small_world(f'faults=[{{at_s={at_s}, kind="destroy"}}]', "swarm.replicas=5")
    assert measure_failover(world, tmp_path, 1, 3).list_failures() == []


@pytest.mark.parametrize(
    ("request_times", "acks", "expected_s"),
    [
        ([29, 33], [(42, 2)], 12),
        ([29, 33], [(30.5, 1), (42, 2)], 9),
        ([29, 33], [(29.5, 1)], float("inf")),
        ([29], [(29.5, 1)], None),
    ],
    ids=["pending_at_fault", "ack_of_the_lost_replica", "never_resumed", "no_writer"],
)
def test_outage_starts_at_the_first_unanswered_request(request_times, acks, expected_s):
    tap = WriteTap(tile_shards=[0])
    tap.requests[0] = [(t, "writer") for t in request_times]
    tap.acks[0] = [(t, "writer", source_id) for t, source_id in acks]
    assert tap.measure_outage(0, replica_ids=[1], fault_s=30) == expected_s
