import numpy as np
import pytest
import trimesh
from PIL import Image

from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.scenario.loader import load_scenario
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.building import Building
from tilemesh.world.mesh_import import colors
from tilemesh.world.mesh_import.files import read_mesh_file
from tilemesh.world.sensor.camera import Sensor, unproject_frame
from tilemesh.world.world import build_world

SMALL_BUILDING = ["building.floors=2", "swarm.drones=12"]


def build_textured_world(*overrides):
    return build_world(
        load_scenario("demo", [*SMALL_BUILDING, "building.textures=true", *overrides])
    )


def test_textures_change_only_colours_and_repeat_from_the_seed():
    worlds = [build_textured_world(f"building.textures={x}") for x in ("false", "true", "true")]
    plain, textured, repeated = (world.render_frame(12, 30) for world in worlds)
    np.testing.assert_array_equal(worlds[0].building.vertices, worlds[1].building.vertices)
    np.testing.assert_array_equal(plain.depth, textured.depth)
    np.testing.assert_array_equal(plain.position, textured.position)
    np.testing.assert_array_equal(textured.color, repeated.color)
    counts = [len(np.unique(frame.color.reshape(-1, 3), axis=0)) for frame in (plain, textured)]
    assert counts[0] < 100 < 500 < counts[1]
    assert worlds[0].building.targets == ()


@pytest.mark.parametrize(
    ("overrides", "count_per_floor"),
    [
        (["seed=2"], 3),
        (["building.width_m=40", "building.depth_m=50"], 5),
        (["building.floor_height_m=1.5", "building.collapse=0.6"], 3),
    ],
)
def test_a_camera_reads_every_target(overrides, count_per_floor):
    building = build_textured_world(*overrides).building
    floors = [np.searchsorted(building.floor_levels_m, t.points[0, 2]) for t in building.targets]
    assert np.bincount(floors).tolist() == [0, count_per_floor, count_per_floor]
    sensor = Sensor(building, SensorSection(width=9, height=9))
    for points, bits in building.targets:
        right, down = 4 * (points[[1, 4]] - points[0])
        rotation = np.column_stack([right, down, np.cross(right, down)])
        np.testing.assert_allclose(rotation @ rotation.T, np.eye(3), atol=1e-9)
        frames = [sensor.render_frame(point - 0.08 * rotation[:, 2], rotation) for point in points]
        assert [np.unique(frame.color).item() for frame in frames] == (255 * bits).tolist()


def compute_gradient(points):
    return np.column_stack([60 * points[:, :2], np.full(len(points), 99)])


@pytest.mark.parametrize("name", ["vertices.ply", "image.obj", "image.glb", "reduced.glb"])
def test_frames_show_a_meshs_own_colours_per_pixel(tmp_path, monkeypatch, name):
    vertices = np.array([(0, 0, 0), (4, 0, 0), (4, 4, 0), (0, 4, 0)], float)
    mesh = trimesh.Trimesh(vertices, [(0, 1, 1), (0, 1, 2), (0, 2, 3)], process=False)
    if name == "vertices.ply":
        mesh.visual.vertex_colors = np.uint8(compute_gradient(vertices))
    else:
        rows, columns = (np.indices((64, 128)).reshape(2, -1) + 0.5) / [[16], [32]]
        pixels = compute_gradient(np.column_stack([columns, 4 - rows])).reshape(64, 128, 3)
        image = Image.fromarray(np.uint8(pixels.round()))
        material = trimesh.visual.material.SimpleMaterial(image, diffuse=[255] * 4)
        mesh.visual = trimesh.visual.TextureVisuals(vertices[:, :2] / 4 + (3, -2), material)
    if name == "reduced.glb":
        monkeypatch.setattr(colors, "MAX_TEXEL_COUNT", 3000)
    mesh.export(tmp_path / name)
    file = read_mesh_file(tmp_path / name)
    assert len(file.texture.images.texels) <= colors.MAX_TEXEL_COUNT
    corners, faces = np.float32(file.triangles.reshape(-1, 3)), np.int32([(0, 1, 2), (3, 4, 5)])
    bounds = (0, 0, 0), (4, 4, 3)
    building = Building(corners, faces, file.colors, bounds, (0,), (2, 2, 1), texture=file.texture)
    frame = Sensor(building, SensorSection()).render_frame((2, 2, 1), compute_rotation(0.4, -1.4))
    points, frame_colors = unproject_frame(frame)
    assert len(points) == frame.depth.size
    np.testing.assert_allclose(frame_colors, compute_gradient(points), atol=1.5)
