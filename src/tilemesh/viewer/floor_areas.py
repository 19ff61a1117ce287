"""Measures the mapped, walkable and open area of a floor within its mapped structure."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, Vector
from tilemesh.viewer.floor_plan import (
    FloorPlan,
    Space,
    get_probe_interval,
    mark_level_pixels,
    mark_walkable,
)
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL
from tilemesh.viewer.volume import Volume

_MAX_DOOR_WIDTH_M: Final = 2.0


class FloorAreas(NamedTuple):
    """The ground around the building, and the air around an upper floor, do not count."""

    mapped_m2: float
    walkable_m2: float
    hole_m2: float


class Interior(NamedTuple):
    plan: FloorPlan
    is_inside: NDArray[np.bool_]
    """For each column of cells, whether mapped structure encloses it."""


def find_interior(volume: Volume, plan: FloorPlan, entrance: Vector) -> Interior:
    """`volume` must be the one from which `plan` was computed."""
    grid, floor = volume.grid, plan.floor
    first, stop = (
        max(0, round((z_m - grid.origin[2]) / grid.cell_m))
        for z_m in (floor.level_m, get_probe_interval(grid, floor)[1])
    )
    cells = volume.cells[:, :, first:stop]
    is_above_free = np.logical_or.accumulate(cells == CELL_FREE, axis=2)
    is_structure = (is_above_free & (cells == CELL_OCCUPIED)).any(axis=2)
    is_structure &= _average_pixels(plan.spaces != Space.UNKNOWN) > 0
    is_structure |= _average_pixels(plan.spaces == Space.BLOCKED) > 0
    if floor.level_m > entrance[2]:  # Walkable surface above the entrance is not the ground.
        is_structure |= _average_pixels(mark_walkable(plan.spaces)) > 0
    # Close the doors, fill what is then enclosed, and restore the outline.
    radius = max(1, round(_MAX_DOOR_WIDTH_M / 2 / grid.cell_m))
    is_grown = ndimage.maximum_filter(np.pad(is_structure, radius), 2 * radius + 1)
    is_inside = ndimage.minimum_filter(ndimage.binary_fill_holes(is_grown), 2 * radius + 1)
    return Interior(plan, np.asarray(is_inside[radius:-radius, radius:-radius]))


def measure_areas(base: Interior, *decks: Interior) -> FloorAreas:
    """A deck adds only walkable area that no earlier plan shows; the air beside it is no hole."""
    interiors, decks_m2 = [base, *decks], 0.0
    for index, deck in enumerate(decks, 1):
        is_added = mark_walkable(deck.plan.spaces)
        for other, _ in interiors[:index]:
            rise_m = np.float32(deck.plan.floor.level_m - other.floor.level_m)
            offsets_m = deck.plan.elevation_m - other.elevation_m + rise_m
            is_added &= ~(mark_walkable(other.spaces) & mark_level_pixels(offsets_m))
        decks_m2 += _measure_area(deck, is_added)
    spaces = base.plan.spaces
    return FloorAreas(
        _measure_area(base, spaces != Space.UNKNOWN) + decks_m2,
        _measure_area(base, mark_walkable(spaces)) + decks_m2,
        _measure_area(base, spaces == Space.HOLE),
    )


def _measure_area(interior: Interior, is_marked: NDArray[np.bool_]) -> float:
    column_m2 = (interior.plan.pixel_m * PIXELS_PER_CELL) ** 2
    return float(_average_pixels(is_marked)[interior.is_inside].sum() * column_m2)


def _average_pixels(is_marked: NDArray[np.bool_]) -> NDArray[np.float64]:
    """Return the share of marked pixels in each column of cells."""
    counts = np.zeros(np.floor_divide(is_marked.shape, PIXELS_PER_CELL), np.uint8)
    for i, j in np.ndindex(PIXELS_PER_CELL, PIXELS_PER_CELL):
        counts += is_marked[i::PIXELS_PER_CELL, j::PIXELS_PER_CELL]
    return counts / PIXELS_PER_CELL**2
