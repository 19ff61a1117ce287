"""A checkpoint's file, and the flash that it takes."""

import sqlite3
from collections import defaultdict
from contextlib import closing

import pytest
from msgspec.structs import replace

from testbed.replication.fakes import FakeFile, create_plan
from tilemesh.replication.checkpoint.records import Origin, Prefix, TileCheckpoint
from tilemesh.replication.checkpoint.selection import select_checkpoint
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.storage.store import measure_free_bytes
from tilemesh.runtime.disk import SqliteDisk

TILES = [TileCheckpoint(Origin(tile, 0, 3, 7), bytes([tile]) * 20) for tile in range(3)]


def test_a_damaged_byte_makes_at_most_one_record_missing():
    files = defaultdict(FakeFile)
    checkpoint = CheckpointFile(files.__getitem__, "mission", 1, 4)
    for tile in TILES:
        checkpoint.write_tile(tile)
    data = files["checkpoint-1"].data
    for offset in range(len(data)):
        data[offset] ^= 0x10
        records = [checkpoint.read_tile(tile) for tile in range(4)]
        data[offset] ^= 0x10
        assert records[3] is None
        assert all(record in (None, tile) for record, tile in zip(records, TILES, strict=False))
        assert records.count(None) <= 2


def test_a_record_is_refused_for_another_tile_sortie_or_mission():
    def create_file(mission_id, sortie):
        return CheckpointFile(defaultdict(FakeFile).__getitem__, mission_id, sortie, 4)

    (source := create_file("mission", 1)).write_tile(TILES[0])
    for mission_id, sortie, tile, expected in (
        ("mission", 1, 0, TILES[0]),
        ("mission", 1, 1, None),
        ("mission", 2, 0, None),
        ("other", 1, 0, None),
    ):
        (copy := create_file(mission_id, sortie)).write_record(tile, source.read_record(0))
        assert copy.read_tile(tile) == expected


def test_a_checkpoint_counts_against_the_flash(tmp_path):
    path, flash_bytes = tmp_path / "node.sqlite", 800_000
    with closing(SqliteDisk(path, flash_bytes, use_fsync=False)) as disk:
        free_bytes = measure_free_bytes(disk.database)
        disk.open_file("checkpoint-1").write(0, bytes(400_000))
        assert measure_free_bytes(disk.database) <= free_bytes - 400_000
        assert disk.measure_size() > 400_000
        with pytest.raises(sqlite3.Error, match="no room"):
            disk.open_file("checkpoint-1").write(400_000, bytes(400_000))
    with closing(SqliteDisk(path, flash_bytes, use_fsync=False)) as disk:
        assert measure_free_bytes(disk.database) < flash_bytes - 400_000


@pytest.mark.parametrize(
    ("delta_count", "state_bytes", "fetches"),
    [(1000, 10_000, False), (10_000, 10_000, True), (10_000, 3_000_000, True)],
)
def test_states_are_fetched_whenever_deltas_would_be_late(delta_count, state_bytes, fetches):
    plan, local = replace(create_plan(), radio_time_s=600), [TileCheckpoint(Origin(0))]
    origin = Origin(0, 0, delta_count, 7, (Prefix(0, delta_count, 7),))
    latest = [TileCheckpoint(origin, bytes(state_bytes))]
    assert select_checkpoint(plan, local, latest) is (latest if fetches else local)
