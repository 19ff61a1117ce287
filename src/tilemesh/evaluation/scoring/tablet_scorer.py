"""Scores the views in the tablet's database, during a run or after it."""

import sqlite3
from contextlib import suppress

from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import MapUpdate, Scorer
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import read_tablet_views


class TabletScorer:
    """The scores after any sequence of calls equal those of one pass over the final database."""

    def __init__(self, truth: GroundTruth, directory: RunDirectory) -> None:
        self._truth = truth
        self._directory = directory
        self._model = SceneModel(truth.world.scenario.merge.rule)
        self._last_view: StoredView | None = None
        self.scorer = Scorer(truth.world, truth)

    def follow_run(self) -> None:
        """Score new views, and sample the times for which the tablet has committed all views."""
        # A fault can remove or replace the file at any moment; the next call reads it again.
        with suppress(sqlite3.DatabaseError):
            self.scorer.sample_until(self.read_views() - 1e-6)

    def read_views(self) -> float:
        """Score new views, and return the time up to which the database is complete."""
        last = self._last_view
        views, complete_s = read_tablet_views(self._directory, last.sequence - 1 if last else 0)
        if last and views[:1] != [last]:  # The disk was wiped or rolled back.
            self._last_view, self.scorer = None, Scorer(self._truth.world, self._truth)
            return self.read_views()
        self.scorer.decode_updates(views[1:] if last else views, self._decode_view)
        self._last_view = views[-1] if views else None
        return complete_s

    def _decode_view(self, row: StoredView) -> MapUpdate:
        view = self._model.decode_view(row.data, row.quality)
        surface = self._model.extract_surface(self._truth.world.grid, row.tile, view)
        return MapUpdate(row.t, row.tile, surface, view.cells)
