"""Scores the candidates that a tablet has listed against the true figures."""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple

import msgspec
import numpy as np
from scipy.optimize import linear_sum_assignment
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from tilemesh.evaluation.scoring.frame_sources import PlannedFrames
from tilemesh.evaluation.scoring.scores import DelayQuantiles, summarize_delays
from tilemesh.evaluation.scoring.visibility import Outage
from tilemesh.model.findings.reports import PERSON_RADIUS_M
from tilemesh.protocol.geometry import Vector
from tilemesh.runtime.lost_maps import list_lost_map_paths, read_lost_map
from tilemesh.runtime.records import CRASH_KINDS
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import PersonListing, read_person_listings
from tilemesh.world.arrays import FloatArray
from tilemesh.world.world import World

MATCH_RADIUS_M: Final = 1.0
MIN_FIGURE_PIXEL_COUNT: Final = 4
_FIGURE_RADIUS_M: Final = 1.3


class PeopleScores(msgspec.Struct, frozen=True):
    true_count: int
    found_share: float | None
    """None without figures."""
    false_count: int
    delay_s: DelayQuantiles


class _Candidate(NamedTuple):
    position: Vector
    """Its last."""
    listings: list[PersonListing]


def score_people(
    world: World,
    directory: RunDirectory,
    tablet_name: str,
    frames: PlannedFrames,
    outages: Sequence[Outage],
) -> PeopleScores:
    figures = np.array(world.building.figures).reshape(-1, 3)
    disks = [read_lost_map(path).people for path in list_lost_map_paths(directory, tablet_name)]
    disks.append(read_person_listings(directory, tablet_name))
    seen_times_s = find_seen_times(world, frames, outages, directory.read_run().end_s)
    return score_listings(figures, seen_times_s, world.building.floor_levels_m, disks)


def score_listings(
    figures: FloatArray,
    seen_times_s: FloatArray,
    floor_levels_m: Sequence[float],
    disks: Sequence[Sequence[list[PersonListing]]],
) -> PeopleScores:
    """`disks` has the candidates of each disk that the tablet has had, the last one last.

    A figure counts only if the last disk lists it. One that is listed before it has filled four
    pixels has no delay.
    """
    candidates = [_Candidate(listings[-1].position, list(listings)) for listings in disks[-1]]
    final_count = len(candidates)
    for listings in (listings for disk in disks[:-1] for listings in disk):
        position = listings[-1].position
        same = [c for c in candidates if math.dist(c.position, position) <= PERSON_RADIUS_M]
        if same:
            same[0].listings.extend(listings)
        else:
            candidates.append(_Candidate(position, list(listings)))

    def mark_matches(positions: Sequence[Vector]) -> FloatArray:
        """Return the distance of each figure from each position, or inf if they do not match."""
        points = np.array(positions).reshape(-1, 3)
        floors = [np.searchsorted(floor_levels_m[1:], p[:, 2], "right") for p in (figures, points)]
        distances_m = cdist(figures, points)
        is_match = (distances_m <= MATCH_RADIUS_M) & np.equal.outer(*floors)
        return np.where(is_match, distances_m, np.inf)

    distances_m = mark_matches([candidate.position for candidate in candidates[:final_count]])
    delays_s = np.full(len(figures), np.inf)
    for figure, index in zip(*linear_sum_assignment(distances_m.clip(max=1e6)), strict=True):
        if distances_m[figure, index] < np.inf:
            times_s, positions = zip(*candidates[index].listings, strict=True)
            listed_s = np.array(times_s)[np.isfinite(mark_matches(positions)[figure])].min()
            delays_s[figure] = max(listed_s - seen_times_s[figure], 0)
    found_count = int(np.isfinite(delays_s).sum())
    return PeopleScores(
        len(figures),
        round(found_count / len(figures), 4) if len(figures) else None,
        len(candidates) - found_count,
        summarize_delays(delays_s),
    )


def find_seen_times(
    world: World, frames: PlannedFrames, outages: Sequence[Outage], end_s: float
) -> FloatArray:
    """Return when each figure first filled four thermal pixels of a running drone, or inf."""
    figures = np.array(world.building.figures).reshape(-1, 3)
    stops = [outage for outage in outages if outage.kind in {*CRASH_KINDS, "pause"}]
    poses = []
    for node_id, times_s in frames.times_s.items():
        is_taken = times_s <= end_s
        for outage in (outage for outage in stops if outage.node_id == node_id):
            is_taken &= (times_s < outage.start_s) | (times_s >= outage.end_s)
        indices = np.flatnonzero(is_taken).tolist()
        poses += [(float(times_s[index]), *frames.get_pose(node_id, index)) for index in indices]
    poses.sort(key=lambda pose: pose[0])
    tree = KDTree(np.array([position for _, position, _ in poses]).reshape(-1, 3))
    radius_m = world.scenario.sensor.range_m + _FIGURE_RADIUS_M
    seen_times_s = np.full(len(figures), np.inf)
    for index, figure in enumerate(figures):
        for row in sorted(tree.query_ball_point(figure, radius_m)):
            t, position, rotation = poses[row]
            if ((figure - position) @ rotation)[2] < -_FIGURE_RADIUS_M:
                continue
            count = world.get_sensor(t).count_figure_pixels(position, rotation, figures, index)
            if count >= MIN_FIGURE_PIXEL_COUNT:
                seen_times_s[index] = t
                break
    return seen_times_s
