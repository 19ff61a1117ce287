"""Finds frames whose poses are wrong, by comparing their depth with that of other frames.

Two frames conflict where one sees through a surface that the other measured. A point that is only
hidden from the other frame proves nothing.
"""

from collections import defaultdict
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import minimum_filter

from tilemesh.camera.images import project_points
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.recording.frames import RecordedFrames, sample_indices
from tilemesh.world.recording.source import track_progress
from tilemesh.world.sensor.camera import unproject_frame

_TOLERANCE_M: Final = 0.1
_RELATIVE_TOLERANCE: Final = 0.05
_MIN_COMPARED_POINTS: Final = 60
_LOST_CONFLICT_SHARE: Final = 0.15
MAX_CONFLICT_SHARE: Final = 0.06
"""Upper quartile over pairs of frames. A Kinect with motion-capture poses gives 0.03."""
_MIN_JUMP_M: Final = 0.5
_MIN_JUMP_SPEED_M_S: Final = 3.0
_SEARCH_WINDOW_FRAMES: Final = 2000
_MIN_VIEW_COSINE: Final = 0.85


class _Probe(NamedTuple):
    frame: SensorFrame
    points: NDArray[np.float32]
    """A few hundred of the frame's world points."""
    min_depth: NDArray[np.float32]
    """The nearest reading around each pixel, so that rounding at an edge causes no conflict."""


def remove_frozen_frames(frames: RecordedFrames) -> RecordedFrames:
    """Remove the frames that repeat the previous pose exactly although the view changes."""
    is_repeated = ~np.diff(frames.positions, axis=0).any(axis=1)
    is_repeated &= np.abs(np.diff(frames.rotations, axis=0)).max(axis=(1, 2)) < 1e-12
    is_tracked = np.ones(len(frames), np.bool_)
    for first, last in np.flatnonzero(np.diff(np.pad(is_repeated, 1))).reshape(-1, 2):
        expected = frames.load_preview_image(first).depth
        for index in first + 1 + sample_indices(last - first, 4):
            depth = frames.load_preview_image(index).depth
            if depth.shape == expected.shape and (has_reading := depth * expected > 0).any():
                is_changed = np.abs(depth - expected) > _RELATIVE_TOLERANCE * expected
                if is_changed[has_reading].mean() > _LOST_CONFLICT_SHARE:
                    is_tracked[first + 1 : last + 1] = False
    return frames[is_tracked]


def remove_misplaced_frames(frames: RecordedFrames) -> RecordedFrames:
    """Split one source's frames where tracking breaks, and keep the segments that fit together.

    The longest segment is trusted. Another is kept if its depth agrees with the kept frames, or,
    if they do not overlap, if the camera could have travelled there.
    """
    # `unproject_frame` returns single precision, which is too coarse for site coordinates.
    local = frames.replace_fields(position=frames.positions - np.median(frames.positions, axis=0))
    indices = np.arange(len(frames))
    steps_m = np.linalg.norm(np.diff(local.positions, axis=0), axis=1)
    intervals_s = np.maximum(np.abs(np.diff(frames.times_s)), 1e-3)
    max_speed_m_s = max(_MIN_JUMP_SPEED_M_S, 5 * np.median(steps_m / intervals_s))
    probes = (_load_probe(local, index) for index in range(len(frames)))
    conflicts = [
        _measure_conflict(*pair)
        for pair in track_progress(pairwise(probes), "Checking poses", len(steps_m))
    ]
    is_jump = steps_m > _MIN_JUMP_M + max_speed_m_s * intervals_s
    is_break = is_jump | ~np.less(conflicts, _LOST_CONFLICT_SHARE)
    segments = sorted(np.split(indices, np.flatnonzero(is_break) + 1), key=len, reverse=True)
    is_kept = np.isin(indices, segments[0])
    for segment in segments[1:]:
        start = max(0, segment[0] - _SEARCH_WINDOW_FRAMES)
        kept = start + np.flatnonzero(is_kept[start : segment[-1] + _SEARCH_WINDOW_FRAMES])
        is_kept[segment] = len(kept) == 0 or _is_consistent(local, segment, kept, max_speed_m_s)
    if len(jumps_m := steps_m[is_jump & is_kept[:-1] & is_kept[1:]]):
        frames.source.warnings.append(
            f"The poses jump {len(jumps_m)} times, by up to {jumps_m.max():.1f} m. The frames on "
            "both sides are used, since their depth does not conflict."
        )
    return frames[is_kept]


def measure_revisit_conflict(frames: RecordedFrames, warnings: list[str]) -> float:
    """Return the worst share of conflicting surface within a source or between two sources."""
    source_indices = frames.records["source_index"]
    conflicts: dict[tuple[int, int], list[float]] = defaultdict(list)
    groups = [np.flatnonzero(source_indices == index) for index in range(len(frames.sources))]
    for first, group in enumerate(groups):
        for index in group[sample_indices(len(group), 24)]:
            probe = _load_probe(frames, index)
            for second, others in enumerate(groups[first:], start=first):
                viewers = _find_viewers(frames, probe, others[others != index])
                viewers = viewers[sample_indices(len(viewers), 4)]
                conflicts[first, second] += _list_conflicts(frames, probe, viewers)
    quartiles = {
        key: float(np.quantile(shares, 0.75)) for key, shares in conflicts.items() if shares
    }
    for (first, second), share in quartiles.items():
        if share > MAX_CONFLICT_SHARE:
            first_name, second_name = frames.sources[first].name, frames.sources[second].name
            cause, advice = (
                (
                    f"The poses of {first_name} drift",
                    "Use poses after loop closure, and check building.intrinsics, "
                    "building.camera_mount and building.time_offset_s",
                )
                if first == second
                else (f"{first_name} and {second_name} are not in one world frame", "Align them")
            )
            warnings.append(
                f"{cause}: views of the same place contradict each other on {share:.0%} of their "
                f"surface, so the map will have doubled walls and is not usable. {advice}."
            )
    return max(quartiles.values(), default=0.0)


def _is_consistent(
    frames: RecordedFrames, segment: IndexArray, kept: IndexArray, max_speed_m_s: float
) -> bool:
    gaps = np.minimum(np.abs(kept - segment[0]), np.abs(kept - segment[-1]))
    neighbor = kept[gaps.argmin()]
    end = segment[0] if neighbor < segment[0] else segment[-1]
    distance_m = np.linalg.norm(frames.positions[end] - frames.positions[neighbor])
    interval_s = abs(frames.times_s[end] - frames.times_s[neighbor])
    is_reachable = bool(distance_m <= _MIN_JUMP_M + max_speed_m_s * interval_s)
    share = _measure_segment_conflict(frames, segment, kept)
    if is_reachable or not share < _LOST_CONFLICT_SHARE:
        return is_reachable and not share >= _LOST_CONFLICT_SHARE
    # Along a tunnel, the depth agrees with and without the jump, and so does not confirm it.
    positions = frames.positions.copy()
    positions[segment] -= frames.positions[end] - frames.positions[neighbor]
    share = _measure_segment_conflict(frames.replace_fields(position=positions), segment, kept)
    return not share < MAX_CONFLICT_SHARE


def _measure_segment_conflict(
    frames: RecordedFrames, segment: IndexArray, kept: IndexArray
) -> float:
    """Return the median conflict between `segment` and `kept`; NaN if they do not overlap."""
    shares = []
    for index in segment[sample_indices(len(segment), 8)]:
        probe = _load_probe(frames, index)
        viewers = _find_viewers(frames, probe, kept)
        # The frames that are nearest in time have drifted least.
        nearest = viewers[np.argsort(np.abs(viewers - index))[:5]]
        if conflicts := _list_conflicts(frames, probe, nearest):
            shares.append(np.median(conflicts))
    return float(np.median(shares)) if shares else np.nan


def _load_probe(frames: RecordedFrames, index: int) -> _Probe:
    points, _ = unproject_frame(frames.load_preview(index, min_side=24))
    frame = frames.load_preview(index)
    return _Probe(frame, points, minimum_filter(np.where(frame.depth > 0, frame.depth, np.inf), 3))


def _find_viewers(frames: RecordedFrames, probe: _Probe, candidates: IndexArray) -> IndexArray:
    """Return the `candidates` that look toward the middle of the probe's points."""
    if len(probe.points) == 0:
        return candidates[:0]
    offsets: FloatArray = probe.points.mean(axis=0) - frames.positions[candidates]
    distances_m = np.linalg.norm(offsets, axis=1)
    depths_m = (offsets * frames.rotations[candidates, :, 2]).sum(axis=1)
    is_in_view = depths_m > _MIN_VIEW_COSINE * distances_m
    return candidates.compress(is_in_view & (distances_m < frames.range_m))


def _list_conflicts(frames: RecordedFrames, probe: _Probe, indices: IndexArray) -> list[float]:
    shares = (_measure_conflict(probe, _load_probe(frames, index)) for index in indices)
    return [share for share in shares if not np.isnan(share)]


def _measure_conflict(first: _Probe, second: _Probe) -> float:
    """Return the share of their common points that conflict; NaN if they hardly overlap."""
    conflict_count = compared_count = 0
    for world_points, (frame, _, min_depth) in (first.points, second), (second.points, first):
        points = (world_points - frame.position) @ frame.rotation
        rows, columns, is_inside = project_points(points, frame.intrinsics, frame.depth.shape)
        measured_m = frame.depth[rows, columns]
        is_measured = is_inside & (measured_m > 0) & np.isfinite(measured_m)
        predicted_m = points[is_measured, 2]
        tolerances_m = np.maximum(_TOLERANCE_M, _RELATIVE_TOLERANCE * predicted_m)
        is_passed = min_depth[rows, columns][is_measured] > predicted_m + tolerances_m
        conflict_count += int(is_passed.sum())
        compared_count += int((measured_m[is_measured] > predicted_m - tolerances_m).sum())
    return conflict_count / compared_count if compared_count >= _MIN_COMPARED_POINTS else np.nan
