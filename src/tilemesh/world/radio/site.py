"""What the building does to a signal: slab penalties, shadowing and walls."""

import bisect
import math
import random
from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import Final

import numpy as np

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.kernels import compile_kernel
from tilemesh.kernels.hashing import mix_bits
from tilemesh.protocol.geometry import Vector
from tilemesh.scenario.schema import Scenario
from tilemesh.world.arrays import FloatArray
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import World

SHADOWING_CUBE_M: Final = 4.0
MIN_RADIO_DISTANCE_M: Final = 0.01
"""Capture compares distances by ratio: at 0 or below, two overlapping frames would both survive."""
_WALL_LATTICE_M: Final = 0.125
_WALL_CACHE_SIZE: Final = 1 << 15
_RAY_OFFSET_M: Final = 0.001

SiteParameters = tuple[FloatArray, float, float, int]
"""The last arguments of `compute_distance`."""


def create_site_parameters(scenario: Scenario, floor_levels_m: Sequence[float]) -> SiteParameters:
    return (
        np.array(floor_levels_m[1:], dtype=np.float64),
        float(scenario.radio.slab_penalty_m),
        float(scenario.radio.shadowing_m),
        random.Random(f"{scenario.seed}/shadowing").getrandbits(63),
    )


class RadioSite:
    """The argument of a radio model's factory. Nodes never see it."""

    def __init__(self, world: World) -> None:
        self.building = world.building
        self.grid = world.grid
        self.radio = world.scenario.radio
        self.floor_levels_m = world.building.floor_levels_m
        self.parameters = create_site_parameters(world.scenario, self.floor_levels_m)
        self._count_lattice_walls = lru_cache(_WALL_CACHE_SIZE)(self._trace_walls)

    def get_floor(self, z: float) -> int:
        return max(0, bisect.bisect_right(self.floor_levels_m, z) - 1)

    def compute_radio_distance(self, first: Vector, second: Vector) -> float:
        """Return the distance plus slab penalties and shadowing. It is symmetric."""
        arguments = (*first, *second, *self.parameters)
        return compute_distance(*arguments)

    def compute_nominal_distance(self, first: Vector, second: Vector) -> float:
        """Return the radio distance without shadowing, which the flight planner assumes."""
        slab_count = abs(self.get_floor(first[2]) - self.get_floor(second[2]))
        return math.dist(first, second) + self.radio.slab_penalty_m * slab_count

    def compute_radio_distances(self, positions: FloatArray, index: int) -> FloatArray:
        """Return the radio distance from `positions[index]` to each of `positions`."""
        return _compute_distances(positions, index, *self.parameters)

    def count_walls(self, first: Vector, second: Vector) -> int:
        """Count the walls, columns and other upright obstacles between two positions.

        It uses the building at launch, and rounds the positions so that results can be cached.
        """
        ends = (tuple(round(value / _WALL_LATTICE_M) for value in end) for end in (first, second))
        return self._count_lattice_walls(*sorted(ends))

    @cached_property
    def _geometry(self) -> tuple[RayCaster, list[bool]]:
        """The ray caster, and whether each face is steeper than 45 degrees."""
        triangles = self.building.vertices[self.building.faces].astype(np.float64)
        x, y, z = compute_area_vectors(triangles).T
        return RayCaster(self.building), (np.hypot(x, y) > np.abs(z)).tolist()

    def _trace_walls(self, first: tuple[int, ...], second: tuple[int, ...]) -> int:
        """Two faces make one wall, and so does a remaining single face."""
        caster, is_steep = self._geometry
        origin, offset = np.array([first, np.subtract(second, first)]) * _WALL_LATTICE_M
        length_m, start_m, face_count = math.hypot(*offset), 0.0, 0
        while start_m < length_m:
            direction = offset / length_m
            hits_m, faces = caster.cast(origin + start_m * direction, direction, length_m - start_m)
            if faces[0] < 0:
                break
            face_count += is_steep[faces[0]]
            start_m += float(hits_m[0]) + _RAY_OFFSET_M
        return math.ceil(face_count / 2)


@compile_kernel
def _hash_cube(x: float, y: float, z: float, seed: int) -> np.uint64:
    state = np.uint64(seed)
    for cubes in (x / SHADOWING_CUBE_M, y / SHADOWING_CUBE_M, z / SHADOWING_CUBE_M):
        state = mix_bits(state ^ np.uint64(math.floor(cubes)))
    return state


@compile_kernel
def compute_distance(
    x0: float,
    y0: float,
    z0: float,
    x1: float,
    y1: float,
    z1: float,
    slab_levels_m: FloatArray,
    slab_penalty_m: float,
    shadowing_m: float,
    seed: int,
) -> float:
    """Takes scalars, which Numba dispatches faster than tuples."""
    slab_count = 0
    for level_m in slab_levels_m:
        slab_count += (z0 >= level_m) != (z1 >= level_m)
    distance_m = math.sqrt((x1 - x0) ** 2 + (y1 - y0) ** 2 + (z1 - z0) ** 2)
    distance_m += slab_penalty_m * slab_count
    if shadowing_m:
        # The sum is symmetric in the two cubes. Box-Muller makes a normal draw from its hash.
        bits = mix_bits(_hash_cube(x0, y0, z0, seed) + _hash_cube(x1, y1, z1, seed))
        radius = math.sqrt(-2 * math.log((float(bits >> np.uint64(32)) + 0.5) / 2**32))
        angle = 2 * math.pi * float(bits & np.uint64(0xFFFFFFFF)) / 2**32
        distance_m += shadowing_m * radius * math.cos(angle)
    return max(distance_m, MIN_RADIO_DISTANCE_M)


@compile_kernel
def _compute_distances(
    positions: FloatArray,
    index: int,
    slab_levels_m: FloatArray,
    slab_penalty_m: float,
    shadowing_m: float,
    seed: int,
) -> FloatArray:
    x0, y0, z0 = positions[index]
    distances_m = np.empty(len(positions))
    for other in range(len(positions)):
        x1, y1, z1 = positions[other]
        distances_m[other] = compute_distance(
            x0, y0, z0, x1, y1, z1, slab_levels_m, slab_penalty_m, shadowing_m, seed
        )
    return distances_m
