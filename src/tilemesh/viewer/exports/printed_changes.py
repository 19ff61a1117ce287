"""The building's changes, as outlines on a printed plan and as a list."""

from collections.abc import Iterator
from typing import Any, Final

import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.lines import Line2D
from matplotlib.patches import Patch, Rectangle

from tilemesh.viewer.comparison import Comparison
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.printed_lists import Line, PrintedList, wrap_entry
from tilemesh.viewer.exports.printed_spaces import HOLE_ZORDER
from tilemesh.viewer.floor_warnings import MAX_CHANGE_COUNT, describe_change
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.time_text import format_clock

_STYLE: Final[dict[str, Any]] = {"fill": False, "lw": 2, "zorder": HOLE_ZORDER + 1}
_UNCOMPARED_STYLE: Final[dict[str, Any]] = {"color": "#7a1fa2", "lw": 0.8, "zorder": 2}
_LABEL_STYLE: Final[dict[str, Any]] = {
    "textcoords": "offset points",
    "annotation_clip": False,
    "size": 7,
    "ha": "center",
    "va": "bottom",
    "bbox": {"boxstyle": "square,pad=0.1", "color": "white", "alpha": 0.7},
    "zorder": HOLE_ZORDER + 1,
}
_CROSS: Final = np.array([(0, 0), (1, 1), (0, 1), (1, 0), (0, 0), (0, 1), (1, 1), (1, 0)])


def draw_changes(axes: Axes, content: ExportContent, floor: Floor) -> None:
    """Outline the floor's changes, and label those that are on another of its plans."""
    grid, comparison = content.map.grid, content.comparison
    for tile in comparison.floors[floor.index].uncompared_tiles if comparison else ():
        points = _CROSS * grid.tile_size_m[:2] + grid.get_tile_origin(tile)[:2]
        axes.plot(*points.T, **_UNCOMPARED_STYLE)
    for change in (change for change in content.changes if change.floor == floor.index):
        size_m = np.subtract(change.maximum, change.minimum)
        axes.add_artist(Rectangle(change.minimum, *size_m, **_STYLE))
        deck = content.map.select_change_level(content.snapshot, change).deck
        if deck != floor.deck:
            label = f"Changed, {'above' if deck > floor.deck else 'below'}"
            position = change.minimum[0] + size_m[0] / 2, change.maximum[1]
            axes.annotate(label, position, (0, 3), **_LABEL_STYLE)


def list_change_handles(comparison: Comparison | None) -> list[Artist]:
    if comparison is None:
        return [Patch(label="Changed", **_STYLE)]
    return [
        Patch(label=f"Changed since sortie {comparison.since_sortie}", **_STYLE),
        Line2D([], [], label="Not compared", marker="x", ms=14, ls="", **_UNCOMPARED_STYLE),
    ]


def create_change_list(content: ExportContent) -> PrintedList:
    """Without a comparison, it is empty unless a sheet has too many changes to name them."""
    if comparison := content.comparison:
        return PrintedList(f"Changes since sortie {comparison.since_sortie}", _list_lines(content))
    floors = [change.floor for change in content.changes]
    is_needed = any(floors.count(floor.index) > MAX_CHANGE_COUNT for floor in content.floors)
    return PrintedList("Changes", _list_lines(content) if is_needed else ())


def _list_lines(content: ExportContent) -> Iterator[Line]:
    if comparison := content.comparison:
        yield Line(
            f"Compared with the map of {format_clock(comparison.since_s)}. "
            "A change shows only where scouts have looked both then and since."
        )
    for floor in content.floors:
        changes = [change for change in content.changes if change.floor == floor.index]
        paragraphs = [
            describe_change(content.map, content.snapshot, change)
            + " That sortie did not see it. It may be older." * change.may_be_older
            for change in changes
        ]
        paragraphs = paragraphs or ["No change has been found."]
        if comparison:
            coverage = comparison.floors[floor.index]
            paragraphs.append(
                f"Not compared: {len(coverage.uncompared_tiles)} of {coverage.tile_count} tiles, "
                f"and {coverage.uncompared_floor_m2:g} m² of floor in the others."
            )
        yield from wrap_entry(f"Floor {floor.index}", paragraphs)
