"""Markers and the priority region.

A write is on the tablet's disk before it is answered. It gets 202 unless a quorum of drones has
confirmed it too.
"""

import asyncio
import time
import unicodedata
from collections.abc import Callable
from typing import Annotated, Any, Final

import numpy as np
from fastapi import APIRouter, Depends, Header, HTTPException, Path, Query, Response
from fastapi.concurrency import run_in_threadpool
from pydantic import AfterValidator, Field, NonNegativeInt

from tilemesh.viewer.annotations import DeletedMarkerError, PriorityRegion
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    ClockDependency,
    Coordinate,
    MapDependency,
    UnverifiedSnapshotDependency,
)
from tilemesh.viewer.api.region_guard import RegionGuardDependency
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floors import check_marker_height, find_floor_index, list_region_tiles
from tilemesh.viewer.markers import Marker, MarkerKind
from tilemesh.viewer.tablet_map import TabletMap

MAX_TEXT_LENGTH: Final = 500
MAX_AUTHOR_LENGTH: Final = 40
PARTIAL_HEADER: Final = "Tilemesh-May-Be-Partial"
_POLL_INTERVAL_S: Final = 0.1
_READ_TIMEOUT_S: Final = 12.0
"""Wall time for two polls of the holders."""
_CLOCK_LAG_S: Final = 0.5
"""Wall time by which the server's mission time may follow the node's."""
_LINE_BREAKS: Final = str.maketrans("\v\f\x85", "\n\n\n")
"""Word processors put these line breaks on the clipboard."""
_Responses = dict[int | str, dict[str, Any]]
PENDING_RESPONSES: Final[_Responses] = {
    202: {"description": "Pending: the tablet has stored it, but no quorum of drones has yet"}
}
_CONFLICT_RESPONSES: Final[_Responses] = PENDING_RESPONSES | {
    409: {
        "model": Marker,
        "description": "`revision` is outdated, or the marker has `conflicts`. "
        "The body is the current marker",
    },
    404: {"description": "No tablet has saved a marker with the id, or two have had it"},
    503: {"description": "The id is unknown, and the tablet may lack markers"},
}
_DELETED_RESPONSES: Final[_Responses] = PENDING_RESPONSES | {
    410: {"description": "The marker of this `Idempotency-Key` has been deleted"}
}

_MAX_VERIFICATION_TILE_COUNT: Final = 500

router = APIRouter(tags=["annotations"])
MarkerId = Annotated[int, Path(ge=1, lt=2**63)]
_Position = tuple[Coordinate, Coordinate, Coordinate]


def _normalize_text(text: str) -> str:
    text = text.translate(_LINE_BREAKS)
    for character in text:
        if unicodedata.category(character) == "Cc" and character not in "\t\r\n":
            raise ValueError(f"control character U+{ord(character):04X} is not allowed")
    return text


Author = Annotated[str, Field(max_length=MAX_AUTHOR_LENGTH), AfterValidator(_normalize_text)]


class MarkerContent(ApiModel):
    kind: MarkerKind = "note"
    text: Annotated[str, Field(max_length=MAX_TEXT_LENGTH), AfterValidator(_normalize_text)] = ""
    """Plain text, stored and shown verbatim."""
    author: Author = ""
    """A person or a team. Default: the tablet's name."""


class NewMarker(MarkerContent):
    floor: int
    position: _Position
    number: Annotated[int, Field(ge=1, lt=2**31)] | None = None
    """For a repetition: the `number` that this `Idempotency-Key` got. The marker then keeps it,
    even if the tablet has lost the first attempt."""


class MarkerUpdate(MarkerContent):
    floor: int | None = None
    position: _Position | None = None
    """Moves the marker, to `floor` if given. A move keeps an omitted `kind` or `text`."""
    revision: int | None = None
    """The revision that this update is based on. Default: overwrite any revision."""
    resolves_conflicts: bool = False
    """The author has seen the `conflicts` of `revision`, and this update replaces them too."""


class VerificationRequest(ApiModel):
    tiles: list[NonNegativeInt] = Field(min_length=1, max_length=_MAX_VERIFICATION_TILE_COUNT)
    """Such as a route's `unverified_tiles`."""


class Region(ApiModel):
    """A rectangle on one floor, by two opposite corners (x, y)."""

    floor: int
    corners: tuple[tuple[Coordinate, Coordinate], tuple[Coordinate, Coordinate]]


class Confirmation:
    """Waits on the event loop, so that pending writes occupy no worker thread."""

    def __init__(self, response: Response, timeout_s: float) -> None:
        self._response, self._timeout_s = response, timeout_s

    async def wait_for_quorum(self, is_saved: Callable[[], bool]) -> None:
        deadline = time.monotonic() + self._timeout_s
        while not await run_in_threadpool(is_saved):
            if time.monotonic() >= deadline:
                self._response.status_code = 202
                return
            await asyncio.sleep(_POLL_INTERVAL_S)


def may_lack_markers(tablet_map: TabletMap, snapshot: Snapshot) -> bool:
    return snapshot.may_lack_markers or tablet_map.annotations.read_marker_list().may_be_partial


def _check_completeness(
    tablet_map: MapDependency, snapshot: UnverifiedSnapshotDependency, response: Response
) -> None:
    """Runs before the read, since markers that arrive between the two make it only pessimistic."""
    response.headers[PARTIAL_HEADER] = str(may_lack_markers(tablet_map, snapshot)).lower()


async def _await_marker(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    clock: ClockDependency,
    marker_id: MarkerId,
) -> int:
    """Another tablet may just have saved an unknown id, so await a read that begins after now."""
    annotations, archive = tablet_map.annotations, tablet_map.archive
    if clock is None:
        return marker_id
    min_read_s = clock.get_time() + _CLOCK_LAG_S * max(1.0, clock.speed)
    deadline = time.monotonic() + _READ_TIMEOUT_S
    while True:
        await run_in_threadpool(archive.read_snapshot)
        has_read = archive.get_markers_read_time() > min_read_s
        if await run_in_threadpool(annotations.read_entry, marker_id):
            return marker_id
        missing_sorties = (await run_in_threadpool(annotations.read_marker_list)).missing_sorties
        if snapshot.may_lack_markers or missing_sorties or time.monotonic() >= deadline:
            detail = (
                f"the tablet may lack markers, and no drone has returned marker {marker_id} yet"
            )
            raise HTTPException(503, detail, {"Retry-After": "1"})
        if has_read:
            return marker_id
        await asyncio.sleep(_POLL_INTERVAL_S)


async def _create_confirmation(
    response: Response,
    timeout_s: Annotated[
        float, Query(ge=0, le=60, description="How long to wait for a quorum, before 202.")
    ] = 5.0,
) -> Confirmation:
    """As a class, the dependency would wait for a worker thread."""
    return Confirmation(response, timeout_s)


ConfirmationDependency = Annotated[Confirmation, Depends(_create_confirmation)]
CHECK_COMPLETENESS: Final = Depends(_check_completeness)
"""Every answer that depends on the operators' writes has the header `PARTIAL_HEADER`."""
_CheckedMarkerId = Annotated[int, Depends(_await_marker)]


def get_author(tablet_map: TabletMap, author: str) -> str:
    return author.strip() or tablet_map.annotations.directory.resolve().name


@router.get("/markers", dependencies=[CHECK_COMPLETENESS])
def list_markers(tablet_map: MapDependency) -> list[Marker]:
    """All markers, in the order of creation. See the header `Tilemesh-May-Be-Partial`."""
    return tablet_map.annotations.read_markers()


@router.post("/markers", status_code=201, responses=_DELETED_RESPONSES)
async def add_marker(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    clock: ClockDependency,
    confirmation: ConfirmationDependency,
    marker: NewMarker,
    idempotency_key: Annotated[str | None, Header(min_length=1, max_length=128)] = None,
) -> Marker:
    """Add a marker at the current mission time.

    A request that repeats an `Idempotency-Key` adds nothing, and returns that marker as it is now.
    """
    floor = tablet_map.get_floor(marker.floor).index
    tablet_map.check_position(*marker.position)
    check_marker_height(tablet_map.layout, floor, marker.position[2])
    if marker.number and not idempotency_key:
        raise ValueError("number applies only to a repetition, which needs its Idempotency-Key")
    stored = await run_in_threadpool(
        tablet_map.annotations.add_marker,
        round(snapshot.t, 1),
        floor,
        marker.position,
        marker.kind,
        marker.text,
        idempotency_key,
        get_author(tablet_map, marker.author),
        number=marker.number,
        # Without a node, only the file says which numbers this tablet has used.
        can_issue_number=clock is not None or not snapshot.is_fetching_markers,
    )

    def is_saved() -> bool:
        nonlocal stored
        if entry := tablet_map.annotations.read_entry(stored.id):
            if entry.marker is None:
                raise DeletedMarkerError(f"marker {stored.number or stored.id} has been deleted")
            stored = entry.marker
        return stored.is_saved

    await confirmation.wait_for_quorum(is_saved)
    return stored


def _check_move(
    tablet_map: TabletMap, marker_id: int, floor: int | None, position: _Position
) -> None:
    """A marker whose stored height is on another floor can be edited where it is."""
    entry = tablet_map.annotations.read_entry(marker_id)
    versions = entry.marker.list_versions() if entry and entry.marker else []
    if versions:
        floor = versions[0].floor if floor is None else floor
        if all((version.floor, version.position) != (floor, position) for version in versions):
            check_marker_height(tablet_map.layout, floor, position[2])


@router.put("/markers/{marker_id}", status_code=204, responses=_CONFLICT_RESPONSES)
async def update_marker(
    tablet_map: MapDependency,
    confirmation: ConfirmationDependency,
    marker_id: _CheckedMarkerId,
    update: MarkerUpdate,
) -> None:
    """Replace the kind and the text of a marker, or move it."""
    if update.position:
        tablet_map.check_position(*update.position)
    if update.floor is not None:
        tablet_map.get_floor(update.floor)
        if not update.position:
            raise ValueError(f"a move to floor {update.floor} requires a position")
    if update.position:
        await run_in_threadpool(_check_move, tablet_map, marker_id, update.floor, update.position)
    fields = update.model_dump(exclude_none=True, exclude_unset=bool(update.position))
    fields["author"] = get_author(tablet_map, update.author)
    writes = await run_in_threadpool(tablet_map.annotations.update_marker, marker_id, **fields)
    if not writes:
        raise HTTPException(404, f"marker {marker_id} does not exist")
    await confirmation.wait_for_quorum(lambda: tablet_map.annotations.are_saved(writes))


@router.delete("/markers/{marker_id}", status_code=204, responses=_CONFLICT_RESPONSES)
async def delete_marker(
    tablet_map: MapDependency,
    confirmation: ConfirmationDependency,
    marker_id: _CheckedMarkerId,
    revision: int | None = None,
    resolves_conflicts: bool = False,
) -> None:
    """Delete a marker, also again. With `revision`, only if it has not changed since."""
    writes = await run_in_threadpool(
        tablet_map.annotations.delete_marker,
        marker_id,
        revision,
        resolves_conflicts=resolves_conflicts,
    )
    if not writes:
        raise HTTPException(404, f"marker {marker_id} does not exist")
    await confirmation.wait_for_quorum(lambda: tablet_map.annotations.are_saved(writes))


@router.get("/priority-region", dependencies=[CHECK_COMPLETENESS])
def get_priority_region(tablet_map: MapDependency) -> PriorityRegion | None:
    """The priority region and its tiles, or null. See the header `Tilemesh-May-Be-Partial`."""
    return tablet_map.annotations.read_priority_region()


@router.put(
    "/priority-region",
    responses=PENDING_RESPONSES
    | {409: {"description": "The run has finished, or see `replaced_s`"}},
)
async def set_priority_region(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    clock: ClockDependency,
    confirmation: ConfirmationDependency,
    guard: RegionGuardDependency,
    region: Region,
) -> PriorityRegion:
    """Request the region's tiles first and at full quality. Replaces the previous region."""
    if clock is None:
        raise HTTPException(409, "the run has finished, so there is no radio traffic to prioritize")
    (x0, y0), (x1, y1) = region.corners
    minimum, maximum = (min(x0, x1), min(y0, y1)), (max(x0, x1), max(y0, y1))
    tiles = list_region_tiles(tablet_map.grid, tablet_map.get_floor(region.floor), minimum, maximum)
    if not tiles:
        raise ValueError(f"the region from {minimum} to {maximum} is outside the map")
    requested = PriorityRegion(region.floor, minimum, maximum, tiles, snapshot.t)
    stored, write = await run_in_threadpool(guard.write_region, requested)
    await confirmation.wait_for_quorum(lambda: tablet_map.annotations.are_saved([write]))
    return stored


@router.put(
    "/verification-request",
    responses=PENDING_RESPONSES
    | {409: {"description": "No scout can be redirected, or see `replaced_s`"}},
)
async def request_verification(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    clock: ClockDependency,
    confirmation: ConfirmationDependency,
    guard: RegionGuardDependency,
    request: VerificationRequest,
) -> PriorityRegion:
    """Send scouts to verify the floor of the tiles. Replaces the priority region."""
    if clock is None or not tablet_map.layout.is_exploring:
        raise HTTPException(409, "only a running, exploring swarm can be sent to verify floor")
    grid, tiles = tablet_map.grid, sorted(set(request.tiles))
    if tiles[-1] >= grid.tile_count:
        raise ValueError(f"tile must be from 0 to {grid.tile_count - 1}, got {tiles[-1]}")
    origins = np.array([grid.get_tile_origin(tile) for tile in tiles])
    (x0, y0, _), (x1, y1, _) = origins.min(0).tolist(), (origins.max(0) + grid.tile_size_m).tolist()
    floor = find_floor_index(tablet_map.layout, grid.get_tile_center(tiles[0])[2])
    requested = PriorityRegion(floor, (x0, y0), (x1, y1), tiles, snapshot.t, verifies_floor=True)
    stored, write = await run_in_threadpool(guard.write_region, requested)
    await confirmation.wait_for_quorum(lambda: tablet_map.annotations.are_saved([write]))
    return stored


@router.delete(
    "/priority-region",
    status_code=204,
    responses=PENDING_RESPONSES | {409: {"description": "See `replaced_s`"}},
)
async def clear_priority_region(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    confirmation: ConfirmationDependency,
    guard: RegionGuardDependency,
) -> None:
    """Return to the feed's normal order."""
    write = await run_in_threadpool(guard.clear_region, snapshot.t)
    await confirmation.wait_for_quorum(lambda: tablet_map.annotations.are_saved([write]))
