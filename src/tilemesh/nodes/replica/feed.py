"""The leader's side of the feed: it pushes each led shard's views to each tablet, unasked.

A changed tile is sent as a difference from the last view that was sent, which is rebuilt from the
tile's history. Nothing is acknowledged. The statuses name the batches that were sent, and a tablet
that lacks one answers with what it holds. See `feed_messages` for the nonce.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Final

from tilemesh.model.field.observation_times import get_observation_time
from tilemesh.model.field.views import TileView
from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.congestion_price import compute_local_credit
from tilemesh.nodes.coverage_messages import NEARLY_COMPLETE_LEVEL, measure_level
from tilemesh.nodes.feed_messages import (
    Credit,
    FeedPriority,
    FeedRequest,
    FeedStatus,
    FeedViews,
    Observation,
    SessionId,
    Sighting,
    Sightings,
    ViewMetadata,
    compute_priority_checksum,
    convert_to_tick,
    estimate_batch_bytes,
    read_announcement,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.position_reporter import compute_report_interval
from tilemesh.nodes.replica.feed_schedule import MAX_BATCH_BYTES, FeedQueue
from tilemesh.nodes.replica.observations import ObservationTable
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import CodedView, Quality, ViewId
from tilemesh.protocol.versions import get_epoch, remove_epoch
from tilemesh.replication.service import ReplicationService, ShardInfo

_TICK_S: Final = 0.25
_MAX_FORWARDED_COUNT: Final = 8
"""Sightings in one message."""
_IDLE_TICK_S: Final = 0.5
_NEXT_BATCH_S: Final = 0.02
"""The radio is served between two batches."""
_PICTURE_GAIN_M2: Final = 4.0
"""A person's picture travels like this much new surface."""
_MARKING_GAIN_M2: Final = 1.5
"""The same for a sign. Its view has three times the bytes of one of geometry."""
_MIN_PICTURE_GAIN: Final = 0.5
_DRAIN_REPORT_COUNT: Final = 3
"""A tablet learns of a lost batch from one of this many statuses."""
_ABSENT_TABLET_S: Final = 60.0
"""A drain does not wait for a tablet that has had no route for this long."""
_FIXED_BYTES: Final = 4000


@dataclass(slots=True)
class _Session:
    tablet_id: int
    shard: int
    session_id: SessionId
    queue: FeedQueue
    routed_at: float
    nonce: int | None = None
    """The one for which a confirmation has been requested."""
    confirmed_index: int | None = None
    """Nothing is sent until the members have confirmed an index after `nonce` was heard."""
    is_announced: bool = False
    sent_at: float = -math.inf


class Feed:
    def __init__(self, context: NodeContext, service: ReplicationService) -> None:
        self._context = context
        self._service = service
        self._observations = ObservationTable(context.plan, context.platform.charge_operations)
        self._sessions: dict[tuple[int, int], _Session] = {}
        """By tablet and shard."""
        self._view_counts = dict.fromkeys(FeedPriority, 0)
        self._view_bytes = dict.fromkeys(FeedPriority, 0)
        self._batch_count = self._request_count = 0
        self._polled_at = self.deadline_s = -math.inf

    @property
    def nbytes(self) -> int:
        queue_bytes = sum(session.queue.nbytes for session in self._sessions.values())
        return _FIXED_BYTES + queue_bytes + self._observations.nbytes

    def get_status(self) -> dict[str, Any]:
        return {
            "views": {priority.name.lower(): n for priority, n in self._view_counts.items()},
            "view_bytes": {priority.name.lower(): n for priority, n in self._view_bytes.items()},
            "batches": self._batch_count,
            "requests": self._request_count,
            "pending": sum(s.queue.count_pending_tiles() for s in self._sessions.values()),
        }

    def is_drained(self) -> bool:
        quiet_s = _DRAIN_REPORT_COUNT * compute_report_interval(self._context.plan)
        return not any(
            session.queue.count_pending_tiles() or self._polled_at - session.sent_at < quiet_s
            for session in self._sessions.values()
            if self._polled_at - session.routed_at < _ABSENT_TABLET_S
        )

    def list_statuses(self, now: float, tablet_id: int) -> tuple[FeedStatus, ...]:
        self._record_changes(now)
        sessions = (s for s in self._sessions.values() if s.tablet_id == tablet_id)
        return tuple(filter(None, (self._create_status(now, session) for session in sessions)))

    def handle_request(self, now: float, tablet_id: int, request: FeedRequest) -> None:
        session = self._sessions.get((tablet_id, request.shard))
        if session is None or not self._get_confirmed_info(now, session):
            return
        if (request.nonce, request.session_id) == (session.nonce, session.session_id):
            self._request_count += 1
            session.queue.record_request(now, request, self._service.get_tile_version)
            session.is_announced, self.deadline_s = False, now
            for tile in filter(session.queue.__contains__, self._observations.list_tiles()):
                session.queue.record_sighting(tile)  # It may have come before the tablet's report.

    def handle_sightings(self, now: float, source: int, sightings: Sightings) -> None:
        """A sighting of a version that this replica lacks says nothing about the one it has."""
        shards = self._context.placement.tile_shards
        tile = sightings.items[0].tile if sightings.items else len(shards)
        if tile < len(shards) and source not in self._context.plan.replica_ids:
            self._forward_sightings(now, int(shards[tile]), sightings.items)
        for sighting in sightings.items:
            sessions = [s for s in self._sessions.values() if sighting.tile in s.queue]
            version = self._service.get_tile_version(sighting.tile) if sessions else 0
            if remove_epoch(version) and sighting.version <= version:
                self._observations.record_sighting(sighting)
                for session in sessions:
                    session.queue.record_sighting(sighting.tile)
                self.deadline_s = min(self.deadline_s, now + _TICK_S)

    def _forward_sightings(self, now: float, shard: int, items: Sequence[Sighting]) -> None:
        """Pass them on if another replica leads `shard`, since no scout repeats a sighting."""
        context, info = self._context, self._service.get_shard_info(now, shard)
        if info and info.leader is not None and info.leader != context.node_id:
            for start in range(0, len(items), _MAX_FORWARDED_COUNT):
                message = Sightings(tuple(items[start : start + _MAX_FORWARDED_COUNT]))
                context.send_message(now, info.leader, message, TrafficClass.BACKLOG, priority=1)

    def poll(self, now: float) -> None:
        if now >= self.deadline_s:
            self._update_sessions(now)
        self._record_changes(now)
        if now < self.deadline_s:
            return
        self._polled_at, self.deadline_s = now, now + _IDLE_TICK_S
        for session in list(self._sessions.values()):
            if self._context.mesh.estimate_cost(session.tablet_id) < math.inf:
                session.routed_at = now
                self._serve_session(now, session)

    def _record_changes(self, now: float) -> None:
        for tile in self._service.pop_changed_tiles():
            shard, version = (
                self._context.placement.tile_shards[tile],
                self._service.get_tile_version(tile),
            )
            for tablet_id in self._context.plan.tablet_ids:
                if session := self._sessions.get((tablet_id, shard)):
                    session.queue.record_version(now, tile, version)
                    self.deadline_s = min(self.deadline_s, now + _TICK_S)

    def _update_sessions(self, now: float) -> None:
        """A deposed leader sends what it has committed, until it hears of a successor."""
        context = self._context
        for key, session in list(self._sessions.items()):
            info = self._service.get_shard_info(now, session.shard)
            if not (info and info.readable and info.leader in (None, context.node_id)):
                del self._sessions[key]
                tiles = filter(session.queue.__contains__, self._observations.list_tiles())
                items = [
                    self._observations.pop_sighting(tile, self._service.get_tile_version(tile))
                    for tile in tiles
                ]
                self._forward_sightings(now, session.shard, items)
        for shard in self._service.list_led_shards():
            if (info := self._service.get_shard_info(now, shard)) and info.readable:
                for tablet_id in context.plan.tablet_ids:
                    self._update_session(now, tablet_id, shard, info.term)

    def _update_session(self, now: float, tablet_id: int, shard: int, term: int) -> None:
        """Begin a session for a new term or nonce, and have the members confirm its index."""
        session = self._sessions.get((tablet_id, shard))
        announcement = read_announcement(self._context.mesh, tablet_id)
        if session is None or session.session_id.term != term:
            session = self._create_session(now, tablet_id, shard, SessionId(term, 0))
        elif announcement and session.nonce not in (None, announcement.nonce):
            session_id = SessionId(term, session.session_id.number + 1)
            session = self._create_session(now, tablet_id, shard, session_id)
        if announcement and session.nonce is None and self._request_confirmation(session):
            session.nonce = announcement.nonce

    def _create_session(
        self, now: float, tablet_id: int, shard: int, session_id: SessionId
    ) -> _Session:
        tiles = self._context.placement.get_tiles(shard)
        has_history = any(map(self._service.get_tile_version, tiles))
        phase = self._context.platform.random.random()
        queue = FeedQueue(tiles, has_history=has_history, phase=phase)
        self._sessions[tablet_id, shard] = _Session(tablet_id, shard, session_id, queue, now)
        return self._sessions[tablet_id, shard]

    def _request_confirmation(self, session: _Session) -> bool:
        def record_index(index: int) -> None:
            session.confirmed_index, self.deadline_s = index, -math.inf

        return self._service.confirm_index(session.shard, record_index)

    def _get_confirmed_info(self, now: float, session: _Session) -> ShardInfo | None:
        """Return None unless the state here is as new as the confirmed one, and of its epoch."""
        info, index = self._service.get_shard_info(now, session.shard), session.confirmed_index
        if info is None or index is None or not info.readable or info.applied_index < index:
            return None
        return info if get_epoch(info.applied_index) == get_epoch(index) else None

    def _serve_session(self, now: float, session: _Session) -> None:
        """Send at most one batch. Its predecessor of that priority must have left the first hop."""
        context, queue, tablet_id = self._context, session.queue, session.tablet_id
        announcement = read_announcement(context.mesh, tablet_id)
        info = self._get_confirmed_info(now, session)
        if info is None or announcement is None or announcement.nonce != session.nonce:
            return
        # This one also opens the path for the tablet's requests, and answers them.
        if not session.is_announced and (status := self._create_status(now, session)):
            session.is_announced = context.send_message(
                now, tablet_id, status, TrafficClass.CONTROL, key=("status", session.shard)
            )
        if queue.is_empty:
            return
        for tile in queue.list_unmeasured_tiles(now):
            queue.record_gain(now, tile, *self._measure_gains(queue, tile))
        credit = compute_local_credit(context.mesh, tablet_id, announcement.credit)
        priority, tiles = queue.select_tiles(now, credit, context.mesh.get_contention())
        self.deadline_s = min(self.deadline_s, now + _TICK_S)
        key = "views", session.shard, priority
        if not tiles or context.mesh.is_queued(tablet_id, key):
            return
        batch = self._create_batch(now, session, announcement.nonce, info, priority, tiles)
        if (batch.views or batch.observations) and context.send_message(
            now, tablet_id, batch, TrafficClass.FEED, key=key, priority=priority
        ):
            self._record_batch(now, session, priority, batch, credit)

    def _record_batch(
        self,
        now: float,
        session: _Session,
        priority: FeedPriority,
        batch: FeedViews,
        credit: Credit,
    ) -> None:
        session.queue.record_batch(now, priority, batch, credit)
        session.sent_at = now if batch.views else session.sent_at
        self.deadline_s = min(self.deadline_s, now + _NEXT_BATCH_S)
        self._batch_count += 1
        self._view_counts[priority] += len(batch.views)
        self._view_bytes[priority] += sum(len(coded.data) for coded in batch.views)

    def _create_batch(
        self,
        now: float,
        session: _Session,
        nonce: int,
        info: ShardInfo,
        priority: FeedPriority,
        tiles: list[int],
    ) -> FeedViews:
        queue, model = session.queue, self._context.model
        views, metadata, observations = list[CodedView](), [], list[Observation]()
        for tile in tiles:
            if estimate_batch_bytes(views, len(observations)) >= MAX_BATCH_BYTES:
                break
            if (state := self._service.load_state(tile)) is None:
                continue
            version = self._service.get_tile_version(tile)
            is_full = queue.is_appearance_due(tile) or priority != FeedPriority.GEOMETRY
            quality = Quality.FULL if is_full else Quality.GEOMETRY
            quality = max(quality, queue.get_sent_version(tile).quality)
            view = model.build_view(state, quality if queue.is_pending(tile) else Quality.EVIDENCE)
            observed_at = self._observations.compute_times(tile, state, view)
            if not queue.is_pending(tile):
                observations.append(Observation(tile, version, observed_at))
                continue
            reference_id, reference = self._load_reference(queue, tile)
            data = model.encode_view(view, reference)
            views.append(CodedView(tile, version, state.digest, quality, data, reference_id))
            metadata.append(
                ViewMetadata(get_observation_time(state), observed_at, state.pose_error.radius_code)
            )
        is_geometry = priority == FeedPriority.GEOMETRY
        return FeedViews(
            nonce,
            session.shard,
            session.session_id,
            queue.next_sequence,
            info.applied_index,
            priority == FeedPriority.REFINEMENT,
            tuple(views),
            tuple(metadata),
            tuple(observations),
            *queue.measure_demand(now, (view.tile for view in views if is_geometry)),
            convert_to_tick(now),
        )

    def _load_reference(
        self, queue: FeedQueue, tile: int
    ) -> tuple[ViewId, TileView] | tuple[None, None]:
        """Return the tablet's view of `tile`, unless its state is gone or the next goes whole."""
        sent = queue.get_sent_version(tile)
        if not sent.version or queue.is_required(tile):
            return None, None
        state = self._service.load_state(tile, sent.version)
        if state is None:
            return None, None
        view_id = ViewId(sent.version, state.digest, sent.quality)
        return view_id, self._context.model.build_view(state, sent.quality)

    def _measure_gains(self, queue: FeedQueue, tile: int) -> tuple[float, float, bool, bool]:
        """Return the arguments of `FeedQueue.record_gain` from `gain_m2` on.

        While the map grows, a sign follows in a second view if the geometry gains more.
        """
        state, model = self._service.load_state(tile), self._context.model
        if state is None:
            return 0.0, 0.0, False, False
        _, reference = self._load_reference(queue, tile)
        quality = Quality.GEOMETRY if reference is None else reference.quality
        view = model.build_view(state, quality)
        gain_m2 = model.measure_gain(view, reference)
        if state.appearance and quality != Quality.FULL:
            view = model.build_view(state, Quality.FULL)
        color_gain = model.appearance.measure_gain(view, reference)
        # Until the permit, the only colours of low contrast that a search writes are of people.
        is_growing = not has_permit(self._context)
        is_appearance_due = bool(state.appearance) and not is_growing
        if view.findings and color_gain >= _MIN_PICTURE_GAIN and is_growing:
            gain_m2, is_appearance_due = gain_m2 + _PICTURE_GAIN_M2, True
        elif view.appearance and model.appearance.has_new_markings(view, reference):
            is_appearance_due |= gain_m2 < _MARKING_GAIN_M2
            gain_m2 += _MARKING_GAIN_M2
        is_complete = measure_level(view) >= NEARLY_COMPLETE_LEVEL
        return gain_m2, color_gain, is_complete, is_appearance_due

    def _create_status(self, now: float, session: _Session) -> FeedStatus | None:
        """Return None unless this replica still leads the shard, and can commit."""
        info, queue = self._get_confirmed_info(now, session), session.queue
        is_leading = info and info.leader == self._context.node_id and info.connected
        if not (info and is_leading and info.term == session.session_id.term):
            return None
        restoration_mask = self._service.get_restoration_mask(now, session.shard)
        mask = queue.compute_outdated_mask() | restoration_mask
        return FeedStatus(
            session.nonce or 0,
            session.shard,
            session.session_id,
            queue.get_first_sequence(),
            queue.next_sequence,
            max(queue.count_pending_tiles(), restoration_mask.bit_count()),
            mask.to_bytes((mask.bit_length() + 7) // 8, "little"),
            compute_priority_checksum(queue.list_priority_tiles()),
            info.is_withholding,
            info.is_out_of_flash,
            self._service.measure_archive_backlog(session.shard),
        )
