"""Fills the transceiver's queue: weighted fair queueing over the traffic classes of all links.

When each frame is on the air is the transceiver's decision.
"""

import math
from typing import Final

from tilemesh.network.link.link import Link
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.packets import CLASS_COUNT, IDLE_CLASSES, PRIORITY_CLASSES
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.protocol.radio import QUEUE_FRAMES, Send, SendReport, TrafficClass

CLASS_WEIGHTS: Final = (64, 32, 24, 6, 6, 1.5, 24, math.inf)
"""By traffic class: the relative share of the radio while several classes are backlogged.

Appearance has no share. It is chosen only when no other class is, and is charged nothing.
"""

_PRIORITY_RESERVE: Final = 3
"""Slots of the transceiver that the other classes leave free."""
_CLASSES_BY_MASK: Final = tuple(
    tuple(traffic_class for traffic_class in range(CLASS_COUNT) if mask >> traffic_class & 1)
    for mask in range(1 << CLASS_COUNT)
)


class Scheduler:
    def __init__(self, context: LinkContext) -> None:
        self.wakeup_at = math.inf
        """When a link timer is next due, as of the last `pop_transmission` that returned None."""
        self._context = context
        self._virtual_time = 0.0
        self._finish_times = [0.0] * CLASS_COUNT
        self._class_bytes = [0] * CLASS_COUNT
        self._token = 0
        self._queued: dict[int, Link | None] = {}
        """By token, the link of each frame in the transceiver; None for a broadcast."""

    def pop_transmission(self, now: float) -> Send | None:
        context = self._context
        if context.broadcasts and None not in self._queued.values():
            send = context.broadcasts.popleft()
            air_bytes = (len(send.frame) + FRAME_OVERHEAD_BYTES) * send.channel_mask.bit_count()
            context.load_meter.record_air_bytes(air_bytes)
            context.counters["broadcast_bytes"] += air_bytes
            self._token = send.token = self._token + 1
            self._queued[self._token] = None
            return send
        classes, self.wakeup_at = 0, math.inf
        for link in list(context.active_links.values()):
            if link.wakeup_at <= now and not link.refresh(now):
                del context.active_links[link.peer]
            elif link.is_control_due:
                return self._pop_frame(now, link, TrafficClass.CONTROL)
            else:
                classes |= link.sendable_classes
                self.wakeup_at = min(self.wakeup_at, link.wakeup_at)
        if len(self._queued) >= QUEUE_FRAMES - _PRIORITY_RESERVE:
            classes &= PRIORITY_CLASSES
        if not classes:
            return None
        candidates = _CLASSES_BY_MASK[classes & ~IDLE_CLASSES or classes]
        traffic_class = min(candidates, key=self._finish_times.__getitem__)
        links = context.active_links.values()
        link = min(
            (link for link in links if link.sendable_classes >> traffic_class & 1),
            key=lambda link: (len(link.in_flight), link.last_sent_at),
        )
        return self._pop_frame(now, link, traffic_class)

    def handle_report(self, now: float, report: SendReport) -> Link | None:
        """Return the link whose frame `report` is about."""
        link = self._queued.pop(report.token, None)
        self._context.load_meter.record_channel_load(now, report.channel_load)
        if link is not None:
            link.handle_report(now, report)
        return link

    def get_class_bytes(self) -> dict[str, int]:
        """Return the payload bytes given to the transceiver in each class."""
        return {
            traffic_class.name.lower(): byte_count
            for traffic_class, byte_count in zip(TrafficClass, self._class_bytes, strict=True)
            if byte_count
        }

    def _pop_frame(self, now: float, link: Link, traffic_class: int) -> Send:
        self._token += 1
        self._queued[self._token] = link
        send = link.pop_frame(now, traffic_class, self._token)
        self._context.counters["data_frames" if send.class_bytes else "control_frames"] += 1
        self._virtual_time = max(self._virtual_time, self._finish_times[traffic_class])
        self._finish_times[traffic_class] = (
            self._virtual_time
            + (len(send.frame) + FRAME_OVERHEAD_BYTES) / CLASS_WEIGHTS[traffic_class]
        )
        for body_class, byte_count in send.class_bytes:
            self._class_bytes[body_class] += byte_count
        return send
