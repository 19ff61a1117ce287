"""Finds the low spaces of a floor that could hold a person, and the unseen spaces beside findings.

Shape cannot tell an unseen space from solid material; see `viewer.unseen_spaces`.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.protocol.geometry import CELL_UNKNOWN, TileGrid, Vector
from tilemesh.viewer.findings.records import Finding, VoidEvidence, format_location
from tilemesh.viewer.floor_plan import FloorPlan, Space, mark_level_pixels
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
_TOUCH_M: Final = 1.0
_REACH_M: Final = 3.0
"""An unseen space counts up to this far from its finding, and so excludes an unexplored wing."""
_UNSEEN_HEIGHT_M: Final = 1.5

_Mask = NDArray[np.bool_]


class Void(NamedTuple):
    finding: Finding
    points: NDArray[np.float64]
    """(n, 2): the centres of the pixels or cells that it covers."""

    def measure_distance(self, position: Vector) -> float:
        return float(np.linalg.norm(self.points - position[:2], axis=1).min())


def find_low_spaces(grid: TileGrid, plan: FloorPlan, is_searched: _Mask) -> Iterator[Void]:
    floor, pixel_m = plan.floor, plan.pixel_m
    is_covered = (
        plan.elevation_m + plan.headroom_m < floor.top_m - floor.level_m - _MIN_CEILING_DROP_M
    )
    is_low = (plan.spaces == Space.LOW) & (plan.headroom_m < _MAX_HEADROOM_M)
    is_low &= is_covered | mark_level_pixels(plan.elevation_m)
    is_low = ndimage.binary_opening(is_low, np.ones(2 * [math.ceil(_MIN_WIDTH_M / pixel_m)], bool))
    labels = ndimage.label(ndimage.maximum_filter(is_low, 1 + math.ceil(_GAP_M / pixel_m)))[0]
    for pixels in ndimage.value_indices(labels * is_low, ignore_value=0).values():
        if (area_m2 := len(pixels[0]) * pixel_m**2) < _MIN_AREA_M2:
            continue
        points = grid.origin[:2] + (np.column_stack(pixels) + 0.5) * pixel_m
        heights_m, index = plan.headroom_m[pixels], _find_central_index(points)
        position = _round_vector(*points[index], floor.level_m + plan.elevation_m[pixels][index])
        size_m = _round_vector(*_measure_sides(points, pixel_m), heights_m.max())
        share = round(float(is_searched[pixels].mean()), 2)
        volume_m3 = round(float(heights_m.sum()) * pixel_m**2, 1)
        evidence = VoidEvidence("low", round(area_m2, 1), volume_m3, share)
        summary = f"Low space of {_format_size(size_m)}. {share:.0%} searched for people."
        yield Void(_create_finding(grid, plan, position, size_m, summary, evidence), points)


def find_unseen_spaces(
    grid: TileGrid, cells: Cells, plan: FloorPlan, neighbours: Sequence[Void]
) -> Iterator[Void]:
    """Yield each space once, for the first of `neighbours` that it touches. `cells` are all."""
    cell_m, layers = grid.cell_m, get_floor_layers(grid, plan.floor)
    stop = min(layers.stop, layers.start + math.ceil(_UNSEEN_HEIGHT_M / cell_m))
    is_unseen = cells[:, :, layers.start : stop] == CELL_UNKNOWN
    margin = math.ceil(_REACH_M / cell_m)
    for neighbour in neighbours:
        columns = ((neighbour.points - grid.origin[:2]) // cell_m).astype(int)
        columns = columns.clip(0, np.subtract(cells.shape[:2], 1))
        low = (columns.min(axis=0) - margin).clip(0)
        window = is_unseen[tuple(map(slice, low, columns.max(axis=0) + margin + 1))]
        is_outside = np.ones(window.shape[:2], np.bool_)
        is_outside[tuple((columns - low).T)] = False
        distances_m = ndimage.distance_transform_edt(is_outside, cell_m)
        labels = ndimage.label(window & (distances_m <= _REACH_M)[:, :, None])[0]
        for x, y, z in ndimage.value_indices(labels, ignore_value=0).values():
            if len(x) * cell_m**3 < _MIN_VOLUME_M3 or distances_m[x, y].min() > _TOUCH_M:
                continue
            window[x, y, z] = False
            indices = np.unique(np.column_stack([x, y]), axis=0) + low
            points = grid.origin[:2] + (indices + 0.5) * cell_m
            z_m = grid.origin[2] + (layers.start + z.min() + 0.5) * cell_m
            position = _round_vector(*points[_find_central_index(points)], z_m)
            size_m = _round_vector(*_measure_sides(points, cell_m), (np.ptp(z) + 1) * cell_m)
            label = neighbour.finding.label
            area_m2, volume_m3 = round(len(points) * cell_m**2, 1), round(len(x) * cell_m**3, 1)
            evidence = VoidEvidence("unseen", area_m2, volume_m3, 0.0, label)
            summary = f"Unseen space of {_format_size(size_m)} beside {label}. It may be solid."
            yield Void(_create_finding(grid, plan, position, size_m, summary, evidence), points)


def _create_finding(
    grid: TileGrid,
    plan: FloorPlan,
    position: Vector,
    size_m: Vector,
    summary: str,
    evidence: VoidEvidence,
) -> Finding:
    label = format_location("V" if evidence.space == "low" else "U", plan.floor.index, position)
    approach = _find_approach(grid, plan, position)
    arguments = plan.floor.index, position, approach, summary, evidence
    return Finding(f"void-{label.lower()}", label, "void", *arguments, size_m=size_m)


def _find_approach(grid: TileGrid, plan: FloorPlan, position: Vector) -> Vector:
    """Return the nearest free floor of a person's width, or else `position`."""
    center = (np.subtract(position, grid.origin)[:2] // plan.pixel_m).astype(int)
    low = (center - (radius := math.ceil(2 * _REACH_M / plan.pixel_m))).clip(0)
    is_free = plan.spaces[tuple(map(slice, low, center + radius + 1))] == Space.FREE
    pixels = np.argwhere(ndimage.minimum_filter(is_free, 2 * PIXELS_PER_CELL + 1)) + low
    if not len(pixels):
        return position
    pixel = pixels[np.square(pixels - center).sum(axis=1).argmin()]
    z_m = plan.floor.level_m + plan.elevation_m[tuple(pixel)]
    return _round_vector(*(grid.origin[:2] + (pixel + 0.5) * plan.pixel_m), z_m)


def _measure_sides(points: NDArray[np.float64], step_m: float) -> list[float]:
    """Return the extents along the two principal axes, the longer first."""
    axes = np.linalg.eigh(np.cov(points.T, bias=True))[1]
    return sorted((np.ptp(points @ axes, axis=0) + step_m).tolist(), reverse=True)


def _find_central_index(points: NDArray[np.float64]) -> int:
    return int(np.square(points - points.mean(axis=0)).sum(axis=1).argmin())


def _round_vector(*values: float) -> Vector:
    x, y, z = (round(float(value), 2) for value in values)
    return x, y, z


def _format_size(size_m: Vector) -> str:
    return "{:.1f} x {:.1f} m, up to {:.1f} m high".format(*size_m)
