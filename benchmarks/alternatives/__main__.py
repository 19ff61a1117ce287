"""Flies an alternative to Tilemesh, and prints and saves its figures.

python -m benchmarks.alternatives voxel-streaming pollard --output DIR --stop-when-usable
"""

import argparse
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Final

import msgspec

from benchmarks.alternatives.model_averaging import ModelAveraging
from benchmarks.alternatives.runner import AlternativeReport, run_system
from benchmarks.alternatives.voxel_streaming import VoxelStreaming
from tilemesh.runtime.records import CRASH_KINDS
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.scenario.schema import Scenario
from tilemesh.world.world import build_world

SYSTEMS: Final[dict[str, Any]] = {
    "voxel-streaming": VoxelStreaming,
    "model-averaging": ModelAveraging,
}
PRINTED_KEYS: Final = (
    "valid",
    "invalid_reasons",
    "violations",
    "end_s",
    "precision_min",
    "recall_min",
    "detail_precision_min",
    "detail_recall_min",
    "f_score_10cm",
    "color_psnr_db",
    "final_recall",
    "peak_memory_bytes",
    "tablet_bytes",
    "tablet_bytes_at_usable",
    "air_bytes_at_usable",
    "flight_bound_s",
    "explored_s",
    "time_to_usable_s",
)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.alternatives", description=__doc__)
    parser.add_argument("name", choices=SYSTEMS)
    parser.add_argument("scenario", help="a TOML file or a packaged name")
    parser.add_argument("--output", type=Path, required=True, metavar="DIR")
    parser.add_argument("--seed", type=int)
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="a scenario key"
    )
    parser.add_argument(
        "--tune", action="append", default=[], metavar="KEY=VALUE", help="a setting of the system"
    )
    parser.add_argument("--mode", choices=("run", "simulate"), default="run")
    parser.add_argument("--workers", type=int, default=1, help="the simulator's processes")
    parser.add_argument("--stop-when-usable", action="store_true")
    return parser


def parse_settings(settings_type: type[msgspec.Struct], pairs: Sequence[str]) -> msgspec.Struct:
    values = {key: value for key, _, value in (pair.partition("=") for pair in pairs)}
    try:
        return msgspec.convert(values, settings_type, strict=False)
    except msgspec.ValidationError as error:
        raise ScenarioError(f"--tune: {error}") from error


def check_faults(scenario: Scenario) -> None:
    for index, fault in enumerate(scenario.faults):
        if fault.kind in CRASH_KINDS and fault.target in ("tablet", "all"):
            raise ScenarioError(
                f"faults[{index}] restarts the tablet, which holds an alternative's only map"
            )


def run_alternative(arguments: argparse.Namespace) -> AlternativeReport:
    system_type = SYSTEMS[arguments.name]
    settings = parse_settings(system_type.settings_type, arguments.tune)
    overrides = [*system_type.scenario_overrides, *arguments.set]
    scenario = load_scenario(arguments.scenario, overrides, arguments.seed)
    check_faults(scenario)
    RunDirectory(arguments.output).check_unused()
    world = build_world(scenario)
    return run_system(
        world,
        arguments.name,
        system_type(world, settings),
        settings,
        arguments.output,
        arguments.mode,
        arguments.stop_when_usable,
        arguments.workers,
    )


def main(argv: Sequence[str] | None = None) -> int:
    """Return 0 for a valid run, 1 for an invalid one or a violation, and 2 for bad input."""
    try:
        report = run_alternative(create_parser().parse_args(argv))
    except ScenarioError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(f"failures {list(report.failures[:5])}")
    for key in PRINTED_KEYS:
        value = getattr(report, key)
        value = round(value, 3) if isinstance(value, float) else value
        print(key, msgspec.json.encode(value).decode())
    return 0 if report.valid and not report.violations else 1


if __name__ == "__main__":
    sys.exit(main())
