"""Finds where the tablet should stand in a building that names no entrance."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.building import Building
from tilemesh.world.planning.clearance import CLEARANCE_LEVELS
from tilemesh.world.planning.free_space import VoxelGrid
from tilemesh.world.planning.interior import classify_enclosure, count_walls, find_outline
from tilemesh.world.planning.path_forest import AXIS_STEP_COST, compute_path_forest
from tilemesh.world.raycast import RayCaster

_ENTRANCE_HEIGHT_M: Final = 1.25
_HEIGHT_PENALTY: Final = 20
"""Metres of route length that equal 1 m of deviation from the entrance height."""
_NEAR_SURFACE_PENALTY_M: Final = 20
_MIN_FLYABLE_M3: Final = 0.25
_COMPARED_SPACE_COUNT: Final = 4
_WINDING_RAY_COUNT: Final = 500
_MIN_SOLID_BACK_FACE_SHARE: Final = 0.7
_SOLID_WEIGHT: Final = 0.02
_MAX_PLINTH_M: Final = 2.0
_MIN_TERRAIN_RISE_M: Final = 0.75
_MIN_RAISED_SHARE: Final = 0.2
_MIN_SURROUNDING_SHARE: Final = 0.95
"""Unlike a rubble heap, terrain forms the mesh's outline, or is raised along part of it."""
_SILL_DEPTH_M: Final = 0.75
_DOOR_HEIGHT_M: Final = 2.0
_OVERFLIGHT_COST: Final = 50
"""Per length above the top floor's doors, so that a door is preferred to a gap in the roof."""
_PENALTIES_BY_WALL_COUNT_M: Final = np.array([0, 0, 30, 100, 100])
"""A point with walls on several sides may be in a room without a roof."""


class MainSpace:
    """Of a building's separate spaces, the one with `entrance` or else with the most interior."""

    def __init__(
        self, building: Building, caster: RayCaster, radius_m: float, entrance: FloatArray | None
    ) -> None:
        self._grid = grid = VoxelGrid(building, radius_m)
        self._surface, free = grid.find_surface_voxels(), grid.find_free_voxels()
        enclosure = classify_enclosure(self._surface, free, grid.voxel_m)
        self._interior, self._is_underground, self._terrain_layers = enclosure
        labels = ndimage.label(free)[0]
        if entrance is not None and (voxel := grid.find_voxel(free, entrance)) is not None:
            label = labels.flat[voxel]
        else:
            label = _select_label(
                grid, caster, labels, self._interior if self._interior.any() else free
            )
        self._flyable: NDArray[np.bool_] = labels == label
        self._is_cut_off = free & ~self._flyable
        self.is_sealed = not (self._flyable & ~self._interior).any()

    def find_reachable(self, points: FloatArray) -> NDArray[np.bool_]:
        """Return False for the points that are in another space."""
        indices = np.rint((points - self._grid.origin) / self._grid.voxel_m).astype(int)
        voxels = np.ravel_multi_index(tuple(indices.T), self._flyable.shape, mode="clip")
        return np.asarray(~self._is_cut_off.flat[voxels])

    def measure_underground_area(self) -> float:
        """Return the plan area of the underground space that a drone could enter."""
        columns = (self._is_underground & self._flyable).any(axis=2)
        return float(np.count_nonzero(columns) * self._grid.voxel_m**2)

    def find_entrance(self, levels_m: tuple[float, ...], lowest_surface_z: float) -> FloatArray:
        """Return the outdoor point near the ground with the shortest route to the centre.

        In a sealed space, return the centre.
        """
        grid, flyable, interior = self._grid, self._flyable, self._interior
        ground_z = max(
            grid.ground_z, levels_m[0] - _MAX_PLINTH_M, min(levels_m[0], lowest_surface_z)
        )
        terrain_z = self._compute_terrain(ground_z, levels_m[-1])
        if not interior.any():
            interior = flyable & self._surface.any(axis=2, keepdims=True)
        inside = np.flatnonzero(flyable & interior if interior.any() else flyable)
        plan_points = grid.get_points(inside)[:, :2]
        offsets_m = np.linalg.norm(plan_points - plan_points.mean(axis=0), axis=1)
        entrance = inside[
            [np.argmin(offsets_m + self._compute_penalties(inside, ground_z, terrain_z))]
        ]
        outside = np.flatnonzero(flyable & ~interior & ~self._is_underground)
        if len(outside):
            penalties_m = self._compute_penalties(outside, ground_z, terrain_z)
            # Without terrain, only the door shows that a floor is not the basement.
            is_sill = self._find_sills().flat[outside]
            sills = outside[is_sill]
            sill_penalties_m = np.min([self._compute_penalties(sills, z) for z in levels_m], axis=0)
            penalties_m[is_sill] = np.minimum(penalties_m[is_sill], sill_penalties_m)
            wall_counts = count_walls(self._surface)
            penalties_m += _PENALTIES_BY_WALL_COUNT_M[wall_counts.flat[outside]]
            is_high = self._get_heights(np.arange(flyable.shape[2])) > levels_m[-1] + _DOOR_HEIGHT_M
            cost_grid = flyable.astype(np.uint8)
            cost_grid[is_high & (wall_counts > 2)] *= _OVERFLIGHT_COST
            costs = compute_path_forest(cost_grid, entrance).costs[outside]
            entrance = outside[[np.argmin(penalties_m + costs * grid.voxel_m / AXIS_STEP_COST)]]
        point: FloatArray = grid.get_points(entrance)[0]
        return point

    def _find_sills(self) -> NDArray[np.bool_]:
        """Return the voxels at entrance height just beyond the edges of interior floors."""
        voxel_m = self._grid.voxel_m
        is_above_floor = np.roll(self._surface, round(_ENTRANCE_HEIGHT_M / voxel_m), axis=2)
        seeds = is_above_floor & self._interior & self._flyable
        depth = math.ceil(_SILL_DEPTH_M / voxel_m)
        is_near = ndimage.binary_dilation(seeds, np.ones((3, 3, 1)), depth, self._flyable)
        return np.asarray(is_near & ~np.logical_or.accumulate(self._surface, 2))

    def _compute_terrain(self, ground_z: float, top_level_m: float) -> FloatArray:
        """Return each column's terrain height, or inf. Terrain continues beyond the mesh."""
        heights_m = self._get_heights(self._terrain_layers - 1) - self._grid.radius_m
        is_roof = (heights_m > top_level_m + _MIN_TERRAIN_RISE_M) & ~self._is_underground[:, :, 0]
        heights_m[(self._terrain_layers == 0) | is_roof] = np.inf
        footprint = np.asarray(self._surface.any(axis=2))
        rises_m = heights_m[find_outline(footprint)] - ground_z
        is_raised = np.isfinite(rises_m) & (rises_m > _MIN_TERRAIN_RISE_M)
        surrounds = np.isfinite(rises_m).sum() > _MIN_SURROUNDING_SHARE * len(rises_m)
        if not surrounds and is_raised.sum() <= _MIN_RAISED_SHARE * len(rises_m):
            return np.full_like(heights_m, np.inf)
        nearest_columns = ndimage.distance_transform_edt(~footprint, return_indices=True)[1]
        return np.asarray(heights_m[tuple(nearest_columns)])

    def _compute_penalties(
        self, voxels: IndexArray, ground_z: float, terrain_z: FloatArray | None = None
    ) -> FloatArray:
        """Heights count from the terrain below a voxel, or else from `ground_z`."""
        columns, layers = np.divmod(voxels, self._flyable.shape[2])
        z = self._get_heights(layers)
        supports_z = np.inf if terrain_z is None else terrain_z.flat[columns]
        heights_m = z - np.where(supports_z < z, supports_z, ground_z)
        is_near_surface = self._grid.clearances.flat[voxels] < CLEARANCE_LEVELS
        penalties_m: FloatArray = _HEIGHT_PENALTY * np.abs(heights_m - _ENTRANCE_HEIGHT_M)
        return penalties_m + _NEAR_SURFACE_PENALTY_M * is_near_surface

    def _get_heights(self, layers: IndexArray) -> FloatArray:
        return np.asarray(self._grid.origin[2] + layers * self._grid.voxel_m)


def _select_label(
    grid: VoxelGrid, caster: RayCaster, labels: IndexArray, interior: NDArray[np.bool_]
) -> int:
    """Return the label of the space with the most `interior` voxels, by weight."""
    sizes = np.bincount(labels[interior], minlength=1)
    if sizes.max() * grid.voxel_m**3 < _MIN_FLYABLE_M3:
        size = " x ".join(f"{length:.3g}" for length in np.subtract(labels.shape, 2) * grid.voxel_m)
        raise ScenarioError(
            f"the building ({size} m with its margin) has no flyable space for swarm.radius_m = "
            f"{grid.radius_m:g}; check building.scale and building.bounds"
        )
    best_label = max(
        np.argsort(-sizes, kind="stable")[: min(_COMPARED_SPACE_COUNT, np.count_nonzero(sizes))],
        key=lambda label: sizes[label] * _compute_space_weight(grid, caster, labels == label),
    )
    return int(best_label)


def _compute_space_weight(grid: VoxelGrid, caster: RayCaster, space: NDArray[np.bool_]) -> float:
    """Discount a space that sees only back faces: it is probably solid, as rock around a tunnel."""
    random = np.random.default_rng(0)
    origins = grid.get_points(random.choice(np.flatnonzero(space), _WINDING_RAY_COUNT))
    directions = random.normal(size=origins.shape)
    faces = caster.cast(origins, directions)[1]
    is_back_face = (compute_area_vectors(grid.triangles[faces]) * directions).sum(axis=1) > 0
    is_solid = (is_back_face & (faces >= 0)).mean() >= _MIN_SOLID_BACK_FACE_SHARE
    return _SOLID_WEIGHT if is_solid else 1.0
