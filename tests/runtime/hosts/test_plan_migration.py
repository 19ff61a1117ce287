"""`node` flies the plans of earlier releases, and refuses another building file."""

import json
from dataclasses import replace

import pytest

from testbed.runtime.fakes import create_hosts, create_options, create_world
from testbed.world.mesh_sites import create_storeys
from tilemesh.runtime.deployment.deployment import plan_deployment, run_config
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_planned_world, load_building, plan_world

OPTIONS = create_options({}, monitor=lambda *_: True)


@pytest.fixture
def scenario(tmp_path):
    create_storeys(3, 3).export(path := tmp_path / "building.ply")
    building = {"kind": "mesh", "path": str(path), "up_axis": "z", "scale": 1}
    return parse_scenario({"duration_s": 3600, "building": building, "swarm": {"drones": 6}})


def test_plan_of_the_second_release_flies(tmp_path):
    plan_deployment(world := create_world(3600), create_hosts(1), tmp_path, 0, OPTIONS)
    document = json.loads((tmp_path / "plan.json").read_text()) | {"format_version": 2}
    for key in ("has_floor_shards", "node_hosts", "model_hash", "duration_s", "checksum"):
        del document[key]
    (tmp_path / "plan.json").write_text(json.dumps(document))
    assert run_config(tmp_path / "configs/host-0.json", world, OPTIONS).end_reason == "stopped"


def test_plan_with_other_inferred_floors_flies(tmp_path, scenario):
    earlier_world = plan_world(scenario, replace(load_building(scenario), floor_levels_m=(0.0,)))
    plan_deployment(earlier_world, create_hosts(1), tmp_path, 0, OPTIONS)
    world = build_planned_world(scenario, RunDirectory(tmp_path).read_plan())
    assert run_config(tmp_path / "configs/host-0.json", world, OPTIONS).end_reason == "stopped"


def test_host_with_another_mesh_is_refused(tmp_path, scenario):
    building = load_building(scenario)
    plan_deployment(plan_world(scenario, building), create_hosts(1), tmp_path, 0, OPTIONS)
    world = plan_world(scenario, replace(building, face_colors=building.face_colors // 2))
    with pytest.raises(ScenarioError, match=r"building\.ply differs"):
        run_config(tmp_path / "configs/host-0.json", world, OPTIONS)
