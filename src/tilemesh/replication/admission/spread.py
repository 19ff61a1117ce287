"""Which copies one collapse can destroy together, and so must not be acknowledged.

A collapse is taken to destroy the drones on two adjacent floors, but on at most half of the floors.
So it takes one floor of two or three, and a building of one floor has no such fault.
"""

from collections.abc import Collection
from typing import Final

from tilemesh.protocol.mission import MissionPlan

_COLLAPSE_FLOOR_COUNT: Final = 2


def is_spread(plan: MissionPlan, floors: Collection[int]) -> bool:
    """Return whether copies on `floors` are far enough apart for an acknowledgement.

    With `placement = "same_floor"`, the plan accepts the loss of all.
    """
    if plan.placement == "same_floor":
        return True
    return max(floors) - min(floors) >= min(_COLLAPSE_FLOOR_COUNT, len(plan.floor_levels_m) // 2)
