"""The parent of all node processes on one host: it forks them, injects faults and ends them.

It is single-threaded and does no scoring, so forking is safe at any time. A fault begins while the
nodes are running their interval, so a crash can interrupt any call.
It keeps every node's socket bound while the node is down, so no other program takes the port.
"""

import contextlib
import gc
import logging
import math
import os
import secrets
import signal
import socket
import time
from collections import Counter
from collections.abc import Mapping
from multiprocessing.connection import Connection, Pipe
from typing import Final, NamedTuple

import msgspec

from tilemesh.runtime.deployment.address_book import AddressBook
from tilemesh.runtime.deployment.host_time import write_host_time
from tilemesh.runtime.deployment.shared_air import SharedAir, derive_air_key
from tilemesh.runtime.deployment.shared_clock import read_min_time
from tilemesh.runtime.faults.targets import LeaderLoads
from tilemesh.runtime.line_files import TelemetryTail
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.mission_control import MissionControl
from tilemesh.runtime.processes.clock import (
    MAX_LAG_S,
    MAX_NODE_STALL_SHARE,
    MAX_STALL_SHARE,
    SharedTime,
    WallClock,
    measure_stall_share,
)
from tilemesh.runtime.processes.exchange import Exchange
from tilemesh.runtime.processes.node_process import NodeProcess
from tilemesh.runtime.processes.process_tools import (
    fork_process,
    measure_pss,
    set_parent_death_signal,
)
from tilemesh.runtime.records import EndReason, RunRecord
from tilemesh.world.radio.links import LinkFault

_SAMPLE_INTERVAL_S: Final = 0.5
"""Wall seconds between reads of the memory use."""
_TELEMETRY_READ_INTERVAL_S: Final = 0.5
"""In mission seconds, like the age from which `MissionControl` rejects a record."""
_MAX_WAIT_LAG_S: Final = MAX_LAG_S / 4
"""One of several hosts waits for a slow node until it lags this far, since all hosts wait too."""
_SHUTDOWN_TIMEOUT_S: Final = 10.0
_MAX_RESTART_COUNT: Final = 10
"""How often a planned host restarts a node that a signal has killed."""
_LOGGER: Final = logging.getLogger(__name__)


class Peers(NamedTuple):
    """How one of several hosts reaches the others."""

    start_unix_s: float
    """The time of mission second 0 on all hosts."""
    listener: socket.socket
    lower_addresses: AddressBook
    planned_leader_loads: LeaderLoads
    uses_system_clock: bool = False
    """`start_unix_s` is the planned one, which this host's clock may not agree with."""


class _Child(NamedTuple):
    process_id: int
    connection: Connection


class Supervisor:
    """`launcher` carries an end reason to the supervisor, and the run's record back."""

    def __init__(
        self,
        mission: Mission,
        sockets: Mapping[int, socket.socket],
        peers: Peers | None,
        shared_time: SharedTime,
        launcher: Connection,
    ) -> None:
        """`sockets` has the bound socket of each local node."""
        self._mission, self._sockets, self._launcher = mission, sockets, launcher
        self._shared_time = shared_time
        self._launcher_id = os.getppid()
        self._local_ids = list(sockets)
        names = [mission.names[node_id] for node_id in sockets]
        self._children: dict[int, _Child] = {}
        self._paused_ids: set[int] = set()
        self._clock = WallClock(mission.options.speed or 1.0, peers and peers.start_unix_s)
        self._min_time_s = read_min_time(mission.directory, names) if peers else 0.0
        self._outage_ids: set[int] = set()
        """The nodes whose next boot is the first after an outage that the time may lack."""
        self._shared_air = peers and SharedAir(
            mission.air,
            derive_air_key(mission.plan),
            peers.listener,
            peers.lower_addresses,
            self._clock,
            lambda t: {n: mission.positions.get_position(n, t) for n in self._children},
            min_time_s=self._min_time_s,
        )
        self._uses_system_clock = bool(peers and peers.uses_system_clock)
        self._exchange = Exchange(self._shared_air or mission.air, mission.plan.key, sockets)
        leader_loads = peers.planned_leader_loads if peers else None
        self._control = MissionControl(mission, self, self._local_ids, leader_loads)
        self._tail = TelemetryTail(mission.directory, names)
        self._pss_bytes: dict[int, int] = {}
        self._peak_pss_bytes = 0
        self._restart_budgets = Counter(dict.fromkeys(sockets, _MAX_RESTART_COUNT if peers else 0))
        self._end_reason: EndReason | None = None
        self._now, self._host_stall_s = mission.start_s, 0.0
        shared_time.set_time(self._now)

    def run(self) -> RunRecord:
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCONT})  # It then stays pending.
        gc.collect()
        gc.freeze()  # Otherwise each child's first collection copies every inherited page.
        end_reason: EndReason = "interrupted"
        try:
            self._start_mission()
            if self._control.get_end_reason(self._now) == "timeout":
                reason = f"the nodes started at {self._now:.0f} s, after the mission's end"
                self._control.invalid_reasons.append(reason)
            start_s, start_wall_s = self._now, time.monotonic()
            end_reason = self._run_mission()
            speed = (self._now - start_s) / (time.monotonic() - start_wall_s)
            self._control.injector.destroy_collided_drones(self._now)
            if end_reason != "interrupted":
                self._measure_memory()
        finally:
            # A planned mission goes on without this host, which may be started again.
            has_mission_ended = self._shared_air is None or end_reason != "interrupted"
            self._stop_children(has_mission_ended)
            if has_mission_ended:
                self._control.close()
        self._control.add_telemetry(self._tail.read_latest())
        mean_share, worst_share = self._measure_stalls()
        if mean_share > MAX_STALL_SHARE or worst_share > MAX_NODE_STALL_SHARE:
            self._control.invalid_reasons.append(
                f"the host could not keep up with speed {self._clock.speed:.3g}: nodes stalled for "
                f"{mean_share:.1%} of the mission (limit {MAX_STALL_SHARE:.0%}), and one for "
                f"{worst_share:.1%} (limit {MAX_NODE_STALL_SHARE:.0%}); lower --speed"
            )
        return msgspec.structs.replace(
            self._control.create_record("run", self._now, end_reason, speed, len(self._local_ids)),
            peak_pss_bytes=self._peak_pss_bytes,
            mean_stall_share=mean_share,
            worst_stall_share=worst_share,
        )

    def start_node(self, node_id: int) -> None:
        (connection, child_connection), seed = Pipe(), secrets.token_hex(8)

        def run_node() -> None:
            set_parent_death_signal(signal.SIGCONT)  # A paused node then sees the closed pipe.
            connection.close()
            self._close_inherited_descriptors(node_id)
            get_time, is_durable = self._shared_time.get_time, self._shared_air is not None
            follows_outage = node_id in self._outage_ids
            process = NodeProcess(
                self._mission, node_id, self._now, seed, get_time, is_durable, follows_outage
            )
            process.run(self._sockets[node_id], self._exchange.report_socket, child_connection)

        self._children[node_id] = _Child(fork_process(run_node), connection)
        child_connection.close()
        self._outage_ids.discard(node_id)
        self._exchange.add_node(node_id, seed)

    def kill_node(self, node_id: int) -> None:
        process_id = self._children[node_id].process_id
        os.kill(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)
        self._forget_child(node_id)

    def pause_node(self, node_id: int, until_s: float) -> None:
        os.kill(self._children[node_id].process_id, signal.SIGSTOP)
        self._paused_ids.add(node_id)
        self._exchange.set_paused(node_id, True)

    def resume_node(self, node_id: int) -> None:
        os.kill(self._children[node_id].process_id, signal.SIGCONT)
        self._paused_ids.discard(node_id)
        self._exchange.set_paused(node_id, False)

    def add_link_fault(self, link_fault: LinkFault) -> None:
        self._mission.links.add_fault(link_fault)

    def _close_inherited_descriptors(self, node_id: int) -> None:
        self._launcher.close()
        self._exchange.close_reader()
        if self._shared_air is not None:
            self._shared_air.close()
        for child in self._children.values():
            child.connection.close()
        for other_id, radio_socket in self._sockets.items():
            if other_id != node_id:
                radio_socket.close()

    def _start_mission(self) -> None:
        injector, outage_at_s = self._control.injector, None
        if self._shared_air is not None:
            has_other_hosts = len(self._local_ids) < len(self._mission.node_ids)
            launch_s = self._mission.start_s if self._uses_system_clock else None
            self._shared_air.synchronize_clock(has_other_hosts, launch_s)
            if self._shared_air.lacks_outage:
                self._outage_ids, outage_at_s = set(self._local_ids), self._min_time_s or None
            self._skip_to_clock()
            injector.skip_until(self._clock.get_time())
        for node_id in self._local_ids:
            if not injector.is_down(node_id):
                self.start_node(node_id)
        self._exchange.collect_reports(math.inf, self._should_stop)
        if self._shared_air is None:
            self._clock.postpone(self._clock.get_lag(self._now))
        start_s = self._mission.start_s
        while (lag_s := self._clock.get_lag(start_s)) < 0 and not self._should_stop():
            self._exchange.advance_air(start_s)  # The hosts find each other meanwhile.
            time.sleep(min(-lag_s, self._mission.host_interval_s))
        if self._shared_air is not None:
            self._skip_to_clock()
            write_host_time(self._mission.directory, self._clock.get_time(), outage_at_s)

    def _skip_to_clock(self) -> None:
        interval_s = self._mission.host_interval_s
        self._now = max(self._now, round(self._clock.get_time() // interval_s * interval_s, 9))
        self._shared_time.set_time(self._now)

    def _run_mission(self) -> EndReason:
        control = self._control
        next_sample_wall_s = next_read_s = 0.0
        while True:
            until_s = round(self._now + self._mission.host_interval_s, 9)
            if end_reason := self._receive_end_reason(max(0.0, -self._clock.get_lag(until_s))):
                return end_reason
            self._run_interval(until_s)
            if time.monotonic() >= next_sample_wall_s:
                next_sample_wall_s = time.monotonic() + _SAMPLE_INTERVAL_S
                self._reap_children()
                self._measure_memory(sample_count=1)
            if self._now >= next_read_s:
                next_read_s = self._now + _TELEMETRY_READ_INTERVAL_S
                control.add_telemetry(self._tail.read_latest())
            if end_reason := control.get_end_reason(self._now):
                return end_reason

    def _run_interval(self, until_s: float) -> None:
        exchange, clock = self._exchange, self._clock
        exchange.send_grants(self._now, until_s)
        self._control.injector.advance(self._now)
        slack_s = _MAX_WAIT_LAG_S - clock.get_lag(until_s)
        exchange.collect_reports(slack_s if self._shared_air else math.inf, self._should_stop)
        exchange.advance_air(until_s)
        self._now = until_s
        excess_s = clock.get_lag(until_s) - MAX_LAG_S
        was_paused = signal.sigtimedwait({signal.SIGCONT}, 0) is not None
        if excess_s > 0:
            if self._shared_air is not None:
                self._skip_to_clock()
                self._host_stall_s += 0.0 if was_paused else self._now - until_s
            else:
                clock.postpone(excess_s)
                self._host_stall_s += excess_s * (self._mission.options.speed or 0.0)
        self._shared_time.set_time(self._now)

    def _measure_stalls(self) -> tuple[float, float]:
        """Return the mean and the largest share of the mission for which a node stalled."""
        stall_s = self._host_stall_s + (self._shared_air.stall_s if self._shared_air else 0.0)
        late_s = [self._exchange.get_late_time(node_id) for node_id in self._local_ids]
        return (
            measure_stall_share(
                stall_s + sum(late_s) / len(late_s), self._now - self._mission.start_s
            ),
            measure_stall_share(stall_s + max(late_s), self._now - self._mission.start_s),
        )

    def _should_stop(self) -> bool:
        self._reap_children()
        return self._receive_end_reason(0) is not None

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
            node_id = next(n for n, c in self._children.items() if c.process_id == process_id)
            self._forget_child(node_id)
            if exit_code := os.waitstatus_to_exitcode(status):
                self._control.invalid_reasons.append(
                    f"the process of {self._mission.names[node_id]} ended unexpectedly at "
                    f"{self._now:.1f} s with exit code {exit_code}"
                )
            if exit_code < 0 and self._restart_budgets[node_id]:
                self._restart_budgets[node_id] -= 1
                name = self._mission.names[node_id]
                _LOGGER.warning("Signal %d has killed %s, which restarts", -exit_code, name)
                self.start_node(node_id)  # At once, since the hosts' fault draws count it as up.
            else:
                self._control.injector.lost_ids.add(node_id)

    def _forget_child(self, node_id: int) -> None:
        child = self._children.pop(node_id)
        child.connection.close()
        self._paused_ids.discard(node_id)
        self._pss_bytes.pop(child.process_id, None)
        self._exchange.remove_node(node_id)

    def _measure_memory(self, sample_count: int | None = None) -> None:
        """Refresh the oldest readings of PSS, or all. Each takes about 10 ms."""
        children = (child.process_id for child in self._children.values())
        unread_ids = {os.getpid(), self._launcher_id, *children} - self._pss_bytes.keys()
        for process_id in [*unread_ids, *self._pss_bytes][:sample_count]:
            self._pss_bytes.pop(process_id, None)
            self._pss_bytes[process_id] = measure_pss(process_id)
        self._peak_pss_bytes = max(self._peak_pss_bytes, sum(self._pss_bytes.values()))

    def _stop_children(self, has_mission_ended: bool) -> None:
        self._restart_budgets.clear()
        for node_id in list(self._paused_ids):
            self.kill_node(node_id)
        for node_id, child in self._children.items():
            with contextlib.suppress(ConnectionError):
                child.connection.send(
                    (self._now, self._exchange.get_counters(node_id), has_mission_ended)
                )
        deadline_s = time.monotonic() + _SHUTDOWN_TIMEOUT_S
        while self._children and time.monotonic() < deadline_s:
            time.sleep(0.01)
            self._reap_children()
        for node_id in list(self._children):
            self.kill_node(node_id)
