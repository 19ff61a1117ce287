"""Opens the recordings of a scenario, checks them, and describes their site.

Axes and units come from a key of the scenario, or else from the format. Both are tested against the
frames, and a refusal lists the keys that are needed. `Building.notes` records every fitted value.
"""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from scipy.spatial.transform import Rotation

from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BAG_SUFFIXES, BuildingSection, Scenario
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.coordinates import describe_site_offset, find_site_offset
from tilemesh.world.recording import survey, tracking
from tilemesh.world.recording.alignment import align_frames, pose_as_declared
from tilemesh.world.recording.body_mask import find_body
from tilemesh.world.recording.calibration import calibrate_frames
from tilemesh.world.recording.frames import RecordedFrames, concatenate_frames, read_frames
from tilemesh.world.recording.orientation import find_rotation_to_z_up
from tilemesh.world.recording.required_keys import describe_required_keys
from tilemesh.world.recording.source import MAX_FRAME_COUNT, MIN_FRAME_COUNT, FrameSource
from tilemesh.world.recording.tum import INDEX_NAMES, TumSource


def load_recordings(scenario: Scenario, is_stored: bool) -> tuple[RecordedFrames, Building]:
    """Return the tracked frames, with z up, and their points as a building without faces.

    If `is_stored`, the mission is planned already. Missing keys then take their likely values,
    as they did in the release that planned it.
    """
    section = scenario.building
    notes: list[str] = []
    warnings: list[str] = []
    sources = [
        source
        for path in section.paths
        for source in _open_sources(Path(path), section, notes, warnings)
    ]
    if sum(len(source.times_s) for source in sources) > MAX_FRAME_COUNT:
        raise ScenarioError(f"building.path exceeds the limit of {MAX_FRAME_COUNT:,} depth images")
    parts = read_frames(sources, scenario.sensor).split_sources()
    frames = concatenate_frames([_verify_frames(part, section) for part in parts])
    for source in sources:
        prefix = f"{source.name}: " if len(sources) > 1 else ""
        notes += [prefix + note for note in source.notes]
        warnings += [prefix + warning for warning in source.warnings]
    required_keys = [key for source in sources for key in source.required_keys]
    rotation, shift = find_rotation_to_z_up(frames, section, required_keys, warnings)
    if required_keys and not is_stored:
        raise ScenarioError(describe_required_keys(required_keys))
    positions = frames.positions @ rotation.T - shift  # The keys still describe the site.
    offset = find_site_offset(positions.min(axis=0))
    frames = frames.replace_fields(
        position=positions - offset, rotation=rotation @ frames.rotations
    )
    notes += describe_site_offset(offset)
    conflict_share = tracking.measure_revisit_conflict(frames, warnings)
    building = _create_building(frames, scenario, offset, notes, warnings)
    return frames, replace(
        building,
        notes=tuple(notes),
        warnings=tuple(warnings),
        frame_conflict_share=conflict_share,
        site_offset=convert_to_vector(offset + shift),
        site_rotation=convert_to_vector(Rotation.from_matrix(rotation.T).as_rotvec()),
    )


def _open_sources(
    path: Path, section: BuildingSection, notes: list[str], warnings: list[str]
) -> Sequence[FrameSource]:
    if any((path / name).exists() for name in INDEX_NAMES):
        return [TumSource(path, section)]
    # Imported here, since no other kind of building needs rosbags.
    from tilemesh.world.recording.ros.bag import Bag
    from tilemesh.world.recording.ros.parts import find_parts
    from tilemesh.world.recording.ros.source import open_bag_sources

    bag_warnings: list[str] = []
    if not (files := find_parts(path, notes, bag_warnings)):
        problem = (
            f"building.path: {path} is neither a TUM directory with {', '.join(INDEX_NAMES)}, nor "
            f"a ROS bag ({', '.join(BAG_SUFFIXES)}) or the directory of one."
        )
        raise ScenarioError(" ".join([problem, *bag_warnings]))
    bag = Bag(path, files, bag_warnings)
    warnings += bag_warnings
    try:
        return open_bag_sources(bag, section)
    except ScenarioError as error:  # What is missing may have been in a damaged part.
        raise ScenarioError("\n".join([str(error), *bag_warnings])) from error


def _verify_frames(frames: RecordedFrames, section: BuildingSection) -> RecordedFrames:
    """Return one source's frames in metres, without those from lost tracking."""
    source, declared = frames.source, pose_as_declared(frames, section)
    if len(declared) >= MIN_FRAME_COUNT and (section.camera_mount or not source.missing_mount):
        frames = frames.replace_body(find_body(declared))  # It would disturb the fits.
    frames = align_frames(frames, section)
    posed_count = len(frames)
    frames = tracking.remove_frozen_frames(frames)
    moving_count = len(frames)
    if moving_count >= MIN_FRAME_COUNT:
        frames = calibrate_frames(frames, section.depth_scale)
        if body := find_body(frames.replace_body(None)):
            share = np.count_nonzero(body.depth) / body.depth.size
            source.notes.append(f"{share:.1%} of each image shows the camera's carrier: omitted")
        frames = tracking.remove_misplaced_frames(frames.replace_body(body))
    image_count = len(source.times_s) - len(source.depth_errors)
    for errors, effect in (
        (source.depth_errors, "depth images are damaged, and are skipped"),
        (source.color_errors, "frames have a damaged colour image, and are mapped in grey"),
    ):
        if errors:
            time_s, cause = min(errors.items())
            source.warnings.append(
                f"{len(errors)} {effect}. The first, at {time_s:.3f} s: {cause}."
            )
    skipped_counts = {
        "without a pose": image_count - posed_count,
        "with a frozen pose": posed_count - moving_count,
        "with a pose that contradicts the other frames": moving_count - len(frames),
    }
    if reasons := ", ".join(f"{count} {text}" for text, count in skipped_counts.items() if count):
        source.warnings.append(
            f"{image_count - len(frames)} of {image_count} depth images are skipped, since "
            f"tracking was lost: {reasons}."
        )
    if len(frames) < MIN_FRAME_COUNT:
        problem = f"{source.name} has {len(frames)} usable frames, and needs {MIN_FRAME_COUNT}."
        raise ScenarioError(" ".join([problem, *source.warnings]))
    return frames


def _create_building(
    frames: RecordedFrames,
    scenario: Scenario,
    offset: FloatArray,
    notes: list[str],
    warnings: list[str],
) -> Building:
    section, points = scenario.building, survey.collect_points(frames)
    if len(points) == 0:
        raise ScenarioError(
            f"building.path: no depth reading is within sensor.range_m = {frames.range_m:g}; "
            "check building.depth_scale"
        )
    extent = survey.find_extent(points)
    if section.bounds:
        bounds = np.array(section.bounds) - offset
    else:
        corners = np.concatenate([extent, frames.positions])
        margin_m = survey.MARGIN_M
        bounds = np.array([corners.min(axis=0) - margin_m, corners.max(axis=0) + margin_m])
    is_inside = survey.is_within_bounds(points, bounds)
    if not is_inside.any():
        raise ScenarioError(
            "building.bounds contains none of the recording, which spans "
            f"{np.round(extent + offset, 2).tolist()} in metres with z up"
        )
    if not section.bounds and (stray_count := np.count_nonzero(~is_inside)):
        notes.append(f"{stray_count} stray points are outside the mapped volume (building.bounds)")
    levels_m = tuple(level_m - float(offset[2]) for level_m in section.floor_levels_m or ())
    if levels_m and levels_m[-1] >= bounds[1, 2]:
        raise ScenarioError(
            f"building.floor_levels_m: {levels_m[-1] + offset[2]:g} is not below the top of the "
            f"bounds at {bounds[1, 2] + offset[2]:.2f}; levels are in metres with z up"
        )
    levels_m = levels_m or survey.find_floor_levels(frames, bounds)
    if section.bounds:
        bounds[0] = _align_grid_origin(bounds, extent, scenario.model.tile_m, warnings)
    return Building(
        vertices=points[is_inside],
        faces=np.empty((0, 3), np.int32),
        face_colors=np.empty((0, 3), np.uint8),
        bounds=(convert_to_vector(bounds[0]), convert_to_vector(bounds[1])),
        floor_levels_m=levels_m,
        entrance=convert_to_vector(frames.positions[0]),
    )


def _align_grid_origin(
    bounds: FloatArray, extent: FloatArray, tile_m: float, warnings: list[str]
) -> FloatArray:
    """Return the minimum of `bounds`, lowered into empty space so that tiles end at their maximum.

    The grid has whole tiles, and surface that it maps outside `bounds` is scored as false.
    """
    tile_size_m = np.multiply(TILE_CELLS, tile_m / TILE_CELLS[0])
    size_m = bounds[1] - bounds[0]
    excess_m = np.ceil(size_m / tile_size_m - 1e-6) * tile_size_m - size_m
    has_excess_surface = (bounds[1] < extent[1]) & (excess_m > survey.MARGIN_M)
    is_movable = bounds[0] <= extent[0]
    for axis in np.flatnonzero(has_excess_surface & ~is_movable):
        warnings.append(
            f"The map extends {excess_m[axis]:.2f} m beyond building.bounds along {'xyz'[axis]}, "
            f"where its surface is scored as false. Make that side a multiple of "
            f"{tile_size_m[axis]:g} m long."
        )
    return np.asarray(bounds[0] - excess_m * (has_excess_surface & is_movable))
