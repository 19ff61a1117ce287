"""Follows the rays of noise-free frames: the surface they hit, the cells and holes they cross."""

import math
from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.scoring.lattice import Lattice, count_cubes, find_cube, flatten_index
from tilemesh.evaluation.scoring.point_set import PointBatch, create_voxel_lattice
from tilemesh.graphics.vectors import dot, get_row, subtract
from tilemesh.kernels import compile_kernel
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.world.building import SlabHole

_END_MARGIN_M: Final = 1e-3
"""A ray that ends on a cell's face does not cross the cell behind that face."""


class Trace(NamedTuple):
    """What consecutive frames saw, each item with the time of its first frame."""

    points: PointBatch
    cells: NDArray[np.int32]
    cell_times_s: NDArray[np.float32]
    hole_times_s: NDArray[np.float32]
    """Per hole; inf if no ray passed through it."""


class RayTracer:
    def __init__(
        self, bounds: tuple[Vector, Vector], cells: Lattice, holes: Sequence[SlabHole]
    ) -> None:
        self._bounds = np.add(bounds, [[-_END_MARGIN_M], [_END_MARGIN_M]])
        self._voxels = create_voxel_lattice(bounds)
        self._cells = cells
        self._holes = np.array(
            [(*hole.minimum_xy, *hole.maximum_xy, hole.z) for hole in holes],
            dtype=np.float64,
        ).reshape(-1, 5)
        # Both masks are all False between calls of trace_frames.
        self._voxel_mask = np.zeros(count_cubes(self._voxels), dtype=np.bool_)
        self._cell_mask = np.zeros(count_cubes(cells), dtype=np.bool_)
        self._cell_buffer = np.empty(count_cubes(cells), dtype=np.int32)

    def trace_frames(self, frames: Iterable[tuple[float, SensorFrame]]) -> Trace:
        """Trace one or more (time, frame) pairs, given in order of time."""
        batches, cell_batches = [], []
        hole_times_s = np.full(len(self._holes), np.inf, dtype=np.float32)
        for t, frame in frames:
            position = np.asarray(frame.position, dtype=np.float64)
            ends = _compute_ray_ends(
                np.ascontiguousarray(frame.depth, dtype=np.float32),
                position,
                np.ascontiguousarray(frame.rotation, dtype=np.float64),
                np.array(frame.intrinsics, dtype=np.float64),
                float(frame.range_m),
            )
            pixels, voxels = _mark_voxels(
                ends, frame.depth.ravel(), self._bounds, self._voxels, self._voxel_mask
            )
            colors = frame.color.reshape(-1, 3)[pixels]
            times_s = np.full(len(pixels), t, dtype=np.float32)
            viewpoints = np.full((len(pixels), 3), position, dtype=np.float32)
            batches.append((voxels, ends[pixels].astype(np.float32), colors, times_s, viewpoints))
            cells = _mark_cells(position, ends, self._cells, self._cell_mask, self._cell_buffer)
            cell_batches.append((cells, np.full(len(cells), t, dtype=np.float32)))
            _mark_holes(position, ends, float(frame.range_m), self._holes, float(t), hole_times_s)
        points = PointBatch(*map(np.concatenate, zip(*batches, strict=True)))
        cells, cell_times_s = map(np.concatenate, zip(*cell_batches, strict=True))
        self._voxel_mask[points.voxels] = False
        self._cell_mask[cells] = False
        return Trace(points, cells, cell_times_s, hole_times_s)


@compile_kernel
def _compute_ray_ends(
    depth: NDArray[np.float32],
    position: NDArray[np.float64],
    rotation: NDArray[np.float64],
    intrinsics: NDArray[np.float64],
    range_m: float,
) -> NDArray[np.float64]:
    """Return each pixel's end point; for a pixel with no reading, the camera's position."""
    height, width = depth.shape
    fx, fy, cx, cy = intrinsics[0], intrinsics[1], intrinsics[2], intrinsics[3]
    ends = np.empty((height * width, 3))
    for row in range(height):
        for column in range(width):
            ray = ((column - cx) / fx, (row - cy) / fy, 1.0)
            scale = float(depth[row, column])
            if math.isinf(scale):
                scale = range_m / math.sqrt(dot(ray, ray))
            for axis in range(3):
                offset = scale * dot(get_row(rotation, axis), ray)
                ends[row * width + column, axis] = position[axis] + offset
    return ends


@compile_kernel
def _mark_voxels(
    ends: NDArray[np.float64],
    depth: NDArray[np.float32],
    bounds: NDArray[np.float64],
    voxels: Lattice,
    mask: NDArray[np.bool_],
) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """Return the pixels whose return is the first in its voxel, and those voxels."""
    pixels, marked = np.empty(len(ends), dtype=np.int32), np.empty(len(ends), dtype=np.int32)
    count = 0
    for pixel in range(len(ends)):
        is_valid = 0.0 < depth[pixel] < np.inf
        for axis in range(3):
            is_valid &= bounds[0, axis] <= ends[pixel, axis] <= bounds[1, axis]
        voxel = find_cube(voxels, get_row(ends, pixel))
        if is_valid and not mask[voxel]:
            mask[voxel] = True
            pixels[count], marked[count] = pixel, voxel
            count += 1
    return pixels[:count], marked[:count].copy()


@compile_kernel(inline=True)
def _start_traversal(start: float, offset: float) -> tuple[int, int, float, float]:
    """Return the index, its step, the ray parameter at the next face, and that parameter's step."""
    index = math.floor(start)
    if offset == 0.0:
        return index, 0, np.inf, np.inf
    if offset > 0.0:
        return index, 1, (index + 1 - start) / offset, 1.0 / offset
    return index, -1, (index - start) / offset, -1.0 / offset


@compile_kernel(inline=True)
def _is_in_range(index: int, size: int) -> bool:
    """Return `0 <= index < size`, with one unsigned comparison."""
    return bool(np.uint64(index) < np.uint64(size))


@compile_kernel
def _mark_cells(
    position: NDArray[np.float64],
    ends: NDArray[np.float64],
    cells: Lattice,
    mask: NDArray[np.bool_],
    marked: NDArray[np.int32],
) -> NDArray[np.int32]:
    """Traverse the lattice along each ray, and return the cells that were not yet in `mask`.

    `marked` is a scratch buffer with one element per cell.
    """
    count = 0
    camera = (position[0], position[1], position[2])
    start, scale = subtract(camera, cells.origin), 1.0 / cells.spacing_m
    size_x, size_y, size_z = cells.shape
    for pixel in range(len(ends)):
        ray = subtract(get_row(ends, pixel), camera)
        limit = 1.0 - _END_MARGIN_M / math.sqrt(dot(ray, ray))
        x, step_x, next_x, delta_x = _start_traversal(start[0] * scale, ray[0] * scale)
        y, step_y, next_y, delta_y = _start_traversal(start[1] * scale, ray[1] * scale)
        z, step_z, next_z, delta_z = _start_traversal(start[2] * scale, ray[2] * scale)
        entry = 0.0
        while entry < limit:
            if _is_in_range(x, size_x) & _is_in_range(y, size_y) & _is_in_range(z, size_z):
                cell = np.uint64(flatten_index(cells, x, y, z))
                if not mask[cell]:
                    mask[cell], marked[count] = True, cell
                    count += 1
            if next_x <= next_y and next_x <= next_z:
                x, entry, next_x = x + step_x, next_x, next_x + delta_x
            elif next_y <= next_z:
                y, entry, next_y = y + step_y, next_y, next_y + delta_y
            else:
                z, entry, next_z = z + step_z, next_z, next_z + delta_z
    return marked[:count].copy()


@compile_kernel
def _mark_holes(
    position: NDArray[np.float64],
    ends: NDArray[np.float64],
    range_m: float,
    holes: NDArray[np.float64],
    t: float,
    times_s: NDArray[np.float32],
) -> None:
    for hole in range(len(holes)):
        low_x, low_y = holes[hole, 0] - position[0], holes[hole, 1] - position[1]
        high_x, high_y = holes[hole, 2] - position[0], holes[hole, 3] - position[1]
        height = holes[hole, 4] - position[2]
        if times_s[hole] <= t or max(low_x, low_y, -high_x, -high_y, abs(height)) > range_m:
            continue
        for pixel in range(len(ends)):
            rise = ends[pixel, 2] - position[2]
            if height * (rise - height) <= 0.0:
                continue
            x = (ends[pixel, 0] - position[0]) * height / rise
            y = (ends[pixel, 1] - position[1]) * height / rise
            if low_x < x < high_x and low_y < y < high_y:
                times_s[hole] = t
                break
