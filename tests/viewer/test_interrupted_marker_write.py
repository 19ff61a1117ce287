"""The marker file of a tablet that was killed in a transaction."""

import shutil
import sqlite3
from contextlib import closing

from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore


def test_reader_of_a_hot_journal_changes_no_file(tmp_path):
    (source := tmp_path / "source").mkdir()
    AnnotationStore(source).add_marker(1, 0, (1, 1, 0), "victim", "Saved")
    with closing(sqlite3.connect(source / DATABASE_NAME)) as database:
        database.execute("PRAGMA cache_size = 1")  # Uncommitted pages then reach the file.
        database.execute("DELETE FROM marker_records")
        database.execute("CREATE TABLE padding AS SELECT zeroblob(200000)")
        killed = shutil.copytree(source, tmp_path / "killed")
    expected_files = {path: path.read_bytes() for path in killed.iterdir()}
    assert expected_files[killed / f"{DATABASE_NAME}-journal"][0]
    store = AnnotationStore(killed)
    assert [marker.text for marker in store.read_markers()] == ["Saved"]
    assert {path: path.read_bytes() for path in killed.iterdir()} == expected_files
    store.add_marker(2, 0, (2, 1, 0), "victim", "Later")
    assert [marker.text for marker in store.read_markers()] == ["Saved", "Later"]
