"""A run is scored against the mesh, the model and the outages with which it flew."""

import shutil

import pytest
from msgspec.structs import replace

from testbed.evaluation.missions import TINY_MISSION
from testbed.evaluation.sweeps import run_sweep
from testbed.world.mesh_sites import create_boxes, create_storeys
from tilemesh import api
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.json_files import write_json
from tilemesh.runtime.records import CollisionRecord
from tilemesh.runtime.run_directory import RunDirectory


def write_mesh(path, column_x_m):
    column = create_boxes((column_x_m, 7.5, 0, column_x_m + 0.2, 7.7, 3))
    (create_storeys(3) + column).export(path)


def test_changed_mesh_is_refused_by_report_and_sweep(tmp_path):
    source = tmp_path / "mesh.toml"
    source.write_text(
        "duration_s = 2\ndrain_s = 0\nswarm = {drones = 5, replicas = 3}\n"
        "sensor = {width = 8, height = 6}\n"
        "building = {kind = 'mesh', path = 'building.ply', up_axis = 'z', scale = 1}"
    )
    write_mesh(tmp_path / "building.ply", 5)
    run_sweep(tmp_path / "sweep", api.run_mission, source=source)
    assert api.evaluate_mission(tmp_path / "sweep/runs/seed=1").report.is_clean
    write_mesh(tmp_path / "building.ply", 6)
    with pytest.raises(api.ScenarioError, match=r"building\.ply has changed since"):
        api.evaluate_mission(tmp_path / "sweep/runs/seed=1")
    with pytest.raises(api.ScenarioError, match=r"building\.ply has changed since"):
        run_sweep(tmp_path / "sweep", api.run_mission, source=source, seed_count=2)


@pytest.mark.parametrize("check_run", [audit_run, replay_run])
def test_other_model_is_refused_without_the_tablets_disk(run_copy, check_run):
    shutil.rmtree(run_copy.get_node_directory("tablet"))
    collision = CollisionRecord("tablet", 60, (0, 0, 0))
    run_copy.write_run(replace(run_copy.read_run(), collisions=(collision,)))
    run_copy.write_plan(replace(run_copy.read_plan(), merge_rule="mean", model_hash=None))
    with pytest.raises(api.ScenarioError, match="was flown with model"):
        check_run(run_copy.path)


def test_outage_of_a_host_is_scored_like_a_scheduled_crash(tmp_path):
    crash = "faults=[{at_s=10, kind='crash', target='scouts', count=2, duration_s=20}]"
    settings = [*TINY_MISSION, "swarm.drones=5", "swarm.hotspot_drones=0", "duration_s=34", crash]
    expected = api.run_mission(api.load_scenario("demo", settings), tmp_path / "host").report
    host = RunDirectory(tmp_path / "host")
    write_json(host.path / "scenario.json", replace(host.read_scenario(), faults=()))
    (host.path / "results").mkdir()
    write_json(host.path / "results/host-0.json", replace(host.read_run(), faults=()))
    collect_run([host.path], tmp_path / "run")
    report = api.evaluate_mission(tmp_path / "run").report
    assert report.final_recall == pytest.approx(expected.final_recall, abs=0.005)
    assert report.is_clean
    assert any("scout-004, scout-005 did not run from" in note for note in report.notes)
