"""When a replica that a search for contact has taken off its planned floor flies back.

A shard's members can spread only over the floors that have replicas.
"""

from typing import Final

from tilemesh.exploration.contact import Links
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

_RETURN_DELAY_S: Final = 10.0
"""Contact must have lasted this long before the first attempt."""
_BACKOFF_FACTOR: Final = 6.0
"""The station may be out of range for good, and each attempt then ends in another search."""
_PROOF_DURATION_S: Final = 20.0
"""Contact for this long on the planned floor shows that the station is in range."""
_BACKOFF_RESET_S: Final = 60.0


class StationReturn:
    def __init__(self, node_id: int, plan: MissionPlan, station: Vector, now: float) -> None:
        self._node_id, self._plan = node_id, plan
        self.station = station
        self._ready_s, self._delay_s = now, _RETURN_DELAY_S
        self._is_station_proven = False

    def check_due(self, now: float, position: Vector, links: Links, *, is_flying: bool) -> bool:
        """Return whether to fly back from `position`, the replica's present station, now."""
        plan = self._plan
        is_displaced = plan.get_floor(position[2]) != plan.get_floor(self.station[2])
        has_contact = links.uplink is not None and links.has_majority
        if is_flying or not has_contact or (is_displaced and self._is_bridge(links)):
            self._ready_s = now
        elif not is_displaced:
            self._is_station_proven |= now - self._ready_s > _PROOF_DURATION_S
            if now - self._ready_s > _BACKOFF_RESET_S:
                self._delay_s = _RETURN_DELAY_S
        elif now - self._ready_s > self._delay_s:
            self._is_station_proven = False
            self._delay_s *= _BACKOFF_FACTOR
            return True
        return False

    def _is_bridge(self, links: Links) -> bool:
        """Return whether a farther relay may need this one where it is.

        It does not if the stations have connected the swarm and no replica is missing. Of replicas
        that lie together, only the one with the highest id stays.
        """
        if self._is_station_proven and links.has_all_replicas:
            return False
        return links.has_farther_relay and not any(
            self._node_id < node_id <= self._plan.replica_count
            for node_id in links.list_nearby_relay_ids(self._plan)
        )
