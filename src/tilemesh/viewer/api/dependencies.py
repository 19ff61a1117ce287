"""What every request handler receives: the map, and one snapshot of it."""

import dataclasses
import math
from typing import Annotated

from fastapi import Depends, HTTPException, Query, Request
from pydantic import BaseModel, ConfigDict, Field

from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.tablet_map import TabletMap

Coordinate = Annotated[float, Field(ge=-1e9, le=1e9)]


class ApiModel(BaseModel):
    model_config = ConfigDict(use_attribute_docstrings=True, extra="forbid", allow_inf_nan=False)


def _get_map(request: Request) -> TabletMap:
    tablet_map: TabletMap = request.app.state.tablet_map
    return tablet_map


def _get_clock(request: Request) -> LiveClock | None:
    clock: LiveClock | None = request.app.state.clock
    return clock


MapDependency = Annotated[TabletMap, Depends(_get_map)]
ClockDependency = Annotated[LiveClock | None, Depends(_get_clock)]
"""None for a finished run."""


def _read_snapshot(
    tablet_map: MapDependency,
    clock: ClockDependency,
    at_s: Annotated[
        float | None,
        Query(ge=0, description="Mission time in seconds. Default: the newest data."),
    ] = None,
) -> Snapshot:
    limit_s = math.inf if at_s is None else at_s
    snapshot = tablet_map.archive.read_snapshot(limit_s)
    if clock is None:
        return snapshot
    t = min(limit_s, max(snapshot.t, clock.get_time()))
    failure = clock.storage_failure if at_s is None else None
    return dataclasses.replace(snapshot, t=t, storage_failure=failure)


UnverifiedSnapshotDependency = Annotated[Snapshot, Depends(_read_snapshot)]
"""For answers that hold no tile."""


def _verify_snapshot(
    request: Request,
    snapshot: UnverifiedSnapshotDependency,
    clock: ClockDependency,
    accepts_rollback: Annotated[
        bool,
        Query(description="After a restart, answer at once, although versions may have fallen."),
    ] = False,
) -> Snapshot:
    """A restarted tablet cannot tell an old disk from its last one without asking the swarm."""
    is_newest = clock is not None and not clock.has_ended and "at_s" not in request.query_params
    is_resyncing = snapshot.status is not None and snapshot.t < snapshot.status.resync_deadline_s
    if is_newest and is_resyncing and not accepts_rollback:
        raise HTTPException(
            503,
            "the tablet has restarted and is fetching the tile versions that its disk may lack; "
            "retry, or send accepts_rollback=true",
            {"Retry-After": "1"},
        )
    return snapshot


SnapshotDependency = Annotated[Snapshot, Depends(_verify_snapshot)]
