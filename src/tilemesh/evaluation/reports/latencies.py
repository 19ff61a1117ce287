"""The delays in a delta's life. A delta that has not completed a stage is never left out."""

import bisect
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.history import History, SubmitEvent
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.messages import Quality
from tilemesh.runtime.tablet_views import group_views_by_tile


class LatencyQuantiles(msgspec.Struct, frozen=True):
    p50: float | None
    p99: float | None


def list_ack_latencies(
    history: History, end_s: float, final_boots: dict[str, int]
) -> list[tuple[SubmitEvent, float]]:
    """Return each delta's time until its acknowledgement, or its age if it is still unanswered.

    `final_boots` has the boot of each node that runs at `end_s`. The unanswered deltas of other
    boots were lost with their writers, and refused deltas were answered; neither is listed.
    """
    unanswered = (
        (submit, max(end_s - submit.t, 0.0))
        for submit in history.list_unanswered()
        if final_boots.get(submit.node) == submit.boot
    )
    return [
        *((submit, ack.t - submit.t) for submit, ack in history.list_acknowledged()),
        *unanswered,
    ]


def summarize_latencies(latencies_s: Iterable[float]) -> LatencyQuantiles:
    if not (values := list(latencies_s)):
        return LatencyQuantiles(None, None)
    return LatencyQuantiles(*np.quantile(values, (0.5, 0.99)).round(3).tolist())


def list_stage_times(history: History, views: Sequence[StoredView]) -> NDArray[np.float64]:
    """Return (delta_count, 4) for the acknowledged geometry deltas.

    The times are: first seen, submitted, acknowledged, and on the tablet (inf if never).
    """
    tile_views = group_views_by_tile(view for view in views if view.quality >= Quality.GEOMETRY)
    rows = []
    for submit, ack in history.list_acknowledged():
        if submit.is_geometry:
            candidates = tile_views.get(ack.tile, [])
            index = bisect.bisect_left(candidates, ack.version, key=lambda view: view.version)
            shown_s = candidates[index].t if index < len(candidates) else np.inf
            seen_s = submit.t if submit.first_seen_s is None else submit.first_seen_s
            rows.append((seen_s, submit.t, ack.t, shown_s))
    return np.array(rows, dtype=np.float64).reshape(-1, 4)
