"""Colours and textures of meshes as scanning software saves them."""

import io
import struct

import numpy as np
import pytest
from PIL import Image

from testbed.world.mesh_files import (
    GREY,
    ORANGE,
    TRIANGLE,
    encode_collada,
    encode_glb,
    encode_png,
    join_numbers,
    measure_area,
    read_content,
)
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.mesh_import import colors

RED, BLUE, BROWN = [200, 0, 0], [0, 0, 200], [200, 100, 50]
SQUARE = [(0, 0, 0), (1, 0, 0), (1, 0, 1), (0, 0, 1)]
CODES = {"uchar": "B", "uint16": "H", "ushort": "H", "int": "i", "float": "f", "double": "d"}
FORMATS = ["obj", "ply", "dae", "glb", "external.glb"]
ENCODINGS = pytest.mark.parametrize(
    "encoding", ["ascii", "binary_little_endian", "binary_big_endian"]
)


def encode_elements(encoding, texture_names, vertex, face):
    """`vertex` and `face` map each property's declaration to its values."""
    lines = ["ply", f"format {encoding} 1.0", *(f"comment TextureFile {x}" for x in texture_names)]
    body, order = b"", ">" if "big" in encoding else "<"
    positions = {
        f"float {axis}": values for axis, values in zip("xyz", np.transpose(SQUARE), strict=True)
    }
    for name, element in ("vertex", positions | vertex), ("face", face):
        rows = list(zip(*element.values(), strict=True))
        lines += [f"element {name} {len(rows)}", *(f"property {item}" for item in element)]
        for row in rows:
            codes, values = "", []
            for declaration, value in zip(element, row, strict=True):
                code, is_list = CODES[declaration.split()[-2]], declaration.startswith("list")
                codes += "B" + code * len(value) if is_list else code
                values += [len(value), *value] if is_list else [value]
            text = (" ".join(map(str, values)) + "\n").encode()
            body += text if encoding == "ascii" else struct.pack(order + codes, *values)
    return "\n".join([*lines, "end_header\n"]).encode() + body


def declare_colors(type_name, rows):
    return {
        f"{type_name} {name}": [row[index] for row in rows]
        for index, name in enumerate(("red", "green", "blue"))
    }


def declare_faces(*faces):
    return {"list uchar int vertex_indices": faces}


@ENCODINGS
@pytest.mark.parametrize("is_per_face", [False, True])
@pytest.mark.parametrize(
    ("type_name", "factor"),
    [
        *((name, 1) for name in CODES),
        *((name, 257) for name in ("ushort", "int", "float")),
        *((name, 1 / 255) for name in ("float", "double")),
    ],
)
def test_ply_colors_are_read_in_any_type_and_range(
    tmp_path, encoding, is_per_face, type_name, factor
):
    color, vertex, face = [value * factor for value in BROWN], {}, declare_faces([0, 1, 2])
    (face if is_per_face else vertex).update(
        declare_colors(type_name, [color] * (1 if is_per_face else 4))
    )
    content = encode_elements(encoding, [], vertex, face)
    assert read_content(tmp_path / "site.ply", content).colors.tolist() == [BROWN]


@ENCODINGS
def test_ply_texture_with_a_seam_overrides_vertex_colors(tmp_path, encoding):
    face = declare_faces([0, 1, 2], [0, 2, 3], [1, 2, 3])
    face["list uchar float texcoord"] = [0.25, 0.5] * 3, [0.75, 0.5] * 3, []
    content = encode_elements(encoding, ["wall.png"], declare_colors("uchar", [BROWN] * 4), face)
    assert read_content(tmp_path / "site.ply", content).colors.tolist() == [BROWN] * 3
    Image.fromarray(np.uint8([[RED, BLUE]])).save(tmp_path / "wall.png")
    assert read_content(tmp_path / "site.ply", content).colors.tolist() == [RED, BLUE, BROWN]


@ENCODINGS
def test_ply_texnumber_selects_the_texture_of_each_face(tmp_path, encoding):
    for name, color in ("red wall.png", RED), ("blue.png", BLUE):
        (tmp_path / name).write_bytes(encode_png(color))
    polygons = [0, 1, 2, 3], [0, 1, 2], [0, 2, 3], [1, 2, 3]
    face = declare_faces(*polygons) | {
        "list uchar float texcoord": [[0.5] * 2 * len(item) for item in polygons],
        "int texnumber": [2, 0, -1, 1],
    }
    content = encode_elements(encoding, ["red wall.png", "absent.png", "blue.png"], {}, face)
    mesh = read_content(tmp_path / "site.ply", content)
    corners = [[0, 2, 3], [0, 1, 2], [1, 2, 3], [0, 1, 2], [0, 2, 3]]
    assert np.array_equal(mesh.triangles, np.array(SQUARE)[corners, :])
    assert mesh.colors.tolist() == [GREY, RED, GREY, BLUE, BLUE]
    assert mesh.missing_assets == ["absent.png"]


@ENCODINGS
@pytest.mark.parametrize("index", [-1, 4])
def test_ply_face_with_an_unknown_vertex_is_refused(tmp_path, encoding, index):
    content = encode_elements(encoding, [], {}, declare_faces([0, 1, index]))
    with pytest.raises(ScenarioError, match="index outside 0 to 3"):
        read_content(tmp_path / "site.ply", content)


@pytest.mark.parametrize("textured_format", ["{}/1", "{}/1/1"])
@pytest.mark.parametrize("other_format", ["{}", "{}//1", "{}/1", "{}/1/1"])
@pytest.mark.parametrize("order", [1, -1])
def test_obj_faces_may_differ_in_their_format(tmp_path, textured_format, other_format, order):
    """A hexagon without slashes has as many numbers as a triangle with `v/vt`."""
    (tmp_path / "wall.png").write_bytes(encode_png(RED))
    (tmp_path / "wall.mtl").write_text("newmtl wall\nKd 1 0.502 0\nmap_Kd wall.png\n")
    hexagon = [(1, 0, 5), (2, 0, 5), (3, 1, 5), (2, 2, 5), (1, 2, 5), (0, 1, 5)]
    lines = ["mtllib wall.mtl", *(f"v {join_numbers(point)}" for point in TRIANGLE + hexagon)]
    faces = [
        "f " + " ".join(map(pattern.format, indices))
        for pattern, indices in ((textured_format, range(1, 4)), (other_format, range(4, 10)))
    ]
    lines += ["vt 0.5 0.5 0", "vn 0 0 1", "usemtl wall", *faces[::order]]
    mesh = read_content(tmp_path / "wall.obj", "\n".join(lines))
    assert measure_area(mesh) == pytest.approx(6 + 4)
    other_color = RED if other_format.startswith("{}/1") else ORANGE
    assert mesh.colors.tolist() == [RED, *[other_color] * 4][::order]


def read_textured_triangle(directory, kind, image):
    (directory / "paint.png").write_bytes(image)
    (directory / "site.mtl").write_text("newmtl paint\nmap_Kd paint.png\n")
    face = declare_faces([0, 1, 2]) | {"list uchar float texcoord": [[0] * 6]}
    content = {
        "obj": "mtllib site.mtl\nusemtl paint\nv 0 0 0\nv 4 0 0\nv 0 3 0\nvt 0 0\nf 1/1 2/1 3/1\n",
        "ply": encode_elements("ascii", ["paint.png"], {}, face),
        "dae": encode_collada(diffuse='<texture texture="sampler" texcoord="uv"/>'),
        "glb": encode_glb(texel=GREY, image=image),
        "external.glb": encode_glb(texel=GREY, images=[{"uri": "paint.png"}]),
    }[kind]
    return read_content(directory / f"site.{kind}", content)


@pytest.mark.parametrize("kind", FORMATS)
def test_texture_above_pillows_limit_is_scaled_down_up_to_our_own(tmp_path, monkeypatch, kind):
    monkeypatch.setattr(Image, "MAX_IMAGE_PIXELS", 100)
    monkeypatch.setattr(colors, "MAX_TEXEL_COUNT", 16**2)
    Image.new("RGB", (64, 64), tuple(RED)).save(stream := io.BytesIO(), "PNG")
    mesh = read_textured_triangle(tmp_path, kind, stream.getvalue())
    assert (mesh.colors.tolist(), mesh.missing_assets) == ([RED], [])
    assert (len(mesh.texture.images.texels), Image.MAX_IMAGE_PIXELS) == (16**2, 100)
    monkeypatch.setattr(colors, "MAX_IMAGE_PIXELS", 63 * 64)
    with pytest.raises(ScenarioError, match="64 x 64 pixels, and the limit"):
        read_textured_triangle(tmp_path, kind, stream.getvalue())


@pytest.mark.parametrize("kind", FORMATS)
def test_unreadable_texture_is_reported(tmp_path, kind):
    mesh = read_textured_triangle(tmp_path, kind, b"not an image")
    assert mesh.missing_assets == ["image 0" if kind == "glb" else "paint.png"]
