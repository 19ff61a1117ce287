"""Tells each shard's leader which tiles the scout has seen, and found as they are mapped.

Such a tile causes no delta, so without this it would look as old as its last change. A tile is
reported only once the scout has compared it with the map, and has saved all that differs. It
may see more meanwhile, so what it had seen at a comparison is reported when that has been saved.
"""

import itertools
import math
from array import array
from collections import defaultdict
from typing import Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tilemesh.model.codec.cell_set_codec import encode_timed_cell_set
from tilemesh.model.field.cell_sets import CellSet
from tilemesh.nodes import floor_times
from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.feed_messages import Sighting, Sightings
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.priority_region import REGION_LIFETIME_S, PriorityRegion
from tilemesh.nodes.scout.evidence import MIN_NOVELTY_M2, Evidence
from tilemesh.nodes.scout.geometry_writer import ComparisonObserver, GeometryWriter
from tilemesh.nodes.scout.revalidation import Revalidator
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tile_blocks import BLOCK_COUNT, TileBlocks
from tilemesh.protocol.hardware import SensorFrame, TrafficClass
from tilemesh.protocol.pose_error import PoseState

_RAY_COUNT: Final = 800
"""About this many pixels of each frame are used."""
_OPERATIONS_PER_RAY: Final = 60
_MIN_FRAME_COUNT: Final = 2
"""With returns in a block. A single one may be an outlier."""
_TIME_STEP_S: Final = 4
"""The blocks of one such step are reported with the time of the earliest."""
_MAX_FLOOR_SET_COUNT: Final = 3
_INTERVAL_S: Final = 20.0
_REGION_INTERVAL_S: Final = 3.0
_MIN_RESURVEY_INTERVAL_S: Final = 1.0
"""In a later sortie, most tiles cause no delta, so their sightings are its result."""
_RESURVEY_INTERVAL_PER_TILE_S: Final = 0.05
"""Per tile that a replica serves, since small batches would fill the radios of a large site."""
_REPEAT_INTERVAL_S: Final = 12.0
_MAX_TILE_COUNT: Final = 48
_TILE_BYTES: Final = 1020
_FIXED_BYTES: Final = 4000
"""The reporter itself, and the free lists that the temporary objects of a frame fill."""


class _SeenTile:
    __slots__ = (
        "floor_sets",
        "frame_counts",
        "is_marked",
        "reported_at",
        "reported_blocks",
        "seen_at",
    )

    def __init__(self) -> None:
        self.frame_counts = bytearray(BLOCK_COUNT)
        self.seen_at = array("I", [0] * BLOCK_COUNT)
        self.floor_sets: list[tuple[CellSet, int]] = []
        """The cells in which floor has been seen since each time. The latest is last."""
        self.is_marked = False
        """It was seen as a part of the operator's priority region."""
        self.reported_blocks, self.reported_at = 0, -math.inf
        """The bit set of the blocks in the sightings since that time."""

    def has_new_blocks(self, now: float) -> bool:
        """Return whether a sighting would add a block, or repeat one that may have been lost."""
        if now > self.reported_at + _REPEAT_INTERVAL_S:
            self.reported_blocks, self.reported_at = 0, now
        counts = enumerate(self.frame_counts)
        return any(n == _MIN_FRAME_COUNT and not self.reported_blocks >> i & 1 for i, n in counts)

    def record_block(self, now: float, block: int) -> None:
        self.frame_counts[block] = min(self.frame_counts[block] + 1, _MIN_FRAME_COUNT)
        self.seen_at[block] = max(int(now), 0)

    def record_floor(self, now: float, cells: CellSet) -> None:
        sets, seen_at = self.floor_sets, max(int(now), 0)
        if sets and now < sets[-1][1] + _TIME_STEP_S:
            cells, seen_at = cells | sets[-1][0], sets.pop()[1]
        sets = [(other & ~cells, other_at) for other, other_at in sets] + [(cells, seen_at)]
        self.floor_sets = [item for item in sets if item[0]]
        if len(self.floor_sets) > _MAX_FLOOR_SET_COUNT:
            (first, first_at), (second, second_at), *rest = self.floor_sets
            is_recent = now < first_at + 2 * _INTERVAL_S
            self.floor_sets = [
                (first | second, first_at) if is_recent else (second, second_at),
                *rest,
            ]

    def pop_sighting(self, tile: int, version: int) -> Sighting:
        steps: dict[int, tuple[int, int]] = {}
        for block, seen_at in enumerate(self.seen_at):
            if self.frame_counts[block] == _MIN_FRAME_COUNT:
                self.frame_counts[block] = 0
                self.reported_blocks |= 1 << block
                mask, earliest_at = steps.get(seen_at // _TIME_STEP_S, (0, seen_at))
                steps[seen_at // _TIME_STEP_S] = mask | 1 << block, min(earliest_at, seen_at)
        floor_cells = tuple(itertools.starmap(encode_timed_cell_set, self.floor_sets))
        self.floor_sets = []
        return Sighting(tile, version, tuple(steps.values()), floor_cells)


class SightingReporter(ComparisonObserver):
    def __init__(
        self,
        context: NodeContext,
        directory: ShardDirectory,
        evidence: Evidence,
        writer: GeometryWriter,
        revalidator: Revalidator,
    ) -> None:
        self._context, self._directory = context, directory
        self._evidence, self._writer, self._revalidator = evidence, writer, revalidator
        self._blocks = TileBlocks(context.plan.grid, context.plan.floor_levels_m)
        self._tiles: dict[int, _SeenTile] = {}
        """The least recently seen first."""
        self._regions: dict[PriorityRegion, float] = {}
        """The operator's region and this scout's task in it, each with its time of arrival."""
        self._is_in_region = context.plan.sortie.region and context.plan.mark_region_tiles()
        """By tile, if the sortie has a region. What a scout passes outside it is not reported."""
        self._compared: dict[int, Sighting] = {}
        """By tile, what was seen before a delta that is not committed yet."""
        self._saved: list[Sighting] = []
        load_s = _RESURVEY_INTERVAL_PER_TILE_S * context.plan.grid.tile_count
        self._resurvey_interval_s = max(
            _MIN_RESURVEY_INTERVAL_S, load_s / context.plan.replica_count
        )
        self._is_resurvey, writer.comparisons = False, self
        self._shed_count = 0
        self._report_at = self._region_report_at = -math.inf

    @property
    def nbytes(self) -> int:
        region_bytes = 0 if self._is_in_region is None else self._is_in_region.nbytes
        count = len(self._tiles) + len(self._regions) + len(self._compared) + len(self._saved)
        return _FIXED_BYTES + region_bytes + _TILE_BYTES * count

    def release_memory(self) -> bool:
        """Return False if nothing was held."""
        has_entries = bool(self._tiles or self._compared)
        self._tiles, self._compared = {}, {}
        return has_entries

    def has_priority(self, tile: int) -> bool:
        """Return whether the sighting of `tile` is what the operator waits for."""
        seen = self._tiles.get(tile)
        return bool(seen and (seen.is_marked or (self._is_resurvey and self._is_reported(tile))))

    def record_comparison(self, tile: int) -> None:
        """After a refusal, the earlier sighting is dropped: the tile then only looks older."""
        if self._compared.pop(tile, None) and tile in self._tiles:
            self._tiles[tile].reported_blocks = 0
        is_due = self._check_evidence() and self.has_priority(tile)
        is_due = is_due and _MIN_FRAME_COUNT in self._tiles[tile].frame_counts
        if is_due and not self._has_unsaved_evidence(tile):
            self._compared[tile] = self._tiles[tile].pop_sighting(tile, 0)

    def record_saved(self, tile: int, version: int) -> None:
        if (sighting := self._compared.pop(tile, None)) and len(self._saved) < _MAX_TILE_COUNT:
            self._saved.append(replace(sighting, version=version))

    def record_region(self, now: float, region: PriorityRegion) -> None:
        self._regions = {r: t for r, t in self._regions.items() if now - t < REGION_LIFETIME_S}
        self._regions[region] = now

    def add_frame(self, now: float, frame: SensorFrame) -> None:
        """Call this after `Evidence.add_frame`."""
        if not self._check_evidence():
            return
        grid = self._context.plan.grid
        regions = [r for r, t in self._regions.items() if now - t < REGION_LIFETIME_S]
        keys = np.unique(self._locate_returns(frame)).tolist()
        floor_cells = floor_times.find_floor_cells(grid, frame)
        for tile, tile_keys in itertools.groupby(keys, lambda key: key // BLOCK_COUNT):
            seen = self._tiles[tile] = self._tiles.pop(tile) if tile in self._tiles else _SeenTile()
            seen.is_marked = seen.is_marked or any(r.contains_tile(grid, tile) for r in regions)
            seen.record_floor(now, floor_cells.get(tile, 0))
            for key in tile_keys:
                seen.record_block(now, key % BLOCK_COUNT)
        for tile in list(self._tiles)[:-_MAX_TILE_COUNT]:
            del self._tiles[tile]

    def poll(self, now: float) -> None:
        """Report the priority region promptly, and the rest once the map has stopped growing."""
        if now < self._region_report_at or not self._check_evidence():
            return
        retry_factor = self._context.mesh.get_retry_factor()
        is_permitted = has_permit(self._context)
        self._is_resurvey = self._context.team_plan.sortie.number > 0 and not is_permitted
        interval_s = self._resurvey_interval_s if self._is_resurvey else _REGION_INTERVAL_S
        self._region_report_at = now + interval_s * retry_factor
        if includes_all := now >= self._report_at and is_permitted:
            self._report_at = now + _INTERVAL_S * retry_factor
        shard_items, unsaved_tiles = defaultdict(list), defaultdict(list)
        for sighting in self._saved:
            shard_items[self._context.placement.tile_shards[sighting.tile]].append(sighting)
        self._saved = []
        for tile, seen in list(self._tiles.items()):
            has_priority = seen.is_marked or (self.has_priority(tile) and seen.has_new_blocks(now))
            is_due = has_priority or (includes_all and self._is_reported(tile))
            if not (is_due and _MIN_FRAME_COUNT in seen.frame_counts):
                continue
            shard = self._context.placement.tile_shards[tile]
            if self._is_saved(tile):
                shard_items[shard].append(seen.pop_sighting(tile, self._writer.versions[tile]))
            elif has_priority:
                unsaved_tiles[shard].append(tile)
        for shard, tiles in unsaved_tiles.items():
            self._compare_tiles(now, shard, tiles)
        for shard, items in shard_items.items():
            leader, message = self._directory.get_route(shard).target, Sightings(tuple(items))
            self._context.send_message(now, leader, message, TrafficClass.BACKLOG, priority=1)

    def _check_evidence(self) -> bool:
        """Return whether the pose is verified. Forget what was seen before a loss of samples."""
        is_verified = self._context.platform.pose_state is PoseState.VERIFIED
        shed_count = self._evidence.get_sample_counts()["shed"]
        if not is_verified or shed_count != self._shed_count:
            self._tiles, self._compared, self._shed_count = {}, {}, shed_count
        return is_verified

    def _locate_returns(self, frame: SensorFrame) -> NDArray[np.int64]:
        step = max(1, round(math.sqrt(frame.depth.size / _RAY_COUNT)))
        depth = frame.depth[::step, ::step]
        self._context.platform.charge_operations(
            _OPERATIONS_PER_RAY * depth.size + floor_times.FRAME_OPERATIONS
        )
        points = floor_times.unproject_returns(frame, depth, step)
        return self._blocks.locate_points(points, float(frame.position[2]))

    def _is_reported(self, tile: int) -> bool:
        return self._is_in_region is None or bool(self._is_in_region[tile])

    def _has_unsaved_evidence(self, tile: int) -> bool:
        pending = self._evidence.pending.get(tile)
        return pending is not None and (
            pending.is_contradicted or pending.needs_read or pending.novelty_m2 >= MIN_NOVELTY_M2
        )

    def _is_saved(self, tile: int) -> bool:
        if self._has_unsaved_evidence(tile):
            return False
        is_outdated = tile in self._revalidator.outdated_tiles
        return tile in self._writer.versions and not (is_outdated or tile in self._writer)

    def _compare_tiles(self, now: float, shard: int, tiles: list[int]) -> None:
        """Read `tiles` as one batch and write what differs, without the wait of a small gain."""
        evidence, writer = self._evidence, self._writer
        pending = {t: evidence.pending[t] for t in tiles if t in evidence.pending}
        tiles = [t for t in pending if t not in writer and evidence.has_unwritten_gain(pending[t])]
        tiles.sort(key=lambda tile: -pending[tile].novelty_m2)
        for tile in tiles[: writer.count_free_slots(shard, WriteClass.FRESH)]:
            writer.start_write(now, tile, WriteClass.FRESH)
