"""Reliable delivery from scouts to the tablet, and the node roles that both systems share.

A message is frozen once sent, is retransmitted until acknowledged, and is handled exactly once
per boot of the tablet. Messages may be handled out of order.
"""

import math
import struct
from abc import ABC, abstractmethod
from collections import Counter, deque
from collections.abc import Collection
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, Final, NamedTuple

from benchmarks.alternatives import map_log
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import Platform, SensorFrame
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.radio import Send, SendReport, TrafficClass

_HEADER: Final = struct.Struct(">BHH")
"""Kind, 16 bits of the scout's boot id, sequence number."""
_MAX_TIMEOUT_S: Final = 35.0
"""Longer than the lifetime of any packet in the mesh."""
_MESSAGE_OVERHEAD_BYTES: Final = 500
_LOAD_WINDOW_TICKS: Final = 40
TICK_S: Final = 0.5


class Kind(IntEnum):
    """The first byte of every message."""

    UPLOAD = 0
    ACKNOWLEDGEMENT = 1
    CHUNK_REQUEST = 2
    CHUNK = 3


class Sender(NamedTuple):
    node_id: int
    boot: int


class MeshEndpoint:
    """A node that calls `_run_tick` every `TICK_S`."""

    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        self._node_id, self._plan, self._platform = node_id, plan, platform
        self._mesh = Mesh(node_id, plan, platform, now)
        self._tick_s = now
        self._counts: Counter[str] = Counter()

    def _handle_message(self, now: float, source: int, message: bytes) -> None:
        """Handle a message that is addressed to this node."""

    def _run_tick(self, now: float) -> None:
        """Run the periodic work."""

    def handle_radio_frame(self, now: float, frame: bytes, distance_m: float, age_s: float) -> None:
        for source, message in self._mesh.handle_frame(now, frame, distance_m, age_s):
            self._handle_message(now, source, message)

    def handle_send_report(self, now: float, report: SendReport) -> None:
        self._mesh.handle_send_report(now, report)

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None:
        raise TypeError(f"{type(self).__name__} has no sensor")

    def poll(self, now: float) -> None:
        self._mesh.poll(now)
        if now >= self._tick_s:
            self._tick_s = now + TICK_S
            self._run_tick(now)

    def pop_transmission(self, now: float) -> Send | None:
        return self._mesh.pop_transmission(now)

    def get_deadline(self) -> float:
        return min(self._mesh.get_deadline(), self._tick_s)

    def get_memory_bytes(self) -> int:
        return self._mesh.get_memory_bytes()

    def get_status(self) -> dict[str, Any]:
        return {"mesh": self._mesh.get_status(), "counts": dict(self._counts)}


class Relay(MeshEndpoint):
    """A landed drone that forwards frames."""

    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._loads: deque[float] = deque(maxlen=_LOAD_WINDOW_TICKS)

    def _run_tick(self, now: float) -> None:
        self._loads.append(self._mesh.get_load())

    def get_status(self) -> dict[str, Any]:
        """Report the radio load of 20 s as `leading`: `hottest_leader` is the busiest relay."""
        return {**super().get_status(), "leading": {0: round(1000 * sum(self._loads))}}


@dataclass(slots=True)
class _Upload:
    message: bytes
    tiles: Collection[int]
    traffic_class: TrafficClass
    sent_s: float = -math.inf
    send_count: int = 0


class Uplink:
    """A scout's unacknowledged messages. The caller limits their count."""

    def __init__(
        self, mesh: Mesh, boot_id: int, counts: Counter[str], min_timeout_s: float = 6.0
    ) -> None:
        self._min_timeout_s = min_timeout_s
        self._mesh, self._boot, self._counts = mesh, boot_id & 0xFFFF, counts
        self._uploads: dict[int, _Upload] = {}
        self._sequence = 0
        self._round_trip_s = 1.0
        self.busy_tiles: set[int] = set()
        """The tiles of all unacknowledged messages."""

    @property
    def nbytes(self) -> int:
        return sum(len(item.message) + _MESSAGE_OVERHEAD_BYTES for item in self._uploads.values())

    def count_uploads(self, traffic_class: TrafficClass | None = None) -> int:
        return sum(traffic_class in (None, item.traffic_class) for item in self._uploads.values())

    def send(
        self, now: float, body: bytes, tiles: Collection[int], traffic_class: TrafficClass
    ) -> None:
        self._sequence += 1
        message = _HEADER.pack(Kind.UPLOAD, self._boot, self._sequence) + body
        self._uploads[self._sequence] = _Upload(message, tiles, traffic_class)
        self.busy_tiles.update(tiles)
        self.transmit_due(now)

    def transmit_due(self, now: float) -> None:
        for sequence, upload in self._uploads.items():
            timeout_s = max(self._min_timeout_s, 3 * self._round_trip_s) * upload.send_count
            is_due = now - upload.sent_s >= min(timeout_s, _MAX_TIMEOUT_S)
            if not is_due or self._mesh.is_queued(TABLET_ID, sequence):
                continue
            if self._mesh.send(now, TABLET_ID, upload.message, upload.traffic_class, key=sequence):
                self._counts["retransmitted_bytes"] += len(upload.message) * (upload.send_count > 0)
                upload.sent_s = now
                upload.send_count += 1

    def handle_acknowledgement(self, now: float, message: bytes) -> None:
        _, boot, sequence = _HEADER.unpack(message)
        if boot != self._boot or (upload := self._uploads.pop(sequence, None)) is None:
            return
        self.busy_tiles.difference_update(upload.tiles)
        sample_s = now - upload.sent_s
        if upload.send_count == 1:
            self._round_trip_s = max(sample_s, 0.7 * self._round_trip_s + 0.3 * sample_s)
        else:
            self._round_trip_s = min(1.5 * self._round_trip_s, _MAX_TIMEOUT_S)


class Collector(MeshEndpoint, ABC):
    """The tablet: acknowledges uploads, drops duplicates and logs its map."""

    def __init__(self, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(TABLET_ID, plan, platform, now)
        self._handled: set[tuple[int, bytes]] = set()

    @abstractmethod
    def _handle_upload(self, now: float, sender: Sender, body: bytes) -> None: ...

    def _handle_message(self, now: float, source: int, message: bytes) -> None:
        identifier = message[1 : _HEADER.size]
        self._mesh.send(
            now, source, bytes([Kind.ACKNOWLEDGEMENT]) + identifier, TrafficClass.REPLICATION
        )
        if (source, identifier) in self._handled:
            self._counts["duplicate_bytes"] += len(message)
            return
        self._handled.add((source, identifier))
        self._counts.update(upload_bytes=len(message), uploads=1)
        _, boot, _ = _HEADER.unpack_from(message)
        self._handle_upload(now, Sender(source, boot), message[_HEADER.size :])

    def _log_tile(self, now: float, tile: int, data: bytes) -> None:
        map_log.append_row(self._platform.disk.database, map_log.MapRow(now, tile, data))

    def _run_tick(self, now: float) -> None:
        map_log.commit_rows(self._platform.disk, now)
