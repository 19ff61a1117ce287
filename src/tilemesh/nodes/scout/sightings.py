"""Tells each shard's leader which tiles the scout has seen, and found as they are mapped.

Such a tile causes no delta, so without this it would look as old as its last change. A tile is
reported only once the scout has compared it with the map, and has saved all that differs.
"""

import itertools
import math
from array import array
from collections import defaultdict
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.codec.cell_set_codec import encode_timed_cell_set
from tilemesh.model.field.cell_sets import CellSet
from tilemesh.nodes import floor_times
from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.feed_messages import Sighting, Sightings
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.priority_region import REGION_LIFETIME_S, PriorityRegion
from tilemesh.nodes.scout.evidence import MIN_NOVELTY_M2, Evidence
from tilemesh.nodes.scout.geometry_writer import GeometryWriter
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
_RESURVEY_INTERVAL_S: Final = 5.0
"""In a later sortie, most tiles cause no delta, so their sightings are its result."""
_MAX_TILE_COUNT: Final = 48
_TILE_BYTES: Final = 950
_FIXED_BYTES: Final = 4000
"""The reporter itself, and the free lists that the temporary objects of a frame fill."""


class _SeenTile:
    __slots__ = ("floor_sets", "frame_counts", "is_marked", "seen_at")

    def __init__(self) -> None:
        self.frame_counts = bytearray(BLOCK_COUNT)
        self.seen_at = array("I", [0] * BLOCK_COUNT)
        self.floor_sets: list[tuple[CellSet, int]] = []
        """The cells in which floor has been seen since each time. The latest is last."""
        self.is_marked = False
        """It was seen as a part of the operator's priority region."""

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
                mask, earliest_at = steps.get(seen_at // _TIME_STEP_S, (0, seen_at))
                steps[seen_at // _TIME_STEP_S] = mask | 1 << block, min(earliest_at, seen_at)
        floor_cells = tuple(itertools.starmap(encode_timed_cell_set, self.floor_sets))
        self.floor_sets = []
        return Sighting(tile, version, tuple(steps.values()), floor_cells)


class SightingReporter:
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
        self._shed_count = 0
        self._report_at = self._region_report_at = -math.inf

    @property
    def nbytes(self) -> int:
        return _FIXED_BYTES + _TILE_BYTES * (len(self._tiles) + len(self._regions))

    def release_memory(self) -> bool:
        """Return False if nothing was held."""
        tiles, self._tiles = self._tiles, {}
        return bool(tiles)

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
        self._region_report_at = now + _REGION_INTERVAL_S * retry_factor
        is_permitted = has_permit(self._context)
        is_resurvey = self._context.team_plan.sortie.number > 0 and not is_permitted
        if includes_all := now >= self._report_at and (is_permitted or is_resurvey):
            interval_s = _RESURVEY_INTERVAL_S if is_resurvey else _INTERVAL_S
            self._report_at = now + interval_s * retry_factor
        shard_items = defaultdict(list)
        for tile, seen in list(self._tiles.items()):
            if not ((includes_all or seen.is_marked) and _MIN_FRAME_COUNT in seen.frame_counts):
                continue
            shard = self._context.placement.tile_shards[tile]
            if self._is_saved(tile):
                shard_items[shard].append(seen.pop_sighting(tile, self._writer.versions[tile]))
            elif seen.is_marked:
                self._compare_tile(now, shard, tile)
        for shard, items in shard_items.items():
            leader, message = self._directory.get_route(shard).target, Sightings(tuple(items))
            self._context.send_message(now, leader, message, TrafficClass.BACKLOG, priority=1)

    def _check_evidence(self) -> bool:
        """Return whether the pose is verified. Forget what was seen before a loss of samples."""
        is_verified = self._context.platform.pose_state is PoseState.VERIFIED
        shed_count = self._evidence.get_sample_counts()["shed"]
        if not is_verified or shed_count != self._shed_count:
            self._tiles, self._shed_count = {}, shed_count
        return is_verified

    def _locate_returns(self, frame: SensorFrame) -> NDArray[np.int64]:
        step = max(1, round(math.sqrt(frame.depth.size / _RAY_COUNT)))
        depth = frame.depth[::step, ::step]
        self._context.platform.charge_operations(
            _OPERATIONS_PER_RAY * depth.size + floor_times.FRAME_OPERATIONS
        )
        points = floor_times.unproject_returns(frame, depth, step)
        return self._blocks.locate_points(points, float(frame.position[2]))

    def _is_saved(self, tile: int) -> bool:
        pending = self._evidence.pending.get(tile)
        if pending and (
            pending.is_contradicted or pending.needs_read or pending.novelty_m2 >= MIN_NOVELTY_M2
        ):
            return False
        is_outdated = tile in self._revalidator.outdated_tiles
        return tile in self._writer.versions and not (is_outdated or tile in self._writer)

    def _compare_tile(self, now: float, shard: int, tile: int) -> None:
        """Read `tile` and write what differs, without the wait that a small gain has."""
        pending = self._evidence.pending.get(tile)
        is_writable = pending is not None and self._evidence.is_worth_writing(pending)
        has_slot = self._writer.count_free_slots(shard, WriteClass.FRESH) > 0
        if is_writable and has_slot and tile not in self._writer:
            self._writer.start_write(now, tile, WriteClass.FRESH)
