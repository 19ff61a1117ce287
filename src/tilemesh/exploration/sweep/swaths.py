"""Which quadrants of the sectors scouts have passed. Advisory, and merged by a bitwise or."""

import math
from functools import cached_property
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Flags
from tilemesh.exploration.blocks import CROSSED, OCCUPIED, count_bits, get_box_mask, get_slot
from tilemesh.exploration.sectors import QUADRANTS, SectorGrid, split_sector
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, Integers
from tilemesh.protocol.geometry import Vector

MARK_OPERATIONS: Final = 15_000
_OWN: Final = 16
"""Shifts the quadrants that this drone has swept itself."""
_WINDOW_SIDE: Final = 8
"""In sectors."""
_MIN_KNOWN_SHARE: Final = 0.6
"""Of the voxels around the view height. With less, the quadrant may be behind a wall."""
_HALF_HEIGHT: Final = 2


class Swaths:
    def __init__(self, grid: SectorGrid) -> None:
        self._grid = grid
        self.nbytes = 0

    @cached_property
    def quadrants(self) -> Bytes:
        """By sector, bit x + 2 y. Replicas never use it, so it is allocated on demand."""
        self.nbytes = self._grid.sector_count
        return np.zeros(self._grid.sector_count, np.uint8)

    def mark_around(self, window: Integers, point: Vector, radius: float) -> None:
        """Mark the quadrants within `radius` of `point` that the voxel map `window` shows."""
        _mark_quadrants(self._grid, self.quadrants, window, point, radius)

    def skip_sector(self, sector: int) -> None:
        """Count a sector as swept, since the scout cannot get a view of it."""
        self.quadrants[sector] |= QUADRANTS * (1 + _OWN)

    def hide_foreign_swaths(self, flags: Flags) -> Flags:
        """Return `flags` with the octants seen that only other scouts have swept."""
        foreign = self.quadrants & ~(self.quadrants // _OWN) & QUADRANTS
        hidden = flags.copy()
        hidden[: len(foreign)] |= foreign * (1 + _OWN)
        return hidden

    def encode_window(self, center: int) -> bytes:
        quadrants = self._get_window(center).ravel() & QUADRANTS
        quadrants = np.pad(quadrants, (0, len(quadrants) % 2))
        return (quadrants[::2] | quadrants[1::2] << 4).tobytes()

    def merge_window(self, center: int, data: bytes) -> None:
        """Ignore `data` unless it has the size of the window around the sector `center`."""
        window, pairs = self._get_window(center), np.frombuffer(data, np.uint8)
        if len(pairs) == math.ceil(window.size / 2):
            quadrants = np.column_stack([pairs & QUADRANTS, pairs >> 4]).ravel()
            window |= quadrants[: window.size].reshape(window.shape)

    def _get_window(self, center: int) -> Bytes:
        width, depth, _ = self._grid.shape
        column, row, layer = split_sector(self._grid.shape, center)
        x = max(min(column - _WINDOW_SIDE // 2, width - _WINDOW_SIDE), 0)
        y = max(min(row - _WINDOW_SIDE // 2, depth - _WINDOW_SIDE), 0)
        rows = self.quadrants.reshape(-1, depth, width)[layer, y : y + _WINDOW_SIDE]
        return np.asarray(rows[:, x : x + _WINDOW_SIDE])


@compile_kernel
def _mark_quadrants(
    grid: SectorGrid, quadrants: Bytes, window: Integers, point: Vector, radius: float
) -> None:
    (width, depth, _), half = grid.shape, grid.side // 2
    layer = grid.layers_by_z[min(max(int(point[2]), 0), grid.extent[2] - 1)]
    height, reach = grid.view_heights[layer], int(radius / half) + 1
    x, y = int(point[0]) // half, int(point[1]) // half
    for i in range(max(x - reach, 0), min(x + reach + 1, 2 * width)):
        for j in range(max(y - reach, 0), min(y + reach + 1, 2 * depth)):
            if math.hypot((i + 0.5) * half - point[0], (j + 0.5) * half - point[1]) > radius:
                continue
            start = i * half, j * half, height - _HALF_HEIGHT
            stop = start[0] + half, start[1] + half, height + _HALF_HEIGHT
            known_count = 0
            for u in range(start[0] >> 2, stop[0] + 3 >> 2):
                for v in range(start[1] >> 2, stop[1] + 3 >> 2):
                    for w in range(start[2] >> 2, stop[2] + 3 >> 2):
                        masks = window[get_slot(u, v, w)]
                        box = get_box_mask(u, v, w, start, stop)
                        known_count += count_bits((masks[CROSSED] | masks[OCCUPIED]) & box)
            if known_count >= _MIN_KNOWN_SHARE * half * half * 2 * _HALF_HEIGHT:
                sector = (i >> 1) + width * ((j >> 1) + depth * layer)
                quadrants[sector] |= 1 + _OWN << (i & 1 | (j & 1) << 1)
