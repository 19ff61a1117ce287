"""Runs each node as a real process, with its own UDP socket and directory.

The calling process forks a supervisor, which forks the nodes. They form a process group of their
own, so Ctrl-C reaches only the caller, which ends them in order. If the caller is killed the
supervisor ends the nodes, and if the supervisor is killed the nodes end by themselves.
"""

import contextlib
import math
import os
import secrets
import signal
import socket
from collections.abc import Mapping
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Final

from tilemesh.runtime.host_results import find_unused_result_path
from tilemesh.runtime.json_files import write_json
from tilemesh.runtime.line_files import TelemetryTail
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import DEFAULT_OPTIONS, RunOptions
from tilemesh.runtime.processes.clock import SharedTime
from tilemesh.runtime.processes.messages import Address
from tilemesh.runtime.processes.process_tools import fork_process, raise_open_file_limit
from tilemesh.runtime.processes.supervisor import Peers, Supervisor
from tilemesh.runtime.processes.warm_up import warm_kernels
from tilemesh.runtime.records import EndReason, RunRecord, Telemetry
from tilemesh.runtime.sorties import fly_sorties
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import World

_RECEIVE_BUFFER_BYTES: Final = 1 << 20
"""Linux silently caps this at `net.core.rmem_max`."""
_MONITOR_TIMEOUT_S: Final = 0.05


def launch(
    world: World, output_directory: str | Path, options: RunOptions = DEFAULT_OPTIONS
) -> RunRecord:
    """Fly the mission of `world` as processes on this host, and write its run directory."""
    return fly_sorties(world, output_directory, options, secrets.token_bytes(32), _fly_mission)


def _fly_mission(mission: Mission) -> RunRecord:
    """The supervisor stores the record of a single sortie, even if this process is killed."""
    raise_open_file_limit()
    sockets = {node_id: bind_socket(("127.0.0.1", 0)) for node_id in mission.node_ids}
    record_path = None if mission.scenario.sorties else mission.directory.path / "run.json"
    return run_nodes(mission, sockets, None, record_path)


def bind_socket(address: Address) -> socket.socket:
    radio_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    radio_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
    radio_socket.setblocking(False)
    try:
        radio_socket.bind(address)
    except OSError as error:
        radio_socket.close()
        raise ScenarioError(f"cannot bind UDP {address[0]}:{address[1]}: {error}") from error
    return radio_socket


def run_nodes(
    mission: Mission,
    sockets: Mapping[int, socket.socket],
    peers: Peers | None,
    record_path: Path | None,
) -> RunRecord:
    """Run this host's nodes until the mission ends. Takes ownership of the sockets."""
    warm_kernels(mission)
    clock = SharedTime()
    connection, supervisor_connection = Pipe()

    def run_supervisor() -> None:
        os.setpgid(0, 0)
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        connection.close()
        record = Supervisor(mission, sockets, peers, clock, supervisor_connection).run()
        if record_path:
            write_json(find_unused_result_path(record_path), record)
        with contextlib.suppress(ConnectionError):
            supervisor_connection.send(record)

    supervisor_id = fork_process(run_supervisor)
    try:
        os.setpgid(supervisor_id, supervisor_id)
        supervisor_connection.close()
        for radio_socket in (*sockets.values(), *([peers.listener] if peers else ())):
            radio_socket.close()
        return _wait_for_record(mission, clock, connection)
    finally:
        connection.close()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(supervisor_id, signal.SIGKILL)
        os.waitpid(supervisor_id, 0)


def _wait_for_record(mission: Mission, clock: SharedTime, connection: Connection) -> RunRecord:
    end_reason: EndReason | None
    try:
        end_reason = _monitor_mission(mission, clock, connection)
    except KeyboardInterrupt:
        end_reason = "interrupted"
    if end_reason is not None:
        with contextlib.suppress(ConnectionError):  # The mission may have just ended.
            connection.send(end_reason)
    try:
        record: RunRecord = connection.recv()
    except (EOFError, ConnectionError) as error:
        raise RuntimeError("the supervisor process ended unexpectedly") from error
    return record


def _monitor_mission(
    mission: Mission, clock: SharedTime, connection: Connection
) -> EndReason | None:
    """Call the monitor until it asks to stop or the supervisor has a record."""
    monitor = mission.options.monitor
    tail = TelemetryTail(mission.directory, mission.names)
    latest: dict[str, Telemetry] = {}
    next_call_s = 1.0 if monitor is not None else math.inf
    while not connection.poll(_MONITOR_TIMEOUT_S):
        now = clock.get_time()
        if monitor is not None and now >= next_call_s:
            next_call_s = math.floor(now) + 1
            latest.update((record.node, record) for record in tail.read_latest())
            if monitor(now, latest):
                return "stopped"
    return None
