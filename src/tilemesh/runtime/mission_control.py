"""Follows a running mission through telemetry: faults, the end of the drain, and validity."""

import math
from collections.abc import Collection, Iterable
from typing import Any, Final, Literal

from tilemesh.replication.raft.messages import MEMBER_COUNT
from tilemesh.runtime.delivery import DeliveryTracker
from tilemesh.runtime.faults.events import list_fault_events
from tilemesh.runtime.faults.injector import Driver, FaultInjector
from tilemesh.runtime.faults.targets import LeaderLoads
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_loop import TELEMETRY_INTERVAL_S
from tilemesh.runtime.records import EndReason, FaultRecord, RunRecord, Telemetry

_MIN_DRAINED_S: Final = 2 * TELEMETRY_INTERVAL_S
"""How long the swarm must look drained, since its nodes report at different times."""


class MissionControl:
    def __init__(
        self,
        mission: Mission,
        driver: Driver,
        local_ids: Collection[int],
        planned_leader_loads: LeaderLoads | None = None,
    ) -> None:
        """`planned_leader_loads` replaces telemetry where other hosts run some of the nodes."""
        self.latest: dict[str, Telemetry] = {}
        self.invalid_reasons: list[str] = []
        self.injector = FaultInjector(mission, driver, local_ids, self.get_leader_loads)
        self._mission = mission
        self._node_ids = {name: node_id for node_id, name in enumerate(mission.names)}
        self._planned_leader_loads = planned_leader_loads
        self._fault_times_s = [fault.at_s for _, fault in list_fault_events(mission.scenario)]
        self._violations: dict[str, str] = {}
        self._drained_since_s: float | None = None
        self._idle_s = math.inf if planned_leader_loads else mission.world.launch.idle_s
        """A planned mission's tablets run on after the drones."""
        self._skipped_until_s: float | None = None
        self._delivery = DeliveryTracker(mission.directory, mission.plan)

    def add_telemetry(self, records: Iterable[Telemetry]) -> None:
        for record in records:
            self.latest[record.node] = record
            if record.violation is not None:
                self._violations[record.node] = record.violation.partition("\n")[0]
                self.injector.lost_ids.add(self._node_ids[record.node])

    def get_end_reason(self, now: float) -> EndReason | None:
        """Return why the mission ends at `now`, or None if it continues."""
        scenario = self._mission.scenario
        if now >= scenario.duration_s + scenario.drain_s:
            return "timeout"
        if self._idle_s <= now < scenario.duration_s:
            self._skipped_until_s = min(
                self._mission.world.launch.next_start_s, scenario.duration_s
            )
            return "timeout"
        if now < scenario.duration_s or not self._is_drained(now):
            self._drained_since_s = None
            return None
        if self._drained_since_s is None:
            self._drained_since_s = now
        return "drained" if now >= self._drained_since_s + _MIN_DRAINED_S else None

    def close(self) -> None:
        """Call this once the nodes have ended."""
        if self._skipped_until_s is not None:
            self.injector.skip_idle_time(self._skipped_until_s)
        self.injector.close()

    def create_record(
        self,
        mode: Literal["run", "simulate"],
        end_s: float,
        end_reason: EndReason,
        speed: float,
        process_count: int,
    ) -> RunRecord:
        reasons = list(self.invalid_reasons)
        if end_reason == "interrupted" and end_s >= self._mission.world.launch.idle_s:
            end_reason = "stopped"  # Only tablets were on, which are stopped for the next sortie.
        if end_reason == "interrupted":
            reasons.append(f"the run was interrupted at {end_s:.1f} s")
        begun, unreached = self.injector.records, self.injector.list_unreached_faults()
        hit_indices = {r.index for r in begun if r.nodes or r.kind == "collapse"}
        missed = {record.index: record for record in begun if record.index not in hit_indices}
        reasons += map(_describe_missed_fault, missed.values())
        if end_reason in ("drained", "timeout"):  # An early stop excuses the faults after it.
            reasons += [f"{_describe_missed_fault(record)}: {record.note}" for record in unreached]
        return RunRecord(
            mode=mode,
            speed=round(speed, 3),
            valid=not reasons,
            invalid_reasons=tuple(reasons),
            violations=tuple(self._violations.values()),
            process_count=process_count,
            end_s=round(self._skipped_until_s or end_s, 3),
            end_reason=end_reason,
            station_checksum_m=self._mission.world.compute_station_checksum(),
            building_digest=self._mission.world.building.compute_digest(),
            faults=(*begun, *unreached),
            collisions=tuple(self.injector.collisions),
            shutdowns=tuple(self.injector.shutdowns),
        )

    def get_leader_loads(self) -> LeaderLoads:
        if self._planned_leader_loads is not None:
            return self._planned_leader_loads
        return {
            self._node_ids[name]: max(record.status["leading"].values())
            for name, record in self.latest.items()
            if record.status.get("leading")
        }

    def _is_drained(self, now: float) -> bool:
        """Return whether no fault is to begin, all nodes are done and the tablets have all."""
        scenario = self._mission.scenario
        timeout_s = scenario.duration_s + scenario.drain_s
        if any(now < at_s <= timeout_s for at_s in self._fault_times_s):
            return False
        shards: dict[str, dict[int, Any]] = {}
        node_statuses = []
        for node_id, name in enumerate(self._mission.names):
            if node_id in self.injector.lost_ids:
                continue
            record = self.latest.get(name)
            if record is None or record.t < max(scenario.duration_s, now - _MIN_DRAINED_S):
                return False
            if self.injector.is_down(node_id) or not record.status.get("is_drained", True):
                return False
            node_statuses.append(record.status)
            if not self.injector.lost_ids >= set(record.status.get("awaited_holder_ids", ())):
                return False
            for shard, status in record.status.get("shards", {}).items():
                shards.setdefault(shard, {})[node_id] = status
        replica_ids = set(self._mission.plan.replica_ids) - self.injector.lost_ids
        if not all(_is_shard_converged(statuses, replica_ids) for statuses in shards.values()):
            return False
        if not _are_logs_restored(node_statuses):
            return False
        # Nodes that are out of contact all look idle. Only their histories show what is missing,
        # except for restored deltas, whose new versions no scout is told.
        versions = [pair for s in node_statuses for pair in s.get("recovered_versions", ())]
        return all(
            self._delivery.is_complete(now, self._mission.names[tablet_id], versions)
            for tablet_id in set(self._mission.plan.tablet_ids) - self.injector.lost_ids
        )


def _describe_missed_fault(record: FaultRecord) -> str:
    return f"faults[{record.index}] ({record.kind} at {record.at_s:g} s) hit no node"


def _are_logs_restored(node_statuses: list[Any]) -> bool:
    """Return whether every replica knows its shards' last epochs, and has offered its deltas.

    A version of a later epoch is higher than all of the earlier one, but need not include them.
    """
    epochs = {pair for status in node_statuses for pair in status.get("log_epochs", {}).items()}
    is_restoring = any(status.get("is_restoring") for status in node_statuses)
    return len(epochs) == len({shard for shard, _ in epochs}) and not is_restoring


def _is_shard_converged(statuses: dict[int, Any], surviving_ids: set[int]) -> bool:
    """Return whether all members of the newest configuration have applied the same log.

    A lost or dropped member is awaited only while a replica remains that could replace it.
    """
    newest = max(statuses.values(), key=lambda status: status["applied_index"])
    members = set(newest["members"])
    if surviving_ids <= members:
        members = surviving_ids
    return len(members) >= min(MEMBER_COUNT, len(surviving_ids)) and all(
        member in statuses
        and statuses[member]["applied_index"] == newest["applied_index"]
        and not statuses[member]["recovering"]
        for member in members
    )
