"""Pictures of the map from any position."""

import base64
import io
from typing import Annotated

from fastapi import APIRouter, Query
from PIL import Image

from tilemesh.graphics.pictures import aim_camera
from tilemesh.viewer.api.dependencies import ApiModel, MapDependency, SnapshotDependency

router = APIRouter(tags=["pictures"])

_Point = Annotated[list[float], Query(description="x, y and z in metres.")]


class Picture(ApiModel):
    t: float
    tiles: list[int]
    """The tiles in the field of view."""
    versions: list[int]
    """One for each of `tiles`."""
    jpeg: str
    """In base64. Where no surface is mapped, it is dark blue."""


@router.get("/picture")
def get_picture(
    tablet_map: MapDependency,
    snapshot: SnapshotDependency,
    position: _Point,
    look_at: _Point,
    fov_deg: float = 80,
    width: int = 960,
    height: int = 720,
) -> Picture:
    """The map as an upright camera with a horizontal field of `fov_deg` would see it."""
    camera, grid = aim_camera(position, look_at, fov_deg, width, height), tablet_map.grid
    tiles, buffer = camera.select_tiles(grid, range(grid.tile_count)), io.BytesIO()
    Image.fromarray(tablet_map.render_picture(snapshot, camera)).save(buffer, "jpeg", quality=90)
    return Picture(
        t=snapshot.t,
        tiles=tiles,
        versions=list(map(snapshot.get_version, tiles)),
        jpeg=base64.b64encode(buffer.getvalue()).decode(),
    )
