"""`run_node` with a corrected clock, and from a directory that has been used or is in use."""

import os
import time

import pytest

from testbed.cli.drivers import FRAME, ScriptedDriver, directory  # noqa: F401
from tilemesh.exploration.navigator import Navigator
from tilemesh.hardware import run_node
from tilemesh.runtime.node_files import claim_node_files, lock_node_files
from tilemesh.scenario.errors import ScenarioError


class RecordingDriver(ScriptedDriver):
    """Its clock is `error_s` off until 1 s."""

    def __init__(self, error_s=0.0):
        super().__init__()
        self.error_s, self.last_frame_s = error_s, None

    def get_time(self):
        return self.t + self.error_s * (self.t < 1)

    def read_sensor(self):
        self.last_frame_s = self.t
        return FRAME


class InterruptedDriver(ScriptedDriver):
    def receive_frame(self, timeout_s):
        if self.t > 7:
            raise KeyboardInterrupt
        return super().receive_frame(timeout_s)


@pytest.mark.parametrize("error_s", [0, 4, 8])
def test_scout_senses_and_runs_to_the_end_after_a_fast_clock(directory, error_s, monkeypatch):  # noqa: F811
    plans, initialize = [], Navigator.__init__

    def record_plan(navigator, *arguments, **options):
        initialize(navigator, *arguments, **options)
        plans.append(navigator._plan)

    monkeypatch.setattr(Navigator, "__init__", record_plan)
    run_node(directory.path, "scout-004", driver := RecordingDriver(error_s))
    assert 10 <= driver.t < 11
    assert 5 <= driver.last_frame_s < 6
    assert plans[0].duration_s == pytest.approx(6 + error_s, abs=0.5)


def test_scout_flies_the_whole_mission_after_an_interrupted_test(directory, caplog):  # noqa: F811
    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "scout-004", InterruptedDriver())
    run_node(directory.path, "scout-004", driver := RecordingDriver())
    assert driver.t >= 10
    assert driver.last_frame_s >= 5
    assert "bench test" in caplog.text


def test_clock_that_is_reset_to_long_before_the_launch_does_not_extend_the_mission(directory):  # noqa: F811
    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "replica-001", InterruptedDriver())
    run_node(directory.path, "replica-001", driver := ScriptedDriver(t=-100.0))
    assert driver.t < -90


@pytest.mark.parametrize("name", ["tablet", "replica-001", "scout-004"])
def test_second_flight_is_refused(directory, name):  # noqa: F811
    run_node(directory.path, name, ScriptedDriver())
    with pytest.raises(ScenarioError, match="already flown"):
        run_node(directory.path, name, ScriptedDriver())


def test_node_that_is_running_is_refused(directory):  # noqa: F811
    class StartingDriver(ScriptedDriver):
        def land(self):
            with pytest.raises(ScenarioError, match="replica-001 is already running"):
                run_node(directory.path, "replica-001", ScriptedDriver())
            super().land()

    claim_node_files(directory, plan := directory.read_plan(), (2,))
    with lock_node_files(directory, plan, [2]):
        run_node(directory.path, "replica-001", driver := StartingDriver())
    assert driver.landing_times_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bench test reads as a restart")
def test_bench_test_leaves_no_clock_offset(directory):  # noqa: F811
    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "scout-004", InterruptedDriver())
    run_node(directory.path, "scout-004", driver := ScriptedDriver(t=-1.0))
    assert directory.read_final_telemetry("scout-004")[-1].t == pytest.approx(driver.t, abs=1)


@pytest.mark.parametrize("name", ["tablet", "replica-001", "scout-004"])
@pytest.mark.parametrize(
    ("age_s", "driver_s", "is_refused"),
    [(3600, -1, True), (3600, 3, True), (3600, 8, False), (30, 0, False), (-3600, 0, False)],
)
def test_launch_long_after_a_bench_test_is_refused(directory, name, age_s, driver_s, is_refused):  # noqa: F811
    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, name, InterruptedDriver())
    path, driver = directory.get_telemetry_path(name), ScriptedDriver(t=float(driver_s))
    os.utime(path, (time.time() - age_s,) * 2)
    if is_refused:
        with pytest.raises(ScenarioError, match="records of an earlier launch"):
            run_node(directory.path, name, driver)
        path.touch()
    run_node(directory.path, name, driver)
    assert driver.t >= 10


def interrupt_twice(directory):  # noqa: F811
    """Leave records past the end of the mission."""
    for _ in range(2):
        with pytest.raises(KeyboardInterrupt):
            run_node(directory.path, "replica-001", InterruptedDriver())


def test_node_runs_to_the_end_with_an_offset_of_more_than_the_mission(directory):  # noqa: F811
    interrupt_twice(directory)
    run_node(directory.path, "replica-001", driver := ScriptedDriver())
    assert driver.t >= 10


def test_records_past_the_end_and_a_clock_long_before_the_launch_are_refused(directory):  # noqa: F811
    interrupt_twice(directory)
    with pytest.raises(ScenarioError, match="records up to"):
        run_node(directory.path, "replica-001", ScriptedDriver(t=-100.0))
