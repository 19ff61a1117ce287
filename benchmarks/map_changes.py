"""Compares a run's holes and fallen surface with the true building, over the mission's time.

python benchmarks/map_changes.py RUN_DIRECTORY...  # each with at most one `collapse` fault

A point counts as seen through once the rays of `--frame-count` frames of one scout end beyond it.
Floor plan pixels within `RIM_M` of a true edge are not scored.
"""

import argparse
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage
from scipy.spatial import KDTree

from tilemesh.evaluation.scoring.frame_sources import LoggedFrames, PlannedFrames
from tilemesh.evaluation.scoring.true_surface import TrueSurface, sample_triangles
from tilemesh.graphics.triangles import convert_mesh
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import MapLayout, StoredView
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import group_views_by_tile, read_tablet_views
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.floor_plan import WALKABLE_SPACES, FloorPlan, Space, compute_floor_plan
from tilemesh.viewer.floors import list_floors
from tilemesh.viewer.tile_geometry import decode_tile
from tilemesh.viewer.volume import Volume
from tilemesh.world.raycast import RayCaster
from tilemesh.world.sensor.camera import compute_ray_lengths
from tilemesh.world.world import World, build_world

CLEARANCE_M = 0.3
SAME_POINT_M = 0.12
RIM_M = 0.5
TARGET_DELAY_S = 30
PLAN_INTERVAL_S = 5

Floats = NDArray[np.float64]
Mask = NDArray[np.bool_]


def find_seen_through(points: Floats, frame: SensorFrame) -> Mask:
    (height, width), (fx, fy, cx, cy) = frame.depth.shape, frame.intrinsics
    x, y, z = ((points - frame.position) @ frame.rotation).T
    rows, columns = np.rint(y / z * fy + cy).astype(int), np.rint(x / z * fx + cx).astype(int)
    is_inside = (z > 0) & (rows >= 0) & (rows < height) & (columns >= 0) & (columns < width)
    max_depth = frame.range_m / compute_ray_lengths(width, height, frame.intrinsics)
    depths = np.minimum(frame.depth, max_depth)[rows * is_inside, columns * is_inside]
    return np.asarray(is_inside & (depths > z + CLEARANCE_M))


def find_seen_times(world: World, frames: PlannedFrames, points: Floats, count: int) -> Floats:
    seen_s, plan = np.full(len(points), np.inf), world.create_mission_plan(b"")
    for node_id, times_s in frames.times_s.items():
        counts = np.zeros(len(points), int)
        for index, t in enumerate(times_s if plan.get_role(node_id) == "scout" else ()):
            if t >= world.collapse_times_s[0]:
                counts += find_seen_through(points, frames.render_frame(node_id, index, False))
                seen_s[(counts >= count) & (seen_s > t)] = t
    return seen_s


def list_fallen_points(world: World, views: Sequence[StoredView]) -> tuple[Floats, Floats]:
    """Return points of the map at the collapse that are no longer true, and when each left it."""
    (collapse_s,), model = world.collapse_times_s, SceneModel()
    truth = TrueSurface(world.get_building(collapse_s), world.grid.cell_m, CLEARANCE_M)

    def sample_view(row: StoredView) -> Floats:
        view = model.decode_view(row.data, row.quality)
        return sample_triangles(*convert_mesh(model.extract_surface(world.grid, row.tile, view)))[0]

    tile_points, gone_s = [], []
    for tile_views in group_views_by_tile(views).values():
        if not (earlier_count := sum(view.t <= collapse_s for view in tile_views)):
            continue
        points = sample_view(tile_views[earlier_count - 1])[::8].copy()
        points = points[truth.measure_distances(points, CLEARANCE_M) > CLEARANCE_M]
        times_s = np.full(len(points), np.inf)
        for view in tile_views[earlier_count:] if len(points) else ():
            is_shown = KDTree(sample_view(view)).query(points)[0] <= SAME_POINT_M
            times_s = np.where(is_shown, np.inf, np.minimum(times_s, view.t))
        tile_points.append(points)
        gone_s.append(times_s)
    return np.concatenate(tile_points), np.concatenate(gone_s)


def list_plans(world: World, views: Sequence[StoredView], times_s: Floats) -> Iterator[FloorPlan]:
    """Yield the plan of each floor above the ground at each of `times_s`."""
    grid, building = world.grid, world.building
    floors = list_floors(MapLayout(grid, building.floor_levels_m, building.entrance, (), 0))[1:]
    volume = Volume(grid, partial(decode_tile, grid))
    for t in times_s:
        snapshot = Snapshot(t, {view.tile: view for view in views if view.t <= t}, None)
        volume.update_tiles(snapshot, range(grid.tile_count))
        yield from (compute_floor_plan(volume, floor) for floor in floors)


def classify_pixels(
    world: World, plans: Sequence[FloorPlan], t: float
) -> tuple[Floats, Mask, Mask]:
    """Return the pixels' positions on the decks, and which are solid deck and which over a drop."""
    pixel_m, shape = plans[0].pixel_m, plans[0].spaces.shape
    x, y = (np.indices(shape) + 0.51) * pixel_m + np.reshape(world.grid.origin[:2], (2, 1, 1))
    points = np.array([np.dstack([x, y, np.full(shape, plan.floor.level_m)]) for plan in plans])
    origins = (points + np.array([0, 0, CLEARANCE_M])).reshape(-1, 3)
    depths_m = RayCaster(world.get_building(t)).cast(origins, (0, 0, -1))[0] - CLEARANCE_M
    depths_m = depths_m.reshape(-1, *shape)
    window = np.ones((1, *[2 * round(RIM_M / pixel_m) + 1] * 2), bool)
    is_solid = ndimage.binary_erosion(depths_m < CLEARANCE_M, window, border_value=1)
    return points, is_solid, ndimage.binary_erosion(depths_m > 1, window)


def report_changes(
    world: World, frames: PlannedFrames, views: Sequence[StoredView], frame_count: int = 3
) -> None:
    end_s = max(times_s.max(initial=0) for times_s in frames.times_s.values())
    times_s = np.arange(min([end_s, *world.collapse_times_s]), end_s + 1, PLAN_INTERVAL_S)
    plans = list(list_plans(world, views, times_s))
    points, is_solid, is_drop = classify_pixels(world, plans[: len(plans) // len(times_s)], end_s)
    spaces = np.reshape([plan.spaces for plan in plans], (-1, *is_solid.shape))
    is_false = (spaces[-1] == Space.HOLE) & is_solid
    print(
        f"solid deck shown as a hole: {is_false.sum() / is_solid.sum():.3%},",
        f"in {sum(ndimage.label(floor)[1] for floor in is_false)} areas",
    )
    if not world.collapse_times_s:
        return
    fallen_points, gone_s = list_fallen_points(world, views)
    seen_s, drop_seen_s = np.split(
        find_seen_times(world, frames, np.vstack([fallen_points, points[is_drop]]), frame_count),
        [len(fallen_points)],
    )
    is_seen = seen_s <= end_s - TARGET_DELAY_S
    delays_s = gone_s[is_seen] - seen_s[is_seen]
    if not len(delays_s):
        print(f"none of {len(seen_s)} fallen points was seen through")
        return
    quantiles = np.quantile(delays_s, (0.5, 0.9, 0.99), method="inverted_cdf").round(1)
    print(
        f"{len(delays_s)} of {len(seen_s)} fallen points were seen through;",
        f"gone within {TARGET_DELAY_S} s: {np.mean(delays_s <= TARGET_DELAY_S):.2%};",
        f"never: {np.mean(np.isinf(delays_s)):.2%}; delay p50, p90, p99: {quantiles} s",
    )
    is_level = np.abs(np.reshape([plan.elevation_m for plan in plans], spaces.shape)) < CLEARANCE_M
    is_walkable = (np.isin(spaces, WALKABLE_SPACES) & is_level)[:, is_drop]
    was_hole = np.maximum.accumulate(spaces[:, is_drop] == Space.HOLE)
    is_overdue = is_walkable & (times_s[:, None] > drop_seen_s + TARGET_DELAY_S)
    print(
        f"of {np.isfinite(drop_seen_s).sum()} seen pixels over a drop, walkable",
        f"after {TARGET_DELAY_S} s: {is_overdue.any(axis=0).sum()},",
        f"at the end: {is_overdue[-1].sum()},",
        f"again after being a hole: {(is_walkable & was_hole).any(axis=0).sum()}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--frame-count", type=int, default=3)
    arguments = parser.parse_args()
    for directory in map(RunDirectory, arguments.directories):
        world = build_world(directory.read_scenario())
        frames = LoggedFrames(world, directory)
        frames.read_new_frames()
        print(directory.path)
        report_changes(world, frames, read_tablet_views(directory).views, arguments.frame_count)


if __name__ == "__main__":
    main()
