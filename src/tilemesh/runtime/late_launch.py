"""Tells a node that is late for the planned launch from one that restarts in it."""

from contextlib import suppress
from typing import Final

from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.run_directory import RunDirectory

MAX_LATE_LAUNCH_S: Final = 30.0
"""Later, a host without the node's telemetry may replace one on which the node has run."""


def is_late_launch(directory: RunDirectory, plan: MissionPlan, node_id: int, now: float) -> bool:
    """Return whether a boot at `now` has no pose correction to forget, unlike a restart."""
    if plan.navigation.odometry == "exact" and now <= MAX_LATE_LAUNCH_S:
        with suppress(OSError):
            return not directory.get_telemetry_path(plan.get_node_name(node_id)).exists()
    return False
