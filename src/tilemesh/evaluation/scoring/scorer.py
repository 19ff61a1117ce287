"""Scores a stream of map updates against the ground truth.

An update replaces one tile. Each tile's contribution to every score is kept, so an update costs
time in proportion to that tile alone, and the result does not depend on earlier versions.
A collapse replaces the ground truth, and all tiles are scored again.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.evaluation.scoring.colors import (
    TileColors,
    compare_tile_colors,
    score_colors,
    select_closest,
)
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scores import (
    ColorScore,
    DelayQuantiles,
    FinalScores,
    FloorScore,
    ScoreSample,
    SpaceScore,
    find_detailed_time,
    find_legible_time,
    find_usable_time,
    list_failures,
    summarize_delays,
)
from tilemesh.evaluation.scoring.thresholds import FINE_TOLERANCE_M, SAMPLE_INTERVAL_S, TOLERANCE_M
from tilemesh.evaluation.scoring.true_surface import sample_triangles
from tilemesh.evaluation.scoring.visibility import Outage
from tilemesh.graphics.triangles import convert_mesh
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import CELL_FREE, get_tile_slices
from tilemesh.scenario.launches import list_idle_periods
from tilemesh.world.world import World

Source = TypeVar("Source")


class MapUpdate(NamedTuple):
    """The content of one tile from mission time `t` on."""

    t: float
    tile: int
    surface: Surface
    cells: NDArray[np.uint8]
    """`TILE_CELLS` cell states, indexed [x, y, z]."""


class _TileScore(NamedTuple):
    update: MapUpdate
    areas_m2: NDArray[np.float64]
    """(3, zone_count): all map surface, that within tolerance, that within the fine tolerance."""
    matches: TileColors
    blocked_probes: NDArray[np.intp]


class Scorer:
    """Call `add_update` in order of time, then `finish`. Samples are taken every 5 s on the way."""

    def __init__(self, world: World, truth: GroundTruth | None = None) -> None:
        initial = truth or GroundTruth(world)
        self._truths = [initial, *initial.collapse_truths]
        self.samples: list[ScoreSample] = []
        self._grid = world.grid
        self._is_recording = world.is_recording
        self._frame_conflict_share = world.building.frame_conflict_share
        self._end_s = math.inf
        self._idle_periods = list_idle_periods(world.scenario)
        self._color_score: ColorScore | None = None
        """Cached until a tile changes."""
        self._reset_scores(initial)
        self._states = np.zeros(initial.visibility.cells.shape, dtype=np.uint8)

    @property
    def time_to_usable_s(self) -> float | None:
        return find_usable_time(self.samples)

    def add_update(self, update: MapUpdate) -> None:
        self.add_updates([update])

    def add_updates(self, updates: Iterable[MapUpdate]) -> None:
        """Add many updates, scoring them in parallel."""
        self.decode_updates(list(updates), lambda update: update)

    def decode_updates(
        self, sources: Sequence[Source], decode: Callable[[Source], MapUpdate]
    ) -> None:
        """Add `decode(source)` for each source, decoding and scoring in parallel."""

        def score_source(source: Source) -> _TileScore:
            update = decode(source)
            return _score_tile(self._get_truth(update.t), update)

        for score in map_in_workers(score_source, sources, chunk_size=256):
            self.sample_until(math.nextafter(score.update.t, -math.inf))
            self._select_truth(score.update.t)
            self._replace_tile(score)

    def sample_until(self, t: float) -> None:
        """Take the samples that are due up to `t`. All updates up to `t` must have been added."""
        while (sample_s := self._find_next_sample_time()) <= t:
            self.samples.append(self.score_map(sample_s))

    def _find_next_sample_time(self) -> float:
        """No sample is taken while no node runs."""
        t = self.samples[-1].t + SAMPLE_INTERVAL_S if self.samples else 0.0
        t = next((end_s for start_s, end_s in self._idle_periods if start_s < t < end_s), t)
        return math.ceil(t / SAMPLE_INTERVAL_S) * SAMPLE_INTERVAL_S

    def score_map(self, t: float) -> ScoreSample:
        """Score the map as it stands, given the rays cast up to `t`, without recording a sample."""
        self._select_truth(t)
        floors = self._score_floors()
        space = None if self._is_recording else self._score_space(t)
        if self._color_score is None:
            self._color_score = score_colors(self.truth, [s.matches for s in self._tiles.values()])
        failures = list_failures(floors, space, self._frame_conflict_share)
        return ScoreSample(t, floors, space, failures, self._color_score)

    def get_surfaces(self) -> dict[int, Surface]:
        return {tile: score.update.surface for tile, score in self._tiles.items()}

    def list_missed_points(self) -> NDArray[np.float32]:
        """Return the reference points that have no map surface within the tolerance."""
        return self.truth.reference.positions[np.flatnonzero(self._match_counts == 0)]

    def finish(
        self, end_s: float, sensor_end_s: float | None = None, outages: Sequence[Outage] = ()
    ) -> FinalScores:
        """Score the map at the end of a run whose sensors stopped at `sensor_end_s`."""
        sensor_end_s = end_s if sensor_end_s is None else sensor_end_s
        self._end_s = end_s
        masks = self.truth.visibility.classify_points(sensor_end_s, outages)
        surviving, backlog, dropout = np.array(masks) & ~self._find_removed_points(end_s)
        is_mapped = self._find_mapped_points()
        self.sample_until(math.ceil(end_s / SAMPLE_INTERVAL_S) * SAMPLE_INTERVAL_S)
        last = self.samples[-1]
        return FinalScores(
            time_to_usable_s=self.time_to_usable_s,
            time_to_legible_s=find_legible_time(self.samples),
            time_to_detailed_s=find_detailed_time(self.samples),
            flight_bound_s=self._truths[0].compute_flight_bound(),
            explored_s=self.truth.compute_explored_time(sensor_end_s, outages),
            reference_coverage=self._truths[0].reference_coverage,
            reference_point_count=len(self.truth.reference),
            precision_min=last.get_minimum("precision"),
            recall_min=last.get_minimum("recall"),
            detail_precision_min=last.get_minimum("detail_precision"),
            detail_recall_min=last.get_minimum("detail_recall"),
            open_hole_share=last.space.open_hole_share if last.space else None,
            false_free_share=last.space.false_free_share if last.space else None,
            free_recall=last.space.free_recall if last.space else None,
            failures=tuple(map(str, last.failures)),
            f_score_10cm=self._compute_f_score(),
            color_psnr_db=last.color.psnr_db,
            flat_color_psnr_db=last.color.flat_psnr_db,
            target_read_share=last.color.target_read_share,
            final_recall=_compute_share(is_mapped[surviving]),
            backlog_recall=_compute_share(is_mapped[backlog]),
            backlog_point_count=int(backlog.sum()),
            dropout_recall=_compute_share(is_mapped[dropout]),
            surface_delay_s=self._compute_delays(sensor_end_s),
        )

    def find_first_seen(self) -> NDArray[np.float32]:
        """Return when any drone first saw each reference point."""
        return self.truth.visibility.points.find_first_seen(self.truth.reference.positions, 0.0)

    def _get_truth(self, t: float) -> GroundTruth:
        """The last sample can be later than the end of the run, after which nothing collapses."""
        return self._truths[self.truth.world.count_collapses(min(t, self._end_s))]

    def _reset_scores(self, truth: GroundTruth) -> None:
        self.truth = truth
        """The truth at the time of the latest update or sample."""
        self._tiles: dict[int, _TileScore] = {}
        self._color_score = None
        zone_count, point_count = truth.zones.zone_count, len(truth.reference)
        self._areas_m2 = np.zeros((self._grid.tile_count, 3, zone_count))
        self._reference_counts = np.bincount(truth.reference_zones, minlength=zone_count)
        self._match_counts = np.zeros(point_count, dtype=np.int16)
        self._delivered_s = np.full(point_count, np.inf, dtype=np.float32)
        self._block_counts = np.zeros(len(truth.holes.bottoms), dtype=np.int16)

    def _select_truth(self, t: float) -> None:
        truth = self._get_truth(t)
        if truth is self.truth:
            return
        updates = [score.update for score in self._tiles.values()]
        indices, previous_indices = truth.reference.pair_points(self.truth.reference)
        delivered_s = self._delivered_s[previous_indices]
        self._reset_scores(truth)
        self._delivered_s[indices] = delivered_s
        for score in map_in_workers(partial(_score_tile, truth), updates, chunk_size=256):
            self._replace_tile(score)

    def _replace_tile(self, score: _TileScore) -> None:
        t, tile, _, cells = score.update
        if previous := self._tiles.get(tile):
            self._match_counts[previous.matches.reference.indices] -= 1
            self._block_counts[previous.blocked_probes] -= 1
        self._tiles[tile], self._color_score = score, None
        self._areas_m2[tile] = score.areas_m2
        matched = score.matches.reference.indices
        self._match_counts[matched] += 1
        self._delivered_s[matched] = np.minimum(self._delivered_s[matched], t)
        self._block_counts[score.blocked_probes] += 1
        self._states[get_tile_slices(self._grid, tile)] = cells

    def _score_floors(self) -> tuple[FloorScore, ...]:
        zones = self.truth.zones
        area_m2, accurate_m2, _ = self._areas_m2.sum(axis=0)
        matched = np.bincount(
            self.truth.reference_zones[self._match_counts > 0], minlength=zones.zone_count
        )

        def score_zones(selection: slice) -> tuple[float, float]:
            return (
                float(accurate_m2[selection].sum() / max(area_m2[selection].sum(), 1e-12)),
                float(matched[selection].sum() / max(self._reference_counts[selection].sum(), 1)),
            )

        scores = []
        for group, floors in enumerate(zones.floor_groups):
            detail = 2 * group + 1
            has_detail = self._reference_counts[detail] > 0 and not self._is_recording
            detail_scores = score_zones(slice(detail, detail + 1)) if has_detail else (None, None)
            precision, recall = score_zones(slice(2 * group, detail + 1))
            scores.append(FloorScore(floors, precision, recall, *detail_scores))
        return tuple(scores)

    def _score_space(self, t: float) -> SpaceScore:
        truth, states = self.truth, self._states.ravel()
        truth.visibility.trace_until(t)
        is_free = states == CELL_FREE
        is_false = is_free & (truth.is_occupied | (truth.visibility.crossed_s > t))
        hole_count = len(truth.holes.hole_indices)
        open_count = truth.holes.count_open_holes(self._block_counts > 0, states)
        unreachable = truth.cell_graph.list_unreachable_floors(is_free) if truth.cell_graph else []
        return SpaceScore(
            open_hole_share=open_count / hole_count if hole_count else None,
            unreachable_floors=tuple(unreachable),
            false_free_share=int(np.count_nonzero(is_false)) / max(int(is_free.sum()), 1),
            free_recall=_compute_share(is_free[truth.seen_free_cells]),
        )

    def _find_removed_points(self, t: float) -> NDArray[np.bool_]:
        """Return, per point that any frame saw, whether a collapse has removed it by `t`."""
        points, index = self.truth.visibility.points, self.truth.world.count_collapses(t)
        is_removed = np.zeros(len(points), dtype=np.bool_)
        for earlier in self._truths[:index]:
            is_removed |= self._truths[index].find_removed_points(points.positions, earlier)
        return is_removed

    def _find_mapped_points(self) -> NDArray[np.bool_]:
        """Return, per point that any frame saw, whether the map has surface near it."""
        points, surfaces = self.truth.visibility.points, list(self.get_surfaces().values())
        is_mapped = np.zeros(len(points), dtype=np.bool_)
        for indices in map_in_workers(
            lambda index: points.match_surface(surfaces[index], TOLERANCE_M).indices,
            range(len(surfaces)),
            chunk_size=256,
        ):
            is_mapped[indices] = True
        return is_mapped

    def _compute_f_score(self) -> float:
        """Return the whole building's F-score at the fine tolerance."""
        matches = (score.matches.reference for score in self._tiles.values())
        distances_m, _ = select_closest(len(self.truth.reference), matches)
        if not np.isfinite(distances_m).any():
            return 0.0
        area_m2, _, accurate_m2 = self._areas_m2.sum(axis=(0, 2))
        precision, recall = accurate_m2 / area_m2, np.mean(distances_m <= FINE_TOLERANCE_M)
        return float(2 * precision * recall / max(precision + recall, 1e-12))

    def _compute_delays(self, sensor_end_s: float) -> DelayQuantiles:
        seen_s = self.find_first_seen()
        is_seen = seen_s <= sensor_end_s
        return summarize_delays(np.maximum(self._delivered_s[is_seen] - seen_s[is_seen], 0))


def _score_tile(truth: GroundTruth, update: MapUpdate) -> _TileScore:
    points, areas_m2 = sample_triangles(*convert_mesh(update.surface))
    distances_m = truth.surface.measure_distances(points, FINE_TOLERANCE_M)
    zones = truth.zones.find_zones(points)
    zone_areas_m2 = [
        np.bincount(zones, areas_m2 * (distances_m <= limit_m), truth.zones.zone_count)
        for limit_m in (np.inf, TOLERANCE_M, FINE_TOLERANCE_M)
    ]
    return _TileScore(
        update,
        np.array(zone_areas_m2),
        compare_tile_colors(truth, update.surface),
        truth.holes.find_blocked_probes(update.surface),
    )


def _compute_share(mask: NDArray[np.bool_]) -> float | None:
    return float(mask.mean()) if len(mask) else None
