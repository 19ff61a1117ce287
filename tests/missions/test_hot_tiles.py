"""Fifty scouts on the same tiles, at 30% loss and 15% duplication."""

import pytest

from testbed.missions.flights import build_small_world
from testbed.missions.hot_tiles import (
    HOT_TILE_OVERRIDES,
    compute_longest_gap,
    create_resending_options,
    measure_hot_tiles,
)
from tilemesh.runtime.simulator.simulator import simulate


@pytest.mark.parametrize(
    ("max_base_age", "send_redundant"), [(16, "false"), (16, "true"), (4, "true")]
)
def test_hot_tiles_apply_once_and_starve_no_scout(tmp_path, max_base_age, send_redundant):
    world = build_small_world(
        *HOT_TILE_OVERRIDES,
        f"merge.max_base_age={max_base_age}",
        f"merge.send_redundant={send_redundant}",
        "swarm.drones=55",
        "duration_s=100",
        "sensor.rate_hz=0.5",
    )
    simulate(world, tmp_path, create_resending_options(0.15))
    result = measure_hot_tiles(world, tmp_path)
    assert result.list_failures() == []
    assert result.hottest_tile_writers >= (50 if send_redundant == "true" else 10)


@pytest.mark.parametrize(("times", "expected_s"), [([], 90), ([5, 80], 70), ([20, 30, 150], 70)])
def test_longest_gap_includes_both_ends(times, expected_s):
    assert compute_longest_gap(times, 10, 100) == expected_s
