"""The tablet is a voter, so its destruction and a restart or disk loss can leave no quorum.

No such fault is held back. If the quorum is gone within the repair time, the case is checked for
the promises, and its progress on a second flight in which the tablet returns.
"""

import dataclasses
import math

from tilemesh.protocol.mission import TABLET_ID

REPAIR_TIMEOUT_S = 30
"""A shard that still needs the tablet's vote after this time has no excuse for a stall."""
_TABLET_OUTAGE_S = 100


def has_quorum_without_tablet(voters, survivors):
    """Apply the rules of docs/replication.md. `survivors` has each replica's incarnation by id."""
    pairs = [(voter, survivors[voter.node_id]) for voter in voters if voter.node_id in survivors]
    unchanged_count = sum(voter == survivor for voter, survivor in pairs)
    intact_count = sum(voter.copy_id == survivor.copy_id for voter, survivor in pairs)
    return unchanged_count > len(voters) / 2 or intact_count > (len(voters) + 1) / 2


def needs_tablet(logs):
    """`logs` has one shard's log on each surviving replica that holds it, by node id."""
    if not logs:
        return False
    survivors = {node_id: log.incarnation for node_id, log in logs.items()}
    newest = max((log.configuration for log in logs.values()), key=lambda c: c.version)
    return any(
        TABLET_ID in (voter.node_id for voter in voters)
        and not has_quorum_without_tablet(voters, survivors)
        for voters in (newest.voters, newest.previous_voters)
    )


class QuorumMonitor:
    """Counts the voters once: after the repair time, as soon as all surviving replicas run."""

    def __init__(self, simulator):
        self.shards_without_quorum = set()
        self._simulator = simulator
        self._check_s = None

    def poll(self):
        simulator, injector = self._simulator, self._simulator.injector
        if TABLET_ID not in injector.lost_ids:
            return
        if self._check_s is None:
            self._check_s = simulator.now + REPAIR_TIMEOUT_S
        if simulator.now < self._check_s:
            return
        services = self._get_services()
        if any(injector.is_down(n) or not service._is_open for n, service in services.items()):
            return
        self._check_s = math.inf
        self.shards_without_quorum = {
            shard
            for shard in range(simulator.shard_count)
            if needs_tablet(
                {n: s._shards[shard].log for n, s in services.items() if shard in s._shards}
            )
        }

    def list_leaderless_shards(self):
        """Return the active shards that have no leader although they kept their quorum."""
        groups = [
            (shard_id, shard.group)
            for service in self._get_services().values()
            for shard_id, shard in service._shards.items()
        ]
        active = {shard for shard, group in groups if not group.is_dormant}
        led = {shard for shard, group in groups if group.leader}
        return sorted(active - led - self.shards_without_quorum)

    def _get_services(self):
        simulator = self._simulator
        replica_ids = set(range(1, simulator.mission.plan.replica_count + 1))
        return {n: simulator.nodes[n]._service for n in replica_ids - simulator.injector.lost_ids}


def create_case_with_returning_tablet(case):
    outage = {"kind": "crash", "duration_s": _TABLET_OUTAGE_S}
    faults = [
        fault | outage if (fault["kind"], fault["target"]) == ("destroy", "tablet") else fault
        for fault in case.faults
    ]
    return dataclasses.replace(case, faults=faults)
