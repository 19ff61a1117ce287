"""Stalls and unbounded growth of large missions, each at the smallest size that shows it."""

import pytest

from testbed.missions.incidents import simulate_incident
from tilemesh.nodes.replica.feed_schedule import FeedQueue
from tilemesh.scenario.schema import SwarmSection


def list_events(directory, event):
    records = (r for name in directory.list_clients() for r in directory.read_history(name))
    return [record for record in records if record["event"] == event]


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
