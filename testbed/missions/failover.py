"""Measures how the shards of one or two replicas recover from their crash or destruction."""

import math
from collections import defaultdict
from typing import NamedTuple

from testbed.missions.flights import MessageTap, list_violations, simulate_fault
from tilemesh.protocol.messages import Outcome, OutcomeQuery, ReadRequest, Status, Submit
from tilemesh.replication.sharding.placement import plan_shards

MAX_OUTAGE_S = 10
MAX_REPAIR_S = 30
PENDING_WINDOW_S = 5
"""A write request this long before the fault is still pending unless it was acknowledged."""


class FailoverResult(NamedTuple):
    replica_ids: tuple[int, ...]
    kind: str
    acks_per_s: float
    """On the replica's shards, in the 20 s before the fault."""
    outages_s: dict[int, float]
    """For each of its shards that had a writer, the wait for the first acknowledgement by a
    survivor: from the fault, or from the first write request if none was pending then."""
    repairs_s: dict[int, float]
    """After a destroy, the time until three recovered members stored each shard's log."""
    applies_s: dict[int, float]
    """The time until all three had also applied it."""
    is_drained: bool
    violations: list[str]

    def list_failures(self):
        failures = list(self.violations)
        outage_s = MAX_OUTAGE_S if len(self.replica_ids) == 1 else MAX_REPAIR_S
        limits_s = {"outages_s": outage_s, "repairs_s": MAX_REPAIR_S, "applies_s": MAX_REPAIR_S}
        for name, limit_s in limits_s.items():
            if exceeded := {s: t for s, t in getattr(self, name).items() if t > limit_s}:
                failures.append(f"{name} exceeds {limit_s}: {exceeded}")
        if not self.outages_s:
            failures.append("no shard of the replica had a writer")
        if not self.is_drained:
            failures.append("the run did not drain")
        return failures


class WriteTap(MessageTap):
    """Keeps the times of write requests and acknowledgements by shard."""

    def __init__(self, tile_shards):
        self.requests, self.acks = defaultdict(list), defaultdict(list)
        self._tile_shards, self._delta_tiles = tile_shards, {}

    def record_sent(self, now, scout_id, message):
        if isinstance(message, Submit | OutcomeQuery):
            self._delta_tiles[message.delta_id] = message.tile
        elif not (isinstance(message, ReadRequest) and message.write_priority > 0):
            return
        self.requests[self._tile_shards[message.tile]].append((now, (scout_id, message.tile)))

    def accept_delivery(self, now, scout_id, source_id, message):
        if isinstance(message, Outcome) and message.status == Status.APPLIED:
            tile = self._delta_tiles[message.delta_id]
            self.acks[self._tile_shards[tile]].append((now, (scout_id, tile), source_id))
        return True

    def measure_outage(self, shard, replica_ids, fault_s):
        """Return the shard's outage in seconds, or None if no scout asked to write."""
        answered_s, resumed_s = {}, math.inf
        for t, writer, source_id in self.acks[shard]:
            if t > fault_s and (source_id not in replica_ids or t > fault_s + MAX_OUTAGE_S):
                resumed_s = t
                break
            answered_s[writer] = t
        request_times = [
            t
            for t, writer in self.requests[shard]
            if t > max(fault_s - PENDING_WINDOW_S, answered_s.get(writer, 0))
        ]
        return round(resumed_s - max(fault_s, min(request_times)), 1) if request_times else None


class RepairMonitor:
    """Follows the replica's shards through the telemetry of the other replicas."""

    def __init__(self, plan, replica_ids, fault_s, index_key):
        """`index_key` names the index in a shard's status that all members must reach."""
        self._index_key = index_key
        self.repairs_s = {}
        self._plan, self._replica_ids, self._fault_s = plan, replica_ids, fault_s
        self._previous_indices = {}

    def observe_telemetry(self, t, latest):
        if t < self._fault_s:
            return False
        statuses = defaultdict(dict)
        for node_id in range(1, self._plan.replica_count + 1):
            record = latest[self._plan.get_node_name(node_id)]
            # A node that raised an exception reports no shards; the checker lists it.
            for shard, status in record.status.get("shards", {}).items():
                if node_id not in self._replica_ids:
                    statuses[int(shard)][node_id] = status
                elif t == self._fault_s and node_id in status["members"]:
                    self.repairs_s[int(shard)] = math.inf
        for shard, repair_s in self.repairs_s.items():
            if repair_s == math.inf and self._has_three_copies(shard, statuses[shard]):
                self.repairs_s[shard] = t - self._fault_s
        return False

    def _has_three_copies(self, shard, statuses):
        """Every member must have the index that any had one second earlier."""
        key = self._index_key
        newest = max(statuses.values(), key=lambda status: status[key])
        required_index = self._previous_indices.get(shard, newest[key])
        self._previous_indices[shard] = newest[key]
        members = [statuses[member] for member in newest["in_sync"] if member in statuses]
        return len(members) == 3 and all(
            not status["recovering"] and status[key] >= required_index for status in members
        )


def measure_failover(world, output_directory, *replica_ids):
    """Aim the one fault of `world`, whose `at_s` must be a whole second, at `replica_ids`.

    A replica that is then no member of any shard is replaced by the next one that is.
    """
    replica_ids = list(replica_ids)
    (fault,) = world.scenario.faults
    plan = world.create_mission_plan(bytes(32))
    tap = WriteTap(plan_shards(plan).tile_shards)
    monitor = RepairMonitor(plan, replica_ids, fault.at_s, "commit_index")
    apply_monitor = RepairMonitor(plan, replica_ids, fault.at_s, "applied_index")

    def observe_telemetry(t, latest):
        if t == fault.at_s - 1:
            all_ids = range(1, plan.replica_count + 1)
            member_ids = [n for n in all_ids if latest[plan.get_node_name(n)].status["shards"]]
            for index, first_id in enumerate(replica_ids):
                replica_ids[index] = next((n for n in member_ids if n >= first_id), member_ids[0])
                member_ids.remove(replica_ids[index])
        return monitor.observe_telemetry(t, latest) or apply_monitor.observe_telemetry(t, latest)

    observations = simulate_fault(world, output_directory, replica_ids, tap, observe_telemetry)
    shards = sorted(monitor.repairs_s)
    outages_s = {shard: tap.measure_outage(shard, replica_ids, fault.at_s) for shard in shards}
    ack_times = [t for shard in shards for t, _, _ in tap.acks[shard]]
    return FailoverResult(
        replica_ids=tuple(replica_ids),
        kind=fault.kind,
        acks_per_s=sum(fault.at_s - 20 <= t < fault.at_s for t in ack_times) / 20,
        outages_s={shard: t for shard, t in outages_s.items() if t is not None},
        repairs_s=monitor.repairs_s if fault.kind == "destroy" else {},
        applies_s=apply_monitor.repairs_s if fault.kind == "destroy" else {},
        is_drained=observations.is_drained,
        violations=list_violations(observations),
    )
