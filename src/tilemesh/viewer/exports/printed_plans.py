"""Field sheets: one A4 page for each floor and deck, followed by the lists of a handover."""

import io
import math
from datetime import datetime
from pathlib import Path
from typing import Any, Final

import matplotlib
import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.font_manager import FontProperties
from matplotlib.patches import Patch, Rectangle
from matplotlib.text import OffsetFrom
from matplotlib.transforms import ScaledTranslation
from scipy import ndimage

from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M
from tilemesh.viewer.decks import MIN_FLOOR_DISTANCE_M
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.printed_changes import (
    create_change_list,
    draw_changes,
    list_change_handles,
)
from tilemesh.viewer.exports.printed_findings import FindingList, describe_search
from tilemesh.viewer.exports.printed_notes import NoteList
from tilemesh.viewer.exports.printed_page import (
    LANDSCAPE_PT,
    LINE_PT,
    MARGIN_PT,
    PORTRAIT_PT,
    TITLE_PT,
    Page,
)
from tilemesh.viewer.exports.printed_route import (
    create_route_list,
    draw_route,
    list_route_handles,
    list_route_symbols,
)
from tilemesh.viewer.exports.printed_spaces import HOLE_ZORDER, draw_spaces, list_space_handles
from tilemesh.viewer.exports.printed_symbols import Symbol, draw_symbols, list_symbol_handles
from tilemesh.viewer.exports.printed_text import use_fonts, wrap_paragraph
from tilemesh.viewer.floor_areas import measure_areas
from tilemesh.viewer.floor_plan import FloorPlan, Space
from tilemesh.viewer.floor_warnings import list_floor_warnings
from tilemesh.viewer.floors import Floor, find_floor_index, list_layer_tiles
from tilemesh.viewer.time_text import format_clock
from tilemesh.viewer.trust import Freshness
from tilemesh.viewer.uncertainty import compute_floor_uncertainty, compute_region_uncertainties
from tilemesh.viewer.verification import CLAIM

_POINTS_PER_METRE: Final = 72 / 0.0254
_SCALE_STEPS: Final = (1, 1.25, 1.5, 2, 2.5, 3, 4, 5, 6, 7.5, 10)
_AXIS_PT: Final = 32
"""The space for the ticks and the label of an axis."""
_ARROW_PT: Final = 22
_LEGEND_COLUMN_COUNT: Final = 4
_LEGEND_ROW_PT: Final = 15
_LEGEND_MARGIN_PT: Final = 12
_MIN_NOTE_LINE_COUNT: Final = 3
_MAX_REGIONS_PER_SIDE: Final = 8
_STALE_STYLE: Final[dict[str, Any]] = {"fill": False, "color": "#7a1fa2", "linestyle": "--"}
_SIDES: Final = {"left": (-1, 0), "bottom": (0, -1), "right": (1, 0), "top": (0, 1)}
_SETTINGS: Final[dict[Any, Any]] = {
    "pdf.fonttype": 42,
    "text.parse_math": False,
    "text.usetex": False,
    "font.size": 9,
    "hatch.linewidth": 0.5,
}
"""Embedded TrueType keeps text selectable, and dollar signs in notes start no formula."""


def write_pdf(content: ExportContent, path: Path) -> None:
    site = content.read_site_name()
    authors = (decision.value.author for decision in content.map.annotations.read_decisions())
    text = "".join([site, *authors, *(m.text + m.format_authors() for m in content.markers)])
    footer = f"{site}    Printed {datetime.now().astimezone():%Y-%m-%d %H:%M %Z}"
    buffer = io.BytesIO()  # After a failed write, Matplotlib raises zlib.error instead of OSError.
    with (
        matplotlib.rc_context(_SETTINGS),
        use_fonts(text),
        PdfPages(buffer, metadata={"Title": f"Floor plans: {site}"}) as pdf,
    ):
        notes, findings = NoteList(content.markers, content.georeference), FindingList(content)
        lists = create_route_list(content), create_change_list(content), findings, notes
        page_count = len(content.floors_and_decks) + sum(item.page_count for item in lists)
        footers = (f"Page {index + 1} of {page_count}    {footer}" for index in range(page_count))
        warnings = {floor.index: _list_warning_lines(content, floor) for floor in content.floors}
        line_count = len(_describe_sheet(content, content.floors[0], 1))
        line_count += max(map(len, warnings.values()))
        handles = _list_legend_handles(content)
        text_pt = line_count * LINE_PT + _measure_legend(handles)
        scale, size_pt = min(
            (_find_scale(content, size_pt, text_pt), size_pt)
            for size_pt in (PORTRAIT_PT, LANDSCAPE_PT)
        )
        for floor in content.floors_and_decks:
            height_m = floor.level_m - content.map.floors[floor.index].level_m
            title = f"Floor {floor.index}" + f", deck at {height_m:+.1f} m" * (floor.deck != 0)
            page = Page(size_pt, title, next(footers))
            for line in _describe_sheet(content, floor, scale):
                page.write_line(line)
            for line in warnings[floor.index]:
                page.write_line(line, weight="bold")
            _draw_plan(page, content, floor, scale, findings.list_symbols(floor))
            _draw_legend(page, handles)
            notes.write_floor_notes(page, content.list_markers(floor.index))
            pdf.savefig(page.figure)
        for item in lists:
            item.write_pages(pdf, footers)
    path.write_bytes(buffer.getvalue())


def _describe_sheet(content: ExportContent, floor: Floor, scale: float) -> list[str]:
    layout = content.map.layout
    area_m2 = measure_areas(content.map.get_interior(content.snapshot, floor)).mapped_m2
    uncertainty_m = compute_floor_uncertainty(layout.grid, content.snapshot, floor)
    lines = [
        f"Mission time {format_clock(content.snapshot.t)}    Level {floor.level_m:.1f} m    "
        f"Scale 1:{scale:g} on A4 at 100%    "
        f"Mapped {area_m2:,.0f} m², 90% to ±{uncertainty_m:g} m",
        f"White, blue, yellow: {CLAIM}.",
        describe_search(content, floor),
        f"Entrance (arrow): floor {find_floor_index(layout, layout.entrance[2])}, "
        f"{_find_entrance_side(content)} side.    The map shows shape, not strength.",
    ]
    if site := content.georeference:
        lines.append(
            f"(0, 0) is at {site.latitude_deg:.6f}, {site.longitude_deg:.6f} (WGS84). "
            f"The top faces {site.heading_deg:.0f}° from true north."
        )
    else:
        lines.append("North is unknown: the map has no coordinates on the Earth.")
    if any(layout.site_rotation):
        lines += _list_site_formulas(content)
    elif any(layout.site_offset):
        offsets = ", ".join(f"{offset_m:.2f}" for offset_m in layout.site_offset)
        lines.append(f"Add ({offsets}) m for site coordinates.")
    return lines


def _list_site_formulas(content: ExportContent) -> list[str]:
    """Return each coordinate of the input as a function of the sheet's x, y and level."""
    origin, lines = content.convert_to_site(np.zeros(3)), []
    matrix = (content.convert_to_site(np.eye(3)) - origin).T.round(6)
    for name, constant_m, factors in zip("xyz", origin.round(2) + 0.0, matrix, strict=True):
        terms = (
            f" {'-' if factor < 0 else '+'} {'' if abs(factor) == 1 else f'{abs(factor):f} '}{axis}"
            for axis, factor in zip("xyz", factors, strict=True)
            if factor
        )
        lines.append(f"Site {name} = {constant_m:.2f}{''.join(terms)}")
    return [f"{lines[0]}    (in m; z is the level)", *lines[1:]]


def _list_warning_lines(content: ExportContent, floor: Floor) -> list[str]:
    font = FontProperties(weight="bold")
    since_s = content.comparison.since_s if content.comparison else 0.0
    warnings = list_floor_warnings(content.map, content.snapshot, floor, since_s)
    return [line for warning in warnings for line in wrap_paragraph(f"⚠ {warning}", font)]


def _get_size_m(content: ExportContent) -> tuple[float, float]:
    width_m, depth_m, _ = np.multiply(content.map.grid.shape, content.map.grid.tile_size_m)
    return width_m, depth_m


def _find_scale(content: ExportContent, size_pt: tuple[float, float], text_pt: float) -> float:
    """Return the least round denominator at which the plan leaves a height of `text_pt`."""
    text_pt += TITLE_PT + _MIN_NOTE_LINE_COUNT * LINE_PT
    reserved_pt = 2 * MARGIN_PT + _AXIS_PT + np.array([0, text_pt + _ARROW_PT])
    scale = max(_POINTS_PER_METRE * np.divide(_get_size_m(content), size_pt - reserved_pt))
    decade = 10.0 ** np.floor(np.log10(scale))
    return float(next(step for step in _SCALE_STEPS if step * decade >= scale) * decade)


def _draw_plan(
    page: Page, content: ExportContent, floor: Floor, scale: float, symbols: list[Symbol]
) -> None:
    plan = content.map.get_floor_plan(content.snapshot, floor)
    grid = content.map.grid
    width_pt, height_pt = np.multiply(_get_size_m(content), _POINTS_PER_METRE / scale)
    page.cursor_pt -= _ARROW_PT + height_pt
    corner = page.convert_point((page.size_pt[0] + _AXIS_PT - width_pt) / 2, page.cursor_pt)
    axes = page.figure.add_axes((*corner, *page.convert_point(width_pt, height_pt)))
    page.cursor_pt -= _AXIS_PT
    draw_spaces(axes, plan, grid.origin[:2])
    for tile in _list_stale_tiles(content, floor):
        origin = grid.get_tile_origin(tile)[:2]
        axes.add_artist(Rectangle(origin, *grid.tile_size_m[:2], zorder=2, **_STALE_STYLE))
    draw_changes(axes, content, floor)
    route_points = draw_route(axes, content, floor)
    _draw_uncertainties(axes, content, plan)
    holes = (np.argwhere(plan.spaces == Space.HOLE) + 0.5) * plan.pixel_m + grid.origin[:2]
    symbols = [*_list_symbols(content, floor), *symbols, *list_route_symbols(content, floor)]
    draw_symbols(axes, symbols, holes, route_points)
    _draw_entrance_arrow(axes, content)
    if content.georeference:
        _draw_north_arrow(axes, content.georeference.north)
    _draw_scale_bar(axes, _get_size_m(content)[0])


def _draw_uncertainties(axes: Axes, content: ExportContent, plan: FloorPlan) -> None:
    """Outline the regions that drift has made uncertain, with labels off holes and markers."""
    grid = content.map.grid
    side_tile_count = math.ceil(max(grid.shape[:2]) / _MAX_REGIONS_PER_SIDE)
    side_m = side_tile_count * grid.tile_size_m[0]
    side = round(side_m / plan.pixel_m)
    regions = compute_region_uncertainties(grid, content.snapshot, plan.floor, side_tile_count)
    style: dict[str, Any] = {"size": 6, "ha": "center", "va": "center", "zorder": HOLE_ZORDER + 1}
    box = {"boxstyle": "square,pad=0.1", "color": "white"}
    is_blank = plan.spaces != Space.HOLE
    for marker in content.markers:
        if marker.floor == plan.floor.index:
            center = np.subtract(marker.position, grid.origin)[:2] / plan.pixel_m
            corners = np.add.outer((-side / 6, side / 6 + 1), center).clip(0).astype(int)
            is_blank[*map(slice, *corners)] = False
    for (i, j), uncertainty_m in regions.items():
        if uncertainty_m > BASE_UNCERTAINTY_M:
            x, y = corner = np.multiply((i, j), side_m) + grid.origin[:2]
            axes.add_artist(Rectangle((x, y), side_m, side_m, fill=False, ls=":", lw=0.5, zorder=2))
            is_clear = is_blank[i * side :, j * side :][:side, :side]
            clearances = ndimage.distance_transform_edt(np.pad(is_clear, 1), sampling=(1, 3))
            pixel = np.unravel_index(clearances.argmax(), clearances.shape)
            offset = np.subtract(pixel, 0.5) if is_clear.any() else np.divide(is_clear.shape, 2)
            x, y = corner + offset * plan.pixel_m
            axes.text(x, y, f"±{uncertainty_m:g} m", bbox=box, **style)


def _list_stale_tiles(content: ExportContent, floor: Floor) -> list[int]:
    states = content.map.get_trust(content.snapshot).states
    tiles = list_layer_tiles(content.map.grid, floor.layers)
    return [tile for tile in tiles if states[tile] in (Freshness.STALE, Freshness.UNAVAILABLE)]


def _list_symbols(content: ExportContent, floor: Floor) -> list[Symbol]:
    progress, base = (
        content.map.get_progress(content.snapshot, floor),
        content.map.floors[floor.index],
    )
    points = [(opening.position, "Unexplored opening") for opening in progress.openings]
    points += [(s.position, "Unseen space") for s in progress.unseen_spaces if not s.openings]
    symbols = [
        Symbol(position[:2], kind)
        for position, kind in points
        if content.map.select_plan(content.snapshot, base, position[2]).floor.deck == floor.deck
    ]
    layout = content.map.layout
    if find_floor_index(layout, layout.entrance[2]) == floor.index and not floor.deck:
        symbols.append(Symbol(layout.entrance[:2], "Entrance", "Entrance"))
    for marker in content.markers:
        kind = marker.kind.capitalize()
        label = marker.label
        if marker.floor == floor.index:
            deck = content.map.select_plan(content.snapshot, base, marker.position[2]).floor.deck
            height_m = content.map.measure_height(content.snapshot, floor, marker.position)[0]
            if deck != floor.deck:
                label += ", above" if deck > floor.deck else ", below"
            elif min(height_m, marker.position[2] - floor.level_m) >= MIN_FLOOR_DISTANCE_M:
                label += ", above"
            symbols.append(Symbol(marker.position[:2], kind, label))
        elif content.is_on_plan(marker, floor):
            symbols.append(Symbol(marker.position[:2], kind, label))
    return symbols


def _find_entrance_side(content: ExportContent) -> str:
    offset_m = np.subtract(content.map.layout.entrance, content.map.grid.origin)[:2]
    return list(_SIDES)[np.argmin([*offset_m, *(_get_size_m(content) - offset_m)])]


def _draw_entrance_arrow(axes: Axes, content: ExportContent) -> None:
    """Point at the entrance from outside the frame, on every floor, to orient the sheet."""
    direction = np.array(_SIDES[_find_entrance_side(content)])
    tip = np.clip(axes.transLimits.transform(content.map.layout.entrance[:2]) + direction, 0, 1)
    style = {"color": "black", "width": 3, "headwidth": 10, "headlength": 7}
    axes.annotate(
        "", tuple(tip), tuple(direction * _ARROW_PT), "axes fraction", "offset points", style
    )


def _draw_north_arrow(axes: Axes, north: tuple[float, float]) -> None:
    """Draw it above the frame's right corner."""
    corner = OffsetFrom(axes, (1, 1))
    center_pt, half_pt = np.array([-_ARROW_PT, _ARROW_PT]) / 2, np.multiply(north, _ARROW_PT / 2.5)
    tip, tail = tuple(center_pt + half_pt), tuple(center_pt - half_pt)
    style = {"color": "black", "width": 1, "headwidth": 6, "headlength": 6}
    axes.annotate("", tip, tail, corner, corner, style)
    axes.annotate("North", (-_ARROW_PT, center_pt[1]), xycoords=corner, ha="right", va="center")


def _draw_scale_bar(axes: Axes, width_m: float) -> None:
    length_m = 10.0 ** np.floor(np.log10(width_m / 2))
    offset = ScaledTranslation(0, -(_AXIS_PT + 1) / 72, axes.figure.dpi_scale_trans)
    style: dict[str, Any] = {"transform": axes.transAxes + offset, "clip_on": False}
    axes.plot([0, length_m / width_m], [0, 0], "k", linewidth=4, solid_capstyle="butt", **style)
    axes.text(0, 0, f"{length_m:g} m ", ha="right", va="center", **style)


def _list_legend_handles(content: ExportContent) -> list[Artist]:
    return [
        *list_space_handles(),
        Patch(label="Stale or missing", **_STALE_STYLE),
        *list_change_handles(content.comparison),
        *list_symbol_handles(),
        *list_route_handles(content),
    ]


def _measure_legend(handles: list[Artist]) -> float:
    return _LEGEND_MARGIN_PT + _LEGEND_ROW_PT * math.ceil(len(handles) / _LEGEND_COLUMN_COUNT)


def _draw_legend(page: Page, handles: list[Artist]) -> None:
    page.figure.legend(
        handles=handles,
        loc="upper center",
        bbox_to_anchor=page.convert_point(page.size_pt[0] / 2, page.cursor_pt),
        ncols=_LEGEND_COLUMN_COUNT,
        fontsize=8,
        handleheight=1.4,
        markerscale=0.65,
        frameon=False,
    )
    page.cursor_pt -= _measure_legend(handles)
