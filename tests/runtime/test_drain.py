"""A run ends as drained exactly when the tablet has everything, and its history is never late."""

import math

import pytest

from testbed.runtime.fakes import (
    FinishedRun,
    IdleNode,
    create_sender,
    create_world,
    run_fake_mission,
)
from tilemesh.runtime.processes import supervisor


def create_recorder(at_s, event, **fields):
    class Recorder(IdleNode):
        deadline_s = at_s

        def poll(self, now):
            if now >= self.deadline_s:
                self.deadline_s = math.inf
                self.platform.record_event(event, 7, **fields)

        def get_deadline(self):
            return self.deadline_s

    return Recorder


@pytest.mark.parametrize(("version", "end_reason"), [(2, "drained"), (1, "timeout")])
def test_idle_nodes_are_not_drained_until_the_tablet_has_every_version(
    tmp_path, version, end_reason
):
    nodes = {
        0: create_recorder(20, "read", status="ok", version=version),
        4: create_recorder(3, "ack", version=2),
        5: create_recorder(4, "read", status="ok", version=2),
    }
    record = run_fake_mission(tmp_path, nodes, create_world(5, drain_s=30)).read_run()
    assert record.end_reason == end_reason
    assert record.end_s > 20


def test_drain_does_not_depend_on_wall_time(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "_SAMPLE_INTERVAL_S", math.inf)  # As at an infinite speed.
    run = run_fake_mission(tmp_path, {}, create_world(2, drain_s=30), "run", speed=20)
    assert run.read_run().end_reason == "drained"


def test_simulation_writes_each_event_before_the_next_frame_leaves(tmp_path):
    class Receiver(IdleNode):
        def handle_radio_frame(self, now, frame, distance_m, age_s):
            events = FinishedRun(tmp_path / "run").list_events(4, "send")
            is_written.append(len(events) >= int.from_bytes(frame[1:5]))

    is_written = []
    run_fake_mission(tmp_path, {0: Receiver, 4: create_sender(0, interval_s=0.3)}, create_world(3))
    assert set(is_written) == {True}
