"""Floor plans for printing: one A4 page for each floor, followed by the markers' notes."""

from pathlib import Path
from typing import Any, Final

import matplotlib
import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.colors import to_rgba
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch, Rectangle
from matplotlib.transforms import ScaledTranslation

from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.printed_notes import PAGE_INCHES, format_clock, write_note_pages
from tilemesh.viewer.exports.printed_symbols import Symbol, draw_symbols
from tilemesh.viewer.floor_plan import LEGEND, FloorPlan, Space
from tilemesh.viewer.floors import Floor, find_floor_index, list_layer_tiles
from tilemesh.viewer.trust import Freshness, Trust, assess_tiles

_METRES_PER_INCH: Final = 0.0254
_MAP_INCHES: Final = (7.1, 7.9)
_MAP_TOP_INCHES: Final = 10.3
_SCALE_STEPS: Final = (1, 1.25, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10)
_STALE_COLOR: Final = "#7a1fa2"
_MARKER_STYLES: Final = {
    "victim": ("P", "#c2007a"),
    "hazard": ("^", "#b85300"),
    "note": ("o", "#0b57d0"),
}
_ENTRANCE_STYLE: Final = ("s", "#008a3c")
_SETTINGS: Final[dict[Any, Any]] = {
    "pdf.fonttype": 42,
    "text.parse_math": False,
    "text.usetex": False,
    "font.size": 9,
}
"""Embedded TrueType keeps text selectable, and dollar signs in notes start no formula."""


def write_pdf(content: ExportContent, path: Path) -> None:
    trust = assess_tiles(content.map.layout, content.snapshot)
    with matplotlib.rc_context(_SETTINGS), PdfPages(path, metadata={"Title": "Floor plans"}) as pdf:
        for floor in content.floors:
            pdf.savefig(_draw_page(content, floor, trust))
        write_note_pages(pdf, content.markers)


def _draw_page(content: ExportContent, floor: Floor, trust: Trust) -> Figure:
    plan = content.map.get_floor_plan(content.snapshot, floor)
    figure = Figure(figsize=PAGE_INCHES)
    size_m = np.array(plan.spaces.shape) * plan.pixel_m
    scale = _round_up_scale(max(size_m / _METRES_PER_INCH / _MAP_INCHES))
    width, height = size_m / _METRES_PER_INCH / scale / PAGE_INCHES
    axes = figure.add_axes(
        ((1.04 - width) / 2, _MAP_TOP_INCHES / PAGE_INCHES[1] - height, width, height)
    )
    _draw_plan(axes, content, plan)
    stale_count = _draw_stale_tiles(axes, content, floor, trust)
    draw_symbols(axes, _list_symbols(content, floor))
    _draw_scale_bar(axes, float(size_m[0]))
    _draw_header(figure, content, plan, scale, stale_count)
    figure.legend(
        handles=_list_legend_handles(),
        loc="lower center",
        bbox_to_anchor=(0.5, 0.04),
        ncols=3,
        fontsize=10,
    )
    return figure


def _draw_header(
    figure: Figure, content: ExportContent, plan: FloorPlan, scale: float, stale_count: int
) -> None:
    floor = plan.floor
    figure.text(0.07, 0.945, f"Floor {floor.index}", size=22, weight="bold")
    figure.text(
        0.07,
        0.905,
        f"Mission time {format_clock(content.snapshot.t)}    Level {floor.level_m:.1f} m    "
        f"Scale 1:{scale:g} on A4 at 100%\n"
        f"Mapped {plan.measure_mapped_area():,.0f} m²    Stale or unavailable tiles: {stale_count}",
        size=11,
        linespacing=1.5,
    )


def _round_up_scale(value: float) -> float:
    decade = 10.0 ** np.floor(np.log10(value))
    return float(next(step for step in _SCALE_STEPS if step * decade >= value) * decade)


def _draw_plan(axes: Axes, content: ExportContent, plan: FloorPlan) -> None:
    x, y, _ = content.map.grid.origin
    width, depth = np.array(plan.spaces.shape) * plan.pixel_m
    axes.add_patch(
        Rectangle(
            (x, y),
            width,
            depth,
            zorder=0,
            linewidth=0,
            hatch="////",
            facecolor=LEGEND[Space.UNKNOWN][1],
        )
    )
    colors = np.array([to_rgba(LEGEND[space][1], float(space != Space.UNKNOWN)) for space in Space])
    axes.imshow(
        colors[plan.spaces.T],
        origin="lower",
        extent=(x, x + width, y, y + depth),
        interpolation="none",
        zorder=1,
    )
    axes.set(xlabel="x (m)", ylabel="y (m)", autoscale_on=False)


def _draw_stale_tiles(axes: Axes, content: ExportContent, floor: Floor, trust: Trust) -> int:
    grid = content.map.grid
    tiles = [
        tile
        for tile in list_layer_tiles(grid, floor.layers)
        if trust.states[tile] in (Freshness.STALE, Freshness.UNAVAILABLE)
    ]
    for tile in tiles:
        corner = grid.get_tile_origin(tile)[:2]
        axes.add_patch(
            Rectangle(
                corner,
                *grid.tile_size_m[:2],
                fill=False,
                color=_STALE_COLOR,
                linestyle="--",
                zorder=2,
            )
        )
    return len(tiles)


def _list_symbols(content: ExportContent, floor: Floor) -> list[Symbol]:
    symbols = [
        Symbol(m.position[:2], f"{m.kind.capitalize()} {m.id}", *_MARKER_STYLES[m.kind])
        for m in content.markers
        if m.floor == floor.index
    ]
    layout = content.map.layout
    if find_floor_index(layout, layout.entrance[2]) == floor.index:
        symbols.append(Symbol(layout.entrance[:2], "Entrance", *_ENTRANCE_STYLE))
    return symbols


def _draw_scale_bar(axes: Axes, width_m: float) -> None:
    length_m = 10.0 ** np.floor(np.log10(width_m / 2))
    transform = axes.transAxes + ScaledTranslation(0, -0.6, axes.figure.dpi_scale_trans)
    axes.plot(
        [0, length_m / width_m],
        [0, 0],
        "k",
        linewidth=5,
        solid_capstyle="butt",
        transform=transform,
        clip_on=False,
    )
    axes.text(length_m / width_m, 0, f"  {length_m:g} m", va="center", size=11, transform=transform)


def _list_legend_handles() -> list[Artist]:
    areas = [
        Patch(
            facecolor=color,
            edgecolor="black",
            hatch="////" if space == Space.UNKNOWN else "",
            label=label,
        )
        for space, (label, color) in LEGEND.items()
    ]
    symbols = [
        Line2D(
            [], [], linestyle="", marker=shape, color=color, markersize=9, label=kind.capitalize()
        )
        for kind, (shape, color) in {**_MARKER_STYLES, "entrance": _ENTRANCE_STYLE}.items()
    ]
    stale = Patch(fill=False, color=_STALE_COLOR, linestyle="--", label="Stale or unavailable tile")
    return [*areas, stale, *symbols]
