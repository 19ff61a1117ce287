"""A sensor that reads 0 beyond its range frees open space, but never the voxels of dark surface."""

import math
from dataclasses import replace

import numpy as np
import pytest
import trimesh

from tilemesh.exploration.blocks import CROSSED, FREE, has_state
from tilemesh.exploration.voxel_map import VoxelMap
from tilemesh.graphics.pinhole import compute_pixel_rays
from tilemesh.model.kernel import ignore_operations
from tilemesh.protocol.hardware import SensorFrame

VOXEL_M, RANGE_M, INTRINSICS = 0.2, 6, (32, 32, 31.5, 23.5)
CAMERA = np.array([0.03, 0.05, 1.33])
FORWARD = np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]])
FLOOR, CEILING = ((-9, -9, -0.3), (9, 9, 0)), ((-9, -9, 2.7), (9, 9, 3))
HALL = FLOOR, CEILING
DARK_SCENES = {
    "wall": (HALL, ((3, -9, 0), (3.3, 9, 2.7))),
    "door": (
        (*HALL, ((3, -9, 0), (3.3, -0.5, 2.7)), ((3, 0.5, 0), (3.3, 9, 2.7))),
        ((3, -0.5, 0), (3.3, 0.5, 2.7)),
    ),
    "column": (HALL, ((4, -0.25, 0), (4.5, 0.25, 2.7))),
    "person": (HALL, ((3.5, 0.6, 0), (3.9, 1.2, 1.8))),
    "vehicle": (HALL, ((3, -2, 0.2), (4.8, 2, 1.5))),
    "beam": (HALL, ((3.5, -9, 1.9), (4, 9, 2.7))),
    "ceiling": ((FLOOR,), CEILING),
    "ceiling over a wall": ((FLOOR, ((5, -9, 0), (5.3, 9, 2.7))), CEILING),
    "floor": ((CEILING,), FLOOR),
    "patch of ceiling": (HALL, ((0, -2, 2.69), (4.5, 2, 3))),
}
"""The boxes that return, and the dark one."""


def measure_depths(boxes, rotation):
    rays = compute_pixel_rays(64, 48, INTRINSICS) @ rotation.T
    low, high = ((np.array(boxes)[:, side, None] - CAMERA) / rays for side in (0, 1))
    entries, exits = np.minimum(low, high).max(axis=2), np.maximum(low, high).min(axis=2)
    depths = np.where((entries > 0) & (entries < exits), entries, np.inf).min(axis=0)
    return np.where(depths * np.linalg.norm(rays, axis=1) < RANGE_M, depths, np.inf)


def map_scene(boxes, dark_box=((0, 0, -9), (1, 1, -8)), roll_deg=0):
    """Return a voxel map of ten noisy frames with 5% dropout and 0.5% outliers."""
    voxels, random = VoxelMap((0, 0, 0), VOXEL_M, ignore_operations, 3), np.random.default_rng(1)
    roll = trimesh.transformations.rotation_matrix(math.radians(roll_deg), (0, 0, 1))[:3, :3]
    rotation = FORWARD @ roll
    depths = measure_depths(boxes, rotation)
    depths[np.isinf(depths) | (measure_depths([dark_box], rotation) < depths)] = 0
    frame = SensorFrame(None, None, CAMERA, rotation, INTRINSICS, RANGE_M)
    for _ in range(10):
        depth, draws = depths * random.normal(1, 0.01, len(depths)), random.random(len(depths))
        depth = np.where(draws < 0.005, 800 * draws, depth * (draws > 0.055))
        voxels.add_frame(replace(frame, depth=depth.astype(np.float32).reshape(48, 64)))
    return voxels


def measure_share(voxels, state, low, high):
    """Return the share in `state` of the voxels that lie wholly in a box."""
    start = np.ceil(np.divide(low, VOXEL_M) - 1e-6).astype(int).clip(-30, 30)
    stop = np.floor(np.divide(high, VOXEL_M) + 1e-6).astype(int).clip(-30, 30)
    indices = (start + index for index in np.ndindex(*(stop - start)))
    return np.mean([has_state(voxels.window, state, *index) for index in indices])


@pytest.mark.parametrize("roll_deg", [0, 90, 180])
@pytest.mark.parametrize("boxes", [HALL, (FLOOR,)])
def test_space_at_eye_level_is_free_as_far_as_the_floor_returns(boxes, roll_deg):
    voxels = map_scene(boxes, roll_deg=roll_deg)
    assert measure_share(voxels, FREE, (1.6, -0.6, 1), (4.4, 0.6, 1.8)) > 0.95


@pytest.mark.parametrize("roll_deg", [0, 90, 180])
@pytest.mark.parametrize("name", DARK_SCENES)
def test_no_voxel_of_a_dark_object_is_free(name, roll_deg):
    boxes, dark_box = DARK_SCENES[name]
    assert measure_share(map_scene(boxes, dark_box, roll_deg), FREE, *dark_box) == 0


def test_frames_without_readings_show_nothing():
    voxels = map_scene(HALL, dark_box=((0.5, -9, -9), (1, 9, 9)))
    assert measure_share(voxels, CROSSED, (1, -2, 0), (6, 2, 3)) < 0.01


def test_space_behind_a_dark_wall_is_still_to_be_explored():
    assert measure_share(map_scene(*DARK_SCENES["wall"]), CROSSED, (3.4, -2, 0), (6, 2, 2.7)) < 0.02


def test_space_behind_a_parapet_needs_no_further_view_but_is_not_free():
    voxels, space = map_scene((*HALL, ((2, -9, 0), (2.2, 9, 1.2)))), ((3, -1, 1.4), (5, 1, 1.8))
    assert measure_share(voxels, CROSSED, *space) > 0.95
    assert measure_share(voxels, FREE, *space) == 0


def test_space_above_a_hole_is_free_if_its_rim_is_seen():
    voxels = map_scene((FLOOR, ((4.4, -9, 2.7), (9, 9, 3))))
    assert measure_share(voxels, FREE, (3.4, -0.4, 2.6), (3.8, 0.4, 3.4)) > 0.9
