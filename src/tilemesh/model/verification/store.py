"""A scout's pages of columns, and the verdicts that wait for a write."""

import math
from collections.abc import Iterator
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.field.observation_times import convert_to_tick
from tilemesh.model.kernel import Bytes, ChargeOperations, Integers, Records, ignore_operations
from tilemesh.model.verification import codec, frame_evidence, needs
from tilemesh.model.verification.columns import BAND_M, COLUMN_DTYPE, MIN_SWEEPS, Window, judge_page
from tilemesh.model.verification.depth_noise import NoiseEstimator
from tilemesh.model.verification.layer import (
    LAYER_BIAS_CELLS,
    PIXELS_PER_CELL,
    SHAPE,
    TILE_PIXELS,
    Verdicts,
    combine_verdicts,
)
from tilemesh.model.verification.thin_support import count_thin_support
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid
from tilemesh.protocol.hardware import SensorFrame

MAX_DISTANCE_M: Final = 4.75
_MAX_RAY_SPACING_M: Final = 0.15
"""A coarser sensor verifies only within the distance at which its rays are this dense."""
_MAX_PAGE_COUNT: Final = 32
_MAX_SKIPPED_PAGE_COUNT: Final = 12
_TARGET_PIXELS: Final = 4
_MAX_TARGET_COUNT: Final = 96
_TARGET_HEIGHTS_M: Final = (0.5, 2.6)
_TARGET_FRAME_COUNT: Final = 8
_MIN_PAGE_RETURN_COUNT: Final = 10
_MAX_PAGE_AGE_S: Final = 200.0
"""Then a page starts anew, so that its verdicts can overrule those of that time."""
_MIN_EVICTION_AGE_S: Final = 1.0
_RETENTION_S: Final = 40.0
_BAND_REACH: Final = 3
"""Bands below the camera's that a window covers."""
_MIN_MOVE_M: Final = 0.1
_MAX_TURN_COSINE: Final = math.cos(math.radians(4))
_SKIP_SIZE: Final = 3
_LEVEL_TOLERANCE_M: Final = 0.08
"""Columns this near to their page's median height share its layer, which shortens their code."""
_JUDGE_OPERATIONS: Final = 400 * TILE_PIXELS**2
_ENTRY_BYTES: Final = 150
_FIXED_BYTES: Final = 3000
"""The `NoiseEstimator` takes 1,000 of them."""

_PAGE_DTYPE: Final = np.dtype([("key", np.int64, 3), ("started_at", float), ("seen_at", float)])


class VerificationStore:
    def __init__(self, grid: TileGrid, charge: ChargeOperations = ignore_operations) -> None:
        self._grid, self._charge = grid, charge
        self.pixel_m = grid.cell_m / PIXELS_PER_CELL
        self.columns = np.empty((0, TILE_PIXELS, TILE_PIXELS), COLUMN_DTYPE)
        self.pages = np.empty(0, _PAGE_DTYPE)
        self._closed_verdicts: dict[int, bytes] = {}
        """By tile, the coded verdicts of pages that are gone."""
        self._closed_bytes = 0
        self.targets = needs.create_targets(np.empty((0, 3)))
        self._last_pose = np.full(3, np.inf), np.zeros(3)
        self._noise = NoiseEstimator()
        self.sweep_distance_m = 0.0
        """Horizontal, for the latest frame's sensor."""
        self.focal_length = 0.0
        self._skipped_pixels: dict[tuple[int, ...], Bytes] = {}
        """By the key of a page that may not be open, the packed mask of its verified pixels."""

    @property
    def nbytes(self) -> int:
        entry_count = len(self._closed_verdicts) + 2 * len(self._skipped_pixels)
        array_bytes = self.columns.nbytes + self.pages.nbytes + self.targets.nbytes
        return _FIXED_BYTES + array_bytes + self._closed_bytes + _ENTRY_BYTES * entry_count

    def clear(self) -> None:
        self.columns, self.pages = self.columns[:0].copy(), self.pages[:0].copy()
        self._closed_verdicts, self._closed_bytes = {}, 0

    def add_frame(self, now: float, frame: SensorFrame) -> set[int]:
        """Return the tiles whose verdicts may have changed."""
        if (now > self.pages["started_at"] + _MAX_PAGE_AGE_S).any():
            self._close_pages(np.flatnonzero(now > self.pages["started_at"] + _MAX_PAGE_AGE_S / 2))
        fx, fy, cx, cy = map(float, frame.intrinsics)
        x, y, z = (frame.position - self._grid.origin).tolist()
        max_distance_m = min(MAX_DISTANCE_M, 0.8 * frame.range_m, _MAX_RAY_SPACING_M * min(fx, fy))
        self.sweep_distance_m, self.focal_length = max_distance_m - self.pixel_m, min(fx, fy)
        if len(self.targets):
            self._age_targets(frame)
        depth = np.ascontiguousarray(frame.depth)
        self._noise.add_frame(depth, MAX_DISTANCE_M)
        camera = frame_evidence.Camera(
            (x, y, z),
            frame.rotation.astype(np.float32, order="C"),
            (fx, fy, cx, cy),
            max_distance_m,
            self.pixel_m,
            self._noise.scale,
            self._noise.min_scale,
            *self._record_pose(frame),
        )
        factor = 1 + camera.noise_scale * frame_evidence.AGREEMENT_SHARE
        kinds = count_thin_support(depth, fx, factor)
        tile_m, band = self._grid.tile_size_m[0], math.floor(z / BAND_M + 0.5)
        reach_m = max_distance_m + 2 * self.pixel_m
        low = np.array([(x - reach_m) // tile_m, (y - reach_m) // tile_m, band - _BAND_REACH], int)
        high = np.array([(x + reach_m) // tile_m, (y + reach_m) // tile_m, band], int)
        window = self.create_window(low, high)
        return_counts = np.zeros(window.pages.shape, np.uint8)
        frame_evidence.classify_returns(camera, depth, kinds, window, return_counts, factor)
        is_missing = (return_counts >= _MIN_PAGE_RETURN_COUNT) & (window.pages < 0)
        if is_missing.any():
            for key in np.argwhere(is_missing) + low:
                self._open_page(now, key)
            window = self.create_window(low, high)
        keys = np.ascontiguousarray(self.pages["key"])
        counts = frame_evidence.add_returns(camera, depth, kinds, window, keys)
        self.pages["seen_at"][counts > 0] = now
        column_count = np.count_nonzero(window.pages >= 0) * TILE_PIXELS**2
        self._charge(
            frame_evidence.PIXEL_OPERATIONS * depth.size
            + frame_evidence.COLUMN_OPERATIONS * int(column_count)
        )
        return {tile for key in keys[counts > 0].tolist() for tile in self._list_tiles(*key)}

    def create_window(self, low: Integers, high: Integers) -> Window:
        """Return the pages whose keys are from `low` to `high`."""
        keys, pages = self.pages["key"], np.full(high - low + 1, -1)
        indices = np.flatnonzero(((keys >= low) & (keys <= high)).all(axis=1))
        pages[*(keys[indices] - low).T] = indices
        x, y, band = low.tolist()
        return Window(self.columns, pages, (x, y, band))

    def list_needs(self) -> Records:
        self._charge(needs.NEED_OPERATIONS * len(self.pages))
        x, y, z = map(float, self._grid.origin)
        keys = np.ascontiguousarray(self.pages["key"])
        return np.append(
            needs.list_needs(self.columns, keys, (x, y, z), self.pixel_m), self.targets
        )

    def add_targets(self, tile: int, is_open: NDArray[np.bool_]) -> None:
        """Let the scout look for the mapped floor that `is_open`, a mask of `SHAPE`.

        A ramp or a landing above the camera starts no column until the scout has climbed over it.
        """
        count, grid = TILE_PIXELS // _TARGET_PIXELS, self._grid
        counts = is_open.reshape(count, _TARGET_PIXELS, count, _TARGET_PIXELS, -1).sum(axis=(1, 3))
        sizes_m = *[_TARGET_PIXELS * self.pixel_m] * 2, grid.cell_m
        positions = (np.argwhere(counts > _TARGET_PIXELS) + 0.5) * sizes_m + grid.get_tile_origin(
            tile
        )
        self.targets = np.append(self.targets, needs.create_targets(positions))[-_MAX_TARGET_COUNT:]

    def _age_targets(self, frame: SensorFrame) -> None:
        """A target that the camera could have seen has its columns by now, or is hidden."""
        offsets_m = frame.position - self.targets["position"]
        is_near = np.hypot(offsets_m[:, 0], offsets_m[:, 1]) < self.sweep_distance_m
        is_near &= (offsets_m[:, 2] > _TARGET_HEIGHTS_M[0]) & (
            offsets_m[:, 2] < _TARGET_HEIGHTS_M[1]
        )
        self.targets["weight"] -= is_near * needs.TARGET_WEIGHT / _TARGET_FRAME_COUNT
        self.targets = self.targets[self.targets["weight"] > 0]

    def get_verdicts(self, tile: int) -> Verdicts | None:
        data = self._closed_verdicts.get(tile)
        verdicts = codec.decode_verdicts(data) if data else None
        self._charge(2 * codec.CODING_OPERATIONS * bool(data))
        for page, key in enumerate(self.pages["key"].tolist()):
            if tile in self._list_tiles(*key):
                for other_tile, other in self._judge_page(page):
                    if other_tile == tile:
                        verdicts = combine_verdicts(verdicts, other) if verdicts else other
        return verdicts

    def skip_verified_pixels(self, tile: int, is_verified: NDArray[np.bool_]) -> None:
        """Remove the needs of the pixels that the map has verified. `is_verified` is of `SHAPE`."""
        x, y, z = self._grid.get_tile_index(tile)
        heights_m = (z * SHAPE[2] + np.arange(SHAPE[2]) + 0.5) * self._grid.cell_m
        bands = np.floor(heights_m / BAND_M + 0.5).astype(int)
        for band in set(bands[is_verified.any(axis=(0, 1))].tolist()):
            # The rim of verified floor is the margin of the pixels beyond it.
            is_skipped = ndimage.minimum_filter(
                is_verified[..., bands == band].any(axis=2), _SKIP_SIZE
            )
            self._skipped_pixels[x, y, band] = np.packbits(is_skipped)
            for page in np.flatnonzero((self.pages["key"] == (x, y, band)).all(axis=1)):
                self.columns["attempt_count"][page, is_skipped] = needs.MAX_ATTEMPT_COUNT
        while len(self._skipped_pixels) > _MAX_SKIPPED_PAGE_COUNT:
            del self._skipped_pixels[next(iter(self._skipped_pixels))]

    def discard_closed_verdicts(self, tile: int) -> None:
        self._closed_bytes -= len(self._closed_verdicts.pop(tile, b""))

    def add_closed_verdicts(self, tile: int, verdicts: Verdicts) -> None:
        if data := self._closed_verdicts.get(tile):
            verdicts = combine_verdicts(codec.decode_verdicts(data), verdicts)
        self.discard_closed_verdicts(tile)
        data = self._closed_verdicts[tile] = codec.encode_verdicts(verdicts)
        self._closed_bytes += len(data)
        self._charge(3 * codec.CODING_OPERATIONS)

    def release_page(self, min_page_count: int = 0) -> bool:
        """Close the least useful page; return False if too few are open."""
        has_page = len(self.pages) > min_page_count
        if has_page:
            self._close_pages(self._rank_pages().argsort()[:1])
        return has_page

    def _rank_pages(self) -> NDArray[np.float64]:
        """Return when each page was last seen, plus a bonus for the sweeps that it holds."""
        sweeps = self.columns["sweeps"][..., 0].clip(0).mean(axis=(1, 2))
        self._charge(4 * self.columns.size)
        return np.asarray(self.pages["seen_at"] + _RETENTION_S * sweeps / MIN_SWEEPS)

    def _record_pose(self, frame: SensorFrame) -> tuple[bool, bool]:
        """Return whether the camera has moved or turned by more than its noise, and climbed."""
        position, direction = self._last_pose
        is_climbing = bool(abs(position[2] - frame.position[2]) > _MIN_MOVE_M)
        is_moved = math.dist(position, frame.position) > _MIN_MOVE_M
        is_moved |= bool(direction @ frame.rotation[:, 2] < _MAX_TURN_COSINE)
        if is_moved:
            self._last_pose = frame.position.copy(), frame.rotation[:, 2].copy()
        return is_moved, is_climbing

    def _list_tiles(self, x: int, y: int, band: int) -> list[int]:
        """A column can move slightly out of its band."""
        grid = self._grid
        low, high = (
            min(max(int((band + offset) * BAND_M // grid.tile_size_m[2]), 0), grid.shape[2] - 1)
            for offset in (-0.75, 0.75)
        )
        return [grid.get_tile_id(x, y, z) for z in range(low, high + 1)]

    def _open_page(self, now: float, key: Integers) -> None:
        if not ((key[:2] >= 0) & (key[:2] < self._grid.shape[:2])).all():
            return
        if len(self.pages) == _MAX_PAGE_COUNT:
            if self._rank_pages().min() > now - _MIN_EVICTION_AGE_S:
                return
            self.release_page()
        # Resizing in place needs no second copy of all pages.
        self.columns.resize((len(self.pages) + 1, TILE_PIXELS, TILE_PIXELS), refcheck=False)
        self.columns["z"][-1] = np.nan
        if (skipped := self._skipped_pixels.pop(tuple(key.tolist()), None)) is not None:
            is_skipped = np.unpackbits(skipped).reshape(TILE_PIXELS, TILE_PIXELS)
            self.columns["attempt_count"][-1] = is_skipped * needs.MAX_ATTEMPT_COUNT
        self.pages = np.append(self.pages, np.array((key, now, now), _PAGE_DTYPE))

    def _close_pages(self, pages: Integers) -> None:
        """Also keep the verdicts of their neighbours, whose borders depend on them."""
        keys = self.pages["key"]
        is_adjacent = (np.abs(keys[:, None] - keys[pages]) <= (1, 1, 0)).all(axis=2).any(axis=1)
        is_judged = is_adjacent & (self.columns["sweeps"][..., 0] >= MIN_SWEEPS).any(axis=(1, 2))
        is_judged[pages] = True
        for page in np.flatnonzero(is_judged).tolist():
            for tile, verdicts in self._judge_page(page):
                self.add_closed_verdicts(tile, verdicts)
        for page in sorted(pages.tolist(), reverse=True):
            self.columns[page], self.pages[page] = self.columns[-1], self.pages[-1]
            self.pages = self.pages[:-1].copy()
            self.columns.resize((len(self.pages), TILE_PIXELS, TILE_PIXELS), refcheck=False)

    def _judge_page(self, page: int) -> Iterator[tuple[int, Verdicts]]:
        grid, (key, started_at, seen_at) = self._grid, self.pages[page]
        x, y, _ = key.tolist()
        self._charge(_JUDGE_OPERATIONS)
        values = judge_page(self.create_window(key - 1, key + 1), page, x, y)
        i, j = values.nonzero()
        if not len(i):
            return
        heights_m = self.columns["z"][page, i, j]
        median_m = np.sort(heights_m)[len(i) // 2]
        heights_m[np.abs(heights_m - median_m) < _LEVEL_TOLERANCE_M] = median_m
        layers = np.floor(heights_m / grid.cell_m - LAYER_BIAS_CELLS).astype(int)
        tile_zs, layers = np.divmod(layers.clip(0, grid.shape[2] * TILE_CELLS[2] - 1), SHAPE[2])
        for z in set(tile_zs.tolist()):
            tile_values = np.zeros(SHAPE, np.uint8)
            tile_values[i, j, layers] = values[i, j] * (tile_zs == z)
            ticks = map(convert_to_tick, (started_at, seen_at))
            yield grid.get_tile_id(x, y, z), Verdicts(tile_values, *ticks)
