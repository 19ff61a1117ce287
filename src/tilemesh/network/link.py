"""The reliable, unordered channel to one neighbour.

A link is silent unless it has data. It fails only when frames that demand an answer stay
unanswered for `LINK_TIMEOUT_S` despite many probes, which also detects a one-way link. Whenever a
session ends, the packets that the peer has not acknowledged are handed back for routing.
"""

import math
import random
from collections import Counter
from dataclasses import dataclass, field
from typing import Final

from tilemesh.network import frames
from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.fragments import Reassembler
from tilemesh.network.frames import Ack, Frame
from tilemesh.network.pacing import RATE_SHARES, RateController
from tilemesh.network.packets import URGENT_CLASSES, Packet
from tilemesh.network.send_queue import Body, SendQueue
from tilemesh.network.session import HelloResult, Session
from tilemesh.network.windows import ReceiveWindow, SendWindow
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES

LINK_TIMEOUT_S: Final = 3.0
OPEN_TIMEOUT_S: Final = 2.0
ACK_INTERVAL_FRAMES: Final = 8

_MIN_ATTEMPT_COUNT: Final = 32
"""Unanswered frames without which `LINK_TIMEOUT_S` is quadrupled."""
_RETRY_INTERVAL_S: Final = 0.07
_PROBE_INTERVAL_S: Final = 0.25
"""Least time between hellos on a link that is down."""
_MAX_IN_FLIGHT: Final = 24
_URGENT_RESERVE: Final = 6
"""Window slots that bulk classes leave free."""
_BURST_FRAMES: Final = 2
_INITIAL_SCOUT_SHARE: Final = 0.04
"""A scout's rate before its first acknowledgement, and again after `_RATE_EXPIRY_S`."""
_RATE_EXPIRY_S: Final = 2.0
_POLL_INTERVAL_S: Final = 0.2
_SMALL_BODY_BYTES: Final = 100
"""On a timeout, a body up to this size is sent again at once instead of a probe."""
_BLOCKED_PROBE_S: Final = 0.4
_DEADLOCK_TIMEOUT_S: Final = 2.0
"""After this long under backpressure, a relay sends one body anyway, so no cycle stays stuck."""


@dataclass(slots=True)
class LinkContext:
    """What all links of one node share."""

    node_id: int
    key: bytes
    frame_bytes: int
    bytes_per_s: float
    station_count: int
    random: random.Random
    buffer: PacketBuffer
    rate_controller: RateController
    counters: Counter[str] = field(default_factory=Counter)
    active_links: dict[int, "Link"] = field(default_factory=dict)
    """The links that have something to send or a timer."""
    unrouted_packets: list[Packet] = field(default_factory=list)
    """Packets handed back by links whose session ended."""


class Link:
    __slots__ = (
        "_acked_counter",
        "_advertised_classes",
        "_attempt_count",
        "_blocked_since",
        "_context",
        "_echo",
        "_has_news",
        "_is_ack_due",
        "_is_probe_due",
        "_paced_until",
        "_poll_counter",
        "_polled_at",
        "_reassembler",
        "_receive_window",
        "_retry_at",
        "_round_trip_s",
        "_send_window",
        "_session",
        "_waiting_since",
        "blocked_classes",
        "is_control_due",
        "is_down",
        "is_established",
        "last_heard_at",
        "last_sent_at",
        "peer",
        "queue",
        "rate_share",
        "sendable_classes",
        "sent_bytes",
        "wakeup_at",
    )

    def __init__(self, context: LinkContext, peer: int) -> None:
        self.peer = peer
        self.queue = SendQueue(context.node_id, peer, context.buffer)
        self.is_down = False
        """The last attempt to use this link failed, and no handshake has succeeded since."""
        self.last_heard_at = self.last_sent_at = -math.inf
        self.sent_bytes = 0
        self._context = context
        self._session = Session(context.key, context.node_id, peer, context.random)
        self._send_window = SendWindow(context.buffer)
        self._reassembler = Reassembler(context.buffer)
        self._round_trip_s = 0.04
        self._reset_state()

    def _reset_state(self) -> None:
        packets = self._send_window.pop_all() + self.queue.pop_all()
        self._context.unrouted_packets += dict.fromkeys(packets)
        self._reassembler.clear()
        self._receive_window = ReceiveWindow()
        self.is_established = self.is_control_due = False
        self._has_news = self._is_ack_due = self._is_probe_due = False
        self.sendable_classes = self.blocked_classes = self._advertised_classes = 0
        self._acked_counter = self._echo = self._poll_counter = self._attempt_count = 0
        self.wakeup_at = self._retry_at = self._waiting_since = self._blocked_since = math.inf
        self._paced_until = self._polled_at = -math.inf
        self.rate_share = _INITIAL_SCOUT_SHARE if self._is_scout() else 1.0

    @property
    def loss_rate(self) -> float:
        return self._send_window.loss_rate

    def add_packet(self, now: float, packet: Packet) -> None:
        if now - self.last_heard_at > _RATE_EXPIRY_S and self._is_scout():
            self.rate_share = min(self.rate_share, _INITIAL_SCOUT_SHARE)
        self.queue.add_packet(packet)
        self.open(now)

    def open(self, now: float) -> None:
        """Start the handshake unless the link is established or opening."""
        if not self.is_established and self._waiting_since == math.inf:
            self._waiting_since = self._retry_at = now
        self.activate()

    def send_probe(self, now: float) -> None:
        """Send one hello on a link that has no session, at a limited rate."""
        if now - self.last_sent_at >= _PROBE_INTERVAL_S:
            self._session.request_session()
            self.activate()

    def close(self) -> None:
        self._session.close()
        self._reset_state()

    def activate(self) -> None:
        """Have the scheduler call `refresh` before it next chooses a link."""
        self.wakeup_at = -math.inf
        self._context.active_links[self.peer] = self

    def get_silence_s(self, now: float) -> float:
        """Return how long the peer has left frames unanswered."""
        return max(0.0, now - self._waiting_since)

    def handle_hello(self, now: float, nonce: int, echo: int) -> None:
        result = self._session.handle_hello(nonce, echo)
        if result is HelloResult.REPLAYED:
            self._context.counters["replayed_frames"] += 1
            return
        if result is HelloResult.ESTABLISHED:
            self._start_session(now)
        if result is not HelloResult.ANSWERED:
            self._is_probe_due = True  # Repeats until the peer has joined the session.
        self.activate()

    def handle_frame(self, now: float, data: bytes) -> list[tuple[int, bytes]] | None:
        """Return the packets that a session frame completes, or None if its tag is invalid."""
        session = self._session
        counter = session.verify_frame(data)
        if counter is None:
            if not session.complete_handshake(data):
                return None
            self._start_session(now)
            counter = data[2]
        advance = counter - session.received_counter
        if not session.record_counter(counter):
            self._context.counters["replayed_frames"] += 1
            return []
        ack, sequence, body, is_poll = frames.decode_frame(data)
        self.last_heard_at = now
        self.activate()
        if advance > 0:
            air_bytes = min(advance, _MAX_IN_FLIGHT) * (len(data) + FRAME_OVERHEAD_BYTES)
            self._context.rate_controller.record_offered(now, self.peer, air_bytes)
            if ack:
                self._handle_ack(now, ack)
        if is_poll or (body and counter - self._acked_counter >= ACK_INTERVAL_FRAMES):
            self._is_ack_due = True
        if not body:
            return []
        self._has_news = True
        if not self._receive_window.add_sequence(sequence):
            self._context.counters["duplicate_bodies"] += 1
            return []
        return self._reassembler.add_body(body)

    def refresh(self, now: float) -> bool:
        """Run timers, and update the fields that the scheduler reads. Return False when idle."""
        if self.is_established:
            self._refresh_established(now)
        else:
            self._refresh_opening(now)
        self.is_control_due = (
            self._is_ack_due or self._is_probe_due or self._session.pending_hello is not None
        )
        return self.is_control_due or self.sendable_classes != 0 or self.wakeup_at < math.inf

    def pop_frame(self, now: float, traffic_class: int | None) -> tuple[bytes, Body | None]:
        """Return the next frame and its body, which starts with `traffic_class` if possible."""
        if self._session.pending_hello is not None:
            self.wakeup_at, self.last_sent_at = -math.inf, now
            return self._session.pop_hello(), None
        space = self._context.frame_bytes - frames.DATA_OVERHEAD_BYTES
        ack_size = frames.get_ack_size(self._receive_window.bitmap)
        body = None
        if traffic_class is not None:
            needs_ack = self._has_news or self._is_ack_due
            body = self._pop_body(now, traffic_class, space - ack_size * needs_ack)
        size = len(body.data) if body else 0
        ack = self._create_ack() if size + ack_size <= space else None
        return self._finish_frame(now, ack, body), body

    def has_lost_bodies(self) -> bool:
        return bool(self._send_window.lost)

    def get_multicast_position(self, traffic_class: int) -> tuple[int, int] | None:
        """Identify the next fragment of `traffic_class`, if it is multicast and may be sent."""
        position = self.queue.get_multicast_position(traffic_class, self.blocked_classes)
        return position if position and self._get_window_classes() >> traffic_class & 1 else None

    def pop_multicast_frame(self, now: float, traffic_class: int, space: int) -> tuple[bytes, Body]:
        """Return a frame with only the fragment that `get_multicast_position` identifies."""
        body = Body(b"", [], {}, 0)
        self.queue.append_record(now, body, traffic_class, self.blocked_classes, space)
        self._send_window.add_body(body)
        self._send_window.in_flight.append(body)
        return self._finish_frame(now, None, body), body

    def _finish_frame(self, now: float, ack: Ack | None, body: Body | None) -> bytes:
        self.wakeup_at, self.last_sent_at = -math.inf, now
        self._charge_pacing(now, body)
        is_poll = self._is_probe_due or (body is not None and self._should_poll(now, body))
        frame = Frame(ack, body.sequence if body else 0, body.data if body else b"", is_poll)
        data = self._session.sign_frame(frame)
        if body:
            body.counter = self._session.sent_counter
        if body or is_poll:
            self._start_timer(now, is_poll)
        self.sent_bytes += len(data) + FRAME_OVERHEAD_BYTES
        return data

    def _start_session(self, now: float) -> None:
        self._reset_state()
        self.is_established, self.is_down = True, False
        self.last_heard_at = now
        self._context.counters["sessions"] += 1

    def _fail(self) -> None:
        self._context.counters["link_failures"] += 1
        self.is_down = True
        self.close()

    def _refresh_opening(self, now: float) -> None:
        if now - self._waiting_since >= OPEN_TIMEOUT_S * (2 if self._is_scout() else 1):
            self._fail()
        elif now >= self._retry_at:
            self._session.request_session()
            self._retry_at = now + self._get_hello_interval(now)
        self.wakeup_at = self._retry_at

    def _refresh_established(self, now: float) -> None:
        timeout_factor = 1 if self._attempt_count >= _MIN_ATTEMPT_COUNT else 4
        if now - self._waiting_since >= LINK_TIMEOUT_S * timeout_factor:
            self._fail()
            return
        if now >= self._retry_at:
            self._handle_timeout()
        wakeup_at = self._refresh_backpressure(now)
        classes = self._get_ready_classes()
        if classes and now < self._paced_until:
            classes &= URGENT_CLASSES if self._is_trunk() else 0
            wakeup_at = min(wakeup_at, self._paced_until)
        self.sendable_classes = classes
        self.wakeup_at = min(wakeup_at, self._retry_at)

    def _refresh_backpressure(self, now: float) -> float:
        """Maintain backpressure in both directions, and return when to check it again."""
        wakeup_at = math.inf
        if self._advertised_classes:
            if self._advertised_classes & ~self._context.buffer.get_blocked_classes(self.peer):
                self._is_ack_due = True
            wakeup_at = now + 0.05
        if not self.queue.get_classes() & ~self.queue.get_classes(self.blocked_classes):
            self._blocked_since = math.inf
            return wakeup_at
        self._blocked_since = min(self._blocked_since, now)
        if self._waiting_since == math.inf:
            self._retry_at = min(self._retry_at, now + _BLOCKED_PROBE_S)
        if self._is_trunk() and now - self._blocked_since >= _DEADLOCK_TIMEOUT_S:
            self.blocked_classes, self._blocked_since = 0, math.inf
        return wakeup_at

    def _is_scout(self) -> bool:
        return self._context.node_id >= self._context.station_count

    def _is_trunk(self) -> bool:
        """Return whether both ends are stations."""
        return max(self.peer, self._context.node_id) < self._context.station_count

    def _get_ready_classes(self) -> int:
        """Return the classes that backpressure and the window permit, regardless of pacing."""
        window = self._send_window
        if len(window.in_flight) >= min(_MAX_IN_FLIGHT, 2.5 + 60 * self.rate_share):
            return 0
        classes = self.queue.get_classes(self.blocked_classes)
        if window.lost:
            for body in window.lost:
                classes |= body.class_mask
            return classes
        return classes & self._get_window_classes()

    def _get_window_classes(self) -> int:
        """Return the classes for which the window has room."""
        free_count = self._send_window.get_free_count()
        has_memory = self._context.buffer.has_memory(0, is_urgent=False)
        if free_count > _URGENT_RESERVE and (has_memory or len(self._send_window.in_flight) < 2):
            return -1
        return URGENT_CLASSES if free_count else 0

    def _handle_timeout(self) -> None:
        self._retry_at = math.inf
        self._is_probe_due = True
        window = self._send_window
        if (
            window.in_flight
            and self._attempt_count < 6
            and len(window.in_flight[-1].data) <= _SMALL_BODY_BYTES
        ):
            window.lost.append(window.in_flight.pop())

    def _pop_body(self, now: float, traffic_class: int, space: int) -> Body:
        window, mask = self._send_window, 1 << traffic_class
        is_urgent = mask & URGENT_CLASSES & self._get_window_classes()
        body = window.pop_lost(mask if is_urgent else -1) if window.lost else None
        if body:
            self._context.counters["retransmissions"] += 1
        else:
            body = self.queue.build_body(now, traffic_class, self.blocked_classes, space)
            window.add_body(body)
        window.in_flight.append(body)
        return body

    def _charge_pacing(self, now: float, body: Body | None) -> None:
        if body is None or (body.class_mask & URGENT_CLASSES and self._is_trunk()):
            return
        context = self._context
        rate = self.rate_share * context.bytes_per_s
        air_bytes = len(body.data) + frames.DATA_OVERHEAD_BYTES + FRAME_OVERHEAD_BYTES
        earliest = now - _BURST_FRAMES * context.frame_bytes / rate
        self._paced_until = max(self._paced_until, earliest) + air_bytes / rate

    def _should_poll(self, now: float, body: Body) -> bool:
        """Return whether no later frame would prompt an acknowledgement soon enough."""
        classes = self._get_ready_classes()
        if not classes or (body.class_mask & URGENT_CLASSES and not classes & URGENT_CLASSES):
            return True
        next_frame_at = max(now, self._paced_until)
        unanswered_since = min(now, max(self._waiting_since, self._polled_at))
        return next_frame_at - unanswered_since > _POLL_INTERVAL_S

    def _start_timer(self, now: float, is_poll: bool) -> None:
        self._waiting_since = min(self._waiting_since, now)
        self._attempt_count += 1
        timeout_s = min(0.25, 1.5 * self._round_trip_s + 0.02)
        if self._is_probe_due and self._attempt_count > 3:
            timeout_s = _RETRY_INTERVAL_S
        if is_poll:
            self._poll_counter, self._polled_at = self._session.sent_counter, now
        else:
            timeout_s += _POLL_INTERVAL_S
        probe_time_s = min(0.3, 100 / (self.rate_share * self._context.bytes_per_s))
        self._retry_at = now + max(timeout_s, probe_time_s)
        if not self._is_trunk():  # A lost body could not be sent again any earlier.
            self._retry_at = max(self._retry_at, self._paced_until)
        self._is_probe_due = False

    def _get_hello_interval(self, now: float) -> float:
        """Return the time between unanswered hellos. Scouts back off, since there are many."""
        backoff_s = 0.3 * self.get_silence_s(now) if self._is_scout() else 0.0
        return min(_RETRY_INTERVAL_S + backoff_s, _PROBE_INTERVAL_S)

    def _create_ack(self) -> Ack:
        context, window = self._context, self._receive_window
        self._has_news = self._is_ack_due = False
        self._acked_counter = self._session.received_counter
        self._advertised_classes = context.buffer.get_blocked_classes(self.peer)
        rate_code = context.rate_controller.get_rate_code(self.peer)
        return Ack(
            self._acked_counter, window.base, window.bitmap, self._advertised_classes, rate_code
        )

    def _handle_ack(self, now: float, ack: Ack) -> None:
        sent_counter = self._session.sent_counter
        echo = sent_counter - (sent_counter - ack.echo & 0xFF)
        self.blocked_classes = ack.blocked_classes
        self.rate_share = RATE_SHARES[ack.rate_code]
        self._send_window.handle_ack(ack, echo)
        if echo <= self._echo:
            return
        self._echo = echo
        if echo == self._poll_counter:
            self._round_trip_s += 0.2 * (min(0.3, now - self._polled_at) - self._round_trip_s)
        self._attempt_count = 0
        loss_rate = min(0.6, self.loss_rate)
        self.queue.transit_s = 2 * _POLL_INTERVAL_S * loss_rate / (1 - loss_rate)
        if self._send_window.in_flight:
            self._waiting_since = now
        else:
            self._waiting_since = self._retry_at = math.inf
            self._is_probe_due = False
