"""`tilemesh recover`: the operator's override for a shard that cannot heal itself."""

import sqlite3
from contextlib import closing, suppress
from typing import TYPE_CHECKING, Annotated

import typer

from tilemesh.cli.arguments import RunPath
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.scenario.errors import ScenarioError

if TYPE_CHECKING:
    from tilemesh.replication.sharding.override import ShardDiagnosis
    from tilemesh.runtime.run_directory import RunDirectory


def recover_shards(
    path: RunPath,
    shard: Annotated[
        int | None,
        typer.Option(help="Only this shard, even if its disks say that it can heal."),
    ] = None,
    lost_names: Annotated[
        list[str] | None,
        typer.Option("--lost", metavar="NAME", help="A replica that is gone for good. Repeatable."),
    ] = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
) -> None:
    """Make a shard that cannot recover by itself take writes again. Says first what may be lost."""
    from tilemesh.replication.sharding.override import write_override
    from tilemesh.runtime.run_directory import RunDirectory

    directory = RunDirectory(path)
    plan = directory.read_plan()
    if directory.read_plan_version() == 1:
        raise ScenarioError(
            f"{path}/plan.json has format version 1, so the disks name no voters; "
            "recover this mission with the release that began it"
        )
    diagnoses = _diagnose_shards(directory, plan, shard, lost_names or [])
    if shard is not None and not (diagnoses[0].lost_count or diagnoses[0].is_stalled):
        raise ScenarioError(
            f"no member or witness of shard {shard} is gone or empty; name one that is with --lost"
        )
    overrides = {}
    for diagnosis in diagnoses:
        if diagnosis.lost_count or diagnosis.is_stalled:
            typer.echo(_describe_members(plan, diagnosis))
        if diagnosis.survivor is None:
            typer.echo("  No member has a disk, so the shard cannot be recovered.")
        elif diagnosis.is_stalled or shard is not None:
            name = overrides[diagnosis] = plan.get_node_name(diagnosis.survivor)
            typer.echo(_describe_loss(directory, plan, diagnosis, name))
        elif diagnosis.lost_count:
            typer.echo(
                "  It can heal by itself, once the others run and reach each other. If one of them "
                f"is gone too, name it with --lost, or repeat with --shard {diagnosis.shard}."
            )
    if not overrides:
        typer.echo("Nothing was changed.")
    elif not is_confirmed:
        typer.confirm("Accept this loss?", abort=True)
    failed_shards = [diagnosis.shard for diagnosis in diagnoses if diagnosis.survivor is None]
    for diagnosis, name in overrides.items():
        try:
            with closing(sqlite3.connect(directory.get_database_path(name))) as database, database:
                write_override(database, diagnosis.shard)
        except sqlite3.Error as error:
            typer.echo(f"Shard {diagnosis.shard}: cannot write to the disk of {name}: {error}.")
            failed_shards.append(diagnosis.shard)
        else:
            typer.echo(f"Shard {diagnosis.shard}: {name} takes over now, or at its next start.")
    if failed_shards:
        typer.echo(f"Shards NOT recovered: {', '.join(map(str, sorted(failed_shards)))}.")
        raise typer.Exit(1)


def _diagnose_shards(
    directory: "RunDirectory", plan: MissionPlan, shard: int | None, lost_names: list[str]
) -> list["ShardDiagnosis"]:
    from tilemesh.evaluation.audit.replica_logs import list_replica_disks
    from tilemesh.replication.sharding.override import diagnose_shard
    from tilemesh.replication.sharding.placement import plan_shards

    shards = range(len(plan_shards(plan).members))
    if shard is not None and shard not in shards:
        raise ScenarioError(f"--shard is {shard}; expected 0 to {shards[-1]}")
    replicas = {plan.get_node_name(n): n for n in range(1, plan.replica_count + 1)}
    if unknown_names := sorted(set(lost_names) - replicas.keys()):
        raise ScenarioError(f"--lost {unknown_names[0]} names no replica of this mission")
    names = {
        replicas[name]: name
        for name in list_replica_disks(directory, plan)
        if name not in lost_names
    }
    with directory.open_databases(names | {TABLET_ID: "tablet"}) as databases:
        selected_shards = shards if shard is None else [shard]
        return [diagnose_shard(plan, selected, databases) for selected in selected_shards]


def _describe_members(plan: MissionPlan, diagnosis: "ShardDiagnosis") -> str:
    states = (
        dict.fromkeys(diagnosis.gone, "is gone")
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
    directory: "RunDirectory", plan: MissionPlan, diagnosis: "ShardDiagnosis", survivor_name: str
) -> str:
    from tilemesh.replication.sharding.placement import plan_shards
    from tilemesh.replication.storage.store import read_log

    tiles = set(plan_shards(plan).get_tiles(diagnosis.shard))
    missing = {
        record["delta"]: record["tile"]
        for client in directory.list_clients()
        for record in directory.read_history(client)
        if record["event"] == "ack" and record["tile"] in tiles
    }
    with closing(directory.open_database(survivor_name)) as database, suppress(sqlite3.Error):
        for delta in read_log(database, diagnosis.shard):
            missing.pop(str(delta.submit.delta_id), None)
    return (
        f"  It will continue from the {diagnosis.last_index} log entries of {survivor_name}.\n"
        "  May be lost: every delta that only the other members stored. The history here has "
        f"{len(missing)} such acknowledged deltas, on {len(set(missing.values()))} of the "
        f"shard's {len(tiles)} tiles.\n"
        "  Their version numbers will be used again. Members that are gone must never be started."
    )
