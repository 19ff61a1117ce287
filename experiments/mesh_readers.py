"""Compares other mesh readers with Tilemesh's: `python experiments/mesh_readers.py FILE...`.

Needs assimp-py, pyvista-miniply and tinyobjloader==2.0.0rc13. A reading agrees if it has the same
area and the same farthest vertex. journal/world/decisions/mesh-readers.md has the results.
"""

import sys
from pathlib import Path

import assimp_py
import numpy as np
import pyvista_miniply
import tinyobjloader

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.world.mesh_import.files import read_mesh_file


def read_with_assimp(path):
    flags = assimp_py.Process_Triangulate | assimp_py.Process_PreTransformVertices
    meshes = assimp_py.import_file(str(path), flags | assimp_py.Process_SortByPType).meshes
    return np.concatenate(
        [np.reshape(item.vertices, (-1, 3))[np.reshape(item.indices, (-1, 3))] for item in meshes]
    )


def read_with_tinyobjloader(path):
    reader = tinyobjloader.ObjReader()
    if not reader.ParseFromFile(str(path)):
        raise ValueError(reader.Error())
    # `numpy_indices` gave wrong faces.
    indices = [item.vertex_index for shape in reader.GetShapes() for item in shape.mesh.indices]
    return np.reshape(reader.GetAttrib().vertices, (-1, 3))[np.reshape(indices, (-1, 3))]


def read_with_miniply(path):
    vertices, faces, *_ = pyvista_miniply.read(str(path))
    return vertices[faces]


def compare_reading(read_triangles, path):
    try:
        triangles = read_triangles(path).astype(float)
    except Exception as error:
        return f"refused: {error}"
    pair = triangles, read_mesh_file(path).triangles
    areas = [np.linalg.norm(compute_area_vectors(item), axis=1).sum() for item in pair]
    radii = [np.linalg.norm(item, axis=2).max(initial=0) for item in pair]
    is_same = np.isclose(*areas, rtol=2e-3) and np.isclose(*radii, rtol=0, atol=2e-3)
    return "agrees" if is_same else "differs"


if __name__ == "__main__":
    readers = {".obj": [read_with_tinyobjloader], ".ply": [read_with_miniply]}
    for mesh_path in map(Path, sys.argv[1:]):
        for function in read_with_assimp, *readers.get(mesh_path.suffix.lower(), ()):
            print(mesh_path, function.__name__, compare_reading(function, mesh_path))
