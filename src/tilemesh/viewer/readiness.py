"""Estimates how completely a floor is explored, from the map alone.

The grid may be much larger than the building, so unknown space counts only if explored space opens
into it and it does not lie behind a finished side of the building. Sealed space counts if it could
hold a flat, and lies within the floor's walls or in line with the rooms of an adjacent storey. The
inside of a car, or the ground behind an outer wall, counts neither way.
"""

import math
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage
from scipy.spatial import ConvexHull

from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, CELL_UNKNOWN, TileGrid, Vector
from tilemesh.viewer.floor_plan import (
    MAX_ROOM_HEIGHT_M,
    UPRIGHT_HEADROOM_M,
    WALKABLE_SPACES,
    FloorPlan,
    Space,
    get_probe_interval,
    is_below_split_level,
    mark_level_pixels,
)
from tilemesh.viewer.tile_geometry import FLOOR, OBSTACLE, PIXELS_PER_CELL
from tilemesh.viewer.voids import MIN_SEALED_AREA_M2, mark_covered_voids
from tilemesh.viewer.volume import Volume

_COMPLETE_SHARE: Final = 0.975
_HULL_MARGIN_M: Final = 2.0
"""Open space this near to the interior is part of it, since floors are seen before ceilings."""
_FINISHED_SIDE_SHARE: Final = 0.6
"""A side of the building is finished if this share of it is known and away from any opening."""
_OPENING_DEPTH_M: Final = 4.0
"""Unknown space this near to an opening counts even behind a finished side."""
_MIN_OPENING_AREA_M2: Final = 2.0
"""Less unknown space behind an opening lowers the explored share, but is not marked."""
_MAX_DOOR_WIDTH_M: Final = 2.0
_MAX_GATE_FRONT_M: Final = 4.0 + 2 * _HULL_MARGIN_M
"""The front of the open space outside a gate of 4 m."""
_PASSAGE_HEIGHTS_M: Final = (0.3, 1.3)
"""A passage has no surface in the cells that begin between these heights above the floor."""
_MIN_OUTDOOR_VIEW_M2: Final = 12.0
"""A view of this area into a room would have shown some of its ceiling or walls."""
_MAX_ROOFED_SHARE: Final = 0.1
"""Of a roof deck, for the heads of its stairwells."""
_OUTLINE_SPACING_CELLS: Final = 2
_NEIGHBOURS: Final = np.ones((3, 3), bool)

Mask = NDArray[np.bool_]
"""One value for each column of cells, indexed [x, y]."""


@dataclass(frozen=True)
class Opening:
    """A connected boundary at which explored space continues into unexplored space."""

    position: Vector
    outline: list[Vector]
    """Unordered points along the boundary."""


class FloorAreas(NamedTuple):
    """The ground around the building, and the air around an upper floor, do not count."""

    mapped_m2: float
    walkable_m2: float
    hole_m2: float


@dataclass(frozen=True)
class Readiness:
    explored_share: float
    unexplored_area_m2: float
    openings: list[Opening]
    areas: FloorAreas
    is_inside: Mask
    """The columns that `areas` counts."""
    plan: FloorPlan
    has_unexplored_exit: bool = False
    """An opening leads through a finished side, or a large part of the floor is sealed."""
    is_outdoors: bool = False
    """Hardly any of the walkable area, if there is any, has a mapped ceiling."""

    @property
    def is_complete(self) -> bool:
        return self.explored_share >= _COMPLETE_SHARE and not self.has_unexplored_exit


class _Columns(NamedTuple):
    unknown_shares: NDArray[np.float64]
    is_mapped: Mask
    is_blocked: Mask
    has_free_cell: Mask
    is_roofed: Mask
    is_exposed: Mask
    """An unknown cell touches a free one, which is not so in the solid under a ramp."""
    is_covered_void: Mask


def assess_readiness(volume: Volume, plan: FloorPlan, entrance: Vector) -> Readiness:
    """`volume` must be the one from which `plan` was computed."""
    cell_m = volume.grid.cell_m
    is_roof_deck = _is_roof_deck(volume, plan)
    columns = _probe_columns(volume, plan, is_roof_deck)
    is_unknown = columns.unknown_shares > 0.5
    is_structure = columns.is_roofed | columns.is_blocked | columns.is_covered_void
    if is_roof_deck or plan.floor.level_m > entrance[2] + UPRIGHT_HEADROOM_M:
        is_structure |= _measure_pixel_shares(plan, *WALKABLE_SPACES) > 0
    is_enclosed = _mark_enclosed_columns(is_structure & columns.is_mapped, cell_m)
    areas = _measure_areas(plan, is_enclosed * cell_m**2)
    walkable_shares = _measure_pixel_shares(plan, Space.FREE, Space.LOW)
    roofed_count = walkable_shares[columns.is_roofed].sum()
    is_outdoors = bool(roofed_count <= _MAX_ROOFED_SHARE * walkable_shares.sum())
    unmapped = Readiness(
        0.0, is_unknown.size * cell_m**2, [], areas, is_enclosed, plan, False, is_outdoors
    )
    if not is_structure.any():
        return unmapped
    hull = _compute_hull(is_structure)
    hull_distances_m = _measure_distances(hull.equations, is_unknown.shape) * cell_m
    is_interior = hull_distances_m < -2 * cell_m

    is_passable = columns.is_mapped & ~columns.is_blocked & ~is_unknown
    is_low_obstacle = columns.is_blocked & columns.has_free_cell
    if is_roof_deck:
        # The air beyond a parapet or the roof's edge leads nowhere.
        is_passable &= _measure_pixel_shares(plan, *WALKABLE_SPACES) > 0
        is_low_obstacle &= is_interior
    is_open = _grow_mask(is_passable & is_interior, is_passable, _HULL_MARGIN_M / cell_m)
    is_open = _grow_mask(is_open, is_low_obstacle, _HULL_MARGIN_M / cell_m)
    if not is_open.any():
        return unmapped

    # Gaps of one cell are noise at walls, through which the outside would join the inside.
    is_wide = ndimage.binary_opening(is_unknown, np.ones((2, 2), bool))
    is_frontier = is_wide & columns.is_exposed & ndimage.binary_dilation(is_open)
    is_frontier &= is_interior | (ndimage.convolve(is_frontier, _NEIGHBOURS, np.uint8) > 1)
    finished_sides = _find_finished_sides(hull, is_frontier, is_wide & (hull_distances_m <= 0))
    is_inside = _measure_distances(finished_sides, is_unknown.shape) <= 0
    # Of the doors in a finished side, the entrance leads outside, as does one with a view of it.
    is_door = ndimage.binary_dilation(is_open & (hull_distances_m <= 0))
    is_at_entrance = _find_entrance_columns(volume, entrance)
    is_frontier &= is_inside | (is_door & ~is_at_entrance)
    is_sealed = np.zeros_like(is_wide)
    if not is_roof_deck:
        is_behind = _mark_passage_ends(volume, plan, is_open & is_interior, hull_distances_m > 0)
        is_beyond = _mark_ground_beyond_open_sides(volume, plan, is_open, columns, entrance)
        is_behind |= ndimage.binary_dilation(is_beyond)
        is_frontier |= is_behind & is_wide & ~is_at_entrance
        is_frontier |= _mark_large_regions(is_wide & is_enclosed, cell_m) & columns.is_exposed
        is_building = is_enclosed | _mark_wings(volume, plan, columns, is_enclosed)
        is_sealed = _mark_large_regions(is_wide & is_building, cell_m)
    is_frontier |= columns.is_covered_void & columns.is_exposed
    has_unexplored_exit = bool((is_frontier & ~is_inside).any())
    is_inside |= _grow_mask(is_frontier, is_wide, _OPENING_DEPTH_M / cell_m)

    is_unexplored = ndimage.binary_propagation(is_frontier, mask=is_wide & is_inside)
    is_frontier |= is_sealed & ~is_unexplored & ndimage.binary_dilation(is_enclosed & ~is_wide)
    is_unexplored |= is_sealed
    is_explored = ~is_wide & (hull_distances_m <= 0)
    unexplored_count = columns.unknown_shares[is_unexplored | is_explored].sum()
    return Readiness(
        float(1 - unexplored_count / max(1, np.count_nonzero(is_unexplored | is_explored))),
        float(unexplored_count * cell_m**2),
        _list_openings(volume.grid, plan.floor.level_m, is_frontier, is_unexplored),
        areas,
        is_enclosed,
        plan,
        has_unexplored_exit or bool(is_sealed.any()),
        is_outdoors,
    )


def combine_readiness(parts: list[Readiness]) -> Readiness:
    """Return the readiness of a floor from that of its own plan, followed by those of its decks.

    A roof that is no listed floor does not count, since the swarm is not sent there.
    """
    parts = [parts[0], *(part for part in parts[1:] if not part.is_outdoors)]
    decks_m2 = sum(_measure_added_area(parts[i], parts[:i]) for i in range(1, len(parts)))
    return Readiness(
        min(part.explored_share for part in parts),
        sum(part.unexplored_area_m2 for part in parts),
        [opening for part in parts for opening in part.openings],
        # The air beside a deck is no hole in the floor, and its area is mapped already.
        parts[0].areas._replace(
            mapped_m2=parts[0].areas.mapped_m2 + decks_m2,
            walkable_m2=parts[0].areas.walkable_m2 + decks_m2,
        ),
        parts[0].is_inside,
        parts[0].plan,
        any(part.has_unexplored_exit for part in parts),
    )


def _measure_added_area(part: Readiness, others: list[Readiness]) -> float:
    """Return the walkable area of `part` that is not on the plans of `others` too."""
    plan = part.plan
    is_added = np.isin(plan.spaces, WALKABLE_SPACES)
    for other in (other.plan for other in others):
        rise_m = np.float32(plan.floor.level_m - other.floor.level_m)
        offsets_m = plan.elevation_m - other.elevation_m + rise_m
        is_added &= ~(np.isin(other.spaces, WALKABLE_SPACES) & mark_level_pixels(offsets_m))
    column_count = _average_pixels(is_added)[part.is_inside].sum()
    return float(column_count * (plan.pixel_m * PIXELS_PER_CELL) ** 2)


def _mark_passage_ends(volume: Volume, plan: FloorPlan, is_open: Mask, is_outside: Mask) -> Mask:
    """Mark the unknown columns that a passage of any width connects to `is_open`.

    Every column of a narrow door holds some wall, and the first rays through it show no floor.
    A passage with a wide view beyond the building's hull, `is_outside`, leads outdoors.
    """
    grid = volume.grid
    first, stop = (
        max(0, math.ceil((plan.floor.level_m + height_m - grid.origin[2]) / grid.cell_m))
        for height_m in _PASSAGE_HEIGHTS_M
    )
    cells = volume.cells[:, :, first:stop]
    is_known, is_free = (cells != CELL_UNKNOWN).any(axis=2), (cells == CELL_FREE).any(axis=2)
    is_known, is_free, is_open, is_outside = (
        mask.repeat(PIXELS_PER_CELL, 0).repeat(PIXELS_PER_CELL, 1)
        for mask in (is_known, is_free, is_open, is_outside)
    )
    is_clear = ~volume.crossings[:, :, first:stop, [FLOOR, OBSTACLE]].any(axis=(2, 3))
    is_passage = is_clear & is_known
    views = ndimage.label(is_passage & is_outside)[0]
    is_wide_view = np.bincount(views.ravel())[views] * plan.pixel_m**2 > _MIN_OUTDOOR_VIEW_M2
    margin = round(_HULL_MARGIN_M / plan.pixel_m)
    is_passage &= ~ndimage.maximum_filter(is_wide_view & (views > 0), margin + 1)
    is_start = is_open & is_passage & (plan.spaces == Space.FREE)
    is_passage = ndimage.binary_propagation(is_start, mask=is_passage)
    # A mapped wall has gaps too, but no ray has passed them, and no floor leads through them.
    has_floor = volume.crossings[:, :, max(first - 2, 0) : first, FLOOR].any(axis=2)
    is_door = ndimage.binary_opening(is_passage & has_floor & ~is_free, np.ones((2, 2), bool))
    is_passage &= is_free | is_door
    is_end = ndimage.binary_dilation(is_passage) & is_clear & ~is_known
    return _average_pixels(is_end) > 0


def _mark_large_regions(mask: Mask, cell_m: float) -> Mask:
    labels = ndimage.label(mask)[0]
    return np.asarray(
        mask & (np.bincount(labels.ravel())[labels] * cell_m**2 >= MIN_SEALED_AREA_M2)
    )


def _mark_wings(volume: Volume, plan: FloorPlan, columns: _Columns, is_enclosed: Mask) -> Mask:
    """Mark the columns outside `is_enclosed` that have a room of an adjacent storey below or above.

    Omit each region with a wide view of open air, such as the roof of a lower wing.
    """
    grid, floor = volume.grid, plan.floor
    low_m, high_m = get_probe_interval(grid, floor)
    first, level, top, stop = (
        max(0, round((z_m - grid.origin[2]) / grid.cell_m))
        for z_m in (low_m, floor.level_m, floor.top_m, high_m)
    )
    has_room = _mark_roofed_columns(volume.cells[:, :, first : level + 1])
    if not is_below_split_level(floor):
        has_room |= _mark_roofed_columns(volume.cells[:, :, top - 1 : stop][:, :, ::-1])
    is_wing = ndimage.binary_opening(has_room & ~is_enclosed, np.ones((2, 2), bool))
    labels = ndimage.label(is_wing)[0]
    views_m2 = np.bincount(labels.ravel(), columns.has_free_cell.ravel()) * grid.cell_m**2
    return np.asarray(is_wing & (views_m2[labels] <= _MIN_OUTDOOR_VIEW_M2))


def _mark_roofed_columns(cells: NDArray[np.uint8]) -> Mask:
    """Mark the columns in which an occupied cell follows a free one along the last axis."""
    is_above_free = np.logical_or.accumulate(cells == CELL_FREE, axis=2)
    return np.asarray((is_above_free & (cells == CELL_OCCUPIED)).any(axis=2))


def _mark_ground_beyond_open_sides(
    volume: Volume, plan: FloorPlan, is_open: Mask, columns: _Columns, entrance: Vector
) -> Mask:
    """Mark the ground that continues `is_open` on a wide front, other than around the entrance.

    A room's floor can be mapped far beyond its ceiling and its walls.
    """
    layer = max(round((plan.floor.level_m - volume.grid.origin[2]) / volume.grid.cell_m), 0)
    has_floor = (volume.cells[:, :, max(layer - 1, 0) : layer + 1] == CELL_OCCUPIED).any(axis=2)
    is_ground = has_floor & columns.has_free_cell & ~columns.is_blocked & ~is_open
    labels = ndimage.label(is_ground, _NEIGHBOURS)[0]
    counts = np.bincount(labels[ndimage.binary_dilation(is_open)], minlength=labels.max() + 1)
    counts[labels[_find_entrance_columns(volume, entrance)]] = 0
    return np.asarray(is_ground & (counts[labels] * volume.grid.cell_m > _MAX_GATE_FRONT_M))


def _mark_enclosed_columns(is_structure: Mask, cell_m: float) -> Mask:
    """Mark what `is_structure` encloses once its doors are closed, which includes holes."""
    radius = max(1, round(_MAX_DOOR_WIDTH_M / 2 / cell_m))
    is_grown = ndimage.maximum_filter(np.pad(is_structure, radius), 2 * radius + 1)
    is_inside = ndimage.minimum_filter(ndimage.binary_fill_holes(is_grown), 2 * radius + 1)
    return np.asarray(is_inside[radius:-radius, radius:-radius])


def _measure_areas(plan: FloorPlan, column_m2: NDArray[np.floating]) -> FloorAreas:
    mapped_spaces = [space for space in Space if space != Space.UNKNOWN]
    return FloorAreas(
        *(
            float((_measure_pixel_shares(plan, *spaces) * column_m2).sum())
            for spaces in (mapped_spaces, WALKABLE_SPACES, [Space.HOLE])
        )
    )


def _find_entrance_columns(volume: Volume, entrance: Vector) -> Mask:
    x_m, y_m = (np.indices(volume.cells.shape[:2]) + 0.5) * volume.grid.cell_m
    offset_m = np.subtract(entrance, volume.grid.origin)
    return np.asarray(np.hypot(x_m - offset_m[0], y_m - offset_m[1]) <= _OPENING_DEPTH_M)


def _grow_mask(mask: Mask, limit: Mask, distance_cells: float) -> Mask:
    iterations = max(1, round(distance_cells))
    return np.asarray(ndimage.binary_dilation(mask, iterations=iterations, mask=limit))


def _measure_pixel_shares(plan: FloorPlan, *spaces: Space) -> NDArray[np.float64]:
    """Return, for each column of cells, the share of its pixels that are one of `spaces`."""
    return _average_pixels(np.isin(plan.spaces, spaces))


def _average_pixels(is_marked: NDArray[np.bool_]) -> NDArray[np.float64]:
    shape = (len(is_marked) // PIXELS_PER_CELL, PIXELS_PER_CELL, -1, PIXELS_PER_CELL)
    return np.asarray(is_marked.reshape(shape).mean(axis=(1, 3)))


def _probe_columns(volume: Volume, plan: FloorPlan, is_roof_deck: bool) -> _Columns:
    grid, floor = volume.grid, plan.floor
    room_top_m = min(floor.top_m, floor.level_m + MAX_ROOM_HEIGHT_M)
    first, room_stop, stop = (
        max(0, round((z - grid.origin[2]) / grid.cell_m))
        for z in (floor.level_m, room_top_m, get_probe_interval(grid, floor)[1])
    )
    cells, room_cells = volume.cells[:, :, first:stop], volume.cells[:, :, first:room_stop]
    is_free, is_unseen = room_cells == CELL_FREE, room_cells == CELL_UNKNOWN
    lacks_ceiling = (is_free[:, :, :-1] & is_unseen[:, :, 1:]).any(axis=2)
    lacks_ceiling &= not is_roof_deck
    # The ceiling is half of a column's surface, and all of it over a hole.
    unknown_shares = np.maximum(
        is_unseen.any(axis=2) * _measure_pixel_shares(plan, Space.UNKNOWN),
        lacks_ceiling * (1 + _measure_pixel_shares(plan, Space.HOLE)) / 2,
    )
    is_covered_void = mark_covered_voids(volume, floor)
    return _Columns(
        np.maximum(unknown_shares, is_covered_void),
        (_measure_pixel_shares(plan, Space.UNKNOWN) < 1) | is_covered_void,
        _measure_pixel_shares(plan, Space.BLOCKED) > 0,
        np.asarray(is_free.any(axis=2)),
        _mark_roofed_columns(cells),
        (is_unseen & ndimage.binary_dilation(is_free)).any(axis=2),
        is_covered_void,
    )


def _is_roof_deck(volume: Volume, plan: FloorPlan) -> bool:
    """Return whether `plan` is of a top floor with hardly any wall or ceiling above head height."""
    grid, floor = volume.grid, plan.floor
    if floor.index == 0 or floor.top_m < grid.origin[2] + grid.shape[2] * grid.tile_size_m[2]:
        return False
    layer = math.ceil((floor.level_m + UPRIGHT_HEADROOM_M - grid.origin[2]) / grid.cell_m)
    tall_count = (volume.cells[:, :, layer:] == CELL_OCCUPIED).any(axis=2).sum()
    return bool(tall_count < _MAX_ROOFED_SHARE * _measure_pixel_shares(plan, Space.FREE).sum())


def _compute_hull(mask: Mask) -> ConvexHull:
    """Return the convex hull of the cells in `mask`, with each cell's centre at its index."""
    border = np.argwhere(mask & ~ndimage.binary_erosion(mask))
    corners = border[:, None] + np.array([(-0.5, -0.5), (-0.5, 0.5), (0.5, -0.5), (0.5, 0.5)])
    return ConvexHull(corners.reshape(-1, 2))


def _measure_distances(sides: NDArray[np.float64], shape: tuple[int, ...]) -> NDArray[np.float64]:
    """Return how many cells each column lies outside the half-planes (a, b, c) in `sides`."""
    x, y = np.indices(shape, sparse=True)
    distances = np.full(shape, -np.inf)
    for a, b, c in sides:
        np.maximum(distances, a * x + b * y + c, out=distances)
    return distances


def _find_finished_sides(
    hull: ConvexHull, is_frontier: Mask, is_unknown: Mask
) -> NDArray[np.float64]:
    is_unfinished = is_unknown | ndimage.binary_dilation(is_frontier, _NEIGHBOURS, iterations=3)
    starts, ends = hull.points[hull.simplices.T] - 0.75 * hull.equations[:, :2]
    points = np.linspace(starts, ends, 32).T
    samples = ndimage.map_coordinates(~is_unfinished, points, order=0, mode="nearest")
    return np.asarray(hull.equations[samples.mean(axis=1) >= _FINISHED_SIDE_SHARE])


def _list_openings(
    grid: TileGrid, level_m: float, is_frontier: Mask, is_unexplored: Mask
) -> list[Opening]:
    regions = ndimage.label(is_unexplored)[0]
    is_large = np.bincount(regions.ravel())[regions] * grid.cell_m**2 >= _MIN_OPENING_AREA_M2
    is_marked = is_frontier & is_large
    labels = ndimage.label(ndimage.binary_dilation(is_marked, _NEIGHBOURS), _NEIGHBOURS)[0][
        is_marked
    ]
    marked_columns = np.argwhere(is_marked)
    openings = []
    for label in np.unique(labels):
        columns = marked_columns[labels == label]
        indices = np.unique(columns // _OUTLINE_SPACING_CELLS, axis=0, return_index=True)[1]
        points = (columns[indices] + 0.5) * grid.cell_m + grid.origin[:2]
        outline = [(x, y, level_m) for x, y in points.round(2).tolist()]
        middle_index = np.linalg.norm(points - points.mean(axis=0), axis=1).argmin()
        openings.append(Opening(outline[middle_index], outline))
    return openings
