"""Short open tours through all points of a distance matrix."""

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.world.arrays import FloatArray, IndexArray


def find_tour(distances: FloatArray) -> IndexArray:
    """Return a visiting order that starts at point 0 and ends anywhere.

    `distances` is symmetric and finite. The order is a local optimum of 2-opt and Or-opt.
    """
    # A last point at distance 0 from all others leaves the end of the tour free.
    padded = np.pad(distances, (0, 1))
    tour = np.append(_build_nearest_neighbour_tour(distances), len(distances))
    while _reverse_sections(padded, tour) | _move_sections(padded, tour):
        pass
    return tour[:-1]


def _build_nearest_neighbour_tour(distances: FloatArray) -> IndexArray:
    tour = [0]
    penalties = np.zeros(len(distances))
    for _ in range(len(distances) - 1):
        penalties[tour[-1]] = np.inf
        tour.append(int((distances[tour[-1]] + penalties).argmin()))
    return np.array(tour)


@compile_kernel
def _reverse_range(tour: IndexArray, first: int, last: int) -> None:
    for offset in range((last - first + 1) // 2):
        tour[first + offset], tour[last - offset] = tour[last - offset], tour[first + offset]


@compile_kernel
def _reverse_sections(distances: FloatArray, tour: IndexArray) -> bool:
    """Make one pass of 2-opt, and return whether it shortened `tour`."""
    improved = False
    for first in range(1, len(tour) - 2):
        for last in range(first + 1, len(tour) - 1):
            a, b, c, d = tour[first - 1], tour[first], tour[last], tour[last + 1]
            if distances[a, c] + distances[b, d] < distances[a, b] + distances[c, d] - 1e-6:
                _reverse_range(tour, first, last)
                improved = True
    return improved


@compile_kernel
def _move_sections(distances: FloatArray, tour: IndexArray) -> bool:
    """Make one pass of Or-opt on sections of up to 3 points, which it reinserts reversed."""
    improved = False
    for first in range(1, len(tour) - 1):
        for last in range(first, min(first + 3, len(tour) - 1)):
            a, b, c, d = tour[first - 1], tour[first], tour[last], tour[last + 1]
            saving = distances[a, b] + distances[c, d] - distances[a, d] - 1e-6
            for gap in range(len(tour) - 1):
                left, right = tour[gap], tour[gap + 1]
                detour = distances[c, left] + distances[b, right] - distances[left, right]
                if detour >= saving or first - 1 <= gap <= last:
                    continue
                if gap > last:
                    _reverse_range(tour, last + 1, gap)
                    _reverse_range(tour, first, gap)
                else:
                    _reverse_range(tour, gap + 1, first - 1)
                    _reverse_range(tour, gap + 1, last)
                improved = True
                break
    return improved
