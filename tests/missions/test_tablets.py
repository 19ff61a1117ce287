"""Several tablets share one swarm, and any of them can be lost."""

import pytest

from testbed.cli.commands import run_command
from testbed.missions.incidents import read_last_status, simulate_incident
from tilemesh.api import Mission, evaluate_mission
from tilemesh.runtime.tablet_views import read_tablet_views

OVERRIDES = "building.entrances=2", "swarm.hotspot_drones=0", "merge.send_redundant=false"
TABLETS = [{"entrance": 1}, {"entrance": 0, "start_s": 50}]
LOSS = {"at_s": 65, "kind": "destroy", "target": "tablet", "tablet": 0}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("tablets") / "run"
    return simulate_incident(path, *OVERRIDES, tablets=TABLETS, faults=[LOSS])


def read_versions(directory, name):
    views = read_tablet_views(directory, name=name).views
    return {view.tile: (view.version, view.digest) for view in views}


def check_survivors(report):
    assert (report.violations, report.acknowledged_lost) == ((), 0)
    assert report.deltas.acknowledged > 100
    lost, first, late = report.tablets
    assert (lost.name, first.name, late.name) == ("tablet", "tablet-1", "tablet-2")
    assert (lost.time_to_usable_s, lost.final_recall) == (None, 0)
    assert report.final_recall == first.final_recall > 0.9
    assert late.final_recall == pytest.approx(first.final_recall, abs=0.01)


def test_the_survivors_have_the_map_and_the_logs(directory):
    check_survivors(evaluate_mission(directory.path).report)
    assert read_versions(directory, "tablet-1") == read_versions(directory, "tablet-2")
    for name in "tablet-1", "tablet-2":
        assert read_last_status(directory, name)["archive"]["is_complete"]


def test_a_late_tablet_starts_at_its_time(directory):
    assert next(directory.read_telemetry("tablet-2")).t == 50
    assert Mission(directory.path, tablet=1).list_tiles(at_s=45)
    assert not Mission(directory.path, tablet=2).list_tiles(at_s=45)


def test_export_selects_a_tablet(directory, tmp_path):
    def export_map(*options):
        path = tmp_path / "map.ply"
        code, output = run_command("export", directory.path, "--output", path, *options)
        return path.read_bytes() if code == 0 else output

    assert export_map("--at-s", 45) == export_map("--at-s", 45, "--tablet", 1)
    assert len(export_map("--at-s", 45)) > 10 * len(export_map("--at-s", 45, "--tablet", 2))
    assert "has 0 to 2" in export_map("--tablet", 3)


def test_a_fault_hits_only_tablets_that_have_started(tmp_path):
    fault = {"at_s": 1, "kind": "out_of_range", "target": "tablet", "count": 3, "duration_s": 1}
    tablets = [{"entrance": 1}, {"start_s": 2}]
    keys = {"duration_s": 3, "tablets": tablets, "faults": [fault]}
    run = simulate_incident(tmp_path, *OVERRIDES, **keys).read_run()
    assert run.faults[0].nodes == ("tablet", "tablet-1")
