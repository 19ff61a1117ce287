"""Stalls and unbounded growth of large missions, each at the smallest size that shows it."""

import pytest

from testbed.missions.incidents import simulate_incident
from tilemesh.nodes.replica.feed_schedule import FeedQueue
from tilemesh.scenario.schema import SwarmSection


def list_events(directory, event):
    records = (r for name in directory.list_clients() for r in directory.read_history(name))
    return [record for record in records if record["event"] == event]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a further tablet archives nothing while the map grows",
)
def test_deltas_are_acknowledged_while_the_map_grows_beside_two_tablets(tmp_path):
    overrides = (
        "building.width_m=48",
        "building.depth_m=48",
        "swarm.hotspot_drones=0",
        "swarm.radio_time_s=1800",
        "merge.send_redundant=false",
        "duration_s=100",
    )
    directory = simulate_incident(tmp_path, *overrides, tablets=[{}])
    early_ids = {record["delta"] for record in list_events(directory, "submit") if record["t"] < 40}
    if len(early_ids) < 10:
        pytest.fail(f"only {len(early_ids)} deltas were submitted")
    acknowledged_ids = {record["delta"] for record in list_events(directory, "ack")}
    assert len(early_ids & acknowledged_ids) >= 0.9 * len(early_ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="telemetry is never pruned")
def test_telemetry_of_72_hours_fits_the_flash(tmp_path):
    directory = simulate_incident(tmp_path, "duration_s=20")
    size_bytes = directory.get_telemetry_path("replica-001").stat().st_size
    assert size_bytes / 20 * 72 * 3600 < directory.read_plan().flash_bytes


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each tablet's queue has 4 bytes for every tile"
)
def test_feed_queues_of_a_large_box_and_eight_tablets_leave_half_of_the_memory():
    tiles = range(63 * 63 * 14)
    queue_bytes = sum(FeedQueue(tiles, has_history=False).nbytes for _ in range(8))
    assert queue_bytes < SwarmSection().memory_bytes / 2
