"""Goodput, fairness, latency and host cost of the bare mesh, in virtual time.

python -m benchmarks.mesh_throughput [CASE ...] [--channels 16] [--loss 0.5]
python -m benchmarks.mesh_throughput hotspot hidden --channels 1 --load 0.4 --load 1.2
"""

import itertools
import statistics
from typing import Annotated

import typer

from testbed.mesh.workloads import WORKLOADS


def print_results(
    cases: Annotated[list[str] | None, typer.Argument()] = None,
    channels: Annotated[int, typer.Option(help="Shared channels; 0 for own budgets")] = 0,
    load: Annotated[list[float] | None, typer.Option(help="Offered, in bit rates")] = None,
    loss: float = 0.3,
    burst_frames: float = 1,
    frame_bytes: int = 250,
    duration_s: float = 60,
    seeds: int = 3,
):
    """Print the mean of each measure over the seeds."""
    radio = {"loss": loss, "burst_frames": burst_frames, "frame_bytes": frame_bytes}
    radio |= {"shared_channel": channels > 0, "channels": max(1, channels)}
    for name, offered_load in itertools.product(cases or WORKLOADS, load or [None]):
        options = radio if offered_load is None else radio | {"load": offered_load}
        runs = [WORKLOADS[name](seed=seed, **options).measure(duration_s) for seed in range(seeds)]
        means = {key: round(statistics.mean(run[key] for run in runs), 2) for key in runs[0]}
        label = f"{name} {offered_load or ''}"
        print(f"{label:12}", " ".join(f"{key}={value:.6g}" for key, value in means.items()))


if __name__ == "__main__":
    typer.run(print_results)
