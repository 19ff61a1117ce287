"""The frames that follow each other without contention: polls, bursts and immediate answers.

    sender    demand          burst ...          burst ...
    receiver           poll               poll               acknowledgement

An exchange runs on the sender's channel, where the receiver's other senders cannot disturb it. A
scout, which has time to spare, instead waits on a relay's channel for an immediate answer, so that
the relay stays within reach of others.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from tilemesh.network.link.link import Link
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.mac.access import GRANT_FRAME_COUNTS, Demand, get_demand
from tilemesh.protocol.hardware import TURNAROUND_S, Backoff, Platform, SendResult, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES

ANSWER_SLACK_S: Final = 1.25 * TURNAROUND_S
EXCHANGE_FRAME_COUNT: Final = 14
MAX_POLL_WAIT_FRAMES: Final = 250

# With an empty frame, each of these keeps the radio listening until the channel is idle.
_BURST_GAP_S: Final = 2.5 * TURNAROUND_S
_AWAY_BURST_WAIT: Final = Backoff((0.0,) * 10, _BURST_GAP_S)
_HOME_BURST_WAIT: Final = Backoff((0.0,) * 5, _BURST_GAP_S, aborts_on_receive=True)
_ANSWER_WAIT: Final = Backoff((0.0,) * 4, 5 * TURNAROUND_S, aborts_on_receive=True)

_MAX_POLL_WAIT_S: Final = 2.0
_MIN_POLL_WAIT_FRAMES: Final = 4
_GRANT_CODE: Final = GRANT_FRAME_COUNTS.index(8)
_IDLE_GRANT_CODE: Final = GRANT_FRAME_COUNTS.index(6)
_QUICK_POLL_COUNT: Final = 2
_MAX_FAILED_POLL_COUNT: Final = 10
_POLL_BACKOFF_FRAMES: Final = 35
"""Long, since the sender's next demand finds it listening more cheaply than a poll does."""
_DWELL_SHARE: Final = 0.15
"""After an exchange, a node listens on its own channel for this share of its duration."""
_RELAY_DWELL_SHARE: Final = 0.5
"""The same while it waits for a poll itself."""

SendFrame = Callable[[float, Link, int], Transmission]
"""(time, link, the classes from which to fill the frame)."""


@dataclass(slots=True)
class _Polling:
    link: Link
    channel: int
    started_at: float
    retry_count: int
    """How many more unanswered polls are repeated at once."""
    is_listening: bool = False


class Exchanges:
    def __init__(self, context: LinkContext, platform: Platform, send_frame: SendFrame) -> None:
        self.answer_by = self.dwell_until = -math.inf
        self._context, self._platform, self._send_frame = context, platform, send_frame
        self._home_channel = context.get_channel(context.node_id)
        self._polling: _Polling | None = None
        self._granting_link: Link | None = None
        self._is_visiting = self._expects_answer = False

    def start_polling(self, now: float, link: Link, channel: int) -> None:
        """Note that the last transmission was a first poll on `channel`."""
        is_peer_waiting = (
            now - link.last_heard_at < _MIN_POLL_WAIT_FRAMES * self._context.frame_time_s
        )
        self._polling = _Polling(link, channel, now, is_peer_waiting * _QUICK_POLL_COUNT)
        self._visit_channel(channel)

    def create_poll(self, now: float, link: Link) -> Transmission:
        access = link.access
        access.grant_code = _IDLE_GRANT_CODE if access.peer_demand == Demand.IDLE else _GRANT_CODE
        access.failed_poll_count += 1
        self._context.counters["polls"] += 1
        return self._send_frame(now, link, 0)

    def accept_grant(self, received_at: float, link: Link) -> None:
        self._granting_link, self.answer_by = link, received_at + ANSWER_SLACK_S

    def expect_answer(self, link: Link) -> None:
        """Note that a frame on `link` has just asked for an answer."""
        self._expects_answer = self._context.channel_count > 1
        self._visit_channel(link.channel)

    def await_poll(self, now: float, link: Link) -> None:
        """Stay silent for about one round of a peer that knows of this node's demand."""
        frame_count = _MIN_POLL_WAIT_FRAMES + EXCHANGE_FRAME_COUNT * link.access.peer_queue_length
        is_throttled = link.access.demand == Demand.IDLE and link.access.peer_queue_length
        if is_throttled or frame_count > MAX_POLL_WAIT_FRAMES:
            frame_count = MAX_POLL_WAIT_FRAMES
        link.access.send_at = now + min(_MAX_POLL_WAIT_S, frame_count * self._context.frame_time_s)

    def pop_transmission(self, now: float) -> Transmission | None:
        """Return the next step of the current exchange, if there is one."""
        if link := self._granting_link:
            is_on_time = now <= self.answer_by and link.is_established
            self._granting_link, self.answer_by = None, -math.inf
            if is_on_time:
                self._polling = None
                return self._continue_burst(now, link)
            link.access.send_at = now
        if self._polling and (transmission := self._continue_polling(now, self._polling)):
            return transmission
        if self._expects_answer:
            self._expects_answer = False
            return Transmission((), b"", backoff=_ANSWER_WAIT)
        if self._is_visiting:
            self._is_visiting = False
            self._platform.tune_radio(self._home_channel)
        return None

    def _visit_channel(self, channel: int) -> None:
        if channel != self._home_channel and not self._context.is_router(self._context.node_id):
            self._is_visiting = self._expects_answer = True
            self._platform.tune_radio(channel)

    def _continue_burst(self, now: float, link: Link) -> Transmission:
        access, classes = link.access, link.get_ready_classes(now)
        demand = min(Demand.BULK, get_demand(classes))
        if demand == Demand.IDLE and access.demand > Demand.IDLE:
            classes = 0  # The grant was for other data.
        access.granted_count -= 1
        transmission = self._send_frame(now, link, classes)
        if classes and access.granted_count and access.demand >= demand:
            air_bytes = len(transmission.frame) + FRAME_OVERHEAD_BYTES
            self.accept_grant(now + TURNAROUND_S + air_bytes / self._context.bytes_per_s, link)
        else:
            access.granted_count, access.send_at = 0, now
            self._expects_answer = self._context.channel_count > 1
        if access.demand:
            self.await_poll(now, link)
        return transmission

    def _continue_polling(self, now: float, polling: _Polling) -> Transmission | None:
        link, access = polling.link, polling.link.access
        result = self._platform.get_send_result()
        if not polling.is_listening or (result is SendResult.ABORTED and access.peer_demand):
            polling.is_listening = True
            wait = _HOME_BURST_WAIT if polling.channel == self._home_channel else _AWAY_BURST_WAIT
            return Transmission((), b"", (), polling.channel, wait)
        polling.is_listening = False
        if not access.failed_poll_count:
            polling.retry_count = _QUICK_POLL_COUNT + 1
        frame_count = EXCHANGE_FRAME_COUNT if access.peer_demand > Demand.IDLE else 1
        has_time = now - polling.started_at < frame_count * self._context.frame_time_s
        if result is SendResult.SENT and access.peer_demand and polling.retry_count and has_time:
            polling.retry_count -= 1
            return self.create_poll(now, link)._replace(channel=polling.channel)
        self._finish_polling(now, polling)
        needs_ack = link.receive_window.ack_at < math.inf and result is not SendResult.BUSY
        if needs_ack and self._context.channel_count > 1:  # Later, the peer may not be listening.
            return self._send_frame(now, link, 0)._replace(channel=polling.channel)
        return None

    def _finish_polling(self, now: float, polling: _Polling) -> None:
        context, access = self._context, polling.link.access
        frame_time_s, uniform = context.frame_time_s, context.random.uniform
        self._polling = None
        if access.failed_poll_count >= _MAX_FAILED_POLL_COUNT:
            access.peer_demand = Demand.NONE
        elif access.failed_poll_count:
            access.poll_at = now + _POLL_BACKOFF_FRAMES * frame_time_s * uniform(0.2, 1)
        else:
            access.queued_at = now
        is_waiting = any(link.access.demand > Demand.IDLE for link in context.active_links.values())
        share = _RELAY_DWELL_SHARE if is_waiting else _DWELL_SHARE
        duration_s = min(now - polling.started_at, 2 * EXCHANGE_FRAME_COUNT * frame_time_s)
        self.dwell_until = now + duration_s * share * uniform(0.5, 1.5)
