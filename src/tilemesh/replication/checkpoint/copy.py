"""One node's copy of its sortie's checkpoint: it serves its records, and fetches missing ones.

Replicas are loaded before their launch. One fetches only after a wipe or damage, or for a shard
that did not fit on its flash. It stores log entries meanwhile, but applies none.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Final

from tilemesh.model.field.tile_state import TileState
from tilemesh.network.mesh import Mesh
from tilemesh.network.requests import RequestTimers, RetrySchedule
from tilemesh.protocol.hardware import Platform, TrafficClass
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.checkpoint.records import (
    CheckpointMessage,
    Chunk,
    ChunkRequest,
)
from tilemesh.replication.checkpoint.store import MAX_RECORD_BYTES, CheckpointFile
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.wire import encode_message

_MIN_TIMEOUT_S: Final = 3.0
_READ_OPERATIONS_PER_BYTE: Final = 2
_INFLATE_OPERATIONS_PER_BYTE: Final = 6
_PENDING_TILE_BYTES: Final = 100


class CheckpointCopy:
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        platform: Platform,
        mesh: Mesh,
        file: CheckpointFile | None = None,
    ) -> None:
        self._node_id, self._plan, self._mesh = node_id, plan, mesh
        self._charge_operations = platform.charge_operations
        self.file = file or CheckpointFile(
            platform.disk.open_file, plan.mission_id, plan.sortie.number, plan.grid.tile_count
        )
        self.missing_tiles: dict[int, None] = {}
        """The first is being fetched."""
        self.urgent_tiles: Sequence[int] = ()
        """On a tablet, those of `missing_tiles` that acknowledgements wait for."""
        self._buffer = bytearray()
        self._retries = RetrySchedule(RequestTimers(mesh, _MIN_TIMEOUT_S))
        self._peer: int | None = None
        self._miss_count = 0

    @property
    def nbytes(self) -> int:
        return len(self._buffer) + _PENDING_TILE_BYTES * len(self.missing_tiles)

    def request_tiles(self, tiles: Iterable[int]) -> bool:
        """Return whether the records of `tiles` are here. `poll` fetches those that are not."""
        tiles = list(tiles) if self._plan.sortie.number else []
        if self.missing_tiles.keys().isdisjoint(tiles):
            self.missing_tiles |= dict.fromkeys(t for t in tiles if not self._read_record(t))
        return self.missing_tiles.keys().isdisjoint(tiles)

    def set_missing_tiles(self, tiles: Iterable[int]) -> None:
        """For a tablet, which also rebuilds records. That ends any transfer of them."""
        missing_tiles, first = dict.fromkeys(tiles), next(iter(self.missing_tiles), None)
        if first is not None and first in missing_tiles:
            missing_tiles = {first: None} | missing_tiles
        else:
            self._buffer = bytearray()
        self.missing_tiles = missing_tiles

    def load_state(self, tile: int) -> TileState | None:
        """Return None for an unmapped tile. Call `request_tiles` first."""
        if not self._plan.sortie.number:
            return None
        if (checkpoint := self.file.read_tile(tile)) is None:
            raise CorruptRecordError(f"the checkpoint of tile {tile} has become corrupt")
        state = checkpoint.load_state()
        self._charge_operations(_INFLATE_OPERATIONS_PER_BYTE * state.nbytes if state else 0)
        return state

    def _choose_peer(self, miss_count: int) -> int:
        """Return the nearest node with a disk, or after misses each other one in turn."""
        plan, get_cost = self._plan, self._mesh.estimate_cost
        peers = [n for n in (*plan.replica_ids, *plan.tablet_ids) if n != self._node_id]
        peers = sorted((n for n in peers if get_cost(n) < math.inf), key=get_cost) or peers
        return peers[miss_count % len(peers)]

    def handle_message(self, now: float, source: int, message: CheckpointMessage) -> None:
        match message:
            case ChunkRequest():
                chunk = self.file.read_chunk(message)
                self._charge_operations(_READ_OPERATIONS_PER_BYTE * chunk.record_bytes)
                has_priority = message.has_priority or source in self._plan.replica_ids
                traffic_class = TrafficClass.CATCH_UP if has_priority else TrafficClass.BACKLOG
                self._send_message(now, source, chunk, traffic_class)
            case Chunk():
                self._handle_chunk(now, source, message)

    def poll(self, now: float) -> None:
        if self.missing_tiles and now >= self._retries.due_at:
            if self._peer is None or self._retries.attempt_count:
                self._peer = self._choose_peer(self._miss_count)
                self._miss_count += 1
            urgent_tiles = dict.fromkeys(t for t in self.urgent_tiles if t in self.missing_tiles)
            if not self._buffer:
                self.missing_tiles = urgent_tiles | self.missing_tiles
            tile = next(iter(self.missing_tiles))
            request = ChunkRequest(tile, len(self._buffer), bool(urgent_tiles))
            self._send_message(now, self._peer, request, TrafficClass.CONTROL)
            self._retries.record_attempt(now, self._peer)

    def _handle_chunk(self, now: float, source: int, chunk: Chunk) -> None:
        if (chunk.tile, chunk.offset) != (next(iter(self.missing_tiles), None), len(self._buffer)):
            return
        self._retries.record_reply(now)
        if not chunk.data or chunk.record_bytes > MAX_RECORD_BYTES:
            self._peer = None  # The next timer tick asks another.
            return
        self._peer = source
        self._buffer += chunk.data
        if len(self._buffer) >= chunk.record_bytes:
            record, self._buffer = bytes(self._buffer), bytearray()
            self.file.write_record(chunk.tile, record)
            if self._read_record(chunk.tile):
                self.file.sync()
                del self.missing_tiles[chunk.tile]
                self._miss_count = 0
            else:
                self._peer = None  # It may have the record of another state.
        self.poll(now)

    def _read_record(self, tile: int) -> bytes:
        record = self.file.read_record(tile)
        self._charge_operations(_READ_OPERATIONS_PER_BYTE * len(record))
        return record

    def _send_message(
        self, now: float, destination: int, message: Message, traffic_class: TrafficClass
    ) -> None:
        """These messages promise nothing, so they wait for no sync."""
        payload = encode_message(message)
        self._mesh.send(now, destination, payload, traffic_class, key=type(message).__name__)
