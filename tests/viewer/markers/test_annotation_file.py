"""The markers' file names its mission, and only its proven damage sets it aside."""

import random
import shutil
import sqlite3
from contextlib import closing

import msgspec
import pytest

from tilemesh.replication.storage.owner import ForeignDataError, Owner, write_owner
from tilemesh.replication.storage.records import RecordTable
from tilemesh.runtime.node_files import ANNOTATIONS_FORMAT
from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore, DeletedMarkerError
from tilemesh.viewer.markers import derive_key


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
        assert added.number > markers[-1].number
        if after.is_damaged:
            damage_count += 1
            assert path.with_suffix(".sqlite.damaged").read_bytes() == damaged
    assert damage_count >= 10


def test_one_corrupt_marker_costs_no_other(tmp_path):
    store, path = fill_store(tmp_path)
    path.write_bytes(path.read_bytes().replace(b"victim 7 ", b"victim 8 "))
    assert [marker.number for marker in store.read_markers()] == [*range(1, 8), *range(9, 21)]


def test_locked_file_is_not_set_aside(tmp_path):
    store, path = fill_store(tmp_path)
    with closing(sqlite3.connect(path)) as other:
        other.execute("BEGIN EXCLUSIVE")
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            store.delete_marker(1)
    assert sorted(tmp_path.iterdir()) == [path, path.with_name(f"{path.name}-journal")]
    assert len(store.read_markers()) == 20


def test_reader_of_a_hot_journal_changes_no_file(tmp_path):
    (source := tmp_path / "source").mkdir()
    AnnotationStore(source).add_marker(1, 0, (1, 1, 0), "victim", "Saved")
    with closing(sqlite3.connect(source / DATABASE_NAME)) as database:
        database.execute("PRAGMA cache_size = 1")  # Uncommitted pages then reach the file.
        database.execute("DELETE FROM writes")
        database.execute("CREATE TABLE padding AS SELECT zeroblob(200000)")
        killed = shutil.copytree(source, tmp_path / "killed")
    expected_files = {path: path.read_bytes() for path in killed.iterdir()}
    assert expected_files[killed / f"{DATABASE_NAME}-journal"][0]
    store = AnnotationStore(killed)
    assert [marker.text for marker in store.read_markers()] == ["Saved"]
    assert {path: path.read_bytes() for path in killed.iterdir()} == expected_files
    store.add_marker(2, 0, (2, 1, 0), "victim", "Later")
    assert [marker.text for marker in store.read_markers()] == ["Saved", "Later"]


def write_version_4(path):
    """A new marker, an edited one with a second id, and a deleted one."""
    records, settings = (
        RecordTable("marker_records", "slot", "key", tuple),
        RecordTable("settings", "id", "slot", dict),
    )
    keys = [derive_key(name)[1:] for name in ("new", "edited", "deleted")]
    values = [
        (0, (17001, 170.5, 0, (1, 1, 0), "victim", "new one", 17001)),
        (3, (2, 30.0, 1, (2, 2, 3), "hazard", "edited", 3, [(77, 0), (5, 3)])),
        (2, (3, [(88, 0), (5, 2)])),
    ]
    region = {"floor": 1, "minimum": (1, 1), "maximum": (7, 3), "tiles": [20, 21], "write_id": "a"}
    fields = {
        "priority_region": region,
        "recovery_ids": [9],
        "min_id": 17001,
        "min_revision": 17000,
    }
    with closing(sqlite3.connect(path)) as database, database:
        for table in records, settings:
            table.create(database)
        ANNOTATIONS_FORMAT._replace(version=4).write_version(database)
        write_owner(database, Owner("mission", "tablet"))
        settings.write(database, 0, 0, fields | {"id_aliases": {2: keys[1], 900: keys[1]}})
        for key, (version, value) in zip(keys, values, strict=True):
            records.write(database, 0, key, (key, version, msgspec.msgpack.encode(value)))


def test_format_version_4_is_read_and_then_migrated(tmp_path):
    write_version_4(tmp_path / DATABASE_NAME)
    store = AnnotationStore(tmp_path, "mission")
    expected = [(2, 3, "edited"), (17001, 17001, "new one")]
    assert [(m.id, m.revision, m.text) for m in store.read_markers()] == expected
    assert store.add_marker(200, 0, (1, 1, 0), "victim", "again", "new").id == 17001
    added = store.add_marker(200, 0, (1, 1, 0), "note", "next")
    assert added.number == 100_001  # The first of sortie 0's numbers above 17,001.
    assert store.update_marker(900, 3, text="edited twice")
    with pytest.raises(DeletedMarkerError):
        store.add_marker(200, 0, (1, 1, 0), "victim", "again", "deleted")
    markers, _, is_damaged, _ = store.read_marker_list()
    assert [(m.id, m.revision) for m in markers] == [(2, 4), (17001, 17001), (added.id, 1)]
    assert (store.read_priority_region().tiles, store.read_recovery_ids()) == ([20, 21], [9])
    assert not is_damaged


def test_damaged_format_version_4_loses_only_the_corrupt_marker(tmp_path):
    write_version_4(path := tmp_path / DATABASE_NAME)
    path.write_bytes(path.read_bytes().replace(b"new one", b"new two"))
    markers, _, is_damaged, _ = AnnotationStore(tmp_path, "mission").read_marker_list()
    assert ([marker.text for marker in markers], is_damaged) == (["edited"], True)
