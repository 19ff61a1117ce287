"""The floor plan that all floors of a generated parking structure share.

The plan's x axis is the building's longer side. The entrance is in the middle of the wall at
y = 0, and stairwells and the ramp adjoin that wall or the opposite one. Further entrances are in
the opposite wall, and then in those at the low and the high x. Every gap between two of these
parts, or between one and a wall, is either closed or wide enough to fly through.
"""

from dataclasses import dataclass
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.parking.primitives import Rectangle, floor_to_raster, snap_to_raster

WALL_M: Final = 0.25
SLAB_M: Final = 0.3
STAIRWELL_WIDTH_M: Final = 4.0
FLOOR_LANDING_M: Final = 2.0
HALF_LANDING_M: Final = 1.5

_MIN_UPRIGHT_FLOOR_M: Final = 2.5
_BAY_M: Final = 8.0
_COLUMN_M: Final = 0.6
_APRON_M: Final = 2.0
_RAMP_WIDTH_M: Final = 4.0
_ENTRANCE_WIDTH_M: Final = 3.0
_PANEL_INSET_M: Final = 0.5
_MIN_PANEL_M: Final = 2.0


class Stairwell(NamedTuple):
    """A walled stair core. Its door faces +y if `direction` is -1, and -y if it is 1."""

    footprint: Rectangle
    direction: int

    def get_rectangle(self, u0: float, v0: float, u1: float, v1: float) -> Rectangle:
        """Return a part in plan coordinates; u runs along x, and v inward from the door."""
        x0, y0, _, y1 = self.footprint
        if self.direction > 0:
            return Rectangle(x0 + u0, y0 + v0, x0 + u1, y0 + v1)
        return Rectangle(x0 + u0, y1 - v1, x0 + u1, y1 - v0)

    @property
    def opening(self) -> Rectangle:
        """The part of each inner slab that the flights and the half landing replace."""
        return self.get_rectangle(
            WALL_M,
            WALL_M + FLOOR_LANDING_M,
            STAIRWELL_WIDTH_M - WALL_M,
            self.footprint.depth - WALL_M,
        )

    @property
    def reserved_area(self) -> Rectangle:
        return self.get_rectangle(0, -_APRON_M, STAIRWELL_WIDTH_M, self.footprint.depth)


@dataclass(frozen=True)
class Layout:
    axes: tuple[int, int, int]
    """The permutation between the axes of the plan and of the world; it is its own inverse."""
    outline: Rectangle
    floor_count: int
    floor_height_m: float
    entrance: Rectangle
    """The doorway and the free area behind it."""
    stairwells: tuple[Stairwell, ...]
    ramp: Rectangle | None
    """Rises along +x. None if there is one floor or if it does not fit."""
    columns: tuple[Rectangle, ...]
    panels: tuple[Rectangle, ...]
    """The part of each bay of a slab that can collapse."""
    stalls: tuple[Rectangle, ...]
    extra_entrances: tuple[Rectangle, ...] = ()

    @property
    def vertical_scale(self) -> float:
        """The factor by which a pancaked floor and its contents are lower than usual."""
        return min(1.0, self.floor_height_m / _MIN_UPRIGHT_FLOOR_M)


def plan_layout(section: BuildingSection) -> Layout:
    depth_m, width_m = sorted([section.width_m, section.depth_m])
    outline = Rectangle(0, 0, width_m, depth_m)
    entrance_x = snap_to_raster((width_m - _ENTRANCE_WIDTH_M) / 2)
    entrance = Rectangle(entrance_x, 0, entrance_x + _ENTRANCE_WIDTH_M, 3)
    stairwells = _place_stairwells(section, outline, entrance)
    reserved = [entrance, *(stairwell.reserved_area for stairwell in stairwells)]
    ramp = _place_ramp(section, outline, reserved) if section.floors > 1 else None
    solids = [entrance, *(stairwell.footprint for stairwell in stairwells)]
    if ramp:
        solids.append(ramp)
        reserved.append(ramp.expand(_APRON_M, 0))
    extra_entrances = _place_extra_entrances(section, outline, reserved)
    solids += extra_entrances
    reserved += extra_entrances
    x_lines, y_lines = _compute_bay_lines(width_m), _compute_bay_lines(depth_m)
    bays = [
        Rectangle(x0, y0, x1, y1) for y0, y1 in pairwise(y_lines) for x0, x1 in pairwise(x_lines)
    ]
    columns = [
        Rectangle(x, y, x, y).expand(_COLUMN_M / 2, _COLUMN_M / 2)
        for x in x_lines[1:-1]
        for y in y_lines[1:-1]
    ]
    panels = [fit_rectangle(bay.expand(-_PANEL_INSET_M, -_PANEL_INSET_M), reserved) for bay in bays]
    stalls = [stall for bay in bays for stall in _list_stalls(bay, y_lines.index(bay.y0))]
    return Layout(
        axes=(0, 1, 2) if section.width_m >= section.depth_m else (1, 0, 2),
        outline=outline,
        floor_count=section.floors,
        floor_height_m=section.floor_height_m,
        entrance=entrance,
        stairwells=tuple(stairwells),
        ramp=ramp,
        columns=tuple(column for column in columns if is_clear(column.expand(1, 1), solids)),
        panels=tuple(panel for panel in panels if panel),
        stalls=tuple(stall for stall in stalls if is_clear(stall, reserved)),
        extra_entrances=tuple(extra_entrances),
    )


def is_clear(rectangle: Rectangle, obstacles: list[Rectangle]) -> bool:
    return not any(rectangle.overlaps(obstacle) for obstacle in obstacles)


def _compute_bay_lines(length_m: float) -> list[float]:
    bay_count = max(2, round(length_m / _BAY_M))
    return [snap_to_raster(length_m * index / bay_count) for index in range(bay_count + 1)]


def _place_stairwells(
    section: BuildingSection, outline: Rectangle, entrance: Rectangle
) -> list[Stairwell]:
    """Spread the stairwells along x, on alternate walls."""
    run_m = snap_to_raster(section.floor_height_m * 5 / 6)
    length_m = 2 * WALL_M + FLOOR_LANDING_M + run_m + HALF_LANDING_M
    last_x, far_y = floor_to_raster(outline.x1) - STAIRWELL_WIDTH_M, floor_to_raster(outline.y1)
    candidates = [
        Stairwell(Rectangle(x, y, x + STAIRWELL_WIDTH_M, y + length_m), direction)
        for x in [0, *np.arange(3, last_x - 2.9).tolist(), last_x]
        for y, direction in [(0, -1), (far_y - length_m, 1)]
    ]
    candidates = [item for item in candidates if not item.footprint.overlaps(entrance)]
    stairwells: list[Stairwell] = []
    for index in range(section.stairwells):
        if not candidates:
            raise ScenarioError(
                f"building.stairwells = {section.stairwells}: only {index} fit in "
                f"{section.width_m:g} x {section.depth_m:g} m"
            )
        target_x = outline.width * (index + 0.5) / section.stairwells
        direction = 1 if index % 2 else -1
        costs = [
            (item.direction != direction, abs(item.footprint.center[0] - target_x))
            for item in candidates
        ]
        stairwells.append(candidates[costs.index(min(costs))])
        blocked = stairwells[-1].reserved_area.expand(_APRON_M, 0)
        candidates = [item for item in candidates if not item.footprint.overlaps(blocked)]
    return stairwells


def _place_extra_entrances(
    section: BuildingSection, outline: Rectangle, reserved: list[Rectangle]
) -> list[Rectangle]:
    """Take the free position nearest to the middle of each wall, and skip a wall that has none."""
    size_m, entrances = _ENTRANCE_WIDTH_M, list[Rectangle]()

    def list_starts(length_m: float) -> list[float]:
        starts = np.arange(2 * WALL_M, length_m - size_m - WALL_M, 2 * WALL_M).tolist()
        return sorted(starts, key=lambda start: abs(2 * start + size_m - length_m))

    far_x, far_y = outline.x1 - size_m, outline.y1 - size_m
    for corners in (
        [(x, far_y) for x in list_starts(outline.x1)],
        [(0, y) for y in list_starts(outline.y1)],
        [(far_x, y) for y in list_starts(outline.y1)],
    ):
        areas = (Rectangle(x, y, x + size_m, y + size_m) for x, y in corners)
        entrances += [area for area in areas if is_clear(area, reserved + entrances)][:1]
    if len(entrances) < section.entrances - 1:
        raise ScenarioError(
            f"building.entrances = {section.entrances}: only {len(entrances) + 1} fit in "
            f"{section.width_m:g} x {section.depth_m:g} m"
        )
    return entrances[: section.entrances - 1]


def _place_ramp(
    section: BuildingSection, outline: Rectangle, reserved: list[Rectangle]
) -> Rectangle | None:
    """Return the first free strip along a wall, at a gradient of 1 in 5 or else 1 in 4."""
    for run_per_rise in (5, 4):
        length_m = snap_to_raster(run_per_rise * section.floor_height_m)
        for y in (floor_to_raster(outline.y1) - WALL_M - _RAMP_WIDTH_M, WALL_M):
            for x in np.arange(_APRON_M, outline.x1 - length_m - _APRON_M).tolist():
                ramp = Rectangle(x, y, x + length_m, y + _RAMP_WIDTH_M)
                if is_clear(ramp.expand(_APRON_M, 0), reserved):
                    return ramp
    return None


def fit_rectangle(panel: Rectangle, reserved: list[Rectangle]) -> Rectangle | None:
    """Return a large rectangle inside `panel` that keeps a margin from the `reserved` areas."""
    for area in reserved:
        obstacle = area.expand(_PANEL_INSET_M, _PANEL_INSET_M)
        if panel.overlaps(obstacle):
            remainders = [
                panel._replace(x1=obstacle.x0),
                panel._replace(x0=obstacle.x1),
                panel._replace(y1=obstacle.y0),
                panel._replace(y0=obstacle.y1),
            ]
            remainders = [
                item for item in remainders if min(item.width, item.depth) >= _MIN_PANEL_M
            ]
            if not remainders:
                return None
            panel = max(remainders, key=lambda item: item.area)
    return panel


def _list_stalls(bay: Rectangle, row_index: int) -> list[Rectangle]:
    """Return 2.5 x 5 m stalls; two consecutive rows of bays share the aisle between them."""
    y = bay.y1 - 5.25 if row_index % 2 else bay.y0 + 0.25
    return [Rectangle(x, y, x + 2.5, y + 5) for x in np.arange(bay.x0 + 0.25, bay.x1 - 2.5, 2.5)]
