"""Renders camera paths through box-shaped rooms, and writes them in the TUM layout."""

import tomllib
from dataclasses import dataclass, replace

import numpy as np
import pytest
from PIL import Image
from scipy.spatial.transform import Rotation

from tilemesh.graphics.pinhole import compute_pixel_rays, compute_rotation
from tilemesh.graphics.raycast import MeshRayCaster
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.sensor.camera import unproject_frame
from tilemesh.world.world import build_world

ROOM = np.array([[0.0, 0, 0], [8, 6, 3]])
INTRINSICS = (40.0, 40.0, 39.5, 29.5)
OPTICAL_AXES = Rotation.from_matrix(compute_rotation(0))


@dataclass
class Capture:
    times_s: np.ndarray
    positions: np.ndarray
    rotations: Rotation
    depths_m: np.ndarray
    colors: np.ndarray

    @property
    def poses(self):
        return np.hstack([self.positions, self.rotations.as_quat()])

    def select_frames(self, selection):
        return Capture(*(value[selection] for value in vars(self).values()))

    def transform_world(self, rotation, translation=(0, 0, 0)):
        positions = rotation.apply(self.positions) + translation
        return replace(self, positions=positions, rotations=rotation * self.rotations)


def compute_surface_colors(points):
    return np.rint(128 + 100 * np.sin(2 * points)).astype(np.uint8)


def render_capture(positions, rotations, room=ROOM, intrinsics=INTRINSICS, camera_rays=None):
    width, height = (round(2 * centre + 1) for centre in intrinsics[2:])
    if camera_rays is None:
        camera_rays = compute_pixel_rays(width, height, intrinsics)
    rays = camera_rays @ rotations.as_matrix().transpose(0, 2, 1)
    depths_m = ((np.where(rays > 0, room[1], room[0]) - positions[:, None]) / rays).min(axis=2)
    colors = compute_surface_colors(positions[:, None] + rays * depths_m[..., None])
    times_s = 1_700_000_000 + np.arange(len(positions)) / 5
    images = depths_m.reshape(-1, height, width), colors.reshape(-1, height, width, 3)
    return Capture(times_s, positions, rotations, *images)


def render_mesh(mesh, capture):
    """Return `capture` with the depth of `mesh`."""
    caster, rays = MeshRayCaster(mesh.vertices, mesh.faces), compute_pixel_rays(80, 60, INTRINSICS)
    poses = zip(capture.positions, capture.rotations.as_matrix(), strict=True)
    depths_m = np.array([caster.cast(origin, rays @ turn.T)[0] for origin, turn in poses])
    return replace(capture, depths_m=np.where(depths_m < 12, depths_m, 0).reshape(-1, 60, 80))


def render_lap(frame_count=60, room=ROOM, pitch_rad=0.0, yaw_step_rad=0.3, **options):
    """The camera turns continuously on one lap around the middle of `room`."""
    angles = np.linspace(0, 2 * np.pi, frame_count, endpoint=False)
    offsets = np.column_stack([np.cos(angles) - 0.3, np.sin(angles), 0.05 * np.sin(3 * angles)])
    matrices = [compute_rotation(index * yaw_step_rad, pitch_rad) for index in range(frame_count)]
    positions = room.mean(axis=0) + 1.5 * offsets
    return render_capture(positions, Rotation.from_matrix(matrices), room, **options)


def write_tum(directory, capture, depth_scale=5000, poses=None, time_scales=(1, 1, 1)):
    """Return the building keys. `time_scales` apply to depth, colour and poses."""
    directory.mkdir(exist_ok=True)
    lines = {"depth": [], "rgb": [], "groundtruth": []}
    for index, pose in enumerate(capture.poses if poses is None else poses):
        depth = np.rint(capture.depths_m[index] * depth_scale).astype(np.uint16)
        Image.fromarray(depth).save(directory / f"depth{index}.png", compress_level=0)
        Image.fromarray(capture.colors[index]).save(directory / f"rgb{index}.png", compress_level=0)
        times = (capture.times_s[index] + np.array([0, 0.002, 0])) * time_scales
        lines["depth"].append(f"{times[0]:.4f} depth{index}.png")
        lines["rgb"].append(f"{times[1]:.4f} rgb{index}.png")
        lines["groundtruth"].append(f"{times[2]:.4f} " + " ".join(f"{x:.6f}" for x in pose))
    for name, content in lines.items():
        (directory / f"{name}.txt").write_text("\n".join(content))
    return {"path": str(directory), "intrinsics": INTRINSICS}


def create_scenario(building, **sections):
    document = {"duration_s": 30, "swarm": {"drones": 6}, "sensor": {"width": 80, "height": 60}}
    return parse_scenario({**document, "building": {"kind": "recording", **building}, **sections})


def open_world(building, **sections):
    return build_world(create_scenario(building, **sections))


def read_required_keys(building):
    """Return the keys that the refusal of `building` prints."""
    with pytest.raises(ScenarioError, match=r"add them to \[building\]:") as refusal:
        open_world(building)
    return tomllib.loads(str(refusal.value).partition("[building]:")[2])


def collect_scout_points(world):
    frames = [
        unproject_frame(world.render_frame(node_id, index))
        for node_id, run in world.recording.scout_frames.items()
        for index in range(len(run))
    ]
    return [np.concatenate(arrays) for arrays in zip(*frames, strict=True)]


def assert_shows_room(world, frame_count=60, has_color=True):
    """The scouts' points lie on ROOM in its colours, and the bounds and the floor are its own."""
    points, colors = collect_scout_points(world)
    assert len(world.recording.frames) == frame_count
    assert np.abs(points[:, None] - ROOM).min(axis=(1, 2)).max() < 0.02
    np.testing.assert_allclose(world.building.bounds, ROOM + np.array([[-0.1], [0.1]]), atol=0.02)
    assert world.building.floor_levels_m == pytest.approx([-0.1], abs=0.01)
    if has_color:
        assert np.quantile(np.abs(colors.astype(int) - compute_surface_colors(points)), 0.9) < 8
    else:
        assert (colors == 128).all()
