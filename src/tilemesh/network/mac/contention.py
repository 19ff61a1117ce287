"""CSMA on the shared channel: every node listens on a channel of its own, and senders come to it.

A sender cannot hear its own channel meanwhile. So it waits there only briefly: a frame that finds
the channel busy is deferred for an exponentially growing time, while other channels are served.
"""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.network.link.link_context import LinkContext
from tilemesh.protocol.hardware import Backoff, Platform, SendResult, Transmission

# In air times of a full frame.
_HOME_WINDOWS: Final = (0.25, 0.5, 1, 2, 4, 4)
_AWAY_WINDOWS: Final = (0.03, 0.25)
_MIN_DEFERRAL: Final = 2
_MAX_DEFERRAL: Final = 8


@dataclass(slots=True)
class _Attempt:
    transmission: Transmission
    channel: int
    started_at: float
    deferral: float = _MIN_DEFERRAL
    retry_at: float = math.inf


class Contention:
    def __init__(self, context: LinkContext, platform: Platform) -> None:
        self.deferred: dict[int, _Attempt] = {}
        """By channel: the frame that must leave before any other on that channel."""
        self._context, self._platform = context, platform
        self._home_channel = context.get_channel(context.node_id)
        self._frame_time_s = context.frame_bytes / context.bytes_per_s
        self._away_backoff, self._home_backoff = (
            Backoff(tuple(window * self._frame_time_s for window in windows))
            for windows in (_AWAY_WINDOWS, _HOME_WINDOWS)
        )
        self._pending: _Attempt | None = None
        platform.tune_radio(self._home_channel)

    def get_deadline(self) -> float:
        return min((attempt.retry_at for attempt in self.deferred.values()), default=math.inf)

    def start_attempt(self, now: float, transmission: Transmission) -> Transmission:
        """Return `transmission` with its channel and backoff."""
        recipients, frame, class_bytes, channel, _ = transmission
        if channel is None:
            channel = self._context.get_channel(recipients[0])
        backoff = self._home_backoff if channel == self._home_channel else self._away_backoff
        transmission = Transmission(recipients, frame, class_bytes, channel, backoff)
        self._pending = _Attempt(transmission, channel, now)
        return transmission

    def pop_retry(self, now: float) -> Transmission | None:
        """Handle the result of the last transmission, and return a deferred one that is due."""
        if self._pending:
            self._finish_attempt(now, self._pending)
            self._pending = None
        for channel, attempt in self.deferred.items():
            if now >= attempt.retry_at:
                self._pending = self.deferred.pop(channel)
                return attempt.transmission
        return None

    def _finish_attempt(self, now: float, attempt: _Attempt) -> None:
        context = self._context
        if self._platform.get_send_result() is SendResult.SENT:
            for peer in attempt.transmission.recipients:
                if link := context.active_links.get(peer):
                    link.postpone_retry(now - attempt.started_at)
            return
        context.counters["deferred_frames"] += 1
        attempt.retry_at = now + attempt.deferral * self._frame_time_s * context.random.random()
        attempt.deferral = min(_MAX_DEFERRAL, 2 * attempt.deferral)
        self.deferred[attempt.channel] = attempt
