"""Exports as downloads."""

import io
import tempfile
import threading
import zipfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Final, Literal

from fastapi import APIRouter, Depends, HTTPException, Response

from tilemesh.viewer.api.dependencies import Coordinate, MapDependency, SnapshotDependency
from tilemesh.viewer.api.navigation import RouteOptionsDependency
from tilemesh.viewer.exports import SURFACE_EXTENSIONS, check_options_apply, write_export
from tilemesh.viewer.exports.content import ExportContent, Handover

_MEDIA_TYPES: Final = {
    "ply": "application/octet-stream",
    "glb": "model/gltf-binary",
    "las": "application/vnd.las",
    "pdf": "application/pdf",
    "zip": "application/zip",
    "geojson": "application/geo+json",
    "kml": "application/vnd.google-earth.kml+xml",
    "tif.zip": "application/zip",
}
_ZIPPED_SUFFIXES: Final = {"zip": ".pgm", "tif.zip": ".tif"}
_MAX_FACE_COUNT: Final = 10_000_000
"""The server shares the tablet's memory with its node. `tilemesh export` allows more."""
_export_slots = threading.Semaphore(8)
"""Each waiting export holds one of the server's 40 threads."""
_export_lock = threading.Lock()
"""Matplotlib is not thread-safe, and one export at a time bounds the memory in use."""

router = APIRouter(tags=["exports"])


def _read_handover(
    options: RouteOptionsDependency,
    route_floor: int | None = None,
    route_x: Coordinate | None = None,
    route_y: Coordinate | None = None,
    route_z: Coordinate | None = None,
    since_sortie: int | None = None,
) -> Handover:
    if route_floor is not None and route_x is not None and route_y is not None:
        return Handover(
            options.create_request(route_floor, route_x, route_y, route_z), since_sortie
        )
    if (route_floor, route_x, route_y, route_z) != (None,) * 4:
        raise ValueError("a route needs all of route_floor, route_x and route_y")
    return Handover(None, since_sortie)


@router.get(
    "/exports/map.{extension}",
    response_class=Response,
    responses={200: {"content": {media_type: {} for media_type in _MEDIA_TYPES.values()}}},
)
def download_export(
    tablet_map: MapDependency,
    snapshot: SnapshotDependency,
    extension: Literal["ply", "glb", "las", "pdf", "zip", "geojson", "kml", "tif.zip"],
    handover: Annotated[Handover, Depends(_read_handover)],
    floor: int | None = None,
    spacing_m: float | None = None,
) -> Response:
    """The map, or one `floor` of it. `zip` holds ROS occupancy maps, and `tif.zip` GeoTIFFs.

    A PDF also takes a route's target, with the options of `/route`, and `since_sortie`.
    """
    check_options_apply(f".{extension}", spacing_m, handover)
    stem = f"map-{snapshot.t:.0f}s" + ("" if floor is None else f"-floor{floor}")
    with _wait_for_export_lock(), tempfile.TemporaryDirectory() as directory:
        content = ExportContent(tablet_map, snapshot, floor, spacing_m, _MAX_FACE_COUNT, handover)
        if f".{extension}" in SURFACE_EXTENSIONS:
            content.check_surface()
        if suffix := _ZIPPED_SUFFIXES.get(extension):
            name = (f"map_floor{floor:02d}" if floor else "map") + suffix  # As with all floors.
            data = _compress_files(write_export(content, Path(directory, name)))
        else:
            data = write_export(content, Path(directory, f"map.{extension}"))[0].read_bytes()
    headers = {"Content-Disposition": f'attachment; filename="{stem}.{extension}"'}
    return Response(data, headers=headers, media_type=_MEDIA_TYPES[extension])


@contextmanager
def _wait_for_export_lock() -> Iterator[None]:
    if not _export_slots.acquire(blocking=False):
        raise HTTPException(503, "too many exports are waiting; try again shortly")
    try:
        with _export_lock:
            yield
    except OSError as error:
        raise HTTPException(503, f"the tablet cannot write the export's files: {error}") from error
    finally:
        _export_slots.release()


def _compress_files(paths: list[Path]) -> bytes:
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED) as archive:
        for path in paths:
            archive.write(path, path.name)
    return buffer.getvalue()
