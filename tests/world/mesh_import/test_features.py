"""Rare features of valid mesh files, and files beyond the limits."""

import json
import struct

import numpy as np
import pytest
import trimesh
from scipy.spatial.transform import Rotation

from testbed.world.houses import create_house, create_world, write_mesh
from testbed.world.mesh_files import (
    MTL_TEXT,
    OBJ_TEXT,
    ORANGE,
    TRIANGLE,
    WALL_WITH_DOORWAY,
    encode_collada,
    encode_glb,
    encode_obj,
    encode_ply,
    join_numbers,
    measure_area,
    read_content,
)
from testbed.world.mesh_sites import create_boxes
from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world import host_limits
from tilemesh.world.mesh_import.files import read_mesh_file

INSTANCE = '<instance_node url="#component"/>'


def test_collada_lookat_places_its_node(tmp_path):
    nodes = f"<node><lookat>10 0 0 9 0 0 0 0 1</lookat>{INSTANCE}</node>"
    mesh = read_content(tmp_path / "site.dae", encode_collada(nodes=nodes))
    np.testing.assert_allclose(mesh.triangles, [[(10, 0, 0), (10, 4, 0), (10, 0, 3)]], atol=1e-9)


def test_collada_primitive_without_faces_is_ignored(tmp_path):
    content = encode_collada().replace("</mesh>", '<linestrips count="0"/></mesh>')
    assert np.array_equal(read_content(tmp_path / "site.dae", content).triangles, [TRIANGLE])


def test_faces_beyond_the_memory_limit_are_refused(tmp_path, monkeypatch):
    path = write_mesh(tmp_path / "house.ply", create_house())
    monkeypatch.setattr(host_limits, "_get_memory_limit", lambda: 1000)
    with pytest.raises(ScenarioError, match="of memory"):
        read_mesh_file(path)


def test_collada_empty_triangles_are_ignored(tmp_path):
    empty = '<triangles count="0"><input semantic="VERTEX" source="#corners"/></triangles>'
    content = encode_collada().replace("</mesh>", f"{empty}</mesh>")
    assert np.array_equal(read_content(tmp_path / "site.dae", content).triangles, [TRIANGLE])


def test_collada_accessor_offset_and_stride_are_applied(tmp_path):
    values = "7 7 7 " + join_numbers([(*point, 0, 0, 1) for point in TRIANGLE])
    content = encode_collada(values=values).replace('stride="3"', 'offset="3" stride="6"')
    assert np.array_equal(read_content(tmp_path / "site.dae", content).triangles, [TRIANGLE])


@pytest.mark.parametrize("declaration", ['<unit meter="0.3048"/>', "<up_axis>Y_UP</up_axis>"])
def test_collada_node_with_its_own_unit_or_axis_is_refused(tmp_path, declaration):
    content = encode_collada(nodes=f"<node><asset>{declaration}</asset>{INSTANCE}</node>")
    with pytest.raises(ScenarioError, match="their own unit or up axis"):
        read_content(tmp_path / "site.dae", content)


def test_collada_instances_are_counted_before_they_are_expanded(tmp_path):
    library, instance = "", INSTANCE
    for level in range(12):
        library += f'<node id="level{level}">{instance * 10}</node>'
        instance = f'<instance_node url="#level{level}"/>'
    content = encode_collada(nodes=f"<node>{instance}</node>")
    content = content.replace("</library_nodes>", f"{library}</library_nodes>")
    with pytest.raises(ScenarioError, match=f"{10**12:,} faces, and the limit"):
        read_content(tmp_path / "site.dae", content)


@pytest.mark.parametrize("fields", [{"weights": [0.5]}, {"skin": 0}])
def test_gltf_deformation_is_refused(tmp_path, fields):
    with pytest.raises(ScenarioError, match="skins and morph weights"):
        read_content(tmp_path / "site.glb", encode_glb(nodes=[{"mesh": 0, **fields}]))


def test_gltf_ktx_texture_is_reported(tmp_path):
    content = encode_glb(extensionsRequired=["KHR_texture_basisu"])
    assert "KTX2" in read_content(tmp_path / "site.glb", content).notes[0]


@pytest.mark.parametrize(
    ("suffix", "encode_polygon"),
    [
        (".obj", encode_obj),
        (".dae", encode_collada),
        (".ply", encode_ply),
        (".ply", lambda points: encode_ply(points, encoding="binary_little_endian")),
    ],
)
def test_concave_quadrilateral_is_not_filled(tmp_path, suffix, encode_polygon):
    for shift in range(4):
        points = np.roll([(0, 0, 0), (4, 0, 0), (1, 1, 0), (0, 4, 0)], shift, axis=0).tolist()
        mesh = read_content(tmp_path / f"site{suffix}", encode_polygon(points))
        assert measure_area(mesh) == pytest.approx(4)


def test_ascii_ply_with_mixed_faces_and_texture_coordinates_is_read(tmp_path):
    content = encode_ply([*TRIANGLE, (4, 3, 0), (0, 0, 1)], []).replace(b"face 0", b"face 2")
    content = content.replace(b"end_header", b"property list uchar float texcoord\nend_header")
    content += b"3 0 1 4 6 0 0 1 0 0 1\n4 0 1 3 2 8 0 0 1 0 1 1 0 1\n"
    assert measure_area(read_content(tmp_path / "site.ply", content)) == pytest.approx(14)


def test_asset_in_a_sibling_directory_is_found_by_its_path(tmp_path):
    (tmp_path / "models").mkdir()
    (tmp_path / "library").mkdir()
    (tmp_path / "library/site.mtl").write_text(MTL_TEXT)
    content = OBJ_TEXT.replace("site.mtl", "../library/site.mtl")
    assert read_content(tmp_path / "models/site.obj", content).colors.tolist() == [ORANGE] * 2


def test_symbolic_link_gives_the_format_of_a_target_without_a_suffix(tmp_path):
    path = write_mesh(tmp_path / "house.obj", create_house())
    path.symlink_to(path.rename(tmp_path / "9f3ab1"))
    assert create_world(path).building.floor_levels_m == (0, 3)


def test_non_planar_polygon_keeps_its_doorway_open(tmp_path):
    points = [(x, 0.1 * (index % 2), z) for index, (x, _, z) in enumerate(WALL_WITH_DOORWAY)]
    mesh = read_content(tmp_path / "site.obj", encode_obj(points))
    assert measure_area(mesh) == pytest.approx(13, abs=0.5)


@pytest.mark.parametrize(
    ("suffix", "encode_polygon"),
    [
        (".obj", encode_obj),
        (".dae", encode_collada),
        (".ply", encode_ply),
        (".ply", lambda points: encode_ply(points, encoding="binary_little_endian")),
    ],
)
def test_warped_wall_covers_only_its_outline(tmp_path, suffix, encode_polygon):
    random = np.random.default_rng(0)
    for shift in range(24):
        points = np.add(WALL_WITH_DOORWAY, np.outer(random.uniform(-0.2, 0.2, 8), (0, 1, 0)))
        rotation = Rotation.random(rng=random)
        content = encode_polygon(rotation.apply(np.roll(points, shift, axis=0)).tolist())
        mesh = read_content(tmp_path / f"site{suffix}", content)
        areas_m2 = np.abs(compute_area_vectors(mesh.triangles) @ rotation.apply((0, 1, 0)))
        assert areas_m2.sum() == pytest.approx(13, abs=0.01)


def test_ply_polygons_that_share_their_first_corner_stay_separate(tmp_path):
    points = [*WALL_WITH_DOORWAY, (0, 4, 3), (0, 4, 0)]
    content = encode_ply(points, [(0, 9, 1), range(8), (0, 1), (0, 7, 8, 9)])
    assert measure_area(read_content(tmp_path / "site.ply", content)) == pytest.approx(4 + 13 + 12)


@pytest.mark.parametrize("color", ["255 128 0", "1 0.502 0"])
def test_obj_vertex_colors_are_read_in_either_range(tmp_path, color):
    content = "".join(f"v {join_numbers(point)} {color}\n" for point in TRIANGLE) + "f 1 2 3\n"
    assert read_content(tmp_path / "site.obj", content).colors.tolist() == [ORANGE]


@pytest.mark.parametrize("padding", [b"\r\n", b"endsolid site", bytes(378)], ids=len)
def test_binary_stl_may_have_padding_but_no_undeclared_faces(tmp_path, padding):
    content = struct.pack("<80sI12fH", b"site", 1, 0, 0, 1, *np.ravel(TRIANGLE), 0)
    mesh = read_content(tmp_path / "site.stl", content + padding)
    assert np.array_equal(mesh.triangles, [TRIANGLE])
    with pytest.raises(ScenarioError):
        read_content(tmp_path / "site.stl", content + content[-50:] + padding)


def test_collada_material_without_its_texture_is_grey(tmp_path):
    content = encode_collada(diffuse='<texture texture="sampler" texcoord="uv"/>')
    assert read_content(tmp_path / "site.dae", content).colors.tolist() == [[170] * 3]


def test_dark_gltf_factor_keeps_its_precision(tmp_path):
    mesh = read_content(tmp_path / "site.glb", encode_glb(factor=(0.0015, 0.0021, 0.0056)))
    np.testing.assert_allclose(mesh.colors, [(5, 7, 17)], atol=1)


@pytest.mark.parametrize("corner_count", [8, 64])
def test_large_deck_keeps_its_round_opening(tmp_path, corner_count):
    step_rad = 2 * np.pi / corner_count
    angles_rad = 1.25 * np.pi - step_rad * (np.arange(corner_count + 1) % corner_count)
    opening = [(2 + np.cos(angle), 2 + np.sin(angle), 0) for angle in angles_rad]
    outline = [(0, 0, 0), (60, 0, 0), (60, 40, 0), (0, 40, 0), (0, 0, 0), *opening]
    mesh = read_content(tmp_path / "deck.obj", encode_obj(outline))
    assert measure_area(mesh) == pytest.approx(2400 - corner_count * np.sin(step_rad) / 2, abs=0.01)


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


def test_ascii_ply_with_tabs_is_read(tmp_path):
    data = create_boxes((0, 0, 0, 1, 2, 1)).export(file_type="ply", encoding="ascii")
    head, separator, tail = data.partition(b"property list ")
    (path := tmp_path / "box.ply").write_bytes(head + separator + tail.replace(b" ", b"\t"))
    assert len(read_mesh_file(path).triangles) == 12
