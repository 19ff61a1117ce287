"""Divides the map's triangles, so that vertex colours can hold its texture.

Each triangle becomes n * n similar ones. trimesh's `subdivide_to_size` only halves edges, and is
too slow for a whole map; see journal/tablet/decisions/textured-views.md.
"""

from functools import cache
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.surface.extraction import Surface

_ROUNDING_MARGIN_M: Final = 1e-4


def count_divisions(surface: Surface, spacing_m: float) -> NDArray[np.int64]:
    """Return the number of parts of each face's edges."""
    corners = surface.vertices[surface.faces]
    longest_m = np.linalg.norm(corners - np.roll(corners, 1, axis=1), axis=2).max(axis=1)
    return np.asarray(longest_m // (spacing_m - _ROUNDING_MARGIN_M) + 1, np.int64)


def divide_surface(surface: Surface, spacing_m: float) -> Surface:
    """Return the same surface with no edge above `spacing_m`. It has at least one face."""
    divisions = count_divisions(surface, spacing_m)
    # Weighted sums of random ids are equal for the points that two faces create on a shared edge.
    vertex_ids = np.random.default_rng(0).integers(2**63, size=len(surface.vertices))
    parts, point_count = [], 0
    for count in np.unique(divisions).tolist():
        weights, template = _create_template(count)
        selected = np.flatnonzero(divisions == count)
        corners = surface.faces[selected]
        starts = point_count + len(weights) * np.arange(len(selected))
        point_count += len(weights) * len(selected)
        parts.append(
            (
                (weights / count @ surface.vertices[corners]).reshape(-1, 3),
                (vertex_ids[corners] @ weights.T).ravel(),
                selected.repeat(len(weights)),
                np.add.outer(starts, template).reshape(-1, 3),
            )
        )
    points, ids, parents, faces = map(np.concatenate, zip(*parts, strict=True))
    _, kept, indices = np.unique(ids, return_index=True, return_inverse=True)
    vertices = points[kept].astype(np.float32)
    colors = surface.sample_colors(parents[kept], vertices)
    return Surface(vertices, indices.astype(np.int32)[faces], colors)


@cache
def _create_template(count: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the points of a divided triangle, as weights that sum to `count`, and its faces."""
    u, v = np.indices((count + 1, count + 1))
    is_inside = u + v <= count
    ids = np.where(is_inside, is_inside.cumsum().reshape(u.shape) - 1, -1)
    a, b, c, d = ids[:-1, :-1], ids[1:, :-1], ids[:-1, 1:], ids[1:, 1:]
    faces = np.stack([a, b, c, b, d, c], axis=-1).reshape(-1, 3)
    return np.stack([count - u - v, u, v], axis=-1)[is_inside], faces[faces.min(axis=1) >= 0]
