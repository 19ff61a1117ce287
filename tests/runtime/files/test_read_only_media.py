"""A database in a write-protected directory is read whole."""

import os
import shutil
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from tilemesh.runtime.disk import SqliteDisk, connect_read_only
from tilemesh.runtime.processes.process_tools import fork_process

UNPRIVILEGED_USER_ID = 65534


@pytest.mark.parametrize("suffixes", [[""], ["", "-wal"], ["", "-wal", "-shm"]])
def test_write_protected_database_is_read(tmp_path, suffixes):
    def read_rows():
        if os.getuid() == 0:  # File modes do not bind root.
            os.setuid(UNPRIVILEGED_USER_ID)
        database = connect_read_only(Path(directory, "node.sqlite"))
        assert database.execute("SELECT * FROM rows").fetchall() == [(7,)]

    path = tmp_path / "node.sqlite"
    with tempfile.TemporaryDirectory() as directory, closing(SqliteDisk(path, None, False)) as disk:
        disk.database.execute("CREATE TABLE rows AS SELECT 7")
        disk.sync()
        if "-wal" not in suffixes:
            disk.close()
        for suffix in suffixes:
            Path(shutil.copy(f"{path}{suffix}", directory)).chmod(0o444)
        Path(directory).chmod(0o555)
        assert os.waitpid(fork_process(read_rows), 0)[1] == 0
