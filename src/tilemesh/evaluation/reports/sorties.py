"""What each sortie added to the tablet's map. docs/scoring.md defines the measures."""

import math
from collections.abc import Sequence
from contextlib import closing
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from tilemesh.evaluation.scoring import thresholds
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.point_set import THINNING_M
from tilemesh.evaluation.scoring.scores import ScoreSample
from tilemesh.evaluation.scoring.visibility import Outage
from tilemesh.nodes.tablet.store import SwarmStatus, TabletStore
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.nodes.tile_blocks import NO_SURFACE, UNKNOWN_TIME
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.faults.shutdowns import find_landing_entrance
from tilemesh.runtime.records import RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.arrays import FloatArray
from tilemesh.world.world import World

_MAX_CHANGE_DISTANCE_M: Final = 1.0
_ON_SURFACE_M: Final = 0.01


class SortieScores(msgspec.Struct, frozen=True):
    at_s: float
    time_to_resurveyed_s: float | None
    change_recall: float | None
    """None if nothing has fallen since the last sortie."""
    false_change_area_m2: float
    returned_share: float | None


def select_first_samples(
    world: World, samples: Sequence[ScoreSample], start_s: float
) -> list[ScoreSample]:
    """With sorties, the first collapse after `start_s` ends the time in which a map must hold."""
    collapses_s = [t for t in world.collapse_times_s if t > start_s and world.scenario.sorties]
    return [sample for sample in samples if sample.t < min(collapses_s, default=math.inf)]


class SortieScorer:
    def __init__(
        self,
        first_truth: GroundTruth,
        directory: RunDirectory,
        tablet_name: str,
        samples: Sequence[ScoreSample],
        outages: Sequence[Outage],
    ) -> None:
        self._truths, self._world = [first_truth, *first_truth.collapse_truths], first_truth.world
        self._directory, self._tablet_name = directory, tablet_name
        self._samples, self._outages = samples, outages

    def score_sorties(self, plan: MissionPlan, run: RunRecord) -> tuple[SortieScores, ...]:
        scores, previous_end_s = [], 0.0
        for sortie_plan, launch in zip(plan.list_sorties(), self._world.launches, strict=False):
            start_s, end_s = launch.sortie.launch_s, min(launch.idle_s, run.end_s)
            scores.append(
                SortieScores(
                    start_s,
                    self._find_resurvey_delay(sortie_plan, end_s),
                    *self._score_changes(min(previous_end_s, start_s), start_s, end_s),
                    self._measure_returned_share(sortie_plan, run),
                )
            )
            previous_end_s = end_s
        return tuple(scores)

    def _get_truth(self, t: float) -> GroundTruth:
        return self._truths[self._world.count_collapses(t)]

    def _read_status(self, t: float) -> SwarmStatus | None:
        if not self._directory.get_database_path(self._tablet_name).exists():
            return None
        with closing(self._directory.open_database(self._tablet_name)) as database:
            is_empty = database.execute("PRAGMA user_version").fetchone() == (0,)
            return None if is_empty else TabletStore(database).read_status(t)

    def _find_resurvey_delay(self, plan: MissionPlan, end_s: float) -> float | None:
        start_s, visibility = plan.sortie.launch_s, self._truths[0].visibility
        node_ids = {plan.sortie.drone_offset + node_id for node_id in plan.scout_ids}
        points_s = visibility.find_seen_times(end_s, self._outages, node_ids).points_s
        truth = None
        for sample in (s for s in self._samples if start_s <= s.t <= end_s and s.is_usable):
            if truth is not self._get_truth(sample.t):
                truth = self._get_truth(sample.t)
                positions, groups = truth.reference.positions, truth.reference_zones // 2
                hit_s = visibility.points.find_first_seen(positions, THINNING_M, points_s)
                tiles = _locate_tiles(plan.grid, positions)
                is_in_region = plan.mark_region_tiles()[tiles]
                tiles, groups, hit_s = (array[is_in_region] for array in (tiles, groups, hit_s))
            times = TileTimes(
                plan.grid.tile_count, self._read_status(sample.t)
            ).compute_observation_times()
            observed_s = np.where(times == NO_SURFACE, np.inf, times).min(axis=0)
            is_observed = np.isfinite(observed_s) & (observed_s >= max(start_s, UNKNOWN_TIME + 1))
            is_resurveyed = (hit_s <= sample.t) & is_observed[tiles]
            shares = (is_resurveyed[groups == group].mean() for group in np.unique(groups))
            if min(shares, default=0) >= thresholds.MIN_SURFACE_SCORE:
                return sample.t - start_s
        return None

    def _score_changes(
        self, previous_end_s: float, start_s: float, end_s: float
    ) -> tuple[float | None, float]:
        """Return the recall of fallen surface, and the falsely announced area."""
        before, after, grid = (
            self._get_truth(previous_end_s),
            self._get_truth(end_s),
            self._world.grid,
        )
        centers = _list_changed_cells(grid, self._read_status(end_s), start_s)
        fallen, added = _list_vanished_points(before, after), _list_vanished_points(after, before)
        distances_m, _ = KDTree(centers).query(fallen, p=np.inf)
        is_announced = distances_m <= grid.cell_m / 2 + thresholds.TOLERANCE_M
        distances_m, _ = KDTree(np.concatenate([fallen, added])).query(centers)
        false_centers = centers[distances_m > _MAX_CHANGE_DISTANCE_M]
        floors = np.searchsorted(self._world.building.floor_levels_m[1:], false_centers[:, 2])
        column_count = len(np.unique(np.column_stack([false_centers[:, :2], floors]), axis=0))
        return float(is_announced.mean()) if len(fallen) else None, column_count * grid.cell_m**2

    def _measure_returned_share(self, plan: MissionPlan, run: RunRecord) -> float | None:
        world = self._world.select_sortie(plan.sortie.number)
        destroyed_names = {n for f in run.faults if f.kind == "destroy" for n in f.nodes}
        has_returned = [
            name not in destroyed_names
            and find_landing_entrance(
                world, self._directory, node_id, name, min(run.end_s, plan.get_radio_end_s(node_id))
            )
            is not None
            for node_id, name in enumerate(plan.list_names(plan.drone_ids), 1)
            if plan.get_launch_time_s(node_id) < run.end_s
        ]
        return sum(has_returned) / len(has_returned) if has_returned else None


def _locate_tiles(grid: TileGrid, points: NDArray[np.float32]) -> NDArray[np.integer]:
    """Surface on the grid's boundary belongs to the tile inside."""
    x, y, z = ((points - grid.origin) // grid.tile_size_m).astype(np.intp).T
    return np.asarray(np.ravel_multi_index((z, y, x), grid.shape[::-1], mode="clip"))


def _list_changed_cells(grid: TileGrid, status: SwarmStatus | None, start_s: float) -> FloatArray:
    """Return the centres of the cells whose change was announced from `start_s` on."""
    centers = [
        grid.get_tile_origin(tile)
        + (np.array(np.unravel_index(cell.cell_index, TILE_CELLS)) + 0.5) * grid.cell_m
        for tile, cells in (status.changed_cells.items() if status else ())
        for cell in cells
        if cell.t >= start_s
    ]
    return np.reshape(centers, (-1, 3))


def _list_vanished_points(first: GroundTruth, second: GroundTruth) -> NDArray[np.float32]:
    """Return the reference points of `first` at which `second` has no surface."""
    points = first.reference.positions
    if first is second:
        return points[:0]
    return points[second.surface.measure_distances(points, _ON_SURFACE_M) > _ON_SURFACE_M]
