"""glTF with quantized attributes under Draco, and of another version."""

import base64
import json
import struct

import DracoPy
import numpy as np
import pytest
import trimesh

from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.mesh_import.files import read_mesh_file


@pytest.mark.parametrize(
    ("component_type", "is_normalized", "stored_size", "expected_size"),
    [(5122, True, 32767, 1), (5121, True, 255, 1), (5122, False, 9, 9), (5122, True, 0.5, 0.5)],
)
def test_quantized_draco_positions_have_their_size(
    tmp_path, component_type, is_normalized, stored_size, expected_size
):
    """Both meshes share their accessors. The last case has decoded to fractions already."""
    box = trimesh.creation.box(bounds=[(0, 0, 0), (stored_size,) * 3])
    data = DracoPy.encode(np.array(box.vertices), np.array(box.faces))
    attributes = {"attributes": {"POSITION": 0}}
    extensions = {"KHR_draco_mesh_compression": attributes | {"bufferView": 0}}
    accessor = {"componentType": component_type, "normalized": is_normalized}
    uri = "data:application/octet-stream;base64," + base64.b64encode(data).decode()
    document = {
        "scenes": [{"nodes": [0, 1]}],
        "nodes": [{"mesh": 0}, {"mesh": 1}],
        "meshes": [{"primitives": [attributes | {"indices": 1, "extensions": extensions}]}] * 2,
        "accessors": [
            accessor | {"count": 8, "type": "VEC3"},
            {"componentType": 5123, "count": 36, "type": "SCALAR"},
        ],
        "bufferViews": [{"buffer": 0, "byteLength": len(data)}],
        "buffers": [{"uri": uri, "byteLength": len(data)}],
    }
    (path := tmp_path / "site.gltf").write_text(json.dumps(document))
    triangles = read_mesh_file(path).triangles
    np.testing.assert_allclose(triangles.reshape(2, -1).max(axis=1), expected_size, rtol=1e-3)


@pytest.mark.parametrize("name", ["site.gltf", "site.glb"])
@pytest.mark.parametrize("asset", [{"asset": {"version": "1.0"}}, {}])
def test_gltf_1_is_refused_by_its_version(tmp_path, name, asset):
    data = json.dumps(asset | {"nodes": {"root": {}}, "meshes": {}}).encode()
    if name.endswith(".glb"):
        data = struct.pack("<4sIIII", b"glTF", 1, 20 + len(data), len(data), 0) + data
    (path := tmp_path / name).write_bytes(data)
    with pytest.raises(ScenarioError, match=r"glTF 1\.0 is not supported"):
        read_mesh_file(path)
