"""Keeps a case's faults within those that docs/guarantees.md covers.

Any number of nodes may crash, pause or be cut off at once. Only these are held back:

- A second replica loses its disk before the swarm has healed the first loss.
- A replica is destroyed while another is recovering, or restarts before the destroyed one is
  replaced although a second voter has lost its disk.
- A replica is destroyed although the mesh or the shards cannot do without it.

A double loss is an exception to the first two. If every shard is healed and has five voters, two
replicas are destroyed at once, or one is destroyed and one restarted. Progress is then required.
Two restarts before a destroyed replica is replaced are not held back, but allow a recovery. So do
two later ones, if both replicas could have decided with the destroyed ones alone.
The tablet's destruction is never held back, and excuses no stall.

Every case must make progress in every shard. Faults beyond the model set `allows_recovery` or
`recoverable_shards`. The operator of `shard_recovery.py` then recovers those shards that provably
cannot heal.
"""

from functools import partial

from msgspec.structs import replace

from testbed.faults.cases import FAULTS_END_S, MULTI_HOP
from testbed.faults.destroyed_logs import DestroyedLogs
from testbed.replication.healing import is_healed, survives_two_losses
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.runtime.faults.injector import FaultInjector
from tilemesh.runtime.records import FaultRecord

DISK_LOSS_KINDS = ("wipe", "rollback", "destroy")
_MEMBER_COUNT = 3
_WATCH_INTERVAL_S = 0.04
_PACK_WATCH_INTERVAL_S = 1
_POWER_CUT_S = 1


def _exceeds_fault_model(configuration, lost_ids):
    return lost_ids.issuperset(configuration.in_sync or configuration.members) or any(
        2 * sum(voter.node_id in lost_ids for voter in voters) >= len(voters) > 0
        for voters in (configuration.voters, configuration.previous_voters)
    )


class RecordingInjector(FaultInjector):
    """Applies every fault, and tells the online checks of each lost disk."""

    def __init__(self, simulator, case):
        mission = simulator.mission
        super().__init__(mission, simulator, mission.node_ids, simulator.control.get_leader_loads)
        self.allows_recovery, self.has_double_loss = case.allows_recovery, False
        self.recoverable_shards = set()
        self.destroyed_logs = DestroyedLogs(simulator)
        self._simulator, self._case = simulator, case
        self._replica_ids = set(range(1, mission.plan.replica_count + 1))

    def _kill_nodes(self, index, nodes, end_s):
        if self._case.faults[index]["kind"] in DISK_LOSS_KINDS:
            for node_id in self._replica_ids.intersection(nodes):
                self.record_disk_loss(node_id)
        super()._kill_nodes(index, nodes, end_s)

    def record_disk_loss(self, node_id):
        self._simulator.checker.record_disk_loss(node_id, self._read_statuses())

    def _read_statuses(self):
        running_ids = (n for n in self._replica_ids - self.lost_ids if not self.is_down(n))
        return {n: self._simulator.hosts[n].node.get_status() for n in running_ids}


class FieldInjector(RecordingInjector):
    """Aims some faults by the leaders' status."""

    def __init__(self, simulator, case):
        super().__init__(simulator, case)
        self._power_cuts = list(case.power_cuts)
        self._voters = {}
        self._schedule(0, self._watch_configurations)

    def list_candidates(self, fault):
        """Beside a slow member, and in `lost_quorum`, the shard with the fewest copies is hit."""
        candidates = super().list_candidates(fault)
        if self._is_aimed_at_pack(fault):
            return self._find_pack()[1]
        is_quorum_loss = (self._case.mix, fault.kind) == ("lost_quorum", "destroy")
        if not ((self._case.append_outages or is_quorum_loss) and fault.target == "replicas"):
            return candidates
        slow_ids = {outage.receiver for outage in self._case.append_outages}
        copies = [
            (len(shard_status["in_sync"]), -load, set(shard_status["in_sync"]) - slow_ids)
            for status in self._read_statuses().values()
            for shard, load in status["leading"].items()
            if (shard_status := status["shards"].get(shard))
        ]
        return min(copies, key=lambda item: item[:2])[2] if copies else candidates

    def _is_aimed_at_pack(self, fault):
        return self._case.mix == "pack" and fault.target == "drones"

    def _begin_fault(self, index):
        """The destruction of a pack waits until it would take all members of a written shard."""
        event = self._events[index]
        is_early = self._is_aimed_at_pack(event.fault) and event.fault.at_s < FAULTS_END_S - 10
        if is_early and self._find_pack()[0] < _MEMBER_COUNT:
            fault = replace(event.fault, at_s=event.fault.at_s + _PACK_WATCH_INTERVAL_S)
            self._events[index] = event._replace(fault=fault)
            self._schedule(fault.at_s, partial(self._begin_fault, index))
        else:
            super()._begin_fault(index)

    def _find_pack(self):
        """Return the most members of a written shard on two upper floors, and the drones there."""
        plan, positions, now = self._mission.plan, self._mission.positions, self._simulator.now
        drone_ids = set(range(1, plan.drone_count + 1)) - self.lost_ids
        floors = {n: plan.get_floor(positions.get_position(n, now)[2]) for n in drone_ids}
        packs = [
            {node_id for node_id, floor in floors.items() if lowest <= floor <= lowest + 1}
            for lowest in range(2, len(plan.floor_levels_m) - 1)
        ]
        member_lists = [
            shard.log.configuration.in_sync
            for node_id in self._read_statuses()
            for shard in self._simulator.nodes[node_id]._service._shards.values()
            if shard.group.leader and shard.log.record.outcome_count
        ]
        counts = [max((len(pack & {*m}) for m in member_lists), default=0) for pack in packs]
        return max(counts), packs[counts.index(max(counts))]

    def destroy_collided_drones(self, until_s):
        """A replica that hits the building is a loss beyond those that the case has budgeted."""
        lost_ids = set(self.lost_ids)
        super().destroy_collided_drones(until_s)
        if self._replica_ids & (self.lost_ids - lost_ids):
            self.allows_recovery |= self._case.mix not in ("restarts", "partition", "new_member")

    def _kill_nodes(self, index, nodes, end_s):
        """Floors can hold all copies of a shard, or half of its voters. It may then stop."""
        if self._case.faults[index]["target"] == "drones":
            running_ids, lost_ids = self._read_statuses().keys(), self.lost_ids.union(nodes)
            self.recoverable_shards.update(
                shard
                for node_ids in (running_ids, running_ids - lost_ids)
                for shard, configuration in self._find_newest_configurations(node_ids).items()
                if _exceeds_fault_model(configuration, lost_ids)
            )
            for shard, configuration in self._find_newest_configurations(running_ids).items():
                if lost_ids.issuperset(configuration.in_sync):
                    for node_id in sorted(running_ids & set(configuration.in_sync)):
                        self.destroyed_logs.save_log(shard, node_id, self._replica_ids - lost_ids)
        super()._kill_nodes(index, nodes, end_s)

    def _find_newest_configurations(self, node_ids):
        """By shard. A former voter keeps an old one, whose lost voters excuse nothing."""
        pairs = (
            (shard_id, shard.log.configuration)
            for node_id in node_ids
            for shard_id, shard in self._simulator.nodes[node_id]._service._shards.items()
        )
        return dict(sorted(pairs, key=lambda pair: (pair[1].version, not pair[1].previous_voters)))

    def _watch_configurations(self):
        now = self._simulator.now
        if not self._power_cuts or now > FAULTS_END_S - 10:
            return
        self._schedule(now + _WATCH_INTERVAL_S, self._watch_configurations)
        statuses = self._read_statuses()
        for leader, status in statuses.items():
            for shard, shard_status in status["shards"].items():
                voters = set(shard_status["voters"])
                previous_voters = self._voters.setdefault(shard, voters)
                if shard not in status["leading"]:
                    continue
                self._voters[shard], new_count = voters, len(voters - previous_voters)
                for cut in self._power_cuts:
                    is_due = now >= cut.after_s and new_count >= cut.min_new_voter_count
                    if is_due and (
                        not cut.needs_new_member or self._has_uninformed_member(leader, shard)
                    ):
                        self._cut_power(cut, leader, statuses)
                        return

    def _has_uninformed_member(self, leader, shard):
        """Return whether the configuration has reached a follower, but not a new member."""
        services = {n: self._simulator.nodes[n]._service for n in self._replica_ids}
        configurations = {
            n: s._shards[shard].log.configuration for n, s in services.items() if shard in s._shards
        }
        newest = configurations.pop(leader)
        return newest in configurations.values() and any(
            member not in configurations or configurations[member].get_voter(member) is None
            for member in set(newest.in_sync) - {leader}
        )

    def _cut_power(self, cut, leader, statuses):
        now, mission = self._simulator.now, self._mission
        self._power_cuts.remove(cut)
        if cut.wipes_leader:
            self._simulator.checker.record_disk_loss(leader, statuses)
        for node_id in statuses:
            self.crash_node(node_id, now + _POWER_CUT_S)
            kind = "wipe" if cut.wipes_leader and node_id == leader else "crash"
            path = mission.get_database_path(node_id)
            for file_path in path.parent.glob(f"{path.name}*") if kind == "wipe" else ():
                file_path.unlink()
            self.records.append(
                FaultRecord(
                    index=len(self._case.faults),
                    kind=kind,
                    target="replicas",
                    at_s=now,
                    end_s=now + _POWER_CUT_S,
                    nodes=(mission.names[node_id],),
                )
            )


class BoundedInjector(RecordingInjector):
    def __init__(self, simulator, case):
        super().__init__(simulator, case)
        self._unhealed_kind, self._has_tablet_lost_disk = None, False
        self._restarted_ids = set()
        """Since the last destruction of a replica."""
        for stall in case.apply_stalls:  # During a stall, its lagging replica hides the healing.
            self._schedule(stall.start_s, self._get_unhealed_kind)

    def list_candidates(self, fault):
        candidates = super().list_candidates(fault)
        if fault.at_s == self._case.double_loss_s:
            if fault.kind == "destroy":
                self.has_double_loss = self._is_healed(survives_two_losses)
            return candidates if self.has_double_loss else set()
        if fault.kind == "crash" and not self.allows_restart():
            return candidates - self._replica_ids
        if fault.kind in DISK_LOSS_KINDS and not self._allows_disk_loss(fault.kind):
            return candidates - self._replica_ids
        stalls = self._case.apply_stalls
        return candidates - {s.lagging_id for s in stalls if s.start_s <= fault.at_s < s.end_s}

    def allows_restart(self):
        return not self._is_restart_beyond_model() or self._case.restarts_beside_destroyed

    def _is_restart_beyond_model(self):
        lost_count = len(self._replica_ids & self.lost_ids) + self._has_tablet_lost_disk
        return self._get_unhealed_kind() == "destroy" and lost_count > 1

    def record_restart(self, node_id):
        if node_id in self._replica_ids and self._is_restart_beyond_model():
            self.allows_recovery |= self._simulator.now != self._case.double_loss_s
        if node_id in self._replica_ids and self._get_unhealed_kind() == "destroy":
            self._restarted_ids.add(node_id)
            self.allows_recovery |= len(self._restarted_ids) > 1

    def crash_node(self, node_id, restart_s):
        self.record_restart(node_id)
        super().crash_node(node_id, restart_s)

    def _kill_nodes(self, index, nodes, end_s):
        kind = self._case.faults[index]["kind"]
        super()._kill_nodes(index, nodes, end_s)
        if kind in DISK_LOSS_KINDS and self._replica_ids.intersection(nodes):
            self._unhealed_kind, self._restarted_ids = kind, set()
        self._has_tablet_lost_disk |= kind in DISK_LOSS_KINDS and TABLET_ID in nodes

    def _allows_disk_loss(self, kind):
        if self._get_unhealed_kind() is not None:
            return False
        has_spare = len(self._replica_ids - self.lost_ids) > _MEMBER_COUNT
        is_dispensable = has_spare and self._case.layout != MULTI_HOP
        return kind != "destroy" or (is_dispensable and self._is_healed())

    def _get_unhealed_kind(self):
        if self._unhealed_kind is not None and self._is_healed():
            self._unhealed_kind = None
        return self._unhealed_kind

    def _is_healed(self, predicate=is_healed):
        surviving_ids = self._replica_ids - self.lost_ids
        if any(map(self.is_down, surviving_ids)):
            return False
        services = {n: self._simulator.nodes[n]._service for n in surviving_ids}
        nodes = self._simulator.nodes
        tablet_groups = {} if self.is_down(TABLET_ID) else nodes[TABLET_ID]._witness.groups
        return all(
            predicate(
                {n: s._shards[shard].group for n, s in services.items() if shard in s._shards}
                | ({TABLET_ID: tablet_groups[shard]} if shard in tablet_groups else {})
            )
            for shard in range(self._simulator.shard_count)
        )
