"""Flies Tilemesh and voxel streaming on the same missions, seeds and faults, and prints a table.

python -m benchmarks.alternatives.comparison DIR --missions field-demo --seeds 3401 3402 3403

A run whose report is already in DIR is not flown again.
"""

import argparse
import itertools
import json
import math
import shutil
import statistics
import subprocess
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Final, NamedTuple


class Mission(NamedTuple):
    scenario: str
    duration_s: int
    fault_s: int
    """When a collapse or an outage begins: about two thirds into the exploration."""
    scout_count: int
    settings: str = ""
    """The KEY=VALUE pairs that tune voxel streaming for this mission. Its defaults suit `field`."""


class Run(NamedTuple):
    mission: str
    faults: str
    system: str
    seed: int

    @property
    def name(self) -> str:
        return "_".join(map(str, self))


MISSIONS: Final = {
    "field-demo": Mission(
        "field-demo",
        240,
        25,
        19,
        "delay_m2_s=10 settle_s=2 max_wait_s=5 carving_votes=1 optional_octants=6",
    ),
    "field-tower": Mission(
        str(Path(__file__).with_name("field-tower.toml")),
        330,
        90,
        56,
        "delay_m2_s=30 settle_s=2 max_wait_s=8 congestion_gain=3 "
        "carving_votes=3 transit_weight=0.1",
    ),
    "field": Mission("field", 320, 100, 192),
}
SYSTEMS: Final = {
    "tilemesh": (str(Path(sys.executable).with_name("tilemesh")), "simulate", "--no-viewer"),
    "voxel-streaming": (sys.executable, "-m", __package__, "voxel-streaming", "--mode=simulate"),
}
FAULTS: Final[dict[str, Callable[[Mission], str | None]]] = {
    "none": lambda mission: "[]",
    "packaged": lambda mission: None,
    "collapse": lambda mission: f'[{{at_s={mission.fault_s}, kind="collapse"}}]',
    "outage": lambda mission: (
        f'[{{at_s={mission.fault_s}, kind="out_of_range", target="tablet", duration_s=40}},'
        f'{{at_s={mission.fault_s + 35}, kind="destroy", target="scouts", '
        f"count={mission.scout_count // 2}}}]"
    ),
}
"""The scenario's `faults`; None keeps its own."""
MEDIAN_COLUMNS: Final[dict[str, tuple[Callable[[dict[str, Any]], float | None], str]]] = {
    "Seen enough, s": (lambda report: report["explored_s"], ".0f"),
    "Sent, MB": (lambda report: get_sent_megabytes(report), ".1f"),
    "Precision": (lambda report: report["precision_min"], ".3f"),
    "Recall": (lambda report: report["recall_min"], ".3f"),
    "F at 0.10 m": (lambda report: report["f_score_10cm"], ".2f"),
    "Final recall": (lambda report: report["final_recall"], ".3f"),
    "Surface delay p90, s": (lambda report: report["surface_delay_s"]["p90"], ".0f"),
}


def get_sent_megabytes(report: dict[str, Any]) -> float | None:
    counts = report["air_bytes_at_usable"]
    return counts["total"] / 1e6 if counts else None


def fly_run(run: Run, output_directory: Path) -> None:
    path, mission = output_directory / run.name, MISSIONS[run.mission]
    if (path / "report.json").exists():
        return
    shutil.rmtree(path, ignore_errors=True)
    overrides = [f"duration_s={mission.duration_s}", "drain_s=0"]
    if faults := FAULTS[run.faults](mission):
        overrides.append(f"faults={faults}")
    command = [*SYSTEMS[run.system], mission.scenario, f"--seed={run.seed}", f"--output={path}"]
    command += ["--workers=1", "--stop-when-usable", *(f"--set={item}" for item in overrides)]
    if run.system == "voxel-streaming":
        command += [f"--tune={item}" for item in mission.settings.split()]
    with path.with_suffix(".log").open("w") as log:
        subprocess.run(command, stdout=log, stderr=subprocess.STDOUT, check=False)
    if not (path / "report.json").exists():
        raise RuntimeError(f"{run.name} wrote no report; see {log.name}")


def format_row(reports: Sequence[dict[str, Any]]) -> list[str]:
    """Return each run's time to usable, and the medians. A null figure counts as infinite."""
    times = [
        ("never" if report["time_to_usable_s"] is None else f"{report['time_to_usable_s']:.0f}")
        + " (invalid)" * bool(not report["valid"] or report["violations"])
        for report in reports
    ]
    cells = [", ".join(times)]
    for get_value, number_format in MEDIAN_COLUMNS.values():
        values = [math.inf if value is None else value for value in map(get_value, reports)]
        cells.append(format(statistics.median(values), number_format))
    return cells


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--missions", nargs="+", choices=MISSIONS, default=["field-demo"])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[3401, 3402, 3403])
    parser.add_argument("--jobs", type=int, default=1, help="simultaneous runs, of one core each")
    arguments = parser.parse_args(argv)
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    rows = list(itertools.product(arguments.missions, arguments.faults, arguments.systems))
    runs = [Run(*row, seed) for row in rows for seed in arguments.seeds]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        list(executor.map(fly_run, runs, itertools.repeat(directory)))
    header = ["Mission", "Faults", "System", "Usable, s", *MEDIAN_COLUMNS]
    print("|", " | ".join(header), "|")
    print("|" + "---|" * len(header))
    for row in rows:
        paths = (directory / Run(*row, seed).name / "report.json" for seed in arguments.seeds)
        reports = [json.loads(path.read_text()) for path in paths]
        print("|", " | ".join([*row, *format_row(reports)]), "|")


if __name__ == "__main__":
    main()
