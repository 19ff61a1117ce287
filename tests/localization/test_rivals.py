"""A restarted scout is verified only if what it sees tells its place from those that repeat it."""

import math

import numpy as np
import pytest
import trimesh

from testbed.localization.buildings import create_boxes
from testbed.localization.flights import FULL_SENSOR, build_flight_world
from testbed.localization.map_matches import MappedWorld
from tilemesh.localization.rivals import RivalCheck
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


@pytest.fixture(scope="module")
def tower():
    fault = 'faults=[{at_s = 105, kind = "collapse", floors = [1, 2, 3]}]'
    settings = "building.floors=4", "swarm.drones=11", fault
    return MappedWorld(build_flight_world(*settings), 100)


def test_scouts_of_a_tall_building_are_verified_only_on_their_own_floor(tower):
    verified_count = 0
    for node_id in tower.scout_ids[::2]:
        verified_count += tower.fly_scout(node_id, "restart", 60, timeout_s=30).delay_s < math.inf
        floor = int(tower.world.flight_plan.flights[node_id].get_position(60)[2] // 3)
        offset_m = 0, 0, 3 * ((floor + 3) % 4 - floor)
        assert tower.fly_scout(node_id, "restart", 60, offset_m, timeout_s=15).delay_s == math.inf
    assert verified_count >= 2


def test_farthest_floor_that_looks_the_same_verifies_no_restarted_scout(tower, monkeypatch):
    grid, get_view, flights = tower.world.grid, tower.get_view, tower.world.flight_plan.flights
    node_id = next(n for n in tower.scout_ids if flights[n].get_position(60)[2] > 9)
    assert tower.fly_scout(node_id, "restart", 60, timeout_s=30).delay_s < math.inf

    def get_repeated_view(tile):
        x, y, layer = grid.get_tile_index(tile)
        return get_view(grid.get_tile_id(x, y, 3 if layer == 0 else layer))

    monkeypatch.setattr(tower, "get_view", get_repeated_view)
    assert tower.fly_scout(node_id, "restart", 60, timeout_s=30).delay_s == math.inf


def test_scout_that_is_one_bay_off_in_an_empty_hall_is_not_verified(tmp_path):
    columns = [(x, y, x + 0.8, y + 0.8) for x in range(5, 58, 5) for y in (3, 7)]
    hall = trimesh.util.concatenate([create_boxes((0, 0, 60, 11)), create_boxes(*columns)])
    hall.export(tmp_path / "hall.ply")
    (path := tmp_path / "hall.toml").write_text(
        'duration_s = 150\n[building]\nkind = "mesh"\npath = "hall.ply"\nup_axis = "z"\n'
        "scale = 1\nentrance = [1, 1.3, 1.25]\n[swarm]\ndrones = 8\nhotspot_drones = 0\n"
    )
    mapped = MappedWorld(build_world(load_scenario(path, FULL_SENSOR, 1)), 100)
    flights = mapped.world.flight_plan.flights
    node_ids = [n for n in mapped.scout_ids if 20 < flights[n].get_position(60)[0] < 40]
    assert node_ids
    for node_id in node_ids:
        assert mapped.fly_scout(node_id, "restart", 60, (5, 0, 0), timeout_s=10).delay_s == math.inf


def test_placement_errors_are_corrected_soon_and_do_not_add_up():
    mapped = MappedWorld(build_flight_world("sensor.attitude_noise_deg=0.5", "seed=44"), 40)
    first_precision = mapped.measure_precision()
    for _ in range(3):
        frames = mapped.fly_sortie((0.4, 0.3, 0), 5, flight_s=40)
        assert frames.is_verified[frames.flown_s > 15].all()
        verified = frames[frames.is_verified]
        assert np.quantile(verified.error_m, 0.9) < 0.12
        assert (verified.error_m < verified.radius_m).all()
    assert mapped.measure_precision() > first_precision - 0.002 > 0.98


def test_witnesses_of_a_collapse_in_a_tall_building_are_verified(tower, monkeypatch):
    check_candidate, saw_collapse = RivalCheck.check_candidate, []

    def record_candidate(check, now, candidate, *arguments):
        saw_collapse.append(candidate.agreement.is_refuted())
        return check_candidate(check, now, candidate, *arguments)

    monkeypatch.setattr(RivalCheck, "check_candidate", record_candidate)
    witness_count = 0
    for node_id in tower.scout_ids:
        outcome = tower.fly_scout(node_id, "restart", 110, timeout_s=20)
        assert not outcome.is_shifted
        witness_count += outcome.delay_s < math.inf and saw_collapse[-1]
    assert witness_count >= 1
