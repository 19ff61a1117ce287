"""A site of the fifth release opens whole: two tablets, two sorties and markers.

It was flown with `plan`, `node`, `sortie` and `node` again. The archive also holds what that
release read from it: the output of `tilemesh replay --json`, and for each tablet each tile's
version and the CRC-32 of its cells.
"""

import json
import re
import signal
import tarfile
import zlib
from pathlib import Path

import httpx
import pytest
from typer.testing import CliRunner

from testbed.cli.commands import start_command
from tilemesh import api
from tilemesh.cli.main import app

MARKERS = [
    (1, "victim", "Two people, one conscious"),
    (41, "hazard", "Fuel leak, 2 m²"),
    (1021, "victim", "One person under the ramp"),
]


@pytest.fixture
def site_directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("incident-fifth-release.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "run"


def invoke_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def test_replay_gives_the_released_digests_and_the_audit_is_clean(site_directory):
    expected = site_directory.with_name("replay.jsonl").read_text()
    assert invoke_command("replay", site_directory, "--json") == expected
    assert "Checked 290 acknowledgements" in invoke_command("audit", site_directory)


@pytest.mark.parametrize("tablet", [0, 1])
def test_api_reads_every_tile(site_directory, tablet):
    mission = api.Mission(site_directory, tablet=tablet)
    tiles = {
        str(tile.tile_id): [tile.version, zlib.crc32(tile.cells.tobytes())]
        for tile in map(mission.read_tile, mission.list_tiles())
    }
    assert tiles == json.loads(site_directory.with_name("tiles.json").read_text())[str(tablet)]


@pytest.mark.parametrize("tablet", [0, 1])
def test_view_serves_the_markers_of_both_sorties_under_their_numbers(site_directory, tablet):
    with start_command("view", site_directory, "--tablet", str(tablet)) as server:
        try:
            url = next(match[0] for line in server.stdout if (match := re.search(r"http\S+", line)))
            markers = httpx.get(f"{url}api/markers", timeout=300, trust_env=False).json()
        finally:
            server.send_signal(signal.SIGINT)
    assert [(marker["number"], marker["kind"], marker["text"]) for marker in markers] == MARKERS
