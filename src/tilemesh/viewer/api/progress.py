"""How much of each floor is mapped and explored."""

from fastapi import APIRouter, Request

from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    MapDependency,
    TileSnapshotDependency,
    select_route_snapshot,
)
from tilemesh.viewer.floor_areas import measure_areas
from tilemesh.viewer.floor_plan import list_source_tiles
from tilemesh.viewer.routing import DEFAULT_PERSON

router = APIRouter(tags=["status"])


class UnexploredOpening(ApiModel):
    """A boundary at which explored space continues into unexplored space."""

    position: Vector
    outline: list[Vector]
    """Unordered points along the boundary."""


class UnseenSpace(ApiModel):
    """A connected volume of unknown cells of at least 0.5 m³. It may be solid, or outdoors."""

    position: Vector
    minimum: Vector
    maximum: Vector
    volume_m3: float
    has_opening: bool
    """False means that no opening was found, not that there is none."""


class FloorProgress(ApiModel):
    mapped_area_m2: float
    """Area that is not unknown. Like the next two, it omits what lies outside the building."""
    walkable_area_m2: float
    hole_area_m2: float
    total_area_m2: float
    """Area of the tile grid, which may extend past the building."""
    explored_share: float
    """Of the floor's volume in the search box, from 0 to 1. Seen open air counts neither way."""
    unexplored_area_m2: float
    is_complete: bool
    """The floor has no unseen space and no gap in its surface. That says nothing of strength."""
    unseen_spaces: list[UnseenSpace]
    """Largest first."""
    openings: list[UnexploredOpening]
    has_person_route: bool
    """A route for a person of the default size leads from the entrance to this floor."""
    tiles: list[int]
    """The tiles of this floor's plan. `has_person_route` also depends on those of the others."""
    versions: list[int]
    """The version of each of `tiles`."""


@router.get("/progress")
def get_progress(
    request: Request, tablet_map: MapDependency, snapshot: TileSnapshotDependency
) -> list[FloorProgress]:
    """How much of each floor is mapped and explored, and whether a person's route reaches it."""
    snapshot = select_route_snapshot(request, tablet_map, snapshot, DEFAULT_PERSON)
    reachable_floors = tablet_map.list_reachable_floors(snapshot)
    floors = []
    for floor in tablet_map.floors:
        plan = tablet_map.get_floor_plan(snapshot, floor)
        progress = tablet_map.get_progress(snapshot, floor)
        decks = [floor, *tablet_map.list_decks(snapshot, floor)]
        areas = measure_areas(*(tablet_map.get_interior(snapshot, deck) for deck in decks))
        tiles = list(list_source_tiles(tablet_map.grid, floor))
        floors.append(
            FloorProgress(
                mapped_area_m2=areas.mapped_m2,
                walkable_area_m2=areas.walkable_m2,
                hole_area_m2=areas.hole_m2,
                total_area_m2=plan.spaces.size * plan.pixel_m**2,
                explored_share=progress.explored_share,
                unexplored_area_m2=progress.unexplored_area_m2,
                is_complete=progress.is_complete,
                unseen_spaces=[
                    UnseenSpace(
                        position=space.position,
                        minimum=space.minimum,
                        maximum=space.maximum,
                        volume_m3=space.volume_m3,
                        has_opening=bool(space.openings),
                    )
                    for space in progress.unseen_spaces
                ],
                openings=[
                    UnexploredOpening.model_validate(opening, from_attributes=True)
                    for opening in progress.openings
                ],
                has_person_route=floor.index in reachable_floors,
                tiles=tiles,
                versions=list(map(snapshot.get_version, tiles)),
            )
        )
    return floors
