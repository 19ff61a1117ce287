"""The labelled symbols on a printed plan. The figure has one pixel per typographic point.

Labels keep clear of holes and the route. A symbol is an outline unless the hole under it is larger.
"""

from collections.abc import Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from matplotlib.axes import Axes
from matplotlib.font_manager import FontProperties
from matplotlib.lines import Line2D
from matplotlib.patheffects import withStroke
from matplotlib.textpath import text_to_path
from numpy.typing import NDArray
from scipy import ndimage
from scipy.spatial import KDTree

from tilemesh.viewer.exports.printed_spaces import HOLE_ZORDER

_STYLES: Final = {
    "Victim": ("o", "#8f005a", 13),
    "Hazard": ("^", "#8a3e00", 13),
    "Note": ("D", "#083f96", 10),
    "Possible person": ("P", "#8f005a", 13),
    "Void": ("v", "#3d2799", 11),
    "Entrance": ("s", "#00632b", 17),
    "Unexplored opening": ("*", "#000000", 12),
    "Unseen space": ("X", "#000000", 9),
    "Route": ("o", "#00632b", 6),
}
"""Shape, colour and size in points."""
_LABEL_HEIGHT_PT: Final = 12
_LABEL_PADDING_PT: Final = 3
_CELL_PT: Final = 3
"""The resolution at which labels are positioned."""


class Symbol(NamedTuple):
    position: tuple[float, float]
    kind: str
    label: str = ""


def draw_symbols(
    axes: Axes, symbols: Sequence[Symbol], holes: NDArray[np.float64], route: NDArray[np.float64]
) -> None:
    """`holes` has the position of each pixel of a hole, and `route` those of a route."""
    font = FontProperties(weight="bold", size=8)
    layout = _LabelLayout(axes)
    layout.reserve_positions(np.concatenate([holes, route]), _CELL_PT)
    layout.reserve_positions(np.reshape([s.position for s in symbols], (-1, 2)), 3 * _CELL_PT)
    halo = [withStroke(linewidth=2.4, foreground="white")]
    hole_tree = KDTree(axes.transData.transform(holes))
    for position, kind, label in symbols:
        style = _get_style(kind)
        line_style: dict[str, Any] = {"color": style["color"], "lw": 0.8, "zorder": 3}
        if _is_amid_hole(hole_tree, axes.transData.transform(position), style["ms"]):
            style |= {"mfc": "white", "mew": 2}
            line_style |= {"zorder": HOLE_ZORDER + 0.5, "path_effects": halo}
        axes.plot(*position, clip_on=False, zorder=HOLE_ZORDER + 1, path_effects=halo, **style)
        if not label:
            continue
        text_pt = text_to_path.get_text_width_height_descent(label, font, False)[0]
        x, y = layout.position_label(position, text_pt + 2 * _LABEL_PADDING_PT)
        axes.plot((position[0], x), (position[1], y), **line_style)
        box = {"boxstyle": "round,pad=0.2", "facecolor": "white", "edgecolor": style["color"]}
        axes.text(
            x, y, label, ha="center", va="center", font=font, bbox=box, zorder=HOLE_ZORDER + 2
        )


def _is_amid_hole(hole_tree: KDTree, center_pt: NDArray[np.float64], size_pt: float) -> bool:
    """Return whether a hole extends past a symbol, so that filling the symbol cannot hide it."""
    corners_pt = center_pt + size_pt * np.array([(0, 0), (-1, 0), (1, 0), (0, -1), (0, 1)])
    is_hole = hole_tree.query(corners_pt)[0] < size_pt / 3
    return bool(is_hole[0] and is_hole[1:].any())


def list_symbol_handles() -> list[Line2D]:
    return [Line2D([], [], label=kind, **_get_style(kind)) for kind in _STYLES if kind != "Route"]


def _get_style(kind: str) -> dict[str, Any]:
    shape, color, size_pt = _STYLES[kind]
    return {"marker": shape, "color": color, "ms": size_pt, "mfc": "none", "mew": 1.3, "ls": ""}


class _LabelLayout:
    """A raster over the axes, indexed [x, y], of the cost of covering each cell with a label."""

    def __init__(self, axes: Axes) -> None:
        self._axes = axes
        self._costs = np.zeros(np.ceil(np.divide(axes.bbox.size, _CELL_PT)).astype(int), np.uint8)

    def reserve_positions(self, positions: NDArray[np.float64], radius_pt: int) -> None:
        cells = self._convert_to_cells(positions).astype(int)
        is_reserved = np.zeros(self._costs.shape, bool)
        is_reserved[*np.clip(cells, 0, np.subtract(is_reserved.shape, 1)).T] = True
        self._costs[ndimage.maximum_filter(is_reserved, 2 * radius_pt // _CELL_PT + 1)] = 2

    def position_label(self, anchor: tuple[float, float], width_pt: float) -> NDArray[np.float64]:
        """Return the nearest clear centre. If none is left, cover another label and not a hole."""
        radii = np.ceil(np.array([width_pt, _LABEL_HEIGHT_PT]) / 2 / _CELL_PT).astype(int)
        costs = ndimage.maximum_filter(self._costs, tuple(2 * radii + 1), mode="constant", cval=1)
        cells = np.argwhere(costs == costs.min())
        offsets = np.abs(cells + 0.5 - self._convert_to_cells(np.array(anchor)))
        cell = cells[np.linalg.norm(np.maximum(offsets - radii / 2, 0), axis=1).argmin()]
        window = self._costs[*map(slice, np.maximum(cell - radii, 0), cell + radii + 1)]
        np.maximum(window, 1, out=window)
        center_pt = (cell + 0.5) * _CELL_PT + self._axes.bbox.min
        return self._axes.transData.inverted().transform(center_pt)

    def _convert_to_cells(self, positions: NDArray[np.float64]) -> NDArray[np.float64]:
        offsets_pt = self._axes.transData.transform(positions) - self._axes.bbox.min
        return np.asarray(offsets_pt / _CELL_PT)
