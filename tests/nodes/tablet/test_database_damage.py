"""The tablet fetches again whatever its database loses to damage."""

import sqlite3
from contextlib import closing

import pytest

from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.archive import MapArchive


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
