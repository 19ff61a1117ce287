"""A sortie's region is in the coordinates of the mesh, as the other keys are."""

import numpy as np
import pytest

from testbed.world.mesh_sites import create_boxes
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_world

UTM_M = np.array([691_234, 5_336_321, 512])
HALL = (0, 0, -0.2, 12, 8, 0), (0, 0, 2.7, 12, 8, 2.9), (0, 0, 0, 12, 0.2, 2.7)
REGION = np.array([(8, 0, 0), (12, 8, 2)])


def list_region_tiles(directory, offset_m, region):
    create_boxes(*HALL).apply_translation(offset_m).export(path := directory / "hall.obj")
    building = {"kind": "mesh", "path": str(path), "up_axis": "z", "scale": 1}
    keys = {
        "duration_s": 400,
        "building": building | {"entrance": np.add(offset_m, (1, 4, 1.2)).tolist()},
        "swarm": {"drones": 6, "navigation": "explore", "radio_time_s": 120},
        "sorties": [{"at_s": 200, "drones": 5, "region": region.tolist()}],
    }
    plan = build_world(parse_scenario(keys)).select_sortie(1).create_mission_plan(b"")
    return np.flatnonzero(plan.mark_region_tiles()).tolist()


def test_region_in_utm_selects_the_same_tiles(tmp_path):
    tiles = list_region_tiles(tmp_path, np.zeros(3), REGION)
    assert tiles
    assert list_region_tiles(tmp_path, UTM_M, REGION + UTM_M) == tiles


def test_region_outside_is_refused_with_the_box_in_utm(tmp_path):
    with pytest.raises(ScenarioError, match=r"region is outside the box from \[69123"):
        list_region_tiles(tmp_path, UTM_M, REGION)
