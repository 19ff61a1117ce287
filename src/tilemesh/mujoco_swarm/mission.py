"""Plans a mission, and flies it with one `tilemesh node --devices` for each node."""

import ctypes
import secrets
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Final

from tilemesh.adapters.config import DevicesConfig, format_devices
from tilemesh.adapters.node import READY_TEXT
from tilemesh.mujoco_swarm.physics_clock import PhysicsClock
from tilemesh.mujoco_swarm.swarm import LOOPBACK, RADIO_CONFIG, MujocoSwarm
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.deployment.hosts_file import Host
from tilemesh.runtime.processes.clock import measure_stall_share
from tilemesh.runtime.records import EndReason, RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import World

_NODE_COMMAND: Final = (sys.executable, "-P", "-m", "tilemesh.cli.mujoco_node")
_PROGRESS_INTERVAL_S: Final = 10.0
_POLL_INTERVAL_S: Final = 0.02
_END_TIMEOUT_S: Final = 60.0
"""After the tablet's end. A drone that never heard it would wait for a whole mission."""
_STOP_TIMEOUT_S: Final = 10.0
_INTERRUPTED_EXIT_CODE: Final = 128 + signal.SIGINT
_PR_SET_PDEATHSIG: Final = 1


class _NodeProcess:
    def __init__(
        self,
        directory: RunDirectory,
        name: str,
        config: DevicesConfig,
        options: Sequence[str],
        clock: PhysicsClock,
        report: Callable[[str], None],
    ) -> None:
        """`report` gets the lines that the node prints."""
        self.name, self.is_ready = name, False
        devices_path = directory.path / "configs" / f"{name}.toml"
        devices_path.write_text(format_devices(config))
        paths = "--config", devices_path.with_suffix(".json"), "--devices", devices_path
        set_option = ctypes.CDLL(None).prctl
        self.process = subprocess.Popen(
            [*_NODE_COMMAND, str(clock.descriptor), "node", *paths, *options],
            pass_fds=[clock.descriptor],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,  # Ctrl-C reaches only this process, which ends the nodes.
            preexec_fn=lambda: set_option(_PR_SET_PDEATHSIG, signal.SIGKILL),
        )
        threading.Thread(target=self._forward_output, args=(report,), daemon=True).start()

    def _forward_output(self, report: Callable[[str], None]) -> None:
        assert self.process.stdout is not None
        with self.process.stdout as lines:
            for line in lines:
                if READY_TEXT in line:
                    self.is_ready = True
                else:
                    report(f"{self.name}: {line.rstrip()}")


def _stop_nodes(nodes: Sequence[_NodeProcess]) -> None:
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        with suppress(subprocess.TimeoutExpired):
            node.process.wait(_STOP_TIMEOUT_S)
        node.process.kill()
        node.process.wait()


def fly_swarm(
    world: World,
    output_directory: Path,
    tablet_options: Sequence[str],
    report: Callable[[str], None],
) -> None:
    """Write a run directory, which is yet to be evaluated. `report` gets lines for the user.

    Ctrl-C during the flight ends the nodes, completes the directory, and is then raised again.
    """
    scenario, directory = world.scenario, RunDirectory(output_directory)
    node_count = len(world.create_mission_plan(b"").node_ids)
    host = Host(LOOPBACK, _find_free_ports(node_count), LOOPBACK)
    plan_deployment(world, [host] * node_count, output_directory, 0)
    plan = directory.read_plan()
    with ExitStack() as stack:
        swarm = MujocoSwarm(scenario, world.building, plan.entrance, plan.drone_count, stack)
        names = plan.list_names(plan.drone_ids)
        nodes: list[_NodeProcess] = []
        stack.callback(_stop_nodes, nodes)
        stack.callback(swarm.clock.close)
        for name, config in zip(names, swarm.configs, strict=True):
            nodes.append(_NodeProcess(directory, name, config, (), swarm.clock, report))
        while not all(node.is_ready for node in nodes):
            swarm.run_tick()
            if failed := next((node for node in nodes if node.process.poll() is not None), None):
                raise ScenarioError(f"{failed.name} ended before the launch")
        for name in reversed(plan.list_names(plan.tablet_ids)):
            config = DevicesConfig(RADIO_CONFIG)
            node = _NodeProcess(directory, name, config, tablet_options, swarm.clock, report)
            nodes.insert(0, node)
        # The drones' time stands still meanwhile, since they await a launch only for so long.
        while not all(node.is_ready or node.process.poll() is not None for node in nodes):
            time.sleep(_POLL_INTERVAL_S)
        swarm.run_tick()
        first_stall_s, start_s = swarm.clock.stall_s, swarm.time_s
        end_reason: EndReason = "interrupted"
        with suppress(KeyboardInterrupt):
            _run_physics(swarm, nodes, report)
            end_reason = "timeout"
        stall_s = swarm.clock.stall_s - first_stall_s
        stall_share = measure_stall_share(stall_s, swarm.time_s - start_s)
    report(_describe_flight(swarm, names, stall_share))
    directory.write_run(_create_record(world, directory, nodes, stall_share, end_reason))
    if end_reason == "interrupted":
        raise KeyboardInterrupt


def _run_physics(
    swarm: MujocoSwarm, nodes: Sequence[_NodeProcess], report: Callable[[str], None]
) -> None:
    """Return once all nodes have ended. The first one is the tablet."""
    start_s = report_at = end_at = swarm.time_s
    while any(node.process.poll() is None for node in nodes):
        swarm.run_tick()
        if nodes[0].process.poll() is None:
            end_at = swarm.time_s + _END_TIMEOUT_S
        elif nodes[0].process.returncode or swarm.time_s > end_at:
            return
        if swarm.time_s >= report_at + _PROGRESS_INTERVAL_S:
            report_at += _PROGRESS_INTERVAL_S
            count = sum(autopilot.is_airborne for autopilot in swarm.autopilots)
            report(f"{report_at - start_s:5.0f} s since the tablet's start | {count} in the air")


def _describe_flight(swarm: MujocoSwarm, names: Sequence[str], stall_share: float) -> str:
    contacts = [
        f"{names[index]} at ({x:.1f}, {y:.1f}, {z:.1f})"
        for index, (x, y, z) in swarm.contacts.items()
    ]
    crashed_names = [n for n, item in zip(names, swarm.autopilots, strict=True) if item.has_crashed]
    gap_s = max(autopilot.max_setpoint_gap_s for autopilot in swarm.autopilots)
    return (
        f"Touched the building in flight: {', '.join(contacts) or 'no drone'}. Overturned: "
        f"{', '.join(crashed_names) or 'no drone'}. The longest gap between setpoints was "
        f"{gap_s:.2f} s, and the physics stalled for {stall_share:.1%} of the flight."
    )


def _create_record(
    world: World,
    directory: RunDirectory,
    nodes: Sequence[_NodeProcess],
    stall_share: float,
    end_reason: EndReason,
) -> RunRecord:
    """A stall holds the nodes too, so it does not make the run invalid."""
    records = {node.name: directory.read_final_telemetry(node.name) for node in nodes}
    if not any(records.values()):
        if end_reason == "interrupted":
            raise KeyboardInterrupt
        raise ScenarioError("the tablet ended before the launch")
    reasons = tuple(
        f"{node.name} ended early, with exit code {node.process.returncode}"
        for node in nodes
        if not records[node.name] or records[node.name][-1].is_running
        if end_reason != "interrupted" or node.process.returncode != _INTERRUPTED_EXIT_CODE
    )
    end_s = max(items[-1].t for items in records.values() if items)
    if end_reason == "interrupted":
        reasons += (f"the run was interrupted at {end_s:.1f} s",)
    return RunRecord(
        mode="run",
        speed=1.0,
        valid=not reasons,
        invalid_reasons=reasons,
        violations=(),
        process_count=len(nodes),
        end_s=end_s,
        end_reason=end_reason,
        faults=(),
        mean_stall_share=stall_share,
        worst_stall_share=stall_share,
        station_checksum_m=world.compute_station_checksum(),
        building_digest=world.building.compute_digest(),
    )


def _find_free_ports(count: int) -> int:
    """Return the first of `count` consecutive UDP ports, below the ephemeral ones."""
    while True:
        base_port = 20_000 + secrets.randbelow(10_000)
        with ExitStack() as stack, suppress(OSError):
            for port in range(base_port, base_port + count):
                udp_socket = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
                udp_socket.bind((LOOPBACK, port))
            return base_port
