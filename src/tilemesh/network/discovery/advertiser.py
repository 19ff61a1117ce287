"""Sends and receives one node's beacons and broadcast messages.

A short beacon goes out at a steady interval, so that passing drones find this node. The routes
and positions that it can carry back off while nothing changes, as in Trickle (RFC 6206). Their
size is bounded, so control traffic per node does not grow with the swarm.
"""

import math
from collections import deque
from typing import Final

from tilemesh.network.discovery import beacons
from tilemesh.network.discovery.beacons import Beacon, PositionRecord
from tilemesh.network.discovery.directory import RelayDirectory
from tilemesh.network.discovery.neighbours import NeighbourTable
from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.routing.distance_vector import DistanceVector
from tilemesh.protocol.hardware import FlightPhase, Platform
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import EVERY_NODE, Send

_MAX_ROUTE_BYTES: Final = 112
_IDLE_RECORD_COUNT: Final = 3
_REPEAT_COUNT: Final = 3
"""A change is in this many consecutive beacons."""
_IDLE_PERIOD: Final = 3
"""Without a change, one in this many beacons carries routes."""
_EARLY_SHARE: Final = 0.25
"""Share of the interval after which an urgent change may be advertised."""
_EARLY_BURST_COUNT: Final = 6
_EARLY_RATE: Final = 0.15
"""Early beacons per regular one, in the long run."""
_MOVING_SHARE: Final = 0.35
"""Share of the interval while links are about to break."""
_JITTER: Final = 0.25
_ENTRANCE_RADIUS_M: Final = 1.0
_MAX_WAITING_COUNT: Final = 2
_RECENT_TAG_COUNT: Final = 8


class Advertiser:
    def __init__(
        self,
        plan: MissionPlan,
        platform: Platform,
        context: LinkContext,
        neighbours: NeighbourTable,
        vector: DistanceVector,
        now: float,
    ) -> None:
        self.directory = RelayDirectory()
        self.is_relay = plan.get_role(context.node_id) == "replica"
        self.is_landed = False
        self._plan, self._platform, self._context = plan, platform, context
        self._neighbours, self._vector = neighbours, vector
        self.update_position()
        self._counter = platform.random.getrandbits(8)
        self._message_count = self._unchanged_count = self._farewell_count = 0
        self._request_count = _REPEAT_COUNT
        self._priority_count = self._version = 0
        self._has_new_routes = False
        self._early_credit = float(_EARLY_BURST_COUNT)
        self._recent_tags: deque[bytes] = deque(maxlen=_RECENT_TAG_COUNT)
        self._sent_at = -math.inf
        self._all_channels = (1 << context.channel_count) - 1
        # A drone that starts at the entrance may be starting with all the others.
        is_crowded = (
            math.dist(self._position, plan.entrance) < _ENTRANCE_RADIUS_M and not self.is_landed
        )
        interval_s = neighbours.compute_beacon_interval(is_crowded * plan.replica_count)
        self.start_at = now + platform.random.random() * interval_s * (is_crowded or _EARLY_SHARE)
        self.deadline = self.start_at if context.is_router(context.node_id) else math.inf

    def set_relaying(self, now: float, is_relay: bool) -> None:
        self.is_relay = is_relay
        self._request_count, self._farewell_count = _REPEAT_COUNT, 2 * _REPEAT_COUNT
        self._send_beacon(now)
        self.announce_change(has_priority=True)

    def announce_change(self, *, has_priority: bool) -> None:
        self._has_new_routes = True
        self.repeat_routes(has_priority=has_priority)

    def repeat_routes(self, *, has_priority: bool) -> None:
        self._unchanged_count = 0
        if has_priority:
            self._priority_count = _REPEAT_COUNT - 1
            self._schedule_early_beacon()

    def update_position(self) -> None:
        """A landed node keeps its position, so that noise in its estimate is not news."""
        is_landed = self._platform.get_flight_state().phase >= FlightPhase.LANDED
        if not (is_landed and self.is_landed):
            self._position, self.is_landed = self._platform.get_position(), is_landed
        context = self._context
        self._neighbours.is_landed = self.is_landed and context.is_router(context.node_id)

    def poll(self, now: float) -> None:
        if len(self._context.broadcasts) > _MAX_WAITING_COUNT:
            self.deadline = now + self._neighbours.compute_beacon_interval()
        elif self._context.is_router(self._context.node_id) or self._farewell_count > 0:
            self._send_beacon(now)
        else:
            self.deadline = math.inf

    def broadcast(self, payload: bytes) -> bool:
        if len(self._context.broadcasts) >= _MAX_WAITING_COUNT:
            return False
        self._message_count += 1
        self._queue_frame(beacons.IS_MESSAGE, self._message_count, payload, self._all_channels)
        return True

    def handle_broadcast(
        self, now: float, sender: int, frame: bytes, distance_m: float
    ) -> bytes | None:
        """Return the payload if `frame` is a broadcast message."""
        context = self._context
        content = beacons.verify_broadcast(context.key, sender, frame)
        if content is None or frame[-4:] in self._recent_tags:
            context.counters["replayed_frames" if content else "unauthenticated_frames"] += 1
            return None
        self._recent_tags.append(frame[-4:])
        flags, counter, body = content
        if flags & beacons.IS_MESSAGE:
            return body
        beacon = beacons.decode_beacon(now, body)
        self._neighbours.record_beacon(now, sender, flags, counter, beacon, distance_m)
        if context.is_router(context.node_id):
            own = PositionRecord(sender, now, bool(flags & beacons.IS_LANDED), beacon.position)
            for record in own, *beacon.records:
                if 0 < record.node_id <= self._plan.drone_count:
                    self.directory.add_record(record)
            if self._request_count > -_REPEAT_COUNT:
                self._resume_numbering(beacon)
            if flags & beacons.REQUESTS_ROUTES:
                self.repeat_routes(has_priority=True)
        return None

    def _resume_numbering(self, beacon: Beacon) -> None:
        """Get ahead of the sequence number that other nodes remember from an earlier boot."""
        for destination, sequence, _ in beacons.decode_routes(beacon.routes):
            advance = sequence - self._counter & beacons.SEQUENCE_MASK
            if destination == self._context.node_id and advance < beacons.MAX_SEQUENCE_ADVANCE:
                self._counter += advance

    def _schedule_early_beacon(self) -> None:
        gap_s = _EARLY_SHARE * self._neighbours.compute_beacon_interval()
        # The first beacon is never early: in a crowd, every node would send it at once.
        if self._early_credit >= 1 and self.deadline > self._sent_at + 2 * gap_s > -math.inf:
            self._early_credit -= 1
            self.deadline = self._sent_at + gap_s * self._platform.random.uniform(1, 2)

    def _send_beacon(self, now: float) -> None:
        context = self._context
        self._counter += 1
        flags = self.is_relay * beacons.IS_RELAY | self.is_landed * beacons.IS_LANDED
        self._version += beacons.VERSION_STEP * self._has_new_routes
        self._has_new_routes = False
        flags |= (self._request_count > 0) * beacons.REQUESTS_ROUTES
        flags |= self._version & beacons.VERSION_MASK
        routes = self._vector.encode_tablet_route() if self.is_relay else b""
        position = beacons.encode_position(self._position, self._plan.entrance)
        beacon = Beacon(position, False, [], routes)
        short_channels = self._all_channels
        is_changed = self._unchanged_count < _REPEAT_COUNT or self.directory.news
        if is_changed or self._unchanged_count % _IDLE_PERIOD == 0:
            body = beacons.encode_beacon(now, self._add_tables(beacon))
            channels = sum({1 << context.get_channel(n) for n in self._neighbours.entries})
            self._queue_frame(flags, self._counter, body, channels)
            short_channels &= ~channels
        self._queue_frame(flags, self._counter, beacons.encode_beacon(now, beacon), short_channels)
        self._unchanged_count += 1
        self._request_count -= 1
        self._farewell_count -= 1
        self._priority_count -= 1
        self._early_credit = min(_EARLY_BURST_COUNT, self._early_credit + _EARLY_RATE)
        share = self._platform.random.uniform(1 - _JITTER, 1 + _JITTER)
        if self._neighbours.has_fading_link():
            share *= _MOVING_SHARE
        self._sent_at, self.deadline = (
            now,
            now + share * self._neighbours.compute_beacon_interval(),
        )
        if self._priority_count > 0:
            self._schedule_early_beacon()

    def _add_tables(self, beacon: Beacon) -> Beacon:
        space = self._context.frame_bytes - beacons.BEACON_OVERHEAD_BYTES
        record_count = max(_IDLE_RECORD_COUNT, len(self.directory.news))
        records = self.directory.pop_records(
            min(record_count, max(1, space // 2 // beacons.RECORD_BYTES))
        )
        space = min(_MAX_ROUTE_BYTES, space - len(records) * beacons.RECORD_BYTES)
        routes = self._vector.pop_routes(space)
        return beacon._replace(
            is_full=True, records=records, routes=routes if self.is_relay else b""
        )

    def _queue_frame(self, flags: int, counter: int, body: bytes, channel_mask: int) -> None:
        context = self._context
        if channel_mask:
            frame = beacons.sign_broadcast(context.key, context.node_id, flags, counter, body)
            context.charge_authentication(frame)
            context.broadcasts.append(Send(0, EVERY_NODE, frame, channel_mask, has_priority=True))
