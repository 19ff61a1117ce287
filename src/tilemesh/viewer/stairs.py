"""Finds the slopes of a floor plan that have the shape of a flight of stairs.

The model does not resolve treads, so a narrow slab that lies at the same pitch looks the same.
See journal/tablet/decisions/handover.md.
"""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.viewer.floor_plan import MAX_RISER_M, FloorPlan, Space, mark_walkable

STAIRS_LABEL: Final = "Shaped like stairs"
_SYMBOL_TREAD_M: Final = 0.4
_MIN_PITCH_DEG: Final = 22
_MAX_PITCH_DEG: Final = 45
_MIN_WIDTH_M: Final = 0.5
_MAX_WIDTH_M: Final = 1.8
_MIN_RISE_M: Final = 0.55
_MAX_RESIDUAL_M: Final = 0.08
"""The RMS distance from the fitted plane."""
_MAX_LEVEL_GAP_M: Final = 0.5
"""A flight comes this near to the floor's level, unlike the windscreen of a car."""
_MIN_WALL_SHARE: Final = 0.8
"""A wall or a rail runs along this much of one side, unlike beside a heap or a fallen slab."""
_WALL_GAPS_PIXELS: Final = (0, 0.7, 1.4, 2.1)


@dataclass(frozen=True)
class StairFlight:
    """The part of a flight that the plan shows."""

    bottom: tuple[float, float]
    top: tuple[float, float]
    """The ends of its centre line."""
    width_m: float
    pixels: NDArray[np.intp]

    def list_symbol_lines(self) -> list[list[tuple[float, float]]]:
        """Return the conventional symbol: an outline, treads, and an arrow that points up."""
        bottom, top = complex(*self.bottom), complex(*self.top)
        forward = (top - bottom) / abs(top - bottom)
        side = 1j * forward * self.width_m / 2
        centers = np.linspace(bottom, top, round(abs(top - bottom) / _SYMBOL_TREAD_M) + 1)
        head = top - forward * self.width_m / 2
        lines = [
            *([center - side, center + side] for center in centers.tolist()),
            *([bottom + offset, top + offset] for offset in (-side, 0, side)),
            [head - side / 2, top, head + side / 2],
        ]
        return [[(round(z.real, 2), round(z.imag, 2)) for z in line] for line in lines]


def find_stairs(plan: FloorPlan, origin: tuple[float, float]) -> list[StairFlight]:
    heights_m = np.where(mark_walkable(plan.spaces), plan.elevation_m, np.nan)
    gradients = np.stack([_measure_steps(heights_m, axis) for axis in (0, 1)]) / plan.pixel_m
    is_steep = np.hypot(*gradients) >= math.tan(math.radians(_MIN_PITCH_DEG))
    # Even rows and columns are pixels. Those between them join pixels that rise the same way.
    graph = np.zeros(2 * np.array(is_steep.shape) - 1, bool)
    graph[::2, ::2] = is_steep & np.isfinite(heights_m)
    graph[1::2, ::2] = (gradients[:, 1:] * gradients[:, :-1]).sum(axis=0) > 0
    graph[::2, 1::2] = (gradients[:, :, 1:] * gradients[:, :, :-1]).sum(axis=0) > 0
    labels = ndimage.label(graph)[0][::2, ::2]
    labels = labels * _mark_rising_areas(labels, plan.elevation_m)[labels]
    areas = map(np.transpose, ndimage.value_indices(labels, ignore_value=0).values())
    flights = (_fit_flight(plan, pixels, origin) for pixels in areas)
    return list(filter(None, flights))


def list_stair_lines(
    plan: FloorPlan, origin: tuple[float, float]
) -> list[list[tuple[float, float]]]:
    return [line for flight in find_stairs(plan, origin) for line in flight.list_symbol_lines()]


def _mark_rising_areas(
    labels: NDArray[np.int32], elevation_m: NDArray[np.float32]
) -> NDArray[np.bool_]:
    """Return, by label, whether an area spans the least height of a flight."""
    lowest_m, highest_m = (np.full(labels.max() + 1, z, np.float32) for z in (np.inf, -np.inf))
    is_labelled = labels > 0
    np.minimum.at(lowest_m, labels[is_labelled], elevation_m[is_labelled])
    np.maximum.at(highest_m, labels[is_labelled], elevation_m[is_labelled])
    return highest_m - lowest_m >= _MIN_RISE_M


def _measure_steps(heights_m: NDArray[np.float32], axis: int) -> NDArray[np.float64]:
    """Return the mean rise to the next pixel along `axis`, over the walkable steps nearby."""
    steps_m = np.diff(heights_m, axis=axis, append=np.nan)
    is_step = np.abs(steps_m) <= MAX_RISER_M
    size = (2, 3) if axis == 0 else (3, 2)
    sums_m = ndimage.uniform_filter(np.where(is_step, steps_m, 0), size)
    return np.asarray(sums_m / ndimage.uniform_filter(is_step.astype(float), size).clip(1e-3))


def _fit_flight(
    plan: FloorPlan, pixels: NDArray[np.intp], origin: tuple[float, float]
) -> StairFlight | None:
    pixel_m = plan.pixel_m
    z_m, points = plan.elevation_m[*pixels.T], (pixels + 0.5) * pixel_m
    if np.abs(z_m).min() > _MAX_LEVEL_GAP_M:
        return None
    center = points.mean(axis=0)
    gradient = np.linalg.lstsq(points - center, z_m - z_m.mean())[0]
    slope = math.hypot(*gradient)
    if (
        not _MIN_PITCH_DEG <= math.degrees(math.atan(slope)) <= _MAX_PITCH_DEG
        or np.std(z_m - (points - center) @ gradient) > _MAX_RESIDUAL_M
    ):
        return None
    forward = gradient / slope
    sideways = np.array([-forward[1], forward[0]])
    along_m, across_m = (points - center) @ forward, (points - center) @ sideways
    width_m = math.sqrt(12 * across_m.var() + pixel_m**2)
    if not _MIN_WIDTH_M <= width_m <= _MAX_WIDTH_M:
        return None
    distances_m = np.multiply.outer((-1, 1), width_m / 2 + pixel_m * np.array(_WALL_GAPS_PIXELS))
    line = center + np.multiply.outer(along_m, forward)
    probes = line + np.multiply.outer(distances_m, sideways)[:, :, None]  # By side, gap and point.
    x, y = np.moveaxis((probes // pixel_m).astype(int), -1, 0)
    spaces = plan.spaces[x.clip(0, len(plan.spaces) - 1), y.clip(0, plan.spaces.shape[1] - 1)]
    if (spaces == Space.BLOCKED).any(axis=1).mean(axis=1).max() < _MIN_WALL_SHARE:
        return None
    ends_m = along_m.min() - pixel_m / 2, along_m.max() + pixel_m / 2
    (x0, y0), (x1, y1) = (center + origin + np.multiply.outer(ends_m, forward)).round(2).tolist()
    return StairFlight((x0, y0), (x1, y1), round(width_m, 2), pixels)
