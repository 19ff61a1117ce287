"""Medium access where each radio has its own budget: senders keep to their receivers' rates.

Handshakes, acknowledgements and probes go first, but cannot starve data. Data is scheduled by
weighted fair queueing over the traffic classes, and round robin over the links within a class.
"""

import math
from typing import Final

from tilemesh.network.link import frames
from tilemesh.network.link.link import Link
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.link.retry_timer import ACK_DELAY_S
from tilemesh.network.mac.scheduler import CLASS_WEIGHTS, Scheduler
from tilemesh.network.packets import URGENT_CLASSES
from tilemesh.protocol.hardware import Transmission

_MAX_CONSECUTIVE_CONTROL_FRAMES: Final = 3
_PAIR_OVERHEAD_BYTES: Final = 23
"""Bytes of a two-entry bundle outside one body."""


class PacedScheduler(Scheduler):
    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._control_frame_count = 0

    def pop_transmission(self, now: float) -> Transmission | None:
        if self._context.broadcasts:
            return self._pop_broadcast(now)
        if transmission := self._choose_frame(now):
            self._control_frame_count = (
                0 if transmission.class_bytes else self._control_frame_count + 1
            )
        return transmission

    def _choose_frame(self, now: float) -> Transmission | None:
        active_links = self._context.active_links
        wakeup_at, classes, control_links, data_links = math.inf, 0, [], []
        for link in list(active_links.values()):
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

    def _transmit_control(self, now: float, links: list[Link], classes: int) -> Transmission:
        context = self._context
        links.sort(key=lambda link: (not link.has_router_peer, link.last_sent_at))
        first = links[0]
        if not first.has_router_peer and (len(links) > 2 or not first.sendable_classes):
            links += self._list_early_acks(now)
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
        if len(group) == 1:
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
