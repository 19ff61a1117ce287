"""Tile content. Every response names its version, and none is below the requested minimum."""

import struct
from typing import Annotated, Final

import numpy as np
from fastapi import APIRouter, HTTPException, Query, Response

from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.viewer.api.dependencies import ApiModel, MapDependency, SnapshotDependency
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.tablet_map import TabletMap

MAX_BATCH_TILE_COUNT: Final = 64
_RECORD_HEADER: Final = struct.Struct("<5I")
_BINARY: Final = "application/octet-stream"

router = APIRouter(tags=["tiles"])


class Tile(ApiModel):
    tile: int
    version: int
    """0 if the tablet holds no view."""
    digest: str | None
    """Digest of the tile's state at `version`, as in the run's history."""
    quality: str | None
    state: str
    """`current`, `stale`, `unavailable`, `unmapped` or `waiting`."""
    is_cut_off: bool
    """The tile's shard, its floor or its nearest scout is silent."""
    cut_off_since_s: float | None
    """Mission time of the last contact with it."""
    received_s: float | None
    """Mission time at which the view arrived."""
    age_s: float | None
    """Time since the view arrived."""
    evidence_m2: float
    """The area of surface that drones have observed in the tile."""
    cells: list[list[list[int]]]
    """Indexed [x][y][z]. 0: unknown; 1: free; 2: occupied."""


@router.get("/tiles/{tile}", responses={409: {"description": "No view at `min_version` yet"}})
def get_tile(
    tablet_map: MapDependency,
    snapshot: SnapshotDependency,
    tile: int,
    min_version: Annotated[int, Query(ge=0)] = 0,
) -> Tile:
    """One tile's version, age, evidence, state and cells."""
    _check_tile(tablet_map, tile)
    version = snapshot.get_version(tile)
    if version < min_version:
        raise HTTPException(
            409,
            f"tile {tile} is unavailable at min_version {min_version}; the tablet has {version}",
        )
    trust = tablet_map.get_trust(snapshot)
    view = snapshot.views.get(tile)
    geometry = tablet_map.get_geometry(view) if view else None
    return Tile(
        tile=tile,
        version=version,
        digest=f"{view.digest:08x}" if view else None,
        quality=view.quality.name.lower() if view else None,
        state=trust.states[tile].name.lower(),
        is_cut_off=tile in trust.cut_off_tiles,
        cut_off_since_s=trust.cut_off_tiles.get(tile),
        received_s=view.t if view else None,
        age_s=snapshot.t - view.t if view else None,
        evidence_m2=geometry.evidence_m2 if geometry else 0,
        cells=(geometry.cells if geometry else np.zeros(TILE_CELLS, int)).tolist(),
    )


@router.get("/surfaces", response_class=Response, responses={200: {"content": {_BINARY: {}}}})
def get_surfaces(
    tablet_map: MapDependency,
    snapshot: SnapshotDependency,
    tile: Annotated[list[int], Query(max_length=MAX_BATCH_TILE_COUNT)],
    min_version: Annotated[
        list[int] | None, Query(description="One for each `tile`. Default: 0.")
    ] = None,
) -> Response:
    """The coloured triangles of several tiles, as one little-endian record for each.

    A record is five uint32 (tile, version, is_available, vertex_count, face_count),
    then 3 float32 for each vertex, RGBA bytes for each vertex, and 3 uint32 for each face.
    Faces ascend by their lowest z. A tile below its `min_version` has is_available 0 and no
    geometry.
    """
    min_versions = min_version or [0] * len(tile)
    if len(min_versions) != len(tile):
        raise ValueError(f"got {len(min_versions)} min_version values for {len(tile)} tiles")
    records = (
        _encode_record(tablet_map, snapshot, *pair) for pair in zip(tile, min_versions, strict=True)
    )
    return Response(b"".join(records), media_type=_BINARY)


def _encode_record(tablet_map: TabletMap, snapshot: Snapshot, tile: int, min_version: int) -> bytes:
    _check_tile(tablet_map, tile)
    version = snapshot.get_version(tile)
    fields = (tile, version, version >= min_version)
    if version < max(min_version, 1):
        return _RECORD_HEADER.pack(*fields, 0, 0)
    surface = tablet_map.get_geometry(snapshot.views[tile]).surface
    faces = surface.faces[np.argsort(surface.vertices[surface.faces, 2].min(axis=1))]
    colors = np.full((len(surface.colors), 4), 255, np.uint8)
    colors[:, :3] = surface.colors
    return b"".join(
        (
            _RECORD_HEADER.pack(*fields, len(surface.vertices), len(surface.faces)),
            surface.vertices.astype("<f4").tobytes(),
            colors.tobytes(),
            faces.astype("<u4").tobytes(),
        )
    )


def _check_tile(tablet_map: TabletMap, tile: int) -> None:
    if not 0 <= tile < tablet_map.grid.tile_count:
        raise HTTPException(
            404, f"tile must be from 0 to {tablet_map.grid.tile_count - 1}, got {tile}"
        )
