"""Tile content. Every response names its version, and none is below the requested minimum."""

import io
import struct
from collections.abc import Callable, Iterator
from typing import Annotated, Any, Final, Literal

import numpy as np
from fastapi import APIRouter, Depends, HTTPException, Query, Response
from numpy.typing import NDArray

from tilemesh.graphics.pictures import ColoredMesh
from tilemesh.graphics.pinhole import Pixels
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.viewer.api.dependencies import ApiModel, GuardDependency, MapDependency
from tilemesh.viewer.atlas import TexturedMesh, bake_atlas
from tilemesh.viewer.floor_photo import render_tile_photo
from tilemesh.viewer.observation import ObservationTimes, OlderFloor
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.uncertainty import find_unconstrained_axis

MAX_BATCH_TILE_COUNT: Final = 64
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
    """`received`, `stale`, `unavailable`, `unmapped` or `waiting`."""
    is_cut_off: bool
    """The tile's shard or its floor is silent."""
    cut_off_since_s: float | None
    """Mission time of the last contact with it."""
    observed_s: float | None
    """As in the status's `tile_observed_s`."""
    older_floor: list[OlderFloor]
    """The floor for which `observed_s` does not hold."""
    received_s: float | None
    """Mission time at which the view arrived."""
    age_s: float | None
    """Time since the view arrived."""
    evidence_m2: float
    """The area of surface that drones have observed in the tile."""
    unconstrained_axis: Literal["x", "y", "xy"] | None
    """No surface nearby faces it, so along it the tile's position rests on odometry alone."""
    cells: list[list[list[int]]]
    """Indexed [x][y][z]. 0: unknown; 1: free; 2: occupied."""


@router.get("/tiles/{tile}", responses={409: {"description": "No view at `min_version` yet"}})
def get_tile(
    tablet_map: MapDependency,
    guard: GuardDependency,
    tile: int,
    min_version: Annotated[int, Query(ge=0)] = 0,
) -> Tile:
    """One tile's version, age, evidence, state and cells."""
    _check_tile(tablet_map, tile)
    snapshot = guard.verify_tiles([tile])
    version = snapshot.get_version(tile)
    if version < min_version:
        raise HTTPException(
            409,
            f"tile {tile} is unavailable at min_version {min_version}; the tablet has {version}",
        )
    trust = tablet_map.get_trust(snapshot)
    view = snapshot.views.get(tile)
    geometry = tablet_map.get_geometry(view) if view else None
    times = ObservationTimes(tablet_map.layout, snapshot)
    return Tile(
        tile=tile,
        version=version,
        digest=f"{view.digest:08x}" if view else None,
        quality=view.quality.name.lower() if view else None,
        state=trust.states[tile].name.lower(),
        is_cut_off=tile in trust.cut_off_tiles,
        cut_off_since_s=trust.cut_off_tiles.get(tile),
        observed_s=times.get_tile_time(tile),
        older_floor=[item for item in times.list_older_floor() if item.tile == tile],
        received_s=view.t if view else None,
        age_s=snapshot.t - view.t if view else None,
        evidence_m2=geometry.evidence_m2 if geometry else 0,
        unconstrained_axis=find_unconstrained_axis(
            tablet_map.grid, snapshot, tile, tablet_map.get_geometry
        ),
        cells=(geometry.cells if geometry else np.zeros(TILE_CELLS, int)).tolist(),
    )


class _TileBatch:
    """The tiles of one request. Each record of the response starts with three uint32."""

    def __init__(
        self,
        tablet_map: MapDependency,
        guard: GuardDependency,
        tile: Annotated[list[int], Query(max_length=MAX_BATCH_TILE_COUNT)],
        min_version: Annotated[
            list[int] | None, Query(description="One for each `tile`. Default: 0.")
        ] = None,
    ) -> None:
        self._map, self._snapshot, self._tiles = tablet_map, guard.verify_tiles(tile), tile
        self._min_versions = min_version or [0] * len(tile)
        if (count := len(self._min_versions)) != len(tile):
            raise ValueError(f"got {count} min_version values for {len(tile)} tiles")

    def create_response(
        self, encode_body: Callable[[int, Surface], bytes], count_fields: int
    ) -> Response:
        """The body of a tile that has no surface, or is unavailable, is `count_fields` zeros."""
        parts = []
        for tile, min_version in zip(self._tiles, self._min_versions, strict=True):
            _check_tile(self._map, tile)
            version, body = self._snapshot.get_version(tile), bytes(4 * count_fields)
            if version >= max(min_version, 1):
                surface = self._map.get_geometry(self._snapshot.views[tile]).surface
                body = encode_body(tile, surface) if len(surface.faces) else body
            parts += [struct.pack("<3I", tile, version, version >= min_version), body]
        return Response(b"".join(parts), media_type=_BINARY)


_BatchDependency = Annotated[_TileBatch, Depends()]


@router.get("/surfaces", response_class=Response, responses={200: {"content": {_BINARY: {}}}})
def get_surfaces(batch: _BatchDependency) -> Response:
    """The coloured triangles of several tiles, as one little-endian record for each.

    A record is five uint32 (tile, version, is_available, vertex_count, face_count),
    then 3 float32 for each vertex, RGBA bytes for each vertex, and 3 uint32 for each face.
    Faces ascend by their lowest z. A tile below its `min_version` has is_available 0 and no
    geometry.
    """
    return batch.create_response(
        lambda _, surface: _encode_mesh(surface, _add_alpha(surface.colors)), count_fields=2
    )


def decode_surfaces(data: bytes) -> Iterator[tuple[int, Surface]]:
    """Yield each tile of an answer of `get_surfaces`."""
    stream = io.BytesIO(data)
    while header := stream.read(20):
        tile, _, _, vertex_count, face_count = struct.unpack("<5I", header)
        vertices = np.frombuffer(stream.read(12 * vertex_count), "<f4").reshape(-1, 3)
        colors = np.frombuffer(stream.read(4 * vertex_count), np.uint8).reshape(-1, 4)
        faces = np.frombuffer(stream.read(12 * face_count), "<i4").reshape(-1, 3)
        yield tile, Surface(vertices, faces, colors[:, :3])


@router.get("/textures", response_class=Response, responses={200: {"content": {_BINARY: {}}}})
def get_textures(tablet_map: MapDependency, batch: _BatchDependency) -> Response:
    """The textured triangles of several tiles.

    A record is as for `/surfaces`, with u and v as two uint16 (0 to 65535) in place of each
    colour. Two uint32 (width, height) and the image's RGBA rows follow, from v = 0.
    """

    def encode_body(_: int, surface: Surface) -> bytes:
        source = ColoredMesh(surface.vertices, surface.faces, surface.sample_colors)
        mesh = bake_atlas(source, tablet_map.grid)
        uvs = np.rint(mesh.uvs * 0xFFFF).astype("<u2")
        return _encode_mesh(mesh, uvs) + _encode_image(_add_alpha(mesh.image))

    return batch.create_response(encode_body, count_fields=4)


@router.get(
    "/floors/{floor}/photos", response_class=Response, responses={200: {"content": {_BINARY: {}}}}
)
def get_photos(tablet_map: MapDependency, batch: _BatchDependency, floor: int) -> Response:
    """Each tile's part of a floor's photograph from above.

    A record is five little-endian uint32 (tile, version, is_available, width, height), then RGBA
    rows by ascending y. A pixel without surface is transparent. Draw higher tiles over lower ones.
    """
    grid, selected_floor = tablet_map.grid, tablet_map.get_floor(floor)
    return batch.create_response(
        lambda tile, surface: _encode_image(render_tile_photo(grid, tile, surface, selected_floor)),
        count_fields=2,
    )


def _encode_mesh(mesh: Surface | TexturedMesh, attributes: NDArray[Any]) -> bytes:
    faces = mesh.faces[np.argsort(mesh.vertices[mesh.faces, 2].min(axis=1))]
    arrays = mesh.vertices.astype("<f4"), attributes, faces.astype("<u4")
    header = struct.pack("<2I", len(mesh.vertices), len(faces))
    return b"".join([header, *(array.tobytes() for array in arrays)])


def _encode_image(pixels: Pixels) -> bytes:
    return struct.pack("<2I", pixels.shape[1], pixels.shape[0]) + pixels.tobytes()


def _add_alpha(colors: Pixels) -> Pixels:
    return np.insert(colors, 3, 255, axis=-1)


def _check_tile(tablet_map: TabletMap, tile: int) -> None:
    if not 0 <= tile < tablet_map.grid.tile_count:
        raise HTTPException(
            404, f"tile must be from 0 to {tablet_map.grid.tile_count - 1}, got {tile}"
        )
