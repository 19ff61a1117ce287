"""The map's position on the Earth."""

from typing import Annotated

import numpy as np
from fastapi import APIRouter, Query, Response
from fastapi.concurrency import run_in_threadpool
from pydantic import Field

from tilemesh.protocol.site import MAX_LATITUDE_DEG, MIN_LATITUDE_DEG
from tilemesh.viewer.api.annotations import (
    CHECK_COMPLETENESS,
    PENDING_RESPONSES,
    ConfirmationDependency,
)
from tilemesh.viewer.api.dependencies import (
    VERIFY_MARKERS,
    ApiModel,
    Coordinate,
    MapDependency,
    UnverifiedSnapshotDependency,
)
from tilemesh.viewer.api.receipts import add_receipt
from tilemesh.viewer.georeference import Georeference, KnownPoint, fit_georeference

router = APIRouter(tags=["site"])
_Offset = Annotated[float, Query(ge=-100_000, le=100_000)]


class Coordinates(ApiModel):
    latitude_deg: float
    longitude_deg: float
    height_m: float | None
    """Above the WGS84 ellipsoid, if the site has a height."""
    utm_zone: str
    """The number and the hemisphere, as in `17 north`."""
    easting_m: float
    northing_m: float


class SiteAnswer(ApiModel):
    georeference: Georeference | None
    """Null if neither the plan nor an operator has set one."""
    has_conflict: bool
    """Tablets that were out of contact have set different ones. The last is in force."""
    changed_s: float | None
    """The mission time at which an operator last set or reset it."""
    is_saved: bool
    """False while no quorum of drones has confirmed that change."""


class Point(ApiModel):
    position: tuple[Coordinate, Coordinate]
    """x and y on the map."""
    latitude_deg: float = Field(ge=MIN_LATITUDE_DEG, le=MAX_LATITUDE_DEG)
    longitude_deg: float = Field(ge=-180, le=180)


class KnownPoints(ApiModel):
    points: tuple[Point, Point]
    height_m: Annotated[float, Field(ge=-5000, le=10_000)] | None = None
    """The ellipsoidal height of z = 0. Default: the one in force, if any."""
    max_shift_m: Annotated[float, Field(ge=0)] | None = None
    """How far the coordinates in force may move at either point. Default: any distance."""


class SiteShiftError(Exception):
    def __init__(self, shift_m: float) -> None:
        super().__init__(f"the map would move by {shift_m:,.1f} m, which exceeds max_shift_m")
        self.shift_m = shift_m


@router.get("/site", dependencies=[VERIFY_MARKERS, CHECK_COMPLETENESS])
def get_site(tablet_map: MapDependency) -> SiteAnswer:
    """The origin and the heading of the local coordinates. See `Tilemesh-May-Be-Partial`."""
    has_conflict = len(tablet_map.annotations.read_georeferences()) > 1
    changed_s = tablet_map.annotations.read_georeference_time()
    georeference = tablet_map.read_georeference()
    is_saved = tablet_map.annotations.is_georeference_saved()
    return SiteAnswer(
        georeference=georeference, has_conflict=has_conflict, changed_s=changed_s, is_saved=is_saved
    )


@router.put(
    "/site", responses=PENDING_RESPONSES | {409: {"description": "The map would move by `shift_m`"}}
)
async def set_site(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    confirmation: ConfirmationDependency,
    response: Response,
    known: KnownPoints,
) -> Georeference:
    """Set the origin and the heading from two known points, for all tablets."""
    for point in known.points:
        tablet_map.check_position(*point.position)
    first, second = (KnownPoint(*p.position, p.latitude_deg, p.longitude_deg) for p in known.points)
    previous, store = await run_in_threadpool(tablet_map.read_georeference), tablet_map.annotations
    height_m = previous.height_m if previous and known.height_m is None else known.height_m
    georeference = fit_georeference(first, second, height_m)
    if previous and known.max_shift_m is not None:
        shift_m = max(map(previous.measure_error, (first, second)))
        if shift_m > known.max_shift_m:
            raise SiteShiftError(shift_m)
    write = await run_in_threadpool(store.write_georeference, snapshot.t, georeference)
    add_receipt(response, tablet_map, [write])
    await confirmation.wait_for_quorum(lambda: store.are_saved([write]))
    return georeference


@router.delete("/site", status_code=204, responses=PENDING_RESPONSES)
async def reset_site(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    confirmation: ConfirmationDependency,
    response: Response,
) -> None:
    """Return to the plan's origin and heading, if it has any."""
    write = await run_in_threadpool(tablet_map.annotations.write_georeference, snapshot.t, None)
    add_receipt(response, tablet_map, [write])
    await confirmation.wait_for_quorum(lambda: tablet_map.annotations.are_saved([write]))


@router.get("/coordinates", dependencies=[VERIFY_MARKERS, CHECK_COMPLETENESS])
def get_coordinates(
    tablet_map: MapDependency, x: _Offset, y: _Offset, z: _Offset = 0
) -> Coordinates:
    """A local position in WGS84 and UTM. See the header `Tilemesh-May-Be-Partial`."""
    georeference = tablet_map.require_georeference()
    (longitude_deg, latitude_deg, height_m), (easting_m, northing_m, _) = np.vstack(
        [georeference.convert_to_wgs84((x, y, z)), georeference.convert_to_utm((x, y, z))]
    ).tolist()
    zone = str(georeference.utm_crs.utm_zone)
    return Coordinates(
        latitude_deg=latitude_deg,
        longitude_deg=longitude_deg,
        height_m=None if georeference.height_m is None else height_m,
        utm_zone=f"{zone[:-1]} {'north' if zone.endswith('N') else 'south'}",
        easting_m=easting_m,
        northing_m=northing_m,
    )
