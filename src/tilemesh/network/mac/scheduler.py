"""Chooses the next frame among all links of one node.

Handshakes, acknowledgements and probes go first, but cannot starve data. Data is scheduled by
weighted fair queueing over the traffic classes, and round robin over the links within a class.
"""

import math
from collections.abc import Container
from typing import Final

from tilemesh.network.link import frames
from tilemesh.network.link.link import Link
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.link.retry_timer import ACK_DELAY_S
from tilemesh.network.link.send_queue import FrameBody
from tilemesh.network.mac.contention import Contention
from tilemesh.network.packets import CLASS_COUNT, URGENT_CLASSES
from tilemesh.protocol.hardware import TrafficClass, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES

CLASS_WEIGHTS: Final = (64, 32, 24, 6, 6, 1.5, 24, 1.5)
"""By traffic class: the relative share of the radio while several classes are backlogged."""

_MAX_CONSECUTIVE_CONTROL_FRAMES: Final = 3
_PAIR_OVERHEAD_BYTES: Final = 23
"""Bytes of a two-entry bundle outside one body."""
_CLASSES: Final = tuple(TrafficClass)
_CLASSES_BY_MASK: Final = tuple(
    tuple(traffic_class for traffic_class in range(CLASS_COUNT) if mask >> traffic_class & 1)
    for mask in range(1 << CLASS_COUNT)
)


class Scheduler:
    def __init__(self, context: LinkContext, contention: Contention | None) -> None:
        self.wakeup_at = math.inf
        """When a link timer is next due, as of the last `pop_transmission` that returned None."""
        self._context = context
        self._contention = contention
        self._control_frame_count = 0
        self._virtual_time = 0.0
        self._finish_times = [0.0] * CLASS_COUNT
        self._class_bytes = [0] * CLASS_COUNT

    def get_class_bytes(self) -> dict[str, int]:
        """Return the payload bytes transmitted in each class, retransmissions included."""
        return {
            traffic_class.name.lower(): byte_count
            for traffic_class, byte_count in zip(_CLASSES, self._class_bytes, strict=True)
            if byte_count
        }

    def pop_transmission(self, now: float) -> Transmission | None:
        contention = self._contention
        if contention is None:
            return self._choose_frame(now, ())
        if retry := contention.pop_retry(now):
            return retry
        if transmission := self._choose_frame(now, contention.deferred):
            return contention.start_attempt(now, transmission)
        if contention.deferred:
            self.wakeup_at = min(self.wakeup_at, contention.get_deadline())
        return None

    def _choose_frame(self, now: float, busy_channels: Container[int]) -> Transmission | None:
        context = self._context
        while context.broadcasts:
            broadcast = context.broadcasts.popleft()
            if broadcast.channel not in busy_channels:
                air_bytes = len(broadcast.frame) + FRAME_OVERHEAD_BYTES
                context.rate_controller.record_sent(now, air_bytes)
                context.counters["broadcast_bytes"] += air_bytes
                return broadcast
        active_links = context.active_links
        wakeup_at, classes, control_links, data_links = math.inf, 0, [], []
        for link in list(active_links.values()):
            if link.channel in busy_channels:
                continue
            if now >= link.wakeup_at and not link.refresh(now):
                del active_links[link.peer]
                continue
            if link.sendable_classes:
                classes |= link.sendable_classes
                data_links.append(link)
            if link.wakeup_at < wakeup_at:
                wakeup_at = link.wakeup_at
            if link.is_control_due:
                control_links.append(link)
        control_limit = 1 if classes & URGENT_CLASSES else _MAX_CONSECUTIVE_CONTROL_FRAMES
        if control_links and not (classes and self._control_frame_count >= control_limit):
            return self._transmit_control(now, control_links, classes)
        if classes:
            return self._transmit_data(now, data_links, self._choose_class(classes))
        self.wakeup_at = wakeup_at
        self._context.rate_controller.record_idle(now)
        return None

    def _choose_class(self, classes: int) -> int:
        classes = classes & ~(1 << TrafficClass.APPEARANCE) or classes
        return min(_CLASSES_BY_MASK[classes], key=self._finish_times.__getitem__)

    def _transmit_control(self, now: float, links: list[Link], classes: int) -> Transmission:
        context = self._context
        links.sort(key=lambda link: (not link.has_router_peer, link.last_sent_at))
        first = links[0]
        if not first.has_router_peer and (len(links) > 2 or not first.sendable_classes):
            links += self._list_early_acks(now)
        links = [link for link in links if link.channel == first.channel]
        if first.has_router_peer or len(links) <= (2 if first.sendable_classes else 1):
            return self._transmit_frame(now, first, self._get_piggyback_class(first, classes))
        # A receiver with many senders gets few turns to send, so it answers several at once.
        count = (context.frame_bytes - frames.BUNDLE_HEADER_BYTES) // frames.MAX_BUNDLE_ENTRY_BYTES
        entries = [(link.peer, link.pop_frame(now, None)[0]) for link in links[:count]]
        frame = frames.encode_bundle(context.node_id, entries)
        return self._record_frame(now, tuple(peer for peer, _ in entries), frame, None, None)

    def _list_early_acks(self, now: float) -> list[Link]:
        """Return the links to scouts whose delayed acknowledgement can join a bundle now."""
        return [
            link
            for link in self._context.active_links.values()
            if link.receive_window.ack_at < now + 0.7 * ACK_DELAY_S
            and not link.has_router_peer
            and not link.is_control_due
            and not link.queue.byte_count
        ]

    def _get_piggyback_class(self, link: Link, all_classes: int) -> int | None:
        """Return the class of data to add to a control frame, unless another has its turn."""
        if not link.sendable_classes:
            return None
        traffic_class = self._choose_class(link.sendable_classes)
        if link.get_multicast_position(traffic_class):
            return None
        earliest = max(self._virtual_time, self._finish_times[self._choose_class(all_classes)])
        slack = self._context.frame_bytes / CLASS_WEIGHTS[traffic_class]
        return traffic_class if self._finish_times[traffic_class] <= earliest + slack else None

    def _transmit_data(self, now: float, links: list[Link], traffic_class: int) -> Transmission:
        links = [link for link in links if link.sendable_classes >> traffic_class & 1]
        link = min(links, key=lambda link: link.last_sent_at)
        if link.send_window.lost or not link.get_multicast_position(traffic_class):
            return self._transmit_frame(now, link, traffic_class)
        # The link that is furthest behind goes first, so that it catches up with its partner.
        positions = {
            other: position
            for other in links
            if (position := other.get_multicast_position(traffic_class))
        }
        earliest = min(positions.values())
        group = [other for other, position in positions.items() if position == earliest]
        if len(group) == 1 or group[0].channel != group[1].channel:
            return self._transmit_frame(now, group[0], traffic_class)
        return self._transmit_pair(now, group[0], group[1], traffic_class)

    def _transmit_frame(self, now: float, link: Link, traffic_class: int | None) -> Transmission:
        frame, body = link.pop_frame(now, traffic_class)
        return self._record_frame(now, (link.peer,), frame, body, traffic_class)

    def _transmit_pair(
        self, now: float, first: Link, second: Link, traffic_class: int
    ) -> Transmission:
        """Send the next fragment of one multicast payload on two links at once."""
        space = self._context.frame_bytes - _PAIR_OVERHEAD_BYTES
        first_frame, body = first.pop_multicast_frame(now, traffic_class, space)
        second_frame, _ = second.pop_multicast_frame(now, traffic_class, space)
        entries = (first.peer, first_frame), (second.peer, second_frame)
        shared = body.data[2:]  # Only the fragment number, the second byte, can differ.
        frame = frames.encode_bundle(self._context.node_id, entries, shared)
        self._context.counters["multicast_frames"] += 1
        return self._record_frame(now, (first.peer, second.peer), frame, body, traffic_class)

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
            self._control_frame_count += 1
            return Transmission(recipients, frame)
        counters["data_frames"] += 1
        self._control_frame_count = 0
        self._virtual_time = max(self._virtual_time, self._finish_times[traffic_class])
        self._finish_times[traffic_class] = (
            self._virtual_time + air_bytes / CLASS_WEIGHTS[traffic_class]
        )
        class_bytes = []
        for body_class, byte_count in body.class_bytes.items():
            self._class_bytes[body_class] += byte_count
            class_bytes.append((_CLASSES[body_class], byte_count))
        return Transmission(recipients, frame, tuple(class_bytes))
