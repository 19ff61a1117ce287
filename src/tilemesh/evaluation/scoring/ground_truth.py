"""Everything that a map is compared with. Only `visibility` can depend on a run."""

import bisect
import copy
import math
from collections.abc import Sequence
from dataclasses import replace
from functools import cached_property
from itertools import compress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.scoring import thresholds
from tilemesh.evaluation.scoring.flat_colors import (
    measure_mesh_flat_psnr,
    measure_recorded_flat_psnr,
)
from tilemesh.evaluation.scoring.frame_sources import LoggedFrames
from tilemesh.evaluation.scoring.holes import HoleProbes
from tilemesh.evaluation.scoring.lattice import select_grid_cells
from tilemesh.evaluation.scoring.paths import CellGraph
from tilemesh.evaluation.scoring.point_set import THINNING_M, PointSet
from tilemesh.evaluation.scoring.ray_tracing import RayTracer
from tilemesh.evaluation.scoring.reference_coverage import estimate_reference_coverage
from tilemesh.evaluation.scoring.true_surface import TrueSurface
from tilemesh.evaluation.scoring.visibility import Outage, SeenTimes, Visibility
from tilemesh.evaluation.scoring.zones import Zones
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.raycast import RayCaster
from tilemesh.world.textures.texture import Target
from tilemesh.world.world import World, create_grid

_ON_SURFACE_M: Final = 0.01


class GroundTruth:
    """The building at mission time `t`, and what the first sweep would see of it.

    Construction traces that sweep. One instance can serve any number of scorers.
    """

    def __init__(
        self, world: World, t: float = -math.inf, visibility: Visibility | None = None
    ) -> None:
        self.world = world
        self.building = building = world.get_building(t)
        self.visibility = visibility or Visibility(world)
        """What the mission's frames see, before and after every collapse."""
        static_world = world.create_static_world(t)
        flies_sweep = not world.collapse_times_s and not world.scenario.swarm.is_exploring
        self._sweep = self.visibility if flies_sweep else Visibility(static_world)
        self._sweep.trace_sweep()
        cells = self.visibility.cells
        self.reference = self._create_reference()
        self.zones = Zones(building, self.reference.positions)
        self.reference_zones = self.zones.find_zones(self.reference.positions)
        self.surface = TrueSurface(
            replace(building, bounds=world.search_bounds), cells.spacing_m, thresholds.TOLERANCE_M
        )
        self.is_occupied = self.surface.find_occupied_cells(cells, thresholds.CELL_SURFACE_DEPTH_M)
        """Per cell: it holds surface too deep inside to be shown free."""
        is_empty = ~self.surface.find_occupied_cells(cells, depth_m=1e-3)
        is_inside = select_grid_cells(
            cells, create_grid(building.bounds, world.scenario.model.tile_m)
        )
        is_crossed = np.isfinite(self._sweep.crossed_s)
        self.seen_free_cells = np.flatnonzero(is_crossed & is_empty & is_inside)
        is_hole_seen = np.isfinite(self._sweep.hole_seen_s)
        self.holes = HoleProbes(building.holes, is_hole_seen, self.surface, cells)
        self.cell_graph: CellGraph | None = None
        self.reference_coverage: float | None = None
        self._set_targets(building.targets)
        if world.is_recording:
            self.flat_color_psnr_db = measure_recorded_flat_psnr(
                world.held_out_frames, self.reference, building.bounds[0]
            )
        else:
            caster = RayCaster(building)
            self.flat_color_psnr_db = measure_mesh_flat_psnr(caster, self.reference)
            self.reference_coverage = estimate_reference_coverage(
                static_world, caster, self.reference
            )
            if building.generated:
                touches_surface = self.surface.find_occupied_cells(cells, depth_m=-1e-2)
                self.cell_graph = CellGraph(
                    building, caster, cells, self.zones, touches_surface, is_inside
                )

    @cached_property
    def collapse_truths(self) -> list["GroundTruth"]:
        """The truth from each of `world.collapse_times_s` on, with the targets that remain."""
        truths = [GroundTruth(self.world, t, self.visibility) for t in self.world.collapse_times_s]
        for truth in truths if self.targets else ():
            is_removed = truth.find_removed_points(self.target_points, self)
            is_intact = (not cells.any() for cells in np.split(is_removed, len(self.targets)))
            truth._set_targets(tuple(compress(self.targets, is_intact)))
        return truths

    def find_removed_points(
        self, points: NDArray[np.float32], earlier: "GroundTruth"
    ) -> NDArray[np.bool_]:
        """Return which surface points have fallen, or were buried, since `earlier`."""
        was_visible, is_visible = (
            np.isfinite(truth.reference.find_first_seen(points, thresholds.TOLERANCE_M))
            for truth in (earlier, self)
        )
        has_fallen = self.surface.measure_distances(points, _ON_SURFACE_M) > _ON_SURFACE_M
        return np.asarray(has_fallen | (was_visible & ~is_visible))

    def compute_flight_bound(self) -> float | None:
        """Return when a perfect map of all that the planned flight has seen becomes usable."""
        self._sweep.trace_until(self._sweep.sweep_end_s)
        return self._find_sufficient_time(self._sweep.points, self._sweep.get_traced_times())

    def compute_explored_time(self, end_s: float, outages: Sequence[Outage]) -> float | None:
        """Return the same time for the frames that were really taken up to `end_s`."""
        seen = self.visibility.find_seen_times(end_s, outages)
        return self._find_sufficient_time(self.visibility.points, seen)

    def _find_sufficient_time(self, points: PointSet, seen: SeenTimes) -> float | None:
        # Among thinned points, this radius stands for the tolerance among all returns; see
        # journal/measurement/decisions/scoring.md.
        seen_s = points.find_first_seen(self.reference.positions, THINNING_M, seen.points_s)
        bounds_s = []
        for group in range(len(self.zones.floor_groups)):
            floor_s = seen_s[self.reference_zones // 2 == group]
            bounds_s.append(_find_quantile(floor_s, thresholds.MIN_SURFACE_SCORE))
            if not self.world.is_recording:
                detail_s = seen_s[self.reference_zones == 2 * group + 1]
                bounds_s.append(_find_quantile(detail_s, thresholds.MIN_DETAIL_SCORE))
        if not self.world.is_recording:
            holes = (self.building.holes[index] for index in self.holes.hole_indices)
            holes_s = np.array([seen.holes_s[hole] for hole in holes], dtype=np.float32)
            cells_s = seen.cells_s[self.seen_free_cells]
            bounds_s.append(_find_quantile(holes_s, thresholds.MIN_OPEN_HOLE_SHARE))
            bounds_s.append(_find_quantile(cells_s, thresholds.MIN_FREE_RECALL))
            bounds_s.append(self._find_path_time(seen.cells_s))
        return round(max(bounds_s), 2) if math.isfinite(max(bounds_s)) else None

    def _set_targets(self, targets: tuple[Target, ...]) -> None:
        self.targets = targets
        self.target_points = np.array([item.points for item in targets], np.float32).reshape(-1, 3)
        self.target_bits = np.array([item.bits for item in targets], np.bool_).ravel()

    def _create_reference(self) -> PointSet:
        if not self.world.is_recording:
            return copy.deepcopy(self._sweep.points)
        reference = PointSet(self.visibility.points.voxels)
        tracer = RayTracer(self.world.building.bounds, self.visibility.cells, holes=())
        frames = ((0.0, frame) for frame in self.world.held_out_frames)
        reference.add_points(tracer.trace_frames(frames).points)
        return reference

    def _find_path_time(self, crossed_s: NDArray[np.float32]) -> float:
        graph = self.cell_graph
        if graph is None:
            return 0.0
        times_s = np.unique(crossed_s[np.isfinite(crossed_s)])
        index = bisect.bisect_left(
            times_s,
            True,
            key=lambda t: not graph.list_unreachable_floors((crossed_s <= t) & ~self.is_occupied),
        )
        return float(times_s[index]) if index < len(times_s) else math.inf


def create_run_truth(
    world: World, directory: RunDirectory, outages: Sequence[Outage] = ()
) -> GroundTruth:
    """Return the truth for the run in `directory`, which need not have started."""
    return GroundTruth(world, visibility=Visibility(world, LoggedFrames(world, directory), outages))


def _find_quantile(times_s: NDArray[np.float32], share: float) -> float:
    """Return the first time by which `share` of `times_s` have passed; 0 if there are none."""
    return float(np.quantile(times_s, share, method="inverted_cdf")) if len(times_s) else 0.0
