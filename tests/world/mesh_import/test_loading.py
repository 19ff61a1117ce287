import numpy as np
import pytest
import trimesh
from PIL import Image

from testbed.sample_data import get_sample_path
from testbed.world.flight_plans import list_sweepers, measure_coverage, measure_min_clearance
from testbed.world.houses import create_house, create_world, get_corners, load_mesh, write_mesh
from testbed.world.mesh_sites import create_boxes
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import MESH_SUFFIXES
from tilemesh.world.mesh_import import files

HOUSE_CORNERS = [[0, 0, -0.2], [10, 8, 6]]


@pytest.mark.parametrize(
    ("name", "keys"),
    [
        ("house.stl", {"scale": 0.001, "up_axis": "z"}),
        ("house.OBJ", {"scale": 0.01, "up_axis": "y"}),
        ("house.ply", {"scale": 0.0254, "up_axis": "x"}),
        ("house.drc", {"scale": 1, "up_axis": "z"}),
        ("house.glb", {}),
        ("house.gltf", {}),
    ],
)
def test_floors_and_entrance_are_found_in_any_unit_and_axis(tmp_path, name, keys):
    unit_m, up_axis = keys.get("scale", 1), keys.get("up_axis", "y")
    building = load_mesh(write_mesh(tmp_path / name, create_house(), unit_m, up_axis), **keys)
    np.testing.assert_allclose(get_corners(building), HOUSE_CORNERS, atol=1e-4)
    assert building.floor_levels_m == (0, 3)
    assert building.entrance == pytest.approx((4.6, -0.3, 1.25), abs=0.35)
    assert building.notes == ()


@pytest.mark.parametrize("up_axis", ["x", "y", "z"])
def test_collada_declarations_are_applied(tmp_path, up_axis):
    path = write_mesh(tmp_path / "house.dae", create_house(), 0.0254, up_axis)
    declarations = f'<unit name="inch" meter="0.0254"/><up_axis>{up_axis.upper()}_UP</up_axis>'
    path.write_text(path.read_text().replace("<up_axis>Y_UP</up_axis>", declarations))
    np.testing.assert_allclose(get_corners(load_mesh(path)), HOUSE_CORNERS, atol=1e-4)


def test_keys_override_the_file_and_the_geometry(tmp_path):
    path = write_mesh(tmp_path / "house.glb", create_house(), 0.3048)
    keys = {"entrance": (2, 2, 1), "floor_levels_m": (0.1,), "bounds": ((0, 0, -1), (5, 8, 3))}
    building = load_mesh(path, scale=0.3048, up_axis="z", **keys)
    np.testing.assert_allclose(get_corners(building), HOUSE_CORNERS, atol=1e-4)
    assert {key: getattr(building, key) for key in keys} == keys


def test_obj_with_byte_order_mark_crlf_and_latin_1_reads_like_a_clean_one(tmp_path):
    path = write_mesh(tmp_path / "house.obj", create_house())
    expected = load_mesh(path).vertices
    lines = [line for line in path.read_bytes().splitlines() if line[:2] in (b"v ", b"f ")]
    path.write_bytes(b"\xef\xbb\xbf" + b"\r\n".join([*lines, b"# Geb\xe4ude"]))
    assert np.array_equal(load_mesh(path).vertices, expected)


def test_georeferenced_mesh_keeps_its_precision(tmp_path):
    mesh = create_house().apply_translation((500_000, 5_400_000, 0))
    building = load_mesh(write_mesh(tmp_path / "house.obj", mesh), entrance=(500_002, 5_400_002, 1))
    np.testing.assert_allclose(get_corners(building), HOUSE_CORNERS, atol=1e-4)
    assert building.entrance == (2, 2, 1)
    assert "5400000" in building.notes[-1]


def test_texture_is_found_in_a_sibling_directory_or_reported(tmp_path):
    (tmp_path / "meshes").mkdir()
    path = tmp_path / "meshes" / "slab.obj"
    path.write_text(
        "mtllib slab.mtl\nusemtl paint\nv 0 0 0\nv 9 0 0\nv 0 9 0\nv 9 9 0\n"
        "vt 0.25 0.75\nvt 0.75 0.25\nf 1/1 2/1 3/1\nf 2/2 4/2 3/2\n"
    )
    path.with_suffix(".mtl").write_text("newmtl paint\nKd 0 1 0\nmap_Kd C:\\maps\\Paint.PNG\n")
    untextured = files.read_mesh_file(path)
    assert untextured.missing_assets == ["Paint.PNG"]
    assert untextured.colors.tolist() == [[0, 255, 0]] * 2
    (tmp_path / "materials" / "textures").mkdir(parents=True)
    texels = np.array([[[255, 0, 0], [0, 0, 0]], [[0, 0, 0], [0, 0, 255]]], np.uint8)
    Image.fromarray(texels).save(tmp_path / "materials" / "textures" / "paint.png")
    textured = files.read_mesh_file(path)
    assert textured.missing_assets == []
    assert sorted(textured.colors.tolist()) == [[0, 0, 255], [255, 0, 0]]


@pytest.mark.parametrize("name", ["house.ply", "house.obj", "house.dae"])
def test_vertex_colors_are_read(tmp_path, name):
    mesh = create_house()
    mesh.visual.vertex_colors = (10, 120, 200, 255)
    colors = files.read_mesh_file(write_mesh(tmp_path / name, mesh)).colors
    assert np.abs(colors - np.array([10, 120, 200])).max() <= 1


def test_instances_are_placed_by_their_transforms(tmp_path):
    scene = trimesh.Scene({"box": create_boxes((0, 0, 0, 1, 1, 1))})
    transform = trimesh.transformations.translation_matrix((5, 0, 0))
    scene.graph.update("copy", matrix=transform, geometry="box")
    scene.export(tmp_path / "boxes.glb")
    triangles = files.read_mesh_file(tmp_path / "boxes.glb").triangles
    assert len(triangles) == 24
    assert triangles.max(axis=(0, 1)).tolist() == [6, 1, 1]


@pytest.mark.parametrize("suffix", MESH_SUFFIXES)
@pytest.mark.parametrize("damage", ["empty", "garbage", "truncated"])
def test_damaged_files_are_refused(tmp_path, suffix, damage):
    path = write_mesh(tmp_path / f"house{suffix}", create_house())
    data = {"empty": b"", "garbage": np.random.default_rng(0).bytes(999)}
    path.write_bytes(data.get(damage, path.read_bytes()[: min(700, path.stat().st_size // 2)]))
    with pytest.raises(ScenarioError, match=r"building\.path"):
        load_mesh(path)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"scale": 150}, r"1,502 x 1,202 x .* building\.scale"),
        ({"bounds": ((50, 50, 0), (60, 60, 5))}, r"building\.bounds contains none"),
        ({"bounds": ((1, 1, 2.7), (5, 5, 3.1))}, "no flyable space"),
        ({"floor_levels_m": (0, 300)}, r"building\.floor_levels_m: 300"),
    ],
)
def test_impossible_keys_are_refused(tmp_path, keys, message):
    with pytest.raises(ScenarioError, match=message):
        load_mesh(write_mesh(tmp_path / "house.stl", create_house()), **keys)


def test_limits_are_checked_before_parsing(tmp_path):
    with (tmp_path / "large.stl").open("wb") as file:
        file.truncate(files.MAX_MESH_BYTES + 1)
    with pytest.raises(ScenarioError, match="bytes, and the limit is"):
        load_mesh(tmp_path / "large.stl")
    (tmp_path / "large.ply").write_text("ply\nformat ascii 1.0\nelement face 5000001\n")
    with pytest.raises(ScenarioError, match="5,000,001 faces, and the limit is"):
        load_mesh(tmp_path / "large.ply")


@pytest.mark.parametrize("entrance", ["[0.1, 4, 1]", "[40, 4, 1]", "[-40, 4, 1]"])
def test_entrance_outside_flyable_space_is_refused(tmp_path, entrance):
    path = write_mesh(tmp_path / "house.stl", create_house())
    with pytest.raises(ScenarioError, match=r"building\.entrance"):
        create_world(path, f"building.entrance={entrance}")


def test_house_with_mixed_winding_is_entered_through_the_roof(tmp_path):
    mesh = create_house(has_door=False, has_roof_hole=True)
    mesh.faces[::2] = mesh.faces[::2, ::-1]
    world = create_world(write_mesh(tmp_path / "house.ply", mesh))
    assert world.building.entrance[2] < 1.5
    assert all(item.keyframes[:, 3].max() > 6 for item in world.flight_plan.flights.values())
    assert measure_min_clearance(world.building, world.flight_plan) >= 0.15
    assert measure_coverage(world).min() >= 0.9


def test_sealed_house_is_flown_from_inside(tmp_path):
    path = write_mesh(tmp_path / "house.stl", create_house(has_door=False))
    world = create_world(path)
    assert world.building.entrance == pytest.approx((5, 4, 1.25), abs=0.5)
    assert {flight.floor for flight in list_sweepers(world.flight_plan)} == {0, 1}
    assert world.flight_plan.warnings == ()
    outside = create_world(path, "building.entrance=[5, -0.6, 1]")
    assert "cannot be reached" in outside.flight_plan.warnings[0]


def test_cavity_is_preferred_to_the_larger_solid_around_it(tmp_path):
    cavity = create_boxes((3, 3, 1, 9, 7, 4))
    cavity.invert()
    path = write_mesh(tmp_path / "cave.stl", create_boxes((0, 0, 0, 12, 10, 6)) + cavity)
    points = create_world(path, 'building.up_axis="z"').flight_plan.flyable_points
    assert np.array_equal(points, points.clip(*cavity.bounds))


def test_open_shell_is_flown_inside_only(tmp_path):
    tunnel = create_boxes((0, 0, 0, 14, 5, 3))
    tunnel.update_faces(np.abs(tunnel.face_normals[:, 0]) < 0.5)
    world = create_world(write_mesh(tmp_path / "tunnel.obj", tunnel), 'building.up_axis="z"')
    points = np.concatenate([item.keyframes[:, 1:] for item in world.flight_plan.flights.values()])
    assert np.array_equal(points[:, 1:], points[:, 1:].clip(0, (5, 3)))
    assert np.ptp(points[:, 0]) > 11


def test_building_without_a_ground_slab_keeps_its_lowest_storey(tmp_path):
    canopy = create_boxes((0, 0, 2.8, 9, 9, 3), (0, 0, 5.8, 9, 9, 6), (4, 4, 0, 4.5, 4.5, 6))
    world = create_world(write_mesh(tmp_path / "canopy.stl", canopy))
    assert world.building.floor_levels_m == (0, 3)
    assert {flight.floor for flight in list_sweepers(world.flight_plan)} == {0, 1}
    assert all(station.position[2] % 3 < 0.2 for station in world.flight_plan.stations[1:])


@pytest.mark.parametrize(
    ("name", "size_m", "floor_count", "inside_point"),
    [
        ("parking_garage.dae", (60.5, 41.5, 45.9), 8, (-20.4, -3.9, 2.2)),
        ("collapsed_fire_station.dae", (28.0, 18.3, 12.5), 2, (-7.4, -1.7, 8.3)),
        ("collapsed_house.dae", (10.8, 8.6, 3.9), 1, (-1.3, 2.7, 1.7)),
        ("Tunnel_Intersection.obj", (15.0, 15.0, 4.1), 1, (0, 7.5, 1.5)),
        ("duplex.glb", (9.3, 26.6, 8.2), 2, (7.3, -2.4, 4.7)),
    ],
)
def test_sample_meshes_load(name, size_m, floor_count, inside_point):
    path = get_sample_path(f"meshes/{name.split('.')[0].lower()}/meshes/{name}")
    world = create_world(path, *["building.scale=0.01"] * (path.suffix == ".obj"))
    assert np.ptp(world.building.vertices, axis=0) == pytest.approx(size_m, abs=0.06)
    assert len(world.building.floor_levels_m) == floor_count
    assert np.linalg.norm(world.flight_plan.flyable_points - inside_point, axis=1).min() < 1
