"""Floor plans, routes and measurements."""

import base64
from dataclasses import replace
from typing import Annotated, Any, Final

import numpy as np
from fastapi import APIRouter, Depends, Query, Request, Response
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.api.annotations import PARTIAL_HEADER, may_lack_markers
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    Coordinate,
    GuardDependency,
    MapDependency,
    SnapshotDependency,
    TileSnapshotDependency,
    select_route_snapshot,
)
from tilemesh.viewer.floor_plan import list_source_tiles
from tilemesh.viewer.floors import find_floor_index, list_nearby_tiles
from tilemesh.viewer.measurement import MeasurementEnd
from tilemesh.viewer.route_stretches import Stretch
from tilemesh.viewer.routing import (
    MAX_WIDTH_M,
    REASON_MESSAGES,
    BodySize,
    Passage,
    Reason,
    Traveler,
)
from tilemesh.viewer.stairs import list_stair_lines
from tilemesh.viewer.tablet_map import RouteRequest
from tilemesh.viewer.trust import Freshness

_NEARBY_M: Final = 2.0
"""Exceeds a person's height, and the reach of the rules on drops and bridges."""

router = APIRouter(tags=["navigation"])
Position = Annotated[list[Coordinate], Query(min_length=3, max_length=3, description="x, y and z.")]


class Plan(ApiModel):
    """Rasters are base64, one byte a pixel, in rows of increasing y from the grid's origin."""

    floor: int
    level_m: float
    """The level of the floor, or of the selected deck."""
    deck_levels_m: list[float]
    """The floor's mezzanines and half levels, which have plans of their own."""
    t: float
    width: int
    height: int
    pixel_m: float
    spaces: str
    """Values of the layout's legend."""
    verified: str
    """1 where a scout has verified the walkable floor, and 0 where it is only mapped or none."""
    searched: str
    """1 where a detector has seen the walkable floor from near enough to find a person on it."""
    headroom_dm: str
    """A lower bound of the open height above a walkable surface, rounded down; otherwise 0."""
    elevation_dm: str
    """Signed height of a walkable surface above `level_m`; otherwise 0."""
    stair_lines: list[list[tuple[float, float]]]
    """The symbols of the slopes that are shaped like stairs, as lines of x and y."""
    tiles: list[int]
    """The tiles that the plan was computed from."""
    versions: list[int]
    """The version of each of `tiles`."""


class RouteAnswer(ApiModel):
    reason: Reason | None
    """Null if there is a route."""
    message: str | None
    points: list[Vector]
    """A person's feet or a drone's centre, from within 3 m of the start to the target."""
    length_m: float
    tightest: Passage | None
    """A lower bound of the least width, up to 3 m, and where a wider body stops."""
    min_headroom_m: float
    closest_point: Vector | None
    """Without a route: the reachable point that is nearest to the target."""
    tiles: list[int]
    """The tiles that the route crosses. Without a route, all that were searched."""
    versions: list[int]
    """The version of each of `tiles`."""
    stale_tile_count: int
    nearby_tiles: list[int]
    """The tiles within 2 m of the route. A change of one of them may close it."""
    nearby_versions: list[int]
    """The version of each of `nearby_tiles`."""
    may_lack_markers: bool
    """As in the status: `hazards` may be incomplete."""
    hazards: list[int]
    """The ids of the hazard markers within 1 m of the target, or of every route to it."""
    is_verified: bool
    """Every point of a person's route is on verified floor."""
    unverified_stretches: list[Stretch]
    """Where the floor is only mapped: a small hole or a thin bar may be missing there."""
    unverified_tiles: list[int]
    """Their tiles, for `PUT /api/verification-request`."""
    unverifiable_m: float
    """The part of their length on steps or rubble or beside a drop, which scouts seldom verify."""
    drop_stretches: list[Stretch]
    """Where a person's centre may be within 0.5 m of a known drop."""
    hazard_stretches: list[Stretch]
    """Where the body is within 1 m of one of `hazards`."""


class Measurement(ApiModel):
    ends: list[MeasurementEnd]
    """The two points, each moved to a nearby edge of a hole or to the bottom of a drop."""
    tiles: list[int]
    """The tiles of the floors that the ends were taken from."""
    versions: list[int]
    """The version of each of `tiles`."""


@router.get("/floors/{floor}/plan")
def get_plan(
    tablet_map: MapDependency,
    guard: GuardDependency,
    floor: int,
    z: Annotated[
        Coordinate | None,
        Query(
            description="The level of a deck, whether or not it is mapped. Default: the floor's."
        ),
    ] = None,
) -> Plan:
    """Free, blocked and unknown space, holes and headroom on one floor."""
    base = tablet_map.get_floor(floor)
    snapshot = guard.verify_tiles(list_source_tiles(tablet_map.grid, base))
    deck = base if z is None else tablet_map.select_level(snapshot, base, z)
    tiles = list_source_tiles(tablet_map.grid, deck)
    plan = tablet_map.get_floor_plan(guard.verify_tiles(tiles), deck)
    decks = tablet_map.list_decks(snapshot, base)
    return Plan(
        floor=floor,
        level_m=plan.floor.level_m,
        deck_levels_m=[deck.level_m for deck in decks],
        t=snapshot.t,
        width=plan.spaces.shape[0],
        height=plan.spaces.shape[1],
        pixel_m=plan.pixel_m,
        spaces=_encode_raster(plan.spaces),
        verified=_encode_raster(plan.is_verified),
        searched=_encode_raster(tablet_map.mark_searched(snapshot, plan)),
        headroom_dm=_encode_raster(np.clip(plan.headroom_m * 10, 0, 255).astype(np.uint8)),
        elevation_dm=_encode_raster(
            np.clip(plan.elevation_m * 10, -127, 127).round().astype(np.int8)
        ),
        stair_lines=list_stair_lines(plan, tablet_map.grid.origin[:2]),
        tiles=list(tiles),
        versions=[snapshot.get_version(tile) for tile in tiles],
    )


class RouteOptions:
    """The query parameters that say who takes a route, and from where."""

    def __init__(
        self,
        traveler: Traveler = "person",
        width_m: Annotated[
            float,
            Query(
                gt=0, le=MAX_WIDTH_M, description="Rounded up to whole pixels (person) or cells."
            ),
        ] = 0.5,
        height_m: Annotated[
            float | None,
            Query(gt=0, le=5, description="Default: 1.5 for a person, 0.5 for a drone."),
        ] = None,
        start: Annotated[
            list[Coordinate] | None,
            Query(min_length=3, max_length=3, description="x, y and z. Default: the entrance."),
        ] = None,
        crosses_bridges: Annotated[
            bool, Query(description="Let a person cross ground of 1 m or less between two drops.")
        ] = False,
    ) -> None:
        height_m = height_m or (1.5 if traveler == "person" else 0.5)
        self._body = BodySize(traveler, width_m, height_m, crosses_bridges)
        self._start = (start[0], start[1], start[2]) if start else None

    def create_request(self, floor: int, x_m: float, y_m: float, z_m: float | None) -> RouteRequest:
        return RouteRequest(floor, x_m, y_m, z_m, self._body, self._start)


RouteOptionsDependency = Annotated[RouteOptions, Depends()]


@router.get("/route")
def get_route(
    request: Request,
    response: Response,
    tablet_map: MapDependency,
    snapshot: SnapshotDependency,
    options: RouteOptionsDependency,
    floor: int,
    x: float,
    y: float,
    z: Annotated[
        Coordinate | None,
        Query(description="Selects one of stacked surfaces. Default: the one on the floor's plan."),
    ] = None,
) -> RouteAnswer:
    """A route through known free space, or the reason why there is none."""
    is_partial = may_lack_markers(tablet_map, snapshot)
    response.headers[PARTIAL_HEADER] = str(is_partial).lower()
    query = options.create_request(floor, x, y, z)
    snapshot = select_route_snapshot(request, tablet_map, snapshot, query.body)
    route = tablet_map.answer_route(snapshot, query)
    states = tablet_map.get_trust(snapshot).states
    distance_m = _NEARBY_M + query.body.width_m / 2
    nearby_tiles = list_nearby_tiles(tablet_map.grid, route.points, distance_m)
    tiles = list(range(tablet_map.grid.tile_count)) if route.reason else route.tiles
    return RouteAnswer(
        **vars(replace(route, tiles=tiles)),
        message=REASON_MESSAGES[route.reason] if route.reason else None,
        versions=[snapshot.get_version(tile) for tile in tiles],
        nearby_tiles=nearby_tiles,
        nearby_versions=list(map(snapshot.get_version, nearby_tiles)),
        stale_tile_count=sum(states[tile] == Freshness.STALE for tile in route.tiles),
        may_lack_markers=is_partial,
    )


@router.get("/measurement")
def get_measurement(
    tablet_map: MapDependency,
    snapshot: TileSnapshotDependency,
    first: Position,
    second: Position,
    floor: Annotated[list[int], Query(min_length=2, max_length=2, description="Of each point.")],
) -> Measurement:
    """The points of the building that two points of floor plans select."""
    floors = [tablet_map.get_floor(index) for index in floor]
    ends = tablet_map.resolve_ends(snapshot, floors, [(x, y, z) for x, y, z in (first, second)])
    lowest = min(*floor, *(find_floor_index(tablet_map.layout, end.position[2]) for end in ends))
    tiles = range(
        list_source_tiles(tablet_map.grid, tablet_map.floors[lowest]).start,
        list_source_tiles(tablet_map.grid, tablet_map.floors[max(floor)]).stop,
    )
    return Measurement(
        ends=ends, tiles=list(tiles), versions=list(map(snapshot.get_version, tiles))
    )


def _encode_raster(raster: NDArray[Any]) -> str:
    return base64.b64encode(raster.T.tobytes()).decode()
