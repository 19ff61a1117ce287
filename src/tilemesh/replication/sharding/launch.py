"""When a shard starts. Until then it sends only the votes of its first term.

An unwritten shard needs none of its members, only a quorum of its first voters. So it stays
dormant while the replicas crowd the entrance and fly in packs, and its voters watch each other
through the mesh's routes. Its first leader collects the votes right after its take-off, while the
voters are still near and the air is free. No choice here affects safety.
"""

from typing import Final

from tilemesh.protocol.stations import estimate_flight_s
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.messages import Configuration
from tilemesh.replication.raft.voter_selection import BASE_VOTER_COUNT

_MISSING_TIMEOUT_S: Final = 5.0
_LOST_TIMEOUT_S: Final = 12.0
_WITNESS_DELAY_S: Final = 30.0
_CLIENT_TIMEOUT_S: Final = 2.0
"""A voter that a client has asked leaves this much time to the first candidate."""
_FLIGHT_MARGIN: Final = 1.5
_EARLY_VOTE_DELAY_S: Final = 5.0
"""After the take-off. The first replicas have heard each other's beacons by then."""


class ElectionDelay:
    def __init__(
        self, context: ReplicaContext, shard: int, configuration: Configuration, now: float
    ) -> None:
        plan = context.plan
        self._context, self._members = context, configuration.members
        launch_s = len(plan.replica_ids) * plan.navigation.launch_interval_s
        flight_s = float(estimate_flight_s(plan, plan.entrance, context.placement.centers[shard]))
        self._end_s = now + launch_s + _FLIGHT_MARGIN * flight_s + _MISSING_TIMEOUT_S
        self._end_s += _WITNESS_DELAY_S * (context.node_id not in configuration.members)
        takeoff_s = plan.get_launch_time_s(configuration.members[0]) - plan.sortie.start_s
        self.early_vote_s = now + takeoff_s + _EARLY_VOTE_DELAY_S
        voter_ids = (*configuration.members, *reversed(configuration.list_voter_ids()))
        self._routed_s = dict.fromkeys(voter_ids, now + launch_s)
        """When each voter last had a route, in the order in which they stand."""

    def list_candidates(self, now: float) -> list[int]:
        """Return the voters that are not missing, starting with the one that is to lead."""
        timeout_s = self._context.timers.scale_timeout_by_saturation(_MISSING_TIMEOUT_S)
        return [
            voter
            for voter, routed_s in self._routed_s.items()
            if voter == self._context.node_id or now - routed_s < timeout_s
        ]

    def record_client(self, now: float) -> None:
        is_first = self.list_candidates(now)[0] == self._context.node_id
        self._end_s = min(self._end_s, now + (0 if is_first else _CLIENT_TIMEOUT_S))

    def is_over(self, now: float) -> bool:
        """Only the first candidate acts on its landing, and on the loss of voters.

        Routes form slowly in a crowd, so that loss must have lasted, and have left a quorum.
        """
        mesh, own_id = self._context.mesh, self._context.node_id
        # A member that has landed waits for no other that is beyond its scope.
        near_ids = self._members if own_id in self._members and mesh.is_landed() else ()
        for voter, routed_s in self._routed_s.items():
            is_routed = mesh.has_route(voter) if voter in near_ids else mesh.may_reach(voter)
            if voter == own_id or is_routed:
                self._routed_s[voter] = max(now, routed_s)
        if now >= self._end_s:
            return True
        candidates = self.list_candidates(now)
        timeout_s = self._context.timers.scale_timeout_by_saturation(_LOST_TIMEOUT_S)
        lost_count = sum(now - t > timeout_s for t in self._routed_s.values())
        is_at_risk = lost_count > (len(self._routed_s) == BASE_VOTER_COUNT)
        has_quorum = 2 * len(candidates) > len(self._routed_s)
        is_first = candidates[0] == self._context.node_id
        return is_first and has_quorum and (mesh.is_landed() or is_at_risk)
