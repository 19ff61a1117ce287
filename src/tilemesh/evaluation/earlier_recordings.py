"""Finds how an earlier release read a recording without keys."""

from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from msgspec.structs import replace
from scipy.spatial.transform import Rotation

from tilemesh.protocol.mission import MissionPlan
from tilemesh.scenario.schema import BuildingSection, Scenario
from tilemesh.world.arrays import convert_to_vector
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP
from tilemesh.world.world import World, build_planned_world

if TYPE_CHECKING:
    from tilemesh.world.recording.ros.bag import Bag


def build_stored_world(scenario: Scenario, plan: MissionPlan, has_site_rotation: bool) -> World:
    """Like `build_planned_world`, with a recording turned as `plan` says.

    Plans have had a `site_rotation` since runs have had a `building_digest`.
    """
    section = scenario.building
    if section.kind == "recording" and has_site_rotation and not section.up_direction:
        section = _restore_orientation(section, plan)
    return build_planned_world(replace(scenario, building=section), plan)


def list_camera_info_topics(path: Path) -> list[str]:
    """Return none for a TUM directory."""
    bag = _open_bag(path)
    return bag.list_topics("CameraInfo") if bag else []


def list_root_frames(path: Path) -> list[str]:
    """Return the tf frames that have no parent; none for a TUM directory."""
    from tilemesh.world.recording.ros.bag import get_frame_id
    from tilemesh.world.recording.ros.transforms import TF_TYPES

    if not (bag := _open_bag(path)):
        return []
    edges = {
        (get_frame_id(transform), transform.child_frame_id.strip("/"))
        for _, _, message in bag.read_messages(bag.list_topics(*TF_TYPES))
        for transform in message.transforms
    }
    return sorted({parent for parent, _ in edges} - {child for _, child in edges})


def _open_bag(path: Path) -> "Bag | None":
    from tilemesh.world.recording.ros.bag import Bag
    from tilemesh.world.recording.ros.parts import find_parts

    files = find_parts(path, [], []) if path.exists() else []
    return Bag(path, files, []) if files else None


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
