"""Builds map updates directly from meshes, as controls for the scorer."""

import numpy as np
import trimesh

from tilemesh.evaluation.scoring.scorer import MapUpdate
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, get_tile_slices


def subdivide_building(building, max_edge_m=1.0):
    """Return (triangle_count, 3, 3) corners and (triangle_count, 3) colours."""
    vertices, faces, origins = trimesh.remesh.subdivide_to_size(
        building.vertices, building.faces, max_edge_m, return_index=True
    )
    return vertices[faces], building.face_colors[origins]


def create_rectangle(corner, first_edge, second_edge):
    """Return two triangles."""
    a, u, v = np.array([corner, first_edge, second_edge], dtype=float)
    return np.array([[a, a + u, a + u + v], [a, a + u + v, a + v]])


def create_true_cells(truth):
    """Return the states of the cells that the first sweep saw, indexed [x, y, z]."""
    states = np.where(truth.is_occupied, CELL_OCCUPIED, 0).astype(np.uint8)
    states[truth.seen_free_cells] = CELL_FREE
    return states.reshape(truth.visibility.cells.shape)


def create_updates(grid, t, triangles, cells, colors=None):
    """Return one update for every tile. A triangle belongs to the tile nearest its centroid."""
    colors = np.zeros((len(triangles), 3), np.uint8) if colors is None else colors
    indices = ((triangles.mean(axis=1) - grid.origin) // grid.tile_size_m).astype(int)
    tiles = grid.get_tile_id(*np.clip(indices, 0, np.subtract(grid.shape, 1)).T)
    updates = []
    for tile in range(grid.tile_count):
        vertices = triangles[tiles == tile].reshape(-1, 3).astype(np.float32)
        faces = np.arange(len(vertices), dtype=np.int32).reshape(-1, 3)
        surface = Surface(vertices, faces, colors[tiles == tile].repeat(3, axis=0))
        updates.append(MapUpdate(t, tile, surface, cells[get_tile_slices(grid, tile)]))
    return updates
