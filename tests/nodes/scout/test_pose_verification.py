"""A scout writes nothing from an unverified pose, and writes again once the map confirms it."""

import math

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR, LARGE_FLOORS, displace_scout
from testbed.localization.map_matches import displace_frame
from testbed.nodes.poses import (
    DISPLACEABLE_ODOMETRY,
    displace_odometry,
    get_pose_status,
    list_unverified_scouts,
    list_write_times,
    measure_pose_error,
)
from testbed.viewer.freshness import read_status
from tilemesh.localization.corrected_platform import CorrectedPlatform
from tilemesh.nodes.point_exchange import PointOffer
from tilemesh.protocol.messages import ReadRequest
from tilemesh.protocol.mission import TABLET_ID

EXPLORE = "swarm.navigation=explore"


def get_last_write_time(swarm, scout):
    return max(list_write_times(swarm, scout), default=0)


def is_verified(swarm, scout):
    return get_pose_status(swarm, scout).get("is_verified", False)


def test_lost_scout_writes_nothing_until_it_has_found_itself(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=90")
    scout = swarm.scout_ids[0]
    displace_scout(swarm.world, scout, 30, 60, yaw_rad=0.7)
    swarm.wait_until(lambda: get_pose_status(swarm, scout).get("is_lost"))
    start_s = swarm.now
    swarm.run_for(45 - start_s)
    assert 30 < start_s < 45
    assert list_unverified_scouts(swarm) == [scout]
    swarm.wait_until(lambda: is_verified(swarm, scout))
    assert 60 < swarm.now < 80
    assert not [t for t in list_write_times(swarm, scout) if start_s <= t < 60]
    assert swarm.get_node(scout).get_status()["samples"]["shed"] > 0
    swarm.run_for(15)
    assert not list_unverified_scouts(swarm)


def test_error_radius_covers_what_a_scout_wrote_before_it_noticed_a_turn(start_swarm, monkeypatch):
    """The checks are blind for 8 s, as when no wall is in sight."""
    swarm = start_swarm(*FULL_SENSOR, *LARGE_FLOORS, *DISPLACEABLE_ODOMETRY, "duration_s=120")
    scout, start_s = swarm.scout_ids[0], 30
    name = swarm.plan.get_node_name(scout)
    swarm.run_for(start_s)
    pivot = np.array(swarm.get_node(scout)._context.platform.get_position())
    correct_frame = CorrectedPlatform.correct_frame

    def correct_turned_frame(platform, now, frame):
        if platform is not swarm.get_node(scout)._context.platform:
            return correct_frame(platform, now, frame)
        turned = displace_frame(frame, pivot, 0, 5)
        if now < start_s + 8:
            platform.localizer._gap_detector.check_frame(now, tuple(turned.position))
            return turned
        return correct_frame(platform, now, turned)

    monkeypatch.setattr(CorrectedPlatform, "correct_frame", correct_turned_frame)
    swarm.wait_until(lambda: not is_verified(swarm, scout))
    records = [r for r in swarm.read_history("submit") if r["node"] == name and r["sample_count"]]
    tiles = {record["tile"] for record in records if record["first_seen_s"] > start_s}
    swarm.drain()
    radii_m = read_status(swarm)["tile_uncertainties_m"]
    centers = swarm.plan.grid.compute_tile_centers()
    errors_m = math.radians(5) * np.linalg.norm((centers - pivot)[:, :2], axis=1)
    assert max(errors_m[list(tiles)]) > 0.4
    assert all(radii_m[tile] >= errors_m[tile] for tile in tiles)
    assert np.median(radii_m) <= 0.15


def test_scout_keeps_its_samples_while_a_collapse_may_explain_its_conflicts(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=40")
    swarm.run_for(12)
    scout = swarm.get_node(swarm.scout_ids[0])
    localizer, start_s = scout._context.platform.localizer, swarm.now
    localizer.is_lost = True
    verifier = localizer._start_verification(start_s, -math.inf)
    verifier._search_s = math.inf
    swarm.run_for(40)
    # A delta that the chip was fitting at `start_s` is dated when that work ends.
    assert get_last_write_time(swarm, swarm.scout_ids[0]) < start_s + 0.05
    assert scout.get_status()["samples"]["buffered"] > scout.get_status()["samples"]["shed"] == 0
    verifier._search_s = 0
    swarm.run_for(20)
    assert get_last_write_time(swarm, swarm.scout_ids[0]) > start_s + 40
    assert scout.get_status()["is_drained"]


@pytest.mark.parametrize("restarted_roles", [(), ("scout",), ("tablet", "scout")])
def test_scout_that_stays_turned_never_writes_again(start_swarm, restarted_roles):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=130")
    scout = swarm.scout_ids[0]
    displace_scout(swarm.world, scout, 30, yaw_rad=0.7)
    swarm.run_for(50)
    for role in restarted_roles:
        swarm.restart_node(scout if role == "scout" else TABLET_ID)
    swarm.run_for(79)
    assert list_unverified_scouts(swarm) == [scout]
    assert get_last_write_time(swarm, scout) < 35


@pytest.mark.parametrize("restart_s", [44, 49.9])
def test_restarted_scout_finds_its_restored_pose_in_the_shared_map(start_swarm, restart_s):
    swarm = start_swarm(*FULL_SENSOR, "duration_s=130")
    scout = swarm.scout_ids[0]
    displace_scout(swarm.world, scout, 30, 50, yaw_rad=0.7)
    swarm.run_for(restart_s)
    assert get_pose_status(swarm, scout)["is_lost"]
    swarm.restart_node(scout)
    swarm.wait_until(lambda: is_verified(swarm, scout))
    assert get_pose_status(swarm, scout)["correction_m"] == pytest.approx((0, 0, 0), abs=0.1)
    swarm.run_for(20)
    name, records = swarm.plan.get_node_name(scout), swarm.read_history("submit")
    assert not [r for r in records if r["node"] == name and 35 < (r["first_seen_s"] or 0) < 49.5]


@pytest.mark.parametrize("sensor", [FULL_SENSOR, (), (*FULL_SENSOR, "merge.base=blank")])
def test_restarted_scout_writes_without_the_tablet(start_swarm, sensor):
    fault = '{kind = "destroy", target = "tablet", at_s = 9}'
    swarm = start_swarm(*sensor, "duration_s=60", f"faults=[{fault}]")
    scout = swarm.scout_ids[0]
    swarm.run_for(10)
    swarm.restart_node(scout)
    swarm.run_for(1)
    assert get_pose_status(swarm, scout)["uncertainty_m"] is None
    swarm.wait_until(lambda: get_last_write_time(swarm, scout) > 10.5)
    assert swarm.now < 40
    assert swarm.get_node(scout).get_status()["samples"]["shed"] == 0


@pytest.mark.parametrize("offset_m", [(2, 1.5, 0), (0, -1.5, 0), (0, 6, 0)])
def test_scout_that_forgets_an_undone_jump_writes_only_from_its_true_pose(start_swarm, offset_m):
    swarm = start_swarm(*FULL_SENSOR, "building.textures=true", "duration_s=60")
    scouts = swarm.scout_ids[::2]
    for scout in scouts:
        displace_scout(swarm.world, scout, 20, offset_m=offset_m)
    swarm.run_for(30)
    for scout in scouts:
        swarm.restart_node(scout)
    restart_s = swarm.now
    swarm.run_for(29)
    writers = {record["node"] for record in swarm.read_history("submit") if record["t"] > restart_s}
    for scout in scouts:
        error_m = math.dist(get_pose_status(swarm, scout)["correction_m"], [-x for x in offset_m])
        assert error_m < 0.4 or swarm.plan.get_node_name(scout) not in writers


@pytest.mark.parametrize(
    ("restart_s", "offset_m", "seed"), [(19, (1.5, 1, 0), 1), (14, (0, -0.6, 0), 2)]
)
def test_displaced_scout_that_restarts_unheard_in_unmapped_space_writes_nothing(
    start_swarm, restart_s, offset_m, seed
):
    fault = '{kind = "out_of_range", target = "scouts", count = 1, at_s = 1, duration_s = 19}'
    settings = "swarm.drones=4", "duration_s=70", f"faults=[{fault}]", f"seed={seed}"
    swarm = start_swarm(*FULL_SENSOR, *settings)
    scout = swarm.scout_ids[0]
    displace_scout(swarm.world, scout, 12, offset_m=offset_m)
    swarm.run_for(restart_s)
    swarm.restart_node(scout)
    swarm.run_for(45)
    assert not list_write_times(swarm, scout)
    assert list_unverified_scouts(swarm) == [scout]


@pytest.mark.parametrize("settings", [FULL_SENSOR, (EXPLORE, "duration_s=90")])
def test_scouts_that_restart_before_the_first_write_map_the_building(start_swarm, settings):
    fault = '{kind = "crash", target = "scouts", count = 4, at_s = 1, duration_s = 9}'
    swarm = start_swarm(*settings, f"faults=[{fault}]")
    swarm.drain()
    for scout in swarm.scout_ids:
        samples = swarm.get_node(scout).get_status()["samples"]
        assert samples["applied"] > samples["shed"] == 0


def test_planned_scouts_with_a_small_sensor_start_the_map_where_two_see_one_wall(start_swarm):
    fault = '{kind = "crash", target = "scouts", count = 4, at_s = 1, duration_s = 9}'
    swarm = start_swarm(f"faults=[{fault}]")
    swarm.drain()
    for scout in swarm.scout_ids:
        samples = swarm.get_node(scout).get_status()["samples"]
        assert samples["shed"] == 0
        assert (samples["applied"] > 0) == is_verified(swarm, scout)
    assert swarm.read_history("ack")


@pytest.mark.parametrize("destroys_tablet", [False, True])
def test_sound_scouts_that_restart_in_unmapped_space_write(start_swarm, destroys_tablet):
    faults = '{kind = "crash", target = "scouts", count = 4, at_s = 1, duration_s = 24}'
    faults += ', {kind = "destroy", target = "tablet", at_s = 20}' * destroys_tablet
    swarm = start_swarm(*FULL_SENSOR, "duration_s=70", f"faults=[{faults}]")
    swarm.run_for(70)
    assert any(list_write_times(swarm, scout) for scout in swarm.scout_ids)


@pytest.mark.parametrize(("offset_m", "yaw_rad"), [((0.5, 0, 0), 0), ((0, 0, 0), 0.1)])
def test_two_restarted_scouts_that_disagree_write_nothing(start_swarm, offset_m, yaw_rad):
    fault = '{kind = "crash", target = "scouts", count = 2, at_s = 1, duration_s = 9}'
    settings = "building.floors=1", "swarm.drones=5", f"faults=[{fault}]"
    swarm = start_swarm(*FULL_SENSOR, *settings)
    displace_scout(swarm.world, swarm.scout_ids[0], 5, offset_m=offset_m, yaw_rad=yaw_rad)
    swarm.run_for(40)
    assert {e.destination for e in swarm.list_deliveries(PointOffer)} & set(swarm.scout_ids)
    assert not swarm.read_history("submit")


@pytest.mark.parametrize("seed", [1, 2])
def test_restarted_scout_that_is_one_floor_off_is_not_verified_by_another(start_swarm, seed):
    fault = '{kind = "crash", target = "scouts", count = 4, at_s = 1, duration_s = 9}'
    swarm = start_swarm(*FULL_SENSOR, "building.floors=4", f"faults=[{fault}]", f"seed={seed}")
    scout = swarm.scout_ids[-1]
    displace_scout(swarm.world, scout, 5, offset_m=(0, 0, 3))
    swarm.run_for(39)
    assert scout in {e.destination for e in swarm.list_deliveries(PointOffer)}
    assert not list_write_times(swarm, scout)


def test_restarted_scouts_offer_their_points_to_one_replica(start_swarm):
    fault = '{kind = "crash", target = "drones", count = 8, at_s = 0.1, duration_s = 25}'
    settings = "building.width_m=48", "building.floors=1", "swarm.drones=8", "swarm.replicas=5"
    swarm = start_swarm(*FULL_SENSOR, *settings, "duration_s=70", f"faults=[{fault}]")
    swarm.wait_until(lambda: len({e.source for e in swarm.list_deliveries(PointOffer)}) > 3)
    assert len({e.destination for e in swarm.list_deliveries(PointOffer)} - {*swarm.scout_ids}) == 1


def test_paused_scout_is_unverified_until_it_matches_and_sheds_nothing(start_swarm):
    fault = '{kind = "pause", target = "scouts", count = 4, at_s = 15, duration_s = 6}'
    swarm = start_swarm(*FULL_SENSOR, EXPLORE, f"faults=[{fault}]")
    swarm.run_for(22)
    assert not any(is_verified(swarm, scout) for scout in swarm.scout_ids)
    swarm.drain()
    for scout in swarm.scout_ids:
        assert is_verified(swarm, scout)
        assert swarm.get_node(scout).get_status()["samples"]["shed"] == 0


@pytest.mark.parametrize("seed", [1, 2])
def test_scout_that_restarts_in_unmapped_space_flies_back_to_the_map(start_swarm, seed):
    site = "building.floors=1", "building.width_m=64", "building.depth_m=24", f"seed={seed}"
    swarm = start_swarm(*FULL_SENSOR, EXPLORE, *site, "swarm.drones=4", "duration_s=240")
    scout, grid = swarm.scout_ids[0], swarm.plan.grid
    swarm.wait_until(lambda: len(swarm.read_tiles()) >= 8)
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, ReadRequest)
    swarm.run_for(5)
    centers = np.add([grid.get_tile_origin(tile) for tile in swarm.read_tiles()], (2, 2, 1))
    platform = swarm.get_node(scout)._context.platform
    swarm.wait_until(lambda: np.linalg.norm(centers - platform.get_position(), axis=1).min() > 10)
    swarm.restart_node(scout)
    swarm.accept_delivery, restart_s = lambda envelope: True, swarm.now
    swarm.run_for(6)
    assert not is_verified(swarm, scout)
    swarm.wait_until(lambda: get_last_write_time(swarm, scout) > restart_s)
    assert swarm.now < restart_s + 60


@pytest.mark.parametrize("navigation", [(), (EXPLORE,)])
@pytest.mark.parametrize(("offset_m", "yaw_deg"), [((0.4, 0.3, 0), 5), ((0, -0.5, 0), -5)])
def test_misplaced_launch_beside_a_map_is_corrected_before_it_writes(
    start_swarm, navigation, offset_m, yaw_deg
):
    settings = "swarm.launch_interval_s=5", "swarm.drones=6", "duration_s=90"
    swarm = start_swarm(*FULL_SENSOR, *LARGE_FLOORS, *DISPLACEABLE_ODOMETRY, *navigation, *settings)
    *exact_scouts, scout = swarm.scout_ids
    displace_odometry(swarm, scout, 0, offset_m, yaw_deg)
    swarm.wait_until(lambda: is_verified(swarm, scout))
    assert min(list_write_times(swarm, scout), default=math.inf) > swarm.now - 1
    assert get_pose_status(swarm, scout)["shift_count"] == 1
    assert measure_pose_error(swarm, scout) < 0.2
    swarm.run_for(88 - swarm.now)
    assert list_write_times(swarm, scout)
    pose = get_pose_status(swarm, scout)
    assert measure_pose_error(swarm, scout) < pose["uncertainty_m"] > 0.15
    assert all(get_pose_status(swarm, other)["correction_m"] == [0, 0, 0] for other in exact_scouts)


def test_scout_that_starts_with_a_wrong_origin_finds_itself_in_the_shared_map(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "swarm.launch_interval_s=12", "duration_s=110")
    scout = swarm.scout_ids[-1]
    displace_scout(swarm.world, scout, 0, offset_m=(1.2, 0.8, 0))
    swarm.run_for(100)
    status = get_pose_status(swarm, scout)
    assert status["correction_m"] == pytest.approx((-1.2, -0.8, 0), abs=0.2)
    assert status["is_verified"]


def test_collapse_moves_no_scout_and_reaches_the_map(start_swarm):
    fault = 'faults=[{at_s = 30, kind = "collapse", floors = [1]}]'
    swarm = start_swarm(*FULL_SENSOR, "building.width_m=20", "duration_s=70", fault)
    swarm.run_for(69)
    assert swarm.world.get_building(31) is not swarm.world.building
    for scout in swarm.scout_ids:
        status = get_pose_status(swarm, scout)
        assert (status["shift_count"], status["is_verified"]) == (0, True)
    assert sum(t > 30 for scout in swarm.scout_ids for t in list_write_times(swarm, scout)) > 10


def test_scout_undoes_a_jump_while_its_camera_is_off(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "building.width_m=24")
    scout = swarm.get_node(swarm.scout_ids[0])
    swarm.run_for(15)
    scout.handle_sensor_frame = lambda now, frame: None
    swarm.run_for(4)
    driver = scout._context.platform._platform
    get_true_position = driver.get_position
    driver.get_position = lambda: tuple(np.add(get_true_position(), (0, 3, 0)).tolist())
    displace_scout(swarm.world, swarm.scout_ids[0], swarm.now, offset_m=(0, 3, 0))
    swarm.run_for(4)
    del scout.handle_sensor_frame
    swarm.run_for(1)
    assert math.dist(scout.get_status()["pose"]["correction_m"], (0, -3, 0)) < 0.6
