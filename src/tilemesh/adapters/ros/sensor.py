"""The `Sensor` on ROS 2 topics. It decodes only the images that the plan's rate calls for."""

from typing import Final

from tilemesh.adapters.config import SensorConfig
from tilemesh.adapters.errors import DeviceError
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.ros.dds import CAMERA_INFO, IMAGE, POSE_TYPES, Participant
from tilemesh.adapters.ros.frames import (
    COLOR_COUNT,
    MAX_FRAME_AGE_S,
    FrameAssembler,
    IncompleteFrameError,
)
from tilemesh.protocol.devices import Clock
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.scenario.schema import SensorSection

_POSE_COUNT: Final = 256
_MAX_STEP_S: Final = 0.2
"""A longer interval between two reads is a stall of this process, not a silence of the device."""


class RosSensor:
    def __init__(
        self, config: SensorConfig, frame: LocalFrame, section: SensorSection, clock: Clock
    ) -> None:
        self.silence_s = 0.0
        """For how long a frame has been due."""
        self._config, self._clock, self._period_s = config, clock, 1 / section.rate_hz
        self._assembler = FrameAssembler(config, frame, section)
        self._participant = Participant(config.domain_id, config.interface)
        self._topics = {
            "depth_topic": (config.depth_topic, IMAGE, 1),
            "camera_info_topic": (config.camera_info_topic, CAMERA_INFO, 1),
            "pose_topic": (config.pose_topic, POSE_TYPES[config.pose_type], _POSE_COUNT),
        }
        if config.color_topic:
            self._topics["color_topic"] = config.color_topic, IMAGE, COLOR_COUNT
        if config.thermal_topic and config.thermal_info_topic:
            self._topics["thermal_topic"] = config.thermal_topic, IMAGE, COLOR_COUNT
            self._topics["thermal_info_topic"] = config.thermal_info_topic, CAMERA_INFO, 1
        self._subscriptions = {
            key: self._participant.subscribe(
                topic, kind, count, config.is_reliable and kind == IMAGE
            )
            for key, (topic, kind, count) in self._topics.items()
        }
        self._due_at = self._read_at = self._depth_at = clock.get_time()
        self._problem: str | None = None

    @property
    def thermal_problem(self) -> str | None:
        return self._assembler.thermal_problem

    def read_sensor(self) -> SensorFrame | None:
        assembler, subscriptions, now = self._assembler, self._subscriptions, self._clock.get_time()
        interval_s, self._read_at = min(now - self._read_at, _MAX_STEP_S), now
        if now < self._due_at:
            return None
        self.silence_s += interval_s
        if not assembler.has_depth:
            for message in subscriptions["depth_topic"].take_messages(1):
                assembler.set_depth(message)
                self._depth_at = now
        if not assembler.has_depth:
            return None
        self._take_other_messages()
        try:
            frame = assembler.pop_frame()
        except DeviceError as error:
            self._problem = str(error)
            is_late = now > self._depth_at + MAX_FRAME_AGE_S / 2
            if is_late or not isinstance(error, IncompleteFrameError):
                assembler.discard_depth()
            return None
        self.silence_s, self._problem = 0.0, None
        self._due_at = max(self._due_at + self._period_s, now + self._period_s / 2)
        return frame

    def describe_silence(self) -> str:
        """Return why the last reads have had no frame."""
        for key, subscription in self._subscriptions.items():
            topic, type_name, _ = self._topics[key]
            if subscription.has_publisher or key.startswith("thermal"):
                continue
            if subscription.has_unreliable_publisher:
                return f"sensor.is_reliable: the publisher of {topic} offers only best effort"
            return (
                f"sensor.{key}: nothing publishes {type_name} on {topic}, in domain "
                f"{self._config.domain_id} on {self._config.interface}"
            )
        if self._problem and self._read_at < self._depth_at + 2 * self._period_s + MAX_FRAME_AGE_S:
            return self._problem
        return f"sensor.depth_topic: no image on {self._config.depth_topic}"

    def _take_other_messages(self) -> None:
        assembler = self._assembler
        handlers = {
            "camera_info_topic": assembler.add_info,
            "pose_topic": assembler.add_pose,
            "color_topic": assembler.add_color,
            "thermal_topic": assembler.add_thermal,
            "thermal_info_topic": assembler.add_thermal_info,
        }
        for key in handlers.keys() & self._subscriptions.keys():
            for message in self._subscriptions[key].take_messages(self._topics[key][2]):
                handlers[key](message)
