"""No write is confirmed into a file that has lost its name."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from tilemesh.runtime.disk import SqliteDisk

FAULTS = {
    "database": lambda path: path.unlink(),
    "wal": lambda path: path.with_name("disk-wal").unlink(),
    "directory": lambda path: shutil.rmtree(path.parent),
    "replaced": lambda path: shutil.copy(path, path.with_name("old")).replace(path),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_deleted_file_fails_the_sync_and_is_restored(tmp_path, fault):
    path = tmp_path / "node" / "disk"
    path.parent.mkdir()
    with closing(SqliteDisk(path, None, use_fsync=False)) as disk:
        disk.database.execute("CREATE TABLE log AS SELECT 1")
        disk.sync()
        FAULTS[fault](path)
        with pytest.raises(sqlite3.OperationalError, match="deleted or replaced"):
            disk.sync()
        disk.database.execute("INSERT INTO log VALUES (2)")
        disk.sync()
        shutil.copytree(path.parent, tmp_path / "crashed")
    with closing(SqliteDisk(tmp_path / "crashed" / "disk", None, use_fsync=False)) as disk:
        assert disk.database.execute("SELECT * FROM log").fetchall() == [(1,), (2,)]
