"""Leaves the radio a share of the processor while a follower applies a long backlog."""

from typing import Final

_REST_SHARE: Final = 0.7
"""Idle time after each batch, relative to the time that the batch took."""


class BacklogPacer:
    """One per replica. The driver calls a node again only once its computation has finished."""

    def __init__(self) -> None:
        self._batch_start_s: float | None = None
        self._resume_s = 0.0

    def start_batch(self, now: float) -> float:
        """Return `now` and start a batch if one may run, otherwise when to ask again."""
        if self._batch_start_s is not None:
            if now == self._batch_start_s:
                self._resume_s = now + 0.001
            else:
                self._resume_s = now + _REST_SHARE * min(now - self._batch_start_s, 0.5)
                self._batch_start_s = None
        if now < self._resume_s:
            return self._resume_s
        self._batch_start_s = now
        return now
