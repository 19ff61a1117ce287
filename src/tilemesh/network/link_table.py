"""One node's links: demultiplexes received frames and schedules the radio.

Handshakes, acknowledgements and probes go first. Data is scheduled by weighted fair queueing over
the traffic classes, and round robin over the links within a class.
"""

import hashlib
import heapq
import math
import random
from typing import Any, Final

from tilemesh.network import frames
from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.frames import MalformedFrameError
from tilemesh.network.link import Link, LinkContext
from tilemesh.network.pacing import RateController
from tilemesh.network.packets import CLASS_COUNT, URGENT_CLASSES, Packet, decode_packet
from tilemesh.protocol.hardware import TrafficClass, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES, MissionPlan

CLASS_WEIGHTS: Final = (64, 32, 12, 6, 6, 1.5, 1.5)
"""By traffic class: the relative share of the radio while several classes are backlogged."""
LINK_LIMITS: Final = {"scout": 8, "replica": 128, "tablet": 1024}
"""Above this count, the least recently used idle link is evicted."""

_MAX_CONTROL_STREAK: Final = 3
_LINK_BYTES: Final = 1_500
_CHALLENGE_INTERVAL_S: Final = 0.05
_CLASSES: Final = tuple(TrafficClass)
_CLASSES_BY_MASK: Final = tuple(
    tuple(index for index in range(CLASS_COUNT) if mask >> index & 1)
    for mask in range(1 << CLASS_COUNT)
)


class LinkTable:
    def __init__(
        self, node_id: int, plan: MissionPlan, generator: random.Random, now: float
    ) -> None:
        role = plan.get_role(node_id)
        self.links: dict[int, Link] = {}
        self.wakeup_at = math.inf
        """When a link timer is next due, as of the last `pop_transmission` that returned None."""
        self.context = LinkContext(
            node_id=node_id,
            key=hashlib.blake2s(plan.key, person=b"tilemesh").digest(),
            frame_bytes=min(plan.radio.frame_bytes, frames.MAX_FRAME_BYTES),
            bytes_per_s=plan.radio.bytes_per_s,
            station_count=len(plan.stations),
            random=generator,
            buffer=PacketBuffer(role),
            rate_controller=RateController(now, plan.radio.bytes_per_s, len(plan.stations)),
        )
        self._plan = plan
        self._link_limit = LINK_LIMITS[role]
        self._challenged_at = -math.inf
        self._control_streak = 0
        self._virtual_time = 0.0
        self._finish_times = [0.0] * CLASS_COUNT
        self._class_bytes = [0] * CLASS_COUNT

    def get_link(self, peer: int) -> Link:
        """Return the link to `peer`, which is created without a session if there is none."""
        link = self.links.get(peer)
        if link is None:
            if len(self.links) >= self._link_limit:
                self.remove_link(min(self.links.values(), key=self._get_eviction_rank))
            link = self.links[peer] = Link(self.context, peer)
            self.context.buffer.memory_bytes += _LINK_BYTES
        return link

    def remove_link(self, link: Link) -> None:
        link.close()
        del self.links[link.peer]
        self.context.active_links.pop(link.peer, None)
        self.context.buffer.memory_bytes -= _LINK_BYTES

    def handle_frame(self, now: float, frame: bytes) -> list[Packet]:
        """Return the packets that `frame` completes. Invalid frames are counted and dropped."""
        context = self.context
        context.counters["received_frames"] += 1
        try:
            frame = frames.extract_frame(frame, context.node_id)
            sender, is_hello = frames.decode_prefix(frame)
            self._check_sender(sender)
            if is_hello:
                self._handle_hello(now, sender, frame)
                return []
            link = self.links.get(sender)
            completed = link.handle_frame(now, frame) if link else None
            if completed is None:
                self._reject_frame(now, sender)
                return []
            return [
                decode_packet(data, traffic_class, now, sender, context.node_id, self._plan)
                for traffic_class, data in completed
            ]
        except MalformedFrameError:
            context.counters["malformed_frames"] += 1
            return []

    def pop_transmission(self, now: float) -> Transmission | None:
        active_links = self.context.active_links
        wakeup_at, classes, control_links = math.inf, 0, []
        for link in list(active_links.values()):
            if now >= link.wakeup_at and not link.refresh(now):
                del active_links[link.peer]
                continue
            classes |= link.sendable_classes
            if link.wakeup_at < wakeup_at:
                wakeup_at = link.wakeup_at
            if link.is_control_due:
                control_links.append(link)
        streak_limit = 1 if classes & URGENT_CLASSES else _MAX_CONTROL_STREAK
        if control_links and not (classes and self._control_streak >= streak_limit):
            control_links.sort(key=self._get_control_rank)
            control_link = control_links[0]
            if len(control_links) > 1 and control_link.peer >= self.context.station_count:
                return self._transmit_control_bundle(now, control_links)
            return self._transmit(
                now, control_link, self._get_piggyback_class(control_link, classes)
            )
        if not classes:
            self.wakeup_at = wakeup_at
            self.context.rate_controller.record_idle(now)
            return None
        index = self._choose_class(classes)
        links = [link for link in active_links.values() if link.sendable_classes >> index & 1]
        return self._transmit(now, min(links, key=lambda link: link.last_sent_at), index)

    def get_status(self) -> dict[str, Any]:
        busiest = heapq.nlargest(3, self.links.values(), key=lambda link: link.sent_bytes)
        return {
            **self.context.counters,
            "link_count": sum(link.is_established for link in self.links.values()),
            "down_links": [link.peer for link in self.links.values() if link.is_down],
            "class_bytes": {
                index.name.lower(): self._class_bytes[index]
                for index in TrafficClass
                if self._class_bytes[index]
            },
            "busiest_links": [
                {"peer": link.peer, "sent_bytes": link.sent_bytes, "loss": round(link.loss_rate, 2)}
                for link in busiest
            ],
        }

    def _choose_class(self, classes: int) -> int:
        return min(_CLASSES_BY_MASK[classes], key=self._finish_times.__getitem__)

    def _get_piggyback_class(self, link: Link, all_classes: int) -> int | None:
        """Return the class of data to add to a control frame, unless another has its turn."""
        if not link.sendable_classes:
            return None
        index = self._choose_class(link.sendable_classes)
        earliest = max(self._virtual_time, self._finish_times[self._choose_class(all_classes)])
        slack = self.context.frame_bytes / CLASS_WEIGHTS[index]
        return index if self._finish_times[index] <= earliest + slack else None

    def _transmit(self, now: float, link: Link, traffic_class: int | None) -> Transmission:
        context = self.context
        frame, body = link.pop_frame(now, traffic_class)
        air_bytes = len(frame) + FRAME_OVERHEAD_BYTES
        context.rate_controller.record_sent(now, air_bytes)
        context.counters["sent_bytes"] += air_bytes
        if body is None or traffic_class is None:
            context.counters["control_frames"] += 1
            self._control_streak += 1
            return Transmission((link.peer,), frame)
        context.counters["data_frames"] += 1
        self._control_streak = 0
        self._virtual_time = max(self._virtual_time, self._finish_times[traffic_class])
        self._finish_times[traffic_class] = (
            self._virtual_time + air_bytes / CLASS_WEIGHTS[traffic_class]
        )
        class_bytes = []
        for index, byte_count in body.class_bytes.items():
            self._class_bytes[index] += byte_count
            class_bytes.append((_CLASSES[index], byte_count))
        return Transmission((link.peer,), frame, tuple(class_bytes))

    def _transmit_control_bundle(self, now: float, links: list[Link]) -> Transmission:
        """Answer many scouts at once, since a busy receiver gets few turns to send."""
        context = self.context
        count = (context.frame_bytes - frames.BUNDLE_HEADER_BYTES) // frames.MAX_BUNDLE_ENTRY_BYTES
        entries = [(link.peer, link.pop_frame(now, None)[0]) for link in links[:count]]
        frame = frames.encode_bundle(context.node_id, entries)
        context.rate_controller.record_sent(now, len(frame) + FRAME_OVERHEAD_BYTES)
        context.counters["sent_bytes"] += len(frame) + FRAME_OVERHEAD_BYTES
        context.counters["control_frames"] += 1
        self._control_streak += 1
        return Transmission(tuple(peer for peer, _ in entries), frame)

    def _check_sender(self, sender: int) -> None:
        node_id = self.context.node_id
        has_station = min(sender, node_id) < self.context.station_count
        if sender == node_id or sender > self._plan.drone_count or not has_station:
            raise MalformedFrameError(f"node {sender} cannot be a neighbour of node {node_id}")

    def _handle_hello(self, now: float, sender: int, frame: bytes) -> None:
        context = self.context
        nonce, echo = frames.decode_hello(frame)
        if not frames.verify_tag(context.key, frames.HELLO_SALT, sender, context.node_id, 0, frame):
            context.counters["unauthenticated_frames"] += 1
        elif echo and sender not in self.links:
            context.counters["replayed_frames"] += 1
        else:
            context.rate_controller.record_offered(now, sender, len(frame) + FRAME_OVERHEAD_BYTES)
            self.get_link(sender).handle_hello(now, nonce, echo)

    def _reject_frame(self, now: float, sender: int) -> None:
        """Count a frame with an invalid tag, and offer a session if its sender may have lost one.

        The offer is rate-limited and evicts no link, since anyone can cause it.
        """
        self.context.counters["unauthenticated_frames"] += 1
        link = self.links.get(sender)
        is_eligible = not link.is_established if link else len(self.links) < self._link_limit
        if is_eligible and now - self._challenged_at >= _CHALLENGE_INTERVAL_S:
            self._challenged_at = now
            self.get_link(sender).send_probe(now)

    def _get_control_rank(self, link: Link) -> tuple[bool, float]:
        return link.peer >= self.context.station_count, link.last_sent_at

    def _get_eviction_rank(self, link: Link) -> tuple[bool, bool, float]:
        is_station = link.peer < self.context.station_count
        last_used_at = max(link.last_heard_at, link.last_sent_at)
        return link.peer in self.context.active_links, is_station, last_used_at
