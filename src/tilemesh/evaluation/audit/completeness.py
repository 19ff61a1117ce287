"""Refuses a directory that lacks records, since no verdict on it would be true."""

import math
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from typing import Final

from tilemesh.evaluation.history import History
from tilemesh.protocol.messages import DeltaId
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage.failures import (
    DATABASE_ERRORS,
    Failure,
    diagnose_failure,
    read_schema,
)
from tilemesh.runtime.disk_progress import describe_outdated_disk
from tilemesh.runtime.faults.shutdowns import read_shutdowns
from tilemesh.runtime.history_owners import count_history_records
from tilemesh.runtime.host_results import read_host_results
from tilemesh.runtime.line_files import read_damaged_tail
from tilemesh.runtime.records import CRASH_KINDS, SHUTDOWN_TARGET, FaultRecord, RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.launches import list_launches

_DISK_LOSS_KINDS: Final = {"destroy", "wipe", "rollback"}


class IncompleteRunError(ScenarioError):
    def __init__(self, directory: RunDirectory, reason: str) -> None:
        super().__init__(f"{directory.path} is incomplete: {reason}")
        self.reason = reason


def list_disk_losses(directory: RunDirectory) -> list[FaultRecord]:
    return [fault for fault in _list_faults(directory) if fault.kind in _DISK_LOSS_KINDS]


def check_disks(directory: RunDirectory, plan: MissionPlan) -> None:
    """Each disk that no fault removed must be readable and current. Damage is left to the verdict.

    So is what a disk lacks after a fault of the scenario has killed its node.
    """
    losses = list_disk_losses(directory)
    faults = (f for f in _list_faults(directory) if f.index >= 0 or f.target == SHUTDOWN_TARGET)
    crashes = [fault for fault in faults if fault.kind in CRASH_KINDS]
    for name in *plan.list_names(plan.tablet_ids), *_list_launched_replicas(plan):
        path = directory.get_database_path(name).relative_to(directory.path)
        if directory.is_remote(name):
            reason = f"it has no record of {name}; pass each host's directory to `collect`"
            raise IncompleteRunError(directory, reason)
        if not directory.get_database_path(name).exists():
            if not _is_last_event(directory, name, losses):
                raise IncompleteRunError(directory, f"{path} is missing")
        elif (failure := _find_read_failure(directory, name)) not in (None, Failure.DAMAGE):
            raise IncompleteRunError(directory, f"{path} cannot be read: {failure}")
        elif not _is_last_event(directory, name, crashes) and (
            description := describe_outdated_disk(directory, name)
        ):
            raise IncompleteRunError(directory, description)


def check_histories(directory: RunDirectory, plan: MissionPlan) -> None:
    if not (directory.path / "history").is_dir():
        raise IncompleteRunError(directory, "history/ is missing")
    has_ended, faults = bool(_read_records(directory)), _list_faults(directory)
    if not has_ended and any(f.kind in _DISK_LOSS_KINDS for f in directory.read_scenario().faults):
        raise IncompleteRunError(directory, "run.json, which names the lost disks, is missing")
    crashes = [fault for fault in faults if fault.kind in CRASH_KINDS]
    for name in _list_started_nodes(directory, plan):
        path = directory.get_history_path(name)
        data, reason = path.read_bytes() if path.exists() else b"", None
        if read_damaged_tail(path):
            reason = f"history/{path.name} is damaged"
        elif not data and not directory.get_telemetry_path(name).exists():
            if not any(f.index >= 0 and f.at_s == 0 and name in f.nodes for f in faults):
                reason = f"it has no record of {name}; pass each host's directory to `collect`"
        elif not data and _has_reported_answers(directory, name):
            reason = f"history/{path.name} is missing or empty"
        elif has_ended and data[-1:] not in b"\n" and not _is_last_event(directory, name, crashes):
            reason = f"history/{path.name} is truncated"
        if reason:
            raise IncompleteRunError(directory, reason)


def check_record_counts(directory: RunDirectory, plan: MissionPlan) -> None:
    """Each history must have all records that its telemetry counts, and no foreign one."""
    for name in plan.list_names(plan.node_ids):
        boot_counts, foreign_owner = count_history_records(directory, plan, name)
        path = f"history/{name}.jsonl"
        if foreign_owner:
            raise IncompleteRunError(directory, f"{path} has records of {foreign_owner}")
        for record in directory.read_final_telemetry(name):
            if (missing_count := record.history_count - boot_counts[record.boot]) > 0:
                reason = f"{path} lacks {missing_count} of the records that it had"
                raise IncompleteRunError(directory, reason)


def check_boots(
    directory: RunDirectory, plan: MissionPlan, history: History, delta_ids: Iterable[DeltaId]
) -> None:
    """A logged delta that is newer than its boot's records shows that an outage has cut them.

    `plan` is of the sortie that has logged `delta_ids`. Sorties reuse node ids, but no boot id.
    """
    names = {outage.node for record in _read_records(directory) for outage in record.outages}
    sequences = {r.boot: -1 for name in names for r in directory.read_final_telemetry(name)}
    for event in history.submits.values():
        sequence = int(event.delta.rpartition("-")[2])
        sequences[event.boot] = max(sequence, sequences.get(event.boot, -1))
    for item in sorted(delta_ids):
        name = plan.get_node_name(item.node_id)
        is_scout = plan.get_role(item.node_id) == "scout"
        if is_scout and name in names and item.sequence > sequences.get(item.boot_id, -1):
            part = "the end of " * (item.boot_id in sequences)
            reason = f"it lacks {part}boot {item.boot_id:08x} of {name}"
            raise IncompleteRunError(directory, f"{reason}; `collect` its replaced host too")


@contextmanager
def check_unchanged(directory: RunDirectory) -> Iterator[None]:
    """The files of a running mission are read at different times, and so disagree."""

    def measure_sizes() -> list[int]:
        return [path.stat().st_size for path in sorted(directory.path.glob("*/*.jsonl"))]

    sizes = measure_sizes()
    yield
    if measure_sizes() != sizes:
        raise IncompleteRunError(directory, "its nodes are still writing to it")


def _read_records(directory: RunDirectory) -> list[RunRecord]:
    if (directory.path / "run.json").exists():
        return [directory.read_run()]
    return [record for starts in read_host_results([directory]).values() for record in starts]


def _list_started_nodes(directory: RunDirectory, plan: MissionPlan) -> list[str]:
    """A run may end before a tablet's start."""
    end_s = max((record.end_s for record in _read_records(directory)), default=math.inf)
    scenario = directory.read_scenario()
    end_s = min(end_s, list_launches(scenario)[plan.list_logged_sorties()[-1].sortie.number].idle_s)
    tablets = zip(plan.tablet_ids, scenario.all_tablets, strict=True)
    tablet_ids = [node_id for node_id, tablet in tablets if tablet.start_s < end_s or not node_id]
    unlaunched_names = set(plan.list_names(plan.replica_ids)) - {*_list_launched_replicas(plan)}
    names = plan.list_names(sorted((*tablet_ids, *plan.drone_ids)))
    return [name for name in names if name not in unlaunched_names]


def _list_launched_replicas(plan: MissionPlan) -> list[str]:
    """A run may end while a joined sortie's replicas still wait on the ground."""
    return [n for item in plan.list_logged_sorties() for n in item.list_names(item.replica_ids)]


def _list_faults(directory: RunDirectory) -> list[FaultRecord]:
    faults = [fault for r in _read_records(directory) for fault in r.list_faults_and_collisions()]
    shutdowns = (item.create_fault() for item in read_shutdowns(directory))
    return list(dict.fromkeys((*faults, *shutdowns)))


def _is_last_event(directory: RunDirectory, name: str, faults: Sequence[FaultRecord]) -> bool:
    """Return whether one of `faults` hit the node, and the node has no record after its end."""
    return any(
        fault.end_s is None or all(r.t < fault.end_s for r in directory.read_final_telemetry(name))
        for fault in faults
        if name in fault.nodes
    )


def _has_reported_answers(directory: RunDirectory, name: str) -> bool:
    return any(
        record.status.get("view_bytes") or record.status.get("deltas", {}).get("acknowledged")
        for record in directory.read_final_telemetry(name)
    )


def _find_read_failure(directory: RunDirectory, name: str) -> Failure | None:
    try:
        database = directory.open_database(name)
    except sqlite3.OperationalError:
        return Failure.PERMISSION
    with closing(database):
        try:
            read_schema(database)
        except DATABASE_ERRORS as error:
            return diagnose_failure(error, database, read_schema)
    return None
