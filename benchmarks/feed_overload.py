"""The tablet's intake, and the views' delay in the mesh, when the map grows faster than the feed.

python -m benchmarks.feed_overload 7 14 28 56 [--side-count 4] [--loss 0.5] [--channels 1]

Each load is in kB of views a second, and is reached within 20 s on an idle mesh of twelve floors.
"""

from functools import partial
from typing import Annotated

import numpy as np
import typer

from testbed.nodes.feed_load import FeedLoad
from tilemesh.evaluation.parallel import map_in_workers

INTERVAL_S = 10
RAMP_S = 20


def describe_load(load_kb_s, side_count, duration_s, options):
    feed, intervals = FeedLoad(12, side_count, shared_channel=True, shadowing_m=5, **options), []
    for end_s in range(INTERVAL_S, duration_s + 1, INTERVAL_S):
        intervals.append(feed.offer_load(1000 * load_kb_s * min(1, end_s / RAMP_S), INTERVAL_S))
    rows, loaded_rows = np.concatenate(intervals), np.concatenate(intervals[RAMP_S // INTERVAL_S :])
    intake_kb_s = loaded_rows[:, 1].sum() / (duration_s - RAMP_S) / 1000
    p50_s, p90_s = np.quantile(rows[:, 2], (0.5, 0.9))
    return (
        f"{load_kb_s} kB/s offered: intake {intake_kb_s:.1f} kB/s, "
        f"delay p50 {p50_s:.1f} s, p90 {p90_s:.1f} s, last price {feed.price:.0f}"
    )


def print_results(
    loads_kb_s: list[float],
    side_count: Annotated[int, typer.Option(help="Replicas along each side of a floor")] = 4,
    channels: int = 16,
    loss: float = 0.3,
    duration_s: int = 120,
    seed: int = 1,
):
    """The delays include the ramp, and the intake omits it."""
    options = {"channels": channels, "loss": loss, "seed": seed}
    describe = partial(describe_load, side_count=side_count, duration_s=duration_s, options=options)
    for line in map_in_workers(describe, loads_kb_s, chunk_size=1):
        print(line, flush=True)


if __name__ == "__main__":
    typer.run(print_results)
