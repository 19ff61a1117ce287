"""Encodes small meshes in each file format."""

import io
import json
import struct

import numpy as np
from PIL import Image

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.world.mesh_import.files import read_mesh_file

TRIANGLE = [(0, 0, 0), (4, 0, 0), (0, 3, 0)]
WALL_WITH_DOORWAY = [
    (x, 0, z) for x, z in [(0, 0), (2, 0), (2, 2), (3, 2), (3, 0), (5, 0), (5, 3), (0, 3)]
]
ORANGE, GREY = [255, 128, 0], [170, 170, 170]
OBJ_TEXT = (
    "mtllib site.mtl\nusemtl paint\nv 0 0 0\nv 4 0 0\nv 0 3 0\nvt 0 0\nf 1/1 2/1 3/1\n"
    "v 0 0 5\nv 4 0 5\nv 0 3 5\nvt 1 1\nf 4/2 5/2 6/2\n"
)
MTL_TEXT = "newmtl paint\nKd 1 0.502 0\n"
COLLADA_TEXT = """<?xml version="1.0" encoding="utf-8"?>
<COLLADA xmlns="http://www.collada.org/2005/11/COLLADASchema" version="1.4.1">
<asset><unit meter="1"/><up_axis>Z_UP</up_axis></asset>
<library_images><image id="image"><init_from>{image}</init_from></image></library_images>
<library_effects><effect id="effect"><profile_COMMON>
<newparam sid="surface"><surface type="2D"><init_from>image</init_from></surface></newparam>
<newparam sid="sampler"><sampler2D><source>surface</source></sampler2D></newparam>
<technique sid="common"><lambert><diffuse>{diffuse}</diffuse></lambert></technique>
</profile_COMMON></effect></library_effects>
<library_materials><material id="paint"><instance_effect url="#effect"/></material>
</library_materials>
<library_geometries><geometry id="part"><mesh>
<source id="xyz"><float_array id="values" count="{value_count}">{values}</float_array>
<technique_common><accessor source="#values" count="{point_count}" stride="3">
<param name="X" type="float"/><param name="Y" type="float"/><param name="Z" type="float"/>
</accessor></technique_common></source>
<source id="uv"><float_array id="uvs" count="16">0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0</float_array>
<technique_common><accessor source="#uvs" count="8" stride="2">
<param name="S" type="float"/><param name="T" type="float"/></accessor></technique_common></source>
<vertices id="corners"><input semantic="POSITION" source="#xyz"/></vertices>
<{primitive} count="1" material="paint"><input semantic="VERTEX" source="#corners" offset="0"/>
<input semantic="TEXCOORD" source="#uv" offset="0"/>{indices}</{primitive}>
</mesh></geometry></library_geometries>
<library_nodes><node id="component"><instance_geometry url="#part"><bind_material>
<technique_common><instance_material symbol="paint" target="#paint"/></technique_common>
</bind_material></instance_geometry></node></library_nodes>
<library_visual_scenes><visual_scene id="scene">{nodes}</visual_scene></library_visual_scenes>
<scene><instance_visual_scene url="#scene"/></scene></COLLADA>
"""


def read_content(path, content):
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return read_mesh_file(path)


def join_numbers(values):
    return " ".join(map(str, np.ravel(values)))


def measure_area(mesh):
    return np.linalg.norm(compute_area_vectors(mesh.triangles), axis=1).sum()


def encode_png(color):
    stream = io.BytesIO()
    Image.new("RGB", (2, 2), tuple(color)).save(stream, "PNG")
    return stream.getvalue()


def encode_obj(points):
    lines = [f"v {join_numbers(point)}\n" for point in points]
    return "".join(lines) + f"f {join_numbers(range(1, len(points) + 1))}\n"


def encode_ply(points, faces=None, encoding="ascii", properties=None, comment="exported"):
    """`properties` maps 'type name' to the value that all vertices have."""
    faces, properties = [range(len(points))] if faces is None else faces, properties or {}
    names = ["float x", "float y", "float z", *properties]
    header = [
        f"ply\nformat {encoding} 1.0\ncomment {comment}\nelement vertex {len(points)}",
        *(f"property {name}" for name in names),
        f"element face {len(faces)}\nproperty list uchar int vertex_indices\nend_header\n",
    ]
    codes = "".join("f" if name.startswith("float") else "B" for name in names)
    rows = [(codes, (*point, *properties.values())) for point in points]
    rows += [(f"B{len(face)}i", (len(face), *face)) for face in faces]
    order = ">" if "big" in encoding else "<"
    return "\n".join(header).encode("cp1252") + b"".join(
        (" ".join(map(str, row)) + "\n").encode()
        if encoding == "ascii"
        else struct.pack(order + codes, *row)
        for codes, row in rows
    )


def encode_collada(points=TRIANGLE, **fields):
    defaults = {
        "image": "paint.png",
        "diffuse": "<color>1 0.502 0 1</color>",
        "primitive": "polylist",
        "indices": f"<vcount>{len(points)}</vcount><p>{join_numbers(range(len(points)))}</p>",
        "nodes": '<node><instance_node url="#component"/></node>',
        "values": join_numbers(points),
    }
    counts = {"value_count": 3 * len(points), "point_count": len(points)}
    return COLLADA_TEXT.format(**defaults | fields | counts)


def encode_glb(factor=None, texel=None, vertex_color=None, uv_sets=((0, 0),), image=None, **fields):
    """Return TRIANGLE as a GLB file; `fields` replace entries of its JSON document."""
    arrays = {"POSITION": np.float32(TRIANGLE)}
    arrays |= {f"TEXCOORD_{index}": np.float32([uv] * 3) for index, uv in enumerate(uv_sets)}
    if vertex_color is not None:
        arrays["COLOR_0"] = np.tile(vertex_color, (3, 1))
    blobs = [array.tobytes() for array in arrays.values()] + [image or encode_png(texel or GREY)]
    offsets = np.cumsum([0, *map(len, blobs)]).tolist()
    material = {"baseColorFactor": [*factor, 1]} if factor else {}
    material |= {"baseColorTexture": {"index": 0}} if texel else {}
    primitive = {"attributes": {name: index for index, name in enumerate(arrays)}}
    document = {
        "asset": {"version": "2.0"},
        "scenes": [{"nodes": [0]}],
        "nodes": [{"mesh": 0}],
        "meshes": [{"primitives": [primitive | ({"material": 0} if material else {})]}],
        "materials": [{"pbrMetallicRoughness": material}],
        "textures": [{"source": 0}],
        "images": [{"bufferView": len(arrays), "mimeType": "image/png"}],
        "accessors": [
            {
                "bufferView": index,
                "componentType": {"float32": 5126, "uint16": 5123, "uint8": 5121}[array.dtype.name],
                "normalized": array.dtype.kind == "u",
                "count": 3,
                "type": f"VEC{array.shape[1]}",
            }
            for index, array in enumerate(arrays.values())
        ],
        "bufferViews": [
            {"buffer": 0, "byteOffset": offset, "byteLength": len(blob)}
            for offset, blob in zip(offsets, blobs, strict=False)
        ],
        "buffers": [{"byteLength": offsets[-1]}],
    }
    text, binary = json.dumps(document | fields).encode(), b"".join(blobs)
    chunks = [
        (b"JSON", text + b" " * (-len(text) % 4)),
        (b"BIN\0", binary + bytes(-len(binary) % 4)),
    ]
    body = b"".join(struct.pack("<I", len(chunk)) + kind + chunk for kind, chunk in chunks)
    return b"glTF" + struct.pack("<II", 2, 12 + len(body)) + body
