"""What both kinds of radio share: weighted fair queueing over the traffic classes, and counters."""

import math
from abc import ABC, abstractmethod
from typing import Final

from tilemesh.network.link.link import Link
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.link.send_queue import FrameBody
from tilemesh.network.packets import CLASS_COUNT, IDLE_CLASSES
from tilemesh.protocol.hardware import TrafficClass, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES

CLASS_WEIGHTS: Final = (64, 32, 24, 6, 6, 1.5, 24, math.inf)
"""By traffic class: the relative share of the radio while several classes are backlogged.

Appearance has no share. It is chosen only when no other class is, and is charged nothing.
"""

_CLASSES: Final = tuple(TrafficClass)
_CLASSES_BY_MASK: Final = tuple(
    tuple(traffic_class for traffic_class in range(CLASS_COUNT) if mask >> traffic_class & 1)
    for mask in range(1 << CLASS_COUNT)
)


class Scheduler(ABC):
    """Chooses the next frame among all links of one node."""

    def __init__(self, context: LinkContext) -> None:
        self.wakeup_at = math.inf
        """When a link timer is next due, as of the last `pop_transmission` that returned None."""
        self._context = context
        self._virtual_time = 0.0
        self._finish_times = [0.0] * CLASS_COUNT
        self._class_bytes = [0] * CLASS_COUNT

    @abstractmethod
    def pop_transmission(self, now: float) -> Transmission | None: ...

    def handle_reception(self, now: float, link: Link, age_s: float) -> None:  # noqa: B027
        """Note that `link` has received a frame that ended `age_s` ago."""

    def is_answer_due(self, now: float) -> bool:
        return False

    def get_class_bytes(self) -> dict[str, int]:
        """Return the payload bytes transmitted in each class, retransmissions included."""
        return {
            traffic_class.name.lower(): byte_count
            for traffic_class, byte_count in zip(_CLASSES, self._class_bytes, strict=True)
            if byte_count
        }

    def _choose_class(self, classes: int) -> int:
        classes = classes & ~IDLE_CLASSES or classes
        return min(_CLASSES_BY_MASK[classes], key=self._finish_times.__getitem__)

    def _pop_broadcast(self, now: float) -> Transmission:
        broadcast = self._context.broadcasts.popleft()
        air_bytes = len(broadcast.frame) + FRAME_OVERHEAD_BYTES
        self._context.rate_controller.record_sent(now, air_bytes)
        self._context.counters["broadcast_bytes"] += air_bytes
        return broadcast

    def _record_frame(
        self,
        now: float,
        recipients: tuple[int, ...],
        frame: bytes,
        body: FrameBody | None,
        traffic_class: int | None,
    ) -> Transmission:
        """Charge `frame` to the radio and, if it has a `body`, to `traffic_class`."""
        counters, air_bytes = self._context.counters, len(frame) + FRAME_OVERHEAD_BYTES
        self._context.rate_controller.record_sent(now, air_bytes)
        counters["sent_bytes"] += air_bytes
        if body is None or traffic_class is None:
            counters["control_frames"] += 1
            return Transmission(recipients, frame)
        counters["data_frames"] += 1
        self._virtual_time = max(self._virtual_time, self._finish_times[traffic_class])
        self._finish_times[traffic_class] = (
            self._virtual_time + air_bytes / CLASS_WEIGHTS[traffic_class]
        )
        class_bytes = []
        for body_class, byte_count in body.class_bytes.items():
            self._class_bytes[body_class] += byte_count
            class_bytes.append((_CLASSES[body_class], byte_count))
        return Transmission(recipients, frame, tuple(class_bytes))
