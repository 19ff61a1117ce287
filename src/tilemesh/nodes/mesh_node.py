"""What all roles share: a mesh endpoint and the coding of messages."""

import functools
import math
import operator
from abc import ABC, abstractmethod
from collections.abc import Hashable
from typing import Any, Final

import msgspec

from tilemesh.localization.corrected_platform import CorrectedPlatform
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.alert_messages import ALERT_MESSAGE_TYPES
from tilemesh.nodes.batch_codec import BatchCodec
from tilemesh.nodes.batching_mesh import BatchingMesh
from tilemesh.nodes.coverage_messages import Coverage
from tilemesh.nodes.feed_messages import FEED_MESSAGE_TYPES
from tilemesh.nodes.flight_orders import read_order
from tilemesh.nodes.navigation.messages import NAVIGATION_MESSAGE_TYPES
from tilemesh.nodes.point_exchange import PointOffer
from tilemesh.nodes.position_messages import POSITION_MESSAGE_TYPES
from tilemesh.nodes.position_reporter import PositionReporter
from tilemesh.nodes.priority_region import PriorityRegion, TaskStatus
from tilemesh.nodes.revalidation_messages import REVALIDATION_MESSAGE_TYPES
from tilemesh.protocol.flight_order import FlightOrder
from tilemesh.protocol.hardware import Platform, SensorFrame, TrafficClass
from tilemesh.protocol.joined_plan import select_team_plan
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.pose_error import PoseState
from tilemesh.protocol.radio import Send, SendReport
from tilemesh.replication.registers.messages import REGISTER_MESSAGE_TYPES
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.wire import MESSAGE_TYPES, encode_message

_DECODER: Final = msgspec.msgpack.Decoder(
    functools.reduce(
        operator.or_,
        (
            *MESSAGE_TYPES,
            *FEED_MESSAGE_TYPES,
            *POSITION_MESSAGE_TYPES,
            *REVALIDATION_MESSAGE_TYPES,
            Coverage,
            PointOffer,
            *NAVIGATION_MESSAGE_TYPES,
            PriorityRegion,
            TaskStatus,
            *REGISTER_MESSAGE_TYPES,
            *ALERT_MESSAGE_TYPES,
        ),
    )
)
_BATCH_CODEC: Final = BatchCodec(_DECODER.type)
SENSOR_PIXEL_BYTES: Final = 7
_MARGIN_PIXEL_COUNT: Final = 64 * 48
"""The roles' memory margins include a buffered sensor frame of this size."""


def count_excess_frame_bytes(pixel_count: int) -> int:
    """Return the part of a buffered sensor frame that the roles' memory margins do not cover."""
    return SENSOR_PIXEL_BYTES * max(0, pixel_count - _MARGIN_PIXEL_COUNT)


class NodeContext:
    """The resources of one boot of one node, shared by its components."""

    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        self.node_id = node_id
        self.plan = plan
        self.team_plan = select_team_plan(plan, node_id)
        """What the drone flies by. It is `plan`, unless the drone has joined that sortie."""
        flown_s = max(now - plan.get_launch_time_s(node_id), 0)
        self.platform = platform = CorrectedPlatform(platform, self.team_plan, flown_s)
        self.placement = plan_shards(plan)
        self.model = SceneModel(plan.merge_rule, platform.charge_operations)
        self.mesh = BatchingMesh(node_id, plan, platform, now, _BATCH_CODEC)
        self.is_order_confirmed = platform.is_launch_boot and now <= plan.sortie.launch_s
        """The mesh's shared value lacks no order from before this boot; see `flight_orders`."""
        self.reporter = PositionReporter(self, now)
        self.observed_s = -math.inf
        """When the last frame came that had readings and a trusted pose."""

    @property
    def nbytes(self) -> int:
        table_bytes = self.placement.nbytes + self.reporter.nbytes
        return self.mesh.get_memory_bytes() + self.platform.nbytes + table_bytes

    def send_message(
        self,
        now: float,
        destination: int,
        message: Message,
        traffic_class: TrafficClass,
        *,
        key: Hashable | None = None,
        priority: int = 0,
        is_expendable: bool = False,
    ) -> bool:
        """Queue `message`; return False if the mesh has no room for it."""
        payload = encode_message(message)
        return self.mesh.send(
            now,
            destination,
            payload,
            traffic_class,
            key=key,
            priority=priority,
            is_expendable=is_expendable,
        )


class MeshNode(ABC):
    """Implements the radio side of `protocol.hardware.Node`."""

    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        self._context = NodeContext(node_id, plan, platform, now)
        self._mesh = self._context.mesh
        self._malformed_message_count = 0
        self._available_memory_bytes = plan.memory_bytes

    @abstractmethod
    def _handle_message(self, now: float, source: int, message: Message) -> None: ...

    @abstractmethod
    def poll(self, now: float) -> None: ...

    @abstractmethod
    def get_deadline(self) -> float: ...

    @abstractmethod
    def get_memory_bytes(self) -> int: ...

    def handle_radio_frame(self, now: float, frame: bytes, distance_m: float, age_s: float) -> None:
        for source, payload in self._mesh.handle_frame(now, frame, distance_m, age_s):
            try:
                message = _DECODER.decode(payload)
            except msgspec.DecodeError:
                self._malformed_message_count += 1
            else:
                self._handle_message(now, source, message)

    def handle_send_report(self, now: float, report: SendReport) -> None:
        self._mesh.handle_send_report(now, report)

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None:
        platform, frame_bytes = self._context.platform, count_excess_frame_bytes(frame.depth.size)
        frame_bytes += 0 if frame.thermal is None else frame.thermal.nbytes
        self._available_memory_bytes = self._context.plan.memory_bytes - frame_bytes
        frame = platform.correct_frame(now, frame)
        if (frame.depth > 0).any() and platform.pose_state is not PoseState.LOST:
            self._context.observed_s = now
        self._handle_corrected_frame(now, frame)

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:  # noqa: B027
        """Ignore the frame. Every exploring drone gets frames, whatever its role."""

    def pop_transmission(self, now: float) -> Send | None:
        return self._mesh.pop_transmission(now)

    def get_flight_order(self) -> FlightOrder:
        return read_order(self._mesh, self._context.plan).order

    def get_status(self) -> dict[str, Any]:
        localizer = self._context.platform.localizer
        return {
            "pose": localizer.get_status() if localizer else {},
            "mesh": self._mesh.get_status(),
            "malformed_messages": self._malformed_message_count,
        }
