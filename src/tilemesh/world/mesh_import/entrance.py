"""Finds where the tablet should stand in a building that names no entrance."""

from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import FloatArray, IndexArray, compute_area_vectors
from tilemesh.world.building import Building
from tilemesh.world.planning.clearance import CLEARANCE_LEVELS
from tilemesh.world.planning.free_space import VoxelGrid
from tilemesh.world.planning.voxel_search import AXIS_STEP_COST, compute_path_forest
from tilemesh.world.raycast import RayCaster

_ENTRANCE_HEIGHT_M: Final = 1.25
_HEIGHT_PENALTY: Final = 20
"""Metres of route length that equal 1 m of deviation from the entrance height."""
_NEAR_SURFACE_PENALTY_M: Final = 20
_MIN_FLYABLE_M3: Final = 0.25
_COMPARED_SPACE_COUNT: Final = 4
_WINDING_RAY_COUNT: Final = 500
_MIN_SOLID_BACK_FACE_SHARE: Final = 0.95
_SOLID_WEIGHT: Final = 0.02
_MAX_PLINTH_M: Final = 2.0
_FOOTPRINT_PENALTY_M: Final = 15
"""For a point above the mesh, which may be a room without a roof."""


def find_entrance(building: Building, radius_m: float) -> FloatArray:
    """Return the outdoor point near the ground with the shortest route to the interior's centre.

    Of several separate spaces, the one with the most interior counts. If it is sealed, the
    entrance is at its centre.
    """
    grid = VoxelGrid(building, radius_m)
    free = grid.find_free_voxels()
    interior = free & grid.find_interior_voxels()
    flyable = _select_space(grid, building, free, interior if interior.any() else free)
    ground_z = max(grid.ground_z, building.floor_levels_m[0] - _MAX_PLINTH_M)

    def compute_penalties(voxels: IndexArray) -> FloatArray:
        heights_m = grid.get_points(voxels)[:, 2] - ground_z
        is_near_surface = grid.clearances.flat[voxels] < CLEARANCE_LEVELS
        penalties_m: FloatArray = _HEIGHT_PENALTY * np.abs(heights_m - _ENTRANCE_HEIGHT_M)
        return penalties_m + _NEAR_SURFACE_PENALTY_M * is_near_surface

    inside = np.flatnonzero(flyable & interior if interior.any() else flyable)
    plan_points = grid.get_points(inside)[:, :2]
    offsets_m = np.linalg.norm(plan_points - plan_points.mean(axis=0), axis=1)
    entrance = inside[[np.argmin(offsets_m + compute_penalties(inside))]]
    outside = np.flatnonzero(flyable & ~interior)
    if len(outside):
        costs = compute_path_forest(flyable.astype(np.uint8), entrance).costs[outside]
        footprint = grid.find_surface_voxels().any(axis=2)
        penalties_m = _FOOTPRINT_PENALTY_M * footprint.flat[outside // free.shape[2]]
        penalties_m = (
            penalties_m + compute_penalties(outside) + costs * grid.voxel_m / AXIS_STEP_COST
        )
        entrance = outside[[np.argmin(penalties_m)]]
    point: FloatArray = grid.get_points(entrance)[0]
    return point


def _select_space(
    grid: VoxelGrid, building: Building, free: NDArray[np.bool_], interior: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return the connected component of `free` with the most `interior` voxels, by weight."""
    labels = ndimage.label(free)[0]
    sizes = np.bincount(labels[interior], minlength=1)
    if sizes.max() * grid.voxel_m**3 < _MIN_FLYABLE_M3:
        size = " x ".join(f"{length:.3g}" for length in np.ptp(building.bounds, axis=0))
        raise ScenarioError(
            f"the building ({size} m with its margin) has no flyable space for swarm.radius_m = "
            f"{grid.radius_m:g}; check building.scale and building.bounds"
        )
    caster = RayCaster(building)
    space: NDArray[np.bool_] = labels == max(
        np.argsort(-sizes, kind="stable")[: min(_COMPARED_SPACE_COUNT, np.count_nonzero(sizes))],
        key=lambda label: sizes[label] * _compute_space_weight(grid, caster, labels == label),
    )
    return space


def _compute_space_weight(grid: VoxelGrid, caster: RayCaster, space: NDArray[np.bool_]) -> float:
    """Discount a space that sees only back faces: it is probably solid, as rock around a tunnel."""
    random = np.random.default_rng(0)
    origins = grid.get_points(random.choice(np.flatnonzero(space), _WINDING_RAY_COUNT))
    directions = random.normal(size=origins.shape)
    faces = caster.cast(origins, directions)[1]
    is_back_face = (compute_area_vectors(grid.triangles[faces]) * directions).sum(axis=1) > 0
    is_solid = (is_back_face & (faces >= 0)).mean() >= _MIN_SOLID_BACK_FACE_SHARE
    return _SOLID_WEIGHT if is_solid else 1.0
