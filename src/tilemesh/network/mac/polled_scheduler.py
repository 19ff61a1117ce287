"""Medium access on the shared channel: short frames contend, and receivers poll for the rest.

Every frame says what its sender still has for the recipient. The recipient goes to the sender's
channel and polls it, and the sender answers at once with a burst. A poll also acknowledges, so a
lost frame is repeated within the same exchange. Senders that cannot hear each other therefore
never send bulk data to one receiver at the same time, nor to one that is not listening.

While both ends are idle, a few full frames contend too, which saves the poll. No clock is shared.
"""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.network.link.link import Link
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.mac.access import GRANT_FRAME_COUNTS, Demand, get_demand
from tilemesh.network.mac.contention import Contention
from tilemesh.network.mac.scheduler import Scheduler
from tilemesh.protocol.hardware import TURNAROUND_S, Backoff, Platform, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES

_ANSWER_SLACK_S: Final = 1.25 * TURNAROUND_S
_BURST_END: Final = Backoff((0.0,) * (GRANT_FRAME_COUNTS[-1] + 1), delay_s=2.5 * TURNAROUND_S)
"""With an empty frame, keeps the radio on a channel until a burst has ended or failed to begin."""
_BURST_FRAME_COUNT: Final = 8
_EXCHANGE_FRAME_COUNT: Final = 14
_IDLE_BURST_FRAME_COUNT: Final = 4
_QUICK_POLL_COUNT: Final = 2
_MAX_FAILED_POLL_COUNT: Final = 24
_SHORT_DATA_BYTES: Final = 100
_UNPOLLED_FRAME_COUNT: Final = 2
_SHORT_QUEUE_LENGTH: Final = 3
_DWELL_SHARE: Final = 0.15
"""After an exchange, a node listens on its own channel for this share of its duration."""
_RELAY_DWELL_SHARE: Final = 0.6
"""The same while it waits for a poll itself."""

# In air times of a full frame.
_PRECEDENCES: Final = (0, -math.inf, 0, 120)
"""By demand: how much earlier than it was a request counts as queued."""
_ROUTER_PRECEDENCE_SHARE: Final = 6
"""A relay forwards for many nodes, so its wait counts this many times that of a scout."""
_MAX_POLL_BACKOFF: Final = 6
_MAX_RETRY_SPACING: Final = 12
_BUSY_SPACING_FACTOR: Final = 2
_ACK_WAIT: Final = 12
_MAX_POLL_WAIT: Final = 250


@dataclass(slots=True)
class _Exchange:
    """The consecutive polls of one peer."""

    link: Link
    started_at: float
    is_listening: bool = False


class PolledScheduler(Scheduler):
    def __init__(self, context: LinkContext, platform: Platform) -> None:
        super().__init__(context)
        self._contention = Contention(context, platform)
        self._polling_link: Link | None = None
        self._exchange: _Exchange | None = None
        self._first_polls: dict[int | None, Link] = {}
        """By channel: the link whose poll contends there."""
        self._dwell_until = -math.inf

    def handle_reception(self, now: float, link: Link, age_s: float) -> None:
        """Act on the access byte of a frame that `link` has just received."""
        access = link.access
        if access.granted_count and age_s < _ANSWER_SLACK_S:
            self._polling_link, self.answer_by = link, now - age_s + _ANSWER_SLACK_S
        elif access.granted_count:
            access.send_at = now  # This node was computing: its answer has to contend.
        elif access.demand and not link.get_silence_s(now):
            self._await_poll(now, link)
        elif not access.demand:
            access.send_at = now

    def pop_transmission(self, now: float) -> Transmission | None:
        contention = self._contention
        sent = contention.finish_attempt(now)
        if sent and (link := self._first_polls.pop(sent.channel, None)):
            self._exchange = _Exchange(link, now)
        if self._polling_link:
            link, self._polling_link = self._polling_link, None
            is_on_time, self.answer_by = now <= self.answer_by, -math.inf
            if is_on_time and link.is_established:
                self._exchange = None
                return self._answer_poll(now, link)
            link.access.send_at = now
        if self._exchange and (transmission := self._continue_exchange(now, self._exchange)):
            return transmission
        if contention.deferred and (transmission := contention.pop_retry(now)):
            return transmission
        if transmission := self._choose_frame(now):
            return contention.start_attempt(now, transmission)
        return None

    def _answer_poll(self, now: float, link: Link) -> Transmission:
        access, classes = link.access, link.get_ready_classes(now)
        is_permitted = classes and (
            get_demand(classes) > Demand.IDLE or access.demand <= Demand.IDLE
        )
        traffic_class = self._choose_class(classes) if is_permitted else None
        access.granted_count -= 1
        frame, body = link.pop_frame(now, traffic_class, requests_ack=False)
        link.activate()
        if body and access.granted_count and access.demand >= min(Demand.BULK, get_demand(classes)):
            air_time_s = (len(frame) + FRAME_OVERHEAD_BYTES) / self._context.bytes_per_s
            self._polling_link = link
            self.answer_by = now + TURNAROUND_S + air_time_s + _ANSWER_SLACK_S
        else:
            access.granted_count, access.send_at = 0, now
        if access.demand:
            self._await_poll(now, link)
        return self._record_frame(now, (link.peer,), frame, body, traffic_class)

    def _await_poll(self, now: float, link: Link) -> None:
        """Stay silent for about one round of a peer that knows of this node's demand."""
        wait = _EXCHANGE_FRAME_COUNT * (2 + link.access.peer_queue_length)
        if link.access.demand == Demand.IDLE:
            wait = _MAX_POLL_WAIT
        link.access.send_at = now + min(wait, _MAX_POLL_WAIT) * self._context.frame_time_s

    def _continue_exchange(self, now: float, exchange: _Exchange) -> Transmission | None:
        context, link, access = self._context, exchange.link, exchange.link.access
        exchange.is_listening = not exchange.is_listening
        if exchange.is_listening:
            return Transmission((link.peer,), b"", (), link.channel, _BURST_END)
        duration_s, frame_time_s = now - exchange.started_at, context.frame_time_s
        frame_count = _EXCHANGE_FRAME_COUNT if access.peer_demand > Demand.IDLE else 1
        if (
            access.peer_demand
            and access.failed_poll_count % (_QUICK_POLL_COUNT + 1) < _QUICK_POLL_COUNT
            and duration_s < frame_count * frame_time_s
        ):
            return self._create_poll(now, link)._replace(channel=link.channel)
        self._exchange = None
        if access.failed_poll_count:
            access.failed_poll_count += 1
            backoff = min(_MAX_POLL_BACKOFF, access.failed_poll_count)
            access.poll_at = now + backoff * frame_time_s * context.random.uniform(0.2, 1)
            if access.failed_poll_count >= _MAX_FAILED_POLL_COUNT:
                access.peer_demand = Demand.NONE
        else:
            access.queued_at = now
        is_waiting = any(
            other.access.demand >= max(1, access.peer_demand)
            for other in context.active_links.values()
        )
        share = _RELAY_DWELL_SHARE if is_waiting else _DWELL_SHARE
        duration_s = min(duration_s, 2 * _EXCHANGE_FRAME_COUNT * frame_time_s)
        self._dwell_until = now + duration_s * share * context.random.uniform(0.5, 1.5)
        return None

    def _create_poll(self, now: float, link: Link) -> Transmission:
        access = link.access
        is_idle = access.peer_demand == Demand.IDLE
        access.grant_code = GRANT_FRAME_COUNTS.index(
            _IDLE_BURST_FRAME_COUNT if is_idle else _BURST_FRAME_COUNT
        )
        access.failed_poll_count += 1
        self._context.counters["polls"] += 1
        frame, _ = link.pop_frame(now, None, requests_ack=False)
        return self._record_frame(now, (link.peer,), frame, None, None)

    def _choose_frame(self, now: float) -> Transmission | None:
        """Return the next frame to contend with: a broadcast, any short frame, or else a poll."""
        context, deferred = self._context, self._contention.deferred
        while context.broadcasts:
            if context.broadcasts[0].channel not in deferred:
                return self._pop_broadcast(now)
            if context.channel_count == 1:
                break
            context.broadcasts.popleft()
        wakeup_at, due_link, waiting_links = self._contention.get_deadline(), None, []
        for link in list(context.active_links.values()):
            if now >= link.wakeup_at and not link.refresh(now) and not link.access.peer_demand:
                del context.active_links[link.peer]
                continue
            if link.access.peer_demand:
                waiting_links.append(link)
            if link.channel in deferred:
                continue
            if link.wakeup_at > now:
                wakeup_at = min(wakeup_at, link.wakeup_at)
            if link.is_control_due or link.sendable_classes:
                send_at = self._get_send_time(link)
                if send_at > now:
                    wakeup_at = min(wakeup_at, send_at)
                elif due_link is None or link.last_sent_at < due_link.last_sent_at:
                    due_link = link
        context.poll_queue_length = len(waiting_links)
        polled_link, poll_at = self._choose_poll(now, waiting_links)
        if polled_link and (due_link is None or due_link is polled_link):
            self._first_polls[polled_link.channel] = polled_link
            return self._create_poll(now, polled_link)
        if due_link:
            return self._send_unpolled(now, due_link)
        self.wakeup_at = min(wakeup_at, poll_at)
        return None

    def _get_send_time(self, link: Link) -> float:
        """Return when `link`, which has a frame ready, may contend."""
        access = link.access
        if not link.is_established or get_demand(link.sendable_classes) > access.demand > 0:
            return -math.inf
        ack_at = link.receive_window.ack_at
        if access.peer_demand and self._context.poll_queue_length <= _SHORT_QUEUE_LENGTH:
            ack_at += _ACK_WAIT * self._context.frame_time_s  # A poll will soon acknowledge.
        return min(access.send_at, ack_at) if link.has_request() else ack_at

    def _choose_poll(self, now: float, links: list[Link]) -> tuple[Link | None, float]:
        """Return the link to poll now, and otherwise when one may be polled."""
        context, best, best_wait, poll_at = self._context, None, (-math.inf, 0.0), math.inf
        for link in links:
            access = link.access
            if link.channel in self._contention.deferred:
                continue
            due_at = max(access.poll_at, self._dwell_until)
            if access.peer_demand == Demand.IDLE:
                due_at = max(due_at, context.rate_controller.idle_class_at)
            if due_at > now:
                poll_at = min(poll_at, due_at)
                continue
            wait = (now - access.queued_at) / context.frame_time_s
            wait *= _ROUTER_PRECEDENCE_SHARE if link.has_router_peer else 1
            if (rank := (wait + _PRECEDENCES[access.peer_demand], wait)) >= best_wait:
                best, best_wait = link, rank
        return best, poll_at

    def _send_unpolled(self, now: float, link: Link) -> Transmission:
        """Send data if it is short or likely to be heard, and otherwise only announce it."""
        context, access, demand = self._context, link.access, get_demand(link.sendable_classes)
        is_busy = link.flow.is_peer_busy or access.peer_queue_length > 1
        is_quiet = not is_busy and access.unanswered_count < _UNPOLLED_FRAME_COUNT
        traffic_class = None
        if demand and (
            access.granted_count
            or (is_quiet and demand > Demand.IDLE)
            or link.count_waiting_bytes() <= _SHORT_DATA_BYTES
        ):
            traffic_class = self._choose_class(link.sendable_classes)
        requests_ack = True if demand and traffic_class is None else None
        frame, body = link.pop_frame(now, traffic_class, requests_ack)
        access.granted_count = 0
        if link.is_awaiting_answer():
            access.unanswered_count += 1
            spacing = min(_MAX_RETRY_SPACING, 2 * access.unanswered_count)
            if is_busy:
                spacing *= _BUSY_SPACING_FACTOR + access.peer_queue_length // 4
            elif body and access.unanswered_count < _UNPOLLED_FRAME_COUNT and not access.demand:
                spacing = 0
            access.send_at = now + spacing * context.frame_time_s * context.random.uniform(0.6, 1)
        return self._record_frame(now, (link.peer,), frame, body, traffic_class)
