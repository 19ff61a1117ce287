"""Extracts a triangle mesh from one view, only where the view has evidence.

Each observed patch gives one quad. Quads of one direction share their vertices, and the four quads
of a flat site become one.
"""

from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_kernel
from tilemesh.model.appearance.texture import RGB_FROM_YCOCG, Texture, create_texture
from tilemesh.model.field.layout import CELL_COUNT, DIRECTION_COUNT, PATCH_COUNT, get_direction_sign
from tilemesh.model.field.site_codes import BLANK_CODES
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, Floats, Integers, as_int
from tilemesh.model.surface import decoder
from tilemesh.model.surface.barycentric import compute_corner_weights
from tilemesh.model.surface.decoder import COLORS, OFFSET, SLOPE_U, SLOPE_V, TRIMS, Patches
from tilemesh.model.weights import Weights
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid
from tilemesh.protocol.messages import Quality

_LATTICE_SIZE: Final = 2 * max(TILE_CELLS) + 1
_WELD_CELLS: Final = 0.3
"""Corners at one lateral position are one vertex if their distances differ by less."""
_OVERLAP_CELLS: Final = 0.06
"""Surfaces continue this far past the tile's border, which hides the step to the next tile."""
_FLAT_TOLERANCES: Final = np.array([0.03, 0.01, 0.01, 6, 6, 6], np.float32)
"""For the position in cells (axis, u, v), and for YCoCg."""
_MIDPOINTS: Final = np.array([(1, 0, 2), (3, 0, 6), (5, 2, 8), (7, 6, 8), (4, 0, 8)])
"""(midpoint, end, end) in a site's 3 x 3 vertices."""


@dataclass(frozen=True)
class Surface:
    vertices: Floats
    """(vertex_count, 3) in world metres."""
    faces: NDArray[np.int32]
    """(face_count, 3), counter-clockwise as seen from the observed side."""
    colors: Bytes
    """(vertex_count, 3) RGB; grey if the view has no colour."""
    texture: Texture | None = None

    def sample_colors(self, face_indices: NDArray[np.integer], points: Floats) -> Bytes:
        """Return the (n, 3) RGB colours at `points`, each on its face or just outside it."""
        face_indices, points = np.asarray(face_indices), np.asarray(points)
        if face_indices.ndim != 1 or points.shape != (len(face_indices), 3):
            raise ValueError(
                f"face_indices has shape {face_indices.shape} and points {points.shape}; "
                "expected (n,) and (n, 3)"
            )
        if ((face_indices < 0) | (face_indices >= len(self.faces))).any():
            raise IndexError(f"face_indices must be from 0 to {len(self.faces) - 1}")
        if self.texture is None:
            return self._interpolate_colors(face_indices, points)
        colors = self.texture.sample_colors(face_indices, points)
        if len(rows := self.texture.find_untextured_faces(face_indices)):
            colors[rows] = self._interpolate_colors(face_indices[rows], points[rows])
        return colors

    def _interpolate_colors(self, face_indices: NDArray[np.integer], points: Floats) -> Bytes:
        weights = compute_corner_weights(self.vertices, self.faces, face_indices, points)
        corners = self.colors.take(self.faces.take(face_indices, axis=0), axis=0)
        colors: Floats = np.einsum("nc,nck->nk", weights, corners) + 0.5
        return colors.clip(0, 255).astype(np.uint8)


def list_patches(view: TileView) -> Patches:
    codes = BLANK_CODES if view.quality == Quality.EVIDENCE else view.codes
    return Patches(*decoder.list_patches(codes.to_dense(), codes.cells, int(view.quality)))


def extract_surface(grid: TileGrid, tile: int, view: TileView, weights: Weights) -> Surface:
    patches = list_patches(view)
    outputs = decoder.evaluate_decoder(weights.decoder, patches.inputs)
    decoder.limit_outputs(patches.inputs, outputs)
    patches.colors[:] += decoder.COLOR_SCALE * outputs[:, COLORS:]
    attributes, corners = _weld_corners(patches.keys, patches.centers, patches.colors, outputs)
    vertices, colors, faces, quad_sites = _triangulate(patches.keys, attributes, corners)
    return Surface(
        (vertices * grid.cell_m + grid.get_tile_origin(tile)).astype(np.float32),
        faces,
        (colors @ RGB_FROM_YCOCG + 128.5).clip(0, 255).astype(np.uint8),
        create_texture(grid, tile, view, quad_sites, weights),
    )


@compile_kernel
def _weld_corners(
    keys: Integers, centers: Floats, colors: Floats, outputs: Floats
) -> tuple[Floats, Integers]:
    """Return each vertex's (axis, u, v, luma, orange, green) and each patch's four vertices."""
    heads = np.full((DIRECTION_COUNT, _LATTICE_SIZE, _LATTICE_SIZE), -1, np.int64)
    chain, counts = np.empty(4 * len(keys), np.int64), np.zeros(4 * len(keys), np.int64)
    attributes = np.zeros((4 * len(keys), 6), np.float32)
    corners, values = np.empty((len(keys), 4), np.int64), np.empty(6, np.float32)
    vertex_count = 0
    for index in range(len(keys)):
        direction, output = keys[index] // (PATCH_COUNT * CELL_COUNT), outputs[index]
        for corner in range(4):
            u_side, v_side = corner >> 1, corner & 1
            u = (u_side - 0.5) * (1 - 2 * output[TRIMS + u_side])
            v = (v_side - 0.5) * (1 - 2 * output[TRIMS + 2 + v_side])
            offset = output[OFFSET] + u * output[SLOPE_U] + v * output[SLOPE_V]
            values[0] = centers[index, 0] + get_direction_sign(direction) * offset
            values[1], values[2] = centers[index, 1] + u / 2, centers[index, 2] + v / 2
            values[3], values[4], values[5] = colors[index, 0], colors[index, 1], colors[index, 2]
            u_index, v_index = int(2 * centers[index, 1]), int(2 * centers[index, 2])
            key = direction, u_index + u_side, v_index + v_side
            vertex = heads[key]
            while vertex >= 0 and abs(attributes[vertex, 0] - values[0]) >= _WELD_CELLS:
                vertex = chain[vertex]
            if vertex < 0:
                vertex, chain[vertex_count], heads[key] = vertex_count, heads[key], vertex_count
                vertex_count += 1
            counts[vertex] += 1
            for column in range(6):
                attributes[vertex, column] += (
                    values[column] - attributes[vertex, column]
                ) / counts[vertex]
            corners[index, corner] = vertex
    return attributes[:vertex_count], corners


@compile_kernel
def _flatten_site(attributes: Floats, corners: Integers, first: int, lattice: Integers) -> bool:
    """If the four patches from `first` form one flat quad, snap its midpoints onto that quad."""
    for patch in range(PATCH_COUNT):
        for corner in range(4):
            position = 3 * ((patch >> 1) + (corner >> 1)) + (patch & 1) + (corner & 1)
            is_shared = (patch >> 1 > corner >> 1) or (patch & 1 > corner & 1)
            if is_shared and lattice[position] != corners[first + patch, corner]:
                return False
            lattice[position] = corners[first + patch, corner]
    for is_snapping in (False, True):
        for index in range(len(_MIDPOINTS)):
            middle = lattice[_MIDPOINTS[index, 0]]
            start, end = lattice[_MIDPOINTS[index, 1]], lattice[_MIDPOINTS[index, 2]]
            for column in range(6):
                mean = (attributes[start, column] + attributes[end, column]) / 2
                if is_snapping:
                    attributes[middle, column] = mean
                elif abs(attributes[middle, column] - mean) > _FLAT_TOLERANCES[column]:
                    return False
    return True


@compile_kernel
def _triangulate(
    keys: Integers, attributes: Floats, corners: Integers
) -> tuple[Floats, Floats, NDArray[np.int32], Integers]:
    """Return the vertices in cells, their YCoCg colours, the faces and each quad's site."""
    quads, lattice = np.empty((len(keys), 5), np.int64), np.empty(9, np.int64)
    quad_count, index = 0, as_int(0)
    while index < len(keys):
        is_full = (
            keys[index] % PATCH_COUNT == 0
            and keys[min(index + 3, len(keys) - 1)] == keys[index] + 3
        )
        is_flat = is_full and _flatten_site(attributes, corners, index, lattice)
        for corner in range(4):
            quads[quad_count, corner] = corners[index + corner * is_flat, corner]
        quads[quad_count, 4] = keys[index] // PATCH_COUNT
        quad_count += 1
        index += PATCH_COUNT if is_flat else 1
    vertices = np.empty((len(attributes), 3), np.float32)
    colors, faces = np.empty_like(vertices), np.empty((2 * quad_count, 3), np.int32)
    renumbered = np.full(len(attributes), -1, np.int64)
    vertex_count = 0
    for quad in range(quad_count):
        direction = quads[quad, 4] // CELL_COUNT
        for position, corner in enumerate((0, 2, 3, 0, 3, 1)):
            vertex = quads[quad, corner]
            if renumbered[vertex] < 0:
                renumbered[vertex] = vertex_count
                for turn in range(3):
                    axis, value = ((direction >> 1) + turn) % 3, attributes[vertex, turn]
                    if turn > 0 and not 0.01 < value < TILE_CELLS[axis] - 0.01:
                        value += _OVERLAP_CELLS if value > 1 else -_OVERLAP_CELLS
                    vertices[vertex_count, axis] = value
                    colors[vertex_count, turn] = attributes[vertex, 3 + turn]
                vertex_count += 1
            column = 2 - position % 3 if direction & 1 else position % 3
            faces[2 * quad + position // 3, column] = renumbered[vertex]
    return vertices[:vertex_count], colors[:vertex_count], faces, quads[:quad_count, 4]
