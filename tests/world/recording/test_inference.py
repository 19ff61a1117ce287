"""Recordings as other tools write them give the right frames, or an error that names the key."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from testbed.world.recording.captures import (
    INTRINSICS,
    OPTICAL_AXES,
    ROOM,
    assert_shows_room,
    open_world,
    read_required_keys,
    render_capture,
    render_lap,
    write_tum,
)
from tilemesh.camera.trajectory import interpolate_poses
from tilemesh.scenario.errors import ScenarioError

LAP = render_lap()
OPENGL_AXES = Rotation.from_euler("x", np.pi)


def test_clean_recording_has_no_notes_or_warnings(tmp_path):
    world = open_world(write_tum(tmp_path, LAP))
    assert_shows_room(world)
    assert world.building.notes == world.building.warnings == world.flight_plan.warnings == ()


@pytest.mark.parametrize("start_s", [0, 5000, 1.7e9])
@pytest.mark.parametrize("time_scales", [(1e9, 1e9, 1e9), (1e3, 1e6, 1)])
def test_other_time_unit_is_refused_with_its_key(tmp_path, start_s, time_scales):
    capture = replace(LAP, times_s=start_s + np.arange(60) / 5)
    building = write_tum(tmp_path, capture, time_scales=time_scales)
    keys = read_required_keys(building)
    assert keys == {"time_unit": "ns" if time_scales[0] == 1e9 else "ms"}
    world = open_world(building | keys)
    assert_shows_room(world)
    np.testing.assert_allclose(np.diff(world.recording.frames.times_s), 0.2, atol=1e-4)


@pytest.mark.parametrize("depth_scale", [256, 1000, 4000])
def test_other_depth_unit_is_refused_with_its_key(tmp_path, depth_scale):
    building = write_tum(tmp_path, LAP, depth_scale)
    keys = read_required_keys(building)
    assert keys == {"depth_scale": depth_scale}
    assert_shows_room(open_world(building | keys))


@pytest.mark.parametrize("columns", [[[7]], [[7, 0.25]]], ids=["id", "id-and-variance"])
def test_columns_after_the_pose_are_ignored(tmp_path, columns):
    poses = np.hstack([LAP.poses, np.arange(60)[:, None] * columns])
    assert_shows_room(open_world(write_tum(tmp_path, LAP, poses=poses)))


def write_left_handed(directory, world_axes):
    """As in ICL-NUIM, the camera's y axis points up, and fy is negative."""
    rotations = Rotation.from_matrix(world_axes @ LAP.rotations.as_matrix() @ np.diag([1, -1, 1]))
    capture = replace(LAP, positions=LAP.positions @ world_axes.T, rotations=rotations)
    intrinsics = np.multiply(INTRINSICS, (1, -1, 1, 1)).tolist()
    return write_tum(directory, capture) | {"intrinsics": intrinsics}


@pytest.mark.parametrize(
    ("world_axes", "keys"), [(np.eye(3)[[0, 2, 1]], {}), (np.diag([1, -1, 1]), {"up_axis": "z"})]
)
def test_negative_focal_length_gives_the_room_and_not_its_mirror_image(tmp_path, world_axes, keys):
    world = open_world(write_left_handed(tmp_path, world_axes) | keys)
    assert_shows_room(world)
    np.testing.assert_allclose(world.recording.frames.positions, LAP.positions, atol=1e-4)


def test_negative_focal_length_with_images_stored_bottom_up_is_refused(tmp_path):
    building = write_tum(tmp_path, replace(LAP, depths_m=LAP.depths_m[:, ::-1]))
    with pytest.raises(ScenarioError, match="could be mirrored"):
        open_world(building | {"intrinsics": [40, -40, 39.5, 29.5], "up_axis": "z"})


def test_depth_scale_that_the_frames_contradict_is_refused(tmp_path):
    with pytest.raises(ScenarioError, match=r"about 1000 .* not building.depth_scale = 5000"):
        open_world({**write_tum(tmp_path, LAP, 1000), "depth_scale": 5000})


def test_camera_that_only_turns_needs_the_depth_scale(tmp_path):
    capture = render_capture(np.tile([4, 3, 1.4], (60, 1)), LAP.rotations)
    building = write_tum(tmp_path, capture, 1000)
    with pytest.raises(ScenarioError, match=r"set building\.depth_scale"):
        open_world(building)
    assert_shows_room(open_world({**building, "depth_scale": 1000}))


@pytest.mark.parametrize("scale", [0.001, 0.01, 0.4])
def test_poses_in_another_unit_need_the_scale(tmp_path, scale):
    building = write_tum(tmp_path, replace(LAP, positions=LAP.positions / scale))
    with pytest.raises(ScenarioError, match=r"building\.scale"):
        open_world(building)
    assert_shows_room(open_world({**building, "scale": scale}))


@pytest.mark.parametrize("scale", [0.001, 0.01, 0.0254, 0.3048])
def test_poses_in_another_unit_are_not_taken_for_other_axes(tmp_path, scale):
    angles = np.linspace(0, 2 * np.pi, 100, endpoint=False)
    x, y, z = 4 + 2 * np.cos(angles), 3 + 1.4 * np.sin(angles), 1.2 + 0.2 * np.sin(3 * angles)
    yaws, pitches = angles + 1.57 + 0.3 * np.sin(5 * angles), 0.2 + 0.15 * np.sin(4 * angles)
    rotations = Rotation.from_euler("ZY", np.column_stack([yaws, pitches])) * OPTICAL_AXES
    capture = render_capture(np.column_stack([x, y, z]), rotations)
    building = write_tum(tmp_path, replace(capture, positions=capture.positions / scale))
    with pytest.raises(ScenarioError, match=r"building\.scale if the poses are not in metres"):
        open_world(building | {"depth_scale": 5000, "up_axis": "z"})


@pytest.mark.parametrize(
    ("poses", "note"),
    [
        (LAP.poses[:, [0, 1, 2, 6, 3, 4, 5]], "scalar first"),
        (replace(LAP, rotations=LAP.rotations * OPENGL_AXES).poses, "OpenGL"),
        (replace(LAP, rotations=LAP.rotations * OPTICAL_AXES.inv()).poses, "body axes"),
        (
            np.hstack([-LAP.rotations.inv().apply(LAP.positions), LAP.rotations.inv().as_quat()]),
            "world-to-camera",
        ),
    ],
)
def test_pose_convention_is_inferred(tmp_path, poses, note):
    world = open_world(write_tum(tmp_path, LAP, poses=poses))
    assert_shows_room(world)
    assert note in " ".join(world.building.notes)


@pytest.mark.parametrize("lost", [slice(20, 30), slice(10), slice(50, 60)])
@pytest.mark.parametrize("fault", ["nan", "-inf", "zero", "identity", "frozen", "far", "shifted"])
def test_frames_from_lost_tracking_are_skipped_and_counted(tmp_path, fault, lost):
    poses = LAP.poses
    poses[lost] = {
        "nan": np.nan,
        "-inf": -np.inf,
        "zero": 0,
        "identity": [0, 0, 0, 0, 0, 0, 1],
        "frozen": poses[lost.start - 1 if lost.start else 30],
        "far": LAP.transform_world(Rotation.identity(), (900, 0, 0)).poses[lost],
        "shifted": LAP.transform_world(Rotation.from_euler("z", 0.5), (1, -1, 0)).poses[lost],
    }[fault]
    world = open_world(write_tum(tmp_path, LAP, poses=poses))
    assert_shows_room(world, frame_count=50)
    assert [text[:16] for text in world.building.warnings] == ["10 of 60 depth i"]


def test_camera_at_rest_is_not_lost(tmp_path):
    capture = LAP.select_frames(np.append([0] * 10, np.arange(50)))
    assert_shows_room(open_world(write_tum(tmp_path, replace(capture, times_s=LAP.times_s))))


def test_yaw_drift_gets_a_warning(tmp_path):
    drift = Rotation.from_euler("z", np.linspace(0, 20, 60)[:, None], degrees=True)
    world = open_world(write_tum(tmp_path, replace(LAP, rotations=drift * LAP.rotations)))
    assert len(world.recording.frames) == 60
    assert "drift" in world.building.warnings[0]


def test_recordings_in_different_world_frames_get_a_warning(tmp_path):
    building = write_tum(tmp_path / "a", LAP)
    write_tum(tmp_path / "b", LAP.transform_world(Rotation.identity(), (1, 0.5, 0)))
    world = open_world({**building, "path": [str(tmp_path / name) for name in "ab"]})
    assert ["not in one world frame" in text for text in world.building.warnings] == [True]


def test_color_may_be_absent(tmp_path):
    building = write_tum(tmp_path, LAP)
    (tmp_path / "rgb.txt").unlink()
    assert_shows_room(open_world(building), has_color=False)


@pytest.mark.parametrize(
    ("color_intrinsics", "key", "has_color"),
    [
        ((80, 80, 79.5, 59.5), None, True),
        ((80, 80, 79.5, 59.5), "intrinsics", True),
        ((55, 55, 79.5, 44.5), "color_intrinsics", True),
        ((55, 55, 79.5, 44.5), None, False),
    ],
)
def test_color_may_differ_in_size(tmp_path, color_intrinsics, key, has_color):
    capture = replace(LAP, colors=render_lap(intrinsics=color_intrinsics).colors)
    world = open_world(write_tum(tmp_path, capture) | ({key: color_intrinsics} if key else {}))
    assert_shows_room(world, has_color=has_color)
    assert bool(world.building.warnings) != has_color


@pytest.mark.parametrize("side_px", [1, 4])
def test_stray_readings_move_neither_the_floor_nor_the_bounds(tmp_path, side_px):
    depths_m = LAP.depths_m.copy()
    depths_m[20:23, -side_px:, 40 : 40 + side_px] = 4
    expected = open_world(write_tum(tmp_path, LAP)).building
    actual = open_world(write_tum(tmp_path, replace(LAP, depths_m=depths_m))).building
    assert (actual.bounds, actual.floor_levels_m) == (expected.bounds, expected.floor_levels_m)


def test_held_out_frames_keep_their_isolated_readings(tmp_path):
    depths_m = LAP.depths_m.copy()
    depths_m[4, 10, 10] = 0.3
    world = open_world(write_tum(tmp_path, replace(LAP, depths_m=depths_m)))
    assert world.held_out_frames[0].depth[10, 10] == pytest.approx(0.3)
    assert world.recording.frames.load_preview(4).depth[10, 10] == 0


def test_reflections_in_every_frame_are_not_a_floor(tmp_path):
    depths_m = LAP.depths_m.copy()
    depths_m[:, -6:, 30:50] *= 1.5
    building = open_world(write_tum(tmp_path, replace(LAP, depths_m=depths_m))).building
    assert building.floor_levels_m == pytest.approx([-0.1], abs=0.01)


@pytest.mark.parametrize("seed", range(3))
def test_noise_and_outliers_change_no_inference(tmp_path, seed):
    random, shape = np.random.default_rng(seed), LAP.depths_m.shape
    depths_m = LAP.depths_m * random.normal(1, 0.01, shape) * (random.random(shape) > 0.05)
    depths_m = np.where(random.random(shape) < 0.005, random.uniform(0, 6, shape), depths_m)
    capture = replace(LAP, depths_m=depths_m, positions=random.normal(LAP.positions, 0.02))
    building = open_world(write_tum(tmp_path, capture, 1000) | {"depth_scale": 1000}).building
    assert building.warnings == ()
    assert building.floor_levels_m == pytest.approx([-0.1], abs=0.03)
    np.testing.assert_allclose(building.bounds, ROOM, atol=0.7)


def test_basement_and_low_storey_are_floors(tmp_path):
    paths = []
    for bottom_m, top_m in (-2.8, -0.2), (0, 1.3), (1.5, 4.5):
        capture = render_lap(room=np.array([[0, 0, bottom_m], [8, 6, top_m]]))
        building = write_tum(tmp_path / str(bottom_m), capture)
        paths.append(building["path"])
    building = open_world({**building, "path": paths}).building
    assert building.floor_levels_m == pytest.approx([-2.9, -0.1, 1.4], abs=0.01)
    assert building.warnings == ()


def test_georeferenced_poses_keep_their_precision(tmp_path):
    offset = np.array([691_000, 5_335_000, 0])
    building = write_tum(tmp_path, LAP.transform_world(Rotation.identity(), offset))
    world = open_world(building)
    assert_shows_room(world)
    assert world.building.site_offset == tuple(offset)
    bounds = ((-1, -1, -1), (4, 7, 4))
    keys = {"bounds": (bounds + offset).tolist(), "floor_levels_m": [0, 2]}
    cropped = open_world(building | keys).building
    # The tiles of 2 m end at x = 4, where the bounds cut the room.
    assert (cropped.bounds, cropped.floor_levels_m) == (((-2, -1, -1), bounds[1]), (0, 2))
    with pytest.raises(ScenarioError, match="bounds contains none of the recording"):
        open_world({**building, "bounds": bounds})


def test_poses_are_interpolated_but_not_across_a_gap():
    times_s = np.array([0, 0.1, 0.2, 0.3, 2.0, 2.1])
    quaternions = Rotation.from_euler("z", times_s[:, None]).as_quat()
    quaternions[1] *= -1
    samples = np.column_stack([times_s, np.outer(times_s + 1, [1, 0, 0]), quaternions])
    poses = interpolate_poses(samples, np.array([0.03, 0.31, 1.0, 2.2]))
    assert poses[:, 0] == pytest.approx([1.03, 1.3, np.nan, np.nan], nan_ok=True)
    assert Rotation.from_quat(poses[0, 3:]).as_rotvec() == pytest.approx([0, 0, 0.03])


@pytest.mark.parametrize("seed", [1, 2])
def test_noisy_inverted_poses_are_not_taken_for_another_unit(tmp_path, seed):
    positions = np.column_stack([np.linspace(1, 7, 60), np.full(60, 2), np.full(60, 1.2)])
    rotations = Rotation.from_euler("ZY", [[1.57, 0.1]] * 60) * OPTICAL_AXES
    translations = np.random.default_rng(seed).normal(-rotations.inv().apply(positions), 0.02)
    capture = render_capture(positions, rotations)
    capture = replace(capture, positions=translations, rotations=rotations.inv())
    world = open_world(write_tum(tmp_path, capture) | {"depth_scale": 5000, "up_axis": "z"})
    assert any("world-to-camera" in note for note in world.building.notes)
