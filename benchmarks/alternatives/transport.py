"""Reliable delivery from scouts to the tablet.

A message is frozen once sent, is retransmitted until acknowledged, and is handled exactly once
per boot of the tablet. Messages are handled in order only if they share a tile.
"""

import bisect
import itertools
import math
import struct
from abc import abstractmethod
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from typing import Final, NamedTuple

from benchmarks.alternatives import map_log
from benchmarks.alternatives.endpoint import Kind, MeshEndpoint
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.radio import TrafficClass

_HEADER: Final = struct.Struct(">BHH")
"""Kind, 16 bits of the scout's boot id, sequence number."""
_NOVELTY_SCALE: Final = 255
"""An acknowledgement ends with the share of the message that was new to the tablet."""
_MAX_TIMEOUT_S: Final = 35.0
"""Longer than the lifetime of any packet in the mesh."""
_PRIORITY_NOVELTIES: Final = (0.08, 0.16, 0.32)
_MESSAGE_OVERHEAD_BYTES: Final = 500


class Sender(NamedTuple):
    node_id: int
    boot: int


@dataclass(slots=True)
class _Upload:
    message: bytes
    tiles: Collection[int]
    traffic_class: TrafficClass
    sent_s: float = -math.inf
    send_count: int = 0


class Uplink:
    """A scout's unacknowledged messages. Only the oldest `window` of them are in flight."""

    def __init__(
        self, mesh: Mesh, boot_id: int, counts: Counter[str], window: int, min_timeout_s: float
    ) -> None:
        self._window, self._min_timeout_s = window, min_timeout_s
        self._mesh, self._boot, self._counts = mesh, boot_id & 0xFFFF, counts
        self._uploads: dict[int, _Upload] = {}
        self._sequence = 0
        self._round_trip_s = 1.0
        self.busy_tiles: Counter[int] = Counter()
        """By tile, the unacknowledged messages that carry it."""
        self.nbytes = 0
        self.novelty = 1.0
        """The recent share of the content that was new to the tablet. It sets the priority."""

    def count_uploads(self, traffic_class: TrafficClass | None = None) -> int:
        return sum(traffic_class in (None, item.traffic_class) for item in self._uploads.values())

    def send(
        self, now: float, body: bytes, tiles: Collection[int], traffic_class: TrafficClass
    ) -> None:
        self._sequence += 1
        message = _HEADER.pack(Kind.UPLOAD, self._boot, self._sequence) + body
        self._uploads[self._sequence] = _Upload(message, tiles, traffic_class)
        self.busy_tiles.update(tiles)
        self.nbytes += len(message) + _MESSAGE_OVERHEAD_BYTES
        self.transmit_due(now)

    def transmit_due(self, now: float) -> None:
        earlier_tiles: set[int] = set()
        for sequence, upload in itertools.islice(self._uploads.items(), self._window):
            is_blocked = not earlier_tiles.isdisjoint(upload.tiles)
            earlier_tiles.update(upload.tiles)
            timeout_s = max(self._min_timeout_s, 3 * self._round_trip_s) * upload.send_count
            is_due = now - upload.sent_s >= min(timeout_s, _MAX_TIMEOUT_S)
            if is_blocked or not is_due or self._mesh.is_queued(TABLET_ID, sequence):
                continue
            priority = bisect.bisect(_PRIORITY_NOVELTIES, self.novelty)
            if self._mesh.send(
                now,
                TABLET_ID,
                upload.message,
                upload.traffic_class,
                key=sequence,
                priority=priority,
            ):
                self._counts["retransmitted_bytes"] += len(upload.message) * (upload.send_count > 0)
                upload.sent_s = now
                upload.send_count += 1

    def handle_acknowledgement(self, now: float, message: bytes) -> None:
        _, boot, sequence = _HEADER.unpack_from(message)
        if boot != self._boot or (upload := self._uploads.pop(sequence, None)) is None:
            return
        self.busy_tiles -= Counter(upload.tiles)
        self.nbytes -= len(upload.message) + _MESSAGE_OVERHEAD_BYTES
        if upload.traffic_class is TrafficClass.FEED:
            self.novelty += 0.4 * (message[-1] / _NOVELTY_SCALE - self.novelty)
        sample_s = now - upload.sent_s
        if upload.send_count == 1:
            self._round_trip_s = max(sample_s, 0.7 * self._round_trip_s + 0.3 * sample_s)
        else:
            self._round_trip_s = min(1.5 * self._round_trip_s, _MAX_TIMEOUT_S)


class Collector(MeshEndpoint):
    """The tablet: acknowledges uploads, drops duplicates and logs its map."""

    def __init__(self, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(TABLET_ID, plan, platform, now)
        self._acknowledgements: dict[tuple[int, bytes], bytes] = {}

    @abstractmethod
    def _handle_upload(self, now: float, sender: Sender, body: bytes) -> float:
        """Add `body` to the map, and return the share of it that was new."""

    def _handle_payload(self, now: float, source: int, message: bytes) -> None:
        identifier = message[1 : _HEADER.size]
        key = source, identifier
        if key in self._acknowledgements:
            self._counts["duplicate_bytes"] += len(message)
        else:
            self._counts.update(upload_bytes=len(message), uploads=1)
            _, boot, _ = _HEADER.unpack_from(message)
            novelty = self._handle_upload(now, Sender(source, boot), message[_HEADER.size :])
            code = round(novelty * _NOVELTY_SCALE)
            self._acknowledgements[key] = bytes([Kind.ACKNOWLEDGEMENT, *identifier, code])
        self._raw_mesh.send(now, source, self._acknowledgements[key], TrafficClass.REPLICATION)

    def _log_tile(self, now: float, tile: int, data: bytes) -> None:
        map_log.append_row(self._platform.disk.database, map_log.MapRow(now, tile, data))

    def _run_tick(self, now: float) -> None:
        map_log.commit_rows(self._platform.disk, now)
