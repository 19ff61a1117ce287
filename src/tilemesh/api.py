"""Runs missions and reads their maps from Python. The command line is a thin layer over this.

Missions fork, so call `run_mission` and `evaluate_mission` before starting threads.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.spatial import KDTree

from tilemesh.evaluation.extensions import check_extensions
from tilemesh.evaluation.parallel import count_usable_cores
from tilemesh.evaluation.precompilation import compile_in_background
from tilemesh.evaluation.progress import Progress, ProgressMonitor
from tilemesh.evaluation.reports.report import Report
from tilemesh.evaluation.run_evaluation import evaluate_run, read_report
from tilemesh.evaluation.scoring.point_set import match_points
from tilemesh.evaluation.scoring.scoring_process import ScoringProcess
from tilemesh.evaluation.scoring.thresholds import TOLERANCE_M
from tilemesh.graphics.pictures import aim_camera, join_surfaces
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.surface.extraction import Surface
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import get_tablet_name
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.processes.launcher import launch
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import choose_worker_count, simulate
from tilemesh.runtime.tablet_views import (
    TABLET_NAME,
    check_model,
    group_views_by_tile,
    read_tablet_views,
    select_tablet,
)
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario, parse_scenario
from tilemesh.scenario.schema import Scenario
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.server import create_viewer_hook
from tilemesh.viewer.warm_up import PAGE_TASKS
from tilemesh.world.inspection.memory import check_memory
from tilemesh.world.real_site import check_has_model
from tilemesh.world.world import build_world

__all__ = [
    "Mission",
    "Progress",
    "Report",
    "Scenario",
    "ScenarioError",
    "Tile",
    "evaluate_mission",
    "load_scenario",
    "run_mission",
]


@dataclass(frozen=True)
class Tile:
    """One tile as the tablet decoded it."""

    tile_id: int
    version: int
    quality: Quality
    received_s: float
    cells: NDArray[np.uint8]
    """(8, 8, 6), indexed [x, y, z]: 0 unknown, 1 free, 2 occupied."""
    surface: Surface
    """`vertices` in world metres, `faces`, coarse RGB `colors` per vertex, and `sample_colors`."""


class Mission:
    """A finished run directory."""

    def __init__(self, directory: str | Path, tablet: int | None = None) -> None:
        """`tablet` is the number of the one to read; by default the lowest surviving one."""
        self._files = RunDirectory(directory)
        self._tablet_name = select_tablet(self._files, tablet)
        self._plan = self._files.read_plan()
        self._model = SceneModel(self._plan.merge_rule)
        self.directory: Path = self._files.path
        self.grid: TileGrid = self._plan.grid

    @cached_property
    def report(self) -> Report:
        return read_report(self._files)

    def list_tiles(self, at_s: float = math.inf) -> list[int]:
        """Return the ids of the tiles that the tablet held at mission time `at_s`."""
        return sorted(tile for tile, views in self._views.items() if views[0].t <= at_s)

    def read_tile(self, tile_id: int, at_s: float = math.inf) -> Tile | None:
        """Return the tile that the tablet held at mission time `at_s`, or None if it had none."""
        if not 0 <= tile_id < self.grid.tile_count:
            raise IndexError(f"tile_id is {tile_id}; expected 0 to {self.grid.tile_count - 1}")
        row = next((row for row in reversed(self._views.get(tile_id, [])) if row.t <= at_s), None)
        if row is None:
            return None
        view = self._model.decode_view(row.data, row.quality)
        surface = self._model.extract_surface(self.grid, tile_id, view)
        return Tile(tile_id, row.version, row.quality, row.t, view.cells, surface)

    def sample_colors(self, points: ArrayLike, at_s: float = math.inf) -> NDArray[np.float32]:
        """Return the RGB, 0 to 255, of the surface closest to each of the (n, 3) `points`.

        A point with no mapped surface within 0.15 m gets NaN.
        """
        points = np.array(points, np.float32)
        if points.shape[1:] != (3,):
            raise ValueError(f"points has the shape {points.shape}; expected (n, 3)")
        colors, distances_m = np.full_like(points, np.nan), np.full(len(points), np.inf)
        finite_rows = np.flatnonzero(np.isfinite(points).all(axis=1))
        tree, half_size_m = KDTree(points[finite_rows]), np.divide(self.grid.tile_size_m, 2)
        radius_m = half_size_m.max() + self.grid.cell_m + TOLERANCE_M
        for tile_id in self.list_tiles(at_s):
            center = self.grid.get_tile_origin(tile_id) + half_size_m
            rows = finite_rows[tree.query_ball_point(center, radius_m, p=np.inf)]
            if len(rows) and (tile := self.read_tile(tile_id, at_s)):
                matches = match_points(points[rows], tile.surface, TOLERANCE_M)
                is_closer = matches.distances_m < distances_m[rows[matches.indices]]
                indices, closest_m, faces, closest_points = (item[is_closer] for item in matches)
                distances_m[rows[indices]] = closest_m
                colors[rows[indices]] = tile.surface.sample_colors(faces, closest_points)
        return colors

    def render_picture(
        self,
        position: ArrayLike,
        look_at: ArrayLike,
        *,
        fov_deg: float = 80,
        width: int = 960,
        height: int = 720,
        at_s: float = math.inf,
    ) -> NDArray[np.uint8]:
        """Return the (height, width, 3) RGB picture that `tilemesh render` would write."""
        camera = aim_camera(position, look_at, fov_deg, width, height)
        tile_ids = camera.select_tiles(self.grid, self.list_tiles(at_s))
        tiles = (self.read_tile(tile_id, at_s) for tile_id in tile_ids)
        return join_surfaces(tile.surface for tile in tiles if tile).render_picture(camera)

    @cached_property
    def _views(self) -> dict[int, list[StoredView]]:
        check_model(self._files, self._model)
        return group_views_by_tile(read_tablet_views(self._files, name=self._tablet_name).views)


def run_mission(
    scenario: Scenario | str | Path,
    output_directory: str | Path,
    *,
    mode: Literal["run", "simulate"] = "simulate",
    speed: float | None = None,
    workers: int | None = None,
    stop_when_usable: bool = False,
    viewer: bool = False,
    viewer_host: str = "127.0.0.1",
    viewer_port: int = 0,
    on_progress: Callable[[Progress], None] | None = None,
) -> Mission:
    """Fly, score and audit a mission. `on_progress` is called about every mission second.

    `workers` processes share a simulation's nodes, by default as many as cores and swarm allow.
    Raises `ScenarioError` for bad input. Ctrl-C ends the nodes in order and then raises
    `KeyboardInterrupt`; `evaluate_mission` can still score that directory.
    """
    if mode not in ("run", "simulate"):
        raise ScenarioError(f"mode is {mode!r}; expected 'run' or 'simulate'")
    if speed is not None and not 0 < speed < math.inf:
        raise ScenarioError(f"speed is {speed}; expected a positive number")
    if workers is not None and (mode == "run" or not isinstance(workers, int) or workers < 1):
        raise ScenarioError(f"workers is {workers}; expected 1 or more, and only with simulate")
    if isinstance(scenario, Scenario):  # `msgspec.structs.replace` checks no constraint.
        scenario = parse_scenario(msgspec.to_builtins(scenario))
    else:
        scenario = load_scenario(scenario)
    check_has_model(scenario, "run or simulate")
    check_extensions(scenario)
    directory = RunDirectory(output_directory)
    directory.check_unused()
    endpoints = {
        get_tablet_name(number): create_endpoint(viewer_host, viewer_port, tablet=number)
        for number in range(len(scenario.all_tablets) if viewer else 0)
    }
    urls = {name: endpoint.url for name, endpoint in endpoints.items()}
    with compile_in_background(*PAGE_TASKS if viewer else ()):
        world = build_world(scenario)
        check_memory(world)
    with ScoringProcess(world, directory) as scoring:
        monitor = ProgressMonitor(
            scenario=scenario,
            scoring=scoring,
            stop_when_usable=stop_when_usable,
            is_synchronous=stop_when_usable and mode == "simulate",
            viewer_url=urls.pop(TABLET_NAME, None),
            further_viewer_urls=urls,
            on_progress=on_progress,
        )
        hook = create_viewer_hook(endpoints, is_simulated=mode == "simulate") if viewer else None
        workers = workers or choose_worker_count(count_usable_cores(), scenario.swarm.drones)
        options = RunOptions(speed=speed, worker_count=workers, monitor=monitor, tablet_hook=hook)
        run = (launch if mode == "run" else simulate)(world, directory.path, options)
        if run.end_reason == "interrupted":
            raise KeyboardInterrupt
        monitor.announce_end(run.end_s)
        scoring.finish_evaluation()
    return Mission(directory.path)


def evaluate_mission(directory: str | Path) -> Mission:
    """Score and audit a run directory from its files, and write its reports again."""
    evaluate_run(directory)
    return Mission(directory)
