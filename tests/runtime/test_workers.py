"""A simulation's files do not depend on its workers, and none of them outlives it."""

import multiprocessing
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from testbed.runtime.fakes import (
    FinishedRun,
    IdleNode,
    create_pilot,
    create_sender,
    create_world,
    run_fake_mission,
    wait_until,
)
from testbed.runtime.processes import is_running
from testbed.runtime.worlds import create_exploring_world
from tilemesh.protocol.radio import EVERY_NODE, Send
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.runtime.simulator.worker import WorkerError
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

FAULTS = """faults=[
    {at_s=4, kind="loss", target="scouts", count=2, loss=0.7, duration_s=3},
    {at_s=6.013, kind="pause", target="drones", count=2, duration_s=1.5},
    {at_s=21, kind="crash", target="hottest_leader", duration_s=1.007},
    {at_s=10, kind="out_of_range", target="scouts", duration_s=2},
    {at_s=11, kind="rollback", target="replicas", rollback_s=3.3, duration_s=1},
    {at_s=24, kind="partition", floors=[1], duration_s=2},
    {at_s=13, kind="collapse"},
    {at_s=14.5, kind="wipe", target="tablet", duration_s=0.001},
    {at_s=15, kind="destroy", target="drones", count=2, spread_s=3},
]"""
SWARM = [
    "duration_s=30",
    "drain_s=2",
    "building={floors=2, width_m=24, depth_m=24, stairwells=1, collapse=0.1, textures=true}",
    "swarm.drones=10",
    "swarm.replicas=4",
    FAULTS,
]


def read_run_files(path):
    paths = [*path.glob("*/*.jsonl"), *path.glob("nodes/*/*.sqlite")]
    files = {str(item.relative_to(path)): item.read_bytes() for item in paths}
    return files | {"run.json": replace(RunDirectory(path).read_run(), speed=0)}


@pytest.mark.parametrize(
    ("name", "overrides"),
    [
        ("field-demo", ["radio.model=walls", "sensor.yaw_drift_deg_min=1"]),
        ("demo", ["radio.duplicate=0.1", "radio.reorder=0.1", "radio.burst_frames=3"]),
    ],
)
def test_run_files_do_not_depend_on_the_workers(tmp_path, name, overrides):
    scenario, runs = load_scenario(name, [*SWARM, *overrides]), []
    for worker_count in 1, 4:
        path = tmp_path / str(worker_count)
        record = simulate(build_world(scenario), path, RunOptions(worker_count=worker_count))
        assert (record.valid, record.violations, len(record.faults)) == (True, (), 10)
        runs.append(read_run_files(path))
    assert [name for name in runs[0] | runs[1] if runs[0].get(name) != runs[1].get(name)] == []
    assert any(b'"ack"' in data for name, data in runs[0].items() if name.startswith("history"))


def test_collisions_and_violations_do_not_depend_on_the_workers(tmp_path):
    class FailingNode(create_sender(EVERY_NODE)):
        def poll(self, now):
            if now > 2:
                self.memory_bytes = 1 << 30

    nodes = dict.fromkeys((2, 3, 5), create_sender(1, 4, interval_s=0.03))
    nodes |= {1: create_sender(EVERY_NODE, base=create_pilot((6.0, 6.0, 4.5))), 4: FailingNode}
    world, runs = create_exploring_world(12, radio={"shared_channel": True, "loss": 0.3}), []
    for count in 1, 2, 99:
        run = run_fake_mission(tmp_path / str(count), nodes, world, worker_count=count)
        runs.append(read_run_files(run.path))
    assert runs[0] == runs[1] == runs[2]
    assert (len(run.read_run().collisions), len(run.read_run().violations)) == (1, 1)


def test_batches_larger_than_a_socket_buffer_do_not_block_the_workers(tmp_path):
    class Talker(IdleNode):
        def pop_transmission(self, now):
            return Send(0, self.node_id ^ 1, bytes(1000), is_handshake=True)

    radio = {"frame_bytes": 1024, "bitrate_kbit_s": 100_000}
    world = create_world(0.5, radio=radio, positions=[(6.0, 6.0, 1.5)] * 120)
    run = run_fake_mission(tmp_path, dict.fromkeys(range(120), Talker), world, worker_count=2)
    assert run.get_counters(119).frames_received > 100


@pytest.mark.parametrize(
    ("end_process", "cause"),
    [
        (lambda: os.kill(os.getpid(), signal.SIGKILL), "was ended by signal 9"),
        (lambda: os._exit(3), "ended with exit code 3"),
    ],
)
def test_dead_worker_ends_the_run_with_its_cause(tmp_path, end_process, cause):
    class DyingNode(IdleNode):
        def handle_sensor_frame(self, now, frame):
            if now > 1:
                end_process()

    with pytest.raises(WorkerError, match=rf"simulation worker \d {cause}"):
        run_fake_mission(tmp_path, {5: DyingNode}, create_world(600), worker_count=3)
    assert multiprocessing.active_children() == []
    assert FinishedRun(tmp_path / "run").list_times(4, "sensor").max(initial=0) < 2


SIMULATOR_PROGRAM = """
import os, sys
from pathlib import Path
from testbed.runtime.fakes import IdleNode, create_world, run_fake_mission

class ReportingNode(IdleNode):
    def get_status(self):
        return {"process_id": os.getpid()}

path, nodes = Path(sys.argv[1]), dict.fromkeys(range(7), ReportingNode)
monitor = lambda t, telemetry: (path / "flying").touch()
run_fake_mission(path, nodes, create_world(600), worker_count=3, speed=1, monitor=monitor)
"""


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_workers_end_with_the_simulator(tmp_path, signal_number):
    command = [sys.executable, "-c", SIMULATOR_PROGRAM, str(tmp_path)]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2]) as simulator:
        wait_until((tmp_path / "flying").exists)
        run = FinishedRun(tmp_path / "run")
        process_ids = {next(run.read_telemetry(n)).status["process_id"] for n in run.list_clients()}
        simulator.send_signal(signal_number)
    assert len(process_ids) == 3
    wait_until(lambda: not any(map(is_running, process_ids)))
    if signal_number == signal.SIGINT:
        assert run.read_run().end_reason == "interrupted"
