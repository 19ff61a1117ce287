"""Failure detection from what the mesh observes anyway, so that idle groups need no heartbeat.

A sign of life is a message, any frame of a neighbour, or a route to a replica that is no
neighbour. Congestion removes none of them. Everything here is advisory.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Final

from tilemesh.network.mesh import Mesh
from tilemesh.network.round_trip import RoundTripEstimator

CONTACT_TIMEOUT_S: Final = 12.0
"""A replica that shows signs of life may leave a group's requests unanswered for this long."""

_MIN_REPLY_TIMEOUT_S: Final = 1.5
_MAX_REPLY_TIMEOUT_S: Final = 6.0
_REPLY_TIMEOUT_PER_HOP_S: Final = 1.2
_MIN_DOWN_ABSENCE_S: Final = 3.0
_MISSED_BEACONS_S: Final = 4.8
_GONE_OUTAGE_S: Final = 6.0
_WITNESS_DELAY_FACTOR: Final = 2.5
"""A group can spare a witness for longer, and routes among flying relays come and go."""
_REROUTE_S: Final = 5.0
"""Added to the timeouts of a neighbour that may only have flown out of range."""
_DIRECT_FRAME_AGE_S: Final = 1.0
_NEIGHBOUR_EXPIRY_S: Final = 20.0
"""By then the mesh has withdrawn the routes to a dead neighbour."""
_PEER_BYTES: Final = 450


@dataclass(slots=True)
class _Peer:
    alive_s: float = -math.inf
    asked_s: float = math.inf
    """The first request since the last sign of life, if it is later than `alive_s`."""
    is_neighbour: bool = False
    round_trip: RoundTripEstimator = field(default_factory=lambda: RoundTripEstimator(0.5))


class Peers:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self._peers: dict[int, _Peer] = defaultdict(_Peer)

    @property
    def nbytes(self) -> int:
        return len(self._peers) * _PEER_BYTES

    def record_message(self, now: float, replica: int) -> None:
        peer = self._peers[replica]
        peer.alive_s, peer.asked_s = now, math.inf
        peer.is_neighbour = now - self._mesh.get_last_heard(replica) < _DIRECT_FRAME_AGE_S

    def record_request(self, now: float, replica: int) -> None:
        if not self._measure_outage(now, replica):
            self._peers[replica].asked_s = now

    def record_round_trip(self, replica: int, round_trip_s: float) -> None:
        self._peers[replica].round_trip.add_sample(round_trip_s)

    def get_reply_timeout_s(self, replica: int) -> float:
        round_trip = self._peers[replica].round_trip
        cost = self._mesh.estimate_cost(replica)
        is_relayed = cost < math.inf and not self._peers[replica].is_neighbour
        min_s = max(_MIN_REPLY_TIMEOUT_S, _REPLY_TIMEOUT_PER_HOP_S * cost if is_relayed else 0)
        return round_trip.get_timeout_s(min_s, _MAX_REPLY_TIMEOUT_S)

    def measure_absence(self, now: float, replica: int) -> float:
        """Return the seconds since the last sign of life."""
        peer = self._peers[replica]
        peer.alive_s = max(peer.alive_s, self._mesh.get_last_heard(replica))
        peer.is_neighbour &= now - peer.alive_s < _NEIGHBOUR_EXPIRY_S
        if not peer.is_neighbour and self._mesh.estimate_cost(replica) < math.inf:
            peer.alive_s = now
        return now - peer.alive_s

    def is_missing(self, now: float, replica: int, *, is_witness: bool = False) -> bool:
        """Return whether `replica` should be asked for a reply, although none is needed."""
        absence_s = self.measure_absence(now, replica)
        timeout_s = _MISSED_BEACONS_S * (_WITNESS_DELAY_FACTOR if is_witness else 1)
        if not self._peers[replica].is_neighbour:
            return absence_s > 0
        return self._exceeds_timeout(replica, absence_s, timeout_s)

    def is_down(self, now: float, replica: int) -> bool:
        """Return whether a group should go on without `replica`."""
        return (
            self._exceeds_timeout(
                replica, self._measure_outage(now, replica), self.get_reply_timeout_s(replica)
            )
            and self.measure_absence(now, replica) > _MIN_DOWN_ABSENCE_S
        )

    def is_gone(self, now: float, replica: int, *, is_witness: bool) -> bool:
        """Return whether `replica` should be replaced."""
        timeout_s = _GONE_OUTAGE_S * (_WITNESS_DELAY_FACTOR if is_witness else 1)
        return replica in self._peers and self._exceeds_timeout(
            replica, self._measure_outage(now, replica), timeout_s
        )

    def _exceeds_timeout(self, replica: int, duration_s: float, timeout_s: float) -> bool:
        if timeout_s < duration_s < timeout_s + _REROUTE_S and self._peers[replica].is_neighbour:
            relay = self._mesh.get_relay(replica)
            return self._mesh.is_landed() and relay is not None and relay.is_landed
        return duration_s > timeout_s

    def _measure_outage(self, now: float, replica: int) -> float:
        waiting_s = now - self._peers[replica].asked_s
        return waiting_s if 0 < waiting_s <= self.measure_absence(now, replica) else 0.0
