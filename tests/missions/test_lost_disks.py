"""The verdicts of `audit`, `collect` and `recover` after disks have been lost."""

import shutil
from contextlib import closing
from dataclasses import replace

import pytest
from typer.testing import CliRunner

from testbed.missions.incidents import (
    create_recovering_options,
    patch_landings,
    simulate_incident,
)
from tilemesh.cli.main import app
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.run_directory import RunDirectory

ONE_FLOOR = (
    "building.floors=1",
    "swarm.drones=10",
    "swarm.replicas=8",
    "swarm.hotspot_drones=0",
    "swarm.radio_time_s=400",
)
COLLAPSE = {"kind": "destroy", "target": "replicas", "count": 5, "at_s": 45}


@pytest.fixture(scope="module")
def stranded_run(tmp_path_factory):
    """Scouts have read versions that only the disks had that ended with their radios."""
    outage = {"at_s": 35, "kind": "out_of_range", "target": "tablet", "duration_s": 100}
    with patch_landings(None):
        simulate_incident(path := tmp_path_factory.mktemp("stranded"), faults=[outage])
    return path


def test_collected_run_passes_the_audit_of_its_only_host(stranded_run, tmp_path):
    host = shutil.copytree(stranded_run, tmp_path / "host")
    (host / "results").mkdir()
    (host / "run.json").rename(host / "results/host-0.json")
    collect_run([host], tmp_path / "run")
    assert audit_run(tmp_path / "run").violations == []


def test_run_that_is_killed_after_its_radios_have_stopped_is_audited(stranded_run, tmp_path):
    host = shutil.copytree(stranded_run, tmp_path / "host")
    (host / "run.json").unlink()
    assert audit_run(host).violations == []
    record = collect_run([host], tmp_path / "run")
    assert (len(record.shutdowns), audit_run(tmp_path / "run").violations) == (5, [])


def test_audit_verifies_reads_of_a_log_that_only_a_wiped_tablet_had(tmp_path):
    wipe = {"kind": "wipe", "target": "tablet", "at_s": 150, "duration_s": 2}
    recovering = create_recovering_options(tmp_path)
    options = replace(recovering, monitor=lambda t, *rest: t < 149 and recovering.monitor(t, *rest))
    simulate_incident(
        tmp_path, *ONE_FLOOR, "duration_s=200", faults=[COLLAPSE, wipe], options=options
    )
    assert audit_run(tmp_path).violations == []
    shutil.rmtree(tmp_path / "lost-logs")
    assert any(text.endswith("no log produces") for text in audit_run(tmp_path).violations)


def test_recover_and_the_tablet_count_archived_entries_as_held(tmp_path):
    simulate_incident(tmp_path, *ONE_FLOOR, "duration_s=105", faults=[COLLAPSE])
    with closing(RunDirectory(tmp_path).open_database("tablet")) as database:
        stalls = TabletStore(database).read_status().stalls
    empty_stalls = [stall for stall in stalls if stall.recovery_id and not stall.entry_count]
    assert empty_stalls
    for stall in empty_stalls:
        assert stall.lost_entry_count == 0
        arguments = ["recover", str(tmp_path), "--shard", str(stall.shard)]
        output = CliRunner().invoke(app, arguments).output
        assert "It will continue from the 0 log entries" in output
        assert "has 0 such acknowledged deltas" in output
