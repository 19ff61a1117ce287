"""Write grants, which keep the writers of a hot tile within the base age limit.

A grant is open from the moment that a base is sent until the delta on it enters the log. A tile
admits one more writer only if the holder of its oldest grant could still come last. Grants are
advisory and live in the leader's memory: the state machine checks the age again.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

from tilemesh.protocol.messages import ReadRequest

REDUNDANT_PRIORITY: Final = 1
"""The `write_priority` of evidence that adds no surface to the map."""

_GRANT_TIMEOUT_S: Final = 10.0
_MAX_GRANT_AGE_S: Final = 25.0
_WAITER_TIMEOUT_S: Final = 15.0
_MIN_RESEND_INTERVAL_S: Final = 1.5
_OLDEST_FIRST_INTERVAL: Final = 3
"""Every third grant ignores priorities and goes to the longest waiter, so that none starves."""
_MAX_DEFERRAL_S: Final = 20.0
"""A redundant write yields to a congested radio for at most this long."""
_MAX_GRANT_INTERVAL_S: Final = 2.0
"""A congested shard still grants this often, so that it acknowledges soon after a failover."""
_FINISHED_COUNT: Final = 64
_LATE_COPY_S: Final = 3.0
_WRITER_BYTES: Final = 600
_FINISHED_BYTES: Final = 200


@dataclass(slots=True)
class _Writer:
    scout: int
    request: ReadRequest
    queued_s: float
    expiry_s: float
    granted_s: float = 0.0
    sent_s: float = 0.0
    base_version: int = 0

    def is_deferrable(self, now: float) -> bool:
        is_redundant = self.request.write_priority == REDUNDANT_PRIORITY
        return is_redundant and now - self.queued_s < _MAX_DEFERRAL_S


@dataclass(slots=True)
class _TileWriters:
    waiters: dict[int, _Writer] = field(default_factory=dict)
    holders: dict[int, _Writer] = field(default_factory=dict)


class Grants:
    def __init__(
        self,
        max_base_age: int,
        get_version: Callable[[int], int],
        count_pending: Callable[[int], int],
    ) -> None:
        """`count_pending` counts a tile's deltas that are in the log but not yet applied."""
        self._max_base_age = max_base_age
        self._get_version = get_version
        self._count_pending = count_pending
        self._tiles: dict[int, _TileWriters] = {}
        self._finished: dict[tuple[int, int, int], float] = {}
        """When grants were closed, so that a late copy of the request opens no new one."""
        self._writer_count = 0
        self._grant_count = 0
        self._granted_s = -math.inf
        self.peak_writer_count = 0
        self.longest_wait_s = 0.0

    def __bool__(self) -> bool:
        return bool(self._tiles)

    @property
    def nbytes(self) -> int:
        writer_bytes = (self._writer_count + len(self._tiles)) * _WRITER_BYTES
        return writer_bytes + len(self._finished) * _FINISHED_BYTES

    def is_finished(self, now: float, scout: int, request: ReadRequest) -> bool:
        """This expires, since a late copy of an older message can close a grant in error."""
        closed_s = self._finished.get((scout, request.tile, request.request_id))
        return closed_s is not None and now - closed_s < _LATE_COPY_S

    def is_holder(self, scout: int, tile: int) -> bool:
        return tile in self._tiles and scout in self._tiles[tile].holders

    def is_waiting(self, scout: int, tile: int) -> bool:
        return tile in self._tiles and scout in self._tiles[tile].waiters

    def has_room(self, tile: int) -> bool:
        """Return whether one more delta leaves every open grant on `tile` within the age limit."""
        version = self._get_version(tile)
        holders = self._tiles[tile].holders.values() if tile in self._tiles else ()
        oldest_base = min((holder.base_version for holder in holders), default=version)
        last_version = version + self._count_pending(tile) + len(holders)
        return last_version - oldest_base <= self._max_base_age

    def renew_grant(self, now: float, scout: int, request: ReadRequest) -> bool:
        """Extend a holder's grant, and return whether its base should be sent again."""
        holder = self._tiles[request.tile].holders[scout]
        is_repeat = holder.request.request_id == request.request_id
        if is_repeat and now - holder.sent_s < _MIN_RESEND_INTERVAL_S:
            return False
        holder.request, holder.sent_s = request, now
        holder.expiry_s = min(now + _GRANT_TIMEOUT_S, holder.granted_s + _MAX_GRANT_AGE_S)
        return True

    def add_waiter(self, now: float, scout: int, request: ReadRequest, max_count: int) -> bool:
        """Queue `request`, or refresh the scout's entry. Return False at `max_count` writers."""
        if self.is_waiting(scout, request.tile):
            waiter = self._tiles[request.tile].waiters[scout]
            waiter.request, waiter.expiry_s = request, now + _WAITER_TIMEOUT_S
            return True
        if self._writer_count >= max_count:
            return False
        writers = self._tiles.setdefault(request.tile, _TileWriters())
        writers.waiters[scout] = _Writer(scout, request, now, now + _WAITER_TIMEOUT_S)
        self._writer_count += 1
        writer_count = len(writers.waiters) + len(writers.holders)
        self.peak_writer_count = max(self.peak_writer_count, writer_count)
        return True

    def pop_grant(
        self, now: float, is_servable: Callable[[ReadRequest], bool], *, is_congested: bool
    ) -> tuple[int, ReadRequest] | None:
        """Open the next grant on the current version of its tile, if a tile has room."""
        is_yielding = is_congested and now - self._granted_s < _MAX_GRANT_INTERVAL_S
        waiters = [
            waiter
            for tile, writers in self._tiles.items()
            if writers.waiters and self.has_room(tile)
            for waiter in writers.waiters.values()
            if not (is_yielding and waiter.is_deferrable(now)) and is_servable(waiter.request)
        ]
        if not waiters:
            return None
        self._grant_count += 1
        self._granted_s = now
        if self._grant_count % _OLDEST_FIRST_INTERVAL == 0:
            writer = min(waiters, key=lambda waiter: waiter.queued_s)
        else:
            writer = min(waiters, key=lambda w: (-w.request.write_priority, w.queued_s))
        writers = self._tiles[writer.request.tile]
        writers.holders[writer.scout] = writers.waiters.pop(writer.scout)
        writer.base_version = self._get_version(writer.request.tile)
        writer.granted_s = writer.sent_s = now
        writer.expiry_s = now + _GRANT_TIMEOUT_S
        self.longest_wait_s = max(self.longest_wait_s, now - writer.queued_s)
        return writer.scout, writer.request

    def close_grant(self, now: float, scout: int, tile: int) -> None:
        if self.is_holder(scout, tile):
            holder = self._tiles[tile].holders[scout]
            self._remove_writer(self._tiles[tile].holders, holder)
            self._finished[scout, tile, holder.request.request_id] = now
            if len(self._finished) > _FINISHED_COUNT:
                del self._finished[next(iter(self._finished))]

    def expire_writers(self, now: float) -> int:
        """Drop overdue holders and silent waiters, and return the number of such holders."""
        expired_count = 0
        for writers in list(self._tiles.values()):
            for group in (writers.waiters, writers.holders):
                for writer in [writer for writer in group.values() if writer.expiry_s <= now]:
                    expired_count += group is writers.holders
                    self._remove_writer(group, writer)
        return expired_count

    def _remove_writer(self, group: dict[int, _Writer], writer: _Writer) -> None:
        del group[writer.scout]
        self._writer_count -= 1
        writers = self._tiles[writer.request.tile]
        if not writers.waiters and not writers.holders:
            del self._tiles[writer.request.tile]
