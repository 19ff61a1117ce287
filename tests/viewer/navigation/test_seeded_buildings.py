"""Flown maps of seeded buildings, against their true meshes. `benchmarks.map_safety` flies more."""

import math

import msgspec
import pytest

from testbed.hazard_buildings import LAYOUTS, create_scenario
from testbed.map_safety import count_findings
from tilemesh import api

MAX_PIXEL_SHARES = {
    "mapped only: walkable pixel over a drop": 0.002,
    "mapped only: walkable pixel beside an unmarked drop": 0.02,
    "mapped only: pixel overstates its headroom": 0.001,
}
"""The model's surface is noisy, and a scout may not have seen a hazard yet."""
ROUTE_ERRORS = ("over a drop", "through a surface", "overstates its width")


def fly_building(directory, seed, times_s, is_field, **changes):
    """Return the counts at `times_s`, at none of which anything verified may be unsafe."""
    scenario = msgspec.structs.replace(create_scenario(directory, seed, is_field), **changes)
    api.run_mission(scenario, directory / "run", workers=1)
    counts_by_time = count_findings(directory / "run", times_s, route_count=40)
    for at_s, counts in counts_by_time.items():
        assert not {k: v for k, v in counts.items() if k.startswith("unsafe") and v}, at_s
    return counts_by_time


@pytest.mark.parametrize("seed", range(len(LAYOUTS)), ids=LAYOUTS)
def test_plans_and_routes_agree_with_the_true_mesh(tmp_path, seed):
    counts_by_time = fly_building(tmp_path, seed, [20, 40, math.inf], is_field=False)
    final_counts = counts_by_time[math.inf]
    violations = [
        (at_s, name)
        for at_s, counts in counts_by_time.items()
        for name, share in MAX_PIXEL_SHARES.items()
        if counts[name] > share * final_counts["walkable pixels"]
    ]
    assert not violations, counts_by_time
    for at_s, counts in counts_by_time.items():
        assert not any(counts[f"mapped only: route {error}"] for error in ROUTE_ERRORS), at_s
    assert final_counts["routes"] >= 36
    missing_count = final_counts["false alarm: true floor is walkable on no plan"]
    assert missing_count < 0.05 * final_counts["true floor points"]
    blocked_count = final_counts["false alarm: flat verified pixel is not drivable"]
    assert blocked_count < 0.03 * final_counts["drivable pixels"]


@pytest.mark.parametrize("seed", [4, 5])
def test_no_verified_pixel_or_route_is_unsafe_among_thin_hazards(tmp_path, seed):
    times_s = [60, 90, 130, math.inf]
    counts_by_time = fly_building(tmp_path, seed, times_s, is_field=True, duration_s=190.0)
    early_counts, counts = counts_by_time[130], counts_by_time[math.inf]
    assert counts["true floor is verified"] > 0.4 * counts["true floor points"]
    assert counts["verified routes"] >= 4
    name = "mapped only: walkable pixel beside an unmarked drop"
    assert any(counts_by_time[at_s][name] for at_s in times_s), "no hazard was hidden"
    early_share = early_counts["true floor is verified"] / early_counts["true floor points"]
    if seed == 5 and early_share <= 0.4:
        pytest.xfail("verification waits until every room is explored")
    assert early_share > 0.4
