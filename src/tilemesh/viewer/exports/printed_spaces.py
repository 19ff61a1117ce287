"""The areas of a printed plan. Each has its own pattern, so the plan reads without colour."""

from typing import Any, Final

import numpy as np
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.patches import Patch, PathPatch
from matplotlib.path import Path
from matplotlib.transforms import Affine2D
from numpy.typing import NDArray

from tilemesh.viewer.floor_plan import LEGEND, UNVERIFIED_LEGEND, FloorPlan, Space
from tilemesh.viewer.stairs import STAIRS_LABEL, find_stairs

HOLE_ZORDER: Final = 5
"""What is drawn above holes is an outline, or is positioned beside them."""
_HATCHES: Final = {
    Space.UNKNOWN: "////",
    Space.SLOPE: "+++++",
    Space.LOW: ".....",
    Space.HOLE: "xxxxx",
}
_PAPER_COLORS: Final = {Space.UNKNOWN: "#c4c8ce"}
"""In grey, the screen's unknown space is nearly as dark as a hole."""
_STEP_COLOR: Final = UNVERIFIED_LEGEND[1]
"""Of unverified stairs, whose symbol replaces the patterns."""
_UNVERIFIED_STYLE: Final[dict[str, Any]] = {
    "facecolor": (UNVERIFIED_LEGEND[1], 0.45),
    "edgecolor": "black",
    "hatch": "||",
    "linewidth": 0,
}
"""Drawn over the walkable floor, whose own pattern shows through."""


def draw_spaces(axes: Axes, plan: FloorPlan, origin: tuple[float, float]) -> None:
    transform = Affine2D().scale(plan.pixel_m).translate(*origin) + axes.transData
    for space in LEGEND:
        path = _trace_mask(plan.spaces == space)
        zorder = HOLE_ZORDER if space == Space.HOLE else 1
        axes.add_artist(PathPatch(path, transform=transform, zorder=zorder, **_get_style(space)))
    path = _trace_mask(plan.is_unverified)
    axes.add_artist(PathPatch(path, transform=transform, zorder=1, **_UNVERIFIED_STYLE))
    for flight in find_stairs(plan, origin):
        is_step = np.zeros(plan.spaces.shape, bool)
        is_step[*flight.pixels.T] = plan.spaces[*flight.pixels.T] != Space.LOW
        for mask, color in ((is_step, "white"), (is_step & plan.is_unverified, _STEP_COLOR)):
            axes.add_artist(PathPatch(_trace_mask(mask), transform=transform, fc=color, lw=0))
        axes.add_artist(LineCollection(flight.list_symbol_lines(), color="black", lw=0.9))
    is_hole = np.pad(plan.spaces == Space.HOLE, 1).T
    if is_hole.any():
        y, x = (np.arange(length) - 0.5 for length in is_hole.shape)
        style: dict[str, Any] = {"colors": "black", "linewidths": 0.8, "zorder": HOLE_ZORDER}
        axes.contour(x, y, is_hole, [0.5], transform=transform, **style)
    right, top = origin + np.array(plan.spaces.shape) * plan.pixel_m
    axes.set(xlim=(origin[0], right), ylim=(origin[1], top))
    axes.set_xlabel("x (m)", loc="right")
    axes.set_ylabel("y (m)", loc="top")


def list_space_handles() -> list[Patch]:
    handles = [Patch(label=label, **_get_style(space)) for space, (label, _) in LEGEND.items()]
    handles.insert(1, Patch(label=UNVERIFIED_LEGEND[0], **_UNVERIFIED_STYLE))
    handles.append(Patch(label=STAIRS_LABEL, facecolor="white", edgecolor="black", hatch="---"))
    for handle in handles:
        handle.set_linewidth(0.8)
    return handles


def _get_style(space: Space) -> dict[str, Any]:
    return {
        "facecolor": _PAPER_COLORS.get(space, LEGEND[space][1]),
        "edgecolor": "white" if space == Space.HOLE else "black",
        "hatch": _HATCHES.get(space),
        "linewidth": 0,
    }


def _trace_mask(mask: NDArray[np.bool_]) -> Path:
    """Return one rectangle for each run of true pixels along y, in pixel coordinates."""
    xs, ys = np.nonzero(np.diff(mask, axis=1, prepend=False, append=False))
    x, low, high = xs[::2], ys[::2], ys[1::2]
    corners = np.array([(x, low), (x + 1, low), (x + 1, high), (x, high)])
    return Path.make_compound_path_from_polys(corners.transpose(2, 0, 1))
