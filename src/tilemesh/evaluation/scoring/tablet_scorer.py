"""Scores the views in the tablet's database, during a run or after it.

The time before a fault took the tablet's disk is scored on the views that it held then.
"""

import sqlite3
from contextlib import suppress
from pathlib import Path

from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import MapUpdate, Scorer
from tilemesh.evaluation.scoring.scores import ScoreSample
from tilemesh.evaluation.scoring.thresholds import SAMPLE_INTERVAL_S
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.runtime.lost_maps import list_lost_map_paths, read_lost_map
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import TABLET_NAME, read_tablet_views


class TabletScorer:
    """The scores after any sequence of calls equal those of one pass over the final files."""

    def __init__(
        self, truth: GroundTruth, directory: RunDirectory, name: str = TABLET_NAME
    ) -> None:
        self.name = name
        self.truth = truth
        self._directory = directory
        self._model = SceneModel(truth.world.scenario.merge.rule)
        self._last_view: StoredView | None = None
        self._lost_map_paths: list[Path] = []
        self._earlier_samples: list[ScoreSample] = []
        """Of the maps in `_lost_map_paths`."""
        self.scorer = self._create_scorer()

    def follow_run(self) -> None:
        """Score new views, and sample the times for which the tablet has committed all views."""
        # A fault can remove or replace the file at any moment; the next call reads it again.
        with suppress(sqlite3.DatabaseError):
            self.scorer.sample_until(self.read_views() - 1e-6)

    def read_views(self) -> float:
        """Score new views, and return the time up to which the database is complete."""
        for path in list_lost_map_paths(self._directory, self.name)[len(self._lost_map_paths) :]:
            self._score_lost_map(path)
        last = self._last_view
        after_sequence = last.sequence - 1 if last else 0
        views, complete_s = read_tablet_views(self._directory, after_sequence, self.name)
        if last and views[:1] != [last]:  # The disk was wiped or rolled back.
            self._last_view, self.scorer = None, self._create_scorer()
            return self.read_views()
        self.scorer.decode_updates(views[1:] if last else views, self._decode_view)
        self._last_view = views[-1] if views else None
        return complete_s

    def _score_lost_map(self, path: Path) -> None:
        """Keep the samples whose whole interval precedes the loss, so that none hides it."""
        (lost_at, views, _), scorer = read_lost_map(path), self._create_scorer()
        scorer.decode_updates(views, self._decode_view)
        scorer.sample_until(until_s := lost_at - SAMPLE_INTERVAL_S)
        self._earlier_samples = [sample for sample in scorer.samples if sample.t <= until_s]
        self._lost_map_paths.append(path)
        self._last_view, self.scorer = None, self._create_scorer()

    def _create_scorer(self) -> Scorer:
        scorer = Scorer(self.truth.world, self.truth)
        scorer.samples += self._earlier_samples
        return scorer

    def _decode_view(self, row: StoredView) -> MapUpdate:
        view = self._model.decode_view(row.data, row.quality)
        surface = self._model.extract_surface(self.truth.world.grid, row.tile, view)
        return MapUpdate(row.t, row.tile, surface, view.cells)
