"""What a tablet knows of one holder, and its one outstanding request."""

import math
from collections.abc import Set
from dataclasses import dataclass, field
from typing import Final

from tilemesh.replication.registers.messages import (
    LEASE_S,
    Configuration,
    RegisterReply,
    RegisterRequest,
)

_FAILURE_TIMEOUT_S: Final = 8.0


@dataclass
class Session:
    working_at: float
    """When it was created, or the holder last answered and could store."""
    request: RegisterRequest | None = None
    """Is repeated unchanged until its reply arrives."""
    requested_at: float = -math.inf
    """When the latest request was first sent."""
    has_full_request: bool = False
    """The latest request carried every write that the holder lacked."""
    retry_at: float = -math.inf
    reply: RegisterReply | None = None
    confirmed_at: float = -math.inf
    """`requested_at` of the request that `reply` answers."""
    round_trip_s: float = 0.0
    """From the first transmission of that request."""
    incarnation_at: float = math.inf
    """When the incarnation's first reply arrived, which is after its boot."""
    incarnation_count: int = 0
    caught_up_at: float = -math.inf
    """The incarnation holds every write that the tablet had at this time."""
    cursor: int = 0
    held_ids: set[bytes] = field(default_factory=set)
    """Of the writes that the incarnation holds, unless it holds a superseding one."""
    unknown_ids: dict[int, bytes] = field(default_factory=dict)
    """By sequence number, those that the tablet has not seen."""

    @property
    def is_listed(self) -> bool:
        return self.reply is not None and self.reply.is_last_page

    @property
    def is_verified(self) -> bool:
        return self.reply is not None and self.reply.is_verified

    @property
    def can_store(self) -> bool:
        return self.reply is not None and self.reply.can_store

    def has_installed(self, installed: Configuration) -> bool:
        """Return whether the holder knew at its last reply that `installed` was installed."""
        return self.reply is not None and self.reply.configurations[0] == installed

    def has_lease(self, now: float) -> bool:
        return now - self.confirmed_at < LEASE_S

    def has_failed(self, now: float) -> bool:
        is_silent = self.request is not None and now - self.requested_at > _FAILURE_TIMEOUT_S
        return is_silent or (self.reply is not None and not self.reply.can_store)

    def record_reply(self, now: float, reply: RegisterReply) -> None:
        if self.reply is None or reply.incarnation != self.reply.incarnation:
            self.incarnation_at, self.cursor, self.held_ids, self.unknown_ids = now, 0, set(), {}
            self.caught_up_at = -math.inf
            self.incarnation_count += 1
        elif self.request and reply.can_store:
            self.held_ids.update(write.compute_id() for write in self.request.writes)
            if self.has_full_request:
                self.caught_up_at = self.requested_at
        self.request, self.reply, self.confirmed_at = None, reply, self.requested_at
        self.round_trip_s = now - self.requested_at
        if reply.can_store:
            self.working_at = now
        for sequence, write_id in reply.entries:
            self.cursor, self.unknown_ids[sequence] = sequence, write_id
            self.held_ids.add(write_id)
        for sequence in reply.superseded_sequences:
            self.unknown_ids.pop(sequence, None)

    def record_seen_ids(self, seen_ids: Set[bytes]) -> None:
        self.unknown_ids = {n: i for n, i in self.unknown_ids.items() if i not in seen_ids}
