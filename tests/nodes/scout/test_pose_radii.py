"""The tablet shows each tile's error radius, unless the plan declares exact odometry."""

import pytest

from testbed.localization.flights import DRIFT, FULL_SENSOR
from testbed.nodes.poses import get_pose_status
from testbed.viewer.freshness import read_status
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M
from tilemesh.scenario.loader import parse_scenario
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.sensor.odometry import Odometry

SITE = {
    "kind": "site",
    "search_bounds": [[0, 0, 0], [12, 12, 3]],
    "floor_levels_m": [0],
    "entrance": [1, 1, 1],
}


def get_max_radius(swarm):
    return max(read_status(swarm)["tile_uncertainties_m"])


@pytest.mark.parametrize(
    ("document", "expected"),
    [
        ({}, "exact"),
        ({"sensor": {"pose_drift_m": 0.01}}, "drifting"),
        ({"sensor": {"yaw_drift_deg_min": 1}}, "drifting"),
        ({"building": SITE}, "unknown"),
        ({"building": SITE, "sensor": {"odometry": "exact"}}, "exact"),
    ],
)
def test_only_a_simulated_sensor_declares_its_odometry_by_default(document, expected):
    assert parse_scenario(document).declared_odometry == expected


def test_exact_odometry_shows_no_radius_at_any_time(start_swarm):
    swarm = start_swarm(*FULL_SENSOR)
    for index in range(8):
        swarm.run_for(5)
        assert get_max_radius(swarm) <= BASE_UNCERTAINTY_M
        if index == 4:
            swarm.restart_node(TABLET_ID, wipes_disk=True)
    assert get_max_radius(swarm) == BASE_UNCERTAINTY_M
    for scout in swarm.scout_ids:
        assert get_pose_status(swarm, scout)["uncertainty_m"] == BASE_UNCERTAINTY_M


@pytest.mark.parametrize("settings", [DRIFT, ("sensor.odometry=unknown",)])
def test_other_odometry_keeps_its_radii_through_restarts_of_the_tablet(start_swarm, settings):
    swarm = start_swarm(*FULL_SENSOR, *settings, "duration_s=60")
    swarm.run_for(25)
    assert get_max_radius(swarm) > BASE_UNCERTAINTY_M
    swarm.drain()
    radii_m = read_status(swarm)["tile_uncertainties_m"]
    for wipes_disk in (False, True):
        swarm.restart_node(TABLET_ID, wipes_disk=wipes_disk)
        swarm.run_for(15)
        assert read_status(swarm)["tile_uncertainties_m"] == radii_m


@pytest.mark.parametrize(("odometry", "until_s"), [("unknown", 25), ("exact", 60)])
@pytest.mark.parametrize("index", [0, 3])
def test_radius_of_one_drifting_scout_among_exact_ones_shows(start_swarm, index, odometry, until_s):
    """Against a false declaration, it shows once the scout has proven its drift."""
    settings = "sensor.pose_drift_m=1e-9", f"sensor.odometry={odometry}", "duration_s=60"
    swarm = start_swarm(*FULL_SENSOR, *settings)
    scout, create_odometry = swarm.scout_ids[index], swarm.world.create_odometry

    def create_drifting_odometry(node_id):
        odometry = create_odometry(node_id)
        section = SensorSection(pose_drift_m=0.05)
        return Odometry(section, odometry._random) if node_id == scout else odometry

    swarm.world.create_odometry = create_drifting_odometry
    swarm.restart_node(scout)
    swarm.run_for(until_s)
    name, radii_m = swarm.plan.get_node_name(scout), read_status(swarm)["tile_uncertainties_m"]
    tiles = {record["tile"] for record in swarm.read_history("ack") if record["node"] == name}
    assert max(radii_m[tile] for tile in tiles) > BASE_UNCERTAINTY_M
