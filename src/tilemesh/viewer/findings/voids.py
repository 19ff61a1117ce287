"""Finds the low spaces of a floor that could hold a person, and the unseen spaces beside findings.

Shape cannot tell an unseen space from solid material; see `viewer.unseen_spaces`.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.protocol.geometry import CELL_UNKNOWN, TileGrid, Vector
from tilemesh.viewer.findings.records import Finding, VoidEvidence, format_location
from tilemesh.viewer.floor_plan import (
    MAX_RISER_M,
    FloorPlan,
    Space,
    mark_level_pixels,
    mark_walkable,
)
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL
from tilemesh.viewer.unseen_spaces import Cells, get_floor_layers

_MAX_HEADROOM_M: Final = 1.3
"""Of a plan's lower bound. Nobody walks upright there, and no rescuer looks in by chance."""
_MIN_CEILING_DROP_M: Final = 1.0
"""Below the next floor's level. The space on top of a car is low too, but under an intact slab."""
_MIN_WIDTH_M: Final = 0.5
_MIN_AREA_M2: Final = 1.0
_MIN_VOLUME_M3: Final = 0.75
_GAP_M: Final = 0.5
"""Parts that are this near each other are one low space."""
_REACH_M: Final = 3.0
"""An unseen space counts up to this far from its finding, and so excludes an unexplored wing."""
_UNSEEN_HEIGHT_M: Final = 1.5
_MAX_FINDING_HEIGHT_M: Final = 1.0
"""Above the ground that an unseen space beside it starts from."""

_Mask = NDArray[np.bool_]


class Void(NamedTuple):
    finding: Finding
    points: NDArray[np.float64]
    """(n, 2): the centres of the pixels or cells that it covers."""

    def measure_distance(self, position: Vector) -> float:
        return float(np.linalg.norm(self.points - position[:2], axis=1).min())

    def list_ids(self) -> set[str]:
        """Return the id that it would have with its centre at each of its points."""
        letter, floor = self.finding.label[0], self.finding.floor
        corners = np.unique(self.points.round(), axis=0).tolist()
        return {derive_void_id(format_location(letter, floor, (x, y, 0))) for x, y in corners}


def find_low_spaces(grid: TileGrid, plan: FloorPlan, is_searched: _Mask) -> Iterator[Void]:
    floor, pixel_m = plan.floor, plan.pixel_m
    is_covered = (
        plan.elevation_m + plan.headroom_m < floor.top_m - floor.level_m - _MIN_CEILING_DROP_M
    )
    is_low = (plan.spaces == Space.LOW) & (plan.headroom_m < _MAX_HEADROOM_M)
    is_low &= is_covered | mark_level_pixels(plan.elevation_m)
    is_under_slope = (plan.void_headroom_m > 0) & (plan.void_headroom_m < _MAX_HEADROOM_M) & ~is_low
    headroom_m = np.where(is_under_slope, plan.void_headroom_m, plan.headroom_m)
    elevation_m, is_low = np.where(is_under_slope, 0, plan.elevation_m), is_low | is_under_slope
    is_low = ndimage.binary_opening(is_low, np.ones(2 * [math.ceil(_MIN_WIDTH_M / pixel_m)], bool))
    labels = ndimage.label(ndimage.maximum_filter(is_low, 1 + math.ceil(_GAP_M / pixel_m)))[0]
    for pixels in ndimage.value_indices(labels * is_low, ignore_value=0).values():
        if (area_m2 := len(pixels[0]) * pixel_m**2) < _MIN_AREA_M2:
            continue
        points = grid.origin[:2] + (np.column_stack(pixels) + 0.5) * pixel_m
        heights_m, index = headroom_m[pixels], _find_central_index(points)
        position = _round_vector(*points[index], floor.level_m + elevation_m[pixels][index])
        size_m = _round_vector(*_measure_sides(points, pixel_m), heights_m.max())
        share = round(float(is_searched[pixels].mean()), 2)
        volume_m3 = round(float(heights_m.sum()) * pixel_m**2, 1)
        evidence = VoidEvidence("low", round(area_m2, 1), volume_m3, share)
        summary = f"Low space of {_format_size(size_m)}. {share:.0%} searched for people."
        yield Void(_create_finding(grid, plan, position, size_m, summary, evidence), points)


def find_unseen_spaces(
    grid: TileGrid, cells: Cells, plan: FloorPlan, neighbours: Sequence[Void]
) -> Iterator[Void]:
    """Yield each space once, for the first of `neighbours` that it is near. `cells` are all."""
    cell_m, layers = grid.cell_m, get_floor_layers(grid, plan.floor)
    is_unseen = cells[:, :, : layers.stop] == CELL_UNKNOWN
    margin = math.ceil(_REACH_M / cell_m)
    for neighbour in neighbours:
        columns = ((neighbour.points - grid.origin[:2]) // cell_m).astype(int)
        columns = columns.clip(0, np.subtract(cells.shape[:2], 1))
        low = (columns.min(axis=0) - margin).clip(0)
        z_m = neighbour.finding.position[2]
        ground_m = min(z_m, max(plan.floor.level_m, z_m - _MAX_FINDING_HEIGHT_M))
        first = max(round((ground_m - grid.origin[2]) / cell_m), layers.start)
        window = is_unseen[tuple(map(slice, low, columns.max(axis=0) + margin + 1))]
        window = window[:, :, first : first + math.ceil(_UNSEEN_HEIGHT_M / cell_m)]
        is_outside = np.ones(window.shape[:2], np.bool_)
        is_outside[tuple((columns - low).T)] = False
        distances_m = ndimage.distance_transform_edt(is_outside, cell_m)
        labels = ndimage.label(window & (distances_m <= _REACH_M)[:, :, None])[0]
        for x, y, z in ndimage.value_indices(labels, ignore_value=0).values():
            if len(x) * cell_m**3 < _MIN_VOLUME_M3:
                continue
            window[x, y, z] = False
            indices = np.unique(np.column_stack([x, y]), axis=0) + low
            points = grid.origin[:2] + (indices + 0.5) * cell_m
            z_m = grid.origin[2] + (first + z.min() + 0.5) * cell_m
            position = _round_vector(*points[_find_central_index(points)], z_m)
            size_m = _round_vector(*_measure_sides(points, cell_m), (np.ptp(z) + 1) * cell_m)
            label = neighbour.finding.label
            area_m2, volume_m3 = round(len(points) * cell_m**2, 1), round(len(x) * cell_m**3, 1)
            evidence = VoidEvidence("unseen", area_m2, volume_m3, 0.0, label)
            summary = f"Unseen space of {_format_size(size_m)} beside {label}. It may be solid."
            yield Void(_create_finding(grid, plan, position, size_m, summary, evidence), points)


def derive_void_id(label: str) -> str:
    return f"void-{label.lower()}"


def _create_finding(
    grid: TileGrid,
    plan: FloorPlan,
    position: Vector,
    size_m: Vector,
    summary: str,
    evidence: VoidEvidence,
) -> Finding:
    label = format_location("V" if evidence.space == "low" else "U", plan.floor.index, position)
    is_passable = mark_walkable(plan.spaces)
    if position[2] - plan.floor.level_m < MAX_RISER_M:  # The way leads under a slab, not onto it.
        is_passable = is_passable & (plan.elevation_m < 2 * MAX_RISER_M) | (
            plan.void_headroom_m > 0
        )
    if evidence.space == "unseen":
        is_passable |= plan.spaces == Space.UNKNOWN
    approach = _find_approach(grid, plan, position, is_passable)
    if approach is None or evidence.space == "unseen":  # Unknown pixels may hold a wall.
        summary += " No way in is mapped: its route may end behind a wall."
    approach = (
        approach or _find_approach(grid, plan, position, np.ones_like(is_passable)) or position
    )
    arguments = plan.floor.index, position, approach, summary, evidence
    return Finding(derive_void_id(label), label, "void", *arguments, size_m=size_m)


def _find_approach(
    grid: TileGrid, plan: FloorPlan, position: Vector, is_passable: _Mask
) -> Vector | None:
    """Return the free floor of a person's width to which the way over `is_passable` is shortest."""
    center = (np.subtract(position, grid.origin)[:2] // plan.pixel_m).astype(int)
    low = (center - (radius := math.ceil(2 * _REACH_M / plan.pixel_m))).clip(0)
    window = tuple(map(slice, low, center + radius + 1))
    is_goal = ndimage.minimum_filter(plan.spaces[window] == Space.FREE, 2 * PIXELS_PER_CELL + 1)
    is_reached = np.zeros_like(is_goal)
    is_reached[tuple(center - low)] = True
    for _ in range(2 * radius):
        if len(pixels := np.argwhere(is_reached & is_goal) + low):
            pixel = pixels[np.square(pixels - center).sum(axis=1).argmin()]
            z_m = plan.floor.level_m + plan.elevation_m[tuple(pixel)]
            return _round_vector(*(grid.origin[:2] + (pixel + 0.5) * plan.pixel_m), z_m)
        is_reached = ndimage.binary_dilation(is_reached, mask=is_passable[window])
    return None


def _measure_sides(points: NDArray[np.float64], step_m: float) -> list[float]:
    """Return the sides of the smallest rectangle around the squares at `points`, longer first."""
    outline = shapely.MultiPoint(points).convex_hull.buffer(step_m / 2)
    corners = shapely.get_coordinates(shapely.oriented_envelope(outline))
    return sorted(np.linalg.norm(np.diff(corners[:3], axis=0), axis=1).tolist(), reverse=True)


def _find_central_index(points: NDArray[np.float64]) -> int:
    return int(np.square(points - points.mean(axis=0)).sum(axis=1).argmin())


def _round_vector(*values: float) -> Vector:
    x, y, z = (round(float(value), 2) for value in values)
    return x, y, z


def _format_size(size_m: Vector) -> str:
    return "{:.1f} x {:.1f} m, up to {:.1f} m high".format(*size_m)
