"""The shared channel across the two drivers."""

import random
import time

import pytest

from testbed.runtime.fakes import IdleNode, create_sender, create_world, run_fake_mission
from tilemesh.protocol.radio import Send
from tilemesh.runtime.processes import supervisor


def create_line_world(x_coordinates, duration_s=10, faults=(), **radio):
    """Further nodes, which a world needs, are far out of range."""
    positions = [(float(x), 0.0, 1.0) for x in (*x_coordinates, *[9000] * (5 - len(x_coordinates)))]
    radio = {"shared_channel": True, "channels": 2, **radio}
    return create_world(duration_s, radio=radio, faults=faults, positions=positions)


class ContendingNode(IdleNode):
    """Keeps its transceiver full, and is often late by more than an interval."""

    def __init__(self, node_id, plan, platform, now):
        super().__init__(node_id, plan, platform, now)
        self.random = random.Random(node_id)
        platform.tune_radio(1)

    def handle_radio_frame(self, now, frame, distance_m, age_s):
        super().handle_radio_frame(now, frame, distance_m, age_s)
        if self.random.random() < 0.03:
            time.sleep(0.03)

    def pop_transmission(self, now):
        return Send(0, self.node_id ^ 1, bytes([self.node_id]) * 248, 2, is_handshake=True)


def test_late_processes_get_exactly_the_receptions_of_the_simulator(tmp_path, monkeypatch):
    def list_records(run, node_id):
        records = run.list_events(node_id, "frame") + run.list_events(node_id, "report")
        return [r | {"boot": 0, "mission": ""} for r in records if r["t"] < 2]

    seeds = (f"1/{node_id}/1" for node_id in range(8))  # Those of the simulator.
    monkeypatch.setattr(supervisor.secrets, "token_hex", lambda _: next(seeds))
    world, nodes = create_line_world(range(0, 200, 25), 3), dict.fromkeys(range(8), ContendingNode)
    simulated, launched = (
        run_fake_mission(tmp_path / mode, nodes, world, mode) for mode in ("simulate", "run")
    )
    for node_id in nodes:
        assert list_records(launched, node_id) == list_records(simulated, node_id)
    assert len(list_records(launched, 3)) > 10
    assert launched.get_counters(3).frames_collided > 0


@pytest.mark.parametrize("mode", ["simulate", "run"])
@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_channel_continues_during_a_node_fault_and_the_node_returns(tmp_path, mode, kind):
    fault = {"at_s": 2, "kind": kind, "target": "scouts", "duration_s": 3}
    world = create_line_world((0, 100, 105, 300, 5), 8, faults=[fault])
    nodes = {1: create_sender(2, interval_s=0.1), 4: create_sender(0, interval_s=0.1)}
    run = run_fake_mission(tmp_path, nodes, world, mode)
    seconds = [set(run.list_times(node_id, "frame").astype(int)) for node_id in (0, 2)]
    assert seconds[0] & {0, 4, 6} == {0, 6}
    assert seconds[1] >= {0, 1, 2, 3, 4, 5, 6}


@pytest.mark.parametrize(
    ("send", "message"),
    [
        (Send(0, 0, b"xx", 4), "the channels are 0 to 1"),
        (Send(0, 0, b"xx", 3), "channel_mask 3"),
        (Send(0, 9, b"xx"), "node 9"),
    ],
)
def test_invalid_transmission_stops_only_its_node(tmp_path, send, message):
    class InvalidSender(IdleNode):
        def pop_transmission(self, now):
            return send

    run = run_fake_mission(tmp_path, {1: InvalidSender}, create_line_world((0, 5), 1))
    (violation,) = run.read_run().violations
    assert message in violation
