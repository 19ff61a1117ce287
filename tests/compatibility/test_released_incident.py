"""A site of the fifth release opens whole: two tablets, two sorties and markers.

It was flown with `plan`, `node`, `sortie` and `node` again. The archive also holds what that
release read from it: the output of `tilemesh replay --json`, and for each tablet each tile's
version and the CRC-32 of its cells.
"""

import json
import os
import re
import shutil
import signal
import tarfile
import zlib
from pathlib import Path

import httpx
import msgspec
import pytest
from typer.testing import CliRunner

from testbed.cli.commands import start_command
from testbed.missions.incidents import flip_bit
from testbed.runtime.fakes import create_hosts, wait_until
from tilemesh import api
from tilemesh.cli.main import app
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.replication.checkpoint.lineage import list_missing_deltas
from tilemesh.replication.checkpoint.manifest import decode_manifest
from tilemesh.runtime.deployment.deployment import run_config
from tilemesh.runtime.deployment.shared_clock import read_min_time
from tilemesh.runtime.history_files import open_history
from tilemesh.runtime.processes.process_tools import fork_process
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import build_world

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


def prepare_sortie(site_directory, *options):
    """Return the result of the command, and the plan that the site then has."""
    output = "--output", site_directory.with_name("drones"), "--number", 2, "--off-for", 1000
    arguments = map(str, ("sortie", site_directory, *output, *options))
    result = CliRunner().invoke(app, list(arguments), catch_exceptions=False)
    return result, RunDirectory(site_directory).read_current_plan()


def list_manifest_deltas(plan):
    return sorted(str(delta_id) for entry in decode_manifest(plan) for delta_id in entry.delta_ids)


def list_replayed_deltas(site_directory):
    lines = site_directory.with_name("replay.jsonl").read_text().splitlines()
    return sorted({json.loads(line)["delta"] for line in lines})


def damage_archives(site_directory):
    flip_bit(site_directory / "nodes/tablet/node.archive-1", 30)
    (site_directory / "nodes/tablet-1/node.archive-1").unlink()


def test_further_sortie_includes_every_delta_and_restores_none_again(site_directory):
    result, plan = prepare_sortie(site_directory)
    assert result.exit_code == 0, result.output
    assert list_manifest_deltas(plan) == list_replayed_deltas(site_directory)
    assert plan.earlier_plans[1].sortie.earlier_numbers == (0,)
    history = open_history(site_directory / "nodes/tablet-1/node.sqlite", plan)
    for tile in range(plan.grid.tile_count):
        assert list_missing_deltas(history, tile, plan.sortie.first_epoch) == ([], True)


@pytest.mark.parametrize("sortie", [0, 1])
def test_tablet_under_the_released_plans_restores_nothing_again(site_directory, sortie):
    plan = RunDirectory(site_directory).read_plan().list_logged_sorties()[sortie]
    history = open_history(site_directory / "nodes/tablet/node.sqlite", plan)
    for tile in range(plan.grid.tile_count):
        assert list_missing_deltas(history, tile, plan.sortie.first_epoch) == ([], True)


def test_further_sortie_reads_the_landed_disks_if_the_archives_are_damaged(site_directory):
    damage_archives(site_directory)
    result, plan = prepare_sortie(site_directory)
    assert result.exit_code == 0, result.output
    assert list_manifest_deltas(plan) == list_replayed_deltas(site_directory)


def test_damaged_schema_on_a_landed_disk_does_not_stop_a_further_sortie(site_directory):
    path = site_directory / "nodes/replica-007/node.sqlite"
    path.write_bytes(path.read_bytes().replace(b"CREATE TABLE", b"CREATE T\xc1BLE", 1))
    result, plan = prepare_sortie(site_directory)
    assert result.exit_code == 0, result.output
    assert list_manifest_deltas(plan) == list_replayed_deltas(site_directory)


@pytest.mark.parametrize("expected", ["is damaged", "lacks the ends of the logs"])
def test_further_sortie_asks_before_it_omits_deltas(site_directory, expected):
    other = shutil.copytree(site_directory, site_directory.with_name("other"))
    damage_archives(site_directory)
    if expected != "is damaged":
        (site_directory / "nodes/tablet/node.archive-1").unlink()
    for path in site_directory.glob("nodes/replica-*"):
        shutil.rmtree(path)
    result, plan = prepare_sortie(site_directory)
    assert (result.exit_code, plan.sortie.number) == (1, 1)
    assert f"its archive of sortie 1 {expected}" in result.output
    result, plan = prepare_sortie(site_directory, "--gather", other)
    assert result.exit_code == 0, result.output
    assert list_manifest_deltas(plan) == list_replayed_deltas(site_directory)


def test_plan_with_a_damaged_manifest_is_refused(site_directory):
    prepare_sortie(site_directory)
    path = site_directory / "sorties/plan-2.json"
    plan = json.loads(path.read_text())
    plan["sortie"]["manifest"] = plan["sortie"]["manifest"][4:]
    path.write_text(json.dumps(plan))
    with pytest.raises(ScenarioError, match=r"plan-2\.json is damaged"):
        RunDirectory(site_directory).read_plan()


def test_further_sortie_flies_with_a_clean_audit(site_directory):
    (host,), directory = create_hosts(1), RunDirectory(site_directory)
    for path in site_directory.glob("configs/*.json"):
        keys = {"hosts": [msgspec.to_builtins(host)], "speed": 6}
        path.write_text(json.dumps(json.loads(path.read_text()) | keys))
    _, plan = prepare_sortie(site_directory, "--start-in", 5)
    world, config_path = (
        build_world(directory.read_scenario()),
        site_directory / "configs/host-0.json",
    )
    process_id = fork_process(lambda: run_config(config_path, world))
    try:
        end_s = plan.radio_end_s + 15
        wait_until(lambda: read_min_time(directory, ["tablet"]) > end_s, timeout_s=600)
    finally:
        os.kill(process_id, signal.SIGINT)
        assert os.waitpid(process_id, 0)[1] == 0
    audit = audit_run(site_directory)
    assert (audit.violations, audit.archive_count) == ([], 6)
    assert audit.acknowledged_count > 290
    assert replay_run(site_directory).mismatches == []


def test_further_sortie_refuses_a_foreign_archive_and_leaves_it_unchanged(site_directory):
    """The checksums cover the mission and the sortie alike."""
    path = site_directory / "nodes/tablet/node.archive-1"
    path.write_bytes(expected := path.with_suffix(".archive").read_bytes())
    with pytest.raises(ScenarioError, match=r"archive of sortie 1 in .* is of another mission"):
        prepare_sortie(site_directory)
    assert path.read_bytes() == expected
