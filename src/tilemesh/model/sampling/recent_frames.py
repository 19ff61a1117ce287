"""A scout's latest depth images. It reads a view after it has seen the tile, so they vote late."""

import math
from collections import deque
from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.field.cell_sets import (
    CellMask,
)
from tilemesh.model.field.layout import SITE_COUNT
from tilemesh.model.kernel import Bytes, ChargeOperations, Floats, Records
from tilemesh.model.sampling import mapped_tile, ray_votes
from tilemesh.model.sampling.changed_cells import MIN_MISS_SCORE, spread_contradictions
from tilemesh.model.sampling.pixels import Pixels
from tilemesh.model.sampling.ray_votes import RETRACTION_SCORE
from tilemesh.protocol.geometry import TileGrid, Vector

MAX_FRAME_COUNT: Final = 32

_OBJECT_BYTES: Final = 900
_MAX_REPLAY_COUNT: Final = MAX_FRAME_COUNT
"""The frames of all passes over one view."""
_MIN_TRANSLATION_CELLS: Final = 0.4
_MIN_ROTATION: Final = 0.1
"""A camera has moved once its position, or an element of its rotation, has changed this much."""

Camera = tuple[Vector, Floats, tuple[float, float, float, float]]
"""The position in cells, the rotation and the intrinsics."""


class _Frame(NamedTuple):
    pixels: Pixels
    camera: Floats
    tiles: tuple[int, ...]
    """Those that its rays reach."""
    tick: int


class RecentFrames:
    def __init__(
        self,
        grid: TileGrid,
        charge_operations: ChargeOperations,
        handle_eviction: Callable[[Pixels, Floats, tuple[int, ...], int], None],
    ) -> None:
        """`handle_eviction` gets the pixels, camera, tiles and tick of each dropped frame."""
        self._handle_eviction = handle_eviction
        self._grid = grid
        self._charge_operations = charge_operations
        self._frames: deque[_Frame] = deque()
        self._moved_camera: Floats | None = None
        self.nbytes = 0

    def add_frame(
        self, pixels: Pixels, camera: Camera, range_m: float, tiles: tuple[int, ...], tick: int
    ) -> None:
        if len(self._frames) == MAX_FRAME_COUNT:
            self.evict_frame()
        position, rotation, (fx, fy, cx, cy) = camera
        rows = [*rotation.tolist(), position, (fx, fy, range_m / self._grid.cell_m), (cx, cy, 0)]
        current, previous = np.array(rows, np.float32), self._moved_camera
        if (
            previous is None
            or math.dist(current[3], previous[3]) >= _MIN_TRANSLATION_CELLS
            or np.abs(current[:3] - previous[:3]).max() >= _MIN_ROTATION
        ):
            current[5, 2], self._moved_camera = 1, current
        self._frames.append(_Frame(pixels, current, tiles, tick))
        self.nbytes += pixels.nbytes + _OBJECT_BYTES

    def evict_frame(self) -> bool:
        """Drop the oldest frame; return False if there is none."""
        if not self._frames:
            return False
        frame = self._frames.popleft()
        self.nbytes -= frame.pixels.nbytes + _OBJECT_BYTES
        self._handle_eviction(*frame)
        return True

    def add_latest_votes(
        self, tile: int, patches: Records, cell_flags: Bytes, thin_mask: CellMask
    ) -> int:
        """Add the votes of the latest frame, and return the highest score that it raises."""
        return self._add_votes(self._frames[-1], tile, patches, cell_flags, thin_mask)

    def replay_votes(
        self, tile: int, patches: Records, previous: Records, cell_flags: Bytes, thin_mask: CellMask
    ) -> int:
        """Score `patches` by all frames, and by their scores in `previous`, which may be them.

        Return the tick of the latest frame that contradicts one, or 0.
        """
        tick, previous = 0, mapped_tile.append_patches(mapped_tile.NO_PATCHES, previous)
        frames = [frame for frame in self._frames if tile in frame.tiles]
        # A flat frame votes only in changed cells, so it votes again once later ones flag more.
        for _ in range(_MAX_REPLAY_COUNT // max(1, len(frames))):
            patches["miss_score"] = patches["drop_score"] = 0
            previous_flags = cell_flags.tobytes()
            for frame in frames:
                if self._add_votes(frame, tile, patches, cell_flags, thin_mask) >= RETRACTION_SCORE:
                    tick = max(tick, frame.tick)
            if cell_flags.tobytes() == previous_flags:
                break
        mapped_tile.inherit_scores(patches, previous)
        self._charge_operations(2 * SITE_COUNT + 16 * (len(patches) + len(previous)))
        return tick

    def _add_votes(
        self, frame: _Frame, tile: int, patches: Records, cell_flags: Bytes, thin_mask: CellMask
    ) -> int:
        if len(patches) == 0:
            return 0
        is_mapped = patches.dtype == mapped_tile.PATCH_DTYPE
        max_score, operation_count = ray_votes.vote_on_patches(
            patches,
            cell_flags,
            thin_mask,
            is_mapped,
            frame.pixels,
            frame.camera,
            *self._grid.get_tile_index(tile),
        )
        self._charge_operations(operation_count)
        if is_mapped and max_score >= MIN_MISS_SCORE:
            spread_count, operation_count = spread_contradictions(patches, cell_flags, thin_mask)
            self._charge_operations(operation_count)
            max_score = max(max_score, RETRACTION_SCORE * (spread_count > 0))
        return max_score
