"""Derives the flags of the sectors near a drone from its voxel map."""

from typing import Final

from tilemesh.exploration.arrays import Flags, Index
from tilemesh.exploration.blocks import (
    FREE,
    OCCUPIED,
    count_bits,
    find_frontier_voxels,
    get_box_mask,
    get_slot,
    shift_down,
    shift_up,
)
from tilemesh.exploration.sectors import (
    ABANDONED,
    CLOSED,
    COMPLETE,
    MIN_SEEN_OCTANT_COUNT,
    OPEN,
    SEEN_OCTANTS,
    SectorGrid,
    get_sector,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Integers
from tilemesh.protocol.geometry import Vector

_REACH: Final = (56, 56, 27)
"""The voxels within this distance of the drone are inside its window."""
_MAX_FRONTIER_VOXELS: Final = 4
_MIN_KNOWN_SHARE: Final = 0.6
_MIN_OPEN_LINES: Final = 12
_MAX_LEAKING_SHARES: Final = (0.04, 0.04, 0.25)
_MIN_BLOCKED_SHARES: Final = (0.6, 0.6, 0.75)
_BLOCK_OPERATIONS: Final = 90


@compile_kernel
def _is_in_window(point: Vector, start: Index, stop: Index) -> bool:
    is_inside = True
    for axis in range(3):
        is_inside &= max(point[axis] - start[axis], stop[axis] - point[axis]) <= _REACH[axis]
    return is_inside


@compile_kernel
def _measure_box(window: Integers, start: Index, stop: Index) -> tuple[float, int]:
    """Return the known share of a box, or -1 if it holds a frontier, and the blocks read."""
    known_count = frontier_count = block_count = 0
    for x in range(start[0] >> 2, stop[0] + 3 >> 2):
        for y in range(start[1] >> 2, stop[1] + 3 >> 2):
            for z in range(start[2] >> 2, stop[2] + 3 >> 2):
                slot, box = get_slot(x, y, z), get_box_mask(x, y, z, start, stop)
                known_count += count_bits((window[slot, FREE] | window[slot, OCCUPIED]) & box)
                frontier_count += count_bits(find_frontier_voxels(window, x, y, z) & box)
                block_count += 1
                if frontier_count > _MAX_FRONTIER_VOXELS:
                    return -1.0, block_count
    volume = max(stop[0] - start[0], 0) * max(stop[1] - start[1], 0) * (stop[2] - start[2])
    return known_count / volume if volume else 1.0, block_count


@compile_kernel
def _project_block(mask: int, axis: int) -> int:
    """Return one bit for each line along `axis` that holds a voxel of `mask`."""
    for _ in range(3):
        mask |= shift_down(mask, 0, axis)
    return mask & shift_up(0, -1, axis)


@compile_kernel
def _classify_face(window: Integers, start: Index, stop: Index, axis: int) -> int:
    """Return `OPEN` if lines along `axis` cross the box, `CLOSED` if all are blocked, or 0."""
    second, third = (axis + 1) % 3, (axis + 2) % 3
    line_count = (stop[second] - start[second]) * (stop[third] - start[third])
    open_count, blocked_count, leaking_count = line_count, 0, 0
    for j in range(start[second] >> 2, stop[second] + 3 >> 2):
        for k in range(start[third] >> 2, stop[third] + 3 >> 2):
            free = not_free = occupied = 0
            for i in range(start[axis] >> 2, stop[axis] + 3 >> 2):
                x, y, z = (i, j, k) if axis == 0 else (k, i, j) if axis == 1 else (j, k, i)
                slot, box = get_slot(x, y, z), get_box_mask(x, y, z, start, stop)
                free |= window[slot, FREE] & box
                not_free |= ~window[slot, FREE] & box
                occupied |= window[slot, OCCUPIED] & box
            blocked = _project_block(occupied, axis)
            open_count -= count_bits(_project_block(not_free, axis))
            blocked_count += count_bits(blocked)
            leaking_count += count_bits(_project_block(free, axis) & ~blocked)
    if open_count >= _MIN_OPEN_LINES:
        return OPEN
    is_blocked = blocked_count >= _MIN_BLOCKED_SHARES[axis] * line_count
    return CLOSED if is_blocked and leaking_count <= _MAX_LEAKING_SHARES[axis] * line_count else 0


@compile_kernel
def _get_corner(grid: SectorGrid, x: int, y: int, z: int) -> Index:
    """Return the voxel at coordinates that count half sectors."""
    edges, half = grid.layer_edges, grid.side // 2
    height = (edges[z >> 1] + edges[z + 1 >> 1]) // 2
    return min(x * half, grid.extent[0]), min(y * half, grid.extent[1]), height


@compile_kernel
def summarize_sectors(
    window: Integers, point: Vector, grid: SectorGrid, flags: Flags, is_mapping: bool
) -> int:
    """Set the flags of nearby sectors, and return the operation count.

    Only the frames of a drone that `is_mapping` count as coverage.
    """
    x, y, z = int(point[0]), int(point[1]), int(point[2])
    width, depth, _ = grid.shape
    first, last = get_sector(grid, x - 30, y - 30, z - 16), get_sector(grid, x + 24, y + 24, z + 10)
    block_count = 0
    for layer in range(first // (width * depth), last // (width * depth) + 1):
        for row in range(first // width % depth, last // width % depth + 1):
            for column in range(first % width, last % width + 1):
                sector, index = column + width * (row + depth * layer), (column, row, layer)
                value, count = _summarize_faces(window, point, grid, index, flags[sector] + 0)
                block_count += count
                if is_mapping:
                    value, count = _summarize_octants(window, point, grid, index, value)
                    block_count += count
                flags[sector] = value
    return _BLOCK_OPERATIONS * block_count


@compile_kernel
def _summarize_faces(
    window: Integers, point: Vector, grid: SectorGrid, index: Index, value: int
) -> tuple[int, int]:
    """Test the space from the sector's middle to each next one's, where any wall between lies."""
    x, y, z = _get_corner(grid, 2 * index[0], 2 * index[1], 2 * index[2] + 2)
    start, stop, block_count = (x, y, z - 1), (x + grid.side, y + grid.side, z + 2), 20
    if _is_in_window(point, start, stop):  # Stairs cross the level, but block the longer lines.
        value |= (_classify_face(window, start, stop, len(index) - 1) & OPEN) << 2
    for axis in range(3):
        if value & (OPEN | CLOSED) << axis or index[axis] + 1 == grid.shape[axis]:
            continue
        x, y, z = 2 * index[0] + (axis == 0), 2 * index[1] + (axis == 1), 2 * index[2] + (axis == 2)
        start, stop = _get_corner(grid, x, y, z), _get_corner(grid, x + 2, y + 2, z + 2)
        if _is_in_window(point, start, stop):
            value |= _classify_face(window, start, stop, axis) << axis
            block_count += 50
    return value, block_count


@compile_kernel
def _summarize_octants(
    window: Integers, point: Vector, grid: SectorGrid, index: Index, value: int
) -> tuple[int, int]:
    has_frontier = is_touched = is_hidden = False
    block_count = 0
    for octant in range(8):
        if value >> octant & 1:
            continue
        x, y = 2 * index[0] + (octant & 1), 2 * index[1] + (octant >> 1 & 1)
        z = 2 * index[2] + (octant >> 2)
        start, stop = _get_corner(grid, x, y, z), _get_corner(grid, x + 1, y + 1, z + 1)
        known_share = -1.0
        if _is_in_window(point, start, stop):
            known_share, count = _measure_box(window, start, stop)
            block_count += count
        has_frontier |= known_share < 0
        is_touched |= known_share > 0
        is_hidden |= known_share == 0
        value |= (known_share >= _MIN_KNOWN_SHARE) << octant
    if (
        not (has_frontier or is_hidden)
        and count_bits(value & SEEN_OCTANTS) >= MIN_SEEN_OCTANT_COUNT
    ):
        value |= COMPLETE
    elif is_touched and not (has_frontier or value & COMPLETE):
        value |= ABANDONED
    return value, block_count
