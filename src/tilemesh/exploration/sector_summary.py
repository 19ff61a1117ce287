"""Derives the flags of the sectors near a drone from its voxel map."""

from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.arrays import Flags, Index
from tilemesh.exploration.blocks import (
    CROSSED,
    OCCUPIED,
    OUTDOORS,
    REACH,
    count_bits,
    find_frontier_voxels,
    get_box_mask,
    get_slot,
    shift_down,
    shift_up,
)
from tilemesh.exploration.sectors import (
    CLOSED,
    COMPLETE,
    ENTERED,
    OPEN,
    OUTDOOR,
    OUTDOOR_COMPLETE,
    OWN_FRONTIER,
    RESOLVED,
    SEEN_OCTANTS,
    TOUCHED,
    SectorGrid,
    get_sector,
)
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers
from tilemesh.protocol.geometry import Vector

_MAX_FRONTIER_VOXELS: Final = 4
_MAX_MINOR_FRONTIER_VOXELS: Final = 12
"""Such a frontier in an octant is worth a view from nearby, but no flight from elsewhere."""
_MIN_KNOWN_SHARE: Final = 0.6
_MIN_RESOLVED_SHARE: Final = 0.6
"""With less free space in a quadrant, the frontier that another scout saw may be behind a wall."""
_MIN_SEEN_OCTANT_COUNT: Final = 7
_MIN_SKY_SHARE: Final = 0.3
"""A sector without a surface is open sky once this share of it is known."""
_MIN_OPEN_LINES: Final = (6, 6, 12)
_MAX_LEAKING_SHARES: Final = (0.04, 0.04, 0.25)
_MIN_BLOCKED_SHARES: Final = (0.6, 0.6, 0.75)
_BLOCK_OPERATIONS: Final = 90


class _Content(NamedTuple):
    """Of a box. With a large indoor frontier, the other fields are of a part of it."""

    known_share: float
    indoor_share: float
    """Of the free voxels that are not outdoors."""
    frontier_count: int
    has_outdoor_frontier: bool
    has_surface: bool
    block_count: int


@compile_kernel
def _is_in_window(point: Vector, start: Index, stop: Index) -> bool:
    is_inside = True
    for axis in range(3):
        is_inside &= max(point[axis] - start[axis], stop[axis] - point[axis]) <= REACH[axis]
    return is_inside


@compile_kernel
def _measure_box(window: Integers, labels: Bytes, start: Index, stop: Index) -> _Content:
    known_count = indoor_count = frontier_count = outdoor_frontier_count = block_count = 0
    has_surface = False
    for x in range(start[0] >> 2, stop[0] + 3 >> 2):
        for y in range(start[1] >> 2, stop[1] + 3 >> 2):
            for z in range(start[2] >> 2, stop[2] + 3 >> 2):
                if frontier_count > _MAX_MINOR_FRONTIER_VOXELS:
                    break
                slot, box = get_slot(x, y, z), get_box_mask(x, y, z, start, stop)
                count = count_bits((window[slot, CROSSED] | window[slot, OCCUPIED]) & box)
                frontier = count_bits(find_frontier_voxels(window, x, y, z) & box)
                if labels[slot] & OUTDOORS:
                    outdoor_frontier_count += frontier
                else:
                    indoor_count += count_bits(window[slot, CROSSED] & box)
                    frontier_count += frontier
                has_surface |= window[slot, OCCUPIED] & box != 0
                known_count, block_count = known_count + count, block_count + 1
    volume = max(stop[0] - start[0], 0) * max(stop[1] - start[1], 0) * (stop[2] - start[2])
    return _Content(
        known_count / volume if volume else 1.0,
        indoor_count / max(volume, 1),
        frontier_count,
        outdoor_frontier_count > _MAX_FRONTIER_VOXELS,
        has_surface,
        block_count,
    )


@compile_kernel
def _project_block(mask: int, axis: int) -> int:
    """Return one bit for each line along `axis` that holds a voxel of `mask`."""
    for _ in range(3):
        mask |= shift_down(mask, 0, axis)
    return mask & shift_up(0, -1, axis)


@compile_kernel
def _classify_face(window: Integers, labels: Bytes, start: Index, stop: Index, axis: int) -> int:
    """Return `OPEN` if lines along `axis` cross the box, `CLOSED` if all are blocked, or 0.

    The outdoors blocks a line.
    """
    second, third = (axis + 1) % 3, (axis + 2) % 3
    line_count = (stop[second] - start[second]) * (stop[third] - start[third])
    open_count, blocked_count, leaking_count = line_count, 0, 0
    for j in range(start[second] >> 2, stop[second] + 3 >> 2):
        for k in range(start[third] >> 2, stop[third] + 3 >> 2):
            free = not_free = occupied = 0
            for i in range(start[axis] >> 2, stop[axis] + 3 >> 2):
                x, y, z = (i, j, k) if axis == 0 else (k, i, j) if axis == 1 else (j, k, i)
                slot, box = get_slot(x, y, z), get_box_mask(x, y, z, start, stop)
                outdoors = box if labels[slot] & OUTDOORS else 0
                free |= window[slot, CROSSED] & box
                not_free |= ~window[slot, CROSSED] & box | outdoors
                occupied |= window[slot, OCCUPIED] & box | outdoors
            blocked = _project_block(occupied, axis)
            open_count -= count_bits(_project_block(not_free, axis))
            blocked_count += count_bits(blocked)
            leaking_count += count_bits(_project_block(free, axis) & ~blocked)
    if open_count >= _MIN_OPEN_LINES[axis]:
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
    window: Integers, labels: Bytes, point: Vector, grid: SectorGrid, flags: Flags, is_mapping: bool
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
                value, count = _summarize_faces(
                    window, labels, point, grid, index, flags[sector] + 0
                )
                block_count += count
                if is_mapping:
                    value, count = _summarize_octants(window, labels, point, grid, index, value)
                    block_count += count
                flags[sector] = value
    return _BLOCK_OPERATIONS * block_count


@compile_kernel
def _summarize_faces(
    window: Integers, labels: Bytes, point: Vector, grid: SectorGrid, index: Index, value: int
) -> tuple[int, int]:
    """A passage crosses the face itself. A wall can be anywhere up to the next sector's middle."""
    block_count = 0
    for axis in range(3):
        if index[axis] + 1 == grid.shape[axis]:
            continue
        x, y, z = 2 * index[0] + (axis == 0), 2 * index[1] + (axis == 1), 2 * index[2] + (axis == 2)
        start, stop = _get_corner(grid, x, y, z), _get_corner(grid, x + 2, y + 2, z + 2)
        if not _is_in_window(point, start, stop):
            continue
        if not value & CLOSED << axis:
            value |= (_classify_face(window, labels, start, stop, axis) & CLOSED) << axis
            block_count += 50
        if not value & OPEN << axis:
            x, y, z = _get_corner(grid, x + 1, y + 1, z + 1)
            if axis == 0:
                start, stop = (x - 1, start[1], start[2]), (x + 1, stop[1], stop[2])
            elif axis == 1:
                start, stop = (start[0], y - 1, start[2]), (stop[0], y + 1, stop[2])
            else:  # Noise frees single planes of a slab, which is seen at a grazing angle.
                start, stop = (start[0], start[1], z - 1), (stop[0], stop[1], z + 2)
            value |= (_classify_face(window, labels, start, stop, axis) & OPEN) << axis
            block_count += 20
    return value, block_count


@compile_kernel
def _summarize_octants(
    window: Integers, labels: Bytes, point: Vector, grid: SectorGrid, index: Index, value: int
) -> tuple[int, int]:
    frontier_octants = 0
    has_frontier = has_outdoor_frontier = has_surface = is_hidden = False
    block_count, known_share, indoor_shares = 0, 0.0, np.zeros(4)
    for octant in range(8):
        if value >> octant & 1:
            indoor_shares[octant & 3] += not value & OUTDOOR
            continue
        x, y = 2 * index[0] + (octant & 1), 2 * index[1] + (octant >> 1 & 1)
        z = 2 * index[2] + (octant >> 2)
        start, stop = _get_corner(grid, x, y, z), _get_corner(grid, x + 1, y + 1, z + 1)
        if not _is_in_window(point, start, stop):
            frontier_octants |= 1 << octant
            continue
        content = _measure_box(window, labels, start, stop)
        block_count += content.block_count
        known_share += content.known_share / 8
        indoor_shares[octant & 3] += content.indoor_share / 2
        has_frontier |= content.frontier_count > _MAX_FRONTIER_VOXELS
        has_outdoor_frontier |= content.has_outdoor_frontier
        has_surface |= content.has_surface
        is_hidden |= content.known_share == 0
        if content.frontier_count > _MAX_MINOR_FRONTIER_VOXELS:
            frontier_octants |= 1 << octant
            value |= (ENTERED | OWN_FRONTIER) << (octant & 3)
        elif content.frontier_count <= _MAX_FRONTIER_VOXELS and not content.has_outdoor_frontier:
            value |= (content.known_share >= _MIN_KNOWN_SHARE) << octant
    for quadrant in range(4):
        share, is_own = indoor_shares[quadrant], value & OWN_FRONTIER << quadrant
        if share and not frontier_octants >> quadrant & 0x11:
            value |= TOUCHED | (
                RESOLVED << quadrant if is_own or share >= _MIN_RESOLVED_SHARE else 0
            )
    seen_count = count_bits(value & SEEN_OCTANTS)
    is_sky = known_share >= _MIN_SKY_SHARE and not has_surface
    is_outdoors_seen = (known_share > 0 or seen_count == 8) and not has_outdoor_frontier
    if value & OUTDOOR and (is_sky or (is_outdoors_seen and not frontier_octants)):
        value |= OUTDOOR_COMPLETE
    if seen_count >= _MIN_SEEN_OCTANT_COUNT and not (
        frontier_octants or has_frontier or has_outdoor_frontier or is_hidden
    ):
        value |= COMPLETE
    return value, block_count
