"""A checkpoint's file, and the flash that it takes."""

import sqlite3
from collections import defaultdict
from contextlib import closing

import pytest

from testbed.replication.fakes import FakeFile
from tilemesh.replication.checkpoint.records import Origin, TileCheckpoint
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


def test_a_record_of_another_state_than_the_manifest_names_is_refused():
    files = defaultdict(FakeFile)
    CheckpointFile(files.__getitem__, "mission", 1, 2).write_tile(TILES[0])
    for origin, expected in (TILES[0].origin, TILES[0]), (Origin(0, 0, 3, 8), None):
        checkpoint = CheckpointFile(files.__getitem__, "mission", 1, 2, [origin, Origin(1)])
        assert checkpoint.read_tile(0) == expected
        assert checkpoint.list_damaged_tiles() == [0] * (expected is None)
