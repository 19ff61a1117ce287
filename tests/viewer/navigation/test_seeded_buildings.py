"""Flown maps of seeded buildings, against their true meshes. `benchmarks.map_safety` flies more."""

import math

import msgspec
import numpy as np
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


def fly_building(directory, seed, times_s, is_field, flight_seed=None, **changes):
    """Return the counts at `times_s`, at none of which anything verified may be unsafe."""
    scenario = msgspec.structs.replace(create_scenario(directory, seed, is_field), **changes)
    scenario = msgspec.structs.replace(scenario, seed=flight_seed or scenario.seed)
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


def fly_among_thin_hazards(directory, seed, flight_seed):
    """Return the verified share of the true floor at 130 and at 150 s."""
    times_s, directory = [60, 90, 130, 150, math.inf], directory / str(flight_seed)
    directory.mkdir()
    counts_by_time = fly_building(directory, seed, times_s, True, flight_seed, duration_s=190.0)
    shares = {
        at_s: counts["true floor is verified"] / counts["true floor points"]
        for at_s, counts in counts_by_time.items()
    }
    assert shares[math.inf] > 0.4
    assert counts_by_time[math.inf]["verified routes"] >= 4
    name = "mapped only: walkable pixel beside an unmarked drop"
    assert any(counts_by_time[at_s][name] for at_s in times_s), "no hazard was hidden"
    return shares[130], shares[150]


def test_no_verified_pixel_or_route_is_unsafe_among_thin_hazards(tmp_path):
    """Any change to a message moves one flight's share at 130 s by up to 0.1."""
    shares = np.array([fly_among_thin_hazards(tmp_path, 4, seed) for seed in (None, 1001, 1002)])
    assert shares[:, 0].mean() > 0.42
    assert shares[:, 1].min() > 0.4


def test_no_verified_pixel_or_route_is_unsafe_among_thin_hazards_in_rooms(tmp_path):
    early_share, _ = fly_among_thin_hazards(tmp_path, 5, None)
    if early_share <= 0.4:
        pytest.xfail("verification waits until every room is explored")
