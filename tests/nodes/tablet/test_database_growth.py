"""Over a long incident, the tablet keeps fewer old statuses, and its checks take no longer."""

from contextlib import closing
from itertools import pairwise

import pytest

from testbed.replication.fakes import create_plan
from tilemesh.nodes.factory import initialize_node_disk
from tilemesh.nodes.tablet import map_writer
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.node import create_map_layout
from tilemesh.nodes.tablet.store import MAX_RECORD_AGE_S, SwarmStatus, TabletStore
from tilemesh.protocol.messages import Quality, ViewId
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.runtime.disk import SqliteDisk

PLAN = create_plan(tile_count=100)


@pytest.fixture
def disk(tmp_path):
    with closing(SqliteDisk(tmp_path / "node.sqlite", None, use_fsync=False)) as disk:
        initialize_node_disk(TABLET_ID, PLAN, disk)
        yield disk


def store_statuses(writer, times_s, size_bytes=0):
    for t in times_s:
        writer.append_status(SwarmStatus(t, [], [], [], tile_times=bytes(size_bytes)))
        writer.sync()


def test_old_statuses_are_thinned_without_a_gap_that_looks_like_an_outage(disk):
    writer = MapWriter(disk, create_map_layout(PLAN))
    store_statuses(writer, range(1000))
    store_statuses(MapWriter(disk, create_map_layout(PLAN)), range(1100, 6000))
    times_s = TabletStore(disk.database).list_status_times(6000)
    assert [(a, b) for a, b in pairwise(times_s) if b - a > MAX_RECORD_AGE_S] == [(999, 1100)]
    assert sum(t < 2000 for t in times_s) < 0.22 * 2000
    assert times_s[-3000:] == list(range(3000, 6000))


def test_check_of_a_large_database_takes_no_longer_as_it_grows(disk, monkeypatch):
    def count_check_steps(t):
        steps = []
        disk.database.set_progress_handler(lambda: steps.append(None), 10)
        writer.append_status(SwarmStatus(t, [], [], []))
        disk.database.set_progress_handler(None, 0)
        return len(steps)

    monkeypatch.setattr(map_writer, "_MAX_WHOLE_CHECK_BYTES", 100_000)
    writer = MapWriter(disk, create_map_layout(PLAN))
    store_statuses(writer, range(400), 1000)
    step_count = max(map(count_check_steps, (420, 440, 460)))
    store_statuses(writer, range(501, 3000), 1000)
    assert 0 < count_check_steps(3100) < 1.5 * step_count


def test_damaged_page_of_a_large_database_is_found_and_repaired(disk, tmp_path, monkeypatch):
    monkeypatch.setattr(map_writer, "_MAX_WHOLE_CHECK_BYTES", 100_000)
    writer = MapWriter(disk, create_map_layout(PLAN))
    writer.append_view(0, 7, ViewId(1, 1, Quality.FULL), b"view")
    store_statuses(writer, range(600), 1000)
    disk.database.execute("COMMIT")
    disk.database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    with (tmp_path / "node.sqlite").open("r+b") as file:
        file.seek(100 * 4096)
        file.write(b"\xff" * 4096)
    store_statuses(writer, range(600, 800))
    assert writer.rebuild_count == 1
    assert [view.tile for view in TabletStore(disk.database).read_views()] == [7]
