"""Checks whether a glTF skin moves vertices from where trimesh, which ignores skins, puts them."""

from collections.abc import Callable
from functools import cache
from typing import Any, Final

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.world.arrays import FloatArray

_MATRIX_TOLERANCE: Final = 1e-4
"""In metres for translations, and otherwise relative to the scale."""


def has_posed_skin(document: dict[str, Any], read_buffer: Callable[[int], bytes]) -> bool:
    """Return whether a skin is not known to be in its bind pose."""
    nodes, skins = document.get("nodes", ()), document.get("skins", ())
    parents = {
        child: index for index, node in enumerate(nodes) for child in node.get("children", ())
    }

    @cache
    def compute_world_matrix(index: int) -> FloatArray:
        matrix = _compute_local_matrix(nodes[index])
        return compute_world_matrix(parents[index]) @ matrix if index in parents else matrix

    for index, node in enumerate(nodes):
        if "skin" not in node or "mesh" not in node:
            continue
        if node["skin"] >= len(skins):
            return True
        skin = skins[node["skin"]]
        matrices = np.array([compute_world_matrix(joint) for joint in skin["joints"]])
        if "inverseBindMatrices" in skin:
            accessor = document["accessors"][skin["inverseBindMatrices"]]
            if "sparse" in accessor or "bufferView" not in accessor:
                return True
            view = document["bufferViews"][accessor["bufferView"]]
            offset = view.get("byteOffset", 0) + accessor.get("byteOffset", 0)
            values = np.frombuffer(read_buffer(view["buffer"]), "<f4", matrices.size, offset)
            matrices = matrices @ values.reshape(-1, 4, 4).transpose(0, 2, 1)
        expected = compute_world_matrix(index)
        scale = np.abs(expected[:3, :3]).max()
        tolerances = _MATRIX_TOLERANCE * np.array([scale, scale, scale, 1])
        if not (np.abs(matrices - expected) <= tolerances).all():
            return True
    return False


def _compute_local_matrix(node: dict[str, Any]) -> FloatArray:
    if "matrix" in node:
        return np.array(node["matrix"], np.float64).reshape(4, 4).T
    matrix = np.eye(4)
    rotation = Rotation.from_quat(node.get("rotation", (0, 0, 0, 1)))
    matrix[:3, :3] = rotation.as_matrix() * node.get("scale", (1, 1, 1))
    matrix[:3, 3] = node.get("translation", (0, 0, 0))
    return matrix
