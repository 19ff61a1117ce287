"""Measurements of flight plans."""

import math

import numpy as np
import trimesh
from scipy.spatial import KDTree

from tilemesh.world.raycast import RayCaster
from tilemesh.world.sensor.camera import compute_ray_directions


def list_sweepers(plan):
    return [flight for flight in plan.scout_flights if not flight.is_hotspot]


def measure_min_clearance(building, plan, step_m=0.1):
    """Sample every segment, and measure with trimesh instead of the planner's own geometry."""
    triangles = building.vertices[building.faces].astype(np.float64)
    low, high = triangles.min(axis=1), triangles.max(axis=1)
    tables = [flight.keyframes[:, 1:] for flight in plan.flights.values()]
    segments = np.concatenate([np.stack([table[:-1], table[1:]], axis=1) for table in tables])
    points, neighbours = [], []
    for start, end in np.unique(segments, axis=0):
        samples = np.linspace(start, end, int(math.dist(start, end) / step_m) + 2)[:, None]
        near = np.flatnonzero(
            ((low < samples.max(axis=0) + 0.4) & (high > samples.min(axis=0) - 0.4)).all(axis=1)
        )
        rows, columns = (
            ((low[near] < samples + 0.4) & (high[near] > samples - 0.4)).all(2).nonzero()
        )
        points.append(samples[rows, 0])
        neighbours.append(triangles[near[columns]])
    points = np.concatenate(points)
    nearest = trimesh.triangles.closest_point(np.concatenate(neighbours), points)
    return np.nanmin(np.linalg.norm(nearest - points, axis=1))


def measure_coverage(world):
    """Return, per floor, the share of surface visible from flyable space that the sweep sees."""
    caster, sensor = RayCaster(world.building), world.scenario.sensor
    random = np.random.default_rng(0)

    def find_hits(origins, directions):
        directions = directions / np.linalg.norm(directions, axis=1, keepdims=True)
        distances, faces = caster.cast(origins, directions, sensor.range_m)
        return (origins + directions * distances[:, None])[faces >= 0]

    origins = random.choice(world.flight_plan.flyable_points, 3000)
    visible = find_hits(origins, random.normal(size=origins.shape))
    rays = compute_ray_directions(sensor).reshape(sensor.height, sensor.width, 3)[::2, ::2]
    seen = [
        find_hits(position, rays.reshape(-1, 3) @ rotation.T)
        for flight in list_sweepers(world.flight_plan)
        for t in np.arange(flight.launch_s, flight.sweep_end_s, 1 / sensor.rate_hz)
        for position, rotation in [flight.get_pose(t)]
    ]
    is_seen = KDTree(np.concatenate(seen), balanced_tree=False).query(visible)[0] < 0.2
    floors = np.searchsorted(world.building.floor_levels_m[1:], visible[:, 2])
    return np.bincount(floors, is_seen) / np.bincount(floors)
