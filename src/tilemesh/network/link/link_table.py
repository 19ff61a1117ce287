"""The bounded set of one node's links, and the dispatch of received frames to them."""

import heapq
import math
from typing import Any, Final

from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.link import frames
from tilemesh.network.link.link import Link
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.link.session import Session
from tilemesh.network.load import LoadMeter
from tilemesh.network.packets import Packet, decode_packet
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.mission import MissionPlan, Role
from tilemesh.protocol.radio import HOME_CHANNEL_COUNT

LINK_LIMITS: Final = {"scout": 6, "replica": 48, "tablet": 1024}
"""Above this count, the least recently used idle link is evicted, or a scout's hello refused."""
_SESSIONS_PER_LINK: Final = 4
"""An evicted link leaves its session, up to this multiple of the limit."""
_SESSION_BYTES: Final = 520

_LINK_BYTES: Final = 1_500
_IDLE_EXPIRY_S: Final = 40.0
_ADMISSION_INTERVAL_S: Final = 1.0
"""Links that await confirmations cannot be evicted, so further scouts are admitted at this rate."""
_ADMISSION_RESERVE_BYTES: Final = 180_000
_CHALLENGE_INTERVAL_S: Final = 0.05
_CHALLENGE_RESERVE: Final = 4
"""Links above the limit, with which evicted peers are told that their session has ended."""


class LinkTable:
    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        role = plan.get_role(node_id)
        frame_bytes = min(plan.radio.frame_bytes, frames.MAX_FRAME_BYTES)
        self.links: dict[int, Link] = {}
        self.context = LinkContext(
            node_id=node_id,
            key=plan.frame_key,
            frame_bytes=frame_bytes,
            bytes_per_s=plan.radio.bytes_per_s,
            plan=plan,
            channel_count=min(plan.radio.channels, HOME_CHANNEL_COUNT),
            platform=platform,
            buffer=PacketBuffer(role),
            load_meter=LoadMeter(now, plan.radio),
        )
        self._sessions: dict[int, Session] = {}
        self._link_limit = LINK_LIMITS[role]
        self._challenged_at = self._admitted_at = -math.inf

    def get_link(self, peer: int) -> Link:
        """Return the link to `peer`, which is created without a session if there is none."""
        link = self.links.get(peer)
        if link is None:
            session = self._sessions.pop(peer, None)
            self.context.buffer.memory_bytes += _LINK_BYTES - _SESSION_BYTES * (session is not None)
            self._evict_idle_links()
            link = self.links[peer] = Link(self.context, peer, session)
        return link

    def find_link(self, peer: int) -> Link | None:
        """Return the link to `peer` if there is one, or a session for one."""
        return self.get_link(peer) if peer in self._sessions else self.links.get(peer)

    def remove_link(self, link: Link, *, keeps_session: bool = False) -> None:
        if keeps_session and (session := link.release_session()):
            self._sessions[link.peer] = session
            self.context.buffer.memory_bytes += _SESSION_BYTES
        else:
            link.close()
        del self.links[link.peer]
        self.context.active_links.pop(link.peer, None)
        self.context.buffer.memory_bytes -= _LINK_BYTES
        self._limit_sessions(_SESSIONS_PER_LINK * self._link_limit)

    def close_all(self) -> None:
        for link in list(self.links.values()):
            self.remove_link(link)
        self._limit_sessions(0)

    def _limit_sessions(self, count: int) -> None:
        while len(self._sessions) > count:
            del self._sessions[peer := next(iter(self._sessions))]
            self.context.platform.reset_radio_peer(peer, False)
            self.context.buffer.memory_bytes -= _SESSION_BYTES

    def set_relaying(self, node_id: int, is_relay: bool) -> None:
        """Give this node or a neighbour, if it is a scout, the limits and shares of a relay."""
        context = self.context
        if node_id not in context.scout_ids:
            return
        (context.relaying_scouts.add if is_relay else context.relaying_scouts.discard)(node_id)
        if node_id == context.node_id:
            role: Role = "replica" if is_relay else "scout"
            context.buffer.set_role(role)
            self._link_limit = LINK_LIMITS[role]

    def remove_idle_links(self, now: float) -> None:
        self._evict_idle_links()
        for link in list(self.links.values()):
            is_idle = now - max(link.last_heard_at, link.last_sent_at) > _IDLE_EXPIRY_S
            if is_idle and link.peer not in self.context.active_links:
                self.remove_link(link, keeps_session=True)

    def handle_frame(
        self, now: float, sender: int, frame: bytes, is_hello: bool
    ) -> list[Packet] | None:
        """Return the packets that `frame` completes, or None if no link accepts it."""
        if is_hello:
            return [] if self._handle_hello(now, sender, frame) else None
        link = self.find_link(sender)
        completed = link.handle_frame(now, frame) if link else None
        if completed is None:
            self._reject_frame(now, sender)
            return None
        return [
            decode_packet(data, traffic_class, started_at, sender, self.context)
            for traffic_class, data, started_at in completed
        ]

    def get_status(self) -> dict[str, Any]:
        busiest = heapq.nlargest(3, self.links.values(), key=lambda link: link.sent_bytes)
        return {
            **self.context.counters,
            "link_count": sum(link.is_established for link in self.links.values()),
            "down_links": [link.peer for link in self.links.values() if link.is_down],
            "busiest_links": [
                {
                    "peer": link.peer,
                    "sent_bytes": link.sent_bytes,
                    "loss": round(link.loss_rate, 2),
                }
                for link in busiest
            ],
        }

    def _handle_hello(self, now: float, sender: int, frame: bytes) -> bool:
        context = self.context
        nonce, echo = frames.decode_hello(frame)
        if not frames.verify_tag(context.key, frames.HELLO_SALT, sender, context.node_id, 0, frame):
            context.counters["unauthenticated_frames"] += 1
        elif echo and self.find_link(sender) is None:
            context.counters["replayed_frames"] += 1
        elif sender not in self.links and not self._make_room(now, sender):
            context.counters["refused_hellos"] += 1
        else:
            return self.get_link(sender).handle_hello(now, nonce, echo)
        return False

    def _make_room(self, now: float, peer: int) -> bool:
        """Return whether `peer` may open a link. A crowd of scouts waits at the link limit."""
        self._evict_idle_links()
        if not self.context.is_router(peer) and len(self.links) >= self._link_limit:
            busy_count = sum(link.has_data() for link in self.links.values())
            if busy_count >= self._link_limit or now - self._admitted_at < _ADMISSION_INTERVAL_S:
                return False
            self._admitted_at = now
            return self.context.buffer.has_memory(_ADMISSION_RESERVE_BYTES, True)
        return self.context.buffer.has_memory(_LINK_BYTES, True)

    def _reject_frame(self, now: float, sender: int) -> None:
        """Count a frame with an invalid tag, and offer a session if its sender may have lost one.

        The offer is rate-limited and evicts no link, since anyone can cause it.
        """
        self.context.counters["unauthenticated_frames"] += 1
        link = self.links.get(sender)
        has_room = len(self.links) < self._link_limit + _CHALLENGE_RESERVE
        is_eligible = not link.is_established if link else has_room
        if is_eligible and now - self._challenged_at >= _CHALLENGE_INTERVAL_S:
            self._challenged_at = now
            self.get_link(sender).send_probe(now)

    def _evict_idle_links(self) -> None:
        """Make room for one link. An active link stays: rerouting its packets could evict again."""
        excess_count = len(self.links) + 1 - self._link_limit
        if excess_count > 0:
            idle = [
                link for peer, link in self.links.items() if peer not in self.context.active_links
            ]
            for link in heapq.nsmallest(excess_count, idle, key=self._get_eviction_rank):
                self.remove_link(link, keeps_session=True)

    def _get_eviction_rank(self, link: Link) -> tuple[bool, float]:
        return self.context.is_router(link.peer), link.last_sent_at
