"""Scores the map's colours at the reference points and at the targets' cell centres."""

from collections.abc import Collection, Iterable
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.point_set import Matches, match_points
from tilemesh.evaluation.scoring.scores import ColorScore, compute_psnr
from tilemesh.evaluation.scoring.thresholds import MIN_READ_CELL_COUNT, TOLERANCE_M
from tilemesh.kernels import compile_kernel
from tilemesh.model.surface.extraction import Surface

_LUMA_THOUSANDTHS: Final = np.array([299, 587, 114])
_MID_GREY: Final = 128


class PointValues(NamedTuple):
    """A value for each point that is near one surface."""

    indices: NDArray[np.int32]
    distances_m: NDArray[np.float32]
    values: NDArray[np.float32]


class TileColors(NamedTuple):
    reference: PointValues
    """The mean squared error of the three channels."""
    targets: PointValues
    """1 where the luma is on the right side of mid-grey, and otherwise 0."""


def compare_tile_colors(truth: GroundTruth, surface: Surface) -> TileColors:
    def sample_colors(matches: Matches) -> NDArray[np.float32]:
        return surface.sample_colors(matches.faces, matches.closest_points).astype(np.float32)

    points = truth.reference.match_surface(surface, TOLERANCE_M)
    errors = np.square(sample_colors(points) - truth.reference.colors[points.indices]).mean(axis=1)
    cells = match_points(truth.target_points, surface, TOLERANCE_M)
    is_right = np.zeros(len(cells.indices), np.float32)
    if len(cells.indices):
        lumas = (sample_colors(cells) - _MID_GREY) @ _LUMA_THOUSANDTHS
        is_right[:] = np.where(truth.target_bits[cells.indices], lumas > 0, lumas < 0)
    return TileColors(
        PointValues(points.indices, points.distances_m, errors),
        PointValues(cells.indices, cells.distances_m, is_right),
    )


def score_colors(truth: GroundTruth, tiles: Collection[TileColors]) -> ColorScore:
    distances_m, errors = select_closest(len(truth.reference), (tile.reference for tile in tiles))
    _, is_right = select_closest(len(truth.target_bits), (tile.targets for tile in tiles))
    read_share = None
    if truth.targets:
        right_counts = is_right.reshape(len(truth.targets), -1).sum(axis=1)
        read_share = float(np.mean(right_counts >= MIN_READ_CELL_COUNT))
    is_mapped = np.isfinite(distances_m)
    # A point without surface scores as one without colour, so omitting surface gains nothing.
    errors[~is_mapped] = np.square(truth.reference.colors[~is_mapped] - np.float32(_MID_GREY)).mean(
        1
    )
    psnr_db = compute_psnr(errors) if is_mapped.any() else None
    return ColorScore(psnr_db, truth.flat_color_psnr_db, read_share)


def select_closest(point_count: int, parts: Iterable[PointValues]) -> NDArray[np.float32]:
    """Return (2, point_count): the distance and value of the closest surface, or inf and 0."""
    closest = np.zeros((point_count, 2), np.float32)
    closest[:, 0] = np.inf
    for part in parts:
        _keep_closer(*part, closest)
    return closest.T


@compile_kernel
def _keep_closer(
    indices: NDArray[np.int32],
    distances_m: NDArray[np.float32],
    values: NDArray[np.float32],
    closest: NDArray[np.float32],
) -> None:
    for row, index in enumerate(indices):
        if (distances_m[row], values[row]) < (closest[index, 0], closest[index, 1]):
            closest[index, 0], closest[index, 1] = distances_m[row], values[row]
