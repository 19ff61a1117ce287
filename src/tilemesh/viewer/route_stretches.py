"""The parts of a route that share a warning."""

import itertools
import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector


@dataclass(frozen=True)
class Stretch:
    """The points of a route from `first_index` to `last_index`."""

    first_index: int
    last_index: int
    length_m: float


def measure_length(points: list[Vector]) -> float:
    return sum(itertools.starmap(math.dist, itertools.pairwise(points)))


def list_stretches(points: list[Vector], is_marked: NDArray[np.bool_]) -> list[Stretch]:
    """Return the runs of marked points, each with the moves that enter and leave it."""
    is_move_marked = is_marked[:-1] | is_marked[1:] if len(points) > 1 else is_marked
    bounds = np.flatnonzero(np.diff(is_move_marked, prepend=False, append=False))
    return [
        Stretch(first, last, round(measure_length(points[first : last + 1]), 2))
        for first, last in bounds.clip(max=len(points) - 1).reshape(-1, 2).tolist()
    ]
