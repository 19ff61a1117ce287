"""Moves the tapped ends of a measurement onto the mapped building.

A plan draws a hole one pixel wider than it is, and has no height inside it.
"""

import math
from dataclasses import dataclass
from typing import Final, Literal

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.floor_plan import FloorPlan, Space
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL
from tilemesh.viewer.volume import Volume, probe_floor

_LEVEL_TOLERANCE_M: Final = 0.35
"""A tap further from the floor's level is on a slope, or on a surface picked in 3D."""
_FLOOR_SNAP_PIXELS: Final = 1.8
_HOLE_SNAP_PIXELS: Final = 0.6
"""A tap this near to a hole's edge, on the floor or in the hole, selects the edge."""
_SAMPLE_COUNT: Final = 73


@dataclass(frozen=True)
class MeasurementEnd:
    position: Vector
    kind: Literal["surface", "edge", "bottom", "unmapped_bottom"]
    """With "unmapped_bottom", `position` is the lowest known free point of a drop."""


def resolve_end(volume: Volume, plan: FloorPlan, tap: Vector, other_tap: Vector) -> MeasurementEnd:
    """Return the end for `tap`, which moves only vertically and along the line to `other_tap`."""
    if abs(tap[2] - plan.floor.level_m) > _LEVEL_TOLERANCE_M:
        return MeasurementEnd(tap, "surface")
    direction = np.subtract(other_tap, tap)[:2] / (math.dist(tap[:2], other_tap[:2]) or 1)
    offsets = np.linspace(-_FLOOR_SNAP_PIXELS, _FLOOR_SNAP_PIXELS, _SAMPLE_COUNT)
    ends = [_probe_point(volume, plan, tap[:2] + o * plan.pixel_m * direction) for o in offsets]
    tapped = ends[_SAMPLE_COUNT // 2]
    limit = _FLOOR_SNAP_PIXELS if tapped.kind == "surface" else _HOLE_SNAP_PIXELS
    is_drop = np.array([end.kind != "surface" for end in ends])
    edges = [i + is_drop[i] for i in np.flatnonzero(np.diff(is_drop)) if abs(offsets[i]) <= limit]
    if edges:
        return MeasurementEnd(ends[min(edges, key=lambda i: abs(offsets[i]))].position, "edge")
    return tapped


def _probe_point(volume: Volume, plan: FloorPlan, point: NDArray[np.float64]) -> MeasurementEnd:
    grid, level_m, (x_m, y_m) = volume.grid, plan.floor.level_m, point.tolist()
    pixel = (point - grid.origin[:2]) // plan.pixel_m
    i, j = np.clip(pixel, 0, np.subtract(plan.spaces.shape, 1)).astype(int)
    if plan.spaces[i, j] != Space.HOLE:
        return MeasurementEnd((x_m, y_m, level_m + float(plan.elevation_m[i, j])), "surface")
    column = volume.cells[i // PIXELS_PER_CELL, j // PIXELS_PER_CELL]
    layer = min(int((level_m + _LEVEL_TOLERANCE_M - grid.origin[2]) / grid.cell_m), len(column) - 1)
    floor, free_layer = probe_floor(column, volume.crossings[i, j], layer, 0)
    z_m = grid.origin[2] + (free_layer if math.isnan(floor) else floor) * grid.cell_m
    if math.isnan(floor):
        return MeasurementEnd((x_m, y_m, z_m), "unmapped_bottom")
    is_rim = z_m >= level_m - _LEVEL_TOLERANCE_M
    return MeasurementEnd((x_m, y_m, z_m), "surface" if is_rim else "bottom")
