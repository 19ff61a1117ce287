"""Markers and the priority region. A write is on disk before it is answered."""

import unicodedata
from typing import Annotated, Any, Final

from fastapi import APIRouter, Header, HTTPException, Path
from pydantic import AfterValidator, Field

from tilemesh.viewer.annotations import PriorityRegion
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    ClockDependency,
    Coordinate,
    MapDependency,
    UnverifiedSnapshotDependency,
)
from tilemesh.viewer.floors import list_region_tiles
from tilemesh.viewer.marker_records import Marker, MarkerKind

MAX_TEXT_LENGTH: Final = 500
_LINE_BREAKS: Final = str.maketrans("\v\f\x85", "\n\n\n")
"""Word processors put these line breaks on the clipboard."""
_CONFLICT_RESPONSES: Final[dict[int | str, dict[str, Any]]] = {
    409: {"model": Marker, "description": "`revision` is outdated. The body is the current marker"}
}
_DELETED_RESPONSES: Final[dict[int | str, dict[str, Any]]] = {
    410: {"description": "The marker of this `Idempotency-Key` has been deleted"}
}

router = APIRouter(tags=["annotations"])
MarkerId = Annotated[int, Path(ge=1, lt=2**63)]
_Position = tuple[Coordinate, Coordinate, Coordinate]


def _normalize_text(text: str) -> str:
    text = text.translate(_LINE_BREAKS)
    for character in text:
        if unicodedata.category(character) == "Cc" and character not in "\t\r\n":
            raise ValueError(f"control character U+{ord(character):04X} is not allowed")
    return text


class MarkerContent(ApiModel):
    kind: MarkerKind = "note"
    text: Annotated[str, Field(max_length=MAX_TEXT_LENGTH), AfterValidator(_normalize_text)] = ""
    """Plain text, stored and shown verbatim."""


class NewMarker(MarkerContent):
    floor: int
    position: _Position


class MarkerUpdate(MarkerContent):
    floor: int | None = None
    position: _Position | None = None
    """Moves the marker, to `floor` if given. A move keeps an omitted `kind` or `text`."""
    revision: int | None = None
    """The revision that this update is based on. Default: overwrite any revision."""


class Region(ApiModel):
    """A rectangle on one floor, by two opposite corners (x, y)."""

    floor: int
    corners: tuple[tuple[Coordinate, Coordinate], tuple[Coordinate, Coordinate]]


@router.get("/markers")
def list_markers(tablet_map: MapDependency) -> list[Marker]:
    """All markers, in the order of creation."""
    return tablet_map.annotations.read_markers()


@router.post("/markers", status_code=201, responses=_DELETED_RESPONSES)
def add_marker(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    marker: NewMarker,
    idempotency_key: Annotated[str | None, Header(min_length=1, max_length=128)] = None,
) -> Marker:
    """Add a marker at the current mission time.

    A request that repeats an `Idempotency-Key` adds nothing, and returns that marker as it is now.
    """
    floor = tablet_map.get_floor(marker.floor).index
    tablet_map.check_position(*marker.position[:2])
    return tablet_map.annotations.add_marker(
        round(snapshot.t, 1), floor, marker.position, marker.kind, marker.text, idempotency_key
    )


@router.put("/markers/{marker_id}", status_code=204, responses=_CONFLICT_RESPONSES)
def update_marker(tablet_map: MapDependency, marker_id: MarkerId, update: MarkerUpdate) -> None:
    """Replace the kind and the text of a marker, or move it."""
    if update.position:
        tablet_map.check_position(*update.position[:2])
    if update.floor is not None:
        tablet_map.get_floor(update.floor)
        if not update.position:
            raise ValueError(f"a move to floor {update.floor} requires a position")
    fields = update.model_dump(exclude_none=True, exclude_unset=bool(update.position))
    if not tablet_map.annotations.update_marker(marker_id, **fields):
        raise HTTPException(404, f"marker {marker_id} does not exist")


@router.delete("/markers/{marker_id}", status_code=204, responses=_CONFLICT_RESPONSES)
def delete_marker(
    tablet_map: MapDependency, marker_id: MarkerId, revision: int | None = None
) -> None:
    """Delete a marker if it exists. With `revision`, only if it has not changed since."""
    tablet_map.annotations.delete_marker(marker_id, revision)


@router.get("/priority-region")
def get_priority_region(tablet_map: MapDependency) -> PriorityRegion | None:
    """The priority region and its tiles, or null."""
    return tablet_map.annotations.read_priority_region()


@router.put("/priority-region", responses={409: {"description": "The run has finished"}})
def set_priority_region(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    clock: ClockDependency,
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
    stored = PriorityRegion(region.floor, minimum, maximum, tiles, snapshot.t)
    tablet_map.annotations.write_priority_region(stored)
    return stored


@router.delete("/priority-region", status_code=204)
def clear_priority_region(tablet_map: MapDependency) -> None:
    """Return to the feed's normal order."""
    tablet_map.annotations.write_priority_region(None)
