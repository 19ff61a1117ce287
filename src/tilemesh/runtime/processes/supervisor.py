"""The parent of all node processes on one host: it forks them, injects faults and ends them.

It is single-threaded and does no scoring, so forking is safe at any time and faults are on time.
It keeps every node's socket bound while the node is down, so no other program takes the port.
"""

import contextlib
import gc
import os
import signal
import socket
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import cycle
from multiprocessing.connection import Connection, Pipe
from typing import Final, NamedTuple

import msgspec

from tilemesh.runtime.faults.targets import LeaderLoads
from tilemesh.runtime.line_files import TelemetryTail
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.mission_control import MissionControl
from tilemesh.runtime.processes.channel_process import ChannelProcess, NodeReport
from tilemesh.runtime.processes.clock import MAX_SLEEP_S, MissionClock
from tilemesh.runtime.processes.datagrams import Address
from tilemesh.runtime.processes.node_process import NodeProcess
from tilemesh.runtime.processes.process_tools import fork_process, measure_pss
from tilemesh.runtime.processes.stalls import (
    SpeedGovernor,
    describe_overload,
    measure_delayed_share,
    measure_stall_shares,
)
from tilemesh.runtime.records import EndReason, RunRecord
from tilemesh.world.radio.links import LinkFault

_TICK_S: Final = 0.1
_SAMPLE_INTERVAL_S: Final = 0.5
"""Wall seconds between reads of the telemetry, the memory use and the stalls."""
_SHUTDOWN_TIMEOUT_S: Final = 10.0


@dataclass(frozen=True, kw_only=True)
class HostSetup:
    """The nodes that one host runs, and how they reach all others."""

    sockets: Mapping[int, socket.socket]
    """The bound socket of each local node."""
    addresses: Sequence[Address]
    """Indexed by node id."""
    start_unix_s: float | None = None
    """The time of mission second 0 on all hosts. None: once all local nodes are ready."""
    planned_leader_loads: LeaderLoads | None = None


class _Child(NamedTuple):
    process_id: int
    connection: Connection


class Supervisor:
    """`launcher` carries an end reason to the supervisor, and the run's record back."""

    def __init__(
        self, mission: Mission, setup: HostSetup, clock: MissionClock, launcher: Connection
    ) -> None:
        self._mission, self._setup, self._clock, self._launcher = mission, setup, clock, launcher
        self._launcher_id = os.getppid()
        self._local_ids = list(setup.sockets)
        self._children: dict[int, _Child] = {}
        self._channel: _Child | None = None
        self._report_socket: socket.socket | None = None
        """Shared with all nodes, so that the channel process reads everything in order."""
        self._undelivered_faults: dict[int, list[LinkFault]] = {}
        """By paused node, which cannot read its connection."""
        self._control = MissionControl(mission, self, self._local_ids, setup.planned_leader_loads)
        self._tail = TelemetryTail(mission.directory, (mission.names[n] for n in self._local_ids))
        self._pss_bytes: dict[int, int] = {}
        self._peak_pss_bytes = 0
        self._end_reason: EndReason | None = None

    def run(self) -> RunRecord:
        gc.collect()
        gc.freeze()  # Otherwise each child's first collection copies every inherited page.
        try:
            self._start_mission()
            start_s, start_wall_s = self._clock.get_time(), time.monotonic()
            end_reason = self._run_mission()
            end_s = self._clock.get_time()
            speed = (end_s - start_s) / (time.monotonic() - start_wall_s)
            stall_s = self._clock.stall_s[self._local_ids]
            self._clock.set_time(end_s, 0)
            self._control.injector.destroy_collided_drones(end_s)
            if end_reason != "interrupted":
                self._measure_memory(list(self._children))
        finally:
            self._stop_children()
            self._control.injector.close()
        self._control.add_telemetry(self._tail.read_latest())
        mean_share, worst_share = measure_stall_shares(stall_s, end_s)
        delayed_share = measure_delayed_share(*self._clock.transmission_counts)
        if overload := describe_overload(mean_share, worst_share, delayed_share, speed):
            self._control.invalid_reasons.append(overload)
        process_count = len(self._local_ids)
        return msgspec.structs.replace(
            self._control.create_record("run", max(0, end_s), end_reason, speed, process_count),
            peak_pss_bytes=self._peak_pss_bytes,
            mean_stall_share=mean_share,
            worst_stall_share=worst_share,
        )

    def start_node(self, node_id: int) -> None:
        connection, child_connection = Pipe()

        def run_node() -> None:
            connection.close()
            self._close_inherited_descriptors(node_id)
            NodeProcess(
                self._mission,
                node_id,
                self._clock,
                self._setup.sockets[node_id],
                self._setup.addresses,
                child_connection,
                self._report_socket,
                is_history_durable=self._setup.start_unix_s is not None,
            ).run()

        self._children[node_id] = _Child(fork_process(run_node), connection)
        child_connection.close()

    def _start_channel(self) -> None:
        connection, child_connection = Pipe()
        self._report_socket, channel_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)

        def run_channel() -> None:
            connection.close()
            self._close_inherited_descriptors(None)
            ChannelProcess(
                self._mission, self._clock, channel_socket, self._setup.addresses, child_connection
            ).run()

        self._channel = _Child(fork_process(run_channel), connection)
        child_connection.close()
        channel_socket.close()

    def kill_node(self, node_id: int) -> None:
        process_id = self._children[node_id].process_id
        os.kill(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)
        self._forget_child(node_id)

    def pause_node(self, node_id: int, until_s: float) -> None:
        os.kill(self._children[node_id].process_id, signal.SIGSTOP)
        self._undelivered_faults[node_id] = []

    def resume_node(self, node_id: int) -> None:
        os.kill(self._children[node_id].process_id, signal.SIGCONT)
        for link_fault in self._undelivered_faults.pop(node_id):
            self._send_link_fault(node_id, link_fault)

    def add_link_fault(self, link_fault: LinkFault) -> None:
        self._mission.links.add_fault(link_fault)  # Nodes that start later inherit it.
        if self._channel is not None:
            with contextlib.suppress(ConnectionError):
                self._channel.connection.send(link_fault)
        for node_id in self._children:
            self._send_link_fault(node_id, link_fault)

    def _send_link_fault(self, node_id: int, link_fault: LinkFault) -> None:
        if node_id in self._undelivered_faults:
            self._undelivered_faults[node_id].append(link_fault)
            return
        with contextlib.suppress(ConnectionError):  # `_reap_children` reports a dead node.
            self._children[node_id].connection.send(link_fault)

    def _close_inherited_descriptors(self, node_id: int | None) -> None:
        self._launcher.close()
        for child in filter(None, (self._channel, *self._children.values())):
            child.connection.close()
        for other_id, radio_socket in self._setup.sockets.items():
            if other_id != node_id:
                radio_socket.close()

    def _start_mission(self) -> None:
        speed, start_unix_s = self._mission.options.speed or 1.0, self._setup.start_unix_s
        injector = self._control.injector
        if start_unix_s is not None:
            self._clock.set_time((time.time() - start_unix_s) * speed, speed)
            injector.skip_until(self._clock.get_time())
        if self._mission.scenario.radio.shared_channel:
            self._start_channel()
        for node_id in self._local_ids:
            if not injector.is_down(node_id):
                self.start_node(node_id)
        if start_unix_s is None:
            for child in self._children.values():
                while not child.connection.poll(_TICK_S) and self._receive_end_reason(0) is None:
                    pass
            self._clock.set_time(-MAX_SLEEP_S * speed, speed)

    def _run_mission(self) -> EndReason:
        clock, control = self._clock, self._control
        governor = SpeedGovernor(clock) if self._mission.options.speed is None else None
        sample_order = cycle(self._local_ids)
        next_sample_wall_s = 0.0
        while True:
            timeout_s = clock.get_timeout(control.injector.next_action_s, _TICK_S)
            if end_reason := self._receive_end_reason(timeout_s):
                return end_reason
            self._reap_children()
            now = clock.get_time()
            control.injector.advance(now)
            if time.monotonic() >= next_sample_wall_s:
                next_sample_wall_s = time.monotonic() + _SAMPLE_INTERVAL_S
                control.add_telemetry(self._tail.read_latest())
                self._measure_memory([next(sample_order), next(sample_order)])
                if governor is not None:
                    governor.adjust_speed()
            if end_reason := control.get_end_reason(now):
                return end_reason

    def _receive_end_reason(self, timeout_s: float) -> EndReason | None:
        if os.getppid() != self._launcher_id:
            return "interrupted"
        if self._end_reason is None and self._launcher.poll(timeout_s):
            try:
                self._end_reason = self._launcher.recv()
            except (EOFError, ConnectionError):
                self._end_reason = "interrupted"
        return self._end_reason

    def _reap_children(self) -> None:
        """Note nodes that ended by themselves. One that was stopped says why in its telemetry."""
        while self._children:
            process_id, status = os.waitpid(-1, os.WNOHANG)
            if process_id == 0:
                return
            if self._channel is not None and process_id == self._channel.process_id:
                self._channel, self._end_reason = None, "interrupted"
                self._control.invalid_reasons.append("the channel process ended unexpectedly")
                continue
            node_id = next(n for n, c in self._children.items() if c.process_id == process_id)
            self._forget_child(node_id)
            self._control.injector.lost_ids.add(node_id)
            if exit_code := os.waitstatus_to_exitcode(status):
                self._control.invalid_reasons.append(
                    f"the process of {self._mission.names[node_id]} ended unexpectedly at "
                    f"{self._clock.get_time():.1f} s with exit code {exit_code}"
                )

    def _forget_child(self, node_id: int) -> None:
        child = self._children.pop(node_id)
        child.connection.close()
        self._undelivered_faults.pop(node_id, None)
        self._pss_bytes.pop(child.process_id, None)
        if self._report_socket is not None:
            with contextlib.suppress(ConnectionError):  # `_reap_children` reports a dead channel.
                self._report_socket.send(msgspec.msgpack.encode(NodeReport(node_id, None)))

    def _measure_memory(self, node_ids: Sequence[int]) -> None:
        """Refresh some nodes' PSS; reading it for all at once would take seconds."""
        children = [self._children[n].process_id for n in node_ids if n in self._children]
        for process_id in (os.getpid(), self._launcher_id, *children):
            self._pss_bytes[process_id] = measure_pss(process_id)
        self._peak_pss_bytes = max(self._peak_pss_bytes, sum(self._pss_bytes.values()))

    def _stop_children(self) -> None:
        for node_id in list(self._undelivered_faults):
            self.kill_node(node_id)
        for child in self._children.values():
            child.connection.close()
        deadline_s = time.monotonic() + _SHUTDOWN_TIMEOUT_S
        while self._children and time.monotonic() < deadline_s:
            time.sleep(0.01)
            self._reap_children()
        for node_id in list(self._children):
            self.kill_node(node_id)
        if self._channel is not None:
            self._channel.connection.close()
            os.waitpid(self._channel.process_id, 0)
