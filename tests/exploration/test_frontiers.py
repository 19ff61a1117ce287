"""Swarms leave no room unseen. A time limit is twice the planned flight and 20 s."""

import random
import sys
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from testbed.exploration.buildings import SITES, Site
from testbed.exploration.coverage import Coverage
from testbed.exploration.flights import fly_until
from testbed.exploration.swarm import Swarm
from testbed.exploration.worlds import create_plan, create_world
from tilemesh.exploration.frontiers import survey
from tilemesh.exploration.frontiers.cells import EDGE
from tilemesh.exploration.frontiers.router import CellRouter
from tilemesh.exploration.navigator import Navigator
from tilemesh.exploration.pilot import estimate_pilot_bytes
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.trail import TRAIL_BYTES
from tilemesh.exploration.warm_up import load_exploration_kernels
from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.world.world import build_world


def create_swarm(site, directory, *overrides):
    return Swarm(build_world(site.load_scenario(directory, *overrides)))


def create_two_flats(yaw_deg=0.0):
    """Flats of 2 x 9 m in the same sectors. The second has its door at the back."""
    site = Site(6, entrance=(1, -1.2, 1.25), yaw_deg=yaw_deg)
    site.add_terrain(4, 9, 2)
    site.add_shell(4, 9, [0])
    site.add_wall(2, (0, 9), 0)
    site.cut_box((0.5, 1.5), (-0.3, 0), (0, 2.1))
    site.cut_box((2.5, 3.5), (9, 9.3), (0, 2.1))
    return site


def list_cell_maps(swarm):
    return [cells for node in swarm.nodes.values() if (cells := node.navigation.table.cells)]


@pytest.mark.parametrize("name", ["flats", "ruin", "tunnels", "warehouse"])
def test_generated_building_is_explored_in_time(tmp_path, name):
    swarm = create_swarm(SITES[name](1), tmp_path)
    coverage = Coverage(swarm)
    assert coverage.fly_until_explored(2 * coverage.truth.compute_flight_bound() + 20)


@pytest.mark.parametrize("yaw_deg", [0, 35])
def test_flat_behind_its_own_door_is_explored_and_no_edge_crosses_its_wall(tmp_path, yaw_deg):
    swarm = create_swarm(create_two_flats(yaw_deg), tmp_path)
    fly_until(swarm, swarm.is_at_rest, timeout_s=240)
    assert Coverage(swarm).measure_min_recall() > 0.97
    cells, yaw_rad = list_cell_maps(swarm)[0], np.radians(yaw_deg)
    first, second = (
        cells.find_cell((point.real, point.imag, 1.5))
        for point in np.exp(1j * yaw_rad) * np.array([1 + 4.5j, 3 + 4.5j])
    )
    router = CellRouter(cells, first, ignore_operations)
    router.fill_costs()
    assert 60 < router.costs[second] < 200  # In voxels of 0.2 m: around the building.


@pytest.mark.parametrize("fault", ["destroyed", "restarted", "false edges"])
def test_last_scout_finds_the_second_flat_after_a_fault(tmp_path, fault):
    swarm = create_swarm(create_two_flats(), tmp_path)
    fly_until(swarm, lambda: swarm.t >= 12, timeout_s=12)
    del swarm.nodes[5], swarm.nodes[6]
    if fault == "restarted":
        for node in swarm.nodes.values():
            node.start_navigation()
    for cells in list_cell_maps(swarm) if fault == "false edges" else ():
        first, last = cells.find_cell((1, 4, 1.5)), cells.find_cell((5.5, 4, 1.5))
        cells.flags[first:last] |= EDGE
    assert Coverage(swarm).fly_until_explored(timeout_s=150)


def test_door_searcher_that_starts_indoors_leaves_once_no_room_is_left(tmp_path, monkeypatch):
    """A scout without major work would verify floor, and here leaves the swarm."""
    monkeypatch.setattr(survey, "_MAJOR_TIMEOUT_S", 14)
    swarm = create_swarm(create_two_flats(), tmp_path, "building.entrance=[1, 8, 1.25]")

    def has_entered_second_flat():
        scouts = [n for n in swarm.list_drones() if n.navigation.navigator and not n.is_relay]
        for node in scouts:
            if swarm.t > 15 and not node.navigation.navigator._survey.has_major_work:
                del swarm.nodes[node.node_id]
        positions = (node.get_position() for node in scouts)
        return any(2 < x < 4 and 0 < y < 9 and z < 2.7 for x, y, z in positions)

    fly_until(swarm, has_entered_second_flat, timeout_s=120)


def test_scouts_that_verify_floor_help_to_explore_rooms_that_are_open(tmp_path, monkeypatch):
    """Every scout has floor to verify, and would hover for it."""
    hovering_survey = SimpleNamespace(
        has_work=True, is_task=False, select_target=lambda *_: 0, select_turn=lambda *_: None
    )
    swarm = create_swarm(SITES["home"](1), tmp_path)
    fly_until(swarm, lambda: swarm.t >= 6, timeout_s=6)
    scouts = swarm.list_drones()[swarm.plan.replica_count :]
    for node in scouts:
        monkeypatch.setattr(node.navigation.navigator, "_floor_survey", hovering_survey)
    fly_until(swarm, lambda: all(n.get_activity() == "verifying" for n in scouts), timeout_s=200)
    assert Coverage(swarm).measure_min_recall() > 0.7


def test_garage_gets_no_cell_map():
    swarm = Swarm(create_world("building.width_m=24", "building.depth_m=24", "swarm.drones=12"))
    fly_until(swarm, lambda: swarm.t >= 40, timeout_s=40)
    assert not list_cell_maps(swarm)


@pytest.mark.parametrize("yaw_deg", [10, 40, 75])
def test_door_at_the_end_of_a_narrow_corridor_is_found(tmp_path, yaw_deg):
    site = Site(4, entrance=(0.8, 0.8, 1.25), yaw_deg=yaw_deg)
    site.add_shell(11, 5, [0])
    site.add_wall((0, 11), 1.6, 0)
    site.cut_box((9.6, 10.4), (1.5, 1.7), (0, 2.05))
    assert Coverage(create_swarm(site, tmp_path)).fly_until_explored(timeout_s=70)


@pytest.mark.fresh_process
def test_memory_is_within_its_account_with_the_largest_cell_map():
    load_exploration_kernels()
    plan = create_plan((15, 15, 4), 120, 24)
    SectorTable(plan, ignore_operations)  # The first goals are computed before the launch.
    images = np.full((48, 64), np.inf, np.float32), np.zeros((48, 64, 3), np.uint8)
    tracemalloc.start()
    table, held_bytes = SectorTable(plan, ignore_operations), 0
    cells, generator = table.start_cells(), random.Random(1)
    navigator = Navigator(26, plan, table, generator, ignore_operations, 0, plan.entrance, False)
    for index in range(60):
        pose = np.array([2 + index / 2, 2 + index / 2, 1.25]), compute_rotation(index * 1.5)
        frame = SensorFrame(*images, *pose, (32, 32, 31.5, 23.5), 6)
        navigator.handle_frame(300 + index / 2, frame)
        cells.merge_update(0, cells.create_request(0, 0, cells.list_claimants(0))[0])
        sys._clear_type_cache()  # It keeps the names that Numba's dispatch looks up.
        held_bytes = max(held_bytes, tracemalloc.get_traced_memory()[0])
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert len(cells.list_claimants(330)) == 1
    assert held_bytes <= table.nbytes + cells.nbytes + TRAIL_BYTES + estimate_pilot_bytes(table)
    assert peak_bytes - held_bytes <= WORKING_MEMORY_BYTES
