"""Small files in the forms that the formats allow and that exporters write."""

import io
import json
import struct

import DracoPy
import numpy as np
import pytest
import trimesh
from PIL import Image

from testbed.world.mesh_files import (
    GREY,
    MTL_TEXT,
    OBJ_TEXT,
    ORANGE,
    TRIANGLE,
    WALL_WITH_DOORWAY,
    encode_collada,
    encode_glb,
    encode_obj,
    encode_ply,
    encode_png,
    join_numbers,
    measure_area,
    read_content,
)
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.mesh_import.files import read_mesh_file

WALL_AREA_M2 = 13
UTM_OFFSET = (691234.91, 5335678.91, 520)
STL_TEXT = (
    "solid Gebäude\n facet normal 0 0 1\n  outer loop\n   vertex 0 0 0\n   vertex 4.0E+00 0 0\n"
    "   vertex 0 3 0\n  endloop\n endfacet\nendsolid Gebäude\n"
)
COLLADA_TEXTURE = '<texture texture="sampler" texcoord="uv"/>'


# A linear 0.5 is 188 in sRGB, and a linear 0.25 is 137.
@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"factor": (1, 0.5, 0)}, [255, 188, 0]),
        ({"texel": ORANGE}, ORANGE),
        ({"texel": (255, 188, 255), "factor": (1, 0.5, 0)}, [255, 137, 0]),
        ({"vertex_color": np.float32([1, 0.5, 0])}, [255, 188, 0]),
        ({"vertex_color": np.uint16([65535, 32768, 0, 65535])}, [255, 188, 0]),
        ({"vertex_color": np.uint8([255, 128, 0, 255]), "factor": (0.5, 0.5, 1)}, [188, 137, 0]),
        ({"vertex_color": np.float32([1, 0.5, 0]), "texel": (255, 188, 255)}, [255, 137, 0]),
        ({}, GREY),
    ],
)
def test_gltf_color_is_the_linear_product_of_factor_texture_and_vertex_color(
    tmp_path, options, expected
):
    colors = read_content(tmp_path / "site.glb", encode_glb(**options)).colors
    np.testing.assert_allclose(colors, [expected], atol=1)


def create_transform(**properties):
    return {"extensions": {"KHR_texture_transform": properties}}


@pytest.mark.parametrize(
    ("uv_sets", "info", "sampler", "expected_texel"),
    [
        ([(0.125, 0.375)], {}, {}, (0, 1)),
        ([(1.125, -0.375)], {}, {}, (0, 2)),
        ([(1.125, -0.375)], {}, {"wrapS": 33071, "wrapT": 33071}, (3, 0)),
        ([(1, 0)], {}, {"wrapS": 33071, "wrapT": 33071}, (3, 0)),
        ([(3.125, -0.375)], {}, {"wrapS": 33648, "wrapT": 33648}, (3, 1)),
        ([(-2.875, 5.375)], {}, {"wrapT": 33071}, (0, 3)),
        ([(0, 0), (0.625, 0.375)], {"texCoord": 1}, {}, (2, 1)),
        ([(0, 0), (0.625, 0.375)], create_transform(texCoord=1), {}, (2, 1)),
        ([(0.125, 0.25)], create_transform(offset=[0.25, 0.5], scale=[3, 0.5]), {}, (2, 2)),
        # The example of the extension, which shows the image's lower left quadrant.
        (
            [(0.25, 0.75)],
            create_transform(offset=[0, 1], rotation=np.pi / 2, scale=[0.5, 0.5]),
            {"wrapS": 33071, "wrapT": 33071},
            (1, 3),
        ),
    ],
)
def test_gltf_texture_is_mapped_as_its_material_says(
    tmp_path, uv_sets, info, sampler, expected_texel
):
    """A texel's red and green are 80 times its column and its row."""
    rows, columns = np.indices((4, 4), np.uint8) * 80
    image = io.BytesIO()
    Image.fromarray(np.dstack([columns, rows, rows * 0])).save(image, "png")
    content = encode_glb(
        texel=GREY,
        uv_sets=uv_sets,
        image=image.getvalue(),
        materials=[{"pbrMetallicRoughness": {"baseColorTexture": {"index": 0, **info}}}],
        textures=[{"source": 0, "sampler": 0}],
        samplers=[sampler],
    )
    (color,) = read_content(tmp_path / "site.glb", content).colors
    assert color[:2] == pytest.approx(np.multiply(expected_texel, 80), abs=1)


def test_gltf_node_transforms_compose(tmp_path):
    quarter_turn = [0, 0, 0.5**0.5, 0.5**0.5]
    nodes = [
        {"translation": [10, 0, 0], "rotation": quarter_turn, "scale": [2, 1, 1], "children": [1]},
        {"mesh": 0, "matrix": [1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, 0, 5, 1]},
        {"mesh": 0, "name": "in no scene"},
    ]
    mesh = read_content(tmp_path / "site.GLB", encode_glb(nodes=nodes))
    np.testing.assert_allclose(mesh.triangles, [[(10, 0, 5), (10, 8, 5), (7, 0, 5)]], atol=1e-6)
    assert (mesh.scale, mesh.up_axis) == (1, "y")


@pytest.mark.parametrize(
    ("key", "name"),
    [
        ("extensionsRequired", "EXT_meshopt_compression"),
        ("extensionsUsed", "EXT_mesh_gpu_instancing"),
    ],
)
def test_gltf_extension_that_hides_geometry_is_refused(tmp_path, key, name):
    with pytest.raises(ScenarioError, match=name):
        read_content(tmp_path / "site.glb", encode_glb(**{key: [name]}))


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("\n", "\r\n"),
        ("\n", "\r"),
        (" ", "\t"),
        ("v 4 0 0", "v\t4 0 0"),
        ("v 4 0 0", "  v 4 0 0"),
        ("v 4 0 0", "v 4 \\\n0 0"),
        ("v 4 0 0", "v 4 0 0 # east"),
        ("v 4 0 0", "v 4 0 0 1.0"),
        ("mtllib", "\ufeffmtllib"),
        ("mtllib", "# mtllib written by hand\nmtllib"),
        ("f 1/1 2/1 3/1", "f -3/-1 -2/-1 -1/-1"),
        ("f 1/1 2/1 3/1", "vn 0 0 1\nf -3//-1 -2//-1 -1//-1\nl 1 2\np 1"),
    ],
)
def test_obj_reads_the_same_however_it_is_saved(tmp_path, old, new):
    (tmp_path / "site.mtl").write_text(MTL_TEXT)
    mesh = read_content(tmp_path / "site.obj", OBJ_TEXT.replace(old, new))
    assert np.array_equal(mesh.triangles, [TRIANGLE, np.add(TRIANGLE, (0, 0, 5))])
    assert (mesh.colors.tolist(), mesh.missing_assets) == ([ORANGE] * 2, [])


@pytest.mark.parametrize(
    "content",
    [
        MTL_TEXT.encode("utf-8-sig"),
        f"# Gebäude\r\n{MTL_TEXT}".encode("cp1252"),
        b"newmtl paint\nKd 0.6 0.6 0.6\nmap_Kd old paint.png\n",
        b"newmtl paint\n\tmap_Kd -s 1 1 1 -o -0.5 0 -clamp on old paint.png\n",
    ],
)
def test_mtl_reads_the_same_however_it_is_saved(tmp_path, content):
    (tmp_path / "site.mtl").write_bytes(content)
    (tmp_path / "old paint.png").write_bytes(encode_png(ORANGE))
    assert read_content(tmp_path / "site.obj", OBJ_TEXT).colors.tolist() == [ORANGE] * 2


def test_obj_without_its_mtl_is_grey_and_names_the_file(tmp_path):
    mesh = read_content(tmp_path / "site.obj", OBJ_TEXT)
    assert (mesh.colors.tolist(), mesh.missing_assets) == ([GREY] * 2, ["site.mtl"])


@pytest.mark.parametrize("header", ["", "mtllib site.mtl\nusemtl plain\n"])
def test_obj_vertex_colors_override_the_material(tmp_path, header):
    (tmp_path / "site.mtl").write_text("newmtl plain\nKd 0.8 0.8 0.8\n")
    lines = [f"v {join_numbers(point)} 1 0.502 0\n" for point in TRIANGLE]
    mesh = read_content(tmp_path / "site.obj", "".join([header, *lines, "f 1 2 3\n"]))
    assert mesh.colors.tolist() == [ORANGE]


@pytest.mark.parametrize(
    ("suffix", "encode_polygon"),
    [
        (".obj", encode_obj),
        (".ply", encode_ply),
        (".ply", lambda points: encode_ply(points, encoding="binary_little_endian")),
        (".dae", encode_collada),
    ],
)
@pytest.mark.parametrize("direction", [1, -1])
def test_concave_polygon_keeps_its_doorway_open(tmp_path, suffix, encode_polygon, direction):
    for shift in range(len(WALL_WITH_DOORWAY)):
        points = np.roll(WALL_WITH_DOORWAY[::direction], shift, axis=0).tolist()
        mesh = read_content(tmp_path / f"site{suffix}", encode_polygon(points))
        assert measure_area(mesh) == pytest.approx(WALL_AREA_M2)


def test_polygon_with_a_cut_to_a_window_keeps_it_open_on_both_sides(tmp_path):
    outline = [(0, 0), (5, 0), (5, 3), (0, 3), (0, 0), (1, 1), (1, 2), (3, 2), (3, 1), (1, 1)]
    front = [(0.6 * u, 0.8 * u, z) for u, z in outline]
    reverse_side = f"f 1 {join_numbers(range(len(front), 1, -1))}\n"
    mesh = read_content(tmp_path / "site.obj", encode_obj(front) + reverse_side)
    assert measure_area(mesh) == pytest.approx(2 * 13)


def test_folded_triangles_stay_as_declared(tmp_path):
    points = [(0, 0, 0), (4, 0, 0), (0, 4, 0), (1, 1, 0)]
    mesh = read_content(tmp_path / "site.ply", encode_ply(points, [(0, 1, 2), (0, 2, 3)]))
    assert np.array_equal(mesh.triangles, np.array(points)[[(0, 1, 2), (0, 2, 3)], :])


@pytest.mark.parametrize("encoding", ["ascii", "binary_little_endian", "binary_big_endian"])
@pytest.mark.parametrize(
    "properties",
    [
        {"uchar red": 255, "uchar green": 128, "uchar blue": 0},
        {"float red": 1, "float green": 0.502, "float blue": 0},
        {"float s": 0, "float t": 0, "uchar red": 255, "uchar green": 128, "uchar blue": 0},
    ],
)
def test_ply_encodings_agree(tmp_path, encoding, properties):
    content = encode_ply(TRIANGLE, encoding=encoding, properties=properties, comment="Gebäude")
    mesh = read_content(tmp_path / "site.PLY", content)
    assert np.array_equal(mesh.triangles, [TRIANGLE])
    assert mesh.colors.tolist() == [ORANGE]


def test_ply_texture_is_read_or_reported(tmp_path):
    properties = {"float s": 0, "float t": 0}
    content = encode_ply(TRIANGLE, properties=properties, comment="TextureFile paint.png")
    mesh = read_content(tmp_path / "site.ply", content)
    assert (mesh.colors.tolist(), mesh.missing_assets) == ([GREY], ["paint.png"])
    (tmp_path / "paint.png").write_bytes(encode_png(ORANGE))
    assert read_mesh_file(tmp_path / "site.ply").colors.tolist() == [ORANGE]


@pytest.mark.parametrize("encoding", ["ascii", "binary_little_endian", "binary_big_endian"])
@pytest.mark.parametrize("suffix", [b"", b"\r\n"])
def test_ply_with_mixed_polygons_is_read(tmp_path, encoding, suffix):
    """The rows of 4, 3 and 5 corners are as long as three rows of 4."""
    points = [*TRIANGLE, (4, 3, 0), (0, 0, 1), (2, 4, 0)]
    content = encode_ply(points, [(0, 1, 3, 2), (0, 1, 4), (0, 1, 3, 5, 2)], encoding)
    if encoding == "ascii":
        content = b"\xef\xbb\xbf" + content.replace(b"\n3", b"\n\n3").replace(b"\n", b"\r\n")
    assert measure_area(read_content(tmp_path / "site.ply", content + suffix)) == pytest.approx(28)


def test_mixed_binary_ply_keeps_face_colors_beside_other_elements(tmp_path):
    content = encode_ply([*TRIANGLE, (4, 3, 0)], [], "binary_little_endian")
    declarations = [f"property uchar {name}\n" for name in ("red", "green", "blue")]
    declarations += ["element edge 1\nproperty int vertex1\nproperty int vertex2\nend_header"]
    content = content.replace(b"face 0", b"face 2").replace(
        b"end_header", "".join(declarations).encode()
    )
    content += struct.pack("<B3i3BB4i3B2i", 3, 0, 1, 2, *ORANGE, 4, 0, 1, 3, 2, 9, 9, 9, 0, 1)
    assert read_content(tmp_path / "site.ply", content).colors.tolist() == [ORANGE, *[[9] * 3] * 2]


@pytest.mark.parametrize(
    ("suffix", "encode_polygon"),
    [
        (".obj", encode_obj),
        (".ply", lambda points: encode_ply(points).decode()),
        (".dae", encode_collada),
    ],
)
@pytest.mark.parametrize("separator", [".", ","])
def test_georeferenced_text_keeps_its_digits(tmp_path, suffix, encode_polygon, separator):
    points = np.add(TRIANGLE, UTM_OFFSET)
    content = encode_polygon(points.tolist()).replace(".91", f"{separator}91")
    mesh = read_content(tmp_path / f"site{suffix}", content)
    assert (mesh.triangles.tolist(), mesh.resolution) == ([points.tolist()], 0)


@pytest.mark.parametrize(
    "transform",
    ["<translate>{} {} {}</translate>", "<matrix>1 0 0 {} 0 1 0 {} 0 0 1 {} 0 0 0 1</matrix>"],
)
def test_georeferenced_collada_node_keeps_its_digits(tmp_path, transform):
    nodes = f'<node>{transform.format(*UTM_OFFSET)}<instance_node url="#component"/></node>'
    mesh = read_content(tmp_path / "site.dae", encode_collada(nodes=nodes))
    assert np.array_equal(mesh.triangles, [np.add(TRIANGLE, UTM_OFFSET)])


def test_georeferenced_single_precision_is_detected(tmp_path):
    content = encode_ply(np.add(TRIANGLE, UTM_OFFSET), encoding="binary_little_endian")
    assert read_content(tmp_path / "site.ply", content).resolution == 0.5


@pytest.mark.parametrize("reference", ['target="#paint"', 'url="#effect"'])
def test_collada_geometry_with_a_broken_material_is_grey(tmp_path, reference):
    content = encode_collada().replace(reference, reference.replace("#", "#old_"))
    mesh = read_content(tmp_path / "site.dae", content)
    assert mesh.colors.tolist() == [GREY]
    assert "paint" in mesh.missing_assets[0]


def test_gltf_mesh_under_a_camera_is_read(tmp_path):
    cameras = [{"type": "perspective", "perspective": {"yfov": 1, "znear": 1, "aspectRatio": 1}}]
    content = encode_glb(nodes=[{"camera": 0, "children": [1]}, {"mesh": 0}], cameras=cameras)
    assert len(read_content(tmp_path / "site.glb", content).triangles) == 1


def test_gltf_geometry_that_is_left_out_is_reported(tmp_path):
    triangles, lines = ({"attributes": {"POSITION": 0}, "mode": mode} for mode in (4, 3))
    content = encode_glb(meshes=[{"primitives": [triangles, lines]}, {"primitives": [triangles]}])
    mesh = read_content(tmp_path / "site.glb", content)
    assert "lines" in mesh.notes[0]
    assert "omits 1 of" in mesh.warnings[0]


def test_draco_gltf_is_read_and_a_damaged_part_is_refused(tmp_path):
    box = trimesh.creation.box()
    data = DracoPy.encode(np.array(box.vertices), np.array(box.faces))
    attributes = {"attributes": {"POSITION": 0}}
    extensions = {"KHR_draco_mesh_compression": attributes | {"bufferView": 0}}
    document = {
        "scenes": [{"nodes": [0]}],
        "nodes": [{"mesh": 0}],
        "meshes": [{"primitives": [attributes | {"indices": 1, "extensions": extensions}]}],
        "accessors": [
            {"componentType": 5126, "count": 8, "type": "VEC3"},
            {"componentType": 5123, "count": 36, "type": "SCALAR"},
        ],
        "bufferViews": [{"buffer": 0, "byteLength": len(data)}],
        "buffers": [{"uri": "site%20data.bin", "byteLength": len(data)}],
    }
    path = tmp_path / "site.gltf"
    with pytest.raises(ScenarioError, match=r"data\.bin"):
        read_content(path, "\ufeff" + json.dumps(document))
    (tmp_path / "site data.bin").write_bytes(data)
    assert measure_area(read_mesh_file(path)) == pytest.approx(6, abs=0.01)
    (tmp_path / "site data.bin").write_bytes(bytes(len(data)))
    with pytest.raises(ScenarioError, match="the data of the mesh"):
        read_mesh_file(path)


@pytest.mark.parametrize(
    ("line", "message"), [("surf 0 1 0 1 1 2 3", "free-form"), ("f 2 1 0", "index 0")]
)
def test_obj_geometry_that_would_be_misread_is_refused(tmp_path, line, message):
    with pytest.raises(ScenarioError, match=message):
        read_content(tmp_path / "site.obj", encode_obj(TRIANGLE) + line)


def test_stl_with_an_unterminated_solid_is_reported(tmp_path):
    mesh = read_content(tmp_path / "site.stl", STL_TEXT + STL_TEXT.partition("endsolid")[0])
    assert "1 of the file's 2 faces" in mesh.warnings[0]


def test_ascii_ply_without_its_last_faces_is_refused(tmp_path):
    content = encode_ply(TRIANGLE, [(0, 1, 2), (2, 1, 0), (1, 2, 0)])
    with pytest.raises(ScenarioError, match="truncated"):
        read_content(tmp_path / "site.ply", content.removesuffix(b"3 1 2 0\n"))


@pytest.mark.parametrize(
    "content",
    [
        STL_TEXT.encode("utf-8-sig"),
        STL_TEXT.encode("cp1252"),
        STL_TEXT.upper().replace("\n", "\r\n").encode(),
        struct.pack("<80sI12fH", b"solid, but binary \xff", 1, 0, 0, 1, *np.ravel(TRIANGLE), 0),
    ],
    ids=["bom", "cp1252", "upper-case-crlf", "binary"],
)
def test_stl_reads_the_same_however_it_is_saved(tmp_path, content):
    assert np.array_equal(read_content(tmp_path / "site.STL", content).triangles, [TRIANGLE])


def test_collada_comment_among_numbers_is_skipped(tmp_path):
    content = encode_collada(primitive="triangles", indices="<p>0 1 <!-- last corner --> 2</p>")
    assert len(read_content(tmp_path / "site.dae", content).triangles) == 1


def test_collada_components_are_instanced_with_their_transforms(tmp_path):
    instance = '<instance_node url="#component"/>'
    transform = "<translate>10 0 0</translate><rotate>0 0 1 90</rotate><scale>2 1 1</scale>"
    content = encode_collada(nodes=f"<node>{instance}<node>{transform}{instance}</node></node>")
    mesh = read_content(tmp_path / "site.DAE", "\ufeff" + content.replace("\n", "\r\n"))
    expected = [TRIANGLE, [(10, 0, 0), (10, 8, 0), (7, 0, 0)]]
    np.testing.assert_allclose(sorted(mesh.triangles.tolist()), expected, atol=1e-5)
    assert mesh.colors.tolist() == [ORANGE] * 2


@pytest.mark.parametrize(
    ("primitive", "indices"),
    [("polygons", "0 1 3 2"), ("trifans", "0 1 3 2"), ("tristrips", "0 1 2 3")],
)
def test_collada_primitives_are_triangulated(tmp_path, primitive, indices):
    points = [*TRIANGLE, (4, 3, 0)]
    content = encode_collada(points, primitive=primitive, indices=f"<p>{indices}</p>")
    assert measure_area(read_content(tmp_path / "site.dae", content)) == pytest.approx(12)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (
            {"primitive": "polygons", "indices": "<p>0 1 2</p><ph><p>0 5 6 7</p><h>1 2 3</h></ph>"},
            "export it triangulated",
        ),
        ({"values": "0.5 0 0"}, "'#part' is unreadable"),
        ({"nodes": '<node><instance_geometry url="#annex"/></node>'}, "'#annex' is unreadable"),
        (
            {"nodes": '<node><matrix>1 0</matrix><instance_node url="#component"/></node>'},
            "<matrix>",
        ),
        (
            {"nodes": '<node><skew>9 0 0 1 1 0 0</skew><instance_node url="#component"/></node>'},
            "<skew>",
        ),
        ({"nodes": '<node><instance_node url="annex.dae#wall"/></node>'}, "annex.dae#wall"),
    ],
)
def test_collada_geometry_that_would_be_dropped_is_refused(tmp_path, fields, message):
    with pytest.raises(ScenarioError, match=message):
        read_content(tmp_path / "site.dae", encode_collada(WALL_WITH_DOORWAY, **fields))


def test_collada_texture_is_found_by_its_uri_or_reported(tmp_path):
    content = encode_collada(image="file:///C:/maps/old%20paint.png", diffuse=COLLADA_TEXTURE)
    assert len(read_content(tmp_path / "site.dae", content).missing_assets) == 1
    (tmp_path / "old paint.png").write_bytes(encode_png(ORANGE))
    assert read_mesh_file(tmp_path / "site.dae").colors.tolist() == [ORANGE]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("points.obj", "v 0 0 0\nv 1 0 0\nv 0 1 0\n"),
        ("points.ply", encode_ply(TRIANGLE, faces=[], encoding="binary_little_endian")),
        (
            "points.glb",
            encode_glb(meshes=[{"primitives": [{"attributes": {"POSITION": 0}, "mode": 0}]}]),
        ),
    ],
    ids=["obj", "ply", "glb"],
)
def test_point_cloud_is_refused(tmp_path, name, content):
    with pytest.raises(ScenarioError, match="point cloud"):
        read_content(tmp_path / name, content)
