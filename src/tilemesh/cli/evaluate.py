"""`tilemesh replay`, `audit` and `report`: the commands that examine a finished run."""

import sys
from itertools import groupby
from typing import Annotated, Final

import msgspec
import typer

from tilemesh.cli.arguments import RunPath

_MAX_PRINTED_PER_PROMISE: Final = 100


def replay_logs(
    directory: RunPath,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print one line per applied delta on each replica.")
    ] = False,
) -> None:
    """Rebuild every tile from each log and archive, and compare it with the stored tile."""
    from tilemesh.evaluation.audit.replay import replay_run

    result = replay_run(directory)
    if as_json:
        sys.stdout.write(msgspec.json.Encoder().encode_lines(result.applied).decode())
    for mismatch in result.mismatches:
        typer.echo(mismatch, err=as_json)
    outcome = f"{len(result.mismatches):,} mismatches" if result.mismatches else "all bit-exact"
    typer.echo(
        f"Replayed {len(result.applied):,} deltas into {result.tile_copy_count:,} tile copies "
        f"on {_describe_sources(result.replica_count, result.archive_count)}: {outcome}.",
        err=as_json,
    )
    raise typer.Exit(1 if result.mismatches else 0)


def audit_promises(directory: RunPath) -> None:
    """Check the clients' history and the replicas' logs against the five promises."""
    from tilemesh.evaluation.audit.run_audit import audit_run

    result = audit_run(directory)
    for promise, group in groupby(result.violations, key=lambda text: text.partition(":")[0]):
        violations = list(group)
        typer.echo("\n".join(violations[:_MAX_PRINTED_PER_PROMISE]))
        if (omitted_count := len(violations) - _MAX_PRINTED_PER_PROMISE) > 0:
            typer.echo(f"{promise}: {omitted_count:,} more")
    failure = f"the audit FAILED. Violations: {len(result.violations):,}."
    typer.echo(
        f"Checked {result.acknowledged_count:,} acknowledgements, {result.refused_count:,} "
        f"refusals and {result.read_count:,} reads against "
        f"{_describe_sources(result.replica_count, result.archive_count)}: "
        + (failure if result.violations else "all five promises hold.")
    )
    raise typer.Exit(1 if result.violations else 0)


def _describe_sources(replica_count: int, archive_count: int) -> str:
    archives = f" and {archive_count} archive{'s' * (archive_count > 1)}"
    return f"{replica_count} replicas{archives * bool(archive_count)}"


def write_reports(directory: RunPath) -> None:
    """Score and audit a run from its files, and write report.json and report.html."""
    from tilemesh.api import evaluate_mission
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.cli.display import print_summary

    with report_compilation():
        mission = evaluate_mission(directory)
    raise typer.Exit(print_summary(mission))
