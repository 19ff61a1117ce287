"""Loads every exploration kernel, so that forked processes share the compiled code."""

import math
import random

import numpy as np

from tilemesh.exploration import goals
from tilemesh.exploration.far_readings import infer_gap_depths
from tilemesh.exploration.floor_survey import FloorSurvey
from tilemesh.exploration.frontiers.survey import FrontierSurvey
from tilemesh.exploration.passages.table import PASSAGE, encode_passages
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.relay_site import select_relay_site
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import has_rooms, is_finished
from tilemesh.exploration.sweep.policy import Sweep
from tilemesh.exploration.targets import select_landing_site
from tilemesh.exploration.trail import Trail
from tilemesh.model.kernel import Records, ignore_operations
from tilemesh.model.verification.store import VerificationStore
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.mission import MissionPlan


def load_exploration_kernels() -> None:
    """Steer by a few frames, the last without readings. This compiles if Numba's cache is cold."""
    plan = MissionPlan(
        key=b"",
        grid=TileGrid((0, 0, 0), (2, 1, 2)),
        floor_levels_m=(0, 3),
        entrance=(1, 2, 1.5),
        drone_count=2,
        replica_count=1,
    )
    table = SectorTable(plan, ignore_operations)
    grid, flags = table.grid, table.flags
    pilot = Pilot(table, plan.entrance, random.Random(0), ignore_operations)
    pilot.start_mapping()
    store = VerificationStore(plan.grid)
    floor_survey = FloorSurvey(plan, table, store, random.Random(0), ignore_operations)
    sweep, box = Sweep(2, plan, table, ignore_operations), np.zeros(1, PASSAGE)
    box["start"], box["stop"] = (20, 5, 5), (30, 15, 25)
    passage = encode_passages(0.0, box)

    def select_target(now: float, tree: Records) -> int:
        values = goals.compute_values(grid, table.claimed_sectors, 0, 1.0)
        goals.select_goal(
            grid, flags, values, table.claimed_sectors, values, goals.GoalBias(0, 1.0, 1.0, 0.0, 0)
        )
        goals.move_into_footprint(grid, flags, 0)
        pilot.select_viewpoint(tree, values, 0.0)
        pilot.select_transit_target(now, tree, 0)
        pilot.passages.add_seen_passages(0.0)
        pilot.passages.apply_passages(0.0, is_cautious=False)
        table.passages.merge_coded_passages(0.0, passage, 0.0)
        pilot.passages.select_target(0.0, tree, grid.get_center(grid.sector_count - 1))
        sweep.is_first_goal_due(pilot, 0.0, 0)
        sweep.select_target(pilot, 0.0, tree)
        Trail(plan.entrance, ignore_operations).select_target(pilot, now, tree)
        select_landing_site(pilot.voxels.window, pilot.voxels.labels, tree, pilot.voxels.point, 0)
        point = pilot.voxels.point
        select_relay_site(pilot.voxels.window, point, tree, point, np.array([point]))
        floor_survey.start_sectors([0])
        floor_survey.select_target(pilot, now, tree)
        floor_survey._is_viewing = True
        floor_survey.select_turn(pilot, 0.0, 1.0)
        survey.is_deploying = False
        survey.select_target(pilot, 0.0, tree)
        return len(tree) - 1

    table.create_request(0.0, 0, 0)
    cells = table.start_cells()
    assert cells is not None
    cells.merge_update(0.0, cells.create_request(0.0, 0, cells.list_claimants(0.0))[0])
    survey = FrontierSurvey(2, plan, table, random.Random(0), ignore_operations)
    is_finished(0)
    pilot.voxels.assume_free_surroundings()
    has_rooms(flags)
    grid.list_sectors(plan.entrance, plan.entrance)
    pose = np.array(plan.entrance), np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]])
    for depth_m in (*[np.inf] * 5, 0):
        images = np.full((6, 8), depth_m, np.float32), np.zeros((6, 8, 3), np.uint8)
        pilot.steer(math.inf, SensorFrame(*images, *pose, (4, 4, 3.5, 2.5), 6), select_target)
        pilot.voxels.forget_distant_voxels()
    infer_gap_depths(SensorFrame(*images, *pose, (4, 4, 3.5, 2.5), 6))
