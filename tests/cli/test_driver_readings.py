"""One node on the hardware API, in virtual time, with a driver that gives odd readings."""

import dataclasses
import math

import numpy as np
import pytest

from tests.runtime.fakes import create_hosts
from tilemesh.hardware import (
    FlightPhase,
    FlightState,
    Hardware,
    ReceivedFrame,
    SendResult,
    SensorFrame,
    run_node,
)
from tilemesh.protocol.flight_report import encode_flight_report
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.run_directory import RunDirectory, read_records
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import parse_scenario
from tilemesh.viewer.archive import MapArchive
from tilemesh.world.motion.drone import Capture
from tilemesh.world.world import build_world

SITE = {"search_bounds": [[0, 0, 0], [12, 8, 3]], "floor_levels_m": [0], "entrance": [1, 1, 1]}
FRAME = SensorFrame(
    np.full((12, 16), 3, np.float32),
    np.full((12, 16, 3), 128, np.uint8),
    np.array([1.0, 1.0, 1.0]),
    np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]]),
    (8.0, 8.0, 7.5, 5.5),
    6.0,
)


class ScriptedDriver(Hardware):
    def __init__(self, t=0.0, received=(), frame=FRAME, position=(1.0, 1.0, 1.0), **state):
        self.t, self.received, self.frame, self.position = t, list(received), frame, position
        self.state = FlightState(FlightPhase.FLYING, 0.0, 100.0, False)._replace(**state)
        self.transmissions, self.landing_times_s = [], []

    def get_time(self):
        return self.t

    def read_sensor(self):
        return self.frame

    def get_position(self):
        return self.position

    def get_flight_state(self):
        return self.state

    def set_waypoint(self, position, yaw_rad):
        assert np.isfinite([*position, yaw_rad]).all()

    def land(self):
        self.landing_times_s.append(self.t)

    def tune_radio(self, channel, overhears):
        pass

    def send_frame(self, transmission):
        self.transmissions.append(transmission)
        return SendResult.SENT

    def receive_frame(self, timeout_s):
        if self.received and timeout_s:
            return self.received.pop(0)
        self.t += 0.25
        return None


@pytest.fixture
def directory(tmp_path):
    scenario = parse_scenario(
        {
            "duration_s": 6,
            "drain_s": 4,
            "building": {"kind": "site", **SITE},
            "swarm": {"drones": 4},
            "radio": {"shared_channel": True, "channels": 4},
        }
    )
    plan_deployment(build_world(scenario), create_hosts(1), tmp_path, 600)
    return RunDirectory(tmp_path)


@pytest.mark.parametrize(
    "readings",
    [
        {"frame": dataclasses.replace(FRAME, position=np.full(3, math.nan))},
        {"frame": dataclasses.replace(FRAME, range_m=math.inf)},
        {"remaining_s": math.nan},
        {"yaw_rad": math.nan},
        {"position": np.array([1, math.nan, 1])},
    ],
    ids=["frame_pose", "range", "flight_time", "yaw", "position"],
)
def test_invalid_reading_is_ignored_and_counted(directory, readings):
    run_node(directory.path, "scout-004", ScriptedDriver(**readings))
    captures = list(read_records(directory.get_flight_log_path("scout-004"), Capture))
    assert all(np.isfinite(capture.position).all() for capture in captures)
    assert directory.read_final_telemetry("scout-004")[0].status["invalid_readings"] > 0


def test_constant_colour_and_an_array_as_the_position_are_valid(directory):
    driver = ScriptedDriver(frame=dataclasses.replace(FRAME, color=128), position=np.ones(3))
    run_node(directory.path, "scout-004", driver)
    assert directory.read_final_telemetry("scout-004")[0].status["invalid_readings"] == 0


def test_frames_without_a_signal_strength_are_received(directory):
    run_node(directory.path, "tablet", tablet := ScriptedDriver())
    received = [ReceivedFrame(item.frame, math.nan) for item in tablet.transmissions]
    run_node(directory.path, "replica-001", replica := ScriptedDriver(received=received))
    assert any(item.recipients == (0,) for item in replica.transmissions)
    assert directory.read_final_telemetry("replica-001")[0].status["invalid_readings"] > 0


def test_negative_flight_time_is_reported_as_spent():
    assert encode_flight_report(FlightState(FlightPhase.LANDED, 0.0, -25.0, False)) == 0


def test_foreign_frame_is_not_acknowledged(directory):
    driver = ScriptedDriver(received=[ReceivedFrame(b"sensor 7: battery OK", 5.0)])
    run_node(directory.path, "replica-001", driver)
    assert not driver.received
    assert all(item.channel < 4 and item.recipients[0] <= 4 for item in driver.transmissions)


def test_sensor_stops_at_the_duration_and_the_drone_lands_at_the_end(directory):
    run_node(directory.path, "scout-004", driver := ScriptedDriver())
    *_, last = read_records(directory.get_flight_log_path("scout-004"), Capture)
    assert 5 < last.t < 6
    assert driver.landing_times_s[-1] >= 10


def test_node_that_starts_after_the_end_is_refused(directory):
    with pytest.raises(ScenarioError, match="mission ended"):
        run_node(directory.path, "scout-004", ScriptedDriver(t=11.0))


@pytest.mark.parametrize("has_telemetry", [True, False], ids=["crash", "power_cut"])
def test_tablet_that_restarts_with_an_earlier_clock_continues_its_time(directory, has_telemetry):
    class CrashingDriver(ScriptedDriver):
        def receive_frame(self, timeout_s):
            if self.t > 7:
                raise KeyboardInterrupt
            return super().receive_frame(timeout_s)

    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "tablet", CrashingDriver())
    stored_s = MapArchive(directory.get_node_directory("tablet")).read_snapshot(math.inf).t
    if not has_telemetry:
        directory.get_telemetry_path("tablet").unlink()
    record_count = len(list(directory.read_telemetry("tablet")))
    run_node(directory.path, "tablet", ScriptedDriver(t=-50.0))
    assert list(directory.read_telemetry("tablet"))[record_count].t >= stored_s > 5
