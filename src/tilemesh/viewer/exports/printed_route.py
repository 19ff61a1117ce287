"""The chosen route, as a line on the printed plans and as a description."""

import itertools
import math
from collections.abc import Iterator
from typing import Any, Final

import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.lines import Line2D
from numpy.typing import NDArray

from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.printed_lists import Line, PrintedList, wrap_entry
from tilemesh.viewer.exports.printed_spaces import HOLE_ZORDER
from tilemesh.viewer.exports.printed_symbols import Symbol
from tilemesh.viewer.floors import Floor, find_surface_floor_index
from tilemesh.viewer.route_stretches import Stretch
from tilemesh.viewer.routing import MAX_WIDTH_M, REASON_MESSAGES, Route
from tilemesh.viewer.tablet_map import RouteRequest

_MIN_REPORTED_GAP_M: Final = 0.5
_WIDTH_PT: Final = 2.5
_STYLES: Final[dict[str, tuple[str, dict[str, Any]]]] = {
    "points": ("Route", {"color": "#008a3c", "linestyle": "-"}),
    "unverified_stretches": ("Route, not verified", {"color": "#d97a00", "linestyle": "--"}),
    "drop_stretches": ("Route beside a drop", {"color": "#b3121f", "linestyle": ":"}),
    "hazard_stretches": ("Route past a hazard", {"color": "#7a0bb5", "linestyle": "-."}),
}
"""By the field of `Route`, each covering those before it. The dashes differ without colour too."""


def draw_route(axes: Axes, content: ExportContent, floor: Floor) -> NDArray[np.float64]:
    """Draw the moves that begin or end on the plan of `floor`, and return their x and y."""
    if (route := content.route) is None or len(route.points) < 2:
        return np.empty((0, 2))
    is_on_plan = _mark_plan_points(content, route, floor)
    kinds = np.zeros(len(route.points) - 1, int)
    for kind, field in list(enumerate(_STYLES))[1:]:
        for stretch in getattr(route, field):
            kinds[stretch.first_index : stretch.last_index] = kind
    kinds[~(is_on_plan[:-1] | is_on_plan[1:])] = -1
    points = np.array(route.points)[:, :2]
    bounds = [0, *(np.flatnonzero(np.diff(kinds)) + 1).tolist(), len(kinds)]
    for kind, (_, style) in enumerate(_STYLES.values()):
        lines = [points[a : b + 1] for a, b in itertools.pairwise(bounds) if kinds[a] == kind]
        zorder = HOLE_ZORDER + 0.6
        axes.add_artist(LineCollection(lines, color="white", lw=_WIDTH_PT + 2, zorder=zorder - 0.1))
        axes.add_artist(LineCollection(lines, lw=_WIDTH_PT, zorder=zorder, **style))
    return np.asarray(points[is_on_plan])


def list_route_symbols(content: ExportContent, floor: Floor) -> list[Symbol]:
    """Label its ends, and where it first enters and last leaves the plan of `floor`."""
    if (route := content.route) is None or not route.points:
        return []
    if not len(indices := np.flatnonzero(_mark_plan_points(content, route, floor))):
        return []
    symbols = []
    for index, step, end, word in (
        (indices[0], -1, "Start", "From"),
        (indices[-1], 1, "End", "To"),
    ):
        label = f"{end} of the route"
        if 0 <= index + step < len(route.points):
            other = _find_floor(content, route.points[index + step][2])
            label = f"{word} {'another level' if other == floor.index else f'floor {other}'}"
        symbols.append(Symbol(route.points[index][:2], "Route", label))
    return symbols


def list_route_handles(content: ExportContent) -> list[Artist]:
    return [
        Line2D([], [], label=label, lw=_WIDTH_PT, **style)
        for field, (label, style) in _STYLES.items()
        if content.route and getattr(content.route, field)
    ]


def create_route_list(content: ExportContent) -> PrintedList:
    request, route = content.handover.route, content.route
    return PrintedList("Route", _list_lines(content, request, route) if request and route else ())


def _find_floor(content: ExportContent, z_m: float) -> int:
    return find_surface_floor_index(content.map.layout, z_m)


def _mark_plan_points(content: ExportContent, route: Route, floor: Floor) -> NDArray[np.bool_]:
    """Stairs belong to the plan below them."""
    base = content.map.floors[floor.index]
    return np.array(
        [
            _find_floor(content, z_m) == floor.index
            and content.map.select_plan(content.snapshot, base, z_m).floor.deck == floor.deck
            for _, _, z_m in route.points
        ]
    )


def _list_lines(content: ExportContent, request: RouteRequest, route: Route) -> Iterator[Line]:
    body, start = request.body, request.start or content.map.layout.entrance
    is_entrance = start == content.map.layout.entrance
    origin = "the entrance" if is_entrance else _describe_point(content, start)
    heading = (
        f"From {origin} to floor {request.floor}, x {request.x_m:.1f} m, y {request.y_m:.1f} m"
    )
    need = f"For a {body.traveler}, {body.width_m:g} m wide, with {body.height_m:g} m of headroom."
    if route.reason or route.tightest is None:
        message = REASON_MESSAGES[route.reason or "no_connection"]
        yield from wrap_entry(heading, [need])
        yield from wrap_entry(f"No route. {message}")
        return
    floors = (_find_floor(content, z_m) for _, _, z_m in route.points)
    width_m, headroom_m = (
        math.floor(10 * value_m + 1e-6) / 10
        for value_m in (route.tightest.width_m, route.min_headroom_m)
    )
    paragraphs = [
        need,
        f"{route.length_m:.0f} m, on {'verified' if route.is_verified else 'partly unverified'} "
        f"floor, via floors {', '.join(str(floor) for floor, _ in itertools.groupby(floors))}.",
        f"At least {width_m:g} m wide and {headroom_m:g} m high."
        + f" The tightest spot is at {_describe_point(content, route.tightest.position)}."
        * (width_m < MAX_WIDTH_M),
        "Check slopes and stairs on site: the map shows shape, not strength.",
    ]
    if route.tightest.width_m < body.width_m or route.min_headroom_m < body.height_m:
        paragraphs.insert(-1, "The map has the requested room, but only this much is certain.")
    if (gap_m := math.dist(start[:2], route.points[0][:2])) >= _MIN_REPORTED_GAP_M:
        paragraphs.append(f"The first {gap_m:.1f} m from the start are not verified.")
    if (gap_m := math.dist(request[1:3], route.points[-1][:2])) >= _MIN_REPORTED_GAP_M:
        paragraphs.append(f"It ends {gap_m:.1f} m from the target.")
    yield from wrap_entry(heading, paragraphs)
    if route.hazards:
        markers = content.map.annotations.read_markers()
        labels = ", ".join(marker.label for marker in markers if marker.id in route.hazards)
        yield from wrap_entry(f"No route avoids: {labels}.")
    for field, (label, _) in reversed(list(_STYLES.items())[1:]):
        if stretches := getattr(route, field):
            yield from wrap_entry(label, (_describe_stretch(content, route, s) for s in stretches))


def _describe_point(content: ExportContent, point: tuple[float, float, float]) -> str:
    return f"floor {_find_floor(content, point[2])}, x {point[0]:.1f} m, y {point[1]:.1f} m"


def _describe_stretch(content: ExportContent, route: Route, stretch: Stretch) -> str:
    first, last = (
        _describe_point(content, route.points[index])
        for index in (stretch.first_index, stretch.last_index)
    )
    return f"{stretch.length_m:.1f} m, from {first} to {last}."
