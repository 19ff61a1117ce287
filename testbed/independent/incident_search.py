"""Fly random incidents through the command line, and check each against promises.md.

    python -m testbed.independent.incident_search FIRST_SEED SEED_COUNT [--mode run]
        [--overlap | --stranded | --launch] [--output DIR]

It exits with 1 if any check fails. Each seed's scenario and run stay in the output directory.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from testbed.independent import check
from testbed.independent.incident_scenarios import (
    create_overlapping_scenario,
    create_scenario,
    create_stranded_scenario,
    format_toml,
)
from testbed.independent.launch_scenarios import create_launch_scenario
from testbed.independent.observations import TILEMESH_EXECUTABLE

_MODE_OPTIONS = {"simulate": [], "run": ["--no-viewer", "--speed", "10"]}


def check_seed(seed, mode, output_directory, create_keys):
    """Return the checker's exit code."""
    run_directory = output_directory / f"{mode}-{seed}"
    scenario_path = run_directory.with_suffix(".toml")
    scenario_path.write_text(format_toml(create_keys(seed)))
    arguments = [mode, scenario_path, "--output", run_directory, *_MODE_OPTIONS[mode]]
    result = subprocess.run([TILEMESH_EXECUTABLE, *arguments], capture_output=True, text=True)
    print(f"Seed {seed}: {run_directory}", flush=True)
    if result.returncode not in (0, 1):  # 1 also means that the host did not hold the speed.
        print(result.stderr)
        return result.returncode
    return check.main([str(run_directory)])


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--mode", choices=_MODE_OPTIONS, default="simulate")
    parser.set_defaults(create_keys=create_scenario)
    for flag, create_keys, text in (
        ("--overlap", create_overlapping_scenario, "Launch while others still fly."),
        ("--stranded", create_stranded_scenario, "Destroy the replicas after each sortie."),
        ("--launch", create_launch_scenario, "One sortie, with faults in take-offs and repairs."),
    ):
        parser.add_argument(
            flag, action="store_const", dest="create_keys", const=create_keys, help=text
        )
    parser.add_argument("--output", type=Path)
    options = parser.parse_args()
    output_directory = options.output or Path(tempfile.mkdtemp(prefix="tilemesh-incidents-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    create_keys = options.create_keys
    failed_seeds = [s for s in seeds if check_seed(s, options.mode, output_directory, create_keys)]
    print(f"Failed seeds: {failed_seeds}")
    return int(bool(failed_seeds))


if __name__ == "__main__":
    sys.exit(main())
