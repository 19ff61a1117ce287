"""Draws a side view and one plan for each floor, with the relays and the first sweep."""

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
from numpy.typing import NDArray

from tilemesh.world.building import Building
from tilemesh.world.flight import FlightPlan

_SECTION_HEIGHT_M: Final = 0.8
_HOLE_COLOR: Final = "0.88"
_PANEL_INCHES: Final = 4.5
_MAX_POINT_COUNT: Final = 50_000
_MARKERS: Final[dict[str, dict[str, Any]]] = {
    "Entrance": {"marker": "*", "markersize": 16, "color": "tab:red"},
    "Relay": {"marker": "^", "markersize": 9, "color": "gold"},
    "Hotspot": {"marker": "o", "markersize": 9, "color": "magenta"},
}

Points = NDArray[np.float64]


def draw_inspection(building: Building, plan: FlightPlan | None, output_path: Path) -> None:
    """Write the picture. Without a `plan`, it shows the building and the entrance alone."""
    levels = building.floor_levels_m
    column_count = math.ceil(math.sqrt(len(levels) + 1))
    row_count = math.ceil((len(levels) + 1) / column_count)
    size = _PANEL_INCHES * column_count, _PANEL_INCHES * row_count + 0.5
    figure = Figure(figsize=size, layout="constrained")
    paths = _sample_paths(plan) if plan else []
    markers = {
        "Entrance": [building.entrance],
        "Relay": [station.position for station in plan.stations[1:]] if plan else [],
        "Hotspot": list(plan.hotspots) if plan else [],
    }
    boundaries = [-math.inf, *levels[1:], math.inf]
    for index in range(len(levels) + 1):
        axes = figure.add_subplot(row_count, column_count, index + 1)
        if index == 0:
            middle_y = (building.bounds[0][1] + building.bounds[1][1]) / 2
            columns, z_range = [0, 2], (-math.inf, math.inf)
            axes.set(title="Side view", ylabel="z (m)")
            _draw_section(axes, building, 1, middle_y)
            axes.hlines(levels, building.bounds[0][0], building.bounds[1][0], "grey", "dotted")
        else:
            cut_z = levels[index - 1] + _SECTION_HEIGHT_M
            columns, z_range = [0, 1], (boundaries[index - 1], boundaries[index])
            axes.set(title=f"Floor {index - 1}", ylabel="y (m)")
            _draw_section(axes, building, 2, cut_z)
            for hole in building.holes:
                if hole.z == levels[index - 1]:
                    width, depth = np.subtract(hole.maximum_xy, hole.minimum_xy)
                    axes.add_patch(Rectangle(hole.minimum_xy, width, depth, color=_HOLE_COLOR))
        for path_index, path in enumerate(paths):
            color = colormaps["tab10"](path_index % 10)
            axes.plot(*_mask_points(path, z_range).T[columns], color=color, linewidth=0.7, zorder=1)
        for name, points in markers.items():
            visible = _mask_points(np.reshape(points, (-1, 3)), z_range)
            axes.plot(*visible.T[columns], linestyle="", markeredgecolor="black", **_MARKERS[name])
        axes.update_datalim(np.array(building.bounds)[:, columns])
        axes.autoscale_view()
        axes.set(xlabel="x (m)", aspect="equal")
    handles = [
        Line2D([], [], linestyle="", label=name, **style) for name, style in _MARKERS.items()
    ]
    handles.append(Line2D([], [], label="First sweep, by scout"))
    holes = [Patch(color=_HOLE_COLOR, label="Hole")] if building.holes else []
    figure.legend(handles=[*handles, *holes], loc="outside lower center", ncols=5)
    figure.savefig(output_path, dpi=110)


def _sample_paths(plan: FlightPlan) -> list[Points]:
    return [
        flight.keyframes[flight.keyframes[:, 0] <= flight.sweep_end_s, 1:]
        for flight in plan.flights.values()
        if flight.role == "scout"
    ]


def _mask_points(points: Points, z_range: tuple[float, float]) -> Points:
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
