import sqlite3
from contextlib import closing

import numpy as np
import pytest

from testbed.runtime.fakes import IdleNode, create_sender, create_world, run_fake_mission
from tilemesh.protocol.radio import QUEUE_FRAMES
from tilemesh.runtime.disk import SqliteDisk


class LeakingNode(IdleNode):
    def handle_sensor_frame(self, now, frame):
        super().handle_sensor_frame(now, frame)
        self.memory_bytes += 1_000_000


class RaisingNode(IdleNode):
    def poll(self, now):
        raise KeyError("injected")


class SlowNode(IdleNode):
    """Computes for 2 s on its first input."""

    has_computed = False

    def poll(self, now):
        if not self.has_computed:
            self.has_computed = True
            self.platform.charge_operations(200_000_000)
            self.platform.record_event("result", 0)


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_node_that_exceeds_a_limit_or_raises_is_stopped(tmp_path, mode):
    nodes = {4: LeakingNode, 5: create_sender(0, frame_bytes=251), 6: RaisingNode}
    run = run_fake_mission(tmp_path, nodes, create_world(4), mode)
    memory, frame, exception = sorted(run.read_run().violations)
    assert "swarm.memory_bytes is 2097152" in memory
    assert "frame of 251 bytes" in frame
    assert "KeyError('injected')" in exception
    assert len(run.list_times(4, "sensor")) == 2
    assert run.get_counters(4).peak_memory_bytes == 3_001_000 + 8 * 6 * 7
    assert len(run.list_times(0, "frame")) == 0


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_computation_delays_frames_and_history(tmp_path, mode):
    nodes = {4: create_sender(0, interval_s=1, base=SlowNode)}
    run = run_fake_mission(tmp_path, nodes, create_world(5), mode)
    assert run.list_times(4, "result")[0] >= 2
    assert run.list_times(0, "frame")[0] > 2
    assert run.get_counters(4).operations == 200_000_000 + 5_000 * len(run.list_times(4, "send"))


def test_blocked_node_buffers_a_bounded_input_as_memory(tmp_path):
    run = run_fake_mission(tmp_path, {4: SlowNode, 5: create_sender(4)}, create_world(3))
    counters = run.get_counters(4)
    assert np.count_nonzero(run.list_times(4, "frame") < 2.02) == QUEUE_FRAMES
    delivered = [r for r in run.list_events(5, "report") if r["outcome"] == 0 and r["t"] < 2]
    assert len(delivered) == QUEUE_FRAMES
    assert counters.frames_overflowed > 0
    assert (counters.sensor_frames, counters.sensor_frames_shed) == (3, 3)
    assert counters.peak_memory_bytes == 1000 + (QUEUE_FRAMES - 1) * 248 + 8 * 6 * 7


def test_costly_inputs_do_not_starve_sending(tmp_path):
    class CostlyReceiver(IdleNode):
        def handle_radio_frame(self, now, frame, distance_m, age_s):
            self.platform.charge_operations(2_000_000)

    run = run_fake_mission(
        tmp_path, {4: create_sender(0, base=CostlyReceiver), 5: create_sender(4)}
    )
    assert run.list_times(0, "frame")[-1] > 8


def test_computation_and_sending_do_not_starve_each_other(tmp_path):
    """The node always has both a frame to send and work to do, which takes 40 ms."""

    class BusyNode(IdleNode):
        def poll(self, now):
            self.platform.record_event("poll", 0)
            self.platform.charge_operations(4_000_000)

        def get_deadline(self):
            return self.platform.now

    busy_run = run_fake_mission(tmp_path / "busy", {4: create_sender(0, base=BusyNode)})
    idle_run = run_fake_mission(tmp_path / "idle", {4: create_sender(0)})
    assert len(busy_run.list_times(0, "frame")) > 0.9 * len(idle_run.list_times(0, "frame"))
    poll_times_s = busy_run.list_times(4, "poll")
    assert poll_times_s[-1] > 9.9
    assert max(poll_times_s[1:] - poll_times_s[:-1]) < 0.045


def test_result_is_lost_if_the_node_crashes_while_computing(tmp_path):
    crash = {"at_s": 1, "kind": "destroy", "target": "scouts", "floors": [0]}
    run = run_fake_mission(tmp_path, {4: SlowNode}, create_world(3, faults=[crash]))
    assert run.list_events(4, "boot")
    assert not run.list_events(4, "result")


def test_tablet_has_no_memory_or_compute_limit(tmp_path):
    class LargeTablet(SlowNode):
        def get_memory_bytes(self):
            return 10**9

    run = run_fake_mission(tmp_path, {0: LargeTablet}, create_world(1))
    assert run.list_times(0, "result").tolist() == [0]
    assert not run.read_run().violations


def test_flash_is_bounded_and_keeps_what_was_synced(tmp_path):
    def fill_disk():
        for _ in range(1000):
            disk.database.execute("INSERT INTO rows VALUES (zeroblob(3000))")
            disk.sync()
            sizes.append(disk.measure_size())

    sizes = []
    with closing(SqliteDisk(tmp_path / "disk", 1_000_000, use_fsync=False)) as disk:
        disk.database.execute("CREATE TABLE rows (data)")
        with pytest.raises(sqlite3.OperationalError, match="full"):
            fill_disk()
        assert 800_000 < max(sizes) <= 1_000_000
        assert disk.database.execute("SELECT count(*) FROM rows").fetchone() == (len(sizes),)


def test_unreadable_database_is_kept_and_replaced_by_an_empty_one(tmp_path):
    (tmp_path / "disk").write_bytes(b"garbage" * 1000)
    with closing(SqliteDisk(tmp_path / "disk", 1_000_000, use_fsync=False)) as disk:
        assert disk.database.execute("SELECT count(*) FROM sqlite_master").fetchone() == (0,)
    assert (tmp_path / "disk.damaged").read_bytes() == b"garbage" * 1000
