"""Estimates how much of the surface that is visible from flyable space is in the reference."""

from typing import Final

import numpy as np
import trimesh
from numpy.typing import NDArray
from scipy.spatial import KDTree

from tilemesh.evaluation.scoring.point_set import PointSet
from tilemesh.evaluation.scoring.thresholds import TOLERANCE_M
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import World

_SAMPLE_COUNT: Final = 20_000
_NEAREST_VIEWPOINT_COUNT: Final = 16
_RANDOM_VIEWPOINT_COUNT: Final = 64


def estimate_reference_coverage(world: World, caster: RayCaster, reference: PointSet) -> float:
    """Sample the surface by area; a sample is visible if a flyable point within range sees it."""
    building, range_m = world.building, world.scenario.sensor.range_m
    mesh = trimesh.Trimesh(building.vertices, building.faces, process=False)
    samples = trimesh.sample.sample_surface(mesh, _SAMPLE_COUNT, seed=0)[0]
    minimum, maximum = np.add(building.bounds, [[-1e-3], [1e-3]])
    samples = samples[((samples >= minimum) & (samples <= maximum)).all(axis=1)]
    tree = KDTree(world.flight_plan.flyable_points)
    _, nearest = tree.query(samples, k=np.arange(min(_NEAREST_VIEWPOINT_COUNT, tree.n)) + 1)
    random = np.random.default_rng(0)
    is_visible = np.zeros(len(samples), dtype=np.bool_)
    for attempt in range(nearest.shape[1] + _RANDOM_VIEWPOINT_COUNT):
        hidden = np.flatnonzero(~is_visible)
        if attempt < nearest.shape[1]:
            viewpoints = nearest[hidden, attempt]
        else:
            offsets = random.normal(scale=range_m / 3, size=(len(hidden), 3))
            _, viewpoints = tree.query(samples[hidden] + offsets, eps=1.0)
        is_visible[hidden] = _test_visibility(
            caster, tree.data[viewpoints], samples[hidden], range_m
        )
    is_covered = np.isfinite(reference.find_first_seen(samples[is_visible], TOLERANCE_M))
    return float(is_covered.mean()) if len(is_covered) else 0.0


def _test_visibility(
    caster: RayCaster, origins: NDArray[np.float64], targets: NDArray[np.float64], range_m: float
) -> NDArray[np.bool_]:
    lengths_m = np.linalg.norm(targets - origins, axis=1)
    distances_m, _ = caster.cast(origins, (targets - origins) / lengths_m[:, None])
    return np.asarray((lengths_m <= range_m) & (distances_m >= lengths_m - 2e-3))
