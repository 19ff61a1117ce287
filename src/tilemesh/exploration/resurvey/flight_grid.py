"""Shortest flights through the free cells of a map. Cells are flat indices into a padded grid."""

import heapq
import itertools
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Floats, Integers
from tilemesh.protocol.geometry import CELL_FREE

_CLIMB_FACTOR: Final = 3.0
"""A level camera sees the way only on a slope."""
_WIDE_COST: Final = 2
_NARROW_COST: Final = 3
"""Of a cell beside one that is not free."""
_STEPS: Final = np.array([s for s in itertools.product((-1, 0, 1), repeat=3) if any(s)])


class FlightTree(NamedTuple):
    lengths: Floats
    """By cell, in cell widths of level flight; inf if it cannot be reached."""
    parents: NDArray[np.int32]
    """The next cell toward the source; -1 at a source."""
    sources: NDArray[np.int32]
    """The index of the nearest source; -1 if there is none."""

    def trace_path(self, cell: int) -> list[int]:
        """Return the cells from `cell` to its source."""
        cells = [cell]
        while (parent := int(self.parents[cells[-1]])) >= 0:
            cells.append(parent)
        return cells


class FlightGrid:
    def __init__(self, cells: Bytes) -> None:
        """`cells` is the map as [x, y, z]. It gets a rim of one unknown cell."""
        self.cells = np.pad(cells, 1)
        is_free = self.cells == CELL_FREE
        self.is_wide = ndimage.binary_erosion(is_free, np.ones((3, 3, 3)))
        self._costs = np.where(self.is_wide, _WIDE_COST, _NARROW_COST * is_free).astype(np.uint8)
        self.strides = np.array(self._costs.strides)

    def find_flights(self, sources: Integers, layer: range | None = None) -> FlightTree:
        """With a `layer`, the flights stay within those z indices of the map."""
        costs = self._costs
        if layer is not None:
            costs = costs * np.isin(np.arange(costs.shape[2]) - 1, layer)
        lengths = np.linalg.norm(_STEPS * (1, 1, _CLIMB_FACTOR), axis=1) / _WIDE_COST
        offsets = _STEPS * self.strides
        return FlightTree(*_search_cells(costs.ravel(), offsets, lengths, sources))

    def locate_cells(self, cells: Integers | list[int]) -> Integers:
        """Return the (n, 3) indices in the map without its rim."""
        return np.column_stack(np.unravel_index(cells, self.cells.shape)) - 1


@compile_kernel
def _search_cells(
    costs: Bytes, offsets: Integers, step_lengths: NDArray[np.float64], starts: Integers
) -> tuple[Floats, NDArray[np.int32], NDArray[np.int32]]:
    """Dijkstra's algorithm. A diagonal step needs the cells along each of its axes to be free."""
    lengths = np.full(len(costs), np.inf, np.float32)
    parents, sources = np.full(len(costs), -1, np.int32), np.full(len(costs), -1, np.int32)
    queue = [(0.0, cell) for cell in starts]
    heapq.heapify(queue)
    for index, cell in enumerate(starts):
        lengths[cell], sources[cell] = 0, index
    while queue:
        length, cell = heapq.heappop(queue)
        for step in range(len(offsets) if length <= lengths[cell] else 0):
            x, y, z = offsets[step, 0], offsets[step, 1], offsets[step, 2]
            other = cell + x + y + z
            if costs[other] and costs[cell + x] and costs[cell + y] and costs[cell + z]:
                total = np.float32(length + step_lengths[step] * costs[other])
                if total < lengths[other]:
                    lengths[other], parents[other], sources[other] = total, cell, sources[cell]
                    heapq.heappush(queue, (np.float64(total), other))
    return lengths, parents, sources
