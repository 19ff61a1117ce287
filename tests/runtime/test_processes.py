"""The process driver: cleanup, history across SIGKILL, and stray datagrams."""

import itertools
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from testbed.runtime.fakes import (
    FinishedRun,
    IdleNode,
    create_sender,
    create_world,
    run_fake_mission,
    wait_until,
)
from testbed.runtime.processes import is_running

LAUNCHER_PROGRAM = """
import os, sys
from pathlib import Path
from testbed.runtime.fakes import IdleNode, create_world, run_fake_mission

class ReportingNode(IdleNode):
    def get_status(self):
        return {"process_id": os.getpid(), "parent_id": os.getppid()}

def monitor(t, telemetry):
    if t > 4 and len(telemetry) == 7:
        Path(sys.argv[1], "flying").touch()

pause = {"at_s": 2, "kind": "pause", "target": "replicas", "duration_s": 500}
world = create_world(600, faults=[pause])
node_classes = dict.fromkeys(range(7), ReportingNode)
run_fake_mission(Path(sys.argv[1]), node_classes, world, "run", monitor=monitor)
"""


@pytest.mark.parametrize(
    ("targets", "signal_number"),
    [
        ({"launcher"}, signal.SIGINT),
        ({"launcher"}, signal.SIGKILL),
        ({"supervisor"}, signal.SIGKILL),
        ({"launcher", "supervisor"}, signal.SIGKILL),
    ],
)
def test_all_processes_end_with_the_launcher(tmp_path, targets, signal_number):
    command = [sys.executable, "-c", LAUNCHER_PROGRAM, str(tmp_path)]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2]) as launcher:
        try:
            wait_until((tmp_path / "flying").exists)
            run = FinishedRun(tmp_path / "run")
            statuses = [next(run.read_telemetry(name)).status for name in run.list_clients()]
            node_process_ids = {status["process_id"] for status in statuses}
            assert len(node_process_ids) == 7
            process_ids = {"launcher": launcher.pid, "supervisor": statuses[0]["parent_id"]}
            for target in sorted(targets):
                os.kill(process_ids[target], signal_number)
            wait_until(lambda: not any(map(is_running, [*node_process_ids, *process_ids.values()])))
        finally:
            launcher.kill()
    if targets == {"launcher"}:
        record = run.read_run()
        assert (record.end_reason, record.valid) == ("interrupted", False)


def test_history_holds_every_frame_that_left_before_a_sigkill(tmp_path):
    faults = [
        {"at_s": at_s, "kind": "crash", "target": "scouts", "floors": [0], "duration_s": 0.2}
        for at_s in (1, 2, 3)
    ]
    run = run_fake_mission(tmp_path, {4: create_sender(0)}, create_world(4, faults=faults), "run")
    received = [record["sequence"] for record in run.list_events(0, "frame")]
    sent = [record["sequence"] for record in run.list_events(4, "send")]
    assert received.count(1) > 1
    assert all(received.count(sequence) <= sent.count(sequence) for sequence in received)


def test_stray_datagrams_are_counted_and_cost_no_air_time(tmp_path, monkeypatch):
    def record_address(radio_socket, address):
        bind(radio_socket, address)
        addresses.append(radio_socket.getsockname())

    def send_stray_datagrams(t, telemetry):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for data in (b"", b"x" * 7, os.urandom(200), os.urandom(9000)):
                sender.sendto(data, addresses[0])

    bind, addresses = socket.socket.bind, []
    monkeypatch.setattr(socket.socket, "bind", record_address)
    run = run_fake_mission(
        tmp_path, {0: IdleNode}, create_world(3), "run", monitor=send_stray_datagrams
    )
    counters = run.get_counters(0)
    assert counters.datagrams_invalid >= 4
    assert sum(counters.received_bytes.values()) == 0
    assert not run.read_run().violations


def test_network_error_reported_by_recv_does_not_stop_the_node(tmp_path, monkeypatch):
    receive, call_indices = socket.socket.recv, itertools.count()

    def receive_or_raise(radio_socket, size):
        if next(call_indices) % 3 == 0:
            raise ConnectionRefusedError
        return receive(radio_socket, size)

    monkeypatch.setattr(socket.socket, "recv", receive_or_raise)
    run = run_fake_mission(tmp_path, {1: create_sender(0, interval_s=0.1)}, create_world(3), "run")
    assert run.read_run().violations == ()
    assert len(run.list_events(0, "boot")) == 1
    assert len(run.list_events(0, "frame")) > 5
