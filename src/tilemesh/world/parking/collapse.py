"""Chooses the slab panels that fall during a mission.

Flights are planned without faults, so the collapse adapts to them: the slab stays in place under
a landed drone, and debris stays below and beside every path.
"""

from collections.abc import Collection, Sequence
from typing import Final, NamedTuple

import numpy as np

from tilemesh.world.arrays import FloatArray
from tilemesh.world.motion.flight import FlightPlan, X
from tilemesh.world.parking.layout import SLAB_M, Layout, fit_rectangle
from tilemesh.world.parking.primitives import Rectangle, snap_to_raster

_FALLING_SHARE: Final = 0.5
"""Of the area of a slab that can still fall."""
_MIN_DEBRIS_HEIGHT_M: Final = 0.6
_PATH_SPACING_M: Final = 0.2


class FallenPanel(NamedTuple):
    floor: int
    """The floor whose deck gets the opening."""
    opening: Rectangle
    debris_area: Rectangle | None
    """On the floor below. None if openings and flight paths leave no room there."""
    max_height_m: float
    seed: int


class CollapseSampler:
    def __init__(
        self,
        layout: Layout,
        openings: Sequence[Sequence[Rectangle]],
        flight_plan: FlightPlan,
        radius_m: float,
    ) -> None:
        """`openings` holds those of each floor's deck at the launch."""
        self._layout = layout
        self._openings = [list(rectangles) for rectangles in openings]
        self._stations = np.array([station.position for station in flight_plan.stations])[
            :, layout.axes
        ]
        self._path_points = np.concatenate(
            [_sample_path(flight.keyframes[:, X:]) for flight in flight_plan.flights.values()]
        )[:, layout.axes]
        self._margin_m = radius_m + _PATH_SPACING_M / 2

    def sample_panels(
        self, floors: Collection[int], random: np.random.Generator
    ) -> list[FallenPanel]:
        """Return the panels that fall next. Floor 0 is on the ground, and loses its ceiling."""
        panels = []
        for floor in sorted({max(floor, 1) for floor in floors}):
            level_m, height_m = floor * self._layout.floor_height_m, self._layout.floor_height_m
            stations = _select_heights(self._stations, level_m, level_m + height_m)
            obstacles = self._openings[floor] + self._list_footprints(stations)
            fitted = (fit_rectangle(panel, obstacles) for panel in self._layout.panels)
            candidates = [rectangle for rectangle in fitted if rectangle]
            remaining_m2 = _FALLING_SHARE * sum(rectangle.area for rectangle in candidates)
            points = _select_heights(self._path_points, level_m - height_m, level_m)
            points[:, 2] -= level_m - height_m + SLAB_M / 2
            while remaining_m2 > 0:
                opening = candidates.pop(random.integers(len(candidates)))
                area, max_height_m = self._fit_debris(opening, self._openings[floor - 1], points)
                seed = int(random.integers(2**63))
                panels.append(FallenPanel(floor, opening, area, max_height_m, seed))
                self._openings[floor].append(opening)
                remaining_m2 -= opening.area
        return panels

    def _fit_debris(
        self, opening: Rectangle, openings_below: list[Rectangle], points: FloatArray
    ) -> tuple[Rectangle | None, float]:
        """Return an area and a height that clear `points`, whose z is relative to the deck."""
        points = _select_inside(points, opening.expand(self._margin_m, self._margin_m))
        low_points = points[points[:, 2] < _MIN_DEBRIS_HEIGHT_M + self._margin_m]
        area = fit_rectangle(opening, openings_below + self._list_footprints(low_points))
        if area is None:
            return None, 0.0
        points = _select_inside(points, area.expand(self._margin_m, self._margin_m))
        return area, float(points[:, 2].min(initial=np.inf)) - self._margin_m

    def _list_footprints(self, points: FloatArray) -> list[Rectangle]:
        squares = (Rectangle(x, y, x, y) for x, y, _ in points.tolist())
        return [
            Rectangle(*map(snap_to_raster, square.expand(self._margin_m, self._margin_m)))
            for square in squares
        ]


def _sample_path(corners: FloatArray) -> FloatArray:
    """Return points of a polyline that are at most `_PATH_SPACING_M` apart along it."""
    lengths_m = np.linalg.norm(np.diff(corners, axis=0, prepend=corners[:1]), axis=1).cumsum()
    samples_m = np.arange(0, lengths_m[-1] + _PATH_SPACING_M, _PATH_SPACING_M)
    return np.column_stack([np.interp(samples_m, lengths_m, values) for values in corners.T])


def _select_heights(points: FloatArray, bottom_m: float, top_m: float) -> FloatArray:
    return points.compress((points[:, 2] >= bottom_m) & (points[:, 2] < top_m), axis=0)


def _select_inside(points: FloatArray, area: Rectangle) -> FloatArray:
    is_inside = (points[:, :2] >= area[:2]) & (points[:, :2] <= area[2:])
    return points.compress(is_inside.all(axis=1), axis=0)
