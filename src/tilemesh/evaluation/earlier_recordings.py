"""Restores the orientation that an earlier release inferred for a recording."""

import numpy as np
from msgspec.structs import replace
from scipy.spatial.transform import Rotation

from tilemesh.protocol.mission import MissionPlan
from tilemesh.scenario.schema import BuildingSection, Scenario
from tilemesh.world.arrays import convert_to_vector
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP
from tilemesh.world.world import World, build_planned_world


def build_stored_world(scenario: Scenario, plan: MissionPlan, has_site_rotation: bool) -> World:
    """Like `build_planned_world`, with a recording turned as `plan` says.

    Plans have had a `site_rotation` since runs have had a `building_digest`.
    """
    section = scenario.building
    if section.kind == "recording" and has_site_rotation and not section.up_direction:
        section = _restore_orientation(section, plan)
    return build_planned_world(replace(scenario, building=section), plan)


def _restore_orientation(section: BuildingSection, plan: MissionPlan) -> BuildingSection:
    """The rotation is that of an up axis, followed by a levelling about a horizontal axis."""
    rotation = Rotation.from_rotvec(plan.site_rotation).inv()
    levelings = {
        axis: (rotation * Rotation.from_matrix(matrix).inv()).as_rotvec()
        for axis, matrix in ROTATIONS_TO_Z_UP.items()
    }
    axis = min(
        (axis for axis, vector in levelings.items() if abs(vector[2]) < 1e-6),
        key=lambda axis: float(np.linalg.norm(levelings[axis])),
    )
    is_levelled = np.linalg.norm(levelings[axis]) > 1e-6
    up_direction = convert_to_vector(rotation.as_matrix()[2]) if is_levelled else None
    return replace(section, up_axis=axis, up_direction=up_direction)
