"""The live terminal display of a mission, and its closing summary."""

import shlex
import sys
from pathlib import Path
from typing import Any, Final

from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from tilemesh import api
from tilemesh.cli.arguments import INTERRUPTED_EXIT_CODE
from tilemesh.cli.compilation import report_compilation
from tilemesh.evaluation.progress import Progress
from tilemesh.evaluation.reports.summary import summarize_report
from tilemesh.evaluation.scoring.scores import FLOOR_MEASURES, ScoreSample
from tilemesh.evaluation.scoring.scoring_process import ScoringError
from tilemesh.runtime.simulator.worker import WorkerError
from tilemesh.scenario.schema import Scenario

_LOG_INTERVAL_S: Final = 10.0
"""Mission seconds between lines when the output is not a terminal."""
_ENDED_TEXT: Final = "ended; scoring and auditing"
_FAILED_STYLE: Final = "yellow"


def run_with_display(scenario: Scenario, output_directory: Path, **options: Any) -> int:
    """Call `api.run_mission` with `options`, and return the process's exit code."""
    console = Console(highlight=False, markup=False, emoji=False)
    console.print(f"Preparing {scenario.name} (seed {scenario.seed}): flights and reference")
    # Nodes are forked from this process, so the display uses no thread and redirects no stream.
    live = Live(console=console, auto_refresh=False, redirect_stdout=False, redirect_stderr=False)
    with live, report_compilation():
        display = MissionDisplay(scenario, live)
        try:
            mission = api.run_mission(
                scenario, output_directory, on_progress=display.show_progress, **options
            )
        except KeyboardInterrupt:
            command = f"tilemesh report {shlex.quote(str(output_directory))}"
            hint = f" To score what was flown: {command}" if display.has_started else ""
            console.print(f"Interrupted.{hint}", soft_wrap=True)
            return INTERRUPTED_EXIT_CODE
        except (ScoringError, WorkerError) as error:
            print(f"error: {error}", file=sys.stderr)
            return 1
    return print_summary(mission)


def print_summary(mission: api.Mission) -> int:
    """Print a mission's results, and return the exit code that they call for."""
    console = Console(highlight=False, markup=False, emoji=False, soft_wrap=not sys.stdout.isatty())
    headline, *paragraphs = summarize_report(mission.report)
    console.print(f"\n{headline}", style="bold")
    for paragraph in paragraphs:
        console.print(paragraph)
    console.print(f"\nReport: {mission.directory / 'report.html'}", soft_wrap=True)
    console.print(f"Map:    tilemesh view {shlex.quote(str(mission.directory))}", soft_wrap=True)
    return 0 if mission.report.is_clean else 1


class MissionDisplay:
    def __init__(self, scenario: Scenario, live: Live) -> None:
        self._scenario = scenario
        self._live = live
        self.has_started = False
        self._next_line_s = 0.0

    def show_progress(self, progress: Progress) -> None:
        console = self._live.console
        if not self.has_started and not console.is_terminal:
            for name, url in _list_pages(progress):
                console.print(f"{name}: {url}", soft_wrap=True)
        self.has_started = True
        if console.is_terminal:
            self._live.update(render_progress(self._scenario, progress), refresh=True)
        elif progress.has_ended:
            console.print(f"{progress.t:5.0f} s | {_ENDED_TEXT}")
        elif progress.t >= self._next_line_s:
            self._next_line_s = (progress.t // _LOG_INTERVAL_S + 1) * _LOG_INTERVAL_S
            console.print(format_progress_line(progress), soft_wrap=True)


def format_progress_line(progress: Progress) -> str:
    floors = progress.sample.floors if progress.sample else ()
    coverage = " ".join(f"{floor.recall:.0%}" for floor in floors) or "none yet"
    if progress.sample and progress.t - progress.sample.t > _LOG_INTERVAL_S:
        coverage += f" (as of {progress.sample.t:.0f} s)"  # A simulation can outrun its scoring.
    return (
        f"{progress.t:5.0f} s | coverage per floor {coverage} | deltas {_format_deltas(progress)}"
        f" | radio {_format_radio(progress)} | {_format_state(progress)}"
    )


def _list_pages(progress: Progress) -> list[tuple[str, str]]:
    urls = {"tablet": progress.viewer_url, **progress.further_viewer_urls}
    return [(name.capitalize(), url) for name, url in urls.items() if url]


def render_progress(scenario: Scenario, progress: Progress) -> Group:
    phase = "flying" if progress.t < scenario.duration_s else "draining"
    rows = {
        "Time": f"{progress.t:.0f} s of {scenario.duration_s:.0f} s, "
        + (_ENDED_TEXT if progress.has_ended else phase),
        "Map": _format_state(progress),
        "Deltas": _format_deltas(progress),
        "Radio": _format_radio(progress),
    }
    for name, url in _list_pages(progress):
        rows[name] = url
    status = Table.grid(padding=(0, 2))
    status.add_column(style="bold")
    status.add_column(overflow="fold")
    for label, value in rows.items():
        status.add_row(label, Text(value))
    return Group(status, "", _render_floors(progress.sample)) if progress.sample else Group(status)


def _render_floors(sample: ScoreSample) -> Table:
    table = Table(box=None, pad_edge=False)
    for header in ("Floor", "", "Coverage", "Precision", "Detail coverage", "Detail precision"):
        table.add_column(header, justify="right")
    failed = {(failure.floor, failure.measure) for failure in sample.failures}
    for floor in reversed(sample.floors):
        cells = [
            Text(
                "-" if (value := getattr(floor, measure)) is None else f"{value:.1%}",
                style=_FAILED_STYLE if (floor.floors[0], measure) in failed else "green",
            )
            for measure in FLOOR_MEASURES
        ]
        bar = ProgressBar(total=1, completed=floor.recall, width=14, complete_style="cyan")
        table.add_row(floor.label, bar, *cells)
    return table


def _format_state(progress: Progress) -> str:
    if progress.usable_since_s is not None:
        return f"usable since {progress.usable_since_s:.0f} s"
    if progress.sample is None:
        return "not usable yet"
    first, *others = progress.sample.failures
    return f"not usable yet: {first}" + (f" (+{len(others)} more)" if others else "")


def _format_deltas(progress: Progress) -> str:
    return f"{progress.acknowledged_count:,} acknowledged, {progress.refused_count:,} refused"


def _format_radio(progress: Progress) -> str:
    use = progress.radio_use
    if not use:
        return "idle"
    busiest = max(use, key=lambda name: use[name])
    return (
        f"tablet {use.get('tablet', 0):.0%}, mean {sum(use.values()) / len(use):.0%}, "
        f"busiest {use[busiest]:.0%} ({busiest})"
    )
