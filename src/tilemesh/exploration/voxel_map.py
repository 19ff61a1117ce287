"""A drone's own map of the free and occupied voxels around it.

The window follows the drone. On each axis, the layer of blocks opposite the drone is kept unknown,
so no search or ray wraps around the torus. Points are in voxels unless their name has a unit.
"""

import math
from typing import Final

import numpy as np

from tilemesh.exploration import far_readings
from tilemesh.exploration.arrays import Doubles, Mask
from tilemesh.exploration.blocks import (
    BLOCK_COUNT,
    CROSSED,
    FREE,
    OCCUPIED,
    THIN,
    WINDOW_SHAPE,
    count_bits,
    get_bit,
    get_slot,
    has_state,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, ChargeOperations, Floats, Integers
from tilemesh.model.verification.thin_support import count_thin_support
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import SensorFrame

MAX_RANGE: Final = 44.0
_NEAR_RANGE: Final = 14.0
_STEEP_SLOPE: Final = 0.4
"""A voxel seen at a steeper angle may leave the view before the drone comes nearer."""
_BORDER_MARGIN: Final = 0.35
"""A free voxel is this far inside the top and bottom of the view, where a surface may graze it."""
_DEPTH_MARGIN: Final = 0.015
"""A free voxel lies this share of its depth, and half a voxel, in front of the readings."""
_SUPPORT_PIXELS: Final = 2.5
"""Two adjacent readings agree if they differ by at most this many pixel widths."""
_THIN_BACKGROUND_FACTOR: Final = 1.15
_MIN_THIN_SUPPORT: Final = 3
"""With this many other returns of the same object, a thin return is no coincidence."""
_MAX_THIN_WIDTH: Final = 0.55
"""A wider pixel does not tell a bar from the edge of a wall or a slab."""
_THIN_CLEARING_RANGE: Final = 2.5
"""From farther away, a bar can fall between two pixels."""
_PIXEL_OPERATIONS: Final = 120
_BLOCK_OPERATIONS: Final = 25
_VOXEL_OPERATIONS: Final = 22


def count_map_bytes(mask_count: int) -> int:
    return (8 * mask_count + 2) * BLOCK_COUNT


class VoxelMap:
    def __init__(
        self, origin_m: Vector, voxel_m: float, charge: ChargeOperations, mask_count: int = 2
    ) -> None:
        """A `mask_count` of 3 is for a sensor that reads 0 beyond its range; see `CROSSED`."""
        self.window = np.zeros((BLOCK_COUNT, mask_count), np.int64)
        self.visit_counts = np.zeros(BLOCK_COUNT, np.uint8)
        """Per block, the frames that were taken in it or in an adjacent block."""
        self.labels = np.zeros(BLOCK_COUNT, np.uint8)
        self.has_seen_thin_object = False
        """Whether the latest frame did."""
        self.point: Vector = (0.0, 0.0, 0.0)
        """The position of the latest frame."""
        self.origin_m, self._voxel_m, self._charge = origin_m, voxel_m, charge

    def convert_to_voxels(self, position_m: Vector) -> Vector:
        x, y, z = ((p - o) / self._voxel_m for o, p in zip(self.origin_m, position_m, strict=True))
        return x, y, z

    def convert_to_metres(self, point: Vector) -> Vector:
        x, y, z = (o + p * self._voxel_m for o, p in zip(self.origin_m, point, strict=True))
        return x, y, z

    def add_frame(self, frame: SensorFrame) -> None:
        self._scroll_window(self.convert_to_voxels(frame.position.tolist()))
        raw_depth = frame.depth / np.float32(self._voxel_m)
        depth = _filter_depth(raw_depth, _SUPPORT_PIXELS / frame.intrinsics[0])
        support = count_thin_support(raw_depth, float(frame.intrinsics[0]), _THIN_BACKGROUND_FACTOR)
        np.copyto(depth, raw_depth, where=support > 1)
        is_thin = (support >= _MIN_THIN_SUPPORT) & (depth < _MAX_THIN_WIDTH * frame.intrinsics[0])
        self.has_seen_thin_object = bool(is_thin.any())
        camera = np.ascontiguousarray(frame.rotation), np.array(frame.intrinsics, np.float32)
        images = [depth]
        if self.window.shape[1] > 2:
            gap_depths = far_readings.infer_gap_depths(frame) / np.float32(self._voxel_m)
            images = list(np.ascontiguousarray(np.where(depth > 0, depth, gap_depths)))
            self._charge(far_readings.PIXEL_OPERATIONS * depth.size)
        eroded_depths = map(_erode_depth, images)
        free_depths = np.array([(eroded, _erode_depth(eroded)) for eroded in eroded_depths])
        free_depths *= 1 - _DEPTH_MARGIN
        free_depths -= 0.5
        max_range = min(frame.range_m / self._voxel_m, MAX_RANGE)
        operation_count = _mark_free(
            self.window, self.labels, raw_depth, free_depths, self.point, *camera, max_range
        )
        _mark_occupied(self.window, self.labels, depth, is_thin, self.point, *camera)
        _count_visit(self.visit_counts, self.point)
        self._charge(operation_count + _PIXEL_OPERATIONS * depth.size)

    def assume_free_surroundings(self, keeps_occupied: bool = False) -> None:
        """Mark as free the drone's own voxels, and the unknown ones between them and its view."""
        center = [round(coordinate) for coordinate in self.point]
        center[2] = self._select_clear_height(*center)
        for i, j, k in np.ndindex(4, 4, 2):
            x, y, z = center[0] + i - 2, center[1] + j - 2, center[2] + k - 1
            masks, bit = self.window[get_slot(x >> 2, y >> 2, z >> 2)], get_bit(x, y, z)
            if 0 < i < 3 and 0 < j < 3 and not keeps_occupied:
                masks[OCCUPIED] &= ~bit
            masks[FREE:] |= bit & ~masks[OCCUPIED]

    def _select_clear_height(self, x: int, y: int, z: int) -> int:
        """Round the drone's height away from a surface that it has seen just below or above."""
        balance = 0
        for i, j, k in np.ndindex(8, 8, 4):
            is_occupied = has_state(self.window, OCCUPIED, x + i - 4, y + j - 4, z + k - 2)
            balance += is_occupied * (1 if k < 2 else -1)
        if not balance:
            return z
        return math.ceil(self.point[2]) if balance > 0 else math.floor(self.point[2])

    def forget_distant_voxels(self) -> None:
        """Make all blocks unknown except those next to the drone."""
        self.visit_counts[:] = 0
        _count_visit(self.visit_counts, self.point)
        self.window[self.visit_counts == 0] = 0

    def _scroll_window(self, point: Vector) -> None:
        for axis, size in enumerate(WINDOW_SHAPE):
            old, new = math.floor(self.point[axis]) >> 2, math.floor(point[axis]) >> 2
            for block in range(new, old, 1 if old > new else -1)[:size]:
                layer = (block + size // 2) % size
                self.window.reshape(*WINDOW_SHAPE, -1).swapaxes(0, axis)[layer] = 0
                for blocks in (self.visit_counts, self.labels):
                    blocks.reshape(WINDOW_SHAPE).swapaxes(0, axis)[layer] = 0
        self.point = point


@compile_kernel
def _count_visit(visit_counts: Bytes, point: Vector) -> None:
    x, y, z = math.floor(point[0]) >> 2, math.floor(point[1]) >> 2, math.floor(point[2]) >> 2
    for index in range(27):
        slot = get_slot(x + index % 3 - 1, y + index // 3 % 3 - 1, z + index // 9 - 1)
        visit_counts[slot] = min(visit_counts[slot] + 1, 255)


@compile_kernel
def _pad_image(depth: Floats) -> Floats:
    padded = np.zeros((depth.shape[0] + 2, depth.shape[1] + 2), np.float32)
    for row in range(depth.shape[0]):
        for column in range(depth.shape[1]):
            padded[row + 1, column + 1] = depth[row, column]
    return padded


@compile_kernel
def _filter_depth(depth: Floats, tolerance: float) -> Floats:
    """Return the depths, with 0 for a finite reading that fewer than two neighbours confirm."""
    padded, filtered = _pad_image(depth), np.zeros(depth.shape, np.float32)
    for row in range(depth.shape[0]):
        for column in range(depth.shape[1]):
            value, count = depth[row, column], 0
            limit = np.float32(tolerance) * value
            for i in range(3):
                for j in range(3):
                    count += abs(padded[row + i, column + j] - value) <= limit
            filtered[row, column] = value if count >= 3 or value == np.inf else 0
    return filtered


@compile_kernel
def _erode_depth(depth: Floats) -> Floats:
    """Return the least of the 3 x 3 readings around each pixel, or 0 if there is none."""
    padded, limits = _pad_image(depth), np.zeros(depth.shape, np.float32)
    for row in range(depth.shape[0]):
        for column in range(depth.shape[1]):
            least, largest = np.float32(np.inf), np.float32(0)
            for i in range(3):
                for j in range(3):
                    value = padded[row + i, column + j]
                    least, largest = min(least, value if value else least), max(largest, value)
            limits[row, column] = min(least, largest)
    return limits


@compile_kernel
def _find_min_depth(depth: Floats, row: float, column: float, radius: float) -> float:
    """Return the least reading of the pixels that enclose a square, or 0 if there is none."""
    height, width = depth.shape
    least, has_reading = np.inf, False
    for i in range(max(int(row - radius), 0), min(int(row + radius + 2), height)):
        for j in range(max(int(column - radius), 0), min(int(column + radius + 2), width)):
            if depth[i, j] > 0:
                least, has_reading = min(least, depth[i, j]), True
    return least if has_reading else 0.0


@compile_kernel
def _rotate_to_camera(
    rotation: Doubles, x: float, y: float, z: float
) -> tuple[np.float32, np.float32, np.float32]:
    return (
        np.float32(rotation[0, 0] * x + rotation[1, 0] * y + rotation[2, 0] * z),
        np.float32(rotation[0, 1] * x + rotation[1, 1] * y + rotation[2, 1] * z),
        np.float32(rotation[0, 2] * x + rotation[1, 2] * y + rotation[2, 2] * z),
    )


@compile_kernel
def _mark_free(
    window: Integers,
    labels: Bytes,
    depth: Floats,
    free_depths: Floats,
    point: Vector,
    rotation: Doubles,
    intrinsics: Floats,
    max_range: float,
) -> int:
    """Project the blocks that are not yet free into the image; return the operation count.

    An unknown voxel becomes free if its centre is in front of `free_depths[0]`, whose second image
    has a wider margin in pixels, for near and steep voxels. An occupied one must be near, and
    wholly in front of the unfiltered `depth`, since a thin object falls between distant pixels.
    `free_depths[1]`, if there is one, gives the crossed voxels.
    """
    height, width = depth.shape
    fx, fy, cx, cy = intrinsics[0], intrinsics[1], intrinsics[2], intrinsics[3]
    slope_x, slope_y = (max(cx, width - cx) + 1) / fx, (max(cy, height - cy) + 1) / fy
    free_limits, crossed_limits = free_depths[0], free_depths[-1]
    has_crossed_mask = len(free_depths) > 1
    offsets = np.empty((3, 64), np.float32)
    for bit in range(64):
        offset = _rotate_to_camera(rotation, bit % 4 - 1.5, bit // 4 % 4 - 1.5, bit // 16 - 1.5)
        offsets[0, bit], offsets[1, bit], offsets[2, bit] = offset
    depths, rows, columns = (
        np.empty(64, np.float32),
        np.empty(64, np.float32),
        np.empty(64, np.float32),
    )
    half, squared_range = np.float32(0.5), np.float32((max_range - 0.5) ** 2)
    last_row, last_column = np.float32(height - 0.51), np.float32(width - 0.51)
    margin = np.float32(_BORDER_MARGIN * fy)
    reach = int(max_range) // 4 + 1
    reach_z = min(reach, WINDOW_SHAPE[2] // 2 - 1)
    center = math.floor(point[0]) >> 2, math.floor(point[1]) >> 2, math.floor(point[2]) >> 2
    operation_count = _BLOCK_OPERATIONS * (2 * reach + 1) ** 2 * (2 * reach_z + 1)
    for x in range(center[0] - reach, center[0] + reach + 1):
        for y in range(center[1] - reach, center[1] + reach + 1):
            for z in range(center[2] - reach_z, center[2] + reach_z + 1):
                right, down, forward = _rotate_to_camera(
                    rotation, 4 * x + 2 - point[0], 4 * y + 2 - point[1], 4 * z + 2 - point[2]
                )
                slot = get_slot(x, y, z)
                if (
                    abs(right) - 2 > (forward + 1) * slope_x
                    or abs(down) - 2 > (forward + 1) * slope_y
                    or right**2 + down**2 + forward**2 > (max_range + 1.5) ** 2
                    or window[slot, FREE] & window[slot, CROSSED] == -1
                ):
                    continue
                for bit in range(64):  # Free of branches and in single precision, to vectorize.
                    u, v, w = (
                        right + offsets[0, bit],
                        down + offsets[1, bit],
                        forward + offsets[2, bit],
                    )
                    row, column = cy + fy * v / w, cx + fx * u / w
                    is_visible = (w > half) & (u * u + v * v + w * w < squared_range)
                    is_visible &= (margin / w - half <= row) & (row <= last_row - margin / w)
                    is_visible &= (-half <= column) & (column <= last_column)
                    depths[bit] = w if is_visible else np.float32(np.inf)
                    rows[bit], columns[bit] = (row, column) if is_visible else (half, half)
                visible, crossed, occupied = 0, 0, window[slot, OCCUPIED]
                for bit in range(64):
                    is_steep = abs(rows[bit] - cy) > _STEEP_SLOPE * fy
                    pixel = (
                        np.uint32((depths[bit] < _NEAR_RANGE) | is_steep),
                        np.uint32(rows[bit] + half),
                        np.uint32(columns[bit] + half),
                    )
                    visible |= int(depths[bit] < free_limits[pixel]) << bit
                    if has_crossed_mask:
                        crossed |= int(depths[bit] < crossed_limits[pixel]) << bit
                clearing_range = _THIN_CLEARING_RANGE if labels[slot] & THIN else _NEAR_RANGE
                doubtful = visible & occupied if forward < clearing_range else 0
                while doubtful:
                    bit = count_bits((doubtful & -doubtful) - 1)
                    doubtful &= doubtful - 1
                    least = _find_min_depth(depth, rows[bit], columns[bit], 0.6 * fx / depths[bit])
                    occupied ^= int(depths[bit] < least * (1 - _DEPTH_MARGIN) - 1) << bit
                window[slot, FREE] |= visible & ~occupied
                window[slot, CROSSED] |= (visible | crossed) & ~occupied
                window[slot, OCCUPIED] = occupied
                operation_count += 64 * _VOXEL_OPERATIONS
    return operation_count


@compile_kernel
def _mark_occupied(
    window: Integers,
    labels: Bytes,
    depth: Floats,
    is_thin: Mask,
    point: Vector,
    rotation: Doubles,
    intrinsics: Floats,
) -> None:
    for row in range(depth.shape[0]):
        v = (row - intrinsics[3]) / intrinsics[1]
        for column in range(depth.shape[1]):
            w, u = depth[row, column], (column - intrinsics[2]) / intrinsics[0]
            if not 0 < w * w * (1 + u * u + v * v) < MAX_RANGE**2:
                continue
            x = math.floor(
                point[0] + w * (rotation[0, 0] * u + rotation[0, 1] * v + rotation[0, 2])
            )
            y = math.floor(
                point[1] + w * (rotation[1, 0] * u + rotation[1, 1] * v + rotation[1, 2])
            )
            z = math.floor(
                point[2] + w * (rotation[2, 0] * u + rotation[2, 1] * v + rotation[2, 2])
            )
            if abs(z - point[2]) < 2 * WINDOW_SHAPE[2] - 5:
                slot, bit = get_slot(x >> 2, y >> 2, z >> 2), get_bit(x, y, z)
                window[slot, OCCUPIED] |= bit
                window[slot, FREE] &= ~bit
                window[slot, CROSSED] &= ~bit
                labels[slot] |= THIN * is_thin[row, column]
