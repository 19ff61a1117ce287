"""Where a scout that has regained contact among walls relays best: in sight of both sides."""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Doubles
from tilemesh.exploration.blocks import OCCUPIED, REACH, has_state
from tilemesh.kernels import compile_inner_kernel, compile_kernel
from tilemesh.model.kernel import Integers, Records
from tilemesh.protocol.geometry import Vector

SITE_OPERATIONS: Final = 3_000_000
_MAX_NODE_COST: Final = 30.0
_MAX_RISE: Final = 3.0
_MARGIN: Final = 2
"""The uplink must be in sight from this far to each side, since a landing is not exact."""
_COST_WEIGHT: Final = 0.02


@compile_kernel
def select_relay_site(
    window: Integers, point: Vector, tree: Records, uplink: Vector, trail: Doubles
) -> int:
    """Return the node in sight of `uplink` that sees the most points of `trail`, or -1.

    All positions are in voxels, and `point` is the middle of `window`.
    """
    best, best_score = -1, -np.inf
    for index, node in enumerate(tree):
        x, y, z = node.x + 0.0, node.y + 0.0, node.z + 0.0
        is_candidate = node.cost < _MAX_NODE_COST and abs(z - point[2]) < _MAX_RISE
        for dx, dy in ((_MARGIN, 0), (-_MARGIN, 0), (0, _MARGIN), (0, -_MARGIN)):
            is_candidate = is_candidate and _is_in_sight(window, point, (x + dx, y + dy, z), uplink)
        if is_candidate:
            score = -_COST_WEIGHT * node.cost
            for end in trail:
                score += _is_in_sight(window, point, (x, y, z), (end[0], end[1], end[2]))
            if score > best_score:
                best, best_score = index, score
    return best


@compile_inner_kernel
def _is_in_sight(window: Integers, point: Vector, start: Vector, end: Vector) -> bool:
    """Follow the level line from `start` to `end`, as far as it is inside `window`."""
    dx, dy = end[0] - start[0], end[1] - start[1]
    step_count = 2 * int(math.hypot(dx, dy)) + 1
    for step in range(step_count):
        x, y = start[0] + dx * step / step_count, start[1] + dy * step / step_count
        if max(abs(x - point[0]), abs(y - point[1])) > REACH[0]:
            break
        if has_state(window, OCCUPIED, math.floor(x), math.floor(y), math.floor(start[2])):
            return False
    return True
