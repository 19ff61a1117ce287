"""What a replica has measured about the other replicas: silence, round trips and load."""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.mission import MissionPlan

_MIN_REPLY_TIMEOUT_S: Final = 1.5
_MAX_REPLY_TIMEOUT_S: Final = 6.0
_SILENCE_TIMEOUT_S: Final = 3.0
_MAX_ROUND_TRIP_ALLOWANCE_S: Final = 1.5
_PEER_BYTES: Final = 450


@dataclass(slots=True)
class Peer:
    received_s: float
    """When its last message arrived; at first, the later of its landing and our start."""
    sent_s: float = -math.inf
    heartbeat_sent_s: float = -math.inf
    round_trip_s: float = 0.5
    round_trip_deviation_s: float = 0.25
    load: float = 0.0
    disk_failure_s: float = math.inf
    """Since when it has reported that it cannot write."""


class Peers:
    def __init__(self, plan: MissionPlan, mesh: Mesh, now: float) -> None:
        self._stations = plan.stations
        self._mesh = mesh
        self._start_s = now
        self._peers: dict[int, Peer] = {}

    def __getitem__(self, replica: int) -> Peer:
        peer = self._peers.get(replica)
        if peer is None:
            peer = Peer(max(self._start_s, self._stations[replica].landing_s))
            self._peers[replica] = peer
        return peer

    @property
    def nbytes(self) -> int:
        return len(self._peers) * _PEER_BYTES

    def get_silence_s(self, now: float, replica: int) -> float:
        """Any frame ends a silence, so a congested replica never looks like a crashed one."""
        return now - max(self[replica].received_s, self._mesh.get_last_heard(replica))

    def get_silence_timeout_s(self, replica: int) -> float:
        return _SILENCE_TIMEOUT_S + min(self[replica].round_trip_s, _MAX_ROUND_TRIP_ALLOWANCE_S)

    def get_outage_s(self, now: float, replica: int) -> float:
        """Return for how long `replica` has sent no message, or has been unable to write.

        Frames do not count here: a replica whose disk does not open still relays them.
        """
        peer = self[replica]
        return now - min(peer.received_s, peer.disk_failure_s)

    def get_reply_timeout_s(self, replica: int) -> float:
        peer = self[replica]
        timeout_s = peer.round_trip_s + 4 * peer.round_trip_deviation_s
        return min(max(timeout_s, _MIN_REPLY_TIMEOUT_S), _MAX_REPLY_TIMEOUT_S)

    def record_round_trip(self, replica: int, round_trip_s: float) -> None:
        peer = self[replica]
        error_s = round_trip_s - peer.round_trip_s
        peer.round_trip_s += error_s / 8
        peer.round_trip_deviation_s += (abs(error_s) - peer.round_trip_deviation_s) / 4
