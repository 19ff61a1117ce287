"""The promises hold while whole hosts fail under load, the one that runs the air among them."""

import os
import signal
import time
from contextlib import ExitStack
from pathlib import Path

from testbed.cli.commands import run_command, start_command
from testbed.independent.observations import load_observations
from testbed.independent.violations import find_violations
from testbed.runtime.fakes import create_hosts, wait_until
from testbed.runtime.planned_time import (
    MANUAL_START_S,
    launch_mission,
    measure_run_time,
    skip_to_time,
    wait_for_hosts,
)
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.deployment.host_time import read_host_time
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import DEFAULT_OPTIONS
from tilemesh.runtime.processes.warm_up import warm_kernels
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

DURATION_S = 400
"""The test skips what remains of this after its last fault."""
OVERRIDES = [
    f"duration_s={DURATION_S}",
    "drain_s=30",
    "faults=[]",
    "building={floors=2, width_m=16, depth_m=16, stairwells=1}",
    "swarm.drones=8",
    "radio.shared_channel=true",
    "radio.channels=4",
    "merge.send_redundant=true",
]


def test_promises_hold_while_hosts_are_killed_and_paused(tmp_path):
    def start_host(index):
        path = directory.path / "configs" / f"host-{index}.json"
        process = stack.enter_context(start_command("node", "--config", path, "--no-viewer"))
        stack.callback(process.terminate)
        return process

    def get_time():
        return time.monotonic() - launch_at

    def signal_host(index, signal_number):
        process_id = hosts[index].pid
        children = Path(f"/proc/{process_id}/task/{process_id}/children").read_text()
        os.killpg(int(children), signal_number)

    def wait_for_ack(index):
        since_s = get_time()
        wait_until(
            lambda: any(
                record["event"] == "ack" and record["t"] > since_s
                for name in host_names[index]
                for record in directory.read_history(name)
            )
        )

    def read_restart_time(name):
        """A node writes its first telemetry record when it boots."""
        first, *later = directory.read_telemetry(name)
        return next(record.t for record in later if record.boot != first.boot)

    world, directory = (
        build_world(load_scenario("demo", OVERRIDES)),
        RunDirectory(tmp_path / "plan"),
    )
    warm_kernels(Mission(world, world.create_mission_plan(b""), tmp_path, DEFAULT_OPTIONS))
    # With four hosts, each has one voter of a shard.
    config = plan_deployment(world, create_hosts(4), directory.path, MANUAL_START_S)
    get_name = directory.read_plan().get_node_name
    host_names = [[get_name(n) for n in range(9) if config.node_hosts[n] == i] for i in range(4)]
    faults = []
    with ExitStack() as stack:
        hosts = [start_host(index) for index in range(4)]
        wait_for_hosts(config)
        launch_mission(directory)
        launch_at = time.monotonic() - read_host_time(directory, config.speed)
        for index in range(4):
            wait_for_ack(index)
        for index, kind in (0, "crash"), (1, "pause"):
            at_s = get_time()
            signal_host(index, signal.SIGKILL if kind == "crash" else signal.SIGSTOP)
            try:
                time.sleep(3)
                wait_for_ack(2)
            finally:
                resume_s = get_time()
                if kind == "pause":
                    signal_host(index, signal.SIGCONT)
            if kind == "crash":
                hosts[index] = start_host(index)
            wait_for_ack(index)
            for name in host_names[index]:
                end_s = read_restart_time(name) if kind == "crash" else resume_s
                faults.append({"kind": kind, "nodes": [name], "at_s": at_s, "end_s": end_s})
        assert measure_run_time(directory) < 90
        skip_to_time(directory, DURATION_S - 10)
        for process in hosts:
            process.communicate()
    run_command("collect", directory.path, "--output", tmp_path / "run")
    assert run_command("audit", tmp_path / "run")[0] == 0
    observations = load_observations(tmp_path / "run")
    observations.run["faults"] += faults
    assert observations.run["violations"] == []
    assert find_violations(observations) == {}
