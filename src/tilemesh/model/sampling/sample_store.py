"""A scout's buffer of samples, its latest frames, and its LRU cache of what is already mapped.

Every observed sample is counted exactly once: as redundant, as buffered, or in what
`take_samples` or `shed_samples` returns. An eviction costs repeated evidence, never surface.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.field.cell_sets import (
    CellMask,
    CellSet,
    convert_to_mask,
    create_cell_set,
)
from tilemesh.model.field.layout import (
    CELL_COUNT,
    CELL_UNITS,
    FIRST_LEVEL_KEY,
    FREE_CELL_AREA_M2,
    MAX_WEIGHT,
    PATCH_AREA_M2,
    PATCH_COUNT,
    SITE_COUNT,
)
from tilemesh.model.field.observation_times import UNTIMED, convert_to_tick
from tilemesh.model.field.tile_state import TICK_DTYPE
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import (
    Bytes,
    ChargeOperations,
    Floats,
    Integers,
    Records,
    Shorts,
    ignore_operations,
)
from tilemesh.model.sampling import (
    coverage,
    frame_sampling,
    gap_patches,
    mapped_tile,
    moved_surface,
    thin_returns,
    tile_borders,
    tile_samples,
)
from tilemesh.model.sampling.crossing_log import CrossingLog
from tilemesh.model.sampling.mapped_tile import (
    ALL_SIDES,
    IS_CHANGED,
    IS_KNOWN,
    MOVED_OUT,
    MappedTile,
)
from tilemesh.model.sampling.packed_samples import PackedSamples, pack_samples, unpack_samples
from tilemesh.model.sampling.pixels import Pixels
from tilemesh.model.sampling.ray_votes import DOUBT_SCORE, MAX_SCORE, RETRACTION_SCORE
from tilemesh.model.sampling.recent_frames import RecentFrames
from tilemesh.model.sampling.tile_cache import MappedTileCache
from tilemesh.model.sampling.tile_samples import FRAME_WEIGHT_LIMIT, RECORD_OPERATIONS, TileSamples
from tilemesh.model.verification.layer import find_verified_cells
from tilemesh.protocol.geometry import CELL_UNKNOWN, TILE_CELLS, TileGrid, Vector
from tilemesh.protocol.hardware import SensorFrame

__all__ = ["FrameCounts", "SampleStore", "TileSamples"]

_TABLE_BYTES: Final = 10_000
"""The dictionaries keep their capacity when tiles leave them."""
_MIN_CACHE_BYTES: Final = 80_000
_RETRACTION_FACTOR: Final = 2
"""The novelty of a contradicted patch, relative to a new one."""
_PHANTOM_FACTOR: Final = 10
"""Added after many misses, in a hole or in a changed tile, so that one patch is worth a write."""
_MIN_CHANGED_PATCH_COUNT: Final = 9
"""So many moved patches count as phantoms, and so many doubted ones are reported."""
_COVERAGE_OPERATIONS: Final = 2 * SITE_COUNT
_SURFACE_TILE_COUNT: Final = 4
"""About the tiles in which a frame has samples and no free space."""
_CHANGE_LIFETIME_TICKS: Final = 60
_NO_SAMPLES: Final = TileSamples()
_MAX_IMAGE_PIXELS: Final = 64 * 48
_UNMAPPED: Final = MappedTile()
_NO_FLAGS: Final = _UNMAPPED.cell_flags

SampleObserver = Callable[[int, Records, Vector, float], None]
"""Gets a tile, its samples, the camera in cells from the tile's origin, and the focal length."""


class FrameCounts(NamedTuple):
    observed: int
    """Depth pixels with a return inside the grid."""
    redundant: int
    tiles: Sequence[int]
    """The tiles whose buffers gained surface or free space, or whose map is contradicted."""
    visible_tiles: Sequence[int]


def _find_doubted_cells(patches: Records) -> CellSet:
    """Return the cells of the mapped `patches` with `DOUBT_SCORE`, if those are no mere edge."""
    keys = patches["key"][patches["drop_score"] == DOUBT_SCORE]
    return (
        create_cell_set(keys // PATCH_COUNT % CELL_COUNT)
        if len(keys) >= _MIN_CHANGED_PATCH_COUNT
        else 0
    )


class SampleStore:
    """Coalesces frames by tile. With `keep_redundant`, no sample is filtered."""

    def __init__(
        self,
        grid: TileGrid,
        keep_redundant: bool = False,
        charge_operations: ChargeOperations = ignore_operations,
    ) -> None:
        self._grid = grid
        self._keep_redundant = keep_redundant
        self._charge_operations = charge_operations
        self._buffers: dict[int, TileSamples] = {}
        """The least recently used first."""
        self._packed_buffers: dict[int, PackedSamples] = {}
        self._cache = MappedTileCache(charge_operations)
        self._crossings = CrossingLog(grid, charge_operations)
        self._recent_frames = RecentFrames(grid, charge_operations, self._log_crossings)
        self._buffer_bytes = _TABLE_BYTES
        self._tick = UNTIMED
        self.pose_error_m = 0.0
        """A bound on the error that consecutive frames share, such as drift."""
        self.sample_count = 0

    def __contains__(self, tile: int) -> bool:
        return tile in self._buffers or tile in self._packed_buffers

    @property
    def nbytes(self) -> int:
        ray_bytes = self._recent_frames.nbytes + self._crossings.nbytes
        return self._buffer_bytes + self._cache.nbytes + ray_bytes

    def list_tiles(self) -> list[int]:
        return [*self._buffers, *self._packed_buffers]

    def get_tile_nbytes(self, tile: int) -> int:
        buffer = self._buffers.get(tile) or self._packed_buffers.get(tile)
        return buffer.nbytes if buffer else 0

    def add_frame(
        self,
        frame: SensorFrame,
        observer: SampleObserver | None = None,
        time_s: float | None = None,
    ) -> FrameCounts:
        """Buffer a frame. A large one is split into interleaved images to bound the memory."""
        self._tick = convert_to_tick(time_s)
        grid, (fx, fy, cx, cy) = self._grid, frame.intrinsics
        x, y, z = ((frame.position - grid.origin) / grid.cell_m).tolist()
        rotation = np.array(frame.rotation, np.float32, order="C")
        step = math.ceil(math.sqrt(frame.depth.size / _MAX_IMAGE_PIXELS))
        changed_tiles: dict[int, None] = {}
        observed_count, count_before = 0, self.sample_count
        limits = float(frame.range_m), float(grid.cell_m), grid.shape
        for row, column in itertools.product(range(step), repeat=2):
            depth = np.array(frame.depth[row::step, column::step], np.float32, order="C")
            color = np.array(frame.color[row::step, column::step], order="C")
            intrinsics = fx / step, fy / step, (cx - column) / step, (cy - row) / step
            camera, pixels = ((x, y, z), rotation, intrinsics), np.zeros(depth.shape, np.uint16)
            samples, tiles, bounds = frame_sampling.extract_samples(
                depth, color, *camera, *limits, pixels
            )
            observed_count += len(samples)
            samples["tick"] = self._tick
            self._charge_operations(
                depth.size * frame_sampling.PIXEL_OPERATIONS + len(samples) * RECORD_OPERATIONS
            )
            self._add_thin_returns(thin_returns.find_thin_returns(pixels, *camera, *limits))
            self._charge_operations(depth.size * thin_returns.PIXEL_OPERATIONS)
            if row == column == 0:
                thin_returns.restore_isolated_returns(
                    pixels, np.array(frame.depth[::step, ::step], np.float32, order="C"), limits[0]
                )
                crossed_tiles = self._add_free_space(
                    *frame_sampling.trace_free_space(depth, *camera, *limits), changed_tiles
                )
                visible_tiles = tuple(dict.fromkeys(crossed_tiles + tiles.tolist()))
                self._recent_frames.add_frame(
                    pixels, camera, frame.range_m, visible_tiles, self._tick
                )
                self._vote_on_map(visible_tiles, changed_tiles)
            groups = dict(zip(tiles.tolist(), np.split(samples, bounds[1:-1]), strict=False))
            for tile in groups:
                if observer is not None:
                    (i, j, k), (size_x, size_y, size_z) = grid.get_tile_index(tile), TILE_CELLS
                    offset = x - i * size_x, y - j * size_y, z - k * size_z
                    observer(tile, groups[tile], offset, float(fx))
            changed_tiles |= {
                tile: None
                for tile, group in self._transfer_border_samples(groups)
                if self._add_samples(tile, group)
            }
            del samples, groups
        for tile in visible_tiles:
            if tile in self:
                self._recent_frames.add_latest_votes(
                    tile, self._open_buffer(tile).patches, _NO_FLAGS, self._build_thin_mask(tile)
                )
                self._mark_border_duplicates(tile)
                changed_tiles[tile] = None
        redundant_count = observed_count - (self.sample_count - count_before)
        return FrameCounts(observed_count, redundant_count, list(changed_tiles), visible_tiles)

    def get_novelty(self, tile: int) -> float:
        """Return the buffered area, in nominal m2, that adds to the known map or contradicts it."""
        if tile not in self:
            return 0.0
        buffer = self._open_buffer(tile)
        entry = self._cache.open_tile(tile) if tile in self._cache else _UNMAPPED
        mapped, is_contradicted = self._build_coverage(entry)
        classes = self._classify_patches(buffer.patches, mapped)
        patch_count = float(coverage.NOVELTY_SHARES.take(classes).sum())
        if contradicted_count := np.count_nonzero(is_contradicted):
            is_phantom = entry.patches["miss_score"] == MAX_SCORE
            is_phantom |= entry.patches["drop_score"] >= RETRACTION_SCORE
            phantom_count = np.count_nonzero(is_phantom & is_contradicted)
            if entry.cell_flags.max() >= IS_CHANGED:
                phantom_count = contradicted_count
            patch_count += int(
                _RETRACTION_FACTOR * contradicted_count + _PHANTOM_FACTOR * phantom_count
            )
        replacement_count = int(np.count_nonzero(self._match_replacements(entry, buffer) >= 0))
        patch_count += _RETRACTION_FACTOR * replacement_count
        if replacement_count >= _MIN_CHANGED_PATCH_COUNT:
            patch_count += _PHANTOM_FACTOR * replacement_count
        patch_count += (
            _RETRACTION_FACTOR * PATCH_COUNT * _find_doubted_cells(entry.patches).bit_count()
        )
        if buffer.thin_cells:
            thin_mask = convert_to_mask(buffer.thin_cells)
            cells = create_cell_set(thin_returns.list_thin_patch_cells(entry.patches, thin_mask))
            patch_count += (cells & ~entry.thin_cells).bit_count()
        free_count = int(np.count_nonzero(buffer.free_cells))
        return PATCH_AREA_M2 * patch_count + FREE_CELL_AREA_M2 * free_count

    def estimate_surface(self, tile: int) -> Shorts:
        """Return the coverage array of `tile` as it will be once its buffer is merged."""
        mapped, _ = self._build_coverage(self._cache.open_tile(tile))
        if tile in self:
            patches = self._open_buffer(tile).patches
            patches = patches.compress(
                self._classify_patches(patches, mapped) <= coverage.SUPPORTED
            )
            mapped.reshape(-1)[patches["key"]] = patches["distance"]
        return mapped

    def find_open_cells(self, tile: int, layer: int) -> NDArray[np.bool_]:
        """Return the [x, y] cells of `layer` in squares of four that are buffered as only free."""
        buffer = self._open_buffer(tile) if tile in self else _NO_SAMPLES
        is_free = buffer.free_cells > 0
        is_free[buffer.patches["key"] // PATCH_COUNT % CELL_COUNT] = False
        self._charge_operations(4 * len(buffer.patches) + 8 * CELL_COUNT)
        cells = is_free.reshape(TILE_CELLS)[:, :, layer]
        return np.asarray(ndimage.binary_opening(cells, np.ones((2, 2))))

    def is_contradicted(self, tile: int) -> bool:
        """Return whether surface that is mapped in `tile` has been seen through, or has moved."""
        patches = self._cache.get_open_patches(tile)
        is_changed = (patches["miss_score"] >= RETRACTION_SCORE) | (patches["weight"] >= MOVED_OUT)
        return bool(is_changed.any() or _find_doubted_cells(patches))

    def contradicts_view(self, tile: int, view: TileView) -> bool:
        """Return whether the evidence on `tile` could remove surface, given its outdated `view`.

        Frames can retract surface of `view`. Free cells that it lacks can erase newer surface.
        """
        buffer = self._open_buffer(tile) if tile in self else _NO_SAMPLES
        if buffer.free_cells[view.codes.cells == CELL_UNKNOWN].any():
            return True
        patches = mapped_tile.list_view_patches(view.codes.to_dense(), int(view.quality))
        thin_mask = convert_to_mask(view.thin_cells)
        self._recent_frames.replay_votes(tile, patches, patches, _NO_FLAGS.copy(), thin_mask)
        self._crossings.contradict_patches(tile, patches, mapped_tile.NO_PATCHES, buffer.patches)
        self._add_residuals(tile, patches, buffer.patches, MAX_WEIGHT, thin_mask)
        is_moved = patches["weight"] >= MOVED_OUT
        return bool((self._build_coverage(MappedTile(patches))[1] | is_moved).any())

    def record_view(self, tile: int, view: TileView) -> int:
        """Replace what is known to be mapped, and return the count of samples that this drops.

        `view` must include every delta that was fitted on samples taken from this store.
        """
        entry = self._cache.open_tile(tile)
        patches = mapped_tile.list_view_patches(view.codes.to_dense(), int(view.quality))
        entry.thin_cells = view.thin_cells
        thin_mask = self._build_thin_mask(tile)
        tick = self._recent_frames.replay_votes(
            tile, patches, entry.patches, entry.cell_flags, thin_mask
        )
        entry.retraction_tick = max(entry.retraction_tick, tick)
        buffer, flags = self._open_buffer(tile), entry.cell_flags
        self._crossings.contradict_patches(tile, patches, entry.patches, buffer.patches)
        if (is_doubted := patches["drop_score"] == DOUBT_SCORE).any():
            is_verified = convert_to_mask(find_verified_cells(view.verification))
            is_doubted &= ~is_verified[patches["key"] // PATCH_COUNT % CELL_COUNT]
            patches["drop_score"][is_doubted] = 0  # Unverified floor has nothing to lose.
        mapped_tile.inherit_residuals(patches, entry.patches)
        is_counted = np.isin(buffer.patches["key"], patches["key"][patches["weight"] > 0])
        self._add_residuals(tile, patches, buffer.patches[~is_counted], MAX_WEIGHT, thin_mask)
        self._cache.replace_patches(entry, patches)
        mapped, is_contradicted = self._build_coverage(entry)
        is_known = view.codes.cells != CELL_UNKNOWN
        # A cell that has become unknown again is free only if new rays cross it.
        flags[~is_known & (flags % IS_CHANGED >= ALL_SIDES) & (buffer.free_cells == 0)] &= (
            IS_CHANGED
        )
        flags[is_known] |= IS_KNOWN
        flags[buffer.free_cells > 0] |= ALL_SIDES  # The entry may have been evicted since.
        buffer.free_cells[is_known] = 0
        buffer.thin_cells &= ~view.thin_cells
        self._charge_operations(12 * SITE_COUNT + 20 * len(patches))
        self._recent_frames.replay_votes(tile, buffer.patches, buffer.patches, _NO_FLAGS, thin_mask)
        dropped_count = 0
        if not self._keep_redundant:
            classes = self._classify_patches(buffer.patches, mapped)
            is_replacement = self._match_replacements(entry, buffer) >= 0
            kept = buffer.select_patches((classes != coverage.MAPPED) | is_replacement)
            dropped_count = buffer.sample_count - kept.sample_count
            self._replace_patches(buffer, kept.patches, -dropped_count)
        if not (is_contradicted.any() or (buffer.patches["drop_score"] >= RETRACTION_SCORE).any()):
            self._crossings.take_entry(tile)
            if buffer.is_empty and not _find_doubted_cells(patches):
                self._close_buffer(tile)
        return dropped_count

    def take_samples(self, tile: int) -> TileSamples:
        """Remove and return the evidence on `tile`, which from now on counts as merged."""
        samples, entry = self._close_buffer(tile), self._cache.open_tile(tile)
        if ((indices := self._match_replacements(entry, samples)) >= 0).any():
            added = moved_surface.create_replacements(entry.patches, samples.patches, indices)
            samples.patches = np.concatenate([samples.patches, added])
        mapped, is_contradicted = self._build_coverage(entry)
        classes = self._classify_patches(samples.patches, mapped)
        indices = self._match_replacements(entry, samples)
        moved_surface.set_distances(entry.patches, samples.patches, indices)
        samples.replacement_keys = samples.patches["key"][indices >= 0]
        is_retracted = is_contradicted.copy()
        is_retracted[indices[indices >= 0]] = True
        samples.retracted_patches = entry.patches[is_retracted]
        cells = samples.retracted_patches["key"] // PATCH_COUNT % CELL_COUNT
        is_free = entry.cell_flags[cells] & ALL_SIDES == ALL_SIDES
        ticks = np.full(len(cells), entry.retraction_tick, TICK_DTYPE)
        crossing_ticks = self._crossings.find_cell_ticks(tile, samples.retracted_patches)
        if (is_late := crossing_ticks[cells] > 0).any():
            ticks[is_late] = crossing_ticks[cells[is_late]]
            samples.retraction_ticks = ticks
        samples.retraction_tick = int(ticks.max(initial=entry.retraction_tick))
        is_missed = is_contradicted[is_retracted]
        samples.free_cells[cells[is_missed]] = (is_free * ticks)[is_missed]
        samples.doubted_cells, samples.latest_tick = _find_doubted_cells(entry.patches), self._tick
        entry.thin_cells |= samples.thin_cells
        added_patches = samples.patches[(classes <= coverage.SUPPORTED) | (indices >= 0)]
        patches = mapped_tile.append_patches(entry.patches[~is_retracted], added_patches)
        self._cache.replace_patches(entry, patches)
        samples.open_patches = self._find_open_patches(tile, patches, samples.patches)
        samples.crossings = self._crossings.take_entry(tile)
        return samples

    def restore_samples(self, tile: int, samples: TileSamples) -> None:
        """Undo `take_samples`, coalescing `samples` with what was buffered since."""
        if samples.is_empty and not _find_doubted_cells(self._cache.get_open_patches(tile)):
            return
        self._crossings.restore_entry(tile, samples.crossings)
        entry = self._cache.open_tile(tile)
        patches = entry.patches[~np.isin(entry.patches["key"], samples.patches["key"])]
        self._cache.replace_patches(entry, np.concatenate([patches, samples.retracted_patches]))
        buffer = self._open_buffer(tile)
        entry.retraction_tick = max(entry.retraction_tick, samples.retraction_tick)
        entry.thin_cells &= ~samples.thin_cells
        buffer.thin_cells |= samples.thin_cells
        np.maximum(buffer.free_cells, samples.free_cells, out=buffer.free_cells)
        patches = tile_samples.coalesce_samples(buffer.patches, samples.patches, MAX_WEIGHT)
        self._replace_patches(buffer, patches, samples.sample_count)
        self._charge_operations(len(patches) * RECORD_OPERATIONS + 8 * SITE_COUNT)

    def clear_frames_and_views(self) -> None:
        """Drop the held frames, and the mapped tiles on which they have voted."""
        self._cache = MappedTileCache(self._charge_operations)
        self._recent_frames = RecentFrames(self._grid, self._charge_operations, self._log_crossings)

    def evict_cache_entry(self) -> bool:
        """Evict a mapped tile, or at `_MIN_CACHE_BYTES` a frame; return False if none is left.

        Half of that minimum goes too if the memory leaves next to no room for samples.
        """
        if self._cache.nbytes <= _MIN_CACHE_BYTES:
            if self._recent_frames.evict_frame():
                return True
            if self._cache.nbytes <= max(_MIN_CACHE_BYTES / 2, 4 * self._buffer_bytes):
                return False
        self._cache.release_memory()
        return True

    def evict_mapped_tile(self) -> bool:
        """Evict a mapped tile; return False if the cache is at `_MIN_CACHE_BYTES`."""
        return self._cache.nbytes > _MIN_CACHE_BYTES and self.evict_cache_entry()

    def pack_buffer(self, open_count: int = 0) -> bool:
        """Pack the least recently used buffer; return False if at most `open_count` are open."""
        if len(self._buffers) <= open_count:
            return False
        buffer = self._buffers.pop(tile := next(iter(self._buffers)))
        packed = self._packed_buffers[tile] = pack_samples(buffer, self._charge_operations)
        self._buffer_bytes += packed.nbytes - buffer.nbytes
        return True

    def shed_samples(self, tile: int) -> int:
        """Drop the buffer of `tile` and return its sample count. Later frames can refill it."""
        samples = self._close_buffer(tile)
        self._crossings.take_entry(tile)
        if tile in self._cache:
            self._cache.open_tile(tile).cell_flags[samples.free_cells != 0] = 0
        return samples.sample_count

    def _find_open_patches(self, tile: int, surface: Records, buffered: Records) -> Records:
        """Vote on floor in the gaps of `surface` near the `buffered` drops, as on a view."""
        drops = buffered.compress(buffered["drop_score"] >= RETRACTION_SCORE)
        if len(drops) == 0:
            return mapped_tile.NO_PATCHES
        patches, previous = gap_patches.fill_gaps(surface, drops), mapped_tile.NO_PATCHES
        self._charge_operations(gap_patches.FILL_OPERATIONS)
        self._recent_frames.replay_votes(
            tile, patches, previous, _NO_FLAGS.copy(), convert_to_mask(0)
        )
        self._crossings.contradict_patches(tile, patches, previous, buffered)
        is_contradicted = self._build_coverage(MappedTile(patches))[1]
        return patches.compress(is_contradicted & ~np.isin(patches["key"], surface["key"]))

    def _log_crossings(
        self, pixels: Pixels, camera: Floats, tiles: Sequence[int], tick: int
    ) -> None:
        """Keep an expired frame's evidence on those of `tiles` that await a write."""
        tiles = [tile for tile in tiles if tile in self]
        self._crossings.add_frame(pixels, camera, tiles, tick)

    def _add_free_space(
        self, sides: Bytes, tiles: Integers, step_count: int, changed_tiles: dict[int, None]
    ) -> list[int]:
        """Buffer the cells that have become free, and return `tiles` as a list."""
        found = np.empty(CELL_COUNT, np.uint8)
        crossed_tiles: list[int] = tiles.tolist()
        self._cache.visible_count = len(crossed_tiles) + _SURFACE_TILE_COUNT
        for index, tile in enumerate(crossed_tiles):
            flags = self._cache.open_tile(tile).cell_flags
            if mapped_tile.accumulate_sides(flags, sides[index], found):
                self._open_buffer(tile).free_cells[found.view(np.bool_)] = self._tick
                changed_tiles[tile] = None
        self._charge_operations(
            step_count * frame_sampling.STEP_OPERATIONS + len(tiles) * 8 * CELL_COUNT
        )
        return crossed_tiles

    def _add_thin_returns(self, indices: Integers) -> None:
        """Buffer the new thin cells among `indices`, which `find_thin_returns` has returned."""
        for index in np.unique(indices).tolist():
            tile, cell = divmod(index, CELL_COUNT)
            if not self._cache.open_tile(tile).thin_cells >> cell & 1:
                self._open_buffer(tile).thin_cells |= 1 << cell

    def _build_thin_mask(self, tile: int) -> CellMask:
        buffer = self._buffers.get(tile) or self._packed_buffers.get(tile) or _NO_SAMPLES
        return convert_to_mask(self._cache.open_tile(tile).thin_cells | buffer.thin_cells)

    def _add_samples(self, tile: int, samples: Records) -> bool:
        """Buffer the samples that the map does not make redundant; return False if none."""
        entry = self._cache.open_tile(tile)
        self._add_residuals(
            tile, entry.patches, samples, FRAME_WEIGHT_LIMIT, self._build_thin_mask(tile)
        )
        if not self._keep_redundant:
            mapped, _ = self._build_coverage(entry)
            mapped.reshape(-1)[entry.patches["key"][entry.patches["weight"] >= MOVED_OUT]] = (
                mapped_tile.ABSENT
            )
            samples = samples[: coverage.remove_mapped_samples(samples, mapped)]
        if len(samples) == 0:
            return False
        buffer = self._open_buffer(tile)
        patches = tile_samples.coalesce_samples(buffer.patches, samples, FRAME_WEIGHT_LIMIT)
        self._replace_patches(buffer, patches, len(samples))
        self._charge_operations(len(samples) * RECORD_OPERATIONS + 2 * SITE_COUNT)
        return True

    def _add_residuals(
        self, tile: int, patches: Records, samples: Records, weight_limit: int, thin_mask: CellMask
    ) -> None:
        if not (len(patches) and len(samples)):
            return
        pose_error = int(self.pose_error_m / self._grid.cell_m * CELL_UNITS)
        add_residuals = moved_surface.add_residuals
        operation_count = add_residuals(
            patches, samples, weight_limit, pose_error, thin_mask, patches
        )
        if patches["weight"].max() >= MOVED_OUT:  # Decide again which side of a step has moved.
            (x, y, z), (width, depth, _) = self._grid.get_tile_index(tile), self._grid.shape
            others = [
                self._cache.get_open_patches(self._grid.get_tile_id(i, j, z))
                for i, j in itertools.product(range(x - 1, x + 2), range(y - 1, y + 2))
                if (i, j) != (x, y) and 0 <= i < width and 0 <= j < depth
            ]
            plane = np.concatenate([patches, *(p[p["key"] >= FIRST_LEVEL_KEY] for p in others)])
            operation_count += add_residuals(patches, samples, 0, pose_error, thin_mask, plane)
            operation_count += moved_surface.RECORD_OPERATIONS * len(plane)
        self._charge_operations(operation_count)

    def _match_replacements(self, entry: MappedTile, buffer: TileSamples) -> Integers:
        if not (entry.patches["weight"] >= MOVED_OUT).any():
            return np.full(len(buffer.patches), -1)
        record_operations = moved_surface.RECORD_OPERATIONS * len(buffer.patches)
        self._charge_operations(moved_surface.SETUP_OPERATIONS + record_operations)
        return moved_surface.match_replacements(entry.patches, buffer.patches)

    def _vote_on_map(self, tiles: Iterable[int], changed_tiles: dict[int, None]) -> None:
        for tile in tiles:
            entry = self._cache.open_tile(tile)
            if self._tick > entry.retraction_tick + _CHANGE_LIFETIME_TICKS:
                entry.cell_flags %= IS_CHANGED
            max_score = self._recent_frames.add_latest_votes(
                tile, entry.patches, entry.cell_flags, self._build_thin_mask(tile)
            )
            if max_score >= RETRACTION_SCORE:
                entry.retraction_tick = self._tick
            if max_score >= RETRACTION_SCORE or (max_score and _find_doubted_cells(entry.patches)):
                self._open_buffer(tile)
                changed_tiles[tile] = None

    def _list_neighbors(self, tile: int, patches: Records) -> Iterator[tuple[int, int]]:
        """Yield each side of `tile` that some of `patches` lie against, with the tile beyond it."""
        sides, index = tile_borders.find_sides(patches), self._grid.get_tile_index(tile)
        self._charge_operations(len(patches) * tile_borders.PATCH_OPERATIONS)
        for side in range(sides.bit_length()):
            (axis, is_upper), other = divmod(side, 2), list(index)
            other[axis] += 2 * is_upper - 1
            if sides >> side & 1 and 0 <= other[axis] < self._grid.shape[axis]:
                yield side, self._grid.get_tile_id(*other)

    def _transfer_border_samples(self, groups: dict[int, Records]) -> Iterator[tuple[int, Records]]:
        """Yield a frame's `groups`, with each sample in the adjacent tile that has it mapped."""
        parts: dict[int, list[Records]] = {tile: [] for tile in groups}
        for tile, samples in groups.items():
            remaining = samples
            for side, neighbor in self._list_neighbors(tile, samples):
                if len(mapped := self._cache.get_open_patches(neighbor)):
                    record_count = len(mapped) + len(remaining)
                    self._charge_operations(record_count * tile_borders.PATCH_OPERATIONS)
                    if count := tile_borders.transfer_samples(remaining, mapped, side):
                        parts.setdefault(neighbor, []).append(remaining[:count])
                        remaining = remaining[count:]
            parts[tile].append(remaining)
        for tile, arrays in parts.items():
            yield tile, np.concatenate(arrays) if len(arrays) > 1 else arrays[0]

    def _mark_border_duplicates(self, tile: int) -> None:
        patches = self._buffers[tile].patches
        for side, neighbor in self._list_neighbors(tile, patches):
            mapped = self._cache.get_open_patches(neighbor)
            buffered = self._buffers.get(neighbor, _NO_SAMPLES).patches
            if other_count := len(mapped) + len(buffered):
                tile_borders.mark_duplicates(patches, mapped, buffered, side)
                self._charge_operations(
                    (len(patches) + other_count) * tile_borders.PATCH_OPERATIONS
                )

    def _build_coverage(self, entry: MappedTile) -> tuple[Shorts, NDArray[np.bool_]]:
        self._charge_operations(_COVERAGE_OPERATIONS + 14 * len(entry.patches))
        return coverage.build_coverage(entry.patches)

    def _classify_patches(self, patches: Records, mapped: Shorts) -> Bytes:
        self._charge_operations(
            len(patches) * coverage.CLASSIFY_OPERATIONS + coverage.CLASSIFY_SETUP_OPERATIONS
        )
        return coverage.classify_patches(patches, mapped)

    def _open_buffer(self, tile: int) -> TileSamples:
        buffer = self._buffers.pop(tile, None)
        if buffer is None:
            packed = self._packed_buffers.pop(tile, None)
            buffer = unpack_samples(packed, self._charge_operations) if packed else TileSamples()
            self._buffer_bytes += buffer.nbytes - (packed.nbytes if packed else 0)
        self._buffers[tile] = buffer
        return buffer

    def _close_buffer(self, tile: int) -> TileSamples:
        buffer = self._open_buffer(tile)
        del self._buffers[tile]
        self._buffer_bytes -= buffer.nbytes
        self.sample_count -= buffer.sample_count
        return buffer

    def _replace_patches(self, buffer: TileSamples, patches: Records, added_count: int) -> None:
        self._buffer_bytes += patches.nbytes - buffer.patches.nbytes
        self.sample_count += added_count
        buffer.sample_count += added_count
        buffer.patches = patches
