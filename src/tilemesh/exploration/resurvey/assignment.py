"""Divides the viewpoints into one open path for each scout, so that the last ends earliest."""

from collections.abc import Sequence
from functools import cache
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import sparse
from scipy.sparse import csgraph

from tilemesh.exploration.arrays import Doubles
from tilemesh.exploration.resurvey.flight_grid import FlightGrid
from tilemesh.model.kernel import Floats, Integers

_VISIT_LENGTH: Final = 1.0
"""In cells, for the turn at a viewpoint."""
_NEIGHBOUR_COUNT: Final = 400
"""A tour takes its viewpoints from those that are nearest to its farthest one."""
_LENGTH_TOLERANCE: Final = 1.0
_FAR_WEIGHT: Final = 0.4


class ViewpointGraph:
    """Joins the viewpoints whose Voronoi regions touch, which takes a single search of the grid."""

    def __init__(self, grid: FlightGrid, viewpoints: Integers) -> None:
        self._tree = tree = grid.find_flights(viewpoints)
        cells, parts = np.flatnonzero(tree.sources >= 0), list[Integers]()
        for stride in grid.strides:
            others = tree.sources[cells + stride]
            firsts = cells[(others >= 0) & (others != tree.sources[cells])]
            parts += (
                np.column_stack([firsts, firsts + stride]),
                np.column_stack([firsts + stride, firsts]),
            )
        pairs = np.concatenate(parts)
        lengths = tree.lengths[pairs].sum(axis=1) + 1
        order = lengths.argsort(kind="stable")
        ends, indices = np.unique(tree.sources[pairs[order]], axis=0, return_index=True)
        self._borders = dict(zip(map(tuple, ends.tolist()), pairs[order[indices]], strict=True))
        shape = len(viewpoints), len(viewpoints)
        self._graph = sparse.csr_array((lengths[order[indices]], tuple(ends.T)), shape)
        self.measure_lengths = cache(self._measure_lengths)

    def _measure_lengths(self, source: int) -> Floats:
        return np.asarray(csgraph.dijkstra(self._graph, indices=source), np.float32)

    def trace_path(self, start: int, end: int) -> list[int]:
        """Return the cells from one viewpoint to another."""
        _, parents = csgraph.dijkstra(self._graph, indices=end, return_predecessors=True)
        cells: list[int] = []
        while (following := int(parents[start])) >= 0:
            near, far = self._borders[start, following].tolist()
            cells += self._tree.trace_path(near)[::-1] + self._tree.trace_path(far)
            start = following
        return cells


def assign_viewpoints(
    graph: ViewpointGraph, first_lengths: Doubles, delays: Sequence[float]
) -> tuple[list[list[int]], float]:
    """Return each scout's viewpoints in order, and the length by which all end.

    `first_lengths` are the flights from the entrance. `delays` ascend, and are lengths too.
    """
    low = float(first_lengths.max())
    high = low + delays[0] + _VISIT_LENGTH
    while (tours := _build_tours(graph, first_lengths, delays, high)) is None:
        low, high = high, 1.5 * high
    while high - low > _LENGTH_TOLERANCE:
        middle = (low + high) / 2
        if (shorter := _build_tours(graph, first_lengths, delays, middle)) is None:
            low = middle
        else:
            tours, high = shorter, middle
    return tours, high


def _build_tours(
    graph: ViewpointGraph, first_lengths: Doubles, delays: Sequence[float], limit: float
) -> list[list[int]] | None:
    """Each scout takes the farthest viewpoint that is left, and then the cheapest insertions."""
    is_left, tours = np.ones(len(first_lengths), bool), []
    for delay in delays:
        left, tour = np.flatnonzero(is_left), list[int]()
        if len(left):
            seed = int(left[first_lengths[left].argmax()])
            if (slack := limit - delay - first_lengths[seed] - _VISIT_LENGTH) < 0:
                return None
            count = max(_NEIGHBOUR_COUNT, 2 * len(first_lengths) // len(delays))
            near = left[graph.measure_lengths(seed)[left].argsort(kind="stable")[1:count]]
            tour = _extend_tour(graph, first_lengths, seed, near, slack)
        is_left[tour] = False
        tours.append(tour)
    return None if is_left.any() else tours


def _extend_tour(
    graph: ViewpointGraph, first_lengths: Doubles, seed: int, near: Integers, slack: float
) -> list[int]:
    """Far viewpoints are preferred, since later scouts pass the near ones anyway."""
    tour, is_taken = [seed], np.zeros(len(near), bool)
    penalties = _FAR_WEIGHT * (first_lengths[seed] - first_lengths[near])
    while not is_taken.all():
        rows: list[NDArray[np.floating]] = [first_lengths, *map(graph.measure_lengths, tour)]
        lengths = np.array([row[near] for row in rows])
        legs = [row[end] for row, end in zip(rows, tour, strict=False)]
        costs = lengths + _VISIT_LENGTH
        costs[:-1] += lengths[1:] - np.array(legs)[:, None]
        scores = np.where((costs <= slack) & ~is_taken, costs + penalties, np.inf)
        position, index = np.unravel_index(scores.argmin(), scores.shape)
        if scores[position, index] == np.inf:
            break
        tour.insert(position, int(near[index]))
        is_taken[index], slack = True, slack - costs[position, index]
    return tour
