"""Markers and mission time across replaced disks and wrong clocks."""

import time
from contextlib import closing

import pytest

from testbed.cli.drivers import ScriptedDriver, directory  # noqa: F401
from testbed.runtime.clocks import advance_system_clock, are_ports_free
from testbed.runtime.fakes import wait_until
from testbed.runtime.hosts import Hosts
from testbed.viewer.markers import MarkerSwarm, serve_tablet
from tilemesh.hardware import run_node
from tilemesh.runtime.deployment.deployment import read_config
from tilemesh.scenario.errors import ScenarioError


def test_markers_outlast_replicas_that_are_wiped_one_by_one(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run", "swarm.replicas=3")) as swarm:
        swarm.add_marker("trapped")
        swarm.wait_for_copies()
        (marker,) = swarm.store.read_markers()
        swarm.exchange_for(20)
        for node_id in (1, 2, 3):
            swarm.restart_node(node_id, wipes_disk=True)
            swarm.exchange_for(45)
        swarm.replace_tablet_disk()
        swarm.exchange_for(30)
        assert swarm.store.read_markers() == [marker]


def test_tablet_runs_to_the_end_after_its_reset_clock_is_corrected(directory):  # noqa: F811
    class CrashingDriver(ScriptedDriver):
        def receive_frame(self, timeout_s):
            if self.t > 6:
                raise KeyboardInterrupt
            return super().receive_frame(timeout_s)

    class ResetClockDriver(ScriptedDriver):
        def get_time(self):
            return self.t - 6.5 if self.t < 7 else self.t

    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "tablet", CrashingDriver())
    run_node(directory.path, "tablet", driver := ResetClockDriver(t=6.5), launch="resume")
    assert driver.t >= 10


def test_replacement_with_a_slow_clock_boots_at_the_time_of_the_others(tmp_path):
    with closing(Hosts(tmp_path)) as hosts:
        for index in range(3):
            hosts.start_host(index)
        hosts.wait_for_frames(range(7), 1)
        hosts.stop_host(0)
        wait_until(lambda: are_ports_free(hosts.config))
        stopped_s = hosts.run.list_times(0, "frame")[-1]
        for node_id in hosts.config.node_ids:
            name = hosts.run.read_plan().get_node_name(node_id)
            hosts.run.get_telemetry_path(name).unlink(missing_ok=True)
        advance_system_clock(hosts.run.path / "configs" / "host-0.json", -3600)
        hosts.start_host(0)
        hosts.wait_for_frames(range(7), stopped_s)
    assert hosts.run.list_times(0, "boot")[-1] > stopped_s


@pytest.mark.parametrize("index", [0, 2])
def test_host_whose_clock_is_past_the_end_joins_a_running_mission(tmp_path, index):
    with closing(Hosts(tmp_path)) as hosts:
        advance_system_clock(path := hosts.run.path / "configs" / f"host-{index}.json", 3600)
        with pytest.raises(ScenarioError, match="mission ended"):
            read_config(path)
        for other_index in {0, 1, 2} - {index}:
            hosts.start_host(other_index)
        hosts.wait_for_frames([n for n in range(7) if hosts.config.node_hosts[n] != index], 0)
        assert read_config(path)[0].start_unix_s > hosts.config.start_unix_s - 1800
        started_s = hosts.get_time()
        hosts.start_host(index)
        hosts.wait_for_frames(range(7), 0)
        boot_s = hosts.run.list_times(hosts.config.node_hosts.index(index), "boot")[-1]
        assert started_s - 5 < boot_s < hosts.get_time() + 5


def test_confirmed_deletion_on_a_wiped_tablet_is_not_undone(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.add_marker("false alarm")
        swarm.wait_for_copies()
        (marker,) = swarm.store.read_markers()
        swarm.replace_tablet_disk()
        swarm.accept_delivery = lambda envelope: False
        with serve_tablet(swarm) as client:
            response = client.delete(f"/api/markers/{marker.id}?revision={marker.revision}")
        swarm.accept_delivery = lambda envelope: True
        swarm.exchange_for(30)
        assert swarm.store.read_markers() == ([] if response.is_success else [marker])


def test_text_that_a_retry_saved_on_a_wiped_tablet_is_kept(tmp_path):
    """The page repeats a draft's idempotency key with the draft's current text."""
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.add_marker("one adult", "draft")
        swarm.wait_for_copies()
        swarm.replace_tablet_disk()
        saved = swarm.add_marker("one adult and a child", "draft")
        swarm.exchange_for(30)
        (marker,) = swarm.store.read_markers()
        assert saved.text in [version.text for version in marker.list_versions()]


def test_pause_counts_as_mission_time_after_a_restart_with_a_reset_clock(directory):  # noqa: F811
    class CrashingDriver(ScriptedDriver):
        def receive_frame(self, timeout_s):
            if self.t > 4.5:
                raise KeyboardInterrupt
            return super().receive_frame(timeout_s)

    class PausedDriver(ScriptedDriver):
        def receive_frame(self, timeout_s):
            if 0.5 < self.t < 3:
                time.sleep(2.5)
                self.t += 2.5
            return super().receive_frame(timeout_s)

    with pytest.raises(KeyboardInterrupt):
        run_node(directory.path, "tablet", CrashingDriver())
    run_node(directory.path, "tablet", driver := PausedDriver(), launch="resume")
    last_record = directory.read_final_telemetry("tablet")[-1]
    assert last_record.t - driver.t > 3  # The first boot's last record was at 4 s.
