"""The space in which a drone can fly, as a voxel grid.

A voxel is free if its centre is at least sqrt(radius^2 + 3/4 voxel^2) from the mesh. The segment
between the centres of any two adjacent free voxels then keeps the drone's radius, and so does
every shortcut that `smooth_path` takes. Flyable voxels are the free voxels that are connected to
the entrance. Interior voxels are the flyable voxels that scouts sweep.
"""

import itertools
import math
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.kernels import compile_kernel
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import FloatArray, IndexArray
from tilemesh.world.building import Building
from tilemesh.world.planning.clearance import CLEARANCE_LEVELS, advance_sphere, rasterize_clearance
from tilemesh.world.planning.interior import classify_enclosure
from tilemesh.world.planning.path_forest import AXIS_STEP_COST
from tilemesh.world.planning.voxel_paths import is_segment_clear, select_corners

_GENERATED_VOXEL_M: Final = 0.25
"""The generator's narrowest passages are wide enough for this resolution."""
_MIN_VOXEL_M: Final = 0.1
_TARGET_VOXEL_COUNT: Final = 4_000_000
_MAX_VOXEL_COUNT: Final = 100_000_000
_MIN_SAMPLE_SPACING_M: Final = 0.6
_MAX_SEALED_SHARE: Final = 0.4
"""The inside of thick walls and rubble heaps is enclosed space too."""
GROUND_DEPTH_M: Final = 0.25
"""A mesh usually lacks the terrain, which counts as this far above the bottom of the bounds."""

_OPEN_COST: Final = 4
_NEAR_SURFACE_COST: Final = 6
"""Within the truncation distance of a surface, so that paths keep a margin where they can."""
_OUTDOOR_COST: Final = 24


class VoxelGrid:
    """The truncated distance to the mesh inside the bounds, with a blocked border of one voxel."""

    def __init__(self, building: Building, radius_m: float) -> None:
        self.radius_m = radius_m
        self.triangles = building.vertices[building.faces].astype(np.float64)
        low, high = np.array(building.bounds)
        self.voxel_m = _choose_voxel_size(float(np.prod(high - low)), building.generated)
        self.origin = low - self.voxel_m / 2
        """The centre of voxel (0, 0, 0)."""
        shape = ((high - low) / self.voxel_m + 1e-6).astype(int) + 2
        self.ground_z = float(low[2]) + (-radius_m if building.generated else GROUND_DEPTH_M)
        self._lowest_layer = math.ceil((self.ground_z + radius_m - self.origin[2]) / self.voxel_m)
        self._radius = radius_m / self.voxel_m
        """In voxels."""
        self._level = (self._radius + 1.5) / CLEARANCE_LEVELS
        """The length in voxels of one unit of `clearances`."""
        self.clearances = np.pad(np.full(shape - 2, CLEARANCE_LEVELS, np.uint8), 1)
        rasterize_clearance(
            self._convert_to_grid(self.triangles), self._level * CLEARANCE_LEVELS, self.clearances
        )

    def find_free_voxels(self) -> NDArray[np.bool_]:
        free = self.clearances >= math.ceil(math.sqrt(self._radius**2 + 0.75) / self._level)
        free[:, :, : self._lowest_layer] = False
        return free

    def find_surface_voxels(self) -> NDArray[np.bool_]:
        """Return the voxels within half a voxel of the mesh, which no axis-parallel line skips."""
        return np.pad(self.clearances[1:-1, 1:-1, 1:-1] <= 0.5 / self._level, 1)

    def get_points(self, voxels: IndexArray) -> FloatArray:
        """Return the (n, 3) centres of `voxels` in metres."""
        indices = np.stack(np.unravel_index(voxels, self.clearances.shape), axis=-1)
        points: FloatArray = self.origin + indices * self.voxel_m
        return points

    def find_voxel(self, mask: NDArray[np.bool_], point: FloatArray) -> int | None:
        """Return a nearby voxel of `mask` to which a drone can fly straight from `point`."""
        center = np.round(self._convert_to_grid(point)).astype(int)
        low = np.maximum(center - 4, 0)
        window = tuple(map(slice, low, np.maximum(center + 5, 0)))
        voxels = np.ravel_multi_index(tuple((np.argwhere(mask[window]) + low).T), mask.shape)
        points = self.get_points(voxels)
        for index in np.argsort(np.linalg.norm(points - point, axis=1), kind="stable")[:32]:
            reached = advance_sphere(self.triangles, point, points[index], self.radius_m)
            if np.array_equal(reached, points[index]):
                return int(voxels[index])
        return None

    def is_path_clear(self, path: FloatArray) -> bool:
        """Return True only if the polyline `path` is inside the bounds and keeps the radius."""
        points = self._convert_to_grid(path)
        if (points < 0).any() or (points > np.array(self.clearances.shape) - 1).any():
            return False
        return all(
            is_segment_clear(self.clearances, self._level, self._radius, start, end)
            for start, end in itertools.pairwise(points)
        )

    def smooth_path(self, path: FloatArray) -> FloatArray:
        """Return the corners that remain of the collision-free polyline `path` after shortcuts."""
        return path[
            select_corners(self.clearances, self._level, self._radius, self._convert_to_grid(path))
        ]

    def _convert_to_grid(self, points: FloatArray) -> FloatArray:
        grid_points: FloatArray = (points - self.origin) / self.voxel_m
        return grid_points


class FreeSpace(VoxelGrid):
    """The voxels that a drone can reach from the entrance."""

    def __init__(self, building: Building, radius_m: float) -> None:
        super().__init__(building, radius_m)
        self.entrance = np.array(building.entrance, dtype=np.float64)
        free = self.find_free_voxels()
        entrance_voxel = self.find_voxel(free, self.entrance)
        if entrance_voxel is None:
            raise ScenarioError(
                f"no flyable space at the entrance {_format_point(self.entrance)} for "
                f"swarm.radius_m = {radius_m:g}; set building.entrance to a free point inside "
                "the bounds, or reduce swarm.radius_m"
            )
        self.entrance_voxel = entrance_voxel
        labels = ndimage.label(free)[0]
        self.flyable: NDArray[np.bool_] = labels == labels.flat[entrance_voxel]
        del labels
        self.interior = self.flyable
        self.warnings: list[str] = []
        if not building.generated:
            self._restrict_interior(free)
        self.cost_grid = self._compute_cost_grid()
        self.metres_per_cost = self.voxel_m / (AXIS_STEP_COST * _OPEN_COST)
        block_size = max(4, math.ceil(_MIN_SAMPLE_SPACING_M / self.voxel_m))
        self.sample_voxels = _sample_blocks(self.clearances, self.interior, block_size)
        """One interior voxel of each block, as far from surfaces as the block allows."""
        self.sample_points = self.get_points(self.sample_voxels)
        self.sample_spacing_m = block_size * self.voxel_m
        self.floor_levels_m = np.array(building.floor_levels_m)

    def get_floors(self, points: FloatArray) -> IndexArray:
        return np.maximum(np.searchsorted(self.floor_levels_m, points[:, 2], side="right") - 1, 0)

    def _compute_cost_grid(self) -> NDArray[np.uint8]:
        costs = np.full(self.flyable.shape, _NEAR_SURFACE_COST, np.uint8)
        costs[self.clearances == CLEARANCE_LEVELS] = _OPEN_COST
        costs[~self.interior] = _OUTDOOR_COST
        costs *= self.flyable
        return costs

    def _restrict_interior(self, free: NDArray[np.bool_]) -> None:
        """Exclude outdoor space from `interior`, unless there is nothing else to map from."""
        indoors = classify_enclosure(self.find_surface_voxels(), free, self.voxel_m).interior
        reachable = indoors & self.flyable
        if reachable.any():
            self.interior = reachable
        if np.count_nonzero(reachable) < (1 - _MAX_SEALED_SHARE) * np.count_nonzero(indoors):
            self.warnings.append(
                f"{1 - reachable.sum() / indoors.sum():.0%} of the enclosed space cannot be "
                "reached from the entrance; unless it is solid, check building.entrance and "
                "swarm.radius_m, and remove doors from the mesh"
            )


def _format_point(point: FloatArray) -> str:
    return "[" + ", ".join(f"{value:.2f}" for value in point) + "]"


def _choose_voxel_size(volume_m3: float, generated: bool) -> float:
    preferred_m = max(_MIN_VOXEL_M, (volume_m3 / _TARGET_VOXEL_COUNT) ** (1 / 3))
    voxel_m = _GENERATED_VOXEL_M if generated else min(preferred_m, _GENERATED_VOXEL_M)
    return float(max(voxel_m, (volume_m3 / _MAX_VOXEL_COUNT) ** (1 / 3)))


@compile_kernel
def _sample_blocks(
    clearances: NDArray[np.uint8], mask: NDArray[np.bool_], block_size: int
) -> IndexArray:
    """Return the voxel of `mask` with the most clearance in each block; ties go to the centre."""
    size_x, size_y, size_z = mask.shape
    shape = (size_x // block_size + 1, size_y // block_size + 1, size_z // block_size + 1)
    scores, voxels = np.zeros(shape, np.int64), np.full(shape, -1, np.int64)
    block_indices = (np.arange(max(mask.shape)) - 1) // block_size
    penalties = (2 * ((np.arange(max(mask.shape)) - 1) % block_size) - block_size + 1) ** 2
    for x in range(size_x):
        for y in range(size_y):
            for z in range(size_z):
                if mask[x, y, z]:
                    block = block_indices[x], block_indices[y], block_indices[z]
                    score = clearances[x, y, z] * 1024 - penalties[x] - penalties[y] - penalties[z]
                    if score > scores[block]:
                        scores[block], voxels[block] = score, (x * size_y + y) * size_z + z
    flat_voxels = voxels.ravel()
    return flat_voxels[flat_voxels >= 0]
