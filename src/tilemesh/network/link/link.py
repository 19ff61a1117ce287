"""The reliable, unordered channel to one neighbour.

The transceiver acknowledges and retries frames. A link gives it the frames again that it gave up
on, until the peer has been silent for too long, and those that the peer's confirmations show to be
missing. Whenever a session ends, the unconfirmed packets are handed back for routing. A link is
silent unless it has data to send or to confirm.
"""

import math
from typing import Final

from tilemesh.network.link import frames
from tilemesh.network.link.fragments import Reassembler, decode_records
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.link.send_queue import FrameBody, SendQueue
from tilemesh.network.link.session import REORDER_LIMIT, HelloResult, Session
from tilemesh.network.link.unconfirmed import UnconfirmedFrames
from tilemesh.network.packets import IDLE_CLASSES, LIFETIMES_S, PRIORITY_CLASSES, Packet, PacketKind
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.protocol.radio import LINK_HEADER_BYTES, Send, SendOutcome, SendReport, TrafficClass

LINK_TIMEOUT_S: Final = 2.5

_MIN_ATTEMPT_COUNT: Final = 24
"""A link fails only after this many unanswered attempts, so congestion alone does not fail it."""
_MARGINAL_ATTEMPT_COUNT: Final = 5
_SCOUT_TIMEOUT_S: Final = 1.0
_HELLO_ATTEMPT_COUNT: Final = 8
"""What a hello counts as, if it was acknowledged but not answered."""
_HELLO_TIMEOUT_S: Final = 0.7
_REJECTION_INTERVAL_S: Final = 5.0
_MAX_REJECTION_COUNT: Final = 3
_BACKOFF_SHARE: Final = 0.1
"""Of the peer's silence so far: the delay before a frame is queued again."""
_MAX_IN_FLIGHT: Final = 12
"""Two bursts, which cover the time from an acknowledgement to the next command."""
_HOLD_LOAD: Final = 0.4
_HOLD_CONTENTION: Final = 0.35
_BULK_HOLD_S: Final = 0.25
_PRIORITY_HOLD_S: Final = 0.05
_CONTENTION_HOLD_S: Final = 0.12
"""Added to both at full contention."""
_BLOCK_S: Final = 2.0
"""Backpressure expires, so that relays that wait for each other in a cycle keep moving."""
_IDLE_BLOCK_S: Final = 6.0
_EXPIRY_MARGIN_S: Final = 3.0
_EXPIRY_MARGIN_FRAMES: Final = 100
"""A frame can wait this many frame times in a transceiver whose peers all answer."""
_INITIAL_LOSS_RATE: Final = 0.3
_LOSS_GAIN: Final = 0.008
"""A busy peer misses attempts in runs. Costs that follow those send packets on detours."""
_LOSS_DECAY: Final = 0.15
"""With each beacon on an idle link, which routing would otherwise avoid for ever."""
_ACK_AIR_BYTES: Final = 44
_BODY_OVERHEAD_BYTES: Final = 560
_CONFIRMATION_DELAY_SHARE: Final = 0.25
"""Of a class's lifetime: how long a confirmation waits for a frame that can carry it."""
_ROUTER_CONFIRMATION_BYTES: Final = 8_000
_SCOUT_CONFIRMATION_BYTES: Final = 4_000
_CONFIRMATION_FRAME_COUNT: Final = 36
"""After this many frames or bytes it is sent at once, since they take the sender's memory."""
_MIN_QUERY_TIMEOUT_S: Final = 1.5
_MAX_QUERY_TIMEOUT_S: Final = 12.0
_QUERY_TIMEOUT_FRAMES: Final = 12
_SILENT_QUERY_COUNT: Final = 3
_MAX_QUERY_COUNT: Final = 8
"""A link fails after this many queries for a confirmation, even if its peer is heard."""


def _get_confirmation_delay_s(class_mask: int) -> float:
    lifetimes_s = (value for index, value in enumerate(LIFETIMES_S) if class_mask >> index & 1)
    return _CONFIRMATION_DELAY_SHARE * min(lifetimes_s, default=0.0)


class Link:
    __slots__ = (
        "_advertised_at",
        "_advertised_classes",
        "_attempt_count",
        "_beacon_at",
        "_blocked_until",
        "_confirm_at",
        "_context",
        "_held_since",
        "_is_accepted",
        "_is_probe_due",
        "_is_query_due",
        "_query_at",
        "_query_count",
        "_reassembler",
        "_received_share",
        "_rejected_at",
        "_retry_at",
        "_session",
        "_silent_query_count",
        "_unanswered",
        "_unconfirmed",
        "_waiting_since",
        "blocked_classes",
        "in_flight",
        "is_control_due",
        "is_down",
        "is_established",
        "is_marginal",
        "last_heard_at",
        "last_sent_at",
        "loss_rate",
        "peer",
        "queue",
        "sendable_classes",
        "sent_bytes",
        "wakeup_at",
    )

    def __init__(self, context: LinkContext, peer: int, session: Session | None = None) -> None:
        """`session` is what `release_session` of an earlier link returned."""
        self._session = session or Session(
            context.key, context.node_id, peer, context.platform.random
        )
        self.peer = peer
        self.queue = SendQueue(context, peer, self._session)
        self.in_flight: dict[int, FrameBody | None] = {}
        """By token, the frames in the transceiver; None for a hello."""
        self.is_down = False
        """The last attempt to use this link failed, and it has not been seen to work since."""
        self.is_marginal = False
        """An end moves and the signal is weak, so that the first silence suspends the link."""
        self.loss_rate = _INITIAL_LOSS_RATE
        """The share of the transceiver's attempts that get no answer."""
        self.last_heard_at = self.last_sent_at = self._beacon_at = self._rejected_at = -math.inf
        self.sent_bytes = 0
        self._context = context
        self._reassembler = Reassembler(context.buffer)
        self._unanswered: list[FrameBody] = []
        self._unconfirmed = UnconfirmedFrames(context.buffer)
        self._is_accepted = self._session.is_established
        self._reset_state(is_established=self._is_accepted)
        self._is_accepted = session is not None

    def _reset_state(self, *, is_established: bool) -> None:
        self.is_established, self._is_probe_due = is_established, False
        self._return_packets()
        self._reassembler.clear()
        self.blocked_classes = self._advertised_classes = 0
        self._blocked_until = self._advertised_at = -math.inf

    def _return_packets(self) -> None:
        """Cancel all frames, and hand back every unconfirmed packet for routing."""
        context = self._context
        bodies = [*filter(None, self.in_flight.values()), *self._unanswered]
        context.buffer.memory_bytes -= _BODY_OVERHEAD_BYTES * len(bodies)
        packets = self._unconfirmed.pop_all()
        context.counters["unconfirmed_packets"] += len(packets)
        packets += (packet for body in bodies for packet in body.packets)
        context.unrouted_packets += dict.fromkeys(packets + self.queue.pop_all())
        if self.in_flight or self._is_accepted != self.is_established:
            context.platform.reset_radio_peer(self.peer, self.is_established)
        self.in_flight, self._unanswered, self._is_accepted = {}, [], self.is_established
        self.is_control_due, self.sendable_classes, self._attempt_count = False, 0, 0
        self.wakeup_at = self._held_since = self._waiting_since = math.inf
        self._retry_at = -math.inf
        self._confirm_at, self._received_share = math.inf, 0.0
        self._query_at, self._is_query_due = math.inf, False
        self._query_count = self._silent_query_count = 0

    def add_packet(self, now: float, packet: Packet) -> None:
        self.queue.add_packet(packet)
        self.open(now)

    def open(self, now: float) -> None:
        """Start the handshake unless the link is established or opening."""
        if not self.is_established:
            self._waiting_since = min(self._waiting_since, now)
        self.activate()

    def send_probe(self, now: float) -> None:
        """Send one hello on a link that has no session, at a limited rate."""
        if now - self.last_sent_at >= _HELLO_TIMEOUT_S and not self.in_flight:
            self._session.request_session()
            self.activate()

    def request_answer(self, now: float) -> None:
        """Probe the peer until it answers or the link fails."""
        if self._waiting_since == math.inf:
            self._is_query_due = self.is_established
            self.open(now)

    def close(self) -> None:
        self._session.close()
        self._reset_state(is_established=False)

    def release_session(self) -> Session | None:
        """Return the session of an idle link, unless it holds more state or the peer has none."""
        return self._session if self._is_accepted and self._reassembler.is_empty() else None

    def drop_expired(self, now: float) -> None:
        """Only the end of the session can withdraw a packet that has been started."""
        self.queue.drop_expired(now)
        bodies = *filter(None, self.in_flight.values()), *self._unanswered
        margin_s = max(_EXPIRY_MARGIN_S, _EXPIRY_MARGIN_FRAMES * self._context.frame_time_s)
        packets = (packet for body in bodies for packet in body.packets)
        if any(packet.is_expired(now - margin_s, self._context.load_meter) for packet in packets):
            self.close()
        self.wakeup_at = -math.inf

    def activate(self) -> None:
        """Have the scheduler call `refresh` before it next chooses a link."""
        self.wakeup_at = -math.inf
        self._context.active_links[self.peer] = self

    def has_data(self) -> bool:
        return bool(self.in_flight or self._unanswered or self.queue.byte_count)

    def has_packets(self) -> bool:
        return bool(self.queue.get_classes())

    def get_silence_s(self, now: float) -> float:
        """Return how long the peer has left frames unanswered."""
        return max(0.0, now - self._waiting_since)

    def handle_beacon(self, now: float) -> None:
        self._beacon_at, self._silent_query_count = now, 0
        if now - self.last_sent_at > LINK_TIMEOUT_S:
            self.loss_rate -= _LOSS_DECAY * max(0.0, self.loss_rate - _INITIAL_LOSS_RATE)
        if self.is_established:
            self.last_heard_at, self.is_down = now, False
        elif self.is_down:
            self.send_probe(now)

    def handle_hello(self, now: float, nonce: int, echo: int) -> bool:
        """Return False if the hello is a replay."""
        result = self._session.handle_hello(nonce, echo)
        if result is HelloResult.REPLAYED:
            self._context.counters["replayed_frames"] += 1
            return False
        if result is HelloResult.ESTABLISHED:
            self._start_session(now)
        if result is not HelloResult.ANSWERED:
            self._is_probe_due = True  # The peer joins the session with its first frame.
        self.activate()
        return True

    def handle_frame(self, now: float, data: bytes) -> list[tuple[int, bytes, float]] | None:
        """Return the packets that a session frame completes, or None if its tag is invalid."""
        session = self._session
        counter = session.verify_frame(data)
        if counter is None:
            if not session.complete_handshake(data):
                return None
            self._start_session(now)
            counter = data[2]
        if not session.record_counter(counter):
            self._context.counters["replayed_frames"] += 1
            return []
        self.last_heard_at, self.is_down, self._silent_query_count = now, False, 0
        self._attempt_count = min(1, self._attempt_count)  # A peer that sends is deaf meanwhile.
        body, confirmation, needs_confirmation = frames.decode_frame(data)
        if confirmation:
            self._handle_confirmation(now, confirmation)
        if needs_confirmation:
            self._schedule_confirmation(now, body)
        if body and not IDLE_CLASSES >> (body[0] >> 5) & 1:
            self._context.load_meter.record_air_bytes(self._estimate_air_bytes(len(data)))
        return self._reassembler.add_body(now, body)

    def handle_report(self, now: float, report: SendReport) -> None:
        if report.token not in self.in_flight:  # It belongs to an earlier session.
            return
        body, context = self.in_flight.pop(report.token), self._context
        self.activate()
        if report.outcome is SendOutcome.REJECTED and body and self._record_rejection(now, body):
            self._unanswered.append(body)
            self.close()
        elif report.outcome is not SendOutcome.DELIVERED:
            if body:
                self._unanswered.append(body)
            elif context.is_router(self.peer):  # A crowd of scouts would keep its links busy.
                self._session.repeat_reply()
            # A busy peer misses attempts. On a saturated channel they are too dear to go on.
            idle_share = 1.0 if context.load_meter.is_saturated else (1 - report.channel_load) ** 2
            failure_count = math.ceil(report.attempt_count * idle_share)
            self._attempt_count += failure_count
            self._record_attempts(failure_count, 0)
            self._retry_at = now + _BACKOFF_SHARE * self.get_silence_s(now)
            self._check_timeout(now)
        elif body is None:
            self._attempt_count += _HELLO_ATTEMPT_COUNT * (not self.is_established)
            self._beacon_at = now
            self._retry_at = now + _HELLO_TIMEOUT_S / (1.05 - report.channel_load) * (
                not self.is_established
            )
        else:
            self._record_attempts(report.attempt_count, 1)
            context.frame_delay.add_sample(now - body.queued_at)
            self.last_heard_at, self._attempt_count, self._retry_at = now, 0, now
            self._waiting_since = now if self.in_flight or self._unanswered else math.inf
            context.buffer.memory_bytes -= _BODY_OVERHEAD_BYTES
            due_at = now + _get_confirmation_delay_s(body.class_mask) + self._get_query_timeout_s()
            if body.class_mask and not body.packets:  # It was missing, and may hold up the window.
                due_at, self._is_query_due = now + self._get_query_timeout_s(), True
            if self._unconfirmed.record_acknowledgement(body, self._session.sent_counter, due_at):
                self._query_at = min(self._query_at, due_at)

    def block_classes(self, now: float, classes: int) -> None:
        """Apply the peer's backpressure."""
        duration_s = _IDLE_BLOCK_S if classes == IDLE_CLASSES else _BLOCK_S
        self.blocked_classes, self._blocked_until = classes, now + duration_s
        self.activate()

    def apply_backpressure(self, now: float, received_classes: int) -> None:
        """Tell the peer to stop, if it sent classes for which this node has no room."""
        classes = self._context.buffer.get_blocked_classes(self.peer, self._advertised_classes)
        is_known = now - self._advertised_at < _BLOCK_S / 2
        if classes & received_classes & ~(self._advertised_classes * is_known):
            self._advertise_classes(now, classes)

    def refresh(self, now: float) -> bool:
        """Run timers, and update the fields that the scheduler reads. Return False when idle."""
        self.sendable_classes, self.is_control_due, self.wakeup_at = 0, False, math.inf
        if now >= self._query_at:
            self._handle_query_timeout()
        if self.is_established:
            self._refresh_established(now)
        elif self._waiting_since < math.inf and not self.in_flight:
            if now < self._retry_at:
                self.wakeup_at = self._retry_at
            elif not self._check_timeout(now):
                self._session.request_session()
        if self._session.pending_hello is not None:
            self.is_control_due = None not in self.in_flight.values()
        return bool(
            self.is_control_due
            or self.sendable_classes
            or self.in_flight
            or self.queue.get_classes()
            or self.wakeup_at < math.inf
        )

    def pop_frame(self, now: float, traffic_class: int, token: int) -> Send:
        """Return the next frame, whose body starts with `traffic_class` if possible."""
        context, channel_mask = self._context, 1 << self._context.get_channel(self.peer)
        self.wakeup_at, self.last_sent_at = -math.inf, now
        is_router = context.is_router(context.node_id)  # Scouts are too many to have priority.
        if self._session.pending_hello is not None and None not in self.in_flight.values():
            if not self._is_accepted:
                context.platform.reset_radio_peer(self.peer, True)
            self.in_flight[token], self._is_accepted = None, True
            hello = self._session.pop_hello()
            context.charge_authentication(hello)
            return Send(token, self.peer, hello, channel_mask, (), is_router, is_handshake=True)
        is_confirmation_due = now >= self._confirm_at
        if self._unanswered:
            body = min(self._unanswered, key=lambda body: body.counter)
            self._unanswered.remove(body)
            context.counters["retransmissions"] += 1
        else:
            body = self._create_body(now, traffic_class)
        self.in_flight[token], body.queued_at = body, now
        self._waiting_since = min(self._waiting_since, now)
        air_bytes = self._estimate_air_bytes(len(body.data))
        self.sent_bytes += round(air_bytes)
        if body.class_mask == IDLE_CLASSES:
            context.load_meter.charge_idle_class(now, air_bytes)
        else:
            context.load_meter.record_air_bytes(air_bytes)
        class_bytes = tuple((TrafficClass(c), count) for c, count in body.class_bytes.items())
        is_reply = body.class_mask != IDLE_CLASSES and not context.is_router(self.peer)
        classes = body.class_mask | (self.queue.get_classes() if self._attempt_count else 0)
        is_control = is_confirmation_due or not body.class_mask or bool(classes & PRIORITY_CLASSES)
        # On one channel, the feed would otherwise yield to the scouts at each of its many hops.
        is_feed = body.class_mask >> TrafficClass.FEED & 1 and context.has_one_shared_channel
        has_priority = is_router and bool(is_control or is_reply or is_feed)
        return Send(token, self.peer, body.data, channel_mask, class_bytes, has_priority)

    def _create_body(self, now: float, traffic_class: int) -> FrameBody:
        context, session = self._context, self._session
        confirmation = b"" if self._confirm_at == math.inf else self._pop_confirmation()
        space = context.frame_bytes - frames.DATA_OVERHEAD_BYTES - LINK_HEADER_BYTES
        space -= len(confirmation)
        if self._is_query_due or self._is_window_full():
            body = FrameBody(b"", [], {}, 0)
        else:
            body = self.queue.build_body(now, traffic_class, self.blocked_classes, space)
        # Notices are repeated anyway. A frame that needs no confirmation must have room for one.
        needs_confirmation = (
            self._is_query_due
            or any(p.kind is PacketKind.DATA and not p.is_expendable for p in body.packets)
            or len(body.data) + frames.MAX_CONFIRMATION_BYTES > space
        )
        if not needs_confirmation:
            confirmation = self._pop_confirmation()
        body.data = session.sign_frame(
            body.data, confirmation, needs_confirmation=needs_confirmation
        )
        body.counter = session.sent_counter
        if needs_confirmation:
            self._unconfirmed.add_frame(body)
        context.charge_authentication(body.data)
        context.buffer.memory_bytes += _BODY_OVERHEAD_BYTES
        self._held_since, self._is_probe_due, self._is_query_due = math.inf, False, False
        return body

    def _pop_confirmation(self) -> bytes:
        self._confirm_at, self._received_share = math.inf, 0.0
        return frames.encode_confirmation(self._session.create_confirmation())

    def _schedule_confirmation(self, now: float, body: bytes) -> None:
        """An empty frame is a query, which is answered at once."""
        is_router = self._context.is_router(self.peer)
        limit_bytes = _ROUTER_CONFIRMATION_BYTES if is_router else _SCOUT_CONFIRMATION_BYTES
        self._received_share += max(1 / _CONFIRMATION_FRAME_COUNT, len(body) / limit_bytes)
        class_mask = sum({1 << (flags >> 5) for flags, _, _ in decode_records(body)})
        delay_s = _get_confirmation_delay_s(class_mask) * (self._received_share < 1)
        self._confirm_at = min(self._confirm_at, now + delay_s)
        self.activate()

    def _handle_confirmation(self, now: float, confirmation: frames.Confirmation) -> None:
        unconfirmed, oldest_counter = self._unconfirmed, self._unconfirmed.get_oldest_counter()
        if oldest_counter is None:
            return
        missing = unconfirmed.handle_confirmation(confirmation, self._session.sent_counter)
        self._unanswered += missing
        self._context.buffer.memory_bytes += _BODY_OVERHEAD_BYTES * len(missing)
        self._context.counters["false_acknowledgements"] += len(missing)
        if unconfirmed.get_oldest_counter() != oldest_counter:
            self._query_at = unconfirmed.get_deadline()
            self._query_count, self._is_query_due = 0, False
        self.activate()

    def _get_query_timeout_s(self) -> float:
        """Under contention a confirmation is mostly just late, so further queries back off."""
        context = self._context
        timeout_s = context.frame_delay.get_timeout_s(_MIN_QUERY_TIMEOUT_S, _MAX_QUERY_TIMEOUT_S)
        timeout_s *= (1 + context.load_meter.contention) ** self._silent_query_count
        return timeout_s + _QUERY_TIMEOUT_FRAMES * context.frame_time_s

    def _handle_query_timeout(self) -> None:
        """Ask for the overdue confirmation, or fail a link that has only acknowledgements."""
        if self._silent_query_count < _SILENT_QUERY_COUNT and self._query_count < _MAX_QUERY_COUNT:
            self._query_at, self._is_query_due = math.inf, True
            self._query_count += 1
            self._silent_query_count += 1
        else:
            self.close()
            self._mark_down()

    def _mark_down(self) -> None:
        self._context.counters["link_failures"] += 1
        self.is_down = True

    def _record_rejection(self, now: float, body: FrameBody) -> bool:
        """Return whether to end the session. A rejection soon after another may be forged."""
        is_first, self._rejected_at = now - self._rejected_at > _REJECTION_INTERVAL_S, now
        body.rejection_count += 1
        return is_first or body.rejection_count == _MAX_REJECTION_COUNT

    def _record_attempts(self, attempt_count: int, answer_count: int) -> None:
        if attempt_count:
            gain = min(1.0, _LOSS_GAIN * attempt_count)
            self.loss_rate += gain * (1 - answer_count / attempt_count - self.loss_rate)

    def _estimate_air_bytes(self, length: int) -> float:
        """Of one delivery. The frames of a burst share their acknowledgements."""
        ack_bytes = _ACK_AIR_BYTES * (1 - length / self._context.frame_bytes / 2)
        return (length + FRAME_OVERHEAD_BYTES) / max(0.3, 1 - self.loss_rate) + ack_bytes

    def _start_session(self, now: float) -> None:
        self._reset_state(is_established=True)
        self.is_down, self.last_heard_at = False, now
        self._context.counters["sessions"] += 1

    def _check_timeout(self, now: float) -> bool:
        """Fail the link if its peer is silent. One that is heard is not assumed to have left."""
        is_heard = max(self.last_heard_at, self._beacon_at) > self._waiting_since
        is_scout = not (is_heard or self._context.is_router(self.peer))
        has_expired = self.get_silence_s(now) >= (_SCOUT_TIMEOUT_S if is_scout else LINK_TIMEOUT_S)
        if has_expired and self._attempt_count >= _MIN_ATTEMPT_COUNT:
            self.close()
        elif is_heard or not self.is_marginal or self._attempt_count < _MARGINAL_ATTEMPT_COUNT:
            return False
        elif self.is_established and not self._has_fragments():
            self._return_packets()  # The session stays, for when the peer is heard again.
        else:
            self.close()
        self._mark_down()
        return True

    def _has_fragments(self) -> bool:
        """Return whether the peer may hold a part of a packet."""
        bodies = *filter(None, self.in_flight.values()), *self._unanswered
        return self.queue.has_started_packet() or any(body.has_fragment for body in bodies)

    def _advertise_classes(self, now: float, classes: int) -> None:
        context = self._context
        self._advertised_classes, self._advertised_at = classes, now
        kind, payload = PacketKind.BACKPRESSURE, bytes((classes,))
        if (packet := context.buffer.find_packet(self.peer, kind)) and not packet.is_started:
            packet.payload = payload
            return
        packet = Packet(
            context.node_id, self.peer, TrafficClass.CONTROL, payload, now, 0, kind, key=kind
        )
        context.buffer.add_packet(now, packet)
        self.add_packet(now, packet)

    def _refresh_established(self, now: float) -> None:
        context, wakeup_at = self._context, self._query_at
        if self._advertised_classes and now - self._advertised_at < _BLOCK_S:
            classes = context.buffer.get_blocked_classes(self.peer, self._advertised_classes)
            if self._advertised_classes & ~classes & ~IDLE_CLASSES:
                self._advertise_classes(now, classes)
            wakeup_at = now + _PRIORITY_HOLD_S
        if now >= self._blocked_until:
            self.blocked_classes = 0
        elif self.blocked_classes and self.queue.byte_count:
            wakeup_at = min(wakeup_at, self._blocked_until)
        if self._unanswered:  # One frame at a time probes a silent peer.
            if now < self._retry_at:
                wakeup_at = min(wakeup_at, self._retry_at)
            else:
                self.is_control_due = not (self._attempt_count and self.in_flight)
        elif not (self._attempt_count and self.in_flight):
            self.sendable_classes, ready_at = self._get_ready_classes(now)
            is_due = self._is_probe_due or self._is_query_due or now >= self._confirm_at
            self.is_control_due = is_due and not self.sendable_classes
            wakeup_at = min(wakeup_at, ready_at, math.inf if is_due else self._confirm_at)
        self.wakeup_at = wakeup_at

    def _is_window_full(self) -> bool:
        counters = [body.counter for body in self.in_flight.values() if body]
        counters.append(self._unconfirmed.get_oldest_counter() or self._session.sent_counter)
        return self._session.sent_counter - min(counters) >= REORDER_LIMIT // 2

    def _get_ready_classes(self, now: float) -> tuple[int, float]:
        """Return the classes that may be sent now, and when more may.

        A short body waits for more data while another is in flight, or while the radio is busy.
        """
        context, ready_at = self._context, math.inf
        classes = self.queue.get_classes(self.blocked_classes)
        if classes & IDLE_CLASSES and now < context.load_meter.idle_class_at:
            classes, ready_at = classes & ~IDLE_CLASSES, context.load_meter.idle_class_at
        if not classes:
            return 0, ready_at
        bodies = list(filter(None, self.in_flight.values()))
        is_full = self.queue.byte_count >= context.frame_bytes * 7 // 8
        if self._is_window_full():
            return 0, ready_at
        is_limited = len(bodies) >= _MAX_IN_FLIGHT or not context.buffer.has_memory(0, False)
        if bodies and (is_limited or not is_full):
            has_priority = any(body.class_mask & PRIORITY_CLASSES for body in bodies)
            classes &= 0 if has_priority else PRIORITY_CLASSES
        meter = context.load_meter
        if (
            classes
            and not is_full
            and (meter.load > _HOLD_LOAD or meter.contention > _HOLD_CONTENTION)
        ):
            self._held_since = min(self._held_since, now)
            hold_s = _PRIORITY_HOLD_S if classes & PRIORITY_CLASSES else _BULK_HOLD_S
            hold_s += _CONTENTION_HOLD_S * meter.contention
            if now < self._held_since + hold_s:
                return 0, min(ready_at, self._held_since + hold_s)
        return classes, ready_at
