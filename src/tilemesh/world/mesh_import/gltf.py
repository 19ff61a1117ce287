"""The parts of glTF that trimesh ignores or misreads.

trimesh reads only the first set of texture coordinates, and neither samplers nor texture
transforms. It does keep each material's name, so the name is replaced with that information.
"""

import base64
import json
import math
import struct
from pathlib import PureWindowsPath
from typing import Any, Final, NamedTuple

import numpy as np
from trimesh.exchange.gltf import extensions

from tilemesh.world.arrays import FloatArray
from tilemesh.world.mesh_import.assets import AssetResolver
from tilemesh.world.mesh_import.gltf_skins import has_posed_skin
from tilemesh.world.textures.texture import WrapMode

_MESHOPT_EXTENSIONS: Final = {"EXT_meshopt_compression", "KHR_meshopt_compression"}
_DRACO_EXTENSION: Final = "KHR_draco_mesh_compression"
_PLACEMENT_EXTENSIONS: Final = {"EXT_mesh_gpu_instancing", "CESIUM_RTC"}
_WRAP_MODES: Final = {33071: WrapMode.CLAMP, 33648: WrapMode.MIRROR}
_GLB_HEADER: Final = struct.Struct("<4sIII4s")
"""The magic, the version, the file's length, and the length and the type of the JSON chunk."""


class TextureMapping(NamedTuple):
    wrap_modes: tuple[int, int] = WrapMode.REPEAT, WrapMode.REPEAT
    offset: tuple[float, float] = 0, 0
    rotation_rad: float = 0
    scale: tuple[float, float] = 1, 1
    color_factor: tuple[float, ...] | None = None
    """The `baseColorFactor`, which trimesh rounds to 8 bits of linear light."""
    image_name: str | None = None

    def transform_uvs(self, uvs: FloatArray) -> FloatArray:
        """Apply KHR_texture_transform. In `uvs` and the result v points up, and in glTF down.

        The rotation has the direction of the extension's text and its sample model; the shader
        in its specification has the opposite one.
        """
        cosine, sine = math.cos(self.rotation_rad), math.sin(self.rotation_rad)
        uvs = (uvs * (1, -1) + (0, 1)) * self.scale @ np.array([[cosine, -sine], [sine, cosine]])
        return np.asarray((uvs + self.offset) * (1, -1) + (0, 1))


def get_texture_mapping(material: Any) -> TextureMapping:
    """Return the mapping of a material that trimesh read from a normalized document."""
    return TextureMapping(*json.loads(material.name or "[]"))


def read_document(data: bytes) -> Any:
    """Return the JSON of a normalized GLB or glTF file."""
    if data.startswith(b"glTF"):
        data = data[_GLB_HEADER.size : _GLB_HEADER.size + _GLB_HEADER.unpack_from(data)[3]]
    return json.loads(data)


def has_deformation(document: dict[str, Any], data: bytes, resolver: AssetResolver) -> bool:
    """Return whether a skin or a morph weight moves vertices, which trimesh ignores."""

    def read_buffer(index: int) -> bytes:
        uri = document["buffers"][index].get("uri")
        if uri is None:  # The GLB's binary chunk, after its length and type.
            return data[_GLB_HEADER.size + _GLB_HEADER.unpack_from(data)[3] + 8 :]
        is_embedded = uri.startswith("data:")
        return base64.b64decode(uri.partition(",")[2]) if is_embedded else resolver.get(uri)

    return has_posed_skin(document, read_buffer) or any(
        any(node.get("weights", document["meshes"][node["mesh"]].get("weights", ())))
        for node in document.get("nodes", ())
        if "mesh" in node
    )


def normalize_glb(data: bytes) -> bytes:
    if not data.startswith(b"glTF"):
        raise ValueError("it does not start with 'glTF'")
    magic, version, length, text_length, chunk_type = _GLB_HEADER.unpack_from(data)
    text = normalize_gltf(data[_GLB_HEADER.size : _GLB_HEADER.size + text_length])
    text += b" " * (-len(text) % 4)
    header = _GLB_HEADER.pack(
        magic, version, length + len(text) - text_length, len(text), chunk_type
    )
    return header + text + data[_GLB_HEADER.size + text_length :]


def normalize_gltf(text: bytes) -> bytes:
    document: dict[str, Any] = json.loads(text)
    if isinstance(document.get("meshes"), dict):  # Its `asset.version` is optional.
        raise ValueError("glTF 1.0 is not supported; convert it to glTF 2.0")
    # Optional compression comes with uncompressed data; optional placement has no equivalent.
    unsupported = _MESHOPT_EXTENSIONS & set(document.get("extensionsRequired", ()))
    unsupported |= _PLACEMENT_EXTENSIONS & set(document.get("extensionsUsed", ()))
    if unsupported:
        raise ValueError(f"the extension {min(unsupported)} is not supported; export without it")
    for node in document.get("nodes", ()):
        node.pop("camera", None)  # trimesh skips a camera's node, with its children.
    uv_names = [_normalize_material(item, document) for item in document.get("materials", ())]
    for mesh in document.get("meshes", ()):
        for primitive in mesh["primitives"]:
            attributes = primitive["attributes"]
            if draco := primitive.get("extensions", {}).get(_DRACO_EXTENSION, {}):
                for name, index in attributes.items():  # Decoding replaces an accessor's type.
                    attributes[name] = len(document["accessors"])
                    document["accessors"].append(document["accessors"][index])
            if "material" in primitive:
                for table in attributes, draco.get("attributes", {}):
                    _select_uv_set(table, uv_names[primitive["material"]])
            used = map(attributes.get, ("POSITION", "TEXCOORD_0", "COLOR_0"))
            for index in *used, primitive.get("indices"):
                if index is not None and "sparse" in document["accessors"][index]:
                    raise ValueError("sparse accessors are not supported; export without them")
    return json.dumps(document).encode()


def _decode_draco(context: Any) -> None:
    """Restore the declared integer types, which DracoPy widens and `normalized` depends on."""
    accessors = context["accessors"]
    dtypes = {
        index: accessors[index].dtype for index in context["primitive"]["attributes"].values()
    }
    extensions.draco_decode(context)
    for index, dtype in dtypes.items():
        if dtype.kind in "iu" and np.array_equal(accessors[index], accessors[index].astype(dtype)):
            accessors[index] = accessors[index].astype(dtype)


extensions.register_handler(_DRACO_EXTENSION, scope="primitive_preprocess")(_decode_draco)


def _normalize_material(material: dict[str, Any], document: dict[str, Any]) -> str:
    """Store the colour texture's mapping in the name, and return the name of its coordinates."""
    glossiness = material.get("extensions", {}).get("KHR_materials_pbrSpecularGlossiness", {})
    info = glossiness.get("diffuseTexture")
    info = info or material.get("pbrMetallicRoughness", {}).get("baseColorTexture", {})
    texture = document["textures"][info["index"]] if info else {}
    sampler = document["samplers"][texture["sampler"]] if "sampler" in texture else {}
    image_name = None
    if "source" in texture:
        uri = document["images"][texture["source"]].get("uri", "data:")
        is_embedded = uri.startswith("data:")
        image_name = f"image {texture['source']}" if is_embedded else PureWindowsPath(uri).name
    wrap_u, wrap_v = (
        _WRAP_MODES.get(sampler.get(f"wrap{axis}", 0), WrapMode.REPEAT) for axis in "ST"
    )
    transform = info.get("extensions", {}).get("KHR_texture_transform", {})
    mapping = TextureMapping(
        (wrap_u, wrap_v),
        transform.get("offset", (0, 0)),
        transform.get("rotation", 0),
        transform.get("scale", (1, 1)),
        None if glossiness else material.get("pbrMetallicRoughness", {}).get("baseColorFactor"),
        image_name,
    )
    material["name"] = json.dumps(mapping)
    return f"TEXCOORD_{transform.get('texCoord', info.get('texCoord', 0))}"


def _select_uv_set(attributes: dict[str, int], name: str) -> None:
    if name in attributes:
        attributes["TEXCOORD_0"] = attributes.pop(name)
