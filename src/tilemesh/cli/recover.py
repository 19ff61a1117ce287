"""`tilemesh recover`: the operator's override for a shard that cannot heal itself."""

import sqlite3
from collections import defaultdict
from contextlib import closing
from typing import TYPE_CHECKING, Annotated, Any

import typer

from tilemesh.cli.arguments import RunPath
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import get_epoch
from tilemesh.scenario.errors import ScenarioError

if TYPE_CHECKING:
    from tilemesh.replication.sharding.diagnosis import ShardDiagnosis
    from tilemesh.runtime.run_directory import RunDirectory


def recover_shards(
    path: RunPath,
    shard: Annotated[
        int | None,
        typer.Option(help="Only this shard, even if its disks say that it can heal."),
    ] = None,
    lost_names: Annotated[
        list[str] | None,
        typer.Option("--lost", metavar="NAME", help="A node to continue without. Repeatable."),
    ] = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
    waits: Annotated[
        bool, typer.Option("--wait/--no-wait", help="Wait until each survivor has taken over.")
    ] = True,
) -> None:
    """Make a shard that cannot recover by itself take writes again. Says first what may be lost."""
    from tilemesh.replication.raft.epochs import get_term_epoch
    from tilemesh.replication.sharding.diagnosis import has_free_epoch
    from tilemesh.replication.wire import ForceRecovery
    from tilemesh.runtime.local_recovery import is_node_running, request_recoveries
    from tilemesh.runtime.run_directory import RunDirectory

    directory = RunDirectory(path)
    plan = directory.read_current_plan()
    if directory.read_plan_version() == 1:
        raise ScenarioError(
            f"{path}/plan.json has format version 1, so the disks name no voters; "
            "recover this mission with the release that began it"
        )
    disk_names, unread_reasons = _classify_disks(directory, plan, lost_names or [])
    for node_id, reason in unread_reasons.items():
        if not directory.is_remote(name := plan.get_node_name(node_id)):
            typer.echo(f"warning: the disk of {name} {reason}", err=True)
    diagnoses = _diagnose_shards(directory, plan, shard, disk_names, set(unread_reasons))
    if shard is not None and not (diagnoses[0].lost_count or diagnoses[0].is_stalled):
        raise ScenarioError(
            f"no member or witness of shard {shard} is gone or empty; name one that is with --lost"
        )
    recoveries, failed_shards, acknowledgements = [], [], _read_acknowledgements(directory, plan)
    for diagnosis in diagnoses:
        if diagnosis.lost_count or diagnosis.is_stalled:
            typer.echo(_describe_members(plan, diagnosis, unread_reasons))
        records, report = acknowledgements[diagnosis.shard], diagnosis.survivor_report
        known_epoch = max(
            get_term_epoch(diagnosis.configuration_version[0]),
            get_epoch(max((record.get("version", 0) for record in records), default=0)),
        )
        is_selected = diagnosis.is_stalled or shard is not None
        unread_names = [plan.get_node_name(m) for m in diagnosis.members if m in diagnosis.unread]
        if is_selected and unread_names:
            typer.echo(
                f"  Refused, since {' and '.join(unread_names)} may hold more deltas. Recover from "
                "the tablet, which asks every replica, or name each with --lost to continue "
                "without it."
            )
            failed_shards.append(diagnosis.shard)
        elif diagnosis.survivor is None and not unread_names:
            typer.echo("  No disk here holds any of its log, so the shard cannot be recovered.")
            failed_shards.append(diagnosis.shard)
        elif is_selected and not has_free_epoch(plan, known_epoch):
            typer.echo(
                "  Earlier recoveries have used up its epochs. Export the map, and plan anew."
            )
            failed_shards.append(diagnosis.shard)
        elif is_selected and diagnosis.survivor is not None:
            name = disk_names[diagnosis.survivor]
            typer.echo(f"  It will continue from the {diagnosis.last_index} log entries of {name}.")
            typer.echo(_describe_loss(directory, plan, diagnosis.shard, disk_names, records))
            if report and is_node_running(directory, name):
                recoveries.append(ForceRecovery(report, known_epoch))
            else:
                typer.echo(
                    f"  Refused, since {name} is not running on that disk. Start it and repeat "
                    "this command, or name it with --lost to continue without it."
                )
                failed_shards.append(diagnosis.shard)
        elif diagnosis.lost_count:
            typer.echo(
                "  It can heal by itself, once the others run and reach each other. If one of them "
                f"is gone too, name it with --lost, or repeat with --shard {diagnosis.shard}."
            )
    if not recoveries:
        typer.echo("Nothing was changed.")
    elif not is_confirmed:
        typer.confirm("Accept this loss?", abort=True)
    for result in request_recoveries(directory, plan, recoveries, waits=waits):
        typer.echo(f"Shard {result.shard}: {result.description}")
        failed_shards += [result.shard] * result.has_failed
    if failed_shards:
        typer.echo(f"Shards NOT recovered: {', '.join(map(str, sorted(failed_shards)))}.")
        raise typer.Exit(1)
    if not disk_names.keys() & plan.replica_ids and unread_reasons.keys() & plan.replica_ids:
        raise ScenarioError(f"no replica's disk in {path} can be read, so no shard was checked")


def _classify_disks(
    directory: "RunDirectory", plan: MissionPlan, lost_names: list[str]
) -> tuple[dict[int, str], dict[int, str]]:
    """Return, by node id, the names of the readable disks, and why others cannot be read."""
    from tilemesh.evaluation.audit.replica_logs import list_replica_disks

    node_ids = {plan.get_node_name(n): n for n in (*plan.tablet_ids, *plan.replica_ids)}
    if unknown_names := sorted(set(lost_names) - node_ids.keys()):
        raise ScenarioError(f"--lost {unknown_names[0]} names no replica of this mission")
    list_replica_disks(directory, plan)  # It refuses a later format.
    disk_names, unread_reasons = {}, {}
    for name, node_id in node_ids.items():
        if name in lost_names:
            continue
        if directory.is_remote(name):
            unread_reasons[node_id] = "runs on another host"
        elif directory.get_database_path(name).exists():
            if failure := _find_read_failure(directory, plan, node_id):
                unread_reasons[node_id] = f"cannot be read ({failure})"
            else:
                disk_names[node_id] = name
    return disk_names, unread_reasons


def _find_read_failure(directory: "RunDirectory", plan: MissionPlan, node_id: int) -> str | None:
    """Return why a disk cannot be read. Proven damage is left to the diagnosis."""
    from tilemesh.replication.storage import failures, owner

    def check_pages(database: sqlite3.Connection) -> None:
        failures.check_structure(database, failures.read_schema(database))

    try:
        with closing(directory.open_database(plan.get_node_name(node_id))) as database:
            try:
                check_pages(database)
                owner.check_owner(database, owner.create_owner(plan, node_id))
            except failures.DATABASE_ERRORS as error:
                failure = failures.diagnose_failure(error, database, check_pages)
                return None if failure is failures.Failure.DAMAGE else failure
    except (sqlite3.Error, owner.ForeignDataError) as error:
        return str(error)
    return None


def _diagnose_shards(
    directory: "RunDirectory",
    plan: MissionPlan,
    shard: int | None,
    disk_names: dict[int, str],
    unread_ids: set[int],
) -> list["ShardDiagnosis"]:
    from tilemesh.replication.sharding.diagnosis import diagnose_shard
    from tilemesh.replication.sharding.placement import plan_shards
    from tilemesh.runtime.archive_files import list_archived_deltas

    shards = range(len(plan_shards(plan).members))
    if shard is not None and shard not in shards:
        raise ScenarioError(f"--shard is {shard}; expected 0 to {shards[-1]}")
    tablet_names, diagnoses = [name for n, name in disk_names.items() if n in plan.tablet_ids], []
    with directory.open_databases(disk_names) as databases:
        for each in shards if shard is None else [shard]:
            diagnosis = diagnose_shard(plan, each, databases, unread_ids)
            archived_ids = list_archived_deltas(directory, plan, tablet_names, each)
            if diagnosis.survivor is None and next(archived_ids, None) is not None:
                diagnosis = diagnose_shard(plan, each, databases, unread_ids, is_archived=True)
            diagnoses.append(diagnosis)
    return diagnoses


def _read_acknowledgements(
    directory: "RunDirectory", plan: MissionPlan
) -> dict[int, list[dict[str, Any]]]:
    """Return the history's records of the present sortie's acknowledgements, by shard."""
    from tilemesh.replication.sharding.placement import plan_shards

    tile_shards, records = plan_shards(plan).tile_shards, defaultdict(list)
    for client in directory.list_clients():
        for record in directory.read_history(client):
            is_present = get_epoch(record.get("version") or 0) >= plan.sortie.first_epoch
            if record["event"] == "ack" and is_present:
                records[tile_shards[record["tile"]]].append(record)
    return records


def _describe_members(
    plan: MissionPlan, diagnosis: "ShardDiagnosis", unread_reasons: dict[int, str]
) -> str:
    states = (
        unread_reasons
        | dict.fromkeys(diagnosis.gone, "is gone")
        | dict.fromkeys(diagnosis.empty, "is empty or damaged")
        | dict.fromkeys(diagnosis.restarted, "has restarted")
    )
    members = (f"{plan.get_node_name(m)} {states.get(m, 'is intact')}" for m in diagnosis.members)
    return (
        f"Shard {diagnosis.shard}: {', '.join(members)}. "
        f"{diagnosis.lost_count} of its {diagnosis.voter_count} voters are lost, "
        f"and {len(diagnosis.restarted)} have restarted."
        + " No quorum is left." * (not diagnosis.has_quorum)
        + " No log is provably complete." * (not diagnosis.has_complete_log)
    )


def _describe_loss(
    directory: "RunDirectory",
    plan: MissionPlan,
    shard: int,
    disk_names: dict[int, str],
    acknowledgements: list[dict[str, Any]],
) -> str:
    from tilemesh.replication.sharding.diagnosis import list_restorable_ids
    from tilemesh.replication.sharding.placement import plan_shards
    from tilemesh.runtime.archive_files import list_archived_deltas

    replica_names = {n: name for n, name in disk_names.items() if n in plan.replica_ids}
    with directory.open_databases(replica_names) as databases:
        held_ids = set(map(str, list_restorable_ids(databases.values(), shard)))
    tablet_names = [name for n, name in disk_names.items() if n in plan.tablet_ids]
    held_ids.update(map(str, list_archived_deltas(directory, plan, tablet_names, shard)))
    missing = {r["delta"]: r["tile"] for r in acknowledgements if r["delta"] not in held_ids}
    scouts = map(plan.get_node_name, plan.scout_ids)
    remote_count = sum(directory.is_remote(name) for name in scouts)
    return (
        "  May be lost: every delta that only the lost replicas stored. The history here has "
        f"{len(missing)} such acknowledged deltas, on {len(set(missing.values()))} of the "
        f"shard's {len(plan_shards(plan).get_tiles(shard))} tiles."
        + f" The deltas of {remote_count} scouts on other hosts are NOT counted."
        * (remote_count > 0)
        + "\n  A lost replica that returns restores its deltas, and the tablet what it shows."
    )
