"""What a tablet knows of one shard's feed: which batches it lacks, and which tiles are outstanding.

It sends a request only after a lost batch, in a session that began on a mapped shard, and for a new
priority region. The leader's next status shows whether the request has arrived.
"""

import math
from collections import deque
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from tilemesh.network.round_trip import RoundTripEstimator
from tilemesh.nodes.feed_messages import (
    FeedRequest,
    FeedStatus,
    FeedViews,
    SessionId,
    StoredVersion,
    compute_priority_checksum,
)
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.versions import remove_epoch

_MIN_TIMEOUT_S: Final = 4.0
_MAX_TIMEOUT_S: Final = 30.0
_MAX_TIMEOUT_FACTOR: Final = 3.0
"""On a saturated channel, batches outlive their lifetime in the relays' queues."""
"""The lifetime of a batch in the mesh."""
_QUEUE_DELAY_FACTOR: Final = 4.0
"""Of the mean. A late batch that counts as lost is sent again, which lengthens the queues."""
_MAX_EXPECTED_COUNT: Final = 256
_MAX_REQUEST_TILE_COUNT: Final = 1000
"""Held or priority tiles, so that a request fits one message."""
_RESYNC_TIMEOUT_S: Final = 20.0
"""Without progress for this long, only queries that need the shard's tiles still wait for it."""


class _Report(NamedTuple):
    created_at: float
    next_sequence: int
    outdated_tiles: frozenset[int]


@dataclass(slots=True)
class _Session:
    session_id: SessionId | None = None
    joined_at: float = -math.inf
    status: FeedStatus | None = None
    next_sequence: int = 1
    expected_at: dict[int, float] = field(default_factory=dict)
    """By sequence, since when a batch is known to have been sent."""
    superseded_at: float = math.inf
    """Since when a batch has been awaited whose tiles are in later ones, while none has arrived."""
    lost_sequence: int | None = None
    """The batches up to this one may be lost."""
    reports: deque[_Report] = field(default_factory=lambda: deque(maxlen=_MAX_EXPECTED_COUNT))
    """The statuses that wait for expected batches."""
    tile_sequences: dict[int, int] = field(default_factory=dict)
    """By tile, the batch of its last stored view."""
    is_synced: bool = False
    """All batches of one status have been stored."""
    request_at: float = -math.inf
    """Only a status from after this time can cause another request."""

    def expect_batches(self, now: float, next_sequence: int) -> None:
        sequences = range(self.next_sequence, next_sequence)
        if len(sequences) + len(self.expected_at) > _MAX_EXPECTED_COUNT:
            self.record_loss(max(next_sequence - 1, 0))
        else:
            self.expected_at |= dict.fromkeys(sequences, now)
        self.next_sequence = max(self.next_sequence, next_sequence)

    def record_loss(self, sequence: int) -> None:
        self.lost_sequence = max(sequence, self.lost_sequence or 0)
        self.reports.clear()

    def settle_batches(self, first_sequence: int) -> None:
        """The tiles of all earlier batches are stored, pending again or in a later batch."""
        if times := [t for sequence, t in self.expected_at.items() if sequence < first_sequence]:
            self.superseded_at = min(self.superseded_at, *times)
            self.reports.clear()
            self.expected_at = {n: t for n, t in self.expected_at.items() if n >= first_sequence}
        if not first_sequence:
            self.record_loss(0)
        elif self.lost_sequence is not None and self.lost_sequence < first_sequence:
            self.lost_sequence = None

    def list_outstanding_tiles(self, report: _Report) -> set[int]:
        """Omit the tiles of the batches that have overtaken `report`."""
        sequences = self.tile_sequences
        return {t for t in report.outdated_tiles if sequences.get(t, 0) < report.next_sequence}


class ShardFeed:
    def __init__(
        self,
        shard: int,
        tiles: Sequence[int],
        views: ViewCache,
        transit: RoundTripEstimator,
    ) -> None:
        """`transit` estimates how long a batch arrives after the message that announces it."""
        self.shard, self.tiles = shard, tiles
        self._views, self._transit = views, transit
        self.leader_id = 0
        """The sender of `status`."""
        self.leader_due_at = -math.inf
        """From when the shard should have a leader."""
        self.contact_at: float | None = None
        """When a leader that could commit last made a status."""
        self.synced_at: float | None = None
        """Likewise, for the last status of which all batches have been stored. It is -inf from
        the loss of a batch, whose tiles are unknown, until the next such status."""
        self.received_at = -math.inf
        """When the last batch arrived."""
        self.unverified_tiles = set[int]()
        """Those of which an earlier boot may have served a higher version, from a newer disk."""
        self._reported_tiles = set[int]()
        self._deferred_tiles = set[int]()
        """Their newest view waits for a restoration. The leader counts it as delivered."""
        self._priority_tiles: tuple[int, ...] = ()
        self._resync_deadline = 0.0
        self._session = _Session()

    @property
    def status(self) -> FeedStatus | None:
        """The last one of the current session."""
        return self._session.status

    @property
    def has_synced_session(self) -> bool:
        """Whether `synced_at` is of the current session."""
        return self._session.is_synced

    @property
    def outdated_tiles(self) -> set[int]:
        """Those of which the shard is known to have newer geometry."""
        return self._reported_tiles | self._deferred_tiles

    @property
    def is_synced(self) -> bool:
        """Whether all batches that the last status names have been stored."""
        return self.has_synced_session and self.synced_at == self.contact_at

    @property
    def has_priority_tiles(self) -> bool:
        return bool(self._priority_tiles)

    def is_silent(self, now: float) -> bool:
        """Return whether the last status is older than the lifetime of a batch."""
        return now - (self.contact_at or 0) > _MAX_TIMEOUT_S

    def get_resync_deadline(self) -> float:
        """Return until when readers should wait for the shard's versions, or 0."""
        return self._resync_deadline if self.unverified_tiles else 0.0

    def start_resync(self, now: float) -> None:
        """The tablet has drawn a new nonce, which ends the session."""
        self.unverified_tiles, self._resync_deadline = set(self.tiles), now + _RESYNC_TIMEOUT_S
        self.synced_at = None
        self._session = _Session()

    def set_priority_tiles(self, tiles: Collection[int]) -> None:
        self._priority_tiles = tuple(filter(tiles.__contains__, self.tiles))
        self._session.request_at = -math.inf

    def request_deferred_views(self, now: float) -> None:
        """A restoration has ended, so the leader must send the deferred views again."""
        self._session.record_loss(self._session.next_sequence - 1)
        self._session.request_at = -math.inf
        self._extend_resync(now)

    def record_batch(
        self, now: float, batch: FeedViews, deferred_tiles: set[int], is_stored: bool
    ) -> None:
        """With `is_stored`, the tablet now holds all that `batch` has, but `deferred_tiles`."""
        self.received_at = now
        held_tiles = {
            view.tile
            for view in batch.views
            if (held := self._views.get_name(view.tile)) and held.version >= view.version
        }
        if deferred_tiles - self._deferred_tiles:
            self._extend_resync(now)
        self._deferred_tiles = self._deferred_tiles - held_tiles | deferred_tiles
        self._record_verified_tiles(now, self.unverified_tiles & held_tiles)
        if not self._join_session(now, batch.session_id):
            return
        self._session.superseded_at = math.inf
        if (expected_at := self._session.expected_at.pop(batch.sequence, None)) is not None:
            self._transit.add_sample(now - expected_at)
        self._session.expect_batches(now, batch.sequence)
        self._session.next_sequence = max(self._session.next_sequence, batch.sequence + 1)
        if not is_stored:
            self._session.record_loss(batch.sequence)
            self._reported_tiles |= {view.tile for view in batch.views} - held_tiles
        for tile in held_tiles:
            self._session.tile_sequences[tile] = max(
                batch.sequence, self._session.tile_sequences.get(tile, 0)
            )
        if self.status is None or batch.sequence >= self.status.next_sequence:
            self._reported_tiles -= held_tiles
        self._complete_reports(now)

    def record_status(
        self, now: float, created_at: float, leader_id: int, status: FeedStatus
    ) -> bool:
        """Return False if the status is superseded."""
        if not self._join_session(now, status.session_id):
            return False
        if self.status and created_at < (self.contact_at or 0):
            return False
        was_silent = self.status is not None and self.is_silent(created_at)
        self.leader_id, self._session.status, self.contact_at = leader_id, status, created_at
        self.leader_due_at = min(self.leader_due_at, created_at)
        self._session.expect_batches(now, status.next_sequence)
        self._session.settle_batches(status.first_sequence)
        if was_silent and self._session.expected_at:  # Most have expired, so no timeout is awaited.
            self._session.record_loss(max(self._session.expected_at))
        mask = int.from_bytes(status.outdated_mask, "little")
        tiles = frozenset(tile for bit, tile in enumerate(self.tiles) if mask >> bit & 1)
        report = _Report(created_at, status.next_sequence, tiles)
        self._reported_tiles |= self._session.list_outstanding_tiles(report)
        if self._session.lost_sequence is None:
            self._session.reports.append(report)
            self._complete_reports(now)
        return True

    def pop_requests(
        self, now: float, nonce: int, retry_factor: float, queue_delay_s: float = 0.0
    ) -> Iterator[FeedRequest]:
        """Yield what is due to be sent to `leader_id`. A new status must precede a repetition."""
        min_timeout_s = min(_MIN_TIMEOUT_S + _QUEUE_DELAY_FACTOR * queue_delay_s, _MAX_TIMEOUT_S)
        timeout_s = self._transit.get_timeout_s(min_timeout_s, _MAX_TIMEOUT_S)
        timeout_s *= min(max(1.0, retry_factor / 2), _MAX_TIMEOUT_FACTOR)
        for sequence, expected_at in self._session.expected_at.items():
            if now - expected_at > timeout_s:
                self._session.record_loss(sequence)
        if self._session.lost_sequence or now - self._session.superseded_at > timeout_s:
            self.synced_at = -math.inf
        if (
            self.status is None
            or self.contact_at is None
            or self.contact_at < self._session.request_at
        ):
            return
        checksum = compute_priority_checksum(self._priority_tiles)
        if self._session.lost_sequence is None and self.status.priority_checksum == checksum:
            return
        self._session.request_at = now + min_timeout_s * retry_factor / 2
        first_tile, stored_versions, priority_tiles = 0, list[StoredVersion](), list[int]()
        is_priority = set(self._priority_tiles).__contains__
        for tile in self.tiles:
            if (held := self._views.get_name(tile)) and remove_epoch(held.version):
                stored_versions.append(StoredVersion(tile, held.version, held.quality))
            if is_priority(tile):
                priority_tiles.append(tile)
            is_full = max(len(stored_versions), len(priority_tiles)) == _MAX_REQUEST_TILE_COUNT
            if is_full or tile == self.tiles[-1]:
                yield FeedRequest(
                    nonce,
                    self.shard,
                    self.status.session_id,
                    self._session.lost_sequence or 0,
                    first_tile,
                    tile,
                    tuple(stored_versions),
                    tuple(priority_tiles),
                    bool(self.unverified_tiles),
                )
                first_tile, stored_versions, priority_tiles = tile + 1, [], []

    def _join_session(self, now: float, session_id: SessionId) -> bool:
        """Return whether `session_id` is the current one. A silent one yields to any other."""
        current_id = self._session.session_id
        is_silent = now - max(self.contact_at or 0, self._session.joined_at) > _MAX_TIMEOUT_S
        if current_id is None or session_id > current_id or (is_silent and session_id < current_id):
            self._session = _Session(session_id, now)
        return session_id == self._session.session_id

    def _complete_reports(self, now: float) -> None:
        first_expected = min(self._session.expected_at, default=math.inf)
        while self._session.reports and self._session.reports[0].next_sequence <= first_expected:
            report = self._session.reports.popleft()
            self.synced_at, tiles = report.created_at, self._session.list_outstanding_tiles(report)
            self._session.is_synced, self._session.superseded_at = True, math.inf
            self._record_verified_tiles(now, self.unverified_tiles - tiles - self._deferred_tiles)
            self._reported_tiles = tiles.union(
                *map(self._session.list_outstanding_tiles, self._session.reports)
            )

    def _record_verified_tiles(self, now: float, tiles: set[int]) -> None:
        if tiles:
            self.unverified_tiles -= tiles
            self._extend_resync(now)

    def _extend_resync(self, now: float) -> None:
        if now < self._resync_deadline:
            self._resync_deadline = now + _RESYNC_TIMEOUT_S
