"""Draws a side view and one plan for each floor, with the relays and the first sweep."""

import itertools
import math
from pathlib import Path
from typing import Any, Final

import numpy as np
from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch, Rectangle

from tilemesh.protocol.geometry import Vector
from tilemesh.world.arrays import FloatArray
from tilemesh.world.building import Building
from tilemesh.world.motion.flight import TIME, FlightPlan, X

_SECTION_HEIGHT_M: Final = 0.8
_HOLE_COLOR: Final = "0.88"
_PANEL_INCHES: Final = 4.5
_MAX_POINT_COUNT: Final = 50_000
_MARKERS: Final[dict[str, dict[str, Any]]] = {
    "Entrance": {"marker": "*", "markersize": 16, "color": "tab:red"},
    "Relay": {"marker": "^", "markersize": 9, "color": "gold"},
    "Hotspot": {"marker": "o", "markersize": 9, "color": "magenta"},
}


def draw_inspection(building: Building, plan: FlightPlan | None, output_path: Path) -> None:
    """Write the picture. Without a `plan`, it shows the building and the entrance alone."""
    levels = building.floor_levels_m
    column_count = math.ceil(math.sqrt(len(levels) + 1))
    row_count = math.ceil((len(levels) + 1) / column_count)
    size = _PANEL_INCHES * column_count, _PANEL_INCHES * row_count + 0.5
    figure = Figure(figsize=size, layout="constrained")
    paths = _list_sweep_paths(plan) if plan else []
    markers = {
        "Entrance": [building.entrance],
        "Relay": [station.position for station in plan.stations[1:]] if plan else [],
        "Hotspot": list(plan.hotspots) if plan else [],
    }
    axes = figure.add_subplot(row_count, column_count, 1, title="Side view", ylabel="z (m)")
    low, high = building.bounds
    _draw_section(axes, building, 1, (low[1] + high[1]) / 2)
    axes.hlines(levels, low[0], high[0], "grey", "dotted")
    _draw_flights(axes, building, paths, markers, [0, 2], (-math.inf, math.inf))
    for floor, z_range in enumerate(itertools.pairwise([-math.inf, *levels[1:], math.inf])):
        axes = figure.add_subplot(row_count, column_count, floor + 2)
        _draw_floor(axes, building, floor)
        _draw_flights(axes, building, paths, markers, [0, 1], z_range)
    _draw_legend(figure, has_holes=bool(building.holes))
    figure.savefig(output_path, dpi=110)


def _draw_floor(axes: Axes, building: Building, floor: int) -> None:
    level_z = building.floor_levels_m[floor]
    axes.set(title=f"Floor {floor}", ylabel="y (m)")
    _draw_section(axes, building, 2, level_z + _SECTION_HEIGHT_M)
    for hole in building.holes:
        if hole.z == level_z:
            width, depth = np.subtract(hole.maximum_xy, hole.minimum_xy)
            axes.add_patch(Rectangle(hole.minimum_xy, width, depth, color=_HOLE_COLOR))


def _draw_flights(
    axes: Axes,
    building: Building,
    paths: list[FloatArray],
    markers: dict[str, list[Vector]],
    columns: list[int],
    z_range: tuple[float, float],
) -> None:
    """Draw what lies in `z_range`, projected onto the coordinate axes `columns`."""
    for path_index, path in enumerate(paths):
        color = colormaps["tab10"](path_index % 10)
        axes.plot(*_mask_points(path, z_range).T[columns], color=color, linewidth=0.7, zorder=1)
    for name, points in markers.items():
        visible = _mask_points(np.reshape(points, (-1, 3)), z_range)
        axes.plot(*visible.T[columns], linestyle="", markeredgecolor="black", **_MARKERS[name])
    axes.update_datalim(np.array(building.bounds)[:, columns])
    axes.autoscale_view()
    axes.set(xlabel="x (m)", aspect="equal")


def _draw_legend(figure: Figure, has_holes: bool) -> None:
    handles = [
        Line2D([], [], linestyle="", label=name, **style) for name, style in _MARKERS.items()
    ]
    handles.append(Line2D([], [], label="First sweep, by scout"))
    holes = [Patch(color=_HOLE_COLOR, label="Hole")] if has_holes else []
    figure.legend(handles=[*handles, *holes], loc="outside lower center", ncols=5)


def _list_sweep_paths(plan: FlightPlan) -> list[FloatArray]:
    return [
        flight.keyframes[flight.keyframes[:, TIME] <= flight.sweep_end_s, X:]
        for flight in plan.scout_flights
    ]


def _mask_points(points: FloatArray, z_range: tuple[float, float]) -> FloatArray:
    """Replace the points outside `z_range` with NaN, which interrupts a plotted line."""
    z = points[:, 2:]
    return np.where((z >= z_range[0]) & (z < z_range[1]), points, np.nan)


def _draw_section(axes: Axes, building: Building, axis: int, coordinate: float) -> None:
    """Draw where the faces cross a plane; a recording's points are projected instead."""
    columns = [other for other in range(3) if other != axis]
    if len(building.faces) == 0:
        points = building.vertices[:: len(building.vertices) // _MAX_POINT_COUNT + 1]
        x, y = points.T[columns]
        axes.scatter(x, y, s=0.2, c="black", alpha=0.3, linewidths=0)
        return
    axes.set_title(f"{axes.get_title()}, cut at {'xyz'[axis]} = {coordinate:.1f} m")
    is_above = building.vertices[:, axis] > coordinate
    starts, ends = building.faces, np.roll(building.faces, 1, axis=1)
    # A triangle has either two crossing edges or none, so consecutive crossings form a segment.
    is_crossing = is_above[starts] != is_above[ends]
    start, end = building.vertices[starts[is_crossing]], building.vertices[ends[is_crossing]]
    weights = (coordinate - start[:, axis]) / (end[:, axis] - start[:, axis])
    segments = (start + weights[:, None] * (end - start))[:, columns].reshape(-1, 2, 2)
    axes.add_collection(LineCollection(list(segments), colors="black", linewidths=0.8))
