"""When each square of a tile's floor was last observed.

The time of a storey in `tile_blocks` holds for most of its surface only, and the rest may be floor
that has fallen. So every time comes with the floor for which it does not hold. A *square* is the
footprint of one cell: square `8 * x + y` of a storey has the cells of column (x, y) that face up.
"""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.field.cell_sets import CellSet, convert_to_mask, create_cell_set
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.verification.layer import LAYER_BIAS_CELLS
from tilemesh.nodes.tile_blocks import MAX_STOREY_COUNT, UNKNOWN_TIME, Times
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid
from tilemesh.protocol.hardware import SensorFrame

NO_FLOOR: Final = 2**32 - 1
"""The time of a cell or a square without floor."""
_BAND_COUNT: Final = 3
"""The rows are unprojected in this many parts, each of which fits in the working memory."""
_RAY_COUNT: Final = 64 * 48
FRAME_OPERATIONS: Final = 60 * _RAY_COUNT
_MAX_DEPTH_RATIO: Final = 1.05
"""Between a return and the next in its row. An outlier has a random depth."""
_POSE_ERROR_M: Final = 0.05
_ERROR_PER_M: Final = 0.035
"""A return this near to the side of a cell may be from the adjacent one, such as a hole's rim."""
_HEIGHT_ERROR_CELLS: Final = 0.2
_SQUARE_COUNT: Final = TILE_CELLS[0] * TILE_CELLS[1]
_WORD_BITS: Final = 32
STOREY_NUMBER_COUNT: Final = 7
"""Of `encode_times`: the storey's time, and two sets of squares, each with a time and two words."""


class StoreyTimes(NamedTuple):
    observed_at: int
    """It holds for all floor but `older_sets`. See `tile_blocks` for two special values."""
    older_sets: tuple[tuple[int, int], ...] = ()
    """Up to two times, the earlier first, each with the bit set of squares for which it holds."""


def split_square_times(observed_at: int, square_times: Times) -> StoreyTimes:
    """Group the squares that are older than `observed_at` so that their times lose least."""
    is_older = square_times.clip(min=UNKNOWN_TIME) < observed_at
    times = np.sort(square_times[is_older].clip(min=UNKNOWN_TIME))
    if not len(times):
        return StoreyTimes(observed_at)
    later_at = int(times[((times - times[0]) * np.arange(len(times), 0, -1)).argmax()])
    is_later = is_older & (square_times.clip(min=UNKNOWN_TIME) >= later_at)
    groups = (int(times[0]), is_older & ~is_later), (later_at, is_later)
    sets = tuple((t, create_cell_set(np.flatnonzero(mask))) for t, mask in groups if mask.any())
    return StoreyTimes(observed_at, sets)


def compute_square_times(storey: StoreyTimes) -> Times:
    times = np.full(_SQUARE_COUNT, storey.observed_at, np.uint32)
    for t, squares in storey.older_sets:
        times[convert_to_mask(squares)[:_SQUARE_COUNT]] = t
    return times


def list_numbers(storey: StoreyTimes) -> list[int]:
    """Return `STOREY_NUMBER_COUNT` numbers of 32 bits."""
    numbers = [n for t, squares in storey.older_sets for n in (t, *divmod(squares, 2**_WORD_BITS))]
    return [storey.observed_at, *numbers, *[0] * (STOREY_NUMBER_COUNT - 1 - len(numbers))]


def encode_times(storeys: Sequence[StoreyTimes]) -> tuple[int, ...]:
    """Return `ViewMetadata.observed_at`: one number a storey, unless any has older floor."""
    if not any(storey.older_sets for storey in storeys):
        return tuple(storey.observed_at for storey in storeys)
    return tuple(number for storey in storeys for number in list_numbers(storey))


def decode_times(numbers: Sequence[int]) -> list[StoreyTimes]:
    if len(numbers) <= MAX_STOREY_COUNT:
        return list(map(StoreyTimes, numbers))
    storeys = []
    for first in range(0, len(numbers) - STOREY_NUMBER_COUNT + 1, STOREY_NUMBER_COUNT):
        rows = numbers[first + 1 : first + 4], numbers[first + 4 : first + 7]
        sets = tuple((t, high << _WORD_BITS | low) for t, high, low in rows if high or low)
        storeys.append(StoreyTimes(numbers[first], sets))
    return storeys[:MAX_STOREY_COUNT]


def unproject_returns(
    frame: SensorFrame, depth: NDArray[np.float32], step: int
) -> NDArray[np.float64]:
    """Return the (n, 3) points of `depth`, which has every `step`-th row and column of `frame`."""
    fx, fy, cx, cy = frame.intrinsics
    rows, columns = np.nonzero((depth > 0) & np.isfinite(depth))
    rays = np.stack([(step * columns - cx) / fx, (step * rows - cy) / fy, np.ones(len(rows))])
    return np.asarray((frame.rotation @ (rays * depth[rows, columns])).T + frame.position)


def find_floor_cells(grid: TileGrid, frame: SensorFrame) -> dict[int, CellSet]:
    """Return, by tile, the cells whose middle has a return from above."""
    step = math.ceil(math.sqrt(frame.depth.size / _RAY_COUNT))
    depth = frame.depth[::step, ::step]
    other = np.roll(depth, 1, axis=1)
    is_confirmed = np.maximum(depth, other) < _MAX_DEPTH_RATIO * np.minimum(depth, other)
    bands = np.arange(len(depth))[:, None] * _BAND_COUNT // len(depth)
    cell_sets: dict[int, CellSet] = {}
    for band in range(_BAND_COUNT):
        band_depth = np.where(is_confirmed & (bands == band), depth, np.float32(0))
        for key in _list_floor_keys(grid, frame, unproject_returns(frame, band_depth, step)):
            tile, cell = divmod(key, CELL_COUNT)
            cell_sets[tile] = cell_sets.get(tile, 0) | 1 << cell
    return cell_sets


def _list_floor_keys(grid: TileGrid, frame: SensorFrame, points: NDArray[np.float64]) -> list[int]:
    """A key is `CELL_COUNT` times the tile, plus the cell."""
    points = points[points[:, 2] < frame.position[2] - grid.cell_m]
    errors_m = _POSE_ERROR_M + _ERROR_PER_M * np.linalg.norm(points - frame.position, axis=1)
    cells = (points - grid.origin) / grid.cell_m
    cells = cells[np.abs(cells[:, :2] % 1 - 0.5).max(axis=1) < 0.5 - errors_m / grid.cell_m]
    offsets = [(0, 0, sign * _HEIGHT_ERROR_CELLS - LAYER_BIAS_CELLS) for sign in (-1, 1)]
    cells = np.floor(cells[:, None] + offsets).astype(np.int64).reshape(-1, 3)
    cells = cells[((cells >= 0) & (cells < np.multiply(grid.shape, TILE_CELLS))).all(axis=1)]
    indices, cells = np.divmod(cells, TILE_CELLS)
    keys = CELL_COUNT * np.ravel_multi_index(tuple(indices.T), grid.shape, order="F")
    return list(np.unique(keys + np.ravel_multi_index(tuple(cells.T), TILE_CELLS)).tolist())
