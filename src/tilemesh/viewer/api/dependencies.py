"""What every request handler receives: the map, and one snapshot of it."""

import dataclasses
import math
from collections.abc import Iterable
from typing import Annotated, Final, NoReturn

from fastapi import Depends, HTTPException, Query, Request
from pydantic import BaseModel, ConfigDict, Field

from tilemesh.viewer.archive import MAX_MARKERS_AGE_S, Snapshot
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.routing import BodySize
from tilemesh.viewer.tablet_map import TabletMap

Coordinate = Annotated[float, Field(ge=-1e9, le=1e9)]


class ApiModel(BaseModel):
    model_config = ConfigDict(use_attribute_docstrings=True, extra="forbid", allow_inf_nan=False)


# FastAPI calls a function that is not `async` in another thread, which takes longer than these.
async def _get_map(request: Request) -> TabletMap:
    tablet_map: TabletMap = request.app.state.tablet_map
    return tablet_map


async def _get_clock(request: Request) -> LiveClock | None:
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
    is_fetching_markers = snapshot.is_fetching_markers or clock.is_resuming()
    markers_age_s = clock.get_time() - tablet_map.archive.get_markers_read_time()
    status_s = tablet_map.archive.get_last_status_time()
    is_earlier = clock.start_s and status_s <= clock.start_s
    has_unverified_disk = bool(is_earlier and clock.storage_failure)
    return dataclasses.replace(
        snapshot,
        t=t,
        storage_failure=failure,
        is_fetching_markers=is_fetching_markers or has_unverified_disk,
        has_stale_markers=markers_age_s > MAX_MARKERS_AGE_S,
        has_unverified_disk=has_unverified_disk and at_s is None,
    )


UnverifiedSnapshotDependency = Annotated[Snapshot, Depends(_read_snapshot)]
"""For answers that hold no tile."""


class _RollbackGuard:
    """A restarted tablet cannot tell an old disk from its last one without asking the swarm."""

    def __init__(
        self,
        request: Request,
        snapshot: UnverifiedSnapshotDependency,
        clock: ClockDependency,
        accepts_rollback: Annotated[
            bool,
            Query(
                description="After a restart, answer at once, although versions may have fallen "
                "and markers may be missing."
            ),
        ] = False,
    ) -> None:
        is_live = clock is not None
        self._is_active = is_live and not accepts_rollback and "at_s" not in request.query_params
        self._snapshot, self._clock = snapshot, clock

    def verify_tiles(self, tiles: Iterable[int]) -> Snapshot:
        """Return the snapshot, or raise a 503 if an earlier boot may have served newer `tiles`."""
        status, clock = self._snapshot.status, self._clock
        if self._is_active and clock and clock.is_resuming():
            _refuse_query("may have been replaced during its pause")
        if self._is_active and self._snapshot.has_unverified_disk:
            _refuse_query(f"cannot verify its versions, since {self._snapshot.storage_failure}")
        if self._is_active and status is not None:
            if self._snapshot.t < status.resync_deadline_s:
                _refuse_query("is fetching the tile versions that its disk may lack")
            if tile_count := len(set(status.unverified_tiles).intersection(tiles)):
                _refuse_query(f"cannot verify the versions of {tile_count} tiles with their shards")
        return self._snapshot

    def verify_markers(self) -> None:
        if self._is_active and self._snapshot.is_fetching_markers:
            _refuse_query("has not read enough replicas to rule out missing markers and hazards")


def _refuse_query(reason: str) -> NoReturn:
    detail = (
        f"the tablet has restarted or resumed, and {reason}; retry, or send accepts_rollback=true"
    )
    raise HTTPException(503, detail, {"Retry-After": "1"})


GuardDependency = Annotated[_RollbackGuard, Depends()]
"""For answers that hold only some tiles."""


async def _verify_map(tablet_map: MapDependency, guard: GuardDependency) -> Snapshot:
    return guard.verify_tiles(range(tablet_map.grid.tile_count))


TileSnapshotDependency = Annotated[Snapshot, Depends(_verify_map)]
"""For answers that depend on no marker, or that say when markers may be missing."""


async def _verify_snapshot(snapshot: TileSnapshotDependency, guard: GuardDependency) -> Snapshot:
    guard.verify_markers()
    return snapshot


SnapshotDependency = Annotated[Snapshot, Depends(_verify_snapshot)]


async def _verify_markers(guard: GuardDependency) -> None:
    guard.verify_markers()


VERIFY_MARKERS: Final = Depends(_verify_markers)
"""For answers that hold no tile, and would be wrong without the operators' writes."""


def select_route_snapshot(
    request: Request, tablet_map: TabletMap, snapshot: Snapshot, body: BodySize
) -> Snapshot:
    """Return the verified `snapshot`, with newer tiles if it shares their route graph thereby."""
    if "at_s" in request.query_params or snapshot.is_fetching_tiles:
        return snapshot
    return tablet_map.planners.share_snapshot(snapshot, body)
