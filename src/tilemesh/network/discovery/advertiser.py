"""Sends and receives one node's beacons and broadcast messages.

A beacon is sent on every channel. It carries the position, the routes to the tablets, and the
routes that were just gained or lost. The rest of the scope, the relays' positions and the route
requests are several times longer, so each beacon adds them on only some channels, in turn. Sizes
are bounded and the interval grows with the neighbour count, so control traffic per node does not
grow with the swarm.
"""

import math
from collections.abc import Iterable
from typing import Final

from tilemesh.network.discovery import beacons
from tilemesh.network.discovery.announcements import AnnouncementTable
from tilemesh.network.discovery.beacons import Beacon, PositionRecord
from tilemesh.network.discovery.directory import RelayDirectory
from tilemesh.network.discovery.neighbours import WEAK_LINK_COST, NeighbourTable
from tilemesh.network.discovery.replay_filter import ReplayFilter
from tilemesh.network.link.frames import MalformedFrameError
from tilemesh.network.link.link_context import TABLET_CHANNEL, LinkContext
from tilemesh.network.load import compute_load_factor
from tilemesh.network.routing.distance_vector import DistanceVector
from tilemesh.network.routing.path_delays import PathDelays
from tilemesh.protocol.hardware import FlightPhase, Platform
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import EVERY_NODE, Send

_MAX_ROUTE_BYTES: Final = 160
_IDLE_RECORD_COUNT: Final = 3
_REPEAT_COUNT: Final = 3
"""A change is in this many consecutive beacons."""
_MAX_CHANGE_COUNT: Final = 8
_ANNOUNCEMENT_PERIOD: Final = 3
"""One beacon in this many repeats an unchanged announcement."""
_ANNOUNCEMENT_FRACTION: Final = 0.6
"""Of a beacon's space, which several announcements may take together."""
_EARLY_SHARE: Final = 0.25
"""Share of the interval after which a change may be advertised."""
_EARLY_BURST_COUNT: Final = 6
_EARLY_RATE: Final = 0.15
"""Early beacons per regular one, in the long run."""
_STABLE_TABLE_PERIOD_FACTOR: Final = 0.7
_CHANGING_TABLE_PERIOD_FACTOR: Final = 0.2
"""Old costs misdirect the packets for distant relays that fly."""
_LOST_TABLE_COUNT: Final = 3
"""After this many periods without a neighbour's table, it is fetched over the link.

The count grows with the period, since among many neighbours each table matters less.
"""
_JITTER: Final = 0.25
_ENTRANCE_RADIUS_M: Final = 1.0
_MAX_WAITING_COUNT: Final = 2
_CLOCK_SKIP_S: Final = 1.0
"""After a longer skip of its logical clock, a node's last beacons may have been refused."""


class Advertiser:
    def __init__(
        self,
        plan: MissionPlan,
        platform: Platform,
        context: LinkContext,
        neighbours: NeighbourTable,
        vector: DistanceVector,
        now: float,
        mission_s: float,
    ) -> None:
        self.directory = RelayDirectory()
        self.replay_filter = ReplayFilter(plan.radio, now, mission_s)
        self.path_delays = PathDelays(context, neighbours, vector)
        is_tablet = context.node_id in plan.tablet_ids
        self.announcements = AnnouncementTable(
            plan.tablet_ids.index(context.node_id) if is_tablet else None
        )
        self.is_relay = plan.get_role(context.node_id) == "replica"
        self.is_landed = self.is_search_blocked = False
        self._plan, self._platform, self._context = plan, platform, context
        self._neighbours, self._vector = neighbours, vector
        self.update_position()
        self._counter = platform.random.getrandbits(8)
        self._message_count = self._withdrawal_beacon_count = self._requested_channels = 0
        self._request_count = _REPEAT_COUNT
        self._is_numbered = False
        self._priority_count = 0
        self._early_credit = float(_EARLY_BURST_COUNT)
        self._synchronized_at = now
        self._sent_at, self._is_urgent = -math.inf, False
        space = _ANNOUNCEMENT_FRACTION * (context.frame_bytes - beacons.BEACON_OVERHEAD_BYTES)
        announcement_bytes = beacons.ANNOUNCEMENT_OVERHEAD_BYTES + beacons.MAX_ANNOUNCEMENT_BYTES
        self._max_announcement_count = max(1, int(space / announcement_bytes))
        self._all_channels = (1 << context.channel_count) - 1
        # A drone that starts at the entrance may be starting with all the others.
        is_crowded = (
            math.dist(self._position, plan.entrance) < _ENTRANCE_RADIUS_M and not self.is_landed
        )
        interval_s = neighbours.compute_beacon_interval(is_crowded * len(plan.replica_ids))
        self.start_at = now + platform.random.random() * interval_s * (is_crowded or _EARLY_SHARE)
        self.deadline = self.start_at if context.is_router(context.node_id) else math.inf

    def set_relaying(self, now: float, is_relay: bool) -> None:
        self.is_relay = is_relay
        self._request_count, self._withdrawal_beacon_count = _REPEAT_COUNT, 2 * _REPEAT_COUNT
        self._send_beacon(now)
        self.announce_change()

    def announce_change(self) -> None:
        self._priority_count = _REPEAT_COUNT - 1
        self._schedule_early_beacon()

    def update_position(self) -> None:
        """A landed node keeps its position, so that noise in its estimate is no change."""
        is_landed = self._platform.get_flight_state().phase >= FlightPhase.LANDED
        if not (is_landed and self.is_landed):
            self._position, self.is_landed = self._platform.get_position(), is_landed
        context = self._context
        self._neighbours.position = self._position
        self._neighbours.is_landed = self.is_landed and context.is_router(context.node_id)

    def request_beacon(self, now: float) -> None:
        self.deadline, self._is_urgent = now, True

    def poll(self, now: float) -> None:
        is_urgent, self._is_urgent = self._is_urgent, False
        if len(self._context.broadcasts) > _MAX_WAITING_COUNT and not is_urgent:
            self.deadline = now + self._neighbours.compute_beacon_interval()
        elif self._context.is_router(self._context.node_id) or self._withdrawal_beacon_count > 0:
            self._send_beacon(now)
        else:
            self.deadline = math.inf

    def broadcast(self, now: float, payload: bytes, receivers: Iterable[int] | None) -> bool:
        if len(self._context.broadcasts) >= _MAX_WAITING_COUNT:
            return False
        self._message_count += 1
        channels = self._all_channels if receivers is None else self._list_channels(receivers)
        self._queue_frame(now, beacons.IS_MESSAGE, self._message_count, payload, channels)
        return True

    def sign_message(self, now: float, payload: bytes) -> bytes:
        context, timestamp = self._context, self.replay_filter.create_timestamp(now)
        return beacons.sign_broadcast(
            context.key, context.node_id, beacons.IS_MESSAGE, 0, timestamp, payload
        )

    def handle_broadcast(
        self, now: float, sender: int, frame: bytes, distance_m: float
    ) -> bytes | None:
        """Return the payload if `frame` is a broadcast message."""
        context = self._context
        content = beacons.verify_broadcast(context.key, sender, frame)
        if content is None:
            context.counters["unauthenticated_frames"] += 1
            return None
        flags, counter, timestamp, body = content
        is_message = bool(flags & beacons.IS_MESSAGE)
        is_ahead = self.replay_filter.get_age_s(now, timestamp) < -_CLOCK_SKIP_S
        # A restarted node has an old timestamp until it hears the answer, whose rate is limited.
        if flags & beacons.REQUESTS_ROUTES and self.is_relay:
            self._requested_channels |= 1 << context.get_channel(sender)
            self.announcements.repeat_announcements()
            self._schedule_early_beacon()
        if not self.replay_filter.record_timestamp(now, sender, is_message, timestamp):
            context.counters["replayed_frames"] += 1
            self._send_timestamp(now, sender)
            return None
        self._synchronized_at = now
        if is_ahead and context.is_router(context.node_id):
            self.announce_change()
        if is_message:
            return None if flags & beacons.IS_TIMESTAMP else body
        self._handle_beacon(now, sender, flags, counter, body, distance_m)
        return None

    def pop_overdue_neighbours(self, now: float) -> list[int]:
        """Return the relays to ask for a beacon over the link, since their tables do not arrive."""
        neighbours, meter = self._neighbours, self._context.load_meter
        load_factor = max(meter.retry_factor, compute_load_factor(meter.load))
        interval_s = neighbours.compute_beacon_interval() * load_factor
        period = self._compute_table_period(_STABLE_TABLE_PERIOD_FACTOR)
        overdue_at = now - _LOST_TABLE_COUNT * period**2 * interval_s
        overdue = [e for e in neighbours.list_usable() if e.is_relay and e.table_at < overdue_at]
        if overdue and self.is_landed and not self._vector.has_lost_routes():
            overdue = [entry for entry in overdue if not entry.is_landed]  # Those would expire.
        if meter.is_saturated:
            overdue = [entry for entry in overdue if entry.link_cost < WEAK_LINK_COST]
        overdue += neighbours.list_fading(now)
        for entry in overdue:
            entry.table_at = now
        return [entry.node_id for entry in overdue]

    def encode_unicast_beacon(self, now: float) -> bytes:
        beacon = self._create_beacon(
            self.announcements.pop_announcements(True, self._max_announcement_count)
        )
        body = beacons.encode_beacon(now, self._add_tables(beacon, 0))
        return bytes((self._get_flags(beacon), self._pop_counter_field())) + body

    def handle_unicast_beacon(
        self, now: float, sender: int, data: bytes, distance_m: float
    ) -> None:
        if len(data) < 2 or not self._context.is_router(sender):
            raise MalformedFrameError(
                f"node {sender} cannot have sent a beacon of {len(data)} bytes"
            )
        self._handle_beacon(now, sender, data[0], data[1], data[2:], distance_m)

    def _handle_beacon(
        self, now: float, sender: int, flags: int, counter: int, body: bytes, distance_m: float
    ) -> None:
        context = self._context
        beacon = beacons.decode_beacon(now, flags, body)
        destinations = self._neighbours.destinations
        for request in beacon.requests if context.is_router(context.node_id) else ():
            destinations.requests.add_request(now, request)
        if flags & beacons.IS_RELAY:  # A tablet sends too little to know the load.
            context.load_meter.record_load_level(now, counter >> beacons.LOAD_LEVEL_SHIFT)
        if flags & beacons.IS_UNNUMBERED:
            counter = self._vector.get_newest_sequence(sender, counter)
        self._neighbours.record_beacon(now, sender, flags, counter, beacon, distance_m)
        if sum(map(self.announcements.add_announcement, beacon.announcements)):
            self.announce_change()
        if context.is_router(context.node_id):
            own = PositionRecord(sender, now, bool(flags & beacons.IS_LANDED), beacon.position)
            for record in own, *beacon.records:
                if destinations.columns.get(record.node_id, -1) >= destinations.tablet_count:
                    self.directory.add_record(record)
            if self._request_count > -_REPEAT_COUNT:
                self._resume_numbering(beacon)
        self._is_numbered |= bool(flags & beacons.IS_RELAY)

    def _list_channels(self, node_ids: Iterable[int]) -> int:
        """Return the mask of the channels on which `node_ids` listen."""
        return sum({1 << self._context.get_channel(node_id) for node_id in node_ids})

    def _create_beacon(self, announcements: list[beacons.Announcement]) -> Beacon:
        beacon = Beacon(beacons.encode_position(self._position, self._plan), [], b"", announcements)
        space = self._measure_space(beacon) - beacons.ROUTE_BYTES
        delays_s = beacons.trim_delays(self.path_delays.list_delays_s(), space)
        return beacon._replace(path_delays_s=delays_s)

    def _get_flags(self, beacon: Beacon) -> int:
        flags = self.is_relay * beacons.IS_RELAY | self.is_landed * beacons.IS_LANDED
        flags |= bool(beacon.path_delays_s) * beacons.HAS_DELAYS
        flags |= (not self._is_numbered) * beacons.IS_UNNUMBERED
        return flags | self.is_search_blocked * beacons.IS_SEARCH_BLOCKED

    def _pop_counter_field(self) -> int:
        level = self._context.load_meter.pop_load_level()
        return level << beacons.LOAD_LEVEL_SHIFT | self._counter & beacons.SEQUENCE_MASK

    def _compute_table_period(self, factor: float) -> int:
        """Return the beacons per table on one channel. Stable: 1 up to 2 neighbours, 3 at 12."""
        return max(1, math.ceil(math.sqrt(factor * len(self._neighbours.entries)) - 0.2))

    def _send_timestamp(self, now: float, recipient: int) -> None:
        """A scout sends no beacons, and would stay ahead of relays that have all restarted."""
        context = self._context
        is_due = now - self._synchronized_at > self._neighbours.compute_beacon_interval()
        if is_due and not (context.is_router(context.node_id) or context.broadcasts):
            self._synchronized_at, flags = now, beacons.IS_MESSAGE | beacons.IS_TIMESTAMP
            self._queue_frame(now, flags, 0, b"", 1 << context.get_channel(recipient))

    def _resume_numbering(self, beacon: Beacon) -> None:
        """Continue from the sequence number that other nodes remember from an earlier boot."""
        max_advance = beacons.MAX_SEQUENCE_ADVANCE if self._is_numbered else math.inf
        for destination, sequence, _ in beacons.decode_routes(beacon.routes):
            advance = sequence - self._counter & beacons.SEQUENCE_MASK
            if destination == self._context.node_id and advance < max_advance:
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
        is_due = self._requested_channels or self._counter % _ANNOUNCEMENT_PERIOD == 0
        announcements = self.announcements.pop_beacon_field(
            bool(is_due), self._max_announcement_count
        )
        beacon = self._create_beacon(announcements)
        flags = self._get_flags(beacon) | (self._request_count > 0) * beacons.REQUESTS_ROUTES
        if self.is_relay:
            max_count = len(self._plan.tablet_ids) + _MAX_CHANGE_COUNT
            routes = self._vector.pop_changes(max_count, self._measure_space(beacon))
            beacon = beacon._replace(routes=routes)
        is_changing = self._vector.is_changing()
        period = self._compute_table_period(
            _CHANGING_TABLE_PERIOD_FACTOR if is_changing else _STABLE_TABLE_PERIOD_FACTOR
        )
        turn = range(self._counter % period, context.channel_count, period)
        heard_channels = self._list_channels((*self._neighbours.entries, *self._plan.scout_ids[:1]))
        channels = sum(1 << channel for channel in turn) & heard_channels | self._requested_channels
        counter = self._pop_counter_field()
        if channels:
            body = beacons.encode_beacon(
                now, self._add_tables(beacon, 1 / min(period, context.channel_count))
            )
            self._queue_frame(now, flags, counter, body, channels)
        body, self._requested_channels = beacons.encode_beacon(now, beacon), 0
        # A tablet's neighbours hear its beacons, and it has no use for those of other relays.
        is_near_tablet = heard_channels >> TABLET_CHANNEL & 1 or self._request_count > 0
        skipped = channels | (not is_near_tablet and context.channel_count > 1) << TABLET_CHANNEL
        self._queue_frame(now, flags, counter, body, self._all_channels & ~skipped)
        # A tablet has its own channel, on which relays send only while they hear it or it asks.
        self._request_count -= self._is_numbered or context.node_id not in self._plan.tablet_ids
        self._withdrawal_beacon_count -= 1
        self._priority_count -= 1
        self._early_credit = min(_EARLY_BURST_COUNT, self._early_credit + _EARLY_RATE)
        share = self._platform.random.uniform(1 - _JITTER, 1 + _JITTER)
        self._sent_at, self.deadline = (
            now,
            now + share * self._neighbours.compute_beacon_interval(),
        )
        if self._priority_count > 0:
            self._schedule_early_beacon()

    def _measure_space(self, beacon: Beacon) -> int:
        """Return the bytes that `beacon` leaves for records and routes."""
        space = self._context.frame_bytes - beacons.BEACON_OVERHEAD_BYTES
        space -= len(beacon.path_delays_s)
        for announcement in beacon.announcements:
            space -= beacons.ANNOUNCEMENT_OVERHEAD_BYTES + len(announcement.payload)
        return space

    def _add_tables(self, beacon: Beacon, channel_share: float) -> Beacon:
        space = self._measure_space(beacon)
        request_count = min(beacons.MAX_REQUEST_COUNT, space // 4 // beacons.REQUEST_BYTES)
        requests = self._neighbours.destinations.requests.pop_requests(request_count)
        space -= len(requests) * beacons.REQUEST_BYTES
        self.directory.retain_records(self._neighbours.destinations.columns)
        record_count = min(
            max(_IDLE_RECORD_COUNT, len(self.directory.changes)),
            max(space > beacons.RECORD_BYTES + 1, space // 2 // beacons.RECORD_BYTES),
            beacons.MAX_RECORD_COUNT,
        )
        records = self.directory.pop_records(record_count, channel_share)
        space = min(_MAX_ROUTE_BYTES, space - len(records) * beacons.RECORD_BYTES)
        routes, coverage = self._vector.pop_routes(space)
        return beacon._replace(
            records=records, routes=routes * self.is_relay, requests=requests, coverage=coverage
        )

    def _queue_frame(
        self, now: float, flags: int, counter: int, body: bytes, channel_mask: int
    ) -> None:
        context = self._context
        if channel_mask:
            timestamp = self.replay_filter.create_timestamp(now)
            frame = beacons.sign_broadcast(
                context.key, context.node_id, flags, counter, timestamp, body
            )
            context.charge_authentication(frame)
            context.broadcasts.append(Send(0, EVERY_NODE, frame, channel_mask, has_priority=True))
