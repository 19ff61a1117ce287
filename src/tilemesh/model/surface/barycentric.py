"""Barycentric coordinates of points on the faces of a mesh."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Floats


def compute_corner_weights(
    vertices: ArrayLike, faces: ArrayLike, face_indices: ArrayLike, points: ArrayLike
) -> Floats:
    """Return (n, 3) weights that sum to 1. A point outside its face gets a negative weight."""
    return _compute_corner_weights(
        np.ascontiguousarray(vertices, np.float32),
        np.ascontiguousarray(faces, np.int32),
        np.ascontiguousarray(face_indices, np.int32),
        np.ascontiguousarray(points, np.float32),
    )


@compile_kernel
def _compute_corner_weights(
    vertices: Floats, faces: NDArray[np.int32], face_indices: NDArray[np.int32], points: Floats
) -> Floats:
    weights = np.empty((len(points), 3), np.float32)
    for index, face in enumerate(face_indices):
        bb = bc = cc = pb = pc = 0.0
        for axis in range(3):
            a = 1.0 * vertices[faces[face, 0], axis]
            b, c = vertices[faces[face, 1], axis] - a, vertices[faces[face, 2], axis] - a
            p = points[index, axis] - a
            bb, bc, cc, pb, pc = bb + b * b, bc + b * c, cc + c * c, pb + p * b, pc + p * c
        determinant = bb * cc - bc * bc
        scale = 1 / determinant if determinant > 1e-12 * bb * cc else 0.0
        u, v = (pb * cc - pc * bc) * scale, (pc * bb - pb * bc) * scale
        weights[index, 0], weights[index, 1], weights[index, 2] = 1 - u - v, u, v
    return weights
