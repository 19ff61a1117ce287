"""Writes the tablet's map to files, in the format that the file extension names."""

import glob
import importlib
import logging
import math
import tempfile
from collections.abc import Callable
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

import numpy as np
import yaml
from PIL import Image

from tilemesh.graphics.pictures import BACKGROUND_COLOR, Camera
from tilemesh.runtime.disk import sync_path
from tilemesh.scenario.extras import require_extra
from tilemesh.viewer.archive import Snapshot, find_tablet_directory
from tilemesh.viewer.exports.content import NO_HANDOVER, ExportContent, Handover
from tilemesh.viewer.floor_warnings import list_record_warnings
from tilemesh.viewer.tablet_map import TabletMap

_WRITERS: Final = {
    ".ply": ("meshes", "write_ply"),
    ".glb": ("meshes", "write_glb"),
    ".las": ("point_cloud", "write_las"),
    ".pdf": ("printed_plans", "write_pdf"),
    ".pgm": ("occupancy_maps", "write_occupancy_maps"),
    ".yaml": ("occupancy_maps", "write_occupancy_maps"),
    ".geojson": ("gis.geojson", "write_geojson"),
    ".kml": ("gis.kml", "write_kml"),
    ".tif": ("gis.geotiff", "write_geotiffs"),
    ".mcap": ("recording", "write_mcap"),
}
"""Module and function by extension. Each is imported on use, since their libraries load slowly."""
SURFACE_EXTENSIONS: Final = (".ply", ".las")
"""Formats whose writers accept a map with no surface, and then write an empty file."""
_PICTURE_EXTENSIONS: Final = (".png", ".jpg", ".jpeg")
_logger = logging.getLogger(__name__)


def export_map(
    run_directory: Path | str,
    output_path: Path | str,
    at_s: float | None = None,
    floor: int | None = None,
    spacing_m: float | None = None,
    tablet: int | None = None,
    handover: Handover = NO_HANDOVER,
) -> list[Path]:
    """Write the map that the tablet held at mission time `at_s` (default: the end).

    `floor` restricts the export to one floor. `spacing_m` divides triangles until no edge is
    longer. `tablet` is a tablet's number, by default one that ran to the end. Returns the paths
    written. Raises ValueError for bad input, and then leaves existing files unchanged.
    """
    output_path = Path(output_path)
    if output_path.suffix.lower() not in _WRITERS:
        raise ValueError(
            f"output {output_path.name!r} must have one of the extensions {', '.join(_WRITERS)}"
        )
    check_options_apply(output_path.suffix.lower(), spacing_m, handover)
    tablet_map, snapshot = _read_map(Path(run_directory), at_s, tablet)
    with closing(tablet_map.archive):
        content = ExportContent(tablet_map, snapshot, floor, spacing_m, handover=handover)
        if content.may_lack_markers:
            _logger.warning(
                "%s may lack markers, since this tablet cannot prove that it has all saved ones",
                output_path,
            )
        _log_record_warnings(output_path, content.snapshot)
        if output_path.suffix.lower() in SURFACE_EXTENSIONS:
            try:
                content.check_surface()
            except ValueError as error:
                _logger.warning("%s is empty: %s", output_path, error)
        paths = _replace_files(output_path, partial(write_export, content))
    if output_path.suffix.lower() in (".pgm", ".yaml"):
        _remove_stale_decks(paths)
    elif output_path.suffix.lower() == ".tif":
        _remove_stale_deck_images(paths)
    return paths


def export_picture(
    run_directory: Path,
    output_path: Path,
    camera: Camera,
    at_s: float | None = None,
    tablet: int | None = None,
) -> None:
    """Write what `camera` sees of the map at mission time `at_s`; raises as `export_map` does."""
    if output_path.suffix.lower() not in _PICTURE_EXTENSIONS:
        raise ValueError(
            f"output {output_path.name!r} must end in one of {', '.join(_PICTURE_EXTENSIONS)}"
        )
    tablet_map, snapshot = _read_map(run_directory, at_s, tablet)
    tablet_map.archive.close()
    _log_record_warnings(output_path, snapshot)
    pixels = tablet_map.render_picture(snapshot, camera)
    if (pixels == BACKGROUND_COLOR).all():
        grid = tablet_map.grid
        corner = np.add(grid.origin, np.multiply(grid.shape, grid.tile_size_m))
        bounds = np.round([grid.origin, corner], 1).tolist()
        _logger.warning("%s shows no surface; the map's bounds are %s", output_path, bounds)

    def write_picture(path: Path) -> list[Path]:
        Image.fromarray(pixels).save(path, quality=90)
        return [path]

    _replace_files(output_path, write_picture)


def check_options_apply(extension: str, spacing_m: float | None, handover: Handover) -> None:
    if handover != NO_HANDOVER and extension != ".pdf":
        raise ValueError(f"a route and since_sortie apply to .pdf, not to {extension}")
    if spacing_m is not None and extension not in (".glb", *SURFACE_EXTENSIONS):
        raise ValueError(f"spacing_m applies to .ply, .glb and .las, not to {extension}")


def write_export(content: ExportContent, path: Path) -> list[Path]:
    """Write `content` into the empty directory of `path`, and return the files."""
    module, function = _WRITERS[path.suffix.lower()]
    if path.suffix.lower() == ".mcap":
        require_extra("foxglove", "An MCAP export")
    getattr(importlib.import_module(f"{__name__}.{module}"), function)(content, path)
    return sorted(path.parent.iterdir())


def _remove_stale_decks(paths: list[Path]) -> None:
    """An earlier export's map of a deck that has no plan now would be free where it has fallen."""
    for path in paths:
        for other in path.parent.glob(f"{glob.escape(path.stem)}_deck*.yaml"):
            if other not in paths and _is_deck_description(other):
                for stale_path in (other.with_suffix(".pgm"), other):
                    stale_path.unlink(missing_ok=True)
                    _logger.warning("removed %s, since that deck is not on this map", stale_path)


def _remove_stale_deck_images(paths: list[Path]) -> None:
    for path in paths:
        for other in set(path.parent.glob(f"{glob.escape(path.stem)}_deck_*cm.tif")) - {*paths}:
            if b'"deck_height_m"' in other.read_bytes():
                other.unlink()
                _logger.warning("removed %s, since that deck is not on this map", other)


def _is_deck_description(path: Path) -> bool:
    """The user may have given a deck's file name to a floor's export or another program's map."""
    try:
        description = yaml.safe_load(path.read_bytes())
    except (OSError, ValueError, yaml.YAMLError):
        return False
    keys = description.keys() if isinstance(description, dict) else set()
    return "mission_time_s" in keys and not keys.isdisjoint({"deck_height_m", "deck"})


def _log_record_warnings(output_path: Path, snapshot: Snapshot) -> None:
    for warning in list_record_warnings(snapshot):
        _logger.warning("%s: %s", output_path, warning)


def _read_map(
    run_directory: Path, at_s: float | None, tablet: int | None
) -> tuple[TabletMap, Snapshot]:
    if at_s is not None and not at_s >= 0:
        raise ValueError(f"at_s must be 0 or greater, got {at_s}")
    tablet_map = TabletMap(find_tablet_directory(run_directory, tablet))
    return tablet_map, tablet_map.archive.read_snapshot(math.inf if at_s is None else at_s)


def _replace_files(output_path: Path, write_files: Callable[[Path], list[Path]]) -> list[Path]:
    """Write into a staging directory, and move only complete files beside `output_path`."""
    try:
        output_path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=output_path.parent, prefix=".export-") as staging:
            paths = write_files(Path(staging) / output_path.name)
            # Otherwise a power cut could leave neither the old file nor the new.
            for path in paths:
                sync_path(path)
            paths = [path.replace(output_path.with_name(path.name)) for path in paths]
        sync_path(output_path.parent)
        return paths
    except OSError as error:
        raise ValueError(f"cannot write {output_path}: {error.strerror}") from error
