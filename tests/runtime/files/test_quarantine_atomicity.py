"""A crash during a quarantine leaves the whole database or none of it."""

from contextlib import closing
from pathlib import Path
from shutil import copytree

from tilemesh.runtime.disk import SqliteDisk, connect_read_only


def test_each_step_of_a_quarantine_is_durable_and_never_shows_an_earlier_state(
    tmp_path, monkeypatch
):
    (tmp_path / "node").mkdir()
    disk = SqliteDisk(tmp_path / "node" / "disk", None, use_fsync=True)
    disk.database.executescript("CREATE TABLE votes (term); PRAGMA wal_checkpoint(TRUNCATE)")
    disk.database.execute("INSERT INTO votes VALUES (7)")
    disk.sync()
    steps, rename = [], Path.rename

    def rename_and_copy(source, destination):
        rename(source, destination)
        steps.append(copytree(tmp_path / "node", tmp_path / f"crash-{len(steps)}"))

    monkeypatch.setattr(Path, "rename", rename_and_copy)
    monkeypatch.setattr("tilemesh.runtime.disk.sync_path", steps.append)
    # An open reader keeps the WAL from being checkpointed when the disk closes.
    with closing(connect_read_only(tmp_path / "node" / "disk")) as reader, closing(disk):
        assert reader.execute("SELECT term FROM votes").fetchall() == [(7,)]
        disk.quarantine()
    assert steps[1::2] == [tmp_path / "node"] * 3
    for directory in steps[::2]:
        with closing(SqliteDisk(directory / "disk", None, use_fsync=False)) as restarted:
            assert restarted.database.execute("SELECT * FROM sqlite_schema").fetchall() == []
