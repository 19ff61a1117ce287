"""`tilemesh sweep`: flies every combination of some scenario values."""

from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tilemesh.cli.arguments import INTERRUPTED_EXIT_CODE, ScenarioSource

if TYPE_CHECKING:
    from tilemesh.evaluation.sweeps.sweep import Sweep


class Mode(StrEnum):
    SIMULATE = "simulate"
    RUN = "run"


def sweep_parameters(
    source: ScenarioSource,
    settings: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=A,B,C", help="The values of one key to sweep."),
    ] = None,
    seed_count: Annotated[
        int, typer.Option("--seeds", min=1, help="Runs per combination, from the scenario's seed.")
    ] = 1,
    output_directory: Annotated[
        Path | None,
        typer.Option("--output", metavar="DIR", help="By default runs/sweep-SCENARIO."),
    ] = None,
    mode: Annotated[Mode, typer.Option(help="Virtual time or real processes.")] = Mode.SIMULATE,
    stop_when_usable: Annotated[
        bool, typer.Option("--stop-when-usable", help="End each run after 30 s of a usable map.")
    ] = False,
    job_count: Annotated[
        int | None,
        typer.Option("--jobs", min=1, help="Runs at once; by default up to 4, or 1 for real ones."),
    ] = None,
) -> None:
    """Fly every combination of values, and write a CSV file and plots. Repeat it to resume."""
    from tilemesh import api
    from tilemesh.cli.compilation import report_compilation
    from tilemesh.evaluation.parallel import count_usable_cores
    from tilemesh.evaluation.sweeps.plan import plan_sweep
    from tilemesh.evaluation.sweeps.results import write_results
    from tilemesh.evaluation.sweeps.sweep import Sweep, SweepOptions

    runs = plan_sweep(source, settings or (), seed_count)
    directory = output_directory or Path("runs", f"sweep-{Path(source).stem}")
    default_job_count = 1 if mode is Mode.RUN else min(4, max(1, count_usable_cores() // 2))
    sweep = Sweep(runs, directory, SweepOptions(mode.value, stop_when_usable), api.run_mission)
    with report_compilation():
        _run_with_progress_bar(sweep, len(runs), job_count or default_job_count)
    results = sweep.list_results()
    for path in write_results(directory, results):
        typer.echo(f"Wrote {path}")
    failed_count = sum(not (result.report and result.report.is_clean) for result in results)
    if failed_count:
        typer.echo(f"{failed_count} of {len(runs)} runs failed, are invalid or have violations.")
    raise typer.Exit(1 if failed_count else 0)


def _run_with_progress_bar(sweep: "Sweep", run_count: int, job_count: int) -> None:
    from rich import progress

    # Runs are forked from this process, so the bar uses no thread and redirects no stream.
    with progress.Progress(
        progress.BarColumn(),
        progress.TextColumn("{task.description}"),
        progress.TimeElapsedColumn(),
        progress.TimeRemainingColumn(),
        auto_refresh=False,
        redirect_stdout=False,
        redirect_stderr=False,
        speed_estimate_period=600,
    ) as bar:
        task = bar.add_task("", total=run_count, completed=sweep.count_finished())
        try:
            for completed, message in sweep.run_missions(job_count):
                if message:
                    bar.console.print(message, markup=False, highlight=False, soft_wrap=True)
                description = f"{sweep.count_finished()} of {run_count} runs"
                bar.update(task, completed=completed, description=description, refresh=True)
        except KeyboardInterrupt:
            bar.console.print("Interrupted. The same command resumes the sweep.")
            raise typer.Exit(INTERRUPTED_EXIT_CODE) from None
