"""Tells scouts how completely a shard's tiles are mapped, so that they read few in vain.

A leader broadcasts each page that has changed, and repeats it while scouts read from it. A scout
that is out of its range gets the page in the packet of its bases.
"""

import bisect
import math
from dataclasses import dataclass
from typing import Final

import numpy as np

from tilemesh.model.field.observation_times import get_observation_time
from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.coverage_messages import (
    PAGE_TILE_COUNT,
    Coverage,
    encode_levels,
    measure_level,
    measure_texture_level,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Quality, ReadRequest
from tilemesh.replication.service import ReplicationService
from tilemesh.replication.wire import encode_message

_TICK_S: Final = 0.25
_CHANGE_INTERVAL_S: Final = 2.0
_REPEAT_INTERVAL_S: Final = 5.0
_PAGE_LIFETIME_S: Final = 60.0
"""After its last read."""
_MAX_PAGE_COUNT: Final = 16
_REPLY_TIMEOUT_S: Final = 3.0
_NEIGHBOUR_TIMEOUT_S: Final = 1.0
"""A scout that was heard this recently has sent its read directly, and hears the broadcasts."""
_MAX_REQUEST_COUNT: Final = 32
_MAX_MEASURED_COUNT: Final = 4
"""Per tick, so that the radio is served in between."""
_REQUEST_BYTES: Final = 250
_PAGE_BYTES: Final = 1000


@dataclass(slots=True)
class _Page:
    shard: int
    number: int
    versions: np.ndarray
    """Those of which `levels` were measured."""
    levels: np.ndarray
    """A row for geometry, and one for texture."""
    read_at: float = -math.inf
    sent_at: float = -math.inf
    has_changed: bool = False

    def create_message(self, *, is_texture: bool = False) -> Coverage:
        levels = encode_levels(self.levels[int(is_texture)])
        return Coverage(self.shard, self.number, levels, is_texture)


class CoverageServer:
    def __init__(self, context: NodeContext, service: ReplicationService) -> None:
        self._context = context
        self._service = service
        self._pages: dict[tuple[int, int], _Page] = {}
        """By shard and number; the least recently read first."""
        self._requests: dict[int, tuple[float, int, _Page]] = {}
        """By distant scout, the time and the tile of its latest read."""
        self._tick_at = -math.inf

    @property
    def nbytes(self) -> int:
        return _PAGE_BYTES * len(self._pages) + _REQUEST_BYTES * len(self._requests)

    def record_request(self, now: float, source: int, request: ReadRequest) -> None:
        context, tile = self._context, request.tile
        if tile >= context.plan.grid.tile_count or context.plan.send_redundant:
            return
        shard = context.placement.tile_shards[tile]
        if shard not in self._service.list_led_shards():
            return
        page = self._open_page(shard, tile)
        page.read_at = now
        is_distant = now - context.mesh.get_last_heard(source) > _NEIGHBOUR_TIMEOUT_S
        if is_distant and len(self._requests) < _MAX_REQUEST_COUNT:
            self._requests[source] = now, tile, page

    def poll(self, now: float) -> None:
        for scout, (requested_at, tile, page) in list(self._requests.items()):
            is_answered = self._context.mesh.is_queued(scout, ("read", tile))
            if is_answered:
                self._context.send_message(
                    now, scout, page.create_message(), TrafficClass.BASE, key="coverage", priority=1
                )
            if is_answered or now - requested_at > _REPLY_TIMEOUT_S:
                del self._requests[scout]
        if now < self._tick_at:
            return
        self._tick_at, led_shards = now + _TICK_S, self._service.list_led_shards()
        measured_count = 0
        for key, page in list(self._pages.items()):
            if page.shard not in led_shards or now - page.read_at > _PAGE_LIFETIME_S:
                del self._pages[key]
            elif now >= page.sent_at + _CHANGE_INTERVAL_S * self._context.mesh.get_retry_factor():
                measured_count += self._measure_page(page, _MAX_MEASURED_COUNT - measured_count)
                if measured_count < _MAX_MEASURED_COUNT:
                    self._broadcast_page(now, page)

    def _open_page(self, shard: int, tile: int) -> _Page:
        tiles = self._context.placement.get_tiles(shard)
        number = bisect.bisect_left(tiles, tile) // PAGE_TILE_COUNT
        if (page := self._pages.pop((shard, number), None)) is None:
            count = min(PAGE_TILE_COUNT, len(tiles) - number * PAGE_TILE_COUNT)
            page = _Page(shard, number, np.zeros(count, np.uint32), np.zeros((2, count), np.uint8))
        self._pages[shard, number] = page
        if len(self._pages) > _MAX_PAGE_COUNT:
            del self._pages[next(iter(self._pages))]
        return page

    def _measure_page(self, page: _Page, max_count: int) -> int:
        """Measure up to `max_count` changed tiles, and return their count.

        A tile that only earlier sorties have seen counts as blank, since it may have changed.
        """
        context, first = self._context, page.number * PAGE_TILE_COUNT
        tiles = context.placement.get_tiles(page.shard)[first : first + PAGE_TILE_COUNT]
        versions = np.array([self._service.get_tile_version(tile) for tile in tiles])
        indices = np.flatnonzero(versions != page.versions)[:max_count]
        for index in indices.tolist():
            state, levels = self._service.load_state(tiles[index]), [0, 0]
            if state and get_observation_time(state) >= context.plan.sortie.start_s:
                view = context.model.build_view(state, Quality.EVIDENCE)
                levels = [measure_level(view), measure_texture_level(view)]
            page.has_changed |= levels != page.levels[:, index].tolist()
            page.versions[index], page.levels[:, index] = versions[index], levels
        return len(indices)

    def _broadcast_page(self, now: float, page: _Page) -> None:
        context = self._context
        if not page.has_changed and now < page.sent_at + _REPEAT_INTERVAL_S:
            return
        if not ((info := self._service.get_shard_info(now, page.shard)) and info.connected):
            return
        for is_texture in (
            (False, True) if has_permit(context) and page.levels[1].any() else (False,)
        ):
            payload = encode_message(page.create_message(is_texture=is_texture))
            if context.mesh.broadcast(now, payload, context.plan.scout_ids):
                page.sent_at, page.has_changed = now, False
