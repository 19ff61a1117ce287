"""Adds the coverage of the surrounding tiles to the packet in which a scout gets its bases."""

import bisect
from typing import Final

import numpy as np

from tilemesh.nodes.coverage_messages import (
    PAGE_TILE_COUNT,
    Coverage,
    encode_levels,
    measure_level,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Quality, ReadRequest
from tilemesh.replication.service import ReplicationService

_REPLY_TIMEOUT_S: Final = 3.0
_MAX_REQUEST_COUNT: Final = 32
_MAX_MEASURED_COUNT: Final = 6
"""Per message. The other changed tiles keep their earlier levels until a later one."""
_REQUEST_BYTES: Final = 250
_PAGE_BYTES: Final = 700
_PAGE_ROW: Final = np.dtype([("version", np.uint32), ("level", np.uint8)])


class CoverageServer:
    def __init__(self, context: NodeContext, service: ReplicationService) -> None:
        self._context = context
        self._service = service
        self._pages: dict[tuple[int, int], np.ndarray] = {}
        self._requests: dict[int, tuple[float, int]] = {}
        """By scout, the time and the tile of its latest read."""

    @property
    def nbytes(self) -> int:
        return _PAGE_BYTES * len(self._pages) + _REQUEST_BYTES * len(self._requests)

    def record_request(self, now: float, source: int, request: ReadRequest) -> None:
        """A read that asks for a grant is written whatever the coverage."""
        plan = self._context.plan
        is_valid = source > plan.replica_count and request.tile < plan.grid.tile_count
        if is_valid and not request.write_priority and len(self._requests) < _MAX_REQUEST_COUNT:
            self._requests[source] = now, request.tile

    def poll(self, now: float) -> None:
        for scout, (requested_s, tile) in list(self._requests.items()):
            is_answered = self._context.mesh.is_queued(scout, ("read", tile))
            if is_answered:
                message = self._create_message(tile)
                self._context.send_message(
                    now, scout, message, TrafficClass.BASE, key="coverage", priority=1
                )
            if is_answered or now - requested_s > _REPLY_TIMEOUT_S:
                del self._requests[scout]

    def _create_message(self, tile: int) -> Coverage:
        shard = self._context.placement.tile_shards[tile]
        tiles = self._context.placement.get_tiles(shard)
        page = bisect.bisect_left(tiles, tile) // PAGE_TILE_COUNT
        tiles = tiles[page * PAGE_TILE_COUNT : (page + 1) * PAGE_TILE_COUNT]
        rows = self._pages.setdefault((shard, page), np.zeros(len(tiles), _PAGE_ROW))
        versions = np.array([self._service.get_tile_version(tile) for tile in tiles])
        changes = np.abs(versions - rows["version"])
        for index in np.argsort(-changes)[: min(np.count_nonzero(changes), _MAX_MEASURED_COUNT)]:
            if state := self._service.load_state(tiles[index]):
                view = self._context.model.build_view(state, Quality.EVIDENCE)
                rows[index] = versions[index], measure_level(view)
        return Coverage(shard, page, encode_levels(rows["level"]))
