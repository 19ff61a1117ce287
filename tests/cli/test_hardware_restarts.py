"""`run_node` with a corrected clock, and from a directory that has been used or is in use."""

import pytest

from testbed.cli.drivers import FRAME, ScriptedDriver, directory  # noqa: F401
from tilemesh.hardware import LaunchError, run_node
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
def test_scout_senses_and_runs_to_the_end_after_a_fast_clock(directory, error_s):  # noqa: F811
    run_node(directory.path, "scout-004", driver := RecordingDriver(error_s))
    assert 10 <= driver.t < 11
    assert 5 <= driver.last_frame_s < 6
    assert directory.read_final_telemetry("scout-004")[-1].t == pytest.approx(driver.t, abs=0.5)


def test_scout_flies_the_whole_mission_after_an_interrupted_test(directory, caplog):  # noqa: F811
    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "scout-004", InterruptedDriver())
    run_node(directory.path, "scout-004", driver := RecordingDriver())
    assert driver.t >= 10
    assert driver.last_frame_s >= 5
    assert "Moved the earlier records" in caplog.text


def test_clock_that_is_reset_to_long_before_the_launch_does_not_extend_the_mission(directory):  # noqa: F811
    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "tablet", InterruptedDriver())
    run_node(directory.path, "tablet", driver := ScriptedDriver(t=-100.0), launch="resume")
    assert driver.t < -90


def test_second_flight_requires_a_new_launch(directory):  # noqa: F811
    run_node(directory.path, "tablet", ScriptedDriver())
    with pytest.raises(LaunchError, match='"new"'):
        run_node(directory.path, "tablet", ScriptedDriver())
    with pytest.raises(ScenarioError, match="mission ended"):
        run_node(directory.path, "tablet", ScriptedDriver(), launch="resume")
    run_node(directory.path, "tablet", driver := ScriptedDriver(t=500.0), launch="new")
    assert driver.t >= 510


@pytest.mark.parametrize(("name", "launch"), [("tablet", "fresh"), ("scout-004", "new")])
def test_invalid_launch_is_refused(directory, name, launch):  # noqa: F811
    with pytest.raises(ScenarioError, match="launch"):
        run_node(directory.path, name, ScriptedDriver(), launch=launch)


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


def test_bench_test_leaves_no_clock_offset(directory):  # noqa: F811
    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "scout-004", InterruptedDriver())
    run_node(directory.path, "scout-004", driver := ScriptedDriver(t=-1.0))
    assert directory.read_final_telemetry("scout-004")[-1].t == pytest.approx(driver.t, abs=1)


@pytest.mark.parametrize("driver_s", [-1.0, 0.0, 3.0, 8.0])
def test_tablet_with_records_requires_a_choice_at_any_time(directory, driver_s):  # noqa: F811
    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "tablet", InterruptedDriver())
    with pytest.raises(LaunchError, match="records of launch"):
        run_node(directory.path, "tablet", ScriptedDriver(t=driver_s))
