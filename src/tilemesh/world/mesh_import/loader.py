"""Loads a building from a user's mesh file.

A key of the scenario overrides what the file declares, and that overrides what the geometry
suggests. Every inference is recorded in `Building.notes`; an ambiguous one is an error that names
the key to set.
"""

from dataclasses import replace
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection, SwarmSection
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.mesh_import.entrance import find_entrance
from tilemesh.world.mesh_import.files import MeshFile, read_mesh_file
from tilemesh.world.mesh_import.survey import FloorSurvey, infer_scale, infer_up_axis
from tilemesh.world.planning.free_space import GROUND_DEPTH_M
from tilemesh.world.raycast import RayCaster

MAX_VOLUME_M3: Final = 3_000_000

_ROTATIONS_TO_Z_UP: Final = {
    "x": np.array([[0, -1, 0], [0, 0, -1], [1, 0, 0]]),
    "y": np.array([[1, 0, 0], [0, 0, -1], [0, 1, 0]]),
    "z": np.eye(3),
}
_UNIT_NAMES: Final = {1.0: "metres", 0.01: "centimetres", 0.001: "millimetres"}
_MARGIN_M: Final = 1.25
"""Around and above the mesh, so that drones can reach side doors and holes in the roof."""
_MAX_COORDINATE_M: Final = 10_000
"""Single precision resolves 1 mm up to here. Georeferenced meshes are moved to the origin."""


def load_mesh_building(
    section: BuildingSection, radius_m: float = SwarmSection().radius_m
) -> Building:
    """Return the building, with an entrance for drones of `radius_m`; raises ScenarioError."""
    file = read_mesh_file(Path(str(section.path)))
    notes = [
        f"{name} was not found, so any colours in it are missing" for name in file.missing_assets
    ]
    triangles = _convert_to_world(section, file, notes)
    offset = _find_offset(triangles, notes)
    building = _create_building(triangles - offset, file.colors)
    low, high = np.array(building.bounds)
    if section.bounds:
        region = np.array(section.bounds) - offset
        low, high = np.maximum(low, region[0]), np.minimum(high, region[1])
        if (low > high).any():
            raise ScenarioError(
                f"building.bounds contains none of the mesh, which spans "
                f"{np.round(building.bounds + offset, 2).tolist()} in metres with z up"
            )
        building = _set_bounds(building, low, high)
    _check_volume(np.array(section.bounds or (low - _MARGIN_M, high + _MARGIN_M)))
    survey = FloorSurvey(RayCaster(building))
    levels_m = tuple(level - float(offset[2]) for level in section.floor_levels_m or ())
    building = replace(building, floor_levels_m=levels_m or survey.find_floor_levels())
    if section.bounds:
        building = _set_bounds(building, *region)
    else:
        bottom_z = min(survey.find_ground(), building.floor_levels_m[0]) - GROUND_DEPTH_M
        building = _set_bounds(building, np.append(low[:2] - _MARGIN_M, bottom_z), high + _MARGIN_M)
    _check_floor_levels(building)
    entrance = section.entrance - offset if section.entrance else find_entrance(building, radius_m)
    return replace(building, entrance=convert_to_vector(entrance), notes=tuple(notes))


def _convert_to_world(section: BuildingSection, file: MeshFile, notes: list[str]) -> FloatArray:
    """Return the file's triangles in metres with z up."""
    up_axis = section.up_axis or file.up_axis
    if up_axis is None:
        up_axis = infer_up_axis(file.triangles)
        notes.append(f"the file declares no up axis: assuming {up_axis} (building.up_axis)")
    triangles: FloatArray = file.triangles @ _ROTATIONS_TO_Z_UP[up_axis].T
    scale = section.scale or file.scale
    if scale is None:
        caster = RayCaster(_create_building(triangles - triangles[0, 0], file.colors))
        scale, headroom_m = infer_scale(caster)
        notes.append(
            f"the file declares no unit: assuming {_UNIT_NAMES[scale]}, which makes the rooms "
            f"about {headroom_m:.1f} m high (building.scale)"
        )
    return triangles * scale


def _find_offset(triangles: FloatArray, notes: list[str]) -> FloatArray:
    """Return the translation to subtract, in whole kilometres; zero for most files."""
    corner = triangles.min(axis=(0, 1))
    offset: FloatArray = np.where(np.abs(corner) > _MAX_COORDINATE_M, np.round(corner, -3), 0)
    if offset.any():
        notes.append(
            f"the mesh is far from the origin: all output is relative to {offset.tolist()}"
        )
    return offset


def _create_building(triangles: FloatArray, colors: NDArray[np.uint8]) -> Building:
    """Return a building with tight bounds, and with no floors or entrance yet."""
    vertices = triangles.reshape(-1, 3)
    low, high = convert_to_vector(vertices.min(axis=0)), convert_to_vector(vertices.max(axis=0))
    faces = np.arange(len(vertices), dtype=np.int32).reshape(-1, 3)
    return Building(vertices.astype(np.float32), faces, colors, (low, high), (), low)


def _set_bounds(building: Building, low: FloatArray, high: FloatArray) -> Building:
    return replace(building, bounds=(convert_to_vector(low), convert_to_vector(high)))


def _check_volume(bounds: FloatArray) -> None:
    x, y, z = bounds[1] - bounds[0]
    if x * y * z > MAX_VOLUME_M3:
        raise ScenarioError(
            f"the building is {x:,.0f} x {y:,.0f} x {z:,.0f} m, and the limit is "
            f"{MAX_VOLUME_M3:,} m3; check building.scale or set building.bounds"
        )


def _check_floor_levels(building: Building) -> None:
    top_z = building.bounds[1][2]
    if building.floor_levels_m[-1] >= top_z:
        raise ScenarioError(
            f"building.floor_levels_m: {building.floor_levels_m[-1]:g} is not below the top of the "
            f"bounds at {top_z:.2f}; levels are in metres with z up, after scaling"
        )
