"""Voxel streaming: each scout sends differences of its own voxel map straight to the tablet.

A message is one coded stream of (more, tile, is_first, is_color, content) blocks. A tile is in at
most one message in flight of a scout, so both ends code it against the same state.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, Final, NamedTuple

import numpy as np

from benchmarks.alternatives import voxel_codec
from benchmarks.alternatives.endpoint import Drone, Relay
from benchmarks.alternatives.map_log import MapRow
from benchmarks.alternatives.transport import Collector, Sender, Uplink
from benchmarks.alternatives.voxel_codec import Occupancy, Stream
from benchmarks.alternatives.voxel_fusion import FusedTile
from benchmarks.alternatives.voxel_map import CELL_COUNT, VoxelMap
from benchmarks.alternatives.voxel_settings import VoxelSettings
from tilemesh.evaluation.scoring.scorer import MapUpdate
from tilemesh.model.kernel import ignore_operations
from tilemesh.nodes.congestion_price import compute_delay_factor
from tilemesh.nodes.navigation.map_gaps import MapGaps
from tilemesh.nodes.position_messages import REPORT_AGE_UNIT_S, PositionBatch
from tilemesh.nodes.priority_region import PriorityRegion, RegionDispatcher, TaskStatus
from tilemesh.nodes.tablet.contacts import ContactTable
from tilemesh.protocol.hardware import Node, Platform, SensorFrame, TrafficClass
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.world.world import World

_WORKING_MEMORY_BYTES: Final = 420_000
"""The transient memory of integrating one frame of 64 x 48 pixels."""
_MEMORY_MARGIN_BYTES: Final = 90_000
"""For the driver's frame buffers and the mesh's queues, as on Tilemesh's scouts."""
_TILE_RECORD_BYTES: Final = 250
_MIN_NEW_AREA_M2: Final = 0.5
_MIN_GROWTH_SHARE: Final = 0.03
_OWN_CLASS: Final = TrafficClass.FEED
_OTHER_CLASS: Final = TrafficClass.BACKLOG
_BATCH_SHARE: Final = 0.5
"""A tile joins a message that is being sent anyway at this share of its delay."""
_PATH_STEP_S: Final = 1.0
_SENSOR_STOPPED_S: Final = 5.0
_IN_VIEW_S: Final = 5.0
_MIN_NOVELTY: Final = 0.03
_MIN_CARVED_VOXELS: Final = 12
"""A tile is sent anew once this many of its sent voxels have proved to be free."""


class Assignment(NamedTuple):
    """What the flight plan tells a scout before launch."""

    tiles: frozenset[int]
    """The tiles to which its sweep passes closer than any other scout's."""
    arrival_s: float
    """Infinite for a hotspot scout, which has no area."""


def assign_tiles(world: World) -> dict[int, Assignment]:
    flights = {n: f for n, f in world.flight_plan.flights.items() if f.role == "scout"}
    centers = np.array([world.grid.get_tile_center(tile) for tile in range(world.grid.tile_count)])
    distances_m = []
    for flight in flights.values():
        times_s = np.arange(flight.arrival_s, flight.sweep_end_s + _PATH_STEP_S, _PATH_STEP_S)
        path = np.array([flight.get_position(t) for t in times_s])
        # Height counts several times, since a slab hides the tiles of another floor.
        offsets = (centers[:, None] - path) * (1, 1, 4)
        distances_m.append(np.linalg.norm(offsets, axis=-1).min(axis=1) + 4 * flight.is_hotspot)
    owners = np.argmin(distances_m, axis=0)
    return {
        node_id: Assignment(
            frozenset(np.flatnonzero(owners == index).tolist()),
            math.inf if flight.is_hotspot else flight.arrival_s,
        )
        for index, (node_id, flight) in enumerate(flights.items())
    }


@dataclass(slots=True)
class _TileRecord:
    seen_s: float
    weight: float = 0.0
    is_changed: bool = True
    new_area_m2: float = 0.0
    pending_since_s: float = math.inf
    grown_s: float = 0.0
    is_first: bool = True
    needs_color: bool = False
    carved_count: int = 0


class VoxelScout(Drone):
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        platform: Platform,
        now: float,
        settings: VoxelSettings,
        assignment: Assignment | None,
    ) -> None:
        """An exploring scout has no `assignment`."""
        super().__init__(node_id, plan, platform, now)
        self._settings, self._assignment = settings, assignment
        self._logits = voxel_codec.load_logits()
        self._uplink = Uplink(
            self._raw_mesh,
            platform.boot_id,
            self._counts,
            settings.window + 1,
            settings.min_timeout_s,
        )
        self._map = VoxelMap(plan.grid, settings, platform.charge_operations)
        self._tiles: dict[int, _TileRecord] = {}
        self._sensed_s = self._measured_s = now
        self._geometry_sent_s = math.inf

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:
        super()._handle_corrected_frame(now, frame)
        self._sensed_s = now
        self._map.add_frame(frame, self._open_tile)
        self._enforce_memory_limit(now)

    def get_memory_bytes(self) -> int:
        return (
            super().get_memory_bytes()
            + _WORKING_MEMORY_BYTES
            + self._map.nbytes
            + self._uplink.nbytes
            + _TILE_RECORD_BYTES * len(self._tiles)
        )

    def get_status(self) -> dict[str, Any]:
        is_pending = any(item.new_area_m2 or item.needs_color for item in self._tiles.values())
        is_drained = not (is_pending or self._uplink.count_uploads())
        return {**super().get_status(), "is_drained": is_drained}

    def _handle_payload(self, now: float, source: int, message: bytes) -> None:
        self._uplink.handle_acknowledgement(now, message)

    def _open_tile(self, tile: int) -> None:
        if tile not in self._tiles:
            self._enforce_memory_limit(self._sensed_s, self._map.block_bytes)
        record = self._tiles.setdefault(tile, _TileRecord(self._sensed_s))
        record.seen_s, record.is_changed = self._sensed_s, True
        record.weight = max(record.weight, self._get_weight(tile))

    def _get_weight(self, tile: int) -> float:
        settings, assignment = self._settings, self._assignment
        if assignment is None:
            is_in_transit = self._navigation and self._navigation.is_in_transit
            return settings.transit_weight if is_in_transit else 1.0
        if tile in assignment.tiles:
            return 1.0
        has_arrived = self._sensed_s >= assignment.arrival_s
        return settings.neighbor_weight if has_arrived else settings.transit_weight

    def _enforce_memory_limit(self, now: float, growth_bytes: int = 0) -> None:
        """Forget the least recently seen tile of the lowest weight that is not in view.

        Own tiles are coded first, which takes about 1% of their size.
        """
        limit_bytes = self._available_memory_bytes - _MEMORY_MARGIN_BYTES - growth_bytes
        while self._tiles and self.get_memory_bytes() > limit_bytes:
            ranked = sorted(
                self._tiles.items(),
                key=lambda item: (
                    item[1].seen_s > self._sensed_s - _IN_VIEW_S,
                    item[1].weight,
                    item[1].seen_s,
                ),
            )
            tile, record = ranked[0]
            if record.weight == 1 and record.new_area_m2:
                tiles = [n for n, item in ranked if item.weight == 1 and item.new_area_m2]
                self._send_tiles(now, tiles, _OWN_CLASS)
                self._counts["forced_messages"] += 1
            del self._tiles[tile]
            self._map.remove_tile(tile)
            self._counts.update(evicted_tiles=1, evicted_area_m2=round(record.new_area_m2))

    def _run_tick(self, now: float) -> None:
        if localizer := self._context.platform.localizer:
            localizer.verify_pose(now)
        if now >= self._measured_s + 0.9:
            self._measured_s = now
            self._measure_tiles(now)
        if self._mesh.is_attached(now):
            self._send_due_tiles(now)
        self._enforce_memory_limit(now)

    def _send_due_tiles(self, now: float) -> None:
        self._uplink.transmit_due(now)
        idle = {n: item for n, item in self._tiles.items() if n not in self._uplink.busy_tiles}
        own = {tile: record for tile, record in idle.items() if record.weight == 1}
        if self._uplink.count_uploads(_OWN_CLASS) < self._settings.window:
            self._send_tiles(now, self._select_tiles(now, own), _OWN_CLASS)
        if self._uplink.count_uploads() == 0:
            self._send_tiles(now, self._select_tiles(now, idle), _OTHER_CLASS)
        color_s = self._geometry_sent_s + self._settings.color_delay_s
        if self._uplink.count_uploads() == 0 and now >= color_s:
            tiles = [n for n, record in own.items() if record.needs_color and not record.is_first]
            self._send_tiles(now, tiles, _OTHER_CLASS, is_color=True)

    def _measure_tiles(self, now: float) -> None:
        for tile, record in self._tiles.items():
            if not record.is_changed:
                continue
            record.carved_count += self._map.carve_tile(tile)
            if record.carved_count >= _MIN_CARVED_VOXELS:
                self._map.set_sent(tile, voxel_codec.create_blank(self._settings.voxel_shape))
                record.is_first, record.carved_count = True, 0
                self._counts["carved_tiles"] += 1
            area_m2 = self._map.measure_new_area(tile)
            area_m2 = area_m2 if area_m2 >= _MIN_NEW_AREA_M2 else 0.0
            if area_m2 > (1 + _MIN_GROWTH_SHARE) * record.new_area_m2:
                record.grown_s = now
            record.pending_since_s = min(record.pending_since_s, now) if area_m2 else math.inf
            record.is_changed, record.new_area_m2 = False, area_m2

    def _select_tiles(self, now: float, records: dict[int, _TileRecord]) -> list[int]:
        """Return the tiles for one message, most valuable first; none unless one is due."""
        settings, progress = self._settings, {}
        if now > (self._plan.duration_s or math.inf) + _SENSOR_STOPPED_S:
            return [tile for tile, record in records.items() if record.new_area_m2]
        congestion = compute_delay_factor(self._mesh, TABLET_ID) - 1
        surcharge = settings.congestion_gain * congestion / max(self._uplink.novelty, _MIN_NOVELTY)
        price_m2_s = settings.delay_m2_s * (1 + surcharge)
        for tile, record in records.items():
            if record.new_area_m2:
                age_s = now - record.pending_since_s
                progress[tile] = min(
                    max((now - record.grown_s) / settings.settle_s, age_s / settings.max_wait_s),
                    age_s * record.weight * record.new_area_m2 / price_m2_s,
                )
        if max(progress.values(), default=0) < 1:
            return []
        tiles = [tile for tile, share in progress.items() if share >= _BATCH_SHARE]
        return sorted(tiles, key=lambda tile: -records[tile].weight * records[tile].new_area_m2)

    def _send_tiles(
        self, now: float, tiles: Sequence[int], traffic_class: TrafficClass, is_color: bool = False
    ) -> None:
        if not tiles:
            return
        stream, coded = Stream(self._logits), []
        for tile in tiles:
            if stream.byte_count < self._settings.message_bytes:
                self._code_tile(stream, tile, is_color)
                coded.append(tile)
        stream.code_integer(0, 1)
        if traffic_class == _OWN_CLASS:
            self._geometry_sent_s = now
        label = "color" if is_color else ("own" if traffic_class == _OWN_CLASS else "other")
        self._counts.update({f"{label}_bytes": stream.byte_count, f"{label}_blocks": len(coded)})
        self._uplink.send(now, stream.finish(), coded, traffic_class)

    def _code_tile(self, stream: Stream, tile: int, is_color: bool) -> None:
        record, sent = self._tiles[tile], self._map.get_sent(tile)
        stream.code_integer(1, 1)
        stream.code_integer(tile, (self._plan.grid.tile_count - 1).bit_length())
        stream.code_integer(2 * record.is_first + is_color, 2)
        self._platform.charge_operations(sent.voxels.size * voxel_codec.BIT_OPERATIONS)
        if is_color:
            stream.code_colors(self._map.get_colors(tile), sent)
            record.needs_color = False
            return
        self._map.set_sent(tile, stream.code_occupancy(self._map.classify_tile(tile), sent))
        record.needs_color = record.weight == 1 and (
            record.needs_color or record.is_first or record.new_area_m2 > 8 * _MIN_NEW_AREA_M2
        )
        record.is_first, record.new_area_m2, record.pending_since_s = False, 0.0, math.inf


class VoxelTablet(Collector):
    """Like Tilemesh's tablet, it sends exploring scouts to the gaps and changes in its map."""

    def __init__(
        self, plan: MissionPlan, platform: Platform, now: float, settings: VoxelSettings
    ) -> None:
        super().__init__(plan, platform, now)
        self._blank = voxel_codec.create_blank(settings.voxel_shape)
        self._received: dict[tuple[Sender, int], Occupancy] = {}
        self._tiles: dict[int, FusedTile] = defaultdict(partial(FusedTile, settings))
        self._gaps = MapGaps(plan) if self._navigation else None
        self._contacts = ContactTable(plan, None)
        self._regions = RegionDispatcher(plan, now, self._send_region)

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if isinstance(message, PositionBatch):
            for relay, age, report in message.reports:
                self._contacts.record_report(now - age * REPORT_AGE_UNIT_S, relay, report)
        elif isinstance(message, TaskStatus):
            self._regions.handle_status(now, source, message)
        else:
            super()._handle_message(now, source, message)

    def _run_tick(self, now: float) -> None:
        super()._run_tick(now)
        if self._gaps:
            self._regions.add_tasks(now, self._gaps.pop_due_tiles(now, lambda tile: True))
            self._regions.poll(now, lambda: self._contacts.locate_scouts(now))

    def _send_region(self, now: float, scout: int, region: PriorityRegion) -> None:
        self._mesh.record_gateway(now, scout, self._contacts.gateways[scout])
        self._context.send_message(now, scout, region, TrafficClass.CONTROL, key="region")

    def _handle_upload(self, now: float, sender: Sender, body: bytes) -> float:
        voxel_counts = np.zeros(2, int)
        stream = Stream(voxel_codec.load_logits(), body)
        while stream.code_integer(0, 1):
            tile = stream.code_integer(0, (self._plan.grid.tile_count - 1).bit_length())
            is_first, is_color = divmod(stream.code_integer(0, 2), 2)
            before = self._blank if is_first else self._received[sender, tile]
            fused = self._tiles[tile]
            if is_color:
                fused.set_colors(stream.code_colors(np.zeros((CELL_COUNT, 3), np.uint8), before))
            else:
                after = self._received[sender, tile] = stream.code_occupancy(self._blank, before)
                voxel_counts += fused.add_votes(before, after)
                if self._gaps:
                    self._gaps.record_cells(tile, fused.classify_cells())
            self._log_tile(now, tile, fused.to_bytes())
        return float(voxel_counts[0] / max(voxel_counts[1], 1))


class VoxelStreaming:
    settings_type: Final = VoxelSettings
    scenario_overrides: Final[tuple[str, ...]] = ()

    def __init__(self, world: World, settings: VoxelSettings) -> None:
        self._world, self._settings = world, settings
        self._assignments = {} if world.scenario.swarm.is_exploring else assign_tiles(world)

    def create_node(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> Node:
        role = plan.get_role(node_id)
        if role == "tablet":
            return VoxelTablet(plan, platform, now, self._settings)
        if role == "replica":
            return Relay(node_id, plan, platform, now)
        assignment = self._assignments.get(node_id)
        return VoxelScout(node_id, plan, platform, now, self._settings, assignment)

    def decode_row(self, row: MapRow) -> MapUpdate:
        fused = FusedTile(self._settings, row.data)
        surface = fused.extract_surface(self._world.grid, row.tile)
        return MapUpdate(row.t, row.tile, surface, fused.classify_cells())

    def load_kernels(self, frame: SensorFrame) -> None:
        grid, logits = self._world.grid, voxel_codec.load_logits()
        tiles: list[int] = []
        voxel_map = VoxelMap(grid, self._settings, ignore_operations)
        voxel_map.add_frame(frame, tiles.append)
        voxel_map.carve_tile(tiles[0])
        stream, fused = Stream(logits), FusedTile(self._settings)
        stream.code_integer(0, 1)
        before = voxel_map.get_sent(tiles[0])
        after = stream.code_occupancy(voxel_map.classify_tile(tiles[0]), before)
        stream.code_colors(voxel_map.get_colors(tiles[0]), after)
        stream.finish()
        fused.extract_surface(grid, tiles[0])
