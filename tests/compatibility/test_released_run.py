"""A run directory of each earlier release opens whole.

Each archive holds the run without its pictures and meshes, and what that release read from it:
the output of `tilemesh replay --json`, and each tile's version and the CRC-32 of its cells.
"""

import json
import re
import signal
import sqlite3
import tarfile
import zlib
from collections import Counter
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import httpx
import pytest
import trimesh
from typer.testing import CliRunner

from testbed.cli.commands import start_command
from tilemesh import api
from tilemesh.cli.main import app
from tilemesh.replication.storage import store
from tilemesh.replication.storage.disk_opener import DiskOpener
from tilemesh.runtime.disk import SqliteDisk, connect_read_only
from tilemesh.runtime.run_directory import RunDirectory


class ReleasedRun(NamedTuple):
    archive_name: str
    time_to_usable_s: float
    acknowledged_count: int
    time_to_detailed_s: float | None = None


RELEASED_RUNS = [
    ReleasedRun("run-0.1.0.tar.xz", 25, 117),
    # Explored and textured, with sensor errors and shared channels.
    ReleasedRun("run-second-release.tar.xz", 40, 298, 65),
    ReleasedRun("run-third-release.tar.xz", 45, 229, 85),
    # With a collapse, and markers that were edited and deleted.
    ReleasedRun("run-fourth-release.tar.xz", 65, 238, 65),
]


@pytest.fixture(params=RELEASED_RUNS, ids=lambda run: run.archive_name)
def released_run(request):
    return request.param


@pytest.fixture
def run_directory(tmp_path, released_run):
    with tarfile.open(Path(__file__).with_name(released_run.archive_name)) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "run"


def invoke_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def check_report(report, released_run):
    assert report.time_to_usable_s == released_run.time_to_usable_s
    assert report.deltas.acknowledged == released_run.acknowledged_count
    if released_run.time_to_detailed_s is not None:
        assert report.time_to_detailed_s == released_run.time_to_detailed_s


def test_replay_gives_the_released_digests_and_the_audit_is_clean(run_directory):
    expected = run_directory.with_name("replay.jsonl").read_text()
    assert invoke_command("replay", run_directory, "--json") == expected
    invoke_command("audit", run_directory)


@pytest.mark.parametrize("released_run", RELEASED_RUNS[1:], ids=lambda run: run.archive_name)
def test_upgraded_disks_replay_the_same_and_their_redo_logs_hold_every_entry(run_directory):
    def open_disk(node_id, path):
        with closing(SqliteDisk(path, plan.flash_bytes, use_fsync=False)) as disk:
            for _ in DiskOpener(disk, node_id, plan, 1, Counter()).run_steps():
                pass
            assert store.FORMAT.read_version(disk.database) == store.FORMAT_VERSION
            return read_logs(disk.database)

    def read_logs(database):
        return {s: list(store.read_entries(database, s)) for s in store.list_shards(database)}

    directory = RunDirectory(run_directory)
    plan = directory.read_plan()
    paths = {n: directory.get_database_path(plan.get_node_name(n)) for n in plan.replica_ids}
    expected = {}
    for node_id, path in paths.items():
        if path.exists():
            with closing(connect_read_only(path)) as database:
                expected[node_id] = read_logs(database)
            assert open_disk(node_id, path) == expected[node_id]
    assert any(any(logs.values()) for logs in expected.values())
    replayed = invoke_command("replay", run_directory, "--json")
    assert replayed == run_directory.with_name("replay.jsonl").read_text()
    for node_id, logs in expected.items():
        paths[node_id].unlink()
        assert open_disk(node_id, paths[node_id]) == logs


@pytest.mark.parametrize("released_run", RELEASED_RUNS[3:])
@pytest.mark.parametrize("statement", ["UPDATE log SET record = x'00'", "DELETE FROM log"])
def test_entries_that_were_damaged_before_the_upgrade_are_rebuilt(run_directory, statement):
    plan = RunDirectory(run_directory).read_plan()
    paths = {
        n: run_directory / "nodes" / plan.get_node_name(n) / "node.sqlite" for n in plan.replica_ids
    }
    for node_id in (n for n, path in paths.items() if path.exists()):
        with closing(sqlite3.connect(paths[node_id])) as database, database:
            expected = {
                s: list(store.read_entries(database, s)) for s in store.list_shards(database)
            }
            assert database.execute(f"{statement} WHERE log_index BETWEEN 2 AND 40").rowcount
        with closing(SqliteDisk(paths[node_id], plan.flash_bytes, use_fsync=False)) as disk:
            for _ in DiskOpener(disk, node_id, plan, 1, Counter()).run_steps():
                pass
            assert {s: list(store.read_entries(disk.database, s)) for s in expected} == expected


def test_api_reads_the_report_and_every_tile(run_directory, released_run):
    mission = api.Mission(run_directory)
    tiles = {
        str(tile.tile_id): [tile.version, zlib.crc32(tile.cells.tobytes())]
        for tile in map(mission.read_tile, mission.list_tiles())
    }
    assert tiles == json.loads(run_directory.with_name("tiles.json").read_text())
    check_report(mission.report, released_run)


def test_run_can_be_scored_again(run_directory, released_run):
    report = api.evaluate_mission(run_directory).report
    assert report.is_clean
    check_report(report, released_run)


@pytest.mark.parametrize("released_run", RELEASED_RUNS[:1])
def test_recover_refuses_disks_without_voters(run_directory):
    with pytest.raises(api.ScenarioError, match="the release that began it"):
        invoke_command("recover", run_directory, "--yes")


@pytest.mark.parametrize("released_run", RELEASED_RUNS[1:])
def test_recover_finds_no_lost_voter(run_directory):
    assert invoke_command("recover", run_directory, "--yes") == "Nothing was changed.\n"


def test_export_covers_the_building(run_directory, tmp_path):
    invoke_command("export", run_directory, "--output", tmp_path / "map.ply")
    assert trimesh.load(tmp_path / "map.ply").extents == pytest.approx([12, 12, 6], abs=0.7)


def test_view_serves_the_map_and_its_markers(run_directory):
    with start_command("view", run_directory) as server:
        try:
            url = next(match[0] for line in server.stdout if (match := re.search(r"http\S+", line)))
            with httpx.Client(base_url=url, timeout=300, trust_env=False) as client:
                markers = client.get("/api/markers").json()
                for path in ("/api/status", "/api/floors/1/plan", "/api/tiles/4"):
                    client.get(path).raise_for_status()
        finally:
            server.send_signal(signal.SIGINT)
    assert [(marker["id"], marker["kind"], marker["text"]) for marker in markers] == [
        (1, "victim", "Two people, one conscious"),
        (2, "hazard", "Fuel leak, 2 m²"),
    ]
