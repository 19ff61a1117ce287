"""Briefs a swarm on an ideal mesh, with the cells of the true building for a map."""

import math

import numpy as np
import trimesh
from msgspec.structs import replace

from tilemesh.exploration.resurvey.planner import plan_tours
from tilemesh.exploration.resurvey.viewpoints import Camera
from tilemesh.protocol.briefing import Briefing
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS

CAMERA = Camera(6, math.atan(0.75))
_SAMPLES_PER_M2 = 150


def create_cells(world):
    grid, mesh = world.grid, trimesh.Trimesh(world.building.vertices, world.building.faces)
    points, _ = trimesh.sample.sample_surface(mesh, int(_SAMPLES_PER_M2 * mesh.area), seed=0)
    cells = np.full(np.multiply(grid.shape, TILE_CELLS), CELL_FREE, np.uint8)
    indices = (
        ((points - grid.origin) // grid.cell_m).astype(int).clip(0, np.subtract(cells.shape, 1))
    )
    cells[tuple(indices.T)] = CELL_OCCUPIED
    return cells


def plan_briefed_mission(world, cells, region=None):
    plan = world.create_mission_plan(b"")
    plan = replace(plan, sortie=replace(plan.sortie, region=region))
    is_target = plan.mark_region_tiles().reshape(plan.grid.shape[::-1]).T
    briefing = Briefing(
        (), *plan_tours(plan, cells, np.kron(is_target, np.ones(TILE_CELLS, bool)), CAMERA)
    )
    return replace(plan, sortie=replace(plan.sortie, briefing=briefing))
