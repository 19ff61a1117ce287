"""A run of a release that inferred a mesh's axis and unit has neither in its scenario."""

import json

import numpy as np
import pytest

from testbed.world.houses import create_house, create_world, get_corners, write_mesh
from testbed.world.mesh_sites import create_storeys
from tilemesh import api
from tilemesh.evaluation.flown_world import _read_flown_mesh, rebuild_world
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.loader import parse_scenario


def test_keys_are_restored_with_or_without_a_digest_and_a_truth(tmp_path):
    path = write_mesh(tmp_path / "house.obj", create_house(), 0.01, "y")
    document = {
        "duration_s": 2,
        "drain_s": 0,
        "swarm": {"drones": 5, "replicas": 3},
        "sensor": {"width": 8, "height": 6},
        "building": {"kind": "mesh", "path": str(path), "up_axis": "y", "scale": 0.01},
    }
    directory = RunDirectory(api.run_mission(parse_scenario(document), tmp_path / "run").directory)

    def update_file(name, update_document):
        stored = json.loads((directory.path / name).read_text())
        update_document(stored)
        (directory.path / name).write_text(json.dumps(stored))

    def check_building():
        building = rebuild_world(directory).building
        np.testing.assert_allclose(get_corners(building), create_house().bounds, atol=1e-4)

    update_file("scenario.json", lambda item: item["building"].update(up_axis=None, scale=None))
    check_building()
    write_mesh(path, create_house(has_door=False), 0.01, "y")
    with pytest.raises(api.ScenarioError, match="has changed since"):
        rebuild_world(directory)
    write_mesh(path, create_house(), 0.01, "y")
    update_file("run.json", lambda item: item.pop("building_digest"))
    check_building()
    (directory.path / "truth.ply").unlink()
    check_building()


@pytest.mark.parametrize("low", [255, 30])
def test_earlier_run_keeps_its_clipped_vertex_colors(tmp_path, low):
    mesh, path = create_storeys(2.6), tmp_path / "site.obj"
    colors = np.random.default_rng(0).integers(low, 256, mesh.vertices.shape)
    with path.open("w") as file:
        np.savetxt(file, np.hstack([mesh.vertices, colors]), "v" + " %g" * 6)
        np.savetxt(file, mesh.faces + 1, "f %d %d %d")
    mesh.visual.face_colors = 255, 255, 255
    truth_path, world = write_mesh(tmp_path / "truth.ply", mesh), create_world(path)
    building = _read_flown_mesh(world.scenario, world.create_mission_plan(bytes(32)), truth_path)
    assert building.texture is None
