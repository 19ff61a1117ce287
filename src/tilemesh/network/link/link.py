"""The reliable, unordered channel to one neighbour.

A link is silent unless it has data. While either radio is busy, it trades latency for air time:
short bodies wait for more data, and acknowledgements of bulk data wait for a frame in their
direction. Whenever a session ends, the unacknowledged packets are handed back for routing.
"""

import math
from typing import Final

from tilemesh.network.link import frames
from tilemesh.network.link.flow_control import MAX_IN_FLIGHT, FlowControl
from tilemesh.network.link.fragments import Reassembler, get_record_class
from tilemesh.network.link.frames import Ack, Frame
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.link.retry_timer import ACK_DELAY_S, RetryTimer
from tilemesh.network.link.send_queue import FrameBody, SendQueue
from tilemesh.network.link.session import HelloResult, Session
from tilemesh.network.link.windows import ReceiveWindow, SendWindow
from tilemesh.network.mac.access import LinkAccess
from tilemesh.network.packets import IDLE_CLASSES, URGENT_CLASSES, Packet
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES

MOVING_TIMEOUT_SHARE: Final = 0.4

_BUSY_TIMEOUT_FACTOR: Final = 2
_ACK_INTERVAL_FRAMES: Final = 8
_BULK_HOLD_S: Final = 0.25
_URGENT_HOLD_S: Final = 0.05
_BLOCKED_PROBE_S: Final = 0.4
_BACKPRESSURE_CHECK_S: Final = 0.05
_MIN_HELLO_PROBE_RETRIES: Final = 3.5
"""In retry intervals: the least time between hellos that probe a link without a session."""
_MAX_SPECULATIVE_ATTEMPTS: Final = 6
"""From this many unanswered frames on, a timeout sends a probe without the last short body."""


class Link:
    __slots__ = (
        "_advertised_classes",
        "_beacon_at",
        "_context",
        "_held_since",
        "_is_probe_due",
        "_is_scout",
        "_reassembler",
        "_session",
        "_timer",
        "access",
        "channel",
        "flow",
        "has_router_peer",
        "is_control_due",
        "is_down",
        "is_established",
        "is_trunk",
        "last_heard_at",
        "last_sent_at",
        "peer",
        "queue",
        "receive_window",
        "send_window",
        "sendable_classes",
        "sent_bytes",
        "timeout_share",
        "wakeup_at",
    )

    def __init__(self, context: LinkContext, peer: int) -> None:
        self.peer = peer
        self.channel = context.get_channel(peer)
        self.queue = SendQueue(context, peer)
        self.send_window = SendWindow(context.buffer)
        self.is_down = False
        """The last attempt to use this link failed, and no handshake has succeeded since."""
        self.timeout_share = 1.0
        """Below 1 while an end moves, so that a shorter silence fails the link."""
        self.last_heard_at = self.last_sent_at = self._beacon_at = -math.inf
        self.sent_bytes = 0
        self._context = context
        self.update_roles()
        self._session = Session(context.key, context.node_id, peer, context.random)
        self._reassembler = Reassembler(context.buffer)
        self._reset_state()

    def _reset_state(self) -> None:
        context = self._context
        context.unrouted_packets += dict.fromkeys(self.send_window.pop_all() + self.queue.pop_all())
        self._reassembler.clear()
        self.receive_window = ReceiveWindow()
        self.flow = FlowControl(context.bytes_per_s, self._is_scout and not context.is_polled)
        self.access = LinkAccess()
        self._timer = RetryTimer(context.frame_time_s)
        self.is_established = self.is_control_due = self._is_probe_due = False
        self.sendable_classes = self._advertised_classes = 0
        self.wakeup_at = self._held_since = math.inf

    def update_roles(self) -> None:
        self._is_scout = not self._context.is_router(self._context.node_id)
        self.has_router_peer = self._context.is_router(self.peer)
        self.is_trunk = self.has_router_peer and not self._is_scout

    def add_packet(self, now: float, packet: Packet) -> None:
        if self._is_scout and not self._context.is_polled:
            self.flow.expire_rate(now)
        self.queue.add_packet(packet)
        self.open(now)

    def open(self, now: float) -> None:
        """Start the handshake unless the link is established or opening."""
        if not self.is_established and self._timer.waiting_since == math.inf:
            self._timer.waiting_since = self._timer.retry_at = now
        self.activate()

    def send_probe(self, now: float) -> None:
        """Send one hello on a link that has no session, at a limited rate."""
        if now - self.last_sent_at >= _MIN_HELLO_PROBE_RETRIES * self._timer.get_retry_interval():
            self._session.request_session()
            self.activate()

    def request_answer(self, now: float) -> None:
        """Probe the peer until it answers or the link fails."""
        if self._timer.waiting_since == math.inf:
            self._is_probe_due = self.is_established
            self.open(now)

    def handle_beacon(self, now: float) -> None:
        self._beacon_at = now
        if self.is_established:
            self.last_heard_at = now
        elif self.is_down and self._is_scout:
            self.send_probe(now)
        elif self.is_down:
            self.open(now)

    def postpone_retry(self, delay_s: float) -> None:
        """Allow for the time that the last frame waited for the channel."""
        self._timer.postpone(delay_s)

    def close(self) -> None:
        self._session.close()
        self._reset_state()

    def activate(self) -> None:
        """Have the scheduler call `refresh` before it next chooses a link."""
        self.wakeup_at = -math.inf
        self._context.active_links[self.peer] = self

    def get_silence_s(self, now: float) -> float:
        """Return how long the peer has left frames unanswered."""
        return max(0.0, now - self._timer.waiting_since)

    def is_awaiting_answer(self) -> bool:
        return self._timer.waiting_since < math.inf

    def has_hello(self) -> bool:
        return self._session.pending_hello is not None

    def has_request(self) -> bool:
        """Return whether data or a probe is due, as opposed to a mere acknowledgement."""
        return self._is_probe_due or self.sendable_classes != 0

    def count_waiting_bytes(self) -> int:
        return self.queue.byte_count + sum(len(body.data) for body in self.send_window.lost)

    def get_multicast_position(self, traffic_class: int) -> tuple[int, int] | None:
        """Identify the next fragment of `traffic_class`, if it is multicast and may be sent."""
        position = self.queue.get_multicast_position(traffic_class, self.flow.blocked_classes)
        return position if position and self.send_window.has_room(traffic_class) else None

    def handle_hello(self, now: float, nonce: int, echo: int) -> bool:
        """Return False if the hello is a replay."""
        result = self._session.handle_hello(nonce, echo)
        if result is HelloResult.REPLAYED:
            self._context.counters["replayed_frames"] += 1
            return False
        if result is HelloResult.ESTABLISHED:
            self._start_session(now)
        if result is not HelloResult.ANSWERED:
            self._is_probe_due = True  # Repeats until the peer has joined the session.
        self.activate()
        return True

    def handle_frame(self, now: float, data: bytes) -> list[tuple[int, bytes]] | None:
        """Return the packets that a session frame completes, or None if its tag is invalid."""
        session, context = self._session, self._context
        counter = session.verify_frame(data)
        if counter is None:
            if not session.complete_handshake(data):
                return None
            self._start_session(now)
            counter = data[2]
        advance = counter - session.received_counter
        if not session.record_counter(counter):
            context.counters["replayed_frames"] += 1
            return []
        ack, sequence, body, requests_ack = frames.decode_frame(data, context.is_polled)
        self.last_heard_at = now
        self.activate()
        if advance > 0:
            air_bytes = min(advance, MAX_IN_FLIGHT) * (len(data) + FRAME_OVERHEAD_BYTES)
            context.rate_controller.record_offered(now, self.peer, self.has_router_peer, air_bytes)
            if body and 1 << get_record_class(body) & IDLE_CLASSES:
                context.rate_controller.charge_idle_class(now, air_bytes)
            if ack:
                self._handle_ack(now, ack)
        window = self.receive_window
        if requests_ack or (body and counter - window.acked_counter >= _ACK_INTERVAL_FRAMES):
            window.ack_at = min(window.ack_at, now)
        is_new = bool(body) and window.add_sequence(sequence)
        if context.is_polled and advance > 0:
            self.access.decode(now, data[-frames.TAG_BYTES - 1], bool(body and window.bitmap))
        if not body:
            return []
        window.ack_at = min(window.ack_at, now + ACK_DELAY_S)
        if not is_new:
            context.counters["duplicate_bodies"] += 1
            return []
        return self._reassembler.add_body(body)

    def refresh(self, now: float) -> bool:
        """Run timers, and update the fields that the scheduler reads. Return False when idle."""
        if self.is_established:
            self._refresh_established(now)
        else:
            self._refresh_opening(now)
        if self._session.pending_hello is not None:
            self.is_control_due = True
        return self.is_control_due or self.sendable_classes != 0 or self.wakeup_at < math.inf

    def pop_frame(
        self, now: float, traffic_class: int | None, requests_ack: bool | None = None
    ) -> tuple[bytes, FrameBody | None]:
        """Return the next frame and its body, which starts with `traffic_class` if possible.

        With `requests_ack` of None, the link decides whether to ask for an immediate answer.
        """
        if self._session.pending_hello is not None:
            self.wakeup_at, self.last_sent_at = -math.inf, now
            self._timer.attempt_count += 1
            return self._session.pop_hello(), None
        if traffic_class is None:
            return self._finish_frame(now, self._create_ack(), None, requests_ack), None
        space = self._context.frame_bytes - frames.DATA_OVERHEAD_BYTES - self._context.is_polled
        shared_space = space - frames.get_ack_size(self.receive_window.bitmap)
        needs_ack = self.receive_window.ack_at < math.inf
        body = self.send_window.pop_lost(traffic_class)
        if body:
            self._context.counters["retransmissions"] += 1
        else:
            body = self.queue.build_body(
                now, traffic_class, self.flow.blocked_classes, shared_space if needs_ack else space
            )
            self._held_since = math.inf
        ack = self._create_ack() if len(body.data) <= shared_space else None
        return self._finish_frame(now, ack, body, requests_ack), body

    def pop_multicast_frame(
        self, now: float, traffic_class: int, space: int
    ) -> tuple[bytes, FrameBody]:
        """Return a frame with only the fragment that `get_multicast_position` identifies."""
        body = FrameBody(b"", [], {}, 0)
        self.queue.append_record(now, body, traffic_class, self.flow.blocked_classes, space)
        return self._finish_frame(now, None, body, None), body

    def _start_session(self, now: float) -> None:
        self._reset_state()
        self.is_established, self.is_down = True, False
        self.last_heard_at = now
        self._context.counters["sessions"] += 1

    def _fail(self) -> None:
        self._context.counters["link_failures"] += 1
        self.is_down = True
        self.close()

    def _has_timed_out(self, now: float) -> bool:
        """A peer that is heard, or that is busy, is given longer than one that may have left."""
        if max(self.last_heard_at, self._beacon_at) > self._timer.waiting_since:
            return self._timer.has_expired(now, 1)
        share = self.timeout_share if self.has_router_peer else MOVING_TIMEOUT_SHARE
        if self.flow.is_peer_busy:
            share = min(1, _BUSY_TIMEOUT_FACTOR * share)
        return self._timer.has_expired(now, share)

    def _refresh_opening(self, now: float) -> None:
        silence_s, interval_s = self.get_silence_s(now), self._timer.get_retry_interval()
        if self._has_timed_out(now):
            self._fail()
        elif now >= self._timer.retry_at:
            self._session.request_session()
            backoff_s = 0.3 * silence_s if self._is_scout or self.is_down else 0.0
            self._timer.retry_at = now + interval_s + min(backoff_s, 5 * interval_s)
        self.is_control_due, self.wakeup_at = False, self._timer.retry_at

    def _refresh_established(self, now: float) -> None:
        timer, flow = self._timer, self.flow
        if timer.attempt_count and self._has_timed_out(now):
            self._fail()
            return
        if now >= timer.retry_at:
            timer.retry_at, self._is_probe_due = math.inf, True
            if timer.attempt_count < _MAX_SPECULATIVE_ATTEMPTS:
                self.send_window.mark_short_body_lost()
        wakeup_at = math.inf
        if self._advertised_classes or flow.blocked_classes:
            wakeup_at = self._refresh_backpressure(now)
        ack_at = self.receive_window.ack_at
        self.is_control_due = self._is_probe_due or now >= ack_at
        classes = self.get_ready_classes(now)
        if self.queue.byte_count and now < (until := self._get_idle_class_time()):
            wakeup_at = min(wakeup_at, until)
        if classes and not self.is_control_due and now < (until := self._hold_data(now, classes)):
            classes, wakeup_at = 0, min(wakeup_at, until)
        if classes and now < flow.paced_until:
            classes &= URGENT_CLASSES if self.is_trunk else 0
            wakeup_at = min(wakeup_at, flow.paced_until)
        self.sendable_classes = classes
        self.wakeup_at = min(wakeup_at, timer.retry_at, ack_at)

    def _refresh_backpressure(self, now: float) -> float:
        """Maintain backpressure in both directions, and return when to check it again."""
        queue, timer = self.queue, self._timer
        is_blocked = queue.get_classes() != queue.get_classes(self.flow.blocked_classes)
        if is_blocked and timer.waiting_since == math.inf:
            timer.retry_at = min(timer.retry_at, now + _BLOCKED_PROBE_S)
        if self.is_trunk:
            self.flow.break_deadlock(now, is_blocked)
        if not self._advertised_classes:
            return math.inf
        if self._advertised_classes & ~self._context.buffer.get_blocked_classes(self.peer):
            self._is_probe_due = True  # Repeats until the peer knows that it may send again.
        return now + _BACKPRESSURE_CHECK_S

    def _is_busy(self) -> bool:
        return self.flow.is_peer_busy or self._context.rate_controller.is_busy

    def _hold_data(self, now: float, classes: int) -> float:
        """Return until when the queued data waits for more."""
        is_full = self.queue.byte_count >= self._context.frame_bytes * 7 // 8
        if is_full or self.send_window.lost or not self._is_busy():
            return now
        self._held_since = min(self._held_since, now)
        return self._held_since + (_URGENT_HOLD_S if classes & URGENT_CLASSES else _BULK_HOLD_S)

    def _get_idle_class_time(self) -> float:
        return max(self.flow.idle_class_at, self._context.rate_controller.idle_class_at)

    def get_ready_classes(self, now: float) -> int:
        """Return the classes that backpressure and the window permit, regardless of pacing."""
        classes = self.queue.get_classes(self.flow.blocked_classes)
        if (
            classes & IDLE_CLASSES
            and now < self._get_idle_class_time()
            and not self.access.granted_count
        ):
            classes &= ~IDLE_CLASSES
        classes = self.send_window.filter_classes(classes)
        in_flight_count = len(self.send_window.in_flight)
        if in_flight_count < self.flow.in_flight_limit:
            return classes
        return classes & URGENT_CLASSES if self.is_trunk and in_flight_count < MAX_IN_FLIGHT else 0

    def _finish_frame(
        self, now: float, ack: Ack | None, body: FrameBody | None, requests_ack: bool | None
    ) -> bytes:
        self.wakeup_at, self.last_sent_at = -math.inf, now
        flow, counter = self.flow, self._session.sent_counter + 1
        if body:
            self.send_window.record_transmission(body, counter)
            air_bytes = len(body.data) + frames.DATA_OVERHEAD_BYTES + FRAME_OVERHEAD_BYTES
            if body.class_mask == IDLE_CLASSES:
                flow.charge_idle_class(now, air_bytes)
                self._context.rate_controller.charge_idle_class(now, air_bytes)
            elif not (self.is_trunk and body.class_mask & URGENT_CLASSES):
                flow.charge_frame(now, air_bytes, self._context.frame_bytes)
        if requests_ack is None:
            requests_ack = self._is_probe_due or bool(body and self._should_request_ack(now, body))
        if body or requests_ack:
            self._is_probe_due = False
            retry_at = now + flow.get_probe_interval()
            if not self.is_trunk:  # A lost body could not be sent again any earlier.
                retry_at = max(retry_at, flow.paced_until)
            self._timer.start(now, counter, requests_ack, retry_at)
        frame = Frame(ack, body.sequence if body else 0, body.data if body else b"", requests_ack)
        access = b""
        if self._context.is_polled:
            access = self.access.encode(
                self.get_ready_classes(now), self._context.poll_queue_length
            )
        data = self._session.sign_frame(frame, access)
        self.sent_bytes += len(data) + FRAME_OVERHEAD_BYTES
        return data

    def _should_request_ack(self, now: float, body: FrameBody) -> bool:
        """Return whether to request an acknowledgement of `body` without the usual delay."""
        window = self.send_window
        if window.is_near_stall() or len(window.in_flight) >= self.flow.in_flight_limit:
            return True
        is_urgent = body.class_mask & URGENT_CLASSES
        if self._is_busy() and not is_urgent:
            return False
        return not self.get_ready_classes(now) & (URGENT_CLASSES if is_urgent else -1)

    def _create_ack(self) -> Ack:
        controller, window = self._context.rate_controller, self.receive_window
        window.ack_at, window.acked_counter = math.inf, self._session.received_counter
        self._advertised_classes = self._context.buffer.get_blocked_classes(self.peer)
        return Ack(
            window.acked_counter,
            window.base,
            window.bitmap,
            self._advertised_classes,
            0 if self._context.is_polled else controller.get_rate_code(self.has_router_peer),
            controller.is_busy,
        )

    def _handle_ack(self, now: float, ack: Ack) -> None:
        window, sent_counter = self.send_window, self._session.sent_counter
        echo = sent_counter - (sent_counter - ack.echo & 0xFF)
        self.flow.handle_ack(now, ack)
        if window.in_flight or window.lost:
            window.handle_ack(ack, echo)
            self.queue.transit_s = window.estimate_transit_s()
        if self._timer.handle_echo(now, echo, bool(window.in_flight)) and not window.in_flight:
            self._is_probe_due = False
