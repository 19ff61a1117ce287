"""Follows how much of the reference surface the scouts of a `Swarm` have had in their frames."""

import numpy as np

from tilemesh.evaluation.scoring import thresholds
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.lattice import create_cell_lattice
from tilemesh.evaluation.scoring.point_set import THINNING_M, PointSet
from tilemesh.evaluation.scoring.ray_tracing import RayTracer


def find_explored_times(seen_s, zones):
    """Return, by floor, when enough of its surface and detail was seen for a usable map."""

    def find_time(mask, share):
        return np.quantile(seen_s[mask], share, method="inverted_cdf") if mask.any() else 0

    return [
        max(
            find_time(zones // 2 == floor, thresholds.MIN_SURFACE_SCORE),
            find_time(zones == 2 * floor + 1, thresholds.MIN_DETAIL_SCORE),
        )
        for floor in np.unique(zones // 2)
    ]


class Coverage:
    def __init__(self, swarm):
        world, self.truth = swarm.world, GroundTruth(swarm.world)
        self._swarm, self._points = swarm, PointSet(self.truth.reference.voxels)
        self._tracer = RayTracer(world.building.bounds, create_cell_lattice(world.grid), holes=())
        self._traced_counts = dict.fromkeys(swarm.plan.scout_ids, 0)

    def measure_seen_times(self):
        """Return when a frame first held each reference point, or inf."""
        captures = []
        for node_id, count in self._traced_counts.items():
            node = self._swarm.launched_nodes[node_id]
            captures += [(capture, node_id) for capture in node.captures[count:]]
            self._traced_counts[node_id] = len(node.captures)
        if captures:
            frames = (
                (capture.t, capture.render_frame(self._swarm.world, node_id, noisy=False))
                for capture, node_id in sorted(captures, key=lambda item: item[0].t)
            )
            self._points.add_points(self._tracer.trace_frames(frames).points)
        return self._points.find_first_seen(self.truth.reference.positions, THINNING_M)

    def measure_explored_times(self):
        return find_explored_times(self.measure_seen_times(), self.truth.reference_zones)

    def measure_min_recall(self):
        is_seen, floors = np.isfinite(self.measure_seen_times()), self.truth.reference_zones // 2
        return min(is_seen[floors == floor].mean() for floor in np.unique(floors))

    def fly_until_explored(self, timeout_s):
        """Return whether every floor was explored by the mission time `timeout_s`."""
        while not np.isfinite(self.measure_explored_times()).all():
            if self._swarm.t >= timeout_s:
                return False
            self._swarm.run_until(lambda: False, min(5, timeout_s - self._swarm.t))
        return True
