"""Bakes the map's colours into a texture atlas, for the page's 3D view and for glTF.

A chart is a connected set of faces with one facing direction, projected along that direction's
axis. Its texels coincide with the model's finest level, so baking loses no detail.
"""

import math
from itertools import count
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tilemesh.graphics import triangles
from tilemesh.graphics.pictures import ColoredMesh
from tilemesh.graphics.pinhole import Pixels
from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import DIRECTION_COUNT
from tilemesh.protocol.geometry import TileGrid

TEXELS_PER_CELL: Final = 8

_BORDER_TEXELS: Final = 1.5
"""Bilinear filtering reads up to this far outside a face."""
_CHART_AXES: Final = np.array([[1, 2, 0], [2, 0, 1], [0, 1, 2]])
"""By the axis of projection: those of u, v and the depth."""


class TexturedMesh(NamedTuple):
    vertices: NDArray[np.float32]
    faces: NDArray[np.int32]
    """In the order of the source's faces."""
    uvs: NDArray[np.float32]
    """(vertex_count, 2), from (0, 0) at the start of the image's first row to (1, 1)."""
    image: Pixels
    """(height, width, 3) RGB."""


def bake_atlas(mesh: ColoredMesh, grid: TileGrid) -> TexturedMesh:
    """`mesh` has at least one face."""
    positions = (mesh.vertices - np.array(grid.origin)) * (TEXELS_PER_CELL / grid.cell_m)
    normals = triangles.compute_area_vectors(positions[mesh.faces])
    labels = np.hstack([normals, -normals]).argmax(axis=1)
    for layer in count(1):
        sources, axes, faces, charts = _split_charts(mesh, labels)
        local = np.take_along_axis(positions[sources], _CHART_AXES[axes], axis=1)
        width, height = _pack_charts(local, charts)
        vertices = mesh.vertices[sources]
        owners, points, is_hidden = _rasterize_faces(local, vertices, faces, width, height)
        if not is_hidden.any():
            break
        # A surface that overlaps itself, as a spiral does, continues in another chart.
        labels[is_hidden] = labels[is_hidden] % DIRECTION_COUNT + layer * DIRECTION_COUNT
    texels = np.flatnonzero(owners >= 0)
    image = np.full((height * width, 3), 128, np.uint8)
    image[texels] = mesh.sample_colors(owners[texels], points.take(texels, axis=0))
    uvs = (local[:, :2] / (width, height)).astype(np.float32)
    return TexturedMesh(vertices, faces, uvs, image.reshape(height, width, 3))


def _split_charts(
    mesh: ColoredMesh, labels: NDArray[np.int64]
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int32], NDArray[np.int32]]:
    """Copy each vertex once per face label. Return its source and axis, the faces and its chart."""
    keys, corners = np.unique(
        labels[:, None] * len(mesh.vertices) + mesh.faces, return_inverse=True
    )
    vertex_labels, sources = np.divmod(keys, len(mesh.vertices))
    faces = corners.reshape(-1, 3).astype(np.int32)
    edges = faces[:, :2].ravel(), faces[:, 1:].ravel()
    graph = coo_array((np.ones(2 * len(faces)), edges), shape=(len(keys), len(keys)))
    return sources, vertex_labels % 3, faces, connected_components(graph, directed=False)[1]


@compile_kernel(nogil=True)
def _pack_charts(local: NDArray[np.float64], charts: NDArray[np.int32]) -> tuple[int, int]:
    """Move the charts onto shelves by whole texels, and return the atlas's width and height."""
    low, high = np.full((charts.max() + 1, 2), 2**40), np.full((charts.max() + 1, 2), -(2**40))
    for vertex, chart in enumerate(charts):
        for axis in range(2):
            low[chart, axis] = min(low[chart, axis], math.floor(local[vertex, axis]) - 2)
            high[chart, axis] = max(high[chart, axis], math.ceil(local[vertex, axis]) + 2)
    widths, heights = high[:, 0] - low[:, 0], high[:, 1] - low[:, 1]
    max_width = max(widths.max(), int(1.2 * math.sqrt((widths * heights).sum())))
    left = top = width = height = 0
    for chart in np.argsort(-heights):
        if left + widths[chart] > max_width:
            left, top = 0, height
        low[chart, 0] -= left
        low[chart, 1] -= top
        left += widths[chart]
        width, height = max(width, left), max(height, top + heights[chart])
    for vertex, chart in enumerate(charts):
        for axis in range(2):
            local[vertex, axis] -= low[chart, axis]
    return width, height


@compile_kernel(nogil=True)
def _rasterize_faces(
    local: NDArray[np.float64],
    vertices: NDArray[np.float32],
    faces: NDArray[np.int32],
    width: int,
    height: int,
) -> tuple[NDArray[np.int32], NDArray[np.float32], NDArray[np.bool_]]:
    """Return each texel's closest face (or -1) and point, and the faces that earlier ones hide."""
    owners = np.full(height * width, -1, np.int32)
    points = np.empty((len(owners), 3), np.float32)
    squares, depths = np.full(len(owners), _BORDER_TEXELS**2), np.empty(len(owners))
    is_hidden = np.zeros(len(faces), np.bool_)
    for face in range(len(faces)):
        a, b, c = triangles.get_corners(local, faces, face)
        world_a, world_b, world_c = triangles.get_corners(vertices, faces, face)
        low, high = triangles.compute_bounds(a, b, c)
        for row in range(int(low[1] - 0.5), int(high[1] + 0.5) + 1):
            for column in range(int(low[0] - 0.5), int(high[0] + 0.5) + 1):
                texel, center = row * width + column, (column + 0.5, row + 0.5, 0.0)
                square, u, v = triangles.find_closest_point(
                    center, (a[0], a[1], 0.0), (b[0], b[1], 0.0), (c[0], c[1], 0.0)
                )
                depth = triangles.interpolate_corners(a, b, c, u, v)[2]
                if max(square, squares[texel]) < 1e-9:
                    is_hidden[face] |= abs(depth - depths[texel]) > 1
                elif square < squares[texel]:
                    owners[texel], squares[texel], depths[texel] = face, square, depth
                    point = triangles.interpolate_corners(world_a, world_b, world_c, u, v)
                    points[texel, 0], points[texel, 1], points[texel, 2] = point
    return owners, points, is_hidden
