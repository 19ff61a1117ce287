"""Where the building differs from the earlier map."""

from collections.abc import Iterable
from dataclasses import dataclass

from fastapi import APIRouter

from tilemesh.viewer.api.dependencies import ApiModel, MapDependency, TileSnapshotDependency
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.changes import Change
from tilemesh.viewer.comparison import FloorCoverage, compare_with_sortie
from tilemesh.viewer.floor_plan import list_source_tiles
from tilemesh.viewer.tablet_map import TabletMap

router = APIRouter(tags=["changes"])


@dataclass(frozen=True, kw_only=True)
class VersionedChange(Change):
    """An area that differs from the earlier map, with the `versions` of the `tiles` around it."""

    level_m: float
    """Of the floor or deck whose plan shows it."""
    tiles: list[int]
    versions: list[int]


class ComparisonAnswer(ApiModel):
    since_sortie: int
    since_s: float
    """The mission time of the tablet's last record of that sortie."""
    changes: list[VersionedChange]
    """The latest comes first."""
    floors: list[FloorCoverage]


@router.get("/changes")
def list_changes(
    tablet_map: MapDependency, snapshot: TileSnapshotDependency
) -> list[VersionedChange]:
    """Where surface has gone or moved, or debris has appeared. The latest comes first."""
    return _add_versions(tablet_map, snapshot, tablet_map.list_changes(snapshot))


@router.get("/comparison")
def get_comparison(
    tablet_map: MapDependency, snapshot: TileSnapshotDependency, since_sortie: int
) -> ComparisonAnswer:
    """The changes since one of the status's earlier `sorties`, and where none could be seen."""
    comparison = compare_with_sortie(tablet_map, snapshot, since_sortie)
    return ComparisonAnswer(
        since_sortie=since_sortie,
        since_s=comparison.since_s,
        changes=_add_versions(tablet_map, snapshot, comparison.changes),
        floors=comparison.floors,
    )


def _add_versions(
    tablet_map: TabletMap, snapshot: Snapshot, changes: Iterable[Change]
) -> list[VersionedChange]:
    grid, versioned_changes = tablet_map.grid, []
    for change in changes:
        tiles = [
            tile
            for tile in list_source_tiles(grid, tablet_map.floors[change.floor])
            if all(
                change.minimum[axis] - grid.tile_size_m[axis] < low < change.maximum[axis]
                for axis, low in enumerate(grid.get_tile_origin(tile)[:2])
            )
        ]
        versions = list(map(snapshot.get_version, tiles))
        deck = tablet_map.select_change_level(snapshot, change)
        versioned_changes.append(
            VersionedChange(**vars(change), level_m=deck.level_m, tiles=tiles, versions=versions)
        )
    return versioned_changes
