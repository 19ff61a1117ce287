"""When a link probes its peer, and when it fails.

A link fails only when frames that demand an answer stay unanswered for `LINK_TIMEOUT_S` and for
many attempts. An answer must echo a new transmission counter, so a one-way link fails too.
"""

import math
from typing import Final

from tilemesh.network.round_trip import RoundTripEstimator

LINK_TIMEOUT_S: Final = 3.0
ACK_DELAY_S: Final = 0.2
"""The longest that a receiver waits for a frame on which to piggyback an acknowledgement."""

_MIN_FRAME_TIME_S: Final = 0.00875
"""Timers scale with the air time of a frame, but not below this, which covers compute delays."""
_MIN_ATTEMPT_COUNT: Final = 32
"""At 50% loss, a working link leaves this many probes unanswered once in 10,000 times."""
_MAX_SILENCE_RETRIES: Final = 280
_MAX_ROUND_TRIP_FRAMES: Final = 30
"""Limit on a round trip sample, in frame times: both radios' backlogs and some slack."""


class RetryTimer:
    __slots__ = (
        "_echo",
        "_frame_time_s",
        "_request_counter",
        "_requested_at",
        "_round_trip",
        "attempt_count",
        "retry_at",
        "waiting_since",
    )

    def __init__(self, frame_time_s: float) -> None:
        self.attempt_count = 0
        """Frames that demanded an answer since the last answer."""
        self._requested_at = -math.inf
        self.retry_at = self.waiting_since = math.inf
        self._echo = self._request_counter = 0
        self._frame_time_s = max(frame_time_s, _MIN_FRAME_TIME_S)
        self._round_trip = RoundTripEstimator(2 * frame_time_s)

    def has_expired(self, now: float, share: float) -> bool:
        """Return whether `share` of the usual time and attempts has passed without an answer."""
        silence_s = now - self.waiting_since
        if self.attempt_count >= _MIN_ATTEMPT_COUNT * share:
            return silence_s >= LINK_TIMEOUT_S * share
        return silence_s >= _MAX_SILENCE_RETRIES * share * self.get_retry_interval()

    def get_retry_interval(self) -> float:
        """Return the time between frames to a silent peer: 70 ms, or more on a slow radio."""
        return 8 * self._frame_time_s

    def start(self, now: float, counter: int, requests_ack: bool, earliest_retry_at: float) -> None:
        """Expect an answer to the frame with the transmission `counter`."""
        if now < self.waiting_since:
            self.waiting_since = now
        self.attempt_count += 1
        max_timeout_s = _MAX_ROUND_TRIP_FRAMES * self._frame_time_s
        timeout_s = self._round_trip.get_timeout_s(4 * self._frame_time_s, max_timeout_s)
        if not requests_ack:
            timeout_s += ACK_DELAY_S
        else:
            self._request_counter, self._requested_at = counter, now
            if now - self.waiting_since > 2 * max_timeout_s:
                timeout_s = self.get_retry_interval()
        self.retry_at = max(now + timeout_s, earliest_retry_at)

    def postpone(self, delay_s: float) -> None:
        self.retry_at += delay_s

    def handle_echo(self, now: float, echo: int, is_waiting: bool) -> bool:
        """Return whether `echo` is new. `is_waiting`: later frames still need an answer."""
        if echo <= self._echo:
            return False
        self._echo, self.attempt_count = echo, 0
        if echo == self._request_counter:
            sample_s = min(_MAX_ROUND_TRIP_FRAMES * self._frame_time_s, now - self._requested_at)
            self._round_trip.add_sample(sample_s)
        if is_waiting:
            self.waiting_since = now
        else:
            self.waiting_since = self.retry_at = math.inf
        return True
