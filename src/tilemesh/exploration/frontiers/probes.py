"""Finds the ways into unseen space that are too narrow to have frontier voxels, as on stairs."""

import math
from typing import Final

from tilemesh.exploration.arrays import Index, Mask
from tilemesh.exploration.blocks import CROSSED, OCCUPIED, count_bits, get_slot, has_state
from tilemesh.exploration.frontiers.cells import (
    OPENING,
    SEEN,
    SURFACE,
    TOUCHED,
    VISITED,
    get_cell,
    get_node_cell,
)
from tilemesh.kernels import compile_inline_kernel, compile_inner_kernel, compile_kernel
from tilemesh.model.kernel import Bytes, Integers, Record, Records
from tilemesh.protocol.geometry import Vector

_MAX_NODE_COST: Final = 32.0
"""Farther surfaces have gaps between their occupied voxels."""
_RAY_COUNT: Final = 12
_SLOPE: Final = 0.7
_RAY_LENGTH: Final = 10
_MIN_UNKNOWN_LENGTH: Final = 3
_MIN_SURFACE_VOXELS: Final = 8
_GOLDEN_ANGLE_RAD: Final = math.pi * (3 - math.sqrt(5))
_NODE_OPERATIONS: Final = 6000


@compile_kernel
def probe_openings(
    flags: Bytes, shape: Index, window: Integers, tree: Records, is_linked: Mask, phase: float
) -> int:
    """Cast rays from the near nodes at surfaces, and return the operation count.

    Where one as wide as a drone enters a cell that has no flags, that cell becomes a frontier. It
    gets `OPENING` too, and so a low value, since most such rays have slipped through a surface.
    """
    operation_count = 0
    for index, node in enumerate(tree):
        cell = get_node_cell(shape, node)
        if not is_linked[index] or node.cost > _MAX_NODE_COST or not flags[cell] & SURFACE:
            continue
        operation_count += _NODE_OPERATIONS
        for ray in range(0 if flags[cell] & VISITED else _RAY_COUNT):
            angle, slope = phase + index + ray * _GOLDEN_ANGLE_RAD, _SLOPE * (ray % 3 - 1)
            scale = 1 / math.sqrt(1 + slope * slope)
            direction = scale * math.cos(angle), scale * math.sin(angle), scale * slope
            frontier = _cast_ray(flags, shape, window, node, direction)
            if frontier >= 0:
                flags[frontier] |= TOUCHED | OPENING
                flags[cell] |= OPENING
    return operation_count


@compile_inner_kernel
def _cast_ray(flags: Bytes, shape: Index, window: Integers, node: Record, direction: Vector) -> int:
    """Return the first cell that is not seen if it has no flags, or -1."""
    unknown_length = 0
    for step in range(1, _RAY_LENGTH + 1):
        x = round(node.x + step * direction[0])
        y = round(node.y + step * direction[1])
        z = round(node.z + step * direction[2])
        if _is_vertex_blocked(window, x, y, z):
            break
        unknown_length = 0 if has_state(window, CROSSED, x, y, z) else unknown_length + 1
        cell = get_cell(shape, x, y, z)
        if not flags[cell] & (SEEN | TOUCHED | SURFACE):
            if unknown_length >= _MIN_UNKNOWN_LENGTH:
                return cell
        elif unknown_length and flags[cell] & (SEEN | TOUCHED) == TOUCHED:
            break
        elif unknown_length and flags[cell] & SURFACE:
            surface_count = count_bits(window[get_slot(x >> 2, y >> 2, z >> 2), OCCUPIED])
            if surface_count < _MIN_SURFACE_VOXELS:  # Only another scout knows that surface.
                break
    return -1


@compile_inline_kernel
def _is_vertex_blocked(window: Integers, x: int, y: int, z: int) -> bool:
    for index in range(8):
        if has_state(window, OCCUPIED, x - (index & 1), y - (index >> 1 & 1), z - (index >> 2)):
            return True
    return False
