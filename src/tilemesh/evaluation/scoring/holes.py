"""Tests whether slab holes are open in a map, with vertical probes through each opening."""

import math
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.scoring.lattice import Lattice, find_cube
from tilemesh.evaluation.scoring.thresholds import MIN_HOLE_SIZE_M, TOLERANCE_M
from tilemesh.evaluation.scoring.true_surface import TrueSurface
from tilemesh.graphics import triangles
from tilemesh.graphics.vectors import get_row
from tilemesh.kernels import compile_kernel
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import CELL_UNKNOWN, Vector
from tilemesh.world.building import SlabHole

_PROBE_LENGTH_M: Final = 0.7
"""Centred on the slab, and longer than its thickness plus the tolerance on both sides."""
_PROBE_SPACING_M: Final = 0.1
_MAX_PROBES_PER_SIDE: Final = 12


class HoleProbes:
    """Probes stay `TOLERANCE_M` clear of all true surface, so an accurate map blocks none."""

    def __init__(
        self,
        holes: Sequence[SlabHole],
        is_seen: NDArray[np.bool_],
        true_surface: TrueSurface,
        cells: Lattice,
    ) -> None:
        probes = {
            index: _create_probes(hole, true_surface)
            for index, hole in enumerate(holes)
            if is_seen[index]
            and np.subtract(hole.maximum_xy, hole.minimum_xy).min() >= MIN_HOLE_SIZE_M - 1e-6
        }
        probes = {index: bottoms for index, bottoms in probes.items() if len(bottoms)}
        self.hole_indices = np.array(list(probes), dtype=np.intp)
        """The holes that are scored, as indices into `holes`."""
        self.bottoms = np.concatenate([np.empty((0, 3)), *probes.values()])
        self._probe_counts = np.array([len(bottoms) for bottoms in probes.values()], dtype=np.intp)
        self._probe_holes = np.repeat(np.arange(len(probes)), self._probe_counts)
        self._probe_cells = np.array(
            [
                [find_cube(cells, (x, y, z + offset_m)) for offset_m in (0.0, _PROBE_LENGTH_M)]
                for x, y, z in self.bottoms.tolist()
            ],
            dtype=np.intp,
        ).reshape(-1, 2)

    def find_blocked_probes(self, surface: Surface) -> NDArray[np.intp]:
        """Return the indices of the probes that intersect `surface`."""
        return _find_blocked_probes(self.bottoms, *triangles.convert_mesh(surface))

    def count_open_holes(self, is_blocked: NDArray[np.bool_], states: NDArray[np.uint8]) -> int:
        """Count holes in which most probes are unblocked, and some cell is not unknown."""
        is_known = (states[self._probe_cells] != CELL_UNKNOWN) & (self._probe_cells >= 0)
        open_counts, known_counts = (
            np.bincount(self._probe_holes[mask], minlength=len(self._probe_counts))
            for mask in (~is_blocked, is_known.any(axis=1))
        )
        return int(np.count_nonzero((2 * open_counts > self._probe_counts) & (known_counts > 0)))


def _create_probes(hole: SlabHole, true_surface: TrueSurface) -> NDArray[np.float64]:
    axes = []
    for low, high in zip(hole.minimum_xy, hole.maximum_xy, strict=True):
        span_m = high - low - 2 * TOLERANCE_M
        count = min(_MAX_PROBES_PER_SIDE, math.ceil(span_m / _PROBE_SPACING_M) + 1)
        axes.append(low + TOLERANCE_M + (np.arange(count) + 0.5) * span_m / count)
    heights = hole.z + np.linspace(-0.5, 0.5, 15) * _PROBE_LENGTH_M
    points = np.stack(np.meshgrid(*axes, heights, indexing="ij"), axis=-1).reshape(-1, 3)
    distances_m = true_surface.measure_distances(points, TOLERANCE_M).reshape(-1, len(heights))
    return np.asarray(points[:: len(heights)][(distances_m > TOLERANCE_M).all(axis=1)])


@compile_kernel(inline=True)
def _overlaps_box(bottom: Vector, low: Vector, high: Vector, margin_m: float) -> bool:
    """Test the probe that starts at `bottom` against a box extended by `margin_m`."""
    return (
        low[0] - margin_m <= bottom[0] <= high[0] + margin_m
        and low[1] - margin_m <= bottom[1] <= high[1] + margin_m
        and low[2] - _PROBE_LENGTH_M - margin_m <= bottom[2] <= high[2] + margin_m
    )


@compile_kernel
def _find_blocked_probes(
    bottoms: NDArray[np.float64], vertices: NDArray[np.float32], faces: NDArray[np.int32]
) -> NDArray[np.intp]:
    low, high = triangles.compute_point_bounds(vertices)
    candidates = np.array(
        [
            probe
            for probe in range(len(bottoms))
            if _overlaps_box(get_row(bottoms, probe), low, high, 0.0)
        ]
    )
    is_blocked = np.zeros(len(candidates), dtype=np.bool_)
    probe_low, probe_high = triangles.compute_point_bounds(bottoms[candidates])
    for face in range(len(faces)):
        a, b, c = triangles.get_corners(vertices, faces, face)
        low, high = triangles.compute_bounds(a, b, c)
        if high[2] < probe_low[2] - triangles.CULLING_MARGIN_M:
            continue
        if low[2] > probe_high[2] + _PROBE_LENGTH_M + triangles.CULLING_MARGIN_M:
            continue
        for index in range(len(candidates)):
            bottom = get_row(bottoms, candidates[index])
            if _overlaps_box(bottom, low, high, triangles.CULLING_MARGIN_M):
                is_blocked[index] |= triangles.intersects_vertical_segment(
                    bottom, _PROBE_LENGTH_M, a, b, c
                )
    return candidates[is_blocked]
