"""How a mission starts and ends, and what its run directory holds."""

import os
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from testbed.runtime.fakes import (
    CountingReplica,
    IdleNode,
    create_sender,
    create_world,
    run_fake_mission,
)
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.processes import clock, supervisor
from tilemesh.runtime.processes.supervisor import Supervisor
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


def create_reporter(get_status):
    class Reporter(IdleNode):
        def get_status(self):
            return get_status(self.platform.now)

    return Reporter


def create_member(converged_s, members=(1, 2, 3)):
    return create_reporter(
        lambda now: {
            "shards": {
                0: {
                    "members": members,
                    "recovering": False,
                    "applied_index": int(now >= converged_s),
                }
            }
        }
    )


def test_simulation_is_repeatable_from_its_seed(tmp_path):
    def read_history(name, seed):
        world = create_world(3, radio={"loss": 0.3, "reorder": 0.1}, seed=seed)
        run = run_fake_mission(tmp_path / name, dict.fromkeys((4, 5), create_sender(0)), world)
        return run.get_history_path("tablet").read_bytes()

    assert read_history("first", 1) == read_history("second", 1) != read_history("third", 2)


@pytest.mark.parametrize(
    ("nodes", "end_reason", "end_range_s"),
    [
        ({}, "drained", (9, 12)),
        ({4: create_reporter(lambda now: {"is_drained": now > 20})}, "drained", (24, 27)),
        ({1: create_member(0), 2: create_member(20), 3: create_member(0)}, "drained", (24, 27)),
        (dict.fromkeys((1, 2), create_member(0, members=(1, 2))), "timeout", (35, 35)),
        ({1: create_member(0)}, "timeout", (35, 35)),
    ],
)
def test_drain_ends_when_clients_are_done_and_shards_agree(
    tmp_path, nodes, end_reason, end_range_s
):
    run = run_fake_mission(tmp_path, nodes, create_world(5, drain_s=30))
    record = run.read_run()
    assert record.end_reason == end_reason
    assert end_range_s[0] <= record.end_s <= end_range_s[1]
    assert run.list_times(4, "sensor")[-1] < 5


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_monitor_reads_the_tablets_disk_and_stops_the_run(tmp_path, mode):
    def monitor(t, telemetry):
        if t < 3 or len(telemetry) < 7:
            return False
        with closing(RunDirectory(tmp_path / "run").open_database("tablet")) as database:
            row_counts.append(database.execute("SELECT count(*) FROM rows").fetchone()[0])
        return True

    def start_hook(node, directory, get_time):
        path = directory / "closed"
        return lambda has_ended: path.write_text(f"{node.node_id} {get_time() >= 3} {has_ended}")

    row_counts = []
    world = create_world(1000)
    run = run_fake_mission(
        tmp_path, {0: CountingReplica}, world, mode, monitor=monitor, tablet_hook=start_hook
    )
    record = run.read_run()
    assert (record.end_reason, record.mode) == ("stopped", mode)
    assert record.process_count == (7 if mode == "run" else 1)
    assert row_counts[0] in range(4, 100, 4)
    assert (run.get_node_directory("tablet") / "closed").read_text() == "0 True True"


class OverloadedNode(IdleNode):
    """Takes 0.8 s of host time per mission second, without charging for it."""

    def handle_sensor_frame(self, now, frame):
        time.sleep(0.4)

    def get_deadline(self):
        return self.platform.now + 0.02


def test_host_that_cannot_keep_up_makes_the_run_invalid(tmp_path):
    record = run_fake_mission(
        tmp_path, {4: OverloadedNode}, create_world(8), "run", speed=4
    ).read_run()
    assert not record.valid
    assert "could not keep up with speed 4" in record.invalid_reasons[0]


def test_default_speed_follows_a_slow_host_and_skips_nothing(tmp_path):
    run = run_fake_mission(tmp_path, {4: OverloadedNode}, create_world(3), "run", speed=None)
    record, counters = run.read_run(), run.get_counters(4)
    assert (record.valid, record.mean_stall_share) == (True, 0)
    assert record.speed <= 1
    assert (counters.sensor_frames, counters.sensor_frames_shed) == (6, 0)


@pytest.mark.parametrize("capacity", [0.2, 0.7, 3])
def test_default_speed_settles_near_the_hosts_capacity(tmp_path, monkeypatch, capacity):
    """The modelled host computes `capacity` mission seconds per second of a virtual wall clock."""
    wall_s, run_interval = 0.0, Supervisor._run_interval

    def advance_wall_clock(duration_s):
        nonlocal wall_s
        wall_s += duration_s

    def run_interval_slowly(self, until_s):
        advance_wall_clock((until_s - self._now) / capacity)
        run_interval(self, until_s)

    virtual_time = SimpleNamespace(monotonic=lambda: wall_s, sleep=advance_wall_clock)
    for module in (clock, supervisor):
        monkeypatch.setattr(module, "time", virtual_time)
    monkeypatch.setattr(Supervisor, "_run_interval", run_interval_slowly)
    monkeypatch.setattr(Supervisor, "_receive_end_reason", lambda _, t: advance_wall_clock(t))
    record = run_fake_mission(tmp_path, {}, create_world(10), "run", speed=None).read_run()
    assert record.speed == pytest.approx(min(1, capacity), rel=0.01)
    assert record.valid


def test_directory_that_holds_a_run_is_not_overwritten(tmp_path):
    before = run_fake_mission(tmp_path, {}, create_world(1)).read_run()
    with pytest.raises(ScenarioError, match="already holds a run"):
        run_fake_mission(tmp_path, {}, create_world(2))
    assert RunDirectory(tmp_path / "run").read_run() == before


@pytest.mark.parametrize("tail", [b'{"t": 2', b'\0\0\0"t": 2}\n'])
def test_torn_history_tail_is_removed_at_the_next_boot(tmp_path, tail):
    path = tmp_path / "history.jsonl"
    path.write_bytes(b'{"t": 1}\n' + tail)
    writer = LineWriter(path)
    writer.lines.append(b'{"t": 3}')
    writer.flush()
    assert path.read_bytes() == b'{"t": 1}\n{"t": 3}\n'


def test_durable_history_syncs_its_directory_entry_once(tmp_path, monkeypatch):
    synced_inodes, path = [], tmp_path / "history.jsonl"
    monkeypatch.setattr(os, "fsync", lambda fd: synced_inodes.append(os.fstat(fd).st_ino))
    writer = LineWriter(path, use_fsync=True)
    for line in (b"1", b"2"):
        writer.lines.append(line)
        writer.flush()
    assert synced_inodes == [path.stat().st_ino, tmp_path.stat().st_ino, path.stat().st_ino]
