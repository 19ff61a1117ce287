"""Markers and the priority region. A write is on disk before it is answered."""

import unicodedata
from typing import Annotated, Final

from fastapi import APIRouter, HTTPException, Path
from pydantic import AfterValidator, Field

from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.annotations import Marker, MarkerKind, PriorityRegion
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    ClockDependency,
    Coordinate,
    MapDependency,
    SnapshotDependency,
)
from tilemesh.viewer.floors import list_region_tiles

MAX_TEXT_LENGTH: Final = 500

router = APIRouter(tags=["annotations"])
MarkerId = Annotated[int, Path(ge=1, lt=2**63)]


def _check_text(text: str) -> str:
    for character in text:
        if unicodedata.category(character) == "Cc" and character not in "\t\r\n":
            raise ValueError(f"control character U+{ord(character):04X} is not allowed")
    return text


class MarkerContent(ApiModel):
    kind: MarkerKind = "note"
    text: Annotated[str, Field(max_length=MAX_TEXT_LENGTH), AfterValidator(_check_text)] = ""
    """Plain text, stored and shown verbatim."""


class NewMarker(MarkerContent):
    floor: int
    position: Vector


class Region(ApiModel):
    """A rectangle on one floor, by two opposite corners (x, y)."""

    floor: int
    corners: tuple[tuple[Coordinate, Coordinate], tuple[Coordinate, Coordinate]]


@router.get("/markers")
def list_markers(tablet_map: MapDependency) -> list[Marker]:
    """All markers, in the order of creation."""
    return tablet_map.annotations.read_markers()


@router.post("/markers", status_code=201)
def add_marker(
    tablet_map: MapDependency, snapshot: SnapshotDependency, marker: NewMarker
) -> Marker:
    """Add a marker at the current mission time."""
    floor = tablet_map.get_floor(marker.floor)
    tablet_map.check_position(*marker.position[:2])
    return tablet_map.annotations.add_marker(
        round(snapshot.t, 1), floor.index, marker.position, marker.kind, marker.text
    )


@router.put("/markers/{marker_id}", status_code=204)
def update_marker(tablet_map: MapDependency, marker_id: MarkerId, content: MarkerContent) -> None:
    """Replace the kind and the text of a marker."""
    if not tablet_map.annotations.update_marker(marker_id, content.kind, content.text):
        raise HTTPException(404, f"marker {marker_id} does not exist")


@router.delete("/markers/{marker_id}", status_code=204)
def delete_marker(tablet_map: MapDependency, marker_id: MarkerId) -> None:
    """Delete a marker if it exists."""
    tablet_map.annotations.delete_marker(marker_id)


@router.get("/priority-region")
def get_priority_region(tablet_map: MapDependency) -> PriorityRegion | None:
    """The priority region and its tiles, or null."""
    return tablet_map.annotations.read_priority_region()


@router.put("/priority-region", responses={409: {"description": "The run has finished"}})
def set_priority_region(
    tablet_map: MapDependency, clock: ClockDependency, region: Region
) -> PriorityRegion:
    """Request the region's tiles first and at full quality. Replaces the previous region."""
    if clock is None:
        raise HTTPException(409, "the run has finished, so there is no radio traffic to prioritize")
    (x0, y0), (x1, y1) = region.corners
    minimum, maximum = (min(x0, x1), min(y0, y1)), (max(x0, x1), max(y0, y1))
    tiles = list_region_tiles(tablet_map.grid, tablet_map.get_floor(region.floor), minimum, maximum)
    if not tiles:
        raise ValueError(f"the region from {minimum} to {maximum} is outside the map")
    stored = PriorityRegion(region.floor, minimum, maximum, tiles)
    tablet_map.annotations.write_priority_region(stored)
    return stored


@router.delete("/priority-region", status_code=204)
def clear_priority_region(tablet_map: MapDependency) -> None:
    """Return to the feed's normal order."""
    tablet_map.annotations.write_priority_region(None)
