"""Moves the tapped ends of a measurement onto the mapped building.

A plan draws a hole one pixel wider than it is, and has no height inside it.
"""

import math
from dataclasses import dataclass
from typing import Final, Literal

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import CELL_FREE, CELL_UNKNOWN, TileGrid, Vector
from tilemesh.viewer.floor_plan import MAX_ROOM_HEIGHT_M, WALKABLE_SPACES, FloorPlan, Space
from tilemesh.viewer.tile_geometry import CROSSING_STEPS, PIXELS_PER_CELL, WALL_BOTTOM
from tilemesh.viewer.volume import SLAB_CELLS, Volume, probe_floor

_LEVEL_TOLERANCE_M: Final = 0.35
"""A tap further from the floor's level is on a slope, or on a surface picked in 3D."""
_FLOOR_SNAP_PIXELS: Final = 1.8
_HOLE_SNAP_PIXELS: Final = 0.6
"""A tap this near to a hole's edge, on the floor or in the hole, selects the edge."""
_SAMPLE_COUNT: Final = 73
_LEDGE_RADII_M: Final = (0.25, 0.5, 0.75, 1.0)
_MIN_LEDGE_DROP_M: Final = 0.5
_RIM_RADII_PIXELS: Final = (1, 2, 4, 8)


@dataclass(frozen=True)
class MeasurementEnd:
    position: Vector
    kind: Literal["surface", "edge", "bottom", "ledge", "unmapped_bottom", "unknown"]
    """With "unmapped_bottom", `position` is the lowest known point of a drop. With "unknown",
    nothing is mapped at the tap, and `position` is the tap itself. A "ledge" lies in a drop that
    is deeper beside it."""


def resolve_end(volume: Volume, plan: FloorPlan, tap: Vector, other_tap: Vector) -> MeasurementEnd:
    """Return the end for `tap`, which moves only vertically and along the line to `other_tap`."""
    if abs(tap[2] - plan.floor.level_m) > _LEVEL_TOLERANCE_M:
        return MeasurementEnd(tap, "surface")
    direction = np.subtract(other_tap, tap)[:2] / (math.dist(tap[:2], other_tap[:2]) or 1)
    offsets = np.linspace(-_FLOOR_SNAP_PIXELS, _FLOOR_SNAP_PIXELS, _SAMPLE_COUNT)
    ends = [_probe_point(volume, plan, tap[:2] + o * plan.pixel_m * direction) for o in offsets]
    tapped = ends[_SAMPLE_COUNT // 2]
    if tapped.kind == "unknown":
        return tapped
    limit = _FLOOR_SNAP_PIXELS if tapped.kind == "surface" else _HOLE_SNAP_PIXELS
    is_drop = np.array([end.kind in ("bottom", "unmapped_bottom") for end in ends])
    edges = [i for i in np.flatnonzero(np.diff(is_drop)) if abs(offsets[i]) <= limit]
    if edges:
        index = min(edges, key=lambda i: abs(offsets[i]))
        if is_drop[index]:
            # The mapped surface overhangs, so a ledge ends at its last probe line.
            index = np.searchsorted(offsets[:-1], offsets[index] + 0.51)
        return MeasurementEnd(ends[index].position, "edge")
    if plan.spaces[_find_pixel(volume.grid, plan, np.array(tap[:2]))] == Space.UNKNOWN:
        # An underside locates the edge of a slab, but not the surface on top of it.
        return MeasurementEnd((tap[0], tap[1], plan.floor.level_m), "unknown")
    if tapped.kind == "bottom" and _has_deeper_neighbor(volume, plan, tapped.position):
        return MeasurementEnd(tapped.position, "ledge")
    return tapped


def _has_deeper_neighbor(volume: Volume, plan: FloorPlan, position: Vector) -> bool:
    angles = np.linspace(0, 2 * np.pi, 16, endpoint=False)
    directions = np.column_stack([np.cos(angles), np.sin(angles)])
    points = (position[:2] + radius_m * d for radius_m in _LEDGE_RADII_M for d in directions)
    return any(
        end.kind in ("bottom", "unmapped_bottom")
        and end.position[2] < position[2] - _MIN_LEDGE_DROP_M
        for end in (_probe_point(volume, plan, point) for point in points)
    )


def _find_pixel(grid: TileGrid, plan: FloorPlan, point: NDArray[np.float64]) -> tuple[int, int]:
    pixel = (point - grid.origin[:2]) // plan.pixel_m
    i, j = np.clip(pixel, 0, np.subtract(plan.spaces.shape, 1))
    return int(i), int(j)


def _probe_point(volume: Volume, plan: FloorPlan, point: NDArray[np.float64]) -> MeasurementEnd:
    grid, level_m, (x_m, y_m) = volume.grid, plan.floor.level_m, point.tolist()
    i, j = _find_pixel(grid, plan, point)
    column, line = volume.cells[i // PIXELS_PER_CELL, j // PIXELS_PER_CELL], volume.crossings[i, j]
    if plan.spaces[i, j] == Space.BLOCKED:
        return MeasurementEnd((x_m, y_m, _find_obstacle_top(grid, plan, column, line)), "surface")
    if plan.spaces[i, j] in WALKABLE_SPACES:
        return MeasurementEnd((x_m, y_m, level_m + float(plan.elevation_m[i, j])), "surface")
    level_m += _find_rim_elevation(plan, i, j)
    layer = min(int((level_m + _LEVEL_TOLERANCE_M - grid.origin[2]) / grid.cell_m), len(column) - 1)
    floor, free_layer = probe_floor(column, line, layer, 0, SLAB_CELLS)
    z_m = grid.origin[2] + floor * grid.cell_m
    is_rim = z_m >= level_m - _LEVEL_TOLERANCE_M
    if plan.spaces[i, j] == Space.UNKNOWN and not is_rim:
        return MeasurementEnd((x_m, y_m, plan.floor.level_m), "unknown")
    if math.isnan(floor):
        # No cell of a narrow shaft is free, and it is open as far as its wall was seen.
        bottom = float(free_layer)
        walls = volume.crossings[max(i - 1, 0) : i + 2, max(j - 1, 0) : j + 2, :, WALL_BOTTOM]
        for layer in range(free_layer - 1, -1, -1):
            if column[layer] == CELL_UNKNOWN:
                break
            if (codes := walls[..., layer]).any():
                bottom = layer + (int(codes[codes > 0].min()) - 1) / CROSSING_STEPS
        return MeasurementEnd(
            (x_m, y_m, min(grid.origin[2] + bottom * grid.cell_m, level_m)), "unmapped_bottom"
        )
    return MeasurementEnd((x_m, y_m, z_m), "surface" if is_rim else "bottom")


def _find_obstacle_top(
    grid: TileGrid, plan: FloorPlan, column: NDArray[np.uint8], line: NDArray[np.uint8]
) -> float:
    """Return the height of a blocked pixel's highest open surface, or the level for a wall."""
    floor = plan.floor
    first, stop = (
        round((z_m - grid.origin[2]) / grid.cell_m)
        for z_m in (floor.level_m, min(floor.top_m, floor.level_m + MAX_ROOM_HEIGHT_M))
    )
    for layer in reversed(range(max(first, 0), min(stop, len(column)))):
        top = probe_floor(column, line, layer, first, math.nan)[0]
        if column[layer] == CELL_FREE and not math.isnan(top):
            return grid.origin[2] + top * grid.cell_m
    return floor.level_m


def _find_rim_elevation(plan: FloorPlan, i: int, j: int) -> float:
    """Return the highest elevation of the nearest walkable pixels, or 0 if none is near."""
    for radius in _RIM_RADII_PIXELS:
        window = np.s_[max(i - radius, 0) : i + radius + 1, max(j - radius, 0) : j + radius + 1]
        if (is_walkable := np.isin(plan.spaces[window], WALKABLE_SPACES)).any():
            return float(plan.elevation_m[window][is_walkable].max())
    return 0.0
