"""What every node of an alternative shares with Tilemesh: mesh, pose, navigation and positions."""

import functools
import operator
from collections import Counter, deque
from enum import IntEnum
from typing import Any, Final, cast

import msgspec

from tilemesh.network.mesh import Mesh
from tilemesh.nodes.batching_mesh import BatchingMesh
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.navigation.messages import NAVIGATION_MESSAGE_TYPES, PeerMessage
from tilemesh.nodes.navigation.navigation import Navigation
from tilemesh.nodes.position_messages import POSITION_MESSAGE_TYPES, DroneState, PositionBatch
from tilemesh.nodes.priority_region import PriorityRegion, TaskStatus
from tilemesh.protocol.hardware import Platform, SensorFrame
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan

_TICK_S: Final = 0.5
_LOAD_WINDOW_TICKS: Final = 40
_DECODER: Final = msgspec.msgpack.Decoder(
    functools.reduce(
        operator.or_,
        (*NAVIGATION_MESSAGE_TYPES, *POSITION_MESSAGE_TYPES, PriorityRegion, TaskStatus),
    )
)


class Kind(IntEnum):
    """The first byte of an alternative's own payloads. No message of Tilemesh starts with one."""

    UPLOAD = 0
    ACKNOWLEDGEMENT = 1
    CHUNK_REQUEST = 2
    CHUNK = 3


class MeshEndpoint(MeshNode):
    """A node that flies as Tilemesh's do, and calls `_run_tick` every `_TICK_S`."""

    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._plan, self._platform = plan, platform
        self._raw_mesh = cast(Mesh, super(BatchingMesh, self._mesh))
        """The same mesh without the batch codec, which accepts only Tilemesh's messages."""
        self._navigation = Navigation(self._context) if plan.navigation.mode == "explore" else None
        self._tick_s = now
        self._counts: Counter[str] = Counter()

    def _handle_payload(self, now: float, source: int, payload: bytes) -> None:
        """Handle a payload that starts with a `Kind`."""

    def _run_tick(self, now: float) -> None:
        """Run the periodic work."""

    def handle_radio_frame(self, now: float, frame: bytes, distance_m: float, age_s: float) -> None:
        for source, payload in self._mesh.handle_frame(now, frame, distance_m, age_s):
            if payload[0] < len(Kind):
                self._handle_payload(now, source, payload)
            else:
                self._handle_message(now, source, _DECODER.decode(payload))

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if isinstance(message, DroneState | PositionBatch):
            self._context.reporter.handle_message(now, source, message)
        elif self._navigation and isinstance(message, PeerMessage | PriorityRegion):
            self._navigation.handle_message(now, source, message)

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:
        if self._navigation:
            self._navigation.handle_sensor_frame(now, frame)

    def poll(self, now: float) -> None:
        if self._navigation:
            self._navigation.poll(now, False)
        self._mesh.poll(now)
        if now >= self._tick_s:
            self._tick_s = now + _TICK_S
            self._run_tick(now)

    def get_deadline(self) -> float:
        deadline_s = min(self._mesh.get_deadline(), self._tick_s)
        return min(deadline_s, self._navigation.deadline_s) if self._navigation else deadline_s

    def get_memory_bytes(self) -> int:
        return self._context.nbytes + (self._navigation.nbytes if self._navigation else 0)

    def get_status(self) -> dict[str, Any]:
        status = {**super().get_status(), "counts": dict(self._counts)}
        return status | self._navigation.get_status() if self._navigation else status


class Drone(MeshEndpoint):
    """Reports its position, from which relays learn that they are needed."""

    def poll(self, now: float) -> None:
        super().poll(now)
        self._context.reporter.poll(now)

    def get_deadline(self) -> float:
        return min(super().get_deadline(), self._context.reporter.deadline_s)


class Relay(Drone):
    """A drone that lands at a replica's station, and only forwards frames."""

    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._loads: deque[float] = deque(maxlen=_LOAD_WINDOW_TICKS)

    def _run_tick(self, now: float) -> None:
        self._loads.append(self._mesh.get_load())

    def get_status(self) -> dict[str, Any]:
        """Report the radio load of 20 s as `leading`: `hottest_leader` is the busiest relay."""
        return {**super().get_status(), "leading": {0: round(1000 * sum(self._loads))}}
