"""The tablet fetches again whatever its database loses to damage."""

import sqlite3
from contextlib import closing

import pytest

from tilemesh.nodes.tablet.store import MapLayout, TabletStore
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.archive import MapArchive

LAYOUT = MapLayout(TileGrid((0, 0, 0), (3, 1, 1)), (0,), (1, 1, 1), (0, 0, 0), 0)


def find_view_byte(database, content):
    (data,) = database.execute("SELECT data FROM views ORDER BY sequence DESC").fetchone()
    return content.rindex(data) + len(data) // 2


def find_root_page(database, content):
    query = "SELECT rootpage FROM sqlite_schema WHERE name = 'views'"
    return (database.execute(query).fetchone()[0] - 1) * 4096


def find_format_version(database, content):
    return 63


def flip_bit(path, find_offset):
    with closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        content = bytearray(path.read_bytes())
        content[find_offset(database, content)] ^= 0x40
    path.write_bytes(content)


@pytest.fixture
def swarm(start_swarm):
    swarm = start_swarm()
    swarm.wait_until(lambda: len(swarm.read_tablet_views()) > 5)
    swarm.run_for(2)
    return swarm


@pytest.mark.parametrize("find_offset", [find_view_byte, find_root_page, find_format_version])
def test_restarted_tablet_heals_a_flipped_bit(swarm, find_offset):
    tile_count = len(swarm.read_tablet_map())
    swarm.simulator.kill_node(TABLET_ID)
    flip_bit(swarm.mission.get_database_path(TABLET_ID), find_offset)
    swarm.simulator.start_node(TABLET_ID)
    assert len(swarm.read_tablet_map()) < tile_count
    swarm.drain()
    for view in swarm.read_tablet_views():
        swarm.model.decode_view(view.data, view.quality)


def test_running_tablet_replaces_a_damaged_database_and_its_reader_follows(swarm):
    path = swarm.mission.get_database_path(TABLET_ID)
    with closing(MapArchive(path.parent)) as archive:
        assert archive.read_snapshot().views
        swarm.get_node(TABLET_ID)._store.sync()
        flip_bit(path, find_root_page)
        swarm.drain()
        views = archive.read_snapshot().views.values()
    assert swarm.get_node(TABLET_ID).get_status()["database_rebuilds"] == 1
    assert {v.tile: (v.version, v.digest, v.quality) for v in views} == swarm.read_tablet_map()


@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize(("sequence", "bit"), [(10, 6), (10, 4), (5, 6), (5, 1), (5, 0), (10, 1)])
def test_flipped_row_id_hides_no_view_from_a_reader(tmp_path, sequence, bit, is_rewritten):
    def append_views(sequences):
        with closing(sqlite3.connect(path)) as database:
            (store := TabletStore(database)).initialize(LAYOUT)
            for n in sequences:
                store.append_view(n, n % 3, n, 0, Quality.GEOMETRY, b"view %d;" % n, n)
            database.commit()

    def flip_row_id():
        content = bytearray(path.read_bytes())
        page = content.index(b"view 1;") // 4096 * 4096
        pointer = page + 8 + 2 * (sequence - 1)
        content[page + int.from_bytes(content[pointer : pointer + 2]) + 1] ^= 1 << bit
        content[27] += 1  # The change counter, so that a reader drops its cache.
        path.write_bytes(content)

    path = tmp_path / "node.sqlite"
    append_views(range(1, 3))
    archive = MapArchive(tmp_path)
    append_views(range(3, 11))
    flip_row_id()
    archive.read_snapshot()
    if is_rewritten:  # The tablet's cache still has the intact page.
        flip_row_id()
        append_views(range(11, 14))
    archive.read_snapshot()
    expected = range(1, 14 if is_rewritten else 11)
    assert [(view.sequence, view.version) for view in archive.list_views(0)] == [
        (n, n) for n in expected
    ]
