"""Loads a building from a user's mesh file.

A key of the scenario overrides what the file declares. The bounds, floors and entrance may be
inferred: inferences are recorded in `Building.notes`, and omissions in `Building.warnings`.
"""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection, SwarmSection
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.coordinates import (
    ROTATIONS_TO_Z_UP,
    describe_site_offset,
    find_site_offset,
)
from tilemesh.world.mesh_import.declarations import select_axis_and_scale
from tilemesh.world.mesh_import.entrance import MainSpace
from tilemesh.world.mesh_import.extent import crop_open_terrain, find_contained_faces, find_site_box
from tilemesh.world.mesh_import.files import MeshFile, read_mesh_file
from tilemesh.world.mesh_import.rooms import RoomSurvey
from tilemesh.world.mesh_import.survey import (
    MIN_ROOM_AREA_M2,
    FloorSurvey,
    measure_covered_area,
)
from tilemesh.world.planning.free_space import GROUND_DEPTH_M
from tilemesh.world.raycast import RayCaster

MAX_VOLUME_M3: Final = 3_000_000

_MARGINS_M: Final = np.array([[-1.25], [1.25]])
"""Around and above the mesh, so that drones can reach side doors and holes in the roof."""
_MAX_RESOLUTION_M: Final = 0.02


def load_mesh_building(
    section: BuildingSection, radius_m: float = SwarmSection().radius_m
) -> Building:
    """Return the building, with an entrance for drones of `radius_m`; raises ScenarioError."""
    building = convert_to_world(section, read_mesh_file(Path(str(section.path))))
    caster, offset = RayCaster(building), np.array(building.site_offset)
    building = _select_extent(section, building, caster)
    box = np.array(building.bounds)
    bounds = np.array(section.bounds) - offset if section.bounds else box + _MARGINS_M
    _check_volume(bounds)
    survey = FloorSurvey(caster, box)
    levels_m = tuple(level - building.site_offset[2] for level in section.floor_levels_m or ())
    entrance = section.entrance - offset if section.entrance else None

    def find_bottom() -> float:
        if section.bounds:
            return float(bounds[0, 2])
        if levels_m and survey.find_slab_on_columns() is not None:
            return min(levels_m) - GROUND_DEPTH_M
        return min(survey.find_ground(), *(levels_m or survey.find_floor_levels())) - GROUND_DEPTH_M

    # The second pass is for a lowest "floor" that proves to be the inside of a solid.
    for _ in range(2):
        bounds[0, 2] = find_bottom()
        building = _set_bounds(building, bounds)
        space = MainSpace(building, caster, radius_m, entrance)
        survey.is_reachable = space.find_reachable(survey.probes) & survey.is_reachable
        if abs(find_bottom() - bounds[0, 2]) < GROUND_DEPTH_M:
            break
    if not levels_m and (slab_z := survey.find_slab_on_columns()) is not None:
        raise ScenarioError(
            f"only columns or shafts lie below the rooms at z = {slab_z + offset[2]:z.2f}; set "
            "building.floor_levels_m, from that level if they are in the earth, or from "
            f"{box[0, 2] + offset[2]:.2f} if they stand in an open storey"
        )
    building = replace(building, floor_levels_m=levels_m or survey.find_floor_levels())
    _check_floor_levels(building)
    if entrance is None:
        entrance = space.find_entrance(
            building.floor_levels_m, survey.find_lowest_reachable_surface()
        )
    omissions = () if section.bounds else _describe_cut_space(building, caster, box)
    return replace(
        building,
        entrance=convert_to_vector(entrance),
        extra_entrances=_convert_extra_entrances(section, building, space, offset),
        notes=(*building.notes, *_describe_space(section, survey, space)),
        warnings=(*building.warnings, *omissions, *_describe_omitted_decks(building, survey)),
    )


def _convert_extra_entrances(
    section: BuildingSection, building: Building, space: MainSpace, offset: FloatArray
) -> tuple[Vector, ...]:
    points, (low, high) = np.reshape(section.extra_entrances, (-1, 3)) - offset, building.bounds
    is_inside = ((low <= points) & (points <= high)).all(axis=1)
    for index in np.flatnonzero(~(is_inside & space.find_reachable(points)))[:1]:
        cause = "has no path to entrance 0" if is_inside[index] else "is outside building.bounds"
        point = list(section.extra_entrances[index])
        raise ScenarioError(f"building.extra_entrances[{index}] = {point} {cause}")
    return tuple(map(convert_to_vector, points))


def convert_to_world(section: BuildingSection, file: MeshFile) -> Building:
    """Return the building in world coordinates, with bounds that omit stray faces."""
    notes, warnings = list(file.notes), list(file.warnings)
    notes += [
        f"{name} is absent or unreadable, so its colours are missing"
        for name in file.missing_assets
    ]
    file_box = find_site_box(file.triangles)
    up_axis, scale = select_axis_and_scale(section, file, RoomSurvey(file.triangles, file_box))
    rotation = ROTATIONS_TO_Z_UP[up_axis].T
    triangles, box = file.triangles @ rotation, np.sort(file_box @ rotation, axis=0)
    if (resolution_m := file.resolution * scale) > _MAX_RESOLUTION_M:
        warnings.append(
            f"the file's single-precision coordinates resolve only {resolution_m:.2g} m, which "
            "distorts faces and collapses thin ones; export it near the origin, or as OBJ"
        )
    offset = find_site_offset(box[0] * scale)
    return replace(
        _create_building(triangles * scale - offset, file.colors, box * scale - offset),
        notes=(*notes, *describe_site_offset(offset)),
        warnings=tuple(warnings),
        site_offset=convert_to_vector(offset),
        texture=file.texture,
    )


def _select_extent(section: BuildingSection, building: Building, caster: RayCaster) -> Building:
    """Return the building with tight bounds around the faces to map."""
    triangles = building.vertices[building.faces].astype(np.float64)
    box, offset = np.array(building.bounds), building.site_offset
    full_box = np.array([triangles.min(axis=(0, 1)), triangles.max(axis=(0, 1))])
    span = f"spans {np.round(full_box + offset, 2).tolist()} in metres with z up"
    if section.bounds:
        low, high = np.subtract(section.bounds, offset)
        if (low > full_box[1]).any() or (high < full_box[0]).any():
            raise ScenarioError(f"building.bounds contains none of the mesh, which {span}")
        return _set_bounds(building, full_box.clip(low, high))
    if stray_count := np.count_nonzero(~find_contained_faces(triangles, box + _MARGINS_M)):
        warning = (
            f"the bounds omit {stray_count:,} of {len(triangles):,} faces as stray; to map them, "
            f"set building.bounds: the whole mesh {span}"
        )
        building = replace(building, warnings=(*building.warnings, warning))
    cropped_box = crop_open_terrain(triangles, caster, box)
    if not np.array_equal(cropped_box, box):
        note = "the bounds omit open terrain far from any wall or ceiling (building.bounds)"
        building = replace(building, notes=(*building.notes, note))
    return _set_bounds(building, cropped_box)


def _describe_space(
    section: BuildingSection, survey: FloorSurvey, space: MainSpace
) -> Iterator[str]:
    if not survey.has_ceiling():
        yield "most rooms have no ceiling: assuming that walls bound them (building.entrance)"
    if space.is_sealed and not section.entrance:
        yield "the mesh has no opening: launching from its centre (building.entrance)"
    if (area_m2 := space.measure_underground_area()) >= MIN_ROOM_AREA_M2:
        yield (
            f"the space beneath {area_m2:,.0f} m2 of terrain or raised floor has no floor of its "
            "own: assuming that it is earth or open air, which scouts do not sweep"
        )
    if (area_m2 := survey.measure_unreachable_area()) >= MIN_ROOM_AREA_M2:
        yield f"{area_m2:,.0f} m2 of interior floor have no opening for a drone (swarm.radius_m)"


def _describe_omitted_decks(building: Building, survey: FloorSurvey) -> Iterator[str]:
    for level_m in sorted(survey.find_omitted_decks(building.floor_levels_m)):
        yield (
            f"the deck at z = {level_m + building.site_offset[2]:.2f} may be on no floor's plan; "
            "add that level to building.floor_levels_m"
        )


def _describe_cut_space(building: Building, caster: RayCaster, box: FloatArray) -> Iterator[str]:
    bottom_z, offset_z = building.bounds[0][2], building.site_offset[2]
    area_m2 = measure_covered_area(caster, box, bottom_z + 2 * GROUND_DEPTH_M)
    if area_m2 >= MIN_ROOM_AREA_M2:
        yield (
            f"the bounds omit {area_m2:,.0f} m2 of covered space without a floor below z = "
            f"{bottom_z + offset_z:.2f}; unless it is foundations or earth, set "
            f"building.floor_levels_m to start at {box[0, 2] + offset_z:.2f}"
        )


def _create_building(triangles: FloatArray, colors: NDArray[np.uint8], box: FloatArray) -> Building:
    """Return a building with no floors or entrance yet."""
    vertices = triangles.reshape(-1, 3)
    low, high = map(convert_to_vector, box)
    faces = np.arange(len(vertices), dtype=np.int32).reshape(-1, 3)
    return Building(vertices.astype(np.float32), faces, colors, (low, high), (), low)


def _set_bounds(building: Building, box: FloatArray) -> Building:
    return replace(building, bounds=(convert_to_vector(box[0]), convert_to_vector(box[1])))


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
