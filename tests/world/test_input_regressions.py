"""Meshes and recordings that resemble another kind of input are read correctly or refused."""

import json
import struct
from contextlib import suppress

import numpy as np
import pytest
import trimesh
from scipy.spatial.transform import Rotation

from testbed.world.axes import TIMES_S, TO_Y_UP, assert_has_heights
from testbed.world.houses import get_corners, load_mesh, write_mesh
from testbed.world.mesh_sites import create_boxes, create_storeys
from testbed.world.recording.bag_flights import (
    IDENTITY,
    add_body,
    assert_has_poses,
    create_flight,
    create_writer,
)
from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import OPTICAL_AXES, open_world, render_capture, write_tum
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.mesh_import.files import read_mesh_file


def test_open_garage_with_ribs_needs_the_up_axis(tmp_path):
    mesh = create_boxes(
        *((0, 0, z - 0.3, 20, 10, z) for z in range(0, 19, 3)),
        *((x, y, 0, x + 0.5, y + 0.5, 18) for x in range(0, 20, 5) for y in (0, 5)),
        *(
            (0, y, z - 0.9, 20, y + 0.15, z - 0.3)
            for z in range(3, 19, 3)
            for y in np.arange(0, 10, 1.5)
        ),
    )
    for up_axis in "yz":
        with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
            load_mesh(write_mesh(tmp_path / "garage.obj", mesh, up_axis=up_axis))
    building = load_mesh(write_mesh(tmp_path / "garage.glb", mesh, up_axis="y"))
    assert "up_axis" not in " ".join(building.warnings)
    np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=1e-3)


def test_y_up_bag_without_a_turn_needs_the_up_axis(tmp_path):
    bodies = Rotation.from_euler("z", 0.08 * np.sin(TIMES_S)[:, None])
    capture = render_capture(create_flight(IDENTITY)[0].positions, bodies * OPTICAL_AXES)
    recorded, flip = capture.transform_world(TO_Y_UP), Rotation.from_euler("x", np.pi)
    mount = flip * OPTICAL_AXES.inv()
    writer = add_body(create_writer(capture), recorded, recorded.rotations * flip, mount)
    keys = {"path": str(writer.write_bag(tmp_path))}
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        open_world(keys)
    assert_has_heights(open_world({**keys, "up_axis": "y"}), capture)


def test_repeated_static_frame_does_not_exclude_the_only_robot(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    local = capture.transform_world(IDENTITY, (-4, -3, 0))
    writer = add_body(create_writer(capture), local, bodies, IDENTITY, namespace="/drone")
    writer.add_transform("/drone/tf", 0, "map", "odom", (4, 3, 0), IDENTITY)
    writer.add_transform("/tf_static", 0, "base_link", "camera", (0, 0, 0), OPTICAL_AXES)
    for time_s, *pose in zip(local.times_s, local.positions, bodies, strict=True):
        writer.add_pose("/drone/odom", time_s, "base_link", *pose)
    assert_has_poses(tmp_path, writer, capture)


def test_global_odometry_beside_namespaced_tf_needs_the_pose_topic(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    other = capture.transform_world(IDENTITY, (1, 2, 0))
    writer = add_body(create_writer(capture), other, bodies, IDENTITY, namespace="/robot2")
    writer.add_transform("/tf_static", 0, "base_link", "camera", (0, 0, 0), OPTICAL_AXES)
    for time_s, *pose in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_pose("/odom", time_s, "base_link", *pose)
    keys = {"path": str(writer.write_bag(tmp_path))}
    with pytest.raises(ScenarioError, match=r"set building\.pose_topic"):
        open_world(keys)
    frames = open_world({**keys, "pose_topic": "/odom"}).recording.frames
    np.testing.assert_allclose(frames.positions, capture.positions, atol=1e-3)


def test_short_tracked_flight_ignores_the_setpoint_topic(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    capture = render_capture(capture.positions * 0.18 + (3, 2.5, 1.2), capture.rotations)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY, "vicon")
    for time_s, position, body in zip(capture.times_s, capture.positions, bodies, strict=True):
        writer.add_pose("/setpoint", time_s, None, position + 1, body)
    assert_has_poses(tmp_path, writer, capture)


@pytest.mark.parametrize("up_axis", ["y", "z"])
def test_narrow_tower_needs_the_up_axis(tmp_path, up_axis):
    mesh = create_storeys(*[2.7] * 4).apply_scale((0.5, 0.5, 1))
    with pytest.raises(ScenarioError, match=r"set building\.up_axis"):
        load_mesh(write_mesh(tmp_path / "tower.obj", mesh, up_axis=up_axis))


def test_long_building_keeps_its_up_axis(tmp_path):
    mesh = create_storeys(2.7, 2.7).apply_scale((1, 8, 1))
    building = load_mesh(write_mesh(tmp_path / "garage.obj", mesh))
    np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=1e-3)


@pytest.mark.parametrize(("axes", "climb_m"), [(TO_Y_UP, 0), (IDENTITY, 1.2)])
def test_upright_camera_that_pitches_keeps_its_up_axis(tmp_path, axes, climb_m):
    t = TIMES_S
    positions = np.column_stack([1.5 + 0.25 * t, 3 + 0.2 * np.sin(t / 2), 1 + climb_m * t / 20])
    bodies = Rotation.from_euler("ZY", np.column_stack([0.07 * np.sin(1.3 * t), 0.26 * np.sin(t)]))
    capture = render_capture(positions, bodies * OPTICAL_AXES)
    assert_has_heights(open_world(write_tum(tmp_path, capture.transform_world(axes))), capture)


def test_own_camera_info_may_name_the_color_frame(tmp_path):
    capture, bodies = create_flight(IDENTITY)
    writer = add_body(create_writer(capture), capture, bodies, IDENTITY)
    writer.add_images("/color", "color", capture.times_s, capture.colors, "rgb8")
    writer.list_messages("/depth/camera_info")[0].header.frame_id = "color"
    assert_has_poses(tmp_path, writer, capture)


def test_skin_in_its_bind_pose_is_read(tmp_path):
    scene = trimesh.Scene(create_boxes((0, 0, 0, 1, 2, 1)))
    files = trimesh.exchange.gltf.export_gltf(scene, embed_buffers=True)
    document = json.loads(files["model.gltf"])
    next(node for node in document["nodes"] if "mesh" in node)["skin"] = 0
    document["skins"] = [{"joints": [len(document["nodes"])]}]
    document["scenes"][0]["nodes"].append(len(document["nodes"]))
    document["nodes"].append({"name": "hips"})
    (path := tmp_path / "figure.gltf").write_text(json.dumps(document))
    assert len(read_mesh_file(path).triangles) == 12


@pytest.mark.parametrize("joint_height_m", [1, 1.1])
def test_skin_is_compared_with_its_inverse_bind_matrices(tmp_path, joint_height_m):
    data = create_boxes((0, 0, 0, 1, 2, 1)).export(file_type="glb")
    end = 20 + struct.unpack_from("<I", data, 12)[0]
    document, binary = json.loads(data[20:end]), data[end + 8 :]
    nodes, accessors, views = (document[key] for key in ("nodes", "accessors", "bufferViews"))
    next(node for node in nodes if "mesh" in node)["skin"] = 0
    document["skins"] = [{"joints": [len(nodes) + 1], "inverseBindMatrices": len(accessors)}]
    document["scenes"][0]["nodes"].append(len(nodes))
    nodes.append({"translation": [2, 0, 0], "children": [len(nodes) + 1]})
    nodes.append({"translation": [0, joint_height_m, 0]})
    accessors.append({"bufferView": len(views), "componentType": 5126, "count": 1, "type": "MAT4"})
    views.append({"buffer": 0, "byteOffset": len(binary), "byteLength": 64})
    binary += trimesh.transformations.translation_matrix((-2, -1, 0)).T.astype("<f4").tobytes()
    document["buffers"][0]["byteLength"] = len(binary)
    text = json.dumps(document).encode()
    text += b" " * (-len(text) % 4)
    header = struct.pack("<4sIII4s", b"glTF", 2, 28 + len(text + binary), len(text), b"JSON")
    path = tmp_path / "figure.glb"
    path.write_bytes(header + text + struct.pack("<I4s", len(binary), b"BIN") + binary)
    if joint_height_m == 1:
        assert len(read_mesh_file(path).triangles) == 12
    else:
        with pytest.raises(ScenarioError, match="skins"):
            read_mesh_file(path)


def test_single_bag_with_a_year_in_its_name_is_complete(tmp_path):
    BagWriter(".bag").add_robot(create_flight(IDENTITY)[0]).write_bag(tmp_path, "flight_2024")
    assert "missing" not in " ".join(open_world({"path": str(tmp_path)}).building.warnings)


def test_ascii_ply_with_tabs_is_read(tmp_path):
    data = create_boxes((0, 0, 0, 1, 2, 1)).export(file_type="ply", encoding="ascii")
    head, separator, tail = data.partition(b"property list ")
    (path := tmp_path / "box.ply").write_bytes(head + separator + tail.replace(b" ", b"\t"))
    assert len(read_mesh_file(path).triangles) == 12


def test_hall_that_is_higher_than_wide_is_upright_or_refused(tmp_path):
    """Unlike the other cases, 9700f3f has this defect too."""
    mesh = create_storeys(12).apply_scale((20 / 12, 1, 1))
    with suppress(ScenarioError):
        building = load_mesh(write_mesh(tmp_path / "hall.obj", mesh))
        np.testing.assert_allclose(get_corners(building), mesh.bounds, atol=1e-3)
