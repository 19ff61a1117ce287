"""Writes the tablet's map to files, in the format that the file extension names."""

import importlib
import logging
import math
import tempfile
from contextlib import closing
from pathlib import Path
from typing import Final

from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.tablet_map import TabletMap

_WRITERS: Final = {
    ".ply": ("meshes", "write_ply"),
    ".glb": ("meshes", "write_glb"),
    ".las": ("point_cloud", "write_las"),
    ".pdf": ("printed_plans", "write_pdf"),
    ".pgm": ("occupancy_maps", "write_occupancy_maps"),
    ".yaml": ("occupancy_maps", "write_occupancy_maps"),
}
"""Module and function by extension. Each is imported on use, since their libraries load slowly."""
SURFACE_EXTENSIONS: Final = (".ply", ".las")
"""Formats whose writers accept a map with no surface, and then write an empty file."""
_logger = logging.getLogger(__name__)


def export_map(
    run_directory: Path | str,
    output_path: Path | str,
    at_s: float | None = None,
    floor: int | None = None,
) -> list[Path]:
    """Write the map that the tablet held at mission time `at_s` (default: the end).

    `floor` restricts the export to one floor. Returns the paths written. Raises ValueError for
    bad input, and then leaves existing files unchanged.
    """
    output_path = Path(output_path)
    if output_path.suffix.lower() not in _WRITERS:
        raise ValueError(
            f"output {output_path.name!r} must have one of the extensions {', '.join(_WRITERS)}"
        )
    if at_s is not None and not at_s >= 0:
        raise ValueError(f"at_s must be 0 or greater, got {at_s}")
    tablet_map = TabletMap(find_tablet_directory(Path(run_directory)))
    with closing(tablet_map.archive) as archive:
        content = ExportContent(
            tablet_map, archive.read_snapshot(math.inf if at_s is None else at_s), floor
        )
    if output_path.suffix.lower() in SURFACE_EXTENSIONS:
        try:
            content.check_surface()
        except ValueError as error:
            _logger.warning("%s is empty: %s", output_path, error)
    try:
        output_path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=output_path.parent, prefix=".export-") as staging:
            paths = write_export(content, Path(staging) / output_path.name)
            return [path.replace(output_path.with_name(path.name)) for path in paths]
    except OSError as error:
        raise ValueError(f"cannot write {output_path}: {error.strerror}") from error


def write_export(content: ExportContent, path: Path) -> list[Path]:
    """Write `content` into the empty directory of `path`, and return the files."""
    module, function = _WRITERS[path.suffix.lower()]
    getattr(importlib.import_module(f"{__name__}.{module}"), function)(content, path)
    return sorted(path.parent.iterdir())
