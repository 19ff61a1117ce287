"""The tablet's fusion of the scouts' voxels, and its mesh.

Each scout that reports a voxel gives it one vote, and reports of free space erase the votes. A
voxel becomes one quad through its centre, which halves the error of a mesh around the voxel.
"""

import zlib
from typing import Final

import numpy as np

from benchmarks.alternatives.voxel_codec import Occupancy, find_occupied_cells
from benchmarks.alternatives.voxel_settings import VoxelSettings
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Floats, Integers
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS, TileGrid

_GREY: Final = 128


class FusedTile:
    def __init__(self, settings: VoxelSettings, data: bytes | None = None) -> None:
        """`data` is a result of `to_bytes`; None gives an unmapped tile."""
        self._settings = settings
        dtype = np.dtype(
            [
                ("votes", np.uint8, settings.voxel_shape),
                ("known", np.uint8, TILE_CELLS),
                ("free_votes", np.uint8, TILE_CELLS),
                ("colors", np.uint8, (*TILE_CELLS, 3)),
            ]
        )
        content = bytes(dtype.itemsize) if data is None else zlib.decompress(data)
        self._record = np.frombuffer(bytearray(content), dtype).reshape(())

    def to_bytes(self) -> bytes:
        return zlib.compress(self._record.tobytes(), 1)

    def add_votes(self, before: Occupancy, after: Occupancy) -> tuple[int, int]:
        """Count what one scout added between two of its states.

        Return the counts of the added voxels that had no vote, and of all added voxels.
        """
        votes, free_votes = self._record["votes"], self._record["free_votes"]
        is_new = after.voxels > before.voxels
        is_free = (after.cells > before.cells) > find_occupied_cells(after.voxels)
        counts = int(np.count_nonzero(is_new > votes)), int(np.count_nonzero(is_new))
        votes += is_new & (votes < 255)
        free_votes += is_free & (free_votes < 255)
        free_votes *= 1 - find_occupied_cells(is_new.view(np.uint8))
        self._record["known"] |= is_free
        cell_indices = [
            ((np.arange(size) + 0.5) * TILE_CELLS[0] / len(votes)).astype(int)
            for size in votes.shape
        ]
        votes *= (free_votes < self._settings.carving_votes)[np.ix_(*cell_indices)]
        return counts

    def set_colors(self, colors: Bytes) -> None:
        colors = colors.reshape(*TILE_CELLS, 3)
        np.copyto(self._record["colors"], colors, where=colors > 0)

    def classify_cells(self) -> Bytes:
        """Return the CELL_* states."""
        is_occupied = find_occupied_cells(self._select_voxels())
        cells = np.where(is_occupied, CELL_OCCUPIED, self._record["known"] * CELL_FREE)
        return cells.astype(np.uint8)

    def _select_voxels(self) -> Bytes:
        return _remove_outvoted(self._record["votes"], float(self._settings.outvoted_ratio))

    def extract_surface(self, grid: TileGrid, tile: int) -> Surface:
        voxels = self._select_voxels()
        corners = _create_quads(voxels, float(self._settings.open_edge_voxels))
        cell_indices = ((np.argwhere(voxels) + 0.5) * TILE_CELLS[0] / len(voxels)).astype(int)
        colors = self._record["colors"][tuple(cell_indices.T)]
        colors[colors == 0] = _GREY
        vertices = corners * (grid.tile_size_m[0] / len(voxels)) + grid.get_tile_origin(tile)
        faces = 4 * np.arange(len(corners))[:, None] + np.array([0, 2, 3, 0, 3, 1])
        return Surface(
            vertices.reshape(-1, 3).astype(np.float32),
            faces.reshape(-1, 3).astype(np.int32),
            colors.repeat(4, axis=0),
        )


@compile_kernel
def _remove_outvoted(votes: Bytes, ratio: float) -> Bytes:
    voxels = np.zeros(votes.shape, np.uint8)
    for x, y, z in np.argwhere(votes):
        around = votes[max(x - 1, 0) : x + 2, max(y - 1, 0) : y + 2, max(z - 1, 0) : z + 2]
        voxels[x, y, z] = ratio * votes[x, y, z] >= around.max()
    return voxels


@compile_kernel
def _get_clamped(voxels: Bytes, center: Integers, u_axis: int, u: int, v_axis: int, v: int) -> int:
    """Return the voxel at an offset from `center`; the tile's border continues outward."""
    x = center[0] + u * (u_axis == 0) + v * (v_axis == 0)
    y = center[1] + u * (u_axis == 1) + v * (v_axis == 1)
    z = center[2] + u * (u_axis == 2) + v * (v_axis == 2)
    size_x, size_y, size_z = voxels.shape
    return int(
        voxels[min(max(x, 0), size_x - 1), min(max(y, 0), size_y - 1), min(max(z, 0), size_z - 1)]
    )


@compile_kernel
def _create_quads(voxels: Bytes, open_edge_voxels: float) -> Floats:
    """Return (voxel, corner, axis) in voxels. A quad lies in the plane with most neighbours."""
    centers = np.argwhere(voxels)
    corners = np.empty((len(centers), 4, 3), np.float32)
    for index, center in enumerate(centers):
        normal, best_count = 2, -1
        for axis in range(2, -1, -1):
            count = 0
            for u, v in np.ndindex((3, 3)):
                count += _get_clamped(voxels, center, (axis + 1) % 3, u - 1, (axis + 2) % 3, v - 1)
            if count > best_count:
                normal, best_count = axis, count
        for corner in range(4):
            corners[index, corner, normal] = center[normal] + 0.5
            for turn in (1, 2):
                axis, side = (normal + turn) % 3, 2 * (corner >> 2 - turn & 1) - 1
                continues = _get_clamped(voxels, center, axis, side, normal, 0)
                extent = 0.5 if continues else open_edge_voxels
                corners[index, corner, axis] = center[axis] + 0.5 + side * extent
    return corners
