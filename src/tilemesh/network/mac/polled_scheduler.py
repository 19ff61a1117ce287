"""Medium access on the shared channel: short frames contend, and receivers poll for the rest.

Every frame says what its sender still has for the recipient, which polls its senders in turn. A
poll also acknowledges, so a lost frame is repeated within the same exchange. Senders that cannot
hear each other therefore never send bulk data to one receiver at the same time, nor to one that
is not listening. To an idle receiver, a first full frame contends too. No clock is shared.
"""

import math
from typing import Final

from tilemesh.network.link.frames import DATA_OVERHEAD_BYTES
from tilemesh.network.link.link import Link
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.mac.access import Demand, get_demand
from tilemesh.network.mac.contention import Contention
from tilemesh.network.mac.exchange import ANSWER_SLACK_S, MAX_POLL_WAIT_FRAMES, Exchanges
from tilemesh.network.mac.scheduler import Scheduler
from tilemesh.protocol.hardware import Backoff, Platform, Transmission

_RECEPTION_WAIT: Final = Backoff((0.0,) * 2, aborts_on_receive=True)
_MIN_SENSING_LOAD: Final = 0.08
_UNPOLLED_FRAME_COUNT: Final = 2
_SHORT_QUEUE_LENGTH: Final = 3
_ROUTER_WAIT_WEIGHT: Final = 6
"""A relay forwards for many nodes, so its wait counts this many times that of a scout."""
_BUSY_SPACING_FACTOR: Final = 2

# In air times of a full frame.
_PRECEDENCES: Final = (0, -math.inf, 0, 120)
"""By demand: what is added to a sender's wait for a poll."""
_MAX_RETRY_SPACING: Final = 7
_ACK_WAIT: Final = 12


class PolledScheduler(Scheduler):
    def __init__(self, context: LinkContext, platform: Platform) -> None:
        super().__init__(context)
        self._contention = Contention(context, platform)
        self._exchanges = Exchanges(context, platform, self._send_frame)
        self._first_polls: dict[int | None, Link] = {}
        """By channel: the link whose poll contends there."""
        self._heard_link: Link | None = None
        self._is_idle = True
        self._heard_until = -math.inf
        """Until then, the peer of `_heard_link` waits for an answer."""

    def is_answer_due(self, now: float) -> bool:
        return now <= self._exchanges.answer_by

    def handle_reception(self, now: float, link: Link, age_s: float) -> None:
        access = link.access
        self._heard_link, self._heard_until = link, now - age_s + ANSWER_SLACK_S
        if access.granted_count and age_s < ANSWER_SLACK_S:
            self._exchanges.accept_grant(now - age_s, link)
        elif access.granted_count or not access.demand:
            access.send_at = now  # If this node was computing, its answer has to contend.
        elif not link.get_silence_s(now):
            self._exchanges.await_poll(now, link)

    def pop_transmission(self, now: float) -> Transmission | None:
        if sent := self._contention.finish_attempt(now):
            link = self._context.active_links.get(sent.recipients[0])
            if polled_link := self._first_polls.pop(sent.channel, None):
                self._exchanges.start_polling(now, polled_link, polled_link.channel)
            elif link and (
                link.is_awaiting_answer() or (link.has_router_peer and not link.is_trunk)
            ):
                self._exchanges.expect_answer(link)
        transmission = self._exchanges.pop_transmission(now) or self._choose_transmission(now)
        self._is_idle = transmission is None
        return transmission

    def _may_be_receiving(self) -> bool:
        """Return whether leaving this node's channel now is likely to cut a frame short."""
        context = self._context
        return (
            self._is_idle
            and context.channel_count > 1
            and context.rate_controller.total_load > _MIN_SENSING_LOAD
        )

    def _send_frame(
        self, now: float, link: Link, classes: int, requests_ack: bool | None = False
    ) -> Transmission:
        traffic_class = self._choose_class(classes) if classes else None
        frame, body = link.pop_frame(now, traffic_class, requests_ack)
        link.activate()
        return self._record_frame(now, (link.peer,), frame, body, traffic_class)

    def _choose_transmission(self, now: float) -> Transmission | None:
        """Send an answer, a deferred frame, a short frame, a broadcast, or else a poll."""
        context, contention = self._context, self._contention
        heard_link = self._heard_link if now <= self._heard_until else None
        due_links, waiting_links = self._refresh_links(now)
        polled_link = self._choose_poll(now, waiting_links, heard_link)
        if heard_link and (heard_link is polled_link or heard_link in due_links):
            return self._answer_frame(now, heard_link, heard_link is polled_link)
        is_leaving = (
            due_links or polled_link or context.broadcasts or now >= contention.get_deadline()
        )
        if is_leaving and self._may_be_receiving():
            return Transmission((), b"", backoff=_RECEPTION_WAIT)
        if contention.deferred and (retry := contention.pop_retry(now)):
            return retry
        if due_links:
            link = min(due_links, key=lambda link: link.last_sent_at)
            return self._contend(now, link, link is polled_link)
        for _ in range(len(context.broadcasts)):
            if context.broadcasts[0].channel not in contention.deferred:
                return contention.start_attempt(now, self._pop_broadcast(now))
            context.broadcasts.rotate(-1)
        return self._contend(now, polled_link, True) if polled_link else None

    def _answer_frame(self, now: float, link: Link, is_poll: bool) -> Transmission:
        context = self._context
        if not self._is_answerable(now, link):
            return self._contend(now, link, is_poll)
        if not is_poll:
            return self._send_unpolled(now, link)
        self._exchanges.start_polling(now, link, context.get_channel(context.node_id))
        return self._exchanges.create_poll(now, link)

    def _contend(self, now: float, link: Link, is_poll: bool) -> Transmission:
        if not is_poll:
            return self._contention.start_attempt(now, self._send_unpolled(now, link))
        self._first_polls[link.channel] = link
        return self._contention.start_attempt(now, self._exchanges.create_poll(now, link))

    def _refresh_links(self, now: float) -> tuple[list[Link], list[Link]]:
        """Return the links that may contend, and those whose peers wait for a poll."""
        context, deferred = self._context, self._contention.deferred
        wakeup_at, due_links, waiting_links = self._contention.get_deadline(), [], []
        for link in list(context.active_links.values()):
            if now >= link.wakeup_at and not link.refresh(now) and not link.access.peer_demand:
                del context.active_links[link.peer]
                continue
            if link.access.peer_demand:
                waiting_links.append(link)
            if now < link.wakeup_at < wakeup_at:
                wakeup_at = link.wakeup_at
            if (link.is_control_due or link.sendable_classes) and (
                link.channel not in deferred or self._is_answerable(now, link)
            ):
                send_at = self._get_send_time(link)
                if send_at <= now:
                    due_links.append(link)
                elif send_at < wakeup_at:
                    wakeup_at = send_at
        context.poll_queue_length, self.wakeup_at = len(waiting_links), wakeup_at
        return due_links, waiting_links

    def _is_answerable(self, now: float, link: Link) -> bool:
        """Return whether the peer has just been heard, and listens on this node's channel."""
        is_present = self._context.channel_count == 1 or not link.has_router_peer
        return is_present and link is self._heard_link and now <= self._heard_until

    def _get_send_time(self, link: Link) -> float:
        """Return when `link`, which has a frame ready, may contend."""
        access = link.access
        if not link.is_established:
            return access.send_at
        if link.has_hello() or get_demand(link.sendable_classes) > access.demand > 0:
            return -math.inf
        ack_at = link.receive_window.ack_at
        if access.peer_demand and self._context.poll_queue_length <= _SHORT_QUEUE_LENGTH:
            ack_at += _ACK_WAIT * self._context.frame_time_s  # A poll will soon acknowledge.
        return min(access.send_at, ack_at) if link.has_request() else ack_at

    def _choose_poll(self, now: float, links: list[Link], heard_link: Link | None) -> Link | None:
        """Return the link to poll now, or lower `wakeup_at` to when there is one."""
        context, best, best_rank = self._context, None, (-math.inf, 0.0)
        for link in links:
            access = link.access
            if link.channel in self._contention.deferred and not self._is_answerable(now, link):
                continue
            is_prompt = link is heard_link and len(links) <= _SHORT_QUEUE_LENGTH
            due_at = now if is_prompt else max(access.poll_at, self._exchanges.dwell_until)
            if access.peer_demand == Demand.IDLE:
                due_at = max(due_at, context.rate_controller.idle_class_at)
            if due_at > now:
                self.wakeup_at = min(self.wakeup_at, due_at)
                continue
            if is_prompt and access.peer_demand > Demand.IDLE:
                return link
            wait = (now - access.queued_at) / context.frame_time_s
            wait *= _ROUTER_WAIT_WEIGHT if link.has_router_peer else 1
            if (rank := (wait + _PRECEDENCES[access.peer_demand], wait)) >= best_rank:
                best, best_rank = link, rank
        return best

    def _send_unpolled(self, now: float, link: Link) -> Transmission:
        """Send data if it fits one frame or is likely to be heard, and otherwise only announce
        it."""
        context, access, demand = self._context, link.access, get_demand(link.sendable_classes)
        is_hopping = context.channel_count > 1
        is_busy = (link.flow.is_peer_busy and is_hopping) or access.peer_queue_length > 1
        is_quiet = not is_busy and access.unanswered_count < _UNPOLLED_FRAME_COUNT
        sends_data = (
            access.granted_count
            or (is_quiet and demand > Demand.IDLE)
            or link.count_waiting_bytes() < context.frame_bytes - DATA_OVERHEAD_BYTES
        )
        requests_ack = True if demand and (is_hopping or not sends_data) else None
        access.granted_count = 0
        classes = link.sendable_classes if sends_data else 0
        transmission = self._send_frame(now, link, classes, requests_ack)
        if link.is_awaiting_answer():
            access.unanswered_count += 1
            spacing: float = min(_MAX_RETRY_SPACING, 2 * access.unanswered_count)
            spacing *= max(1.0, self._contention.mean_wait)
            if is_busy:
                # On one channel, a hidden scout's retry destroys a frame of a burst.
                weight = 1 / 5 if is_hopping or link.is_trunk else 1
                spacing *= _BUSY_SPACING_FACTOR + weight * access.peer_queue_length
            spacing = min(spacing, MAX_POLL_WAIT_FRAMES) * context.random.uniform(0.6, 1)
            access.send_at = now + spacing * context.frame_time_s
        return transmission
