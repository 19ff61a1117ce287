"""Positions the targets, human figures, bay numbers and thermal decoys of a textured building.

Decals change no geometry. Targets, figures and decoys are uniform, by area, over the flat faces
that the first sweep sees.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import islice
from typing import Final, NamedTuple

import numpy as np
from scipy.spatial import KDTree

from tilemesh.graphics.pinhole import Pixels
from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.scenario.schema import Scenario, SensorSection
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.building import Building
from tilemesh.world.motion.flight import Flight
from tilemesh.world.parking import decal_images, heat_images
from tilemesh.world.parking.layout import SLAB_M, Layout, plan_layout
from tilemesh.world.parking.primitives import RASTER_M, Material
from tilemesh.world.raycast import RayCaster
from tilemesh.world.textures.texture import Decals, Target, create_image_set

FLOOR_AREA_PER_TARGET_M2: Final = 400
MIN_TARGETS_PER_FLOOR: Final = 3

_FIGURES_PER_FLOOR: Final = 2
_DECAL_STREAM: Final = 5
_HEAT_STREAM: Final = 46
_CELL_M: Final = 0.5
_ATTEMPTS_PER_DECAL: Final = 200
_PROBE_M: Final = 0.1
_RAY_TOLERANCE: Final = 1e-3


class _Placement(NamedTuple):
    center: FloatArray
    sides: FloatArray
    """(2, 3): the edge vectors to the image's right and to its top."""

    def list_cell_centers(self, count: int) -> FloatArray:
        """Divide the rectangle into `count` rows and columns, from the top left."""
        rows, columns = (np.indices((count, count)).reshape(2, -1) + 0.5) / count - 0.5
        return np.asarray(self.center + np.column_stack([columns, -rows]) @ self.sides)


def add_decals(
    building: Building, scenario: Scenario, sweep: Sequence[tuple[Flight, float]]
) -> Building:
    """Return `building` with decals. `sweep` has the flight and time of each frame."""
    section, random = scenario.building, np.random.default_rng([scenario.seed, _DECAL_STREAM])
    builder, sampler = _DecalBuilder(building), _PlacementSampler(building, scenario.sensor, sweep)
    area_share = section.width_m * section.depth_m / FLOOR_AREA_PER_TARGET_M2
    target_count, targets, figures = max(MIN_TARGETS_PER_FLOOR, round(area_share)), [], []
    heat_builder, figure_floors = _DecalBuilder(building), []
    heat_random = np.random.default_rng([scenario.seed, _HEAT_STREAM])

    def sample_placements(
        floor: int,
        materials: list[Material],
        size_m: tuple[float, float],
        count: int,
        random: np.random.Generator = random,
    ) -> Iterator[_Placement]:
        candidates = sampler.sample_candidates(floor, materials, size_m, random)
        free = filter(builder.is_free, islice(candidates, count * _ATTEMPTS_PER_DECAL))
        return islice(filter(sampler.is_seen, filter(sampler.is_flat, free)), count)

    for floor in range(section.floors):
        for placement in sample_placements(
            floor, [Material.WALL, Material.SLAB], decal_images.TARGET_SIZE_M, target_count
        ):
            points = placement.list_cell_centers(decal_images.TARGET_CELLS)
            targets.append(Target(points, random.integers(2, size=len(points), dtype=np.uint8)))
            builder.add_decal(placement, decal_images.draw_target(targets[-1].bits))
        for placement in sample_placements(
            floor, [Material.SLAB], decal_images.FIGURE_SIZE_M, _FIGURES_PER_FLOOR
        ):
            figures.append(convert_to_vector(placement.center))
            image = decal_images.draw_figure(random)
            if scenario.sensor.thermal:
                image, heat_image = heat_images.cover_figure(image, heat_random)
                heat_builder.add_decal(placement, heat_image)
                figure_floors.append(floor)
            builder.add_decal(placement, image)
    _add_bay_numbers(builder, plan_layout(section))
    for index, floor in enumerate(figure_floors):
        range_c = heat_images.HOT_RANGE_C if index % 2 else heat_images.BODY_RANGE_C
        for decoy in heat_images.sample_decoys(index, heat_random):
            placements = sample_placements(floor, decoy.materials, decoy.size_m, 1, heat_random)
            if free_placement := next(placements, None):
                image, heat_image = decoy.draw_images(heat_random.uniform(*range_c))
                builder.add_decal(free_placement, image)
                heat_builder.add_decal(free_placement, heat_image)
                break
    warnings = building.warnings
    if len(targets) < (expected_count := target_count * section.floors):
        warnings += (
            f"the first sweep sees flat faces for only {len(targets)} of {expected_count} targets",
        )
    return replace(
        building,
        decals=builder.build_decals(),
        heat_decals=heat_builder.build_decals() if figure_floors else None,
        figures=tuple(figures),
        targets=tuple(targets),
        warnings=warnings,
    )


class _DecalBuilder:
    def __init__(self, building: Building) -> None:
        self._cells = np.zeros([math.ceil(side / _CELL_M) for side in building.bounds[1]], np.int32)
        self._images: list[Pixels] = []
        self._image_indices: list[int] = []
        self._placements: list[_Placement] = []

    def is_free(self, placement: _Placement) -> bool:
        return not self._cells[self._find_cells(placement)].any()

    def add_decal(self, placement: _Placement, image: Pixels) -> None:
        """Consecutive decals with the same `image` object share its texels."""
        if not self._images or image is not self._images[-1]:
            self._images.append(image)
        self._image_indices.append(len(self._images) - 1)
        self._placements.append(placement)
        self._cells[self._find_cells(placement)] = len(self._placements)

    def build_decals(self) -> Decals:
        sides = np.array([placement.sides for placement in self._placements]).reshape(-1, 2, 3)
        centers = np.array([placement.center for placement in self._placements]).reshape(-1, 3, 1)
        normals = np.cross(sides[:, :1], sides[:, 1:])
        normals /= np.linalg.norm(normals, axis=2, keepdims=True)
        rows = np.hstack([sides / np.square(sides).sum(axis=2, keepdims=True), normals])
        transforms = np.dstack([rows, np.array([[0.5], [0.5], [0]]) - rows @ centers])
        image_indices = np.array(self._image_indices, np.int32)
        images = create_image_set(self._images)
        return Decals(images, image_indices, transforms, self._cells, _CELL_M)

    def _find_cells(self, placement: _Placement) -> tuple[slice, ...]:
        extent = np.abs(placement.sides).sum(axis=0) / 2 + 0.01
        low, high = ((placement.center + sign * extent) // _CELL_M for sign in (-1, 1))
        return tuple(slice(max(0, int(a)), int(b) + 1) for a, b in zip(low, high, strict=True))


class _PlacementSampler:
    def __init__(
        self, building: Building, sensor: SensorSection, sweep: Sequence[tuple[Flight, float]]
    ) -> None:
        assert building.texture
        self._sensor, self._sweep, self._caster = sensor, sweep, RayCaster(building)
        positions = np.array([flight.get_position(t) for flight, t in sweep]).reshape(-1, 3)
        self._viewpoints = KDTree(positions, balanced_tree=False)
        self._materials = building.texture.face_images
        self._triangles = building.vertices[building.faces].astype(np.float64)
        heights_m = self._triangles[:, :, 2].mean(axis=1)
        self._floors = np.searchsorted(building.floor_levels_m, heights_m) - 1

    def sample_candidates(
        self,
        floor: int,
        materials: list[Material],
        size_m: tuple[float, float],
        random: np.random.Generator,
    ) -> Iterator[_Placement]:
        """Yield rectangles at random angles, centred on vertical and on upward horizontal faces."""
        triangles = self._triangles[(self._floors == floor) & np.isin(self._materials, materials)]
        extents_m2 = np.abs(compute_area_vectors(triangles))
        areas_m2 = np.cumsum(extents_m2.max(axis=1) * (np.count_nonzero(extents_m2, axis=1) == 1))
        while areas_m2.any():
            face = np.searchsorted(areas_m2, random.uniform(0, areas_m2[-1]), side="right")
            axis, angle = extents_m2[face].argmax(), random.uniform(0, 2 * math.pi)
            tangents = np.eye(3)[[(axis + 1) % 3, (axis + 2) % 3]]
            tangents[0] *= 1 if axis == 2 else random.choice([-1, 1])
            rotation = [[math.cos(angle), math.sin(angle)], [-math.sin(angle), math.cos(angle)]]
            center = random.dirichlet([1, 1, 1]) @ triangles[face]
            yield _Placement(center, np.diag(size_m) @ rotation @ tangents)

    def is_flat(self, placement: _Placement) -> bool:
        """Return whether all of the rectangle is on surface, and nothing stands on it."""
        normal = np.cross(*placement.sides)
        normal /= np.linalg.norm(normal)
        points = placement._replace(sides=1.15 * placement.sides).list_cell_centers(9)
        origin = placement.center + _PROBE_M * normal
        distances, _ = self._caster.cast(origin, points - origin)
        return bool((np.abs(distances - 1) < _RAY_TOLERANCE).all())

    def is_seen(self, placement: _Placement) -> bool:
        """Return whether each part of the rectangle's front is in some frame of the sweep."""
        sensor, normal = self._sensor, np.cross(*placement.sides)
        half_size = np.array([sensor.width, sensor.height]) / 2 / sensor.focal_length_pixels
        unseen = placement.list_cell_centers(decal_images.TARGET_CELLS)
        frames = np.array(self._viewpoints.query_ball_point(placement.center, sensor.range_m), int)
        positions = self._viewpoints.data[frames]
        is_in_front = (positions - placement.center) @ normal > 0
        for frame in frames[is_in_front & self._test_sight(positions, placement.center)]:
            flight, t = self._sweep[frame]
            position, rotation = flight.get_pose(t)
            offsets = (unseen - position) @ rotation
            is_visible = (np.abs(offsets[:, :2]) < half_size * offsets[:, 2:]).all(axis=1)
            is_visible &= np.linalg.norm(offsets, axis=1) < sensor.range_m
            unseen = unseen[~(is_visible & self._test_sight(position, unseen))]
            if len(unseen) == 0:
                return True
        return False

    def _test_sight(self, origins: FloatArray, points: FloatArray) -> np.ndarray:
        return self._caster.cast(origins, points - origins)[0] > 1 - _RAY_TOLERANCE


def _add_bay_numbers(builder: _DecalBuilder, layout: Layout) -> None:
    """Number the stalls of each floor, except where another decal is."""
    axes = list(layout.axes)
    right = np.eye(3)[axes[0]]
    sides = np.diag(decal_images.NUMBER_SIZE_M) @ [right, np.cross([0, 0, 1], right)]
    images = decal_images.draw_bay_numbers(len(layout.stalls))
    for stall, image in zip(layout.stalls, images, strict=True):
        x, y = stall._replace(x0=stall.x0 + RASTER_M).center
        for floor in range(layout.floor_count):
            center = np.array([x, y, floor * layout.floor_height_m + SLAB_M / 2])
            if builder.is_free(placement := _Placement(center[axes], sides)):
                builder.add_decal(placement, image)
