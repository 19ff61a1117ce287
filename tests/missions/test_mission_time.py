"""A mission that starts late in an incident orders and dates its evidence as an early one does."""

from functools import partial

import numpy as np
import pytest

from testbed.faults.disturbed_simulator import SkewedNode
from testbed.missions.moved_surface import (
    ChangingWorld,
    draw_boxes,
    measure_moved_fraction,
    read_level_triangles,
)
from testbed.viewer.clients import create_client
from tilemesh.nodes.factory import create_node
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import simulate


@pytest.mark.parametrize("start_s", [19 * 3600, 7 * 86_400 - 110])
def test_surface_and_shown_times_are_right_late_in_a_week(tmp_path, start_s):
    def create_late_node(node_id, plan, platform, now):
        return SkewedNode(partial(create_node, node_id, plan, platform), now, start_s, 1.0)

    boxes = draw_boxes(np.random.default_rng(start_s), 0.6, 0.15)
    options = RunOptions(node_factory=create_late_node)
    record = simulate(ChangingWorld(0.6, boxes), tmp_path / "run", options)
    assert not record.violations
    triangles = read_level_triangles(tmp_path / "run")
    assert min(measure_moved_fraction(triangles, box, 0.6) for box in boxes) > 0.5
    status = create_client(tmp_path / "run").get("/api/status").json()
    end_s = start_s + record.end_s
    assert end_s - 2 <= status["t"] <= end_s
    times_s = [t for t in status["tile_observed_s"] if t is not None]
    assert times_s
    assert all(start_s - 1 <= t <= end_s for t in times_s)
    assert max(times_s) > start_s + record.end_s / 2
    assert all(start_s - 1 <= t <= max(times_s) for t in status["floor_observed_s"])
