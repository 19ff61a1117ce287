"""Runs a node on a driver's devices: it awaits a launch, and boots the node in it."""

import itertools
from collections.abc import Callable
from contextlib import ExitStack
from typing import Final

from msgspec.structs import replace

from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.radio import (
    QUEUE_FRAMES,
    RadioCommand,
    RadioEvent,
    Reception,
    Send,
    SendOutcome,
    SendReport,
    Tune,
)
from tilemesh.runtime.deployment.shared_clock import read_min_time
from tilemesh.runtime.driver_readings import ReadingFilter
from tilemesh.runtime.launch.beacons import create_broadcast, decode_beacon
from tilemesh.runtime.launch.clock import MonotonicClock
from tilemesh.runtime.launch.files import LaunchFiles
from tilemesh.runtime.launch.membership import LaunchCommand, Membership, State
from tilemesh.runtime.launch.node_boot import Devices, NodeBoot
from tilemesh.runtime.options import TabletHook
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

_SAVE_INTERVAL_S: Final = 1.0
"""Less than a tablet listens before it resumes, so that it repeats no mission time."""
_TOKEN_COUNT: Final = 1 << 16


class DeviceHost:
    def __init__(
        self,
        directory: RunDirectory,
        files: LaunchFiles,
        node_id: int,
        devices: Devices,
        exchange_radio: Callable[[list[RadioCommand]], list[RadioEvent]],
        command: LaunchCommand | None,
        tablet_hook: TabletHook | None,
    ) -> None:
        """The caller has locked the node's files."""
        self._directory, self._files, self._node_id = directory, files, node_id
        self._devices, self._exchange_radio = devices, exchange_radio
        self._tablet_hook, self._plan = tablet_hook, files.get_plan()
        self._name, scenario = self._plan.get_node_name(node_id), directory.read_scenario()
        self._duration_s, self._end_s = scenario.duration_s, scenario.duration_s + scenario.drain_s
        self._readings = ReadingFilter(self._plan, scenario.sensor.range_m)
        self._is_tablet = node_id in self._plan.tablet_ids
        if (record := files.record) and self._is_tablet and record.replaced_launch_id is None:
            stored_s = read_min_time(directory, [self._name])  # Its statuses are ordered by time.
            record = replace(record, mission_s=max(record.mission_s, stored_s))
        self._clock = MonotonicClock(devices.get_time)
        self._membership = Membership(
            node_id, self._is_tablet, record, command, self._clock, self._end_s
        )
        self._boot: NodeBoot | None = None
        self._boot_count, self._save_at, self._has_ended = 0, 0.0, False
        self._tokens = itertools.cycle(range(_TOKEN_COUNT))
        self._sends: dict[int, tuple[NodeBoot | None, int]] = {}
        """By the transceiver's token, the boot that sent the frame, and its own token."""

    def run(self) -> None:
        """Return at the end of the mission."""
        with ExitStack() as boot_stack:
            while not self._boot or self._boot.update_time() < self._end_s:
                self._run_cycle()
                if self._boot_count != self._membership.boot_count:
                    self._start_boot(boot_stack)
            self._save_time()
            self._boot.write_telemetry(is_running=False)
            state = self._boot.platform.get_flight_state()
            if not (self._is_tablet or state.has_autopilot) and state.phase is FlightPhase.FLYING:
                self._devices.land()
            self._has_ended = True

    def _read_time(self) -> float:
        self._clock.update_time()
        return self._membership.get_time()

    def _start_boot(self, stack: ExitStack) -> None:
        membership = self._membership
        if (late_s := membership.get_time() - self._end_s) >= 0:
            raise ScenarioError(
                f"the mission ended {late_s:.0f} s before {self._name} was ready. "
                'Correct get_time(), or start the tablet with launch="new"'
            )
        if self._boot:
            self._boot.write_telemetry()
            stack.close()
            for command in self._boot.platform.radio_commands:  # A failing disk has held them.
                if isinstance(command, Send):
                    del self._sends[command.token]
        is_restart, self._boot_count = self._boot is not None, membership.boot_count
        self._files.enter_launch(membership.create_record(), membership.has_launched)
        self._boot = boot = NodeBoot(
            self._directory,
            replace(self._files.get_plan(), duration_s=self._duration_s),
            self._node_id,
            self._devices,
            self._readings,
            self._read_time,
            membership.has_launched,
            self._clock.elapsed_s,
            stack,
        )
        if is_restart:
            boot.platform.radio_commands.insert(0, Tune(0))
        if self._tablet_hook:
            node_directory = self._directory.get_node_directory(self._name)
            if stop_hook := self._tablet_hook(boot.node, node_directory, lambda: boot.platform.now):
                stack.callback(lambda: stop_hook(self._has_ended))

    def _save_time(self) -> None:
        membership, self._save_at = self._membership, self._clock.timer_s + _SAVE_INTERVAL_S
        if membership.state is State.MEMBER:
            self._files.save_time(membership.create_record())

    def _run_cycle(self) -> None:
        membership, commands = self._membership, self._poll_node()
        self._clock.update_time()
        if len(self._sends) < QUEUE_FRAMES and (beacon := membership.pop_beacon()):
            commands.append(self._register_send(None, create_broadcast(self._plan, beacon)))
        for event in map(self._readings.filter_event, self._exchange_radio(commands)):
            self._handle_event(event)
        if membership.state is State.WAITING:
            self._clock.update_time()
            state = self._readings.filter_state(self._devices.get_flight_state())
            membership.poll(state.phase is FlightPhase.FLYING)

    def _poll_node(self) -> list[RadioCommand]:
        """One slot of the transceiver stays free for a launch beacon."""
        if (boot := self._boot) is None:
            return []
        if self._clock.timer_s >= self._save_at:
            self._save_time()
        boot.poll()
        while len(self._sends) < QUEUE_FRAMES - 1:
            if (send := boot.node.pop_transmission(now := boot.update_time())) is None:
                break
            if self._membership.state is State.MEMBER:
                boot.platform.radio_commands.append(self._register_send(boot, send))
            else:
                boot.node.handle_send_report(now, SendReport(send.token, SendOutcome.CANCELLED))
                break
        return boot.pop_commands()

    def _register_send(self, boot: NodeBoot | None, send: Send) -> Send:
        token = next(token for token in self._tokens if token not in self._sends)
        self._sends[token] = boot, send.token
        return replace(send, token=token)

    def _handle_event(self, event: RadioEvent) -> None:
        is_current = self._boot_count == self._membership.boot_count
        boot = self._boot if is_current and self._membership.state is State.MEMBER else None
        if not isinstance(event, Reception):
            sender, token = self._sends.pop(event.token, (None, 0))
            if boot and sender is boot:
                boot.node.handle_send_report(boot.update_time(), replace(event, token=token))
        elif beacon := decode_beacon(self._plan, event.frame):
            self._clock.update_time()
            self._membership.handle_beacon(beacon)
        elif boot:
            now = boot.update_time()
            age_s = max(0.0, self._clock.driver_s - event.t)
            boot.node.handle_radio_frame(now, event.frame, event.distance_m, age_s)
