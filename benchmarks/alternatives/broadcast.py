"""Distributes an append-only sequence of chunks from the tablet to every node.

Relays cache all chunks and form a binary tree, so no chunk crosses a link twice. Each node pulls
the chunks that it lacks; a request for a chunk that does not exist yet waits at its recipient.
The tree is planned from the true stations, which favours this alternative.
"""

import math
import struct
from collections import defaultdict
from collections.abc import Callable
from typing import Final

from benchmarks.alternatives.endpoint import Kind
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.world.radio.site import RadioSite
from tilemesh.world.world import World

_HEADER: Final = struct.Struct(">BI")
_REQUEST_TIMEOUT_S: Final = 20.0
_WINDOW_CHUNKS: Final = 3
_MAX_CHILD_COUNT: Final = 2


def plan_parents(world: World) -> dict[int, int]:
    """Return each relay's parent. The tree takes short links, and more children only if forced."""
    site = RadioSite(world)
    positions = [station.position for station in world.flight_plan.stations]
    parents: dict[int, int] = {}
    child_counts = {TABLET_ID: 0}
    while len(child_counts) < len(positions):
        *_, parent, child = min(
            (distance_m > site.radio.range_m, count >= _MAX_CHILD_COUNT, distance_m, parent, child)
            for parent, count in child_counts.items()
            for child in range(len(positions))
            if child not in child_counts
            for distance_m in [site.compute_nominal_distance(positions[parent], positions[child])]
        )
        parents[child], child_counts[child] = parent, 0
        child_counts[parent] += 1
    return parents


class ChunkCache:
    def __init__(self, mesh: Mesh, select_source: Callable[[float], int | None]) -> None:
        """`select_source(now)` returns the node to request a chunk from, or None."""
        self._mesh, self._select_source = mesh, select_source
        self.chunks: list[bytes] = []
        """The gapless prefix of the sequence."""
        self.nbytes = 0
        self._early_chunks: dict[int, bytes] = {}
        self._requested_s: dict[int, float] = {}
        self._waiting_s: dict[int, dict[int, float]] = defaultdict(dict)

    def add_chunk(self, index: int, chunk: bytes) -> None:
        if index >= len(self.chunks) and index not in self._early_chunks:
            self._early_chunks[index] = chunk
            self.nbytes += len(chunk)
        while len(self.chunks) in self._early_chunks:
            self._requested_s.pop(len(self.chunks), None)
            self.chunks.append(self._early_chunks.pop(len(self.chunks)))

    def handle_message(self, now: float, source: int, message: bytes) -> None:
        kind, index = _HEADER.unpack_from(message)
        if kind == Kind.CHUNK:
            self.add_chunk(index, message[_HEADER.size :])
        else:
            self._waiting_s[index][source] = now
        self.exchange_chunks(now)

    def exchange_chunks(self, now: float) -> None:
        """Send the requests that are due, and answer those that can be answered."""
        for index in range(len(self.chunks), len(self.chunks) + _WINDOW_CHUNKS):
            is_due = now - self._requested_s.get(index, -math.inf) >= _REQUEST_TIMEOUT_S
            if not is_due or index in self._early_chunks:
                continue
            source, request = self._select_source(now), _HEADER.pack(Kind.CHUNK_REQUEST, index)
            if source is not None and self._mesh.send(now, source, request, TrafficClass.CONTROL):
                self._requested_s[index] = now
        for index in [index for index in self._waiting_s if index < len(self.chunks)]:
            message = _HEADER.pack(Kind.CHUNK, index) + self.chunks[index]
            for node_id, requested_s in self._waiting_s.pop(index).items():
                is_expired = now - requested_s >= _REQUEST_TIMEOUT_S
                if not (is_expired or self._mesh.send(now, node_id, message, TrafficClass.BASE)):
                    self._waiting_s[index][node_id] = requested_s
