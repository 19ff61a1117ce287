"""CSMA on the shared channel: every node listens on a channel of its own, and senders come to it.

A sender cannot hear its own channel meanwhile. So it waits there only briefly: a frame that finds
the channel busy is deferred for an exponentially growing time, while other channels are served.
"""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.network.link.link_context import LinkContext
from tilemesh.protocol.hardware import TURNAROUND_S, Backoff, Platform, SendResult, Transmission

_DELAY_S: Final = 1.5 * TURNAROUND_S
"""Longer than the gaps within a polled burst."""
_WAIT_GAIN: Final = 0.2

# In air times of a full frame.
_HOME_WINDOWS: Final = (0.25, 0.5, 1, 2, 4, 8, 16, 24, 32, 32)
_HOME_ATTEMPT_COUNT: Final = 4
_AWAY_WINDOWS: Final = (0.03,)
_MIN_DEFERRAL: Final = 2
_MAX_DEFERRAL: Final = 8


@dataclass(slots=True)
class Attempt:
    transmission: Transmission
    started_at: float
    deferral: float = _MIN_DEFERRAL
    retry_at: float = math.inf


class Contention:
    def __init__(self, context: LinkContext, platform: Platform) -> None:
        self.deferred: dict[int | None, Attempt] = {}
        """By channel: the frame that must leave before any other contends there."""
        self.mean_wait = 0.0
        """How long recent frames waited for the channel, in air times of a full frame."""
        self._context, self._platform = context, platform
        self._home_channel = context.get_channel(context.node_id)
        self._away_backoff = self._create_backoff(_AWAY_WINDOWS)
        self._home_backoffs = [
            self._create_backoff(_HOME_WINDOWS[index : index + _HOME_ATTEMPT_COUNT])
            for index in range(len(_HOME_WINDOWS) - _HOME_ATTEMPT_COUNT + 1)
        ]
        self._pending: Attempt | None = None
        platform.tune_radio(self._home_channel)

    def get_deadline(self) -> float:
        return min(a.retry_at for a in self.deferred.values()) if self.deferred else math.inf

    def start_attempt(self, now: float, transmission: Transmission) -> Transmission:
        """Return `transmission` with its channel and backoff."""
        recipients, frame, class_bytes, channel, _ = transmission
        if channel is None:
            channel = self._context.get_channel(recipients[0])
        backoff = self._get_backoff(channel, self.mean_wait)
        transmission = Transmission(recipients, frame, class_bytes, channel, backoff)
        self._pending = Attempt(transmission, now)
        return transmission

    def finish_attempt(self, now: float) -> Transmission | None:
        """Handle the radio's last result. Return the transmission if it contended and was sent."""
        attempt, context = self._pending, self._context
        if attempt is None:
            return None
        self._pending, transmission = None, attempt.transmission
        result = self._platform.get_send_result()
        if result is SendResult.SENT:
            wait_s = now - attempt.started_at - len(transmission.frame) / context.bytes_per_s
            wait = min(max(0.0, wait_s) / context.frame_time_s, 1 << len(self._home_backoffs))
            self.mean_wait += _WAIT_GAIN * (wait - self.mean_wait)
            if context.channel_count == 1:
                context.rate_controller.record_contention(self.mean_wait)
            for peer in transmission.recipients:
                if link := context.active_links.get(peer):
                    link.postpone_retry(wait_s)
            return transmission
        attempt.retry_at = now
        if result is SendResult.BUSY:
            context.counters["deferred_frames"] += 1
            attempt.retry_at += attempt.deferral * context.frame_time_s * context.random.random()
            attempt.deferral = min(_MAX_DEFERRAL, 2 * attempt.deferral)
        self.deferred[transmission.channel] = attempt
        return None

    def pop_retry(self, now: float) -> Transmission | None:
        """Return a deferred transmission that is due."""
        for channel, attempt in self.deferred.items():
            if now >= attempt.retry_at:
                self._pending = self.deferred.pop(channel)
                wait = max(self.mean_wait, (now - attempt.started_at) / self._context.frame_time_s)
                return attempt.transmission._replace(backoff=self._get_backoff(channel, wait))
        return None

    def _get_backoff(self, channel: int | None, wait: float) -> Backoff:
        """A long `wait` means many contenders, which longer windows keep from colliding."""
        if channel != self._home_channel:
            return self._away_backoff
        return self._home_backoffs[min(int(wait).bit_length(), len(self._home_backoffs) - 1)]

    def _create_backoff(self, windows: tuple[float, ...]) -> Backoff:
        windows_s = tuple(window * self._context.frame_time_s for window in windows)
        return Backoff(windows_s, _DELAY_S, aborts_on_receive=True)
