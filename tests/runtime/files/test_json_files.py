import os
import stat

import pytest

from tilemesh.runtime import json_files


@pytest.mark.parametrize("mode", [0o600, 0o664])
def test_replaced_file_keeps_its_mode_under_any_umask(tmp_path, mode):
    (path := tmp_path / "report.json").touch()
    path.chmod(mode)
    previous_umask = os.umask(0o022)
    try:
        json_files.replace_file(path, b"new")
    finally:
        os.umask(previous_umask)
    assert (stat.S_IMODE(path.stat().st_mode), path.read_bytes()) == (mode, b"new")


def test_replacement_syncs_the_content_before_the_rename_and_the_directory_after(
    tmp_path, monkeypatch
):
    (path := tmp_path / "report.json").write_bytes(b"old")
    syncs = []
    monkeypatch.setattr(
        json_files, "sync_path", lambda p: syncs.append((p.is_dir(), path.read_bytes()))
    )
    json_files.replace_file(path, b"new")
    assert syncs == [(False, b"old"), (True, b"new")]
