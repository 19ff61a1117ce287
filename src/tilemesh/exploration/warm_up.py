"""Loads every exploration kernel, so that forked processes share the compiled code."""

import random

import numpy as np

from tilemesh.exploration import goals
from tilemesh.exploration.knowledge import Knowledge
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.targets import select_landing_site
from tilemesh.model.kernel import Records, ignore_operations
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.mission import MissionPlan


def load_exploration_kernels() -> None:
    """Steer by two frames, the second without readings. This compiles if Numba's cache is cold."""
    plan = MissionPlan(
        key=b"",
        grid=TileGrid((0, 0, 0), (2, 1, 1)),
        floor_levels_m=(0,),
        entrance=(1, 2, 1.5),
        drone_count=2,
        replica_count=1,
    )
    knowledge = Knowledge(plan, ignore_operations)
    grid, flags = knowledge.grid, knowledge.flags
    pilot = Pilot(knowledge, random.Random(0), ignore_operations, is_mapping=True)

    def select_target(now: float, tree: Records) -> int:
        values = goals.compute_values(grid, flags, knowledge.claimed_sectors, 0, 1.0, 1.0)
        goals.select_goal(grid, flags, values, values[:-1], 1.0, 0)
        pilot.select_viewpoint(tree, values)
        pilot.select_transit_target(now, tree, 0)
        select_landing_site(pilot.voxels.window, tree, pilot.voxels.point, 0)
        return len(tree) - 1

    pose = np.array(plan.entrance), np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]])
    for depth_m in (np.inf, 0):
        images = np.full((6, 8), depth_m, np.float32), np.zeros((6, 8, 3), np.uint8)
        pilot.steer(0.0, SensorFrame(*images, *pose, (4, 4, 3.5, 2.5), 6), select_target)
        pilot.voxels.forget_distant_voxels()
