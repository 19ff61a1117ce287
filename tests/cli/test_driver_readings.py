"""One node on the hardware API, in virtual time, with a driver that gives odd readings."""

import dataclasses
import math

import numpy as np
import pytest

from testbed.cli.drivers import (
    FRAME,
    ScriptedDriver,
    directory,  # noqa: F401
)
from tilemesh.hardware import (
    FlightPhase,
    FlightState,
    ReceivedFrame,
    run_node,
)
from tilemesh.localization.corrected_platform import CorrectedPlatform
from tilemesh.protocol.flight_report import encode_flight_report
from tilemesh.runtime.run_directory import read_records
from tilemesh.scenario.errors import ScenarioError
from tilemesh.viewer.archive import MapArchive
from tilemesh.world.motion.drone import Capture

# ruff: noqa: F811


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


def test_stall_within_a_cycle_is_no_jump_of_the_position(directory, monkeypatch):
    class MovingDriver(ScriptedDriver):
        def get_position(self):
            return 1 + self.t / 2, 1.0, 1.0

    def track_after_stall(platform, now, track=CorrectedPlatform.track_position):
        driver.t += 0.5
        offsets_m.append(platform.get_position()[0] - now / 2)
        track(platform, now)

    driver, offsets_m = MovingDriver(), []
    monkeypatch.setattr(CorrectedPlatform, "track_position", track_after_stall)
    run_node(directory.path, "scout-004", driver)
    assert len(offsets_m) > 3
    assert offsets_m == pytest.approx([1] * len(offsets_m))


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
    run_node(directory.path, "tablet", ScriptedDriver(t=-50.0), launch="resume")
    assert list(directory.read_telemetry("tablet"))[record_count].t >= stored_s > 5
