"""Measures how long fallen surface stays on the tablet after scouts have seen through it.

python benchmarks/unlearning_delay.py RUN_DIRECTORY  # a planned flight with one `collapse` fault

A point counts as seen through once the rays of `--frame-count` frames of one scout end beyond it.
"""

import argparse
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from tilemesh.evaluation.scoring.true_surface import TrueSurface, sample_triangles
from tilemesh.evaluation.tablet_views import read_tablet_views
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.sensor.camera import compute_ray_lengths
from tilemesh.world.triangles import convert_mesh
from tilemesh.world.world import World, build_world

CLEARANCE_M = 0.3
SAME_POINT_M = 0.12
TARGET_DELAY_S = 30

Floats = NDArray[np.float64]


def find_seen_through(points: Floats, frame: SensorFrame) -> NDArray[np.bool_]:
    (height, width), (fx, fy, cx, cy) = frame.depth.shape, frame.intrinsics
    x, y, z = ((points - frame.position) @ frame.rotation).T
    rows, columns = np.rint(y / z * fy + cy).astype(int), np.rint(x / z * fx + cx).astype(int)
    is_inside = (z > 0) & (rows >= 0) & (rows < height) & (columns >= 0) & (columns < width)
    max_depth = frame.range_m / compute_ray_lengths(width, height, frame.intrinsics)
    depths = np.minimum(frame.depth, max_depth)[rows * is_inside, columns * is_inside]
    return np.asarray(is_inside & (depths > z + CLEARANCE_M))


def find_seen_times(world: World, points: Floats, frame_count: int) -> Floats:
    seen_s = np.full(len(points), np.inf)
    for node_id in world.flight_plan.flights:
        counts = np.zeros(len(points), int)
        for index, t in enumerate(world.get_frame_times(node_id, world.scenario.duration_s)):
            if t >= world.collapse_times_s[0]:
                counts += find_seen_through(points, world.render_frame(node_id, index, noisy=False))
                seen_s[(counts >= frame_count) & (seen_s > t)] = t
    return seen_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--frame-count", type=int, default=3)
    arguments = parser.parse_args()
    directory = RunDirectory(arguments.directory)
    world = build_world(directory.read_scenario())
    (collapse_s,), model = world.collapse_times_s, SceneModel(world.scenario.merge.rule)
    views, _ = read_tablet_views(directory, 0)

    def sample_view(row: StoredView) -> Floats:
        view = model.decode_view(row.data, row.quality)
        return sample_triangles(*convert_mesh(model.extract_surface(world.grid, row.tile, view)))[0]

    truth = TrueSurface(world.get_building(collapse_s), world.grid.cell_m, CLEARANCE_M)
    tile_points, gone_s = [], []
    for tile, last_view in {view.tile: view for view in views if view.t <= collapse_s}.items():
        points = sample_view(last_view)[::8].copy()
        points = points[truth.measure_distances(points, CLEARANCE_M) > CLEARANCE_M]
        times_s = np.full(len(points), np.inf)
        for view in views if len(points) else ():
            if view.tile == tile and view.t > collapse_s:
                is_shown = KDTree(sample_view(view)).query(points)[0] <= SAME_POINT_M
                times_s = np.where(is_shown, np.inf, np.minimum(times_s, view.t))
        tile_points.append(points)
        gone_s.append(times_s)
    seen_s = find_seen_times(world, np.concatenate(tile_points), arguments.frame_count)
    is_seen = seen_s <= world.scenario.duration_s - TARGET_DELAY_S
    delays_s = np.concatenate(gone_s)[is_seen] - seen_s[is_seen]
    quantiles = np.quantile(delays_s, (0.5, 0.9, 0.99), method="inverted_cdf").round(1)
    print(f"{len(delays_s)} of {len(seen_s)} fallen points were seen through")
    print(f"gone within {TARGET_DELAY_S} s: {np.mean(delays_s <= TARGET_DELAY_S):.2%}")
    print(f"never gone: {np.mean(np.isinf(delays_s)):.2%}; delay p50, p90, p99: {quantiles} s")


if __name__ == "__main__":
    main()
