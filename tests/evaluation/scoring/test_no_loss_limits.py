"""Drained missions against the limits of the no-loss check."""

import pytest

from testbed.evaluation.missions import DROPOUT, TINY_MISSION
from testbed.nodes.swarm import SMALL_SCENARIO_PATH
from tilemesh import api


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sparse returns map too little floor")
def test_sensor_of_8_by_8_pixels_loses_no_surface(tmp_path):
    sensor = ["sensor.width=8", "sensor.height=8", "sensor.fov_deg=45", "sensor.range_m=4"]
    report = api.run_mission(api.load_scenario(SMALL_SCENARIO_PATH, sensor), tmp_path).report
    assert not report.no_loss_failures


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="2 of 22 backlog points stay unmapped"
)
def test_backlog_of_a_mapped_area_loses_no_surface(tmp_path):
    settings = [setting.replace("duration_s=30,", "duration_s=30, count=3,") for setting in DROPOUT]
    report = api.run_mission(api.load_scenario("demo", TINY_MISSION + settings), tmp_path).report
    assert not report.no_loss_failures
