"""Flown maps of seeded buildings, against their true meshes. `benchmarks.map_safety` flies more."""

import math

import pytest

from testbed.hazard_buildings import LAYOUTS, create_scenario
from testbed.map_safety import count_findings
from tilemesh import api

MAX_PIXEL_SHARES = {
    "unsafe: walkable pixel over a drop": 0.0005,
    "unsafe: walkable pixel beside an unmarked drop": 0.003,
    "unsafe: pixel overstates its headroom": 0.008,
    "unsafe: kerb between drivable pixels": 0.002,
}
"""The model's surface is noisy, and a scout may not have seen a hazard yet. Routes get no share."""


@pytest.mark.parametrize("seed", range(len(LAYOUTS)), ids=LAYOUTS)
def test_plans_and_routes_agree_with_the_true_mesh(tmp_path, seed):
    api.run_mission(create_scenario(tmp_path, seed), tmp_path / "run", workers=1)
    counts_by_time = count_findings(tmp_path / "run", [20, 40, math.inf], route_count=40)
    final_counts = counts_by_time[math.inf]
    for at_s, counts in counts_by_time.items():
        for name, count in counts.items():
            max_count = MAX_PIXEL_SHARES.get(name, 0) * final_counts["walkable pixels"]
            assert not name.startswith("unsafe") or count <= max_count, (at_s, name)
    assert final_counts["routes"] >= 36
    missing_count = final_counts["false alarm: true floor is walkable on no plan"]
    assert missing_count < 0.05 * final_counts["true floor points"]
    blocked_count = final_counts["false alarm: flat pixel is not drivable"]
    assert blocked_count < 0.03 * final_counts["drivable pixels"]
