"""Which copies one collapse can destroy together, and so must not be acknowledged or read.

A collapse is taken to destroy the drones on two adjacent floors, or on one floor of up to three.
Its horizontal extent has no bound, so in a building of one floor only a tablet's archive is safe.
"""

from collections.abc import Collection
from typing import Final

from tilemesh.protocol.mission import MissionPlan

_COLLAPSE_FLOOR_COUNT: Final = 2


def needs_tablet_copy(plan: MissionPlan) -> bool:
    """Return whether a tablet's archive must be the distant copy of every delta."""
    return len(plan.floor_levels_m) == 1 and plan.placement != "same_floor"


def is_spread(plan: MissionPlan, floors: Collection[int]) -> bool:
    """Return whether copies on `floors` are far enough apart, or could not be further apart.

    The latter holds in a building of one floor; see `needs_tablet_copy`. With
    `placement = "same_floor"`, the plan accepts the loss of all copies.
    """
    if plan.placement == "same_floor":
        return True
    span = max(floors, default=0) - min(floors, default=0)
    return span >= min(_COLLAPSE_FLOOR_COUNT, len(plan.floor_levels_m) // 2)
