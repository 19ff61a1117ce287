"""Draws floors of the map beside the truth, as oblique cutaways that Embree ray-casts."""

from collections.abc import Sequence
from typing import Any, Final

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from numpy.typing import NDArray
from scipy.ndimage import maximum_filter

from tilemesh.evaluation.scoring.point_set import THINNING_M
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.evaluation.scoring.scores import FloorScore
from tilemesh.evaluation.scoring.thresholds import TOLERANCE_M
from tilemesh.evaluation.true_mesh import create_true_mesh
from tilemesh.graphics.pictures import LIGHT_DIRECTION, ColoredMesh, join_surfaces
from tilemesh.model.surface.extraction import Surface
from tilemesh.protocol.geometry import Vector
from tilemesh.world.building import Building

_MAX_FLOOR_COUNT: Final = 4
_IMAGE_SIDE_PX: Final = 560
_VIEW_DIRECTION: Final = np.array([0.3, 0.55, -1.0])
_CUT_HEIGHT_M: Final = 2.3
_BELOW_LEVEL_M: Final = 0.4
_BACKGROUND: Final = (0.1, 0.11, 0.14)
_FALSE_COLOR: Final = (0.9, 0.1, 0.1)
_MISSED_COLOR: Final = (0.1, 0.45, 1.0)


class _Cutaway:
    """A parallel projection of the space between two heights onto the upper one."""

    def __init__(self, building: Building, bottom_m: float, top_m: float) -> None:
        self._bottom_m, self._top_m = bottom_m, top_m
        minimum = np.array(building.bounds[0][:2]) - _VIEW_DIRECTION[:2] * (top_m - bottom_m)
        self._minimum = minimum
        self._pixel_m = float((building.bounds[1][:2] - minimum).max()) / _IMAGE_SIDE_PX
        self._shape = np.ceil((building.bounds[1][:2] - minimum) / self._pixel_m).astype(int)[::-1]
        rows, columns = (np.indices(tuple(self._shape)).reshape(2, -1) + 0.5) * self._pixel_m
        self._origins = np.column_stack(
            [minimum[0] + columns, minimum[1] + rows, np.full(len(rows), top_m)]
        )

    def create_background(self) -> NDArray[np.float64]:
        return np.tile(_BACKGROUND, (len(self._origins), 1))

    def render_mesh(self, mesh: ColoredMesh) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the shaded pixels, and the points that they show."""
        pixels = self.create_background()
        hits = mesh.cast_rays(self._origins, _VIEW_DIRECTION, self._top_m - self._bottom_m)
        # Higher surface is brighter, which separates objects from a floor of the same colour.
        height = (hits.points[:, 2] - self._bottom_m) / (self._top_m - self._bottom_m)
        brightness = (0.45 + 0.65 * np.abs(hits.normals @ LIGHT_DIRECTION)) * (0.8 + 0.8 * height)
        pixels[hits.is_hit] = hits.colors / 255 * brightness[:, None]
        return pixels, hits.points.astype(np.float64)

    def paint_points(
        self, pixels: NDArray[np.float64], points: NDArray[Any], color: Vector, size_m: float = 0
    ) -> None:
        """Paint a square for each point inside the cutaway, whatever is in front of it."""
        points = points[(points[:, 2] >= self._bottom_m) & (points[:, 2] <= self._top_m)]
        projected = points[:, :2] - _VIEW_DIRECTION[:2] * (self._top_m - points[:, 2:])
        columns, rows = ((projected - self._minimum) // self._pixel_m).astype(int).T
        mask = np.zeros(self._shape, dtype=np.bool_)
        mask.flat[np.ravel_multi_index((rows, columns), mask.shape, mode="clip")] = True
        pixels[maximum_filter(mask, max(1, round(size_m / self._pixel_m))).ravel()] = color

    def show_pixels(self, panel: Axes, pixels: NDArray[np.float64], title: str) -> None:
        panel.imshow(pixels.reshape(*self._shape, 3).clip(0, 1), origin="lower")
        panel.set_title(title, fontsize=10)
        panel.set_axis_off()


def draw_comparison(scorer: Scorer) -> Figure:
    """Draw the truth, the final map and its errors, for the worst floor and a few others."""
    truth, building = scorer.truth, scorer.truth.building
    floors = _select_floors(scorer.samples[-1].floors)
    width_m, depth_m, _ = np.subtract(building.bounds[1], building.bounds[0])
    row_height = 0.4 + 4.6 * float(np.clip(depth_m / width_m, 0.3, 1))
    figure = Figure(figsize=(14, row_height * len(floors)), layout="constrained")
    for floor, panels in zip(floors, figure.subplots(len(floors), 3, squeeze=False), strict=True):
        bottom_m, top_m = _find_cut_heights(scorer, floor)
        cutaway = _Cutaway(building, bottom_m, top_m)
        true_pixels, _ = cutaway.render_mesh(create_true_mesh(building))
        if truth.world.is_recording:
            cutaway.paint_points(true_pixels, building.vertices, (0.8, 0.8, 0.8))
        surfaces = scorer.get_surfaces().values()
        mesh = join_surfaces(item for item in surfaces if _overlaps_heights(item, bottom_m, top_m))
        map_pixels, points = cutaway.render_mesh(mesh)
        errors = np.repeat(0.45 + 0.55 * true_pixels.mean(axis=1, keepdims=True), 3, axis=1)
        is_false = truth.surface.measure_distances(points, TOLERANCE_M) > TOLERANCE_M
        cutaway.paint_points(errors, scorer.list_missed_points(), _MISSED_COLOR, THINNING_M / 2)
        cutaway.paint_points(errors, points[is_false], _FALSE_COLOR)
        scores = f"recall {floor.recall:.3f}, precision {floor.precision:.3f}"
        cutaway.show_pixels(panels[0], true_pixels, f"Floor {floor.label}: truth")
        cutaway.show_pixels(panels[1], map_pixels, f"Map on the tablet: {scores}")
        cutaway.show_pixels(panels[2], errors, "Blue: missed reference. Red: false surface")
    return figure


def _select_floors(floors: Sequence[FloorScore]) -> list[FloorScore]:
    if len(floors) <= _MAX_FLOOR_COUNT:
        return list(reversed(floors))
    worst = min(floors, key=lambda floor: min(floor.recall, floor.precision))
    selected = {worst, floors[0], floors[len(floors) // 2], floors[-1]}
    return sorted(selected, key=lambda floor: floor.floors, reverse=True)


def _find_cut_heights(scorer: Scorer, score: FloorScore) -> tuple[float, float]:
    truth, building = scorer.truth, scorer.truth.building
    if truth.world.is_recording:
        return building.bounds[0][2], building.bounds[1][2]
    floor = max(score.floors, key=lambda floor: truth.zones.floor_point_counts[floor])
    level_m, ceiling_m = (*building.floor_levels_m, building.bounds[1][2])[floor : floor + 2]
    height_m = ceiling_m - level_m
    return level_m - _BELOW_LEVEL_M, level_m + min(
        0.78 * height_m, max(_CUT_HEIGHT_M, height_m / 2)
    )


def _overlaps_heights(surface: Surface, bottom_m: float, top_m: float) -> bool:
    heights_m = surface.vertices[:, 2]
    return bool((heights_m <= top_m).any() and (heights_m >= bottom_m).any())
