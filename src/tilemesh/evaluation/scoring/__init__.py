"""Scores a map against the true building."""

from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import MapUpdate, Scorer

__all__ = ["GroundTruth", "MapUpdate", "Scorer"]
