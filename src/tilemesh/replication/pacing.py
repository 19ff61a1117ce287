"""Shares a replica's processor between its radio and the apply of a follower's backlog.

The radio is not served during a computation, so applying entries slows the copy of a log. A copy
is durable once it is stored, so a long backlog waits while the replica sends or receives one.
"""

import math
from typing import Final

from tilemesh.replication.wire import Append

CATCH_UP_LAG: Final = 32
"""Entries further behind the commit index than this belong to a catch-up."""

_IDLE_RATIO: Final = 0.7
"""Idle time after each batch, relative to the time that the batch took."""
_MIN_DEFERRED_COUNT: Final = 256
"""A shorter backlog is never deferred, since it keeps a follower from starting an election."""
_DEFERRAL_S: Final = 2.0


class BacklogPacer:
    """One per replica. The driver calls a node again only once its computation has finished."""

    def __init__(self) -> None:
        self._batch_start_s: float | None = None
        self._resume_s = 0.0
        self._deferral_end_s = -math.inf

    def note_append(self, now: float, append: Append) -> None:
        """Note an `append` that this replica has sent or received."""
        if append.entries and append.previous_index + CATCH_UP_LAG < append.commit_index:
            self._deferral_end_s = now + _DEFERRAL_S

    def start_batch(self, now: float, unapplied_count: int) -> float:
        """Return `now` and start a batch if one may run, otherwise when to ask again."""
        if unapplied_count >= _MIN_DEFERRED_COUNT and now < self._deferral_end_s:
            return self._deferral_end_s
        if self._batch_start_s is not None:
            if now == self._batch_start_s:
                self._resume_s = now + 0.001
            else:
                self._resume_s = now + _IDLE_RATIO * min(now - self._batch_start_s, 0.5)
                self._batch_start_s = None
        if now < self._resume_s:
            return self._resume_s
        self._batch_start_s = now
        return now
