"""Rebuilds the world that a finished run flew in, or refuses to."""

import dataclasses
import re
from contextlib import suppress
from pathlib import Path
from typing import Final

import numpy as np
import trimesh
from msgspec.structs import replace
from numpy.typing import ArrayLike

from tilemesh.evaluation.earlier_recordings import (
    build_stored_world,
    list_camera_info_topics,
    list_root_frames,
)
from tilemesh.graphics.pinhole import Pixels
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.records import RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection, Scenario
from tilemesh.world.arrays import convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP, Axis
from tilemesh.world.mesh_import.files import MeshFile, read_mesh_file
from tilemesh.world.mesh_import.loader import convert_to_world
from tilemesh.world.textures.texture import Texture
from tilemesh.world.world import (
    World,
    compute_search_bounds,
    create_grid,
    load_building,
    plan_world,
)

TRUTH_NAME: Final = "truth.ply"
REPORT_NAME: Final = "report.json"
_OFFSET_NOTE: Final = re.compile(
    r"the frames agree with building\.time_offset_s = (-?\d+\.\d+): assuming so"
)
_MAX_AREA_ERROR_SHARE: Final = 0.005
_MAX_COLOR_ERROR: Final = 16
"""The mean over the faces and channels, of 255."""
_RELEASED_MARGIN_M: Final = 1.25
"""Between a mesh and its inferred bounds, in each release that stores no `building_digest`."""
_INFERRED_AXES: Final[tuple[Axis, ...]] = ("z", "y")
_INFERRED_SCALES: Final = (1.0, 0.01, 0.001)


def rebuild_world(directory: RunDirectory) -> World:
    """Raise `ScenarioError` if the building or the flight plan differs from the run's."""
    scenario, plan = directory.read_scenario(), directory.read_plan()
    scenario = restore_mesh_keys(scenario, directory.read_run().building_digest)
    try:
        return _build_checked_world(directory, scenario)
    except ScenarioError:
        if directory.read_run().building_digest is None:  # An earlier release flew it.
            for section in _list_earlier_sections(scenario.building, plan):
                with suppress(ScenarioError):
                    earlier = replace(scenario, building=section)
                    return _build_checked_world(directory, earlier)
            if scenario.building.kind == "recording" and scenario.building.time_offset_s is None:
                with suppress(ScenarioError):
                    return _build_with_reported_offset(directory, scenario)
        raise


def restore_mesh_keys(scenario: Scenario, building_digest: str | None) -> Scenario:
    """Add the `up_axis` and `scale` that give `building_digest`. Earlier releases inferred them."""
    section = scenario.building
    if section.kind != "mesh" or building_digest is None or (section.up_axis and section.scale):
        return scenario
    file = read_mesh_file(Path(str(section.path)))
    for reading in _list_mesh_readings(section, file):
        if convert_to_world(reading, file).compute_digest() == building_digest:
            return replace(scenario, building=reading)
    raise ScenarioError(
        f"{section.path} has changed since the mission was planned, or an earlier release "
        "misread its colours"
    )


def _list_mesh_readings(section: BuildingSection, file: MeshFile) -> list[BuildingSection]:
    """Return `section` with each `up_axis` and `scale` that an earlier release could select."""
    up_axis, scale = section.up_axis or file.up_axis, section.scale or file.scale
    return [
        replace(section, up_axis=axis, scale=unit_m)
        for unit_m in ((scale,) if scale else _INFERRED_SCALES)
        for axis in ((up_axis,) if up_axis else _INFERRED_AXES)
    ]


def _build_with_reported_offset(directory: RunDirectory, scenario: Scenario) -> World:
    """Use the clock offset that the stored report notes, or else 0. Releases fit different ones."""
    path = directory.path / REPORT_NAME
    match = _OFFSET_NOTE.search(path.read_text("utf-8", "replace")) if path.exists() else None
    section = replace(scenario.building, time_offset_s=float(match[1]) if match else 0.0)
    world = _build_checked_world(directory, replace(scenario, building=section))
    if match:  # The new report replaces the stored one, and must keep the note.
        notes = match[0], *world.building.notes
        world.building = dataclasses.replace(world.building, notes=notes)
    return world


def _list_earlier_sections(section: BuildingSection, plan: MissionPlan) -> list[BuildingSection]:
    """Return the keys that may reproduce how an earlier release interpreted `section`."""
    if section.kind == "recording":
        axes = (None,) if section.up_axis else ROTATIONS_TO_Z_UP  # None also levels a world.
        topics = list_camera_info_topics(Path(section.paths[0]))
        roots = () if section.world_frame else list_root_frames(Path(section.paths[0]))
        return [
            *(replace(section, up_axis=axis) for axis in axes),
            *(
                replace(section, world_frame=root, up_axis=axis)
                for root in roots
                for axis in (section.up_axis, *axes)
            ),
            *(replace(section, camera_info_topic=topic) for topic in topics),
        ]
    sections = [section]
    if section.search_bounds and any(plan.site_offset):  # They were relative to the offset.
        low, high = map(convert_to_vector, np.add(section.search_bounds, plan.site_offset))
        sections.append(replace(section, search_bounds=(low, high)))
    if section.kind == "mesh":
        file = read_mesh_file(Path(str(section.path)))
        return [reading for item in sections for reading in _list_mesh_readings(item, file)]
    return sections[1:]


def _build_checked_world(directory: RunDirectory, scenario: Scenario) -> World:
    plan, run = directory.read_plan(), directory.read_run()
    truth_path = directory.path / TRUTH_NAME
    if scenario.building.kind == "mesh" and run.building_digest is None and truth_path.exists():
        world = plan_world(scenario, _read_flown_mesh(scenario, plan, truth_path))
    else:
        world = build_stored_world(scenario, plan, run.building_digest is not None)
    if world.is_recording:
        # Releases differ in the readings that they count as stray, and so in the bounds.
        world.grid = plan.grid
    if run.building_digest not in (None, world.building.compute_digest()):
        raise ScenarioError(
            f"{scenario.building.path} has changed since {directory.path} was flown"
        )
    if not _has_same_flights(world, plan, run):
        raise ScenarioError(
            f"the scenario of {directory.path} no longer gives the tile grid and the stations of "
            "its run; the building's file or the release has changed since the run"
        )
    return world


def _has_same_flights(world: World, plan: MissionPlan, run: RunRecord) -> bool:
    rebuilt, flown = (
        [*item.grid.shape, *item.grid.origin, *item.entrance, *item.floor_levels_m]
        for item in (world.create_mission_plan(plan.key), plan)
    )
    if run.station_checksum_m is not None:
        rebuilt.append(world.compute_station_checksum())
        flown.append(run.station_checksum_m)
    return len(rebuilt) == len(flown) and np.allclose(rebuilt, flown, atol=0.01)


def _has_same_faces(mesh: trimesh.Trimesh, triangles: ArrayLike) -> bool:
    """Compare each face's share of the area, which no unit or axis changes."""
    areas = trimesh.triangles.area(triangles)  # type: ignore[no-untyped-call]
    return len(areas) == len(mesh.faces) and bool(
        abs(areas / areas.sum() - mesh.area_faces / mesh.area).sum() < _MAX_AREA_ERROR_SHARE
    )


def _select_flown_texture(
    file: MeshFile, face_colors: Pixels, path: Path, truth_path: Path
) -> Texture | None:
    """Return the file's texture in the reading that gives the stored `face_colors`."""

    def matches_stored_colors(colors: ArrayLike) -> bool:
        return bool(
            np.abs(np.subtract(colors, face_colors, dtype=float)).mean() <= _MAX_COLOR_ERROR
        )

    # Unless they were missing during the run too, the stored colours come from those files.
    if (
        file.missing_assets
        and file.texture is None
        and not np.array_equal(np.unique(file.colors, axis=0), np.unique(face_colors, axis=0))
    ):
        missing = ", ".join(file.missing_assets)
        raise ScenarioError(f"{path} no longer gives the colours of {truth_path}: no {missing}")
    if file.texture is None or matches_stored_colors(file.colors):
        return file.texture
    # Earlier releases clipped an OBJ's vertex colours of 0 to 255 at 1.
    clipped = file.texture.corner_colors.clip(max=1) * 255
    has_only_vertex_colors = path.suffix.lower() == ".obj" and (file.texture.face_images < 0).all()
    if has_only_vertex_colors and matches_stored_colors(clipped.mean(axis=1)):
        is_uniform = (clipped == clipped[:, :1]).all()
        return None if is_uniform else file.texture._replace(corner_colors=clipped)
    raise ScenarioError(f"{path} no longer gives the colours of {truth_path}")


def _read_flown_mesh(scenario: Scenario, plan: MissionPlan, truth_path: Path) -> Building:
    """Return the building as an earlier release inferred it. Only textures come from its file."""
    try:
        mesh = trimesh.load_mesh(truth_path, process=False)
    except (ValueError, IndexError) as error:
        raise ScenarioError(f"cannot read {truth_path}: {error}") from error
    assert isinstance(mesh.visual, trimesh.visual.ColorVisuals)
    section, colors = scenario.building, np.array(mesh.visual.face_colors[:, :3])
    file = read_mesh_file(Path(str(section.path)))
    if file.texture is not None and not _has_same_faces(mesh, file.triangles):
        raise ScenarioError(f"{section.path} no longer has the faces of {truth_path}")
    texture = _select_flown_texture(file, colors, Path(str(section.path)), truth_path)
    high = mesh.bounds[1] + _RELEASED_MARGIN_M
    if section.bounds:
        high = np.subtract(section.bounds[1], plan.site_offset)
    bounds = plan.grid.origin, convert_to_vector(high)
    stored_section = BuildingSection(kind="mesh", path=str(truth_path), up_axis="z", scale=1)
    for source in *_list_mesh_readings(section, file), stored_section:
        with suppress(ScenarioError):  # Unless their inference has changed, these are exact.
            inferred = load_building(replace(scenario, building=source))
            search_bounds = compute_search_bounds(scenario, inferred)
            if create_grid(search_bounds, scenario.model.tile_m) == plan.grid:
                bounds = inferred.bounds
                break
    return Building(
        np.array(mesh.vertices, np.float32),
        np.array(mesh.faces, np.int32),
        colors,
        bounds,
        plan.floor_levels_m,
        plan.entrance,
        notes=(f"an earlier release flew this run, so it is scored against its {TRUTH_NAME}",),
        site_offset=plan.site_offset,
        texture=texture,
    )
