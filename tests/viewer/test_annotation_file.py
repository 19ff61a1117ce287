"""The markers' file names its mission, and only its proven damage sets it aside."""

import random
import sqlite3
from contextlib import closing

import pytest

from tilemesh.replication.storage.owner import ForeignDataError
from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore


def fill_store(directory):
    store = AnnotationStore(directory, "mission")
    for index in range(20):
        store.add_marker(index, 0, (index, 2, 0), "victim", f"victim {index} " * 30)
    return store, directory / DATABASE_NAME


def test_markers_of_another_mission_are_refused_and_untouched(tmp_path):
    _, path = fill_store(tmp_path)
    data, store = path.read_bytes(), AnnotationStore(tmp_path, "other")
    for request in (store.read_markers, lambda: store.delete_marker(1)):
        with pytest.raises(ForeignDataError, match="move it elsewhere"):
            request()
    assert path.read_bytes() == data


def test_flipped_bit_changes_no_marker_and_hides_none_silently(tmp_path):
    store, path = fill_store(tmp_path)
    data, markers, generator = path.read_bytes(), store.read_markers(), random.Random(1)
    page_headers = [page + generator.randrange(12) for page in range(0, len(data), 4096)]
    damage_count = 0
    for offset in (*page_headers, *range(0, 112, 3), *generator.sample(range(len(data)), 40)):
        for old_path in tmp_path.iterdir():
            old_path.unlink()
        damaged = bytearray(data)
        damaged[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(damaged)
        before = store.read_marker_list()
        assert set(before.markers) <= set(markers)
        assert before.is_damaged or before.markers == markers
        assert path.read_bytes() == damaged

        added = store.add_marker(30, 0, (1, 1, 0), "hazard", "new")
        after = store.read_marker_list()
        assert (after.markers, after.is_damaged) == ([*before.markers, added], before.is_damaged)
        assert added.id > markers[-1].id
        if after.is_damaged:
            damage_count += 1
            assert path.with_suffix(".sqlite.damaged").read_bytes() == damaged
    assert damage_count >= 10


def test_one_corrupt_marker_costs_no_other(tmp_path):
    store, path = fill_store(tmp_path)
    path.write_bytes(path.read_bytes().replace(b"victim 7 ", b"victim 8 "))
    assert [marker.id for marker in store.read_markers()] == [*range(1, 8), *range(9, 21)]


def test_locked_file_is_not_set_aside(tmp_path):
    store, path = fill_store(tmp_path)
    with closing(sqlite3.connect(path)) as other:
        other.execute("BEGIN EXCLUSIVE")
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            store.delete_marker(1)
    assert sorted(tmp_path.iterdir()) == [path, path.with_name(f"{path.name}-journal")]
    assert len(store.read_markers()) == 20
