"""The sender's side of pacing and backpressure: the limits that a link's peer has set."""

import math
from typing import Final

from tilemesh.network.link.frames import Ack
from tilemesh.network.mac.pacing import RATE_SHARES

MAX_IN_FLIGHT: Final = 24

_BURST_FRAMES: Final = 2
_INITIAL_SCOUT_SHARE: Final = 0.04
"""A scout's rate before its first acknowledgement, and again after `_RATE_EXPIRY_S`."""
_RATE_EXPIRY_S: Final = 2.0
_PROBE_BUDGET_BYTES: Final = 100
_MIN_PROBE_SHARE: Final = 0.01
_DEADLOCK_TIMEOUT_S: Final = 2.0


class FlowControl:
    __slots__ = (
        "_blocked_since",
        "_bytes_per_s",
        "_updated_at",
        "blocked_classes",
        "idle_class_at",
        "in_flight_limit",
        "is_peer_busy",
        "paced_until",
        "rate_share",
    )

    def __init__(self, bytes_per_s: float, is_scout: bool) -> None:
        self.blocked_classes = 0
        self.is_peer_busy = False
        self.paced_until = self.idle_class_at = self._updated_at = -math.inf
        self._blocked_since = math.inf
        self._bytes_per_s = bytes_per_s
        self._set_share(_INITIAL_SCOUT_SHARE if is_scout else 1.0)

    def _set_share(self, share: float) -> None:
        self.rate_share = share
        self.in_flight_limit = min(MAX_IN_FLIGHT, 3 + int(60 * share))

    def handle_ack(self, now: float, ack: Ack) -> None:
        self.blocked_classes, self.is_peer_busy = ack.blocked_classes, ack.is_busy
        self._updated_at = now
        if RATE_SHARES[ack.rate_code] != self.rate_share:
            self._set_share(RATE_SHARES[ack.rate_code])

    def expire_rate(self, now: float) -> None:
        """Return a scout to its initial rate if the peer's load may have changed unnoticed."""
        if now - self._updated_at > _RATE_EXPIRY_S and self.rate_share > _INITIAL_SCOUT_SHARE:
            self._set_share(_INITIAL_SCOUT_SHARE)

    def charge_frame(self, now: float, air_bytes: int, frame_bytes: int) -> None:
        rate = self.rate_share * self._bytes_per_s
        earliest = now - _BURST_FRAMES * frame_bytes / rate
        self.paced_until = max(self.paced_until, earliest) + air_bytes / rate

    def charge_idle_class(self, now: float, air_bytes: int) -> None:
        """Pace at the square of the share, so that the idle classes yield first."""
        share = max(RATE_SHARES[-1], self.rate_share**2)
        self.idle_class_at = now + air_bytes / self._bytes_per_s * (1 / share - 1)

    def get_probe_interval(self) -> float:
        """Return the least time between probes, so that many senders cannot flood the peer."""
        return _PROBE_BUDGET_BYTES / (max(self.rate_share, _MIN_PROBE_SHARE) * self._bytes_per_s)

    def break_deadlock(self, now: float, is_blocked: bool) -> None:
        """Ignore backpressure that has lasted long, until the next acknowledgement.

        Relays that wait for each other in a cycle therefore keep moving.
        """
        self._blocked_since = min(self._blocked_since, now) if is_blocked else math.inf
        if now - self._blocked_since >= _DEADLOCK_TIMEOUT_S:
            self.blocked_classes, self._blocked_since = 0, math.inf
