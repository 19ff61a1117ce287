"""Failure detection from what the mesh observes anyway, so that idle groups need no heartbeat.

A sign of life is a message, any frame of a neighbour, or a route to a replica that is no
neighbour. Congestion removes none of them. Their absence raises one level of suspicion, at times
that follow the measured round trip. So does a closed disk, which its replica reports. Everything
here is advisory.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from enum import IntEnum
from typing import Final

from tilemesh.network.load import compute_slow_radio_factor
from tilemesh.network.mesh import Mesh
from tilemesh.network.requests import MIN_TIMEOUT_S, RequestTimers
from tilemesh.protocol.mission import RadioSpec

CONTACT_TIMEOUT_S: Final = 8.0
"""The least time for which a replica with signs of life may leave a group's requests unanswered."""

_CONTACT_REPLY_TIMEOUT_COUNT: Final = 4
_NEEDED_REPLY_TIMEOUT_COUNT: Final = 2
_MAX_NEEDED_TIMEOUT_S: Final = 12.0
"""For the one member on which clients wait. Its replacement takes about as long again."""
_NEIGHBOUR_CONTACT_TIMEOUT_S: Final = 32.0
"""A route outlives its replica, but a replica whose frames arrive is only slow."""
_MIN_DOWN_ABSENCE_S: Final = 3.0
_MISSED_BEACONS_S: Final = 4.8
_CONTENTION_DELAY_FACTOR: Final = 2.0
_MAX_SILENCE_TIMEOUT_S: Final = 3.0
_GONE_TIMEOUT_COUNT: Final = 4
_GONE_ABSENCE_S: Final = 10.5
_NEEDED_ABSENCE_S: Final = 4.0
"""A replica whose removal is needed is gone after this long, if it is down and nobody hears it."""
_MAX_OUTAGE_S: Final = 12.0
"""A longer one was a fault, and says nothing of the link."""
_OUTAGE_MARGIN: Final = 1.25
_OUTAGE_HALF_LIFE_S: Final = 45.0
_WITNESS_DELAY_FACTOR: Final = 1.5
"""A group can spare a witness for longer, and routes among flying relays come and go."""
_REROUTE_S: Final = 5.0
"""Added to the timeouts of a neighbour that may only have flown out of range."""
_ROUTE_HOLD_S: Final = 15.0
"""The route to a dead replica can return briefly, so one that was lost must last this long."""
_DIRECT_FRAME_AGE_S: Final = 1.0
_NEIGHBOUR_EXPIRY_S: Final = 20.0
"""By then the mesh has withdrawn the routes to a dead neighbour."""
_CONTACT_QUERY_INTERVAL_S: Final = 0.9
_MAX_CONTACT_AGE_S: Final = 2.5
_INDIRECT_CONTACT_TIMEOUT_S: Final = 4.0
_MAX_INDIRECT_OUTAGE_S: Final = 14.0
"""While others hear a neighbour, the mesh gets this long to restore its link or route around it."""
_DISK_FAILURE_EXPIRY_S: Final = 12.0
"""A replica that nobody asks cannot show that its disk works again."""
_DOWN_RETRY_S: Final = 2.0
"""Between the requests of all groups to a replica that is down. Its first reply frees them all."""
_UNREACHABLE_RETRY_S: Final = 15.0
"""Replaces that until the replica has a route again."""
_PEER_BYTES: Final = 398


class Suspicion(IntEnum):
    NONE = 0
    MISSING = 1
    """It should be asked for a reply, although none is needed."""
    DOWN = 2
    """It was asked, and stays silent. A group should go on without it."""
    GONE = 3
    """It should be replaced."""


@dataclass(slots=True)
class _Peer:
    alive_s: float = -math.inf
    asked_s: float = math.inf
    """The first request since the last sign of life, if it is later than `alive_s`."""
    is_neighbour: bool = False
    unrouted_s: float = -math.inf
    reported_s: float = -math.inf
    """When another replica last found it silent, unless it has sent a message since."""
    queried_s: float = -math.inf
    sent_at: float = -math.inf
    indirect_contact_s: float = -math.inf
    """When another replica last reported that it had heard this one during an outage."""
    outage_s: float = 0.0
    outage_end_s: float = -math.inf
    """With `outage_s`: the longest recent time for which it was asked and silent, and yet alive."""
    disk_failure_start_s: float = math.inf
    disk_failure_expiry_s: float = -math.inf
    """With `disk_failure_start_s`: the period in which it has sent only `DiskFailure`."""


def _recall_outage(peer: _Peer, now: float) -> float:
    return (
        peer.outage_s * 0.5 ** (max(0, now - peer.outage_end_s) / _OUTAGE_HALF_LIFE_S)
        if peer.outage_s
        else 0.0
    )


def _measure_outage(peer: _Peer, now: float, absence_s: float) -> float:
    """Return for how long `peer` has been asked without any sign of life."""
    waiting_s = now - peer.asked_s
    return waiting_s if 0 < waiting_s <= absence_s else 0.0


class FailureDetector:
    def __init__(self, mesh: Mesh, timers: RequestTimers, radio: RadioSpec) -> None:
        self._mesh, self._timers = mesh, timers
        self._slow_radio_factor = compute_slow_radio_factor(radio)
        self._peers: dict[int, _Peer] = defaultdict(_Peer)
        self._landed_peers = _Peer()
        """The outages of all landed neighbours, which contention at this radio causes."""

    @property
    def nbytes(self) -> int:
        return len(self._peers) * _PEER_BYTES + self._timers.nbytes

    def record_message(self, now: float, replica: int, is_disk_failure: bool = False) -> None:
        peer = self._peers[replica]
        if now > peer.disk_failure_expiry_s:
            peer.disk_failure_start_s = now
        peer.disk_failure_expiry_s = now + _DISK_FAILURE_EXPIRY_S if is_disk_failure else -math.inf
        self._record_liveness(replica, self._mesh.get_last_heard(replica))
        self._record_liveness(replica, now)
        peer.asked_s, peer.reported_s = math.inf, -math.inf
        peer.is_neighbour = now - self._mesh.get_last_heard(replica) < _DIRECT_FRAME_AGE_S

    def record_request(self, now: float, replica: int) -> None:
        self._timers.record_attempt(replica)
        if not self._measure_outage(now, replica):
            self._peers[replica].asked_s = now

    def admit_request(self, now: float, replica: int) -> bool:
        """Return whether to ask `replica`. A packet for a dead one searches every detour."""
        peer = self._peers[replica]
        is_down = (
            now - peer.asked_s > _NEEDED_ABSENCE_S
            and not self._has_indirect_contact(now, replica)
            and self.get_suspicion(now, replica) >= Suspicion.DOWN
        )
        if is_down:
            interval_s = _DOWN_RETRY_S if self._mesh.may_reach(replica) else _UNREACHABLE_RETRY_S
            if now - peer.sent_at < interval_s:
                return False
        peer.sent_at = now
        return True

    def record_report(self, now: float, replica: int) -> None:
        """A neighbour of `replica` has lost it, so a route to it may only be waiting to expire."""
        self._peers[replica].reported_s = self._peers[replica].unrouted_s = now

    def pop_contact_query(self, now: float, replica: int) -> float:
        """Return the maximum age for a `ContactQuery` about a silent neighbour; 0 if none is due.

        It leaves out the start of the outage, when a replica that has crashed may still have sent.
        """
        peer = self._peers[replica]
        outage_s = self._measure_outage(now, replica) if peer.is_neighbour else 0.0
        is_heard = self._has_indirect_contact(now, replica)
        end_s = _MAX_INDIRECT_OUTAGE_S if is_heard else _INDIRECT_CONTACT_TIMEOUT_S
        interval_s = _CONTACT_QUERY_INTERVAL_S
        if now - peer.queried_s < interval_s or not 2 * interval_s < outage_s < end_s:
            return 0.0
        peer.queried_s = now
        return min(outage_s - interval_s, _MAX_CONTACT_AGE_S)

    def record_indirect_contact(self, now: float, replica: int) -> None:
        self._peers[replica].indirect_contact_s = now

    def _has_indirect_contact(self, now: float, replica: int) -> bool:
        return now - self._peers[replica].indirect_contact_s < _INDIRECT_CONTACT_TIMEOUT_S

    def is_unresponsive(
        self, now: float, replica: int, waiting_s: float, *, is_needed: bool = False
    ) -> bool:
        """Return whether to give up on a request that has been unanswered since `waiting_s`."""
        if now - waiting_s <= CONTACT_TIMEOUT_S or self._has_indirect_contact(now, replica):
            return False
        attempt_s = self._timers.get_timeout_s(replica)
        is_heard = self._mesh.get_last_heard(replica) > waiting_s
        if is_needed and not is_heard and self._are_both_landed(replica):
            timeout_s = min(_NEEDED_REPLY_TIMEOUT_COUNT * attempt_s, _MAX_NEEDED_TIMEOUT_S)
            return now - waiting_s > timeout_s * self._mesh.get_retry_factor()
        timeout_s = _CONTACT_REPLY_TIMEOUT_COUNT * attempt_s
        if is_heard:
            timeout_s = max(
                timeout_s, self._timers.scale_timeout_by_load(_NEIGHBOUR_CONTACT_TIMEOUT_S)
            )
        return now - waiting_s > self._timers.scale_timeout_by_path(timeout_s, [replica])

    def measure_absence(self, now: float, replica: int) -> float:
        """Return the seconds since the last sign of life."""
        peer = self._peers[replica]
        self._record_liveness(replica, self._mesh.get_last_heard(replica))
        if peer.is_neighbour and now - peer.alive_s > _NEIGHBOUR_EXPIRY_S:
            peer.is_neighbour, peer.unrouted_s = False, now
        if peer.is_neighbour:
            return now - peer.alive_s
        if not self._mesh.has_route(replica):
            peer.unrouted_s = now
        elif peer.asked_s == math.inf or now - peer.unrouted_s > _ROUTE_HOLD_S:
            peer.alive_s = now
        return now - peer.alive_s

    def get_suspicion(
        self, now: float, replica: int, *, is_witness: bool = False, is_needed: bool = False
    ) -> Suspicion:
        """A group can spare a witness for longer, and any replica for less if `is_needed`."""
        peer, absence_s = self._peers[replica], self.measure_absence(now, replica)
        failure_s = now - peer.disk_failure_start_s
        if now <= peer.disk_failure_expiry_s and failure_s > _MIN_DOWN_ABSENCE_S:
            is_gone = failure_s > (_NEEDED_ABSENCE_S if is_needed else _GONE_ABSENCE_S)
            return Suspicion.GONE if is_gone else Suspicion.DOWN
        delay_factor = _WITNESS_DELAY_FACTOR if is_witness else 1
        outage_s = _measure_outage(peer, now, absence_s)
        if absence_s > _MIN_DOWN_ABSENCE_S and self._exceeds_attempts(now, replica, outage_s, 1):
            if self._has_indirect_contact(now, replica):
                return Suspicion.DOWN
            if is_needed:
                is_gone = self._exceeds_timeout(replica, absence_s, _NEEDED_ABSENCE_S)
            else:
                is_gone = absence_s > _GONE_ABSENCE_S and self._exceeds_attempts(
                    now, replica, outage_s, _GONE_TIMEOUT_COUNT, delay_factor
                )
            return Suspicion.GONE if is_gone else Suspicion.DOWN
        timeout_s = _MISSED_BEACONS_S * delay_factor * peer.is_neighbour * self._slow_radio_factor
        timeout_s *= 1 + _CONTENTION_DELAY_FACTOR * self._mesh.get_contention()
        timeout_s += self._timers.scale_timeout_by_saturation(_MISSED_BEACONS_S) - _MISSED_BEACONS_S
        is_missing = absence_s > timeout_s or peer.reported_s > self._mesh.get_last_heard(replica)
        return Suspicion.MISSING if is_missing else Suspicion.NONE

    def allows_fast_retry(self, now: float, replica: int) -> bool:
        """Return whether `replica` has been asked and silent, but may yet answer."""
        return MIN_TIMEOUT_S < self._measure_outage(now, replica) < _MAX_OUTAGE_S

    def list_silent_neighbours(self, now: float, replicas: Iterable[int]) -> tuple[int, ...]:
        """Return those of `replicas` that are down by this radio's own evidence."""
        neighbours = (replica for replica in replicas if self._peers[replica].is_neighbour)
        return tuple(n for n in neighbours if self.get_suspicion(now, n) >= Suspicion.DOWN)

    def _exceeds_attempts(
        self, now: float, replica: int, outage_s: float, attempt_count: float, factor: float = 1
    ) -> bool:
        timeout_s = factor * self._get_silence_timeout_s(now, replica, attempt_count)
        return self._exceeds_timeout(replica, outage_s, timeout_s)

    def _get_silence_timeout_s(self, now: float, replica: int, attempt_count: float) -> float:
        """Queues delay replies but not frames, so a long round trip excuses only so much."""
        peer, attempt_s = self._peers[replica], self._timers.get_timeout_s(replica)
        if peer.is_neighbour or self._mesh.estimate_cost(replica) == math.inf:
            attempt_s = min(attempt_s, _MAX_SILENCE_TIMEOUT_S)
        known_s = _OUTAGE_MARGIN * max(_recall_outage(p, now) for p in (peer, self._landed_peers))
        return (attempt_count - 1) * attempt_s + max(attempt_s, known_s)

    def _record_liveness(self, replica: int, alive_s: float) -> None:
        peer = self._peers[replica]
        outage_s = alive_s - peer.asked_s
        if (
            peer.alive_s <= peer.asked_s
            and _recall_outage(peer, alive_s) < outage_s < _MAX_OUTAGE_S
        ):
            peer.outage_s, peer.outage_end_s = outage_s, alive_s
            shared = self._landed_peers
            is_still = peer.is_neighbour and self._are_both_landed(replica)
            if is_still and outage_s > _recall_outage(shared, alive_s):
                shared.outage_s, shared.outage_end_s = outage_s, alive_s
        peer.alive_s = max(peer.alive_s, alive_s)

    def _exceeds_timeout(self, replica: int, duration_s: float, timeout_s: float) -> bool:
        timeout_s = self._timers.scale_timeout_by_saturation(timeout_s * self._slow_radio_factor)
        if timeout_s < duration_s < timeout_s + _REROUTE_S and self._peers[replica].is_neighbour:
            return self._are_both_landed(replica)
        return duration_s > timeout_s

    def _are_both_landed(self, replica: int) -> bool:
        """Otherwise a silence may only mean that the route is changing."""
        relay = self._mesh.get_relay(replica)
        return self._mesh.is_landed() and relay is not None and relay.is_landed

    def _measure_outage(self, now: float, replica: int) -> float:
        return _measure_outage(self._peers[replica], now, self.measure_absence(now, replica))
