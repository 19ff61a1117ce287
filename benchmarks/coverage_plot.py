"""Plots the worst floor's recall over mission time for finished runs.

python benchmarks/coverage_plot.py coverage.png Tilemesh=runs/pollard Voxels=runs/voxels
"""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

_USABLE_RECALL = 0.9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_path", type=Path)
    parser.add_argument("runs", nargs="+", metavar="LABEL=RUN_DIRECTORY")
    arguments = parser.parse_args()
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    for label, directory in (run.split("=", 1) for run in arguments.runs):
        lines = Path(directory, "scores.jsonl").read_text().splitlines()
        samples = [json.loads(line) for line in lines]
        recalls = [min(floor["recall"] for floor in sample["floors"]) for sample in samples]
        axes.plot([sample["t"] for sample in samples], recalls, label=label)
    flight_bound_s = json.loads(Path(directory, "report.json").read_text())["flight_bound_s"]
    axes.axvline(flight_bound_s, color="black", linestyle="--", label="Flight bound")
    axes.axhline(_USABLE_RECALL, color="grey", linestyle=":", label="Usable")
    axes.set(xlabel="Mission time (s)", ylabel="Recall on the worst floor", ylim=(0, 1.02))
    axes.legend(loc="upper left")
    figure.savefig(arguments.output_path, dpi=110)


if __name__ == "__main__":
    main()
