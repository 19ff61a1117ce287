"""Runs a node on a driver's devices: it awaits a launch, and boots the node in it."""

import itertools
import logging
import sqlite3
from typing import Final

from msgspec.structs import replace

from tilemesh.protocol.devices import Devices
from tilemesh.protocol.hardware import FlightPhase, FlightState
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
from tilemesh.runtime.launch.node_boot import NodeBoot
from tilemesh.runtime.options import TabletHook
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

_SAVE_INTERVAL_S: Final = 1.0
"""Less than a tablet listens before it resumes, so that it repeats no mission time."""
_BOOT_RETRY_DELAY_S: Final = 0.5
_TOKEN_COUNT: Final = 1 << 16
_logger = logging.getLogger(__name__)


class DeviceHost:
    def __init__(
        self,
        directory: RunDirectory,
        files: LaunchFiles,
        node_id: int,
        devices: Devices,
        command: LaunchCommand | None,
        tablet_hook: TabletHook | None,
    ) -> None:
        """The caller has locked the node's files."""
        self._directory, self._files, self._node_id = directory, files, node_id
        self._devices = devices
        self._tablet_hook, self._plan = tablet_hook, files.get_plan()
        self._name, scenario = self._plan.get_node_name(node_id), directory.read_scenario()
        self._duration_s, self._end_s = scenario.duration_s, scenario.duration_s + scenario.drain_s
        self._readings = ReadingFilter(self._plan, scenario.sensor.range_m)
        self._is_tablet = node_id in self._plan.tablet_ids
        if (record := files.record) and self._is_tablet and record.replaced_launch_id is None:
            stored_s = read_min_time(directory, [self._name])  # Its statuses are ordered by time.
            record = replace(record, mission_s=max(record.mission_s, stored_s))
        self._clock = MonotonicClock(devices.clock.get_time)
        self._membership = Membership(
            node_id, self._plan, record, command, self._clock, self._end_s
        )
        self._boot: NodeBoot | None = None
        self._boot_count, self._save_at, self._boot_retry_at = 0, 0.0, 0.0
        self._commands: list[RadioCommand] = []
        self._tokens = itertools.cycle(range(_TOKEN_COUNT))
        self._sends: dict[int, tuple[NodeBoot | None, int]] = {}
        """By the transceiver's token, the boot that sent the frame, and its own token."""

    def run(self) -> None:
        """Return at the end of the mission."""
        has_ended = False
        try:
            while not self._boot or self._read_time() < self._end_s:
                self._run_cycle()
                if self._is_boot_due and self._clock.timer_s >= self._boot_retry_at:
                    self._start_boot()
            self._save_time()
            self._boot.write_last_telemetry(self._read_time())
            self._boot.land_drone()
            has_ended = True
        finally:
            if self._boot:
                self._boot.close(has_ended)

    @property
    def _is_boot_due(self) -> bool:
        return self._boot_count != self._membership.boot_count

    def _read_time(self) -> float:
        self._clock.update_time()
        return self._membership.get_time()

    def _start_boot(self) -> None:
        membership = self._membership
        if (late_s := membership.get_time() - self._end_s) >= 0:
            self._land_unsteered_drone()
            raise ScenarioError(
                f"the mission ended {late_s:.0f} s before {self._name} was ready. "
                'Correct get_time(), or start the tablet with launch="new"'
            )
        if self._boot:
            self._boot.write_last_telemetry(self._boot.get_time(), is_running=True)
            self._boot.close()
            self._commands.append(Tune(0))
        self._boot = None
        try:
            self._files.enter_launch(membership.create_record(), membership.has_launched)
            self._boot = boot = NodeBoot(
                self._directory,
                replace(self._files.get_plan(), duration_s=self._duration_s),
                self._node_id,
                self._devices,
                self._readings,
                self._read_time(),
                membership,
                self._clock.elapsed_s,
            )
        except (OSError, ScenarioError) as error:
            if not isinstance(error.__cause__ or error, OSError | sqlite3.Error):
                raise
            _logger.warning("%s cannot boot, and will retry: %s", self._name, error)
            self._boot_retry_at = self._clock.timer_s + _BOOT_RETRY_DELAY_S
            return
        self._boot_count = membership.boot_count
        if self._tablet_hook:
            boot.start_hook(self._tablet_hook, boot.get_time)

    def _save_time(self) -> None:
        membership, self._save_at = self._membership, self._clock.timer_s + _SAVE_INTERVAL_S
        if membership.state is State.MEMBER:
            self._files.save_time(membership.create_record())

    def _run_cycle(self) -> None:
        membership = self._membership
        if self._boot:
            self._run_node(self._boot)
        commands, self._commands = self._commands, []
        self._clock.update_time()
        has_beacon = any(sender is None for sender, _ in self._sends.values())
        has_room = len(self._sends) < QUEUE_FRAMES and not has_beacon
        # A tablet announces no launch before it has stored the record of it.
        if has_room and not self._is_boot_due and (beacon := membership.pop_beacon()):
            commands.append(self._register_send(None, create_broadcast(self._plan, beacon)))
        for event in self._devices.radio.exchange_radio(commands):
            self._handle_event(self._readings.filter_event(event))
        if membership.state is State.WAITING:
            self._clock.update_time()
            state = self._read_flight_state()
            membership.poll(state is not None and state.phase is FlightPhase.FLYING)
            if membership.is_overdue:
                self._land_unsteered_drone()

    def _read_flight_state(self) -> FlightState | None:
        flight = self._devices.flight
        return self._readings.filter_state(flight.get_flight_state()) if flight else None

    def _land_unsteered_drone(self) -> None:
        """No node runs after the end of the mission, so its drone would hover."""
        flight, state = self._devices.flight, self._read_flight_state()
        is_hovering = state and state.phase is FlightPhase.FLYING and not state.has_autopilot
        if flight and is_hovering and not self._is_tablet:
            flight.land()

    def _run_node(self, boot: NodeBoot) -> None:
        """A frame is cancelled outside a launch, and while an earlier boot fills the queue."""
        if self._clock.timer_s >= self._save_at:
            self._save_time()
        for command in boot.run_cycle(self._read_time):
            if not isinstance(command, Send):
                self._commands.append(command)
            elif self._membership.state is State.MEMBER and len(self._sends) < QUEUE_FRAMES:
                self._commands.append(self._register_send(boot, command))
            else:
                boot.receive(boot.get_time(), [SendReport(command.token, SendOutcome.CANCELLED)])

    def _register_send(self, boot: NodeBoot | None, send: Send) -> Send:
        token = next(token for token in self._tokens if token not in self._sends)
        self._sends[token] = boot, send.token
        return replace(send, token=token)

    def _handle_event(self, event: RadioEvent) -> None:
        is_current = not self._is_boot_due
        boot = self._boot if is_current and self._membership.state is State.MEMBER else None
        if not isinstance(event, Reception):
            sender, token = self._sends.pop(event.token, (None, 0))
            if boot and sender is boot:
                boot.receive(boot.get_time(), [replace(event, token=token)])
        elif beacon := decode_beacon(self._plan, event.frame):
            self._clock.update_time()
            self._membership.handle_beacon(beacon)
        elif boot:
            ended_at = self._read_time() - max(0.0, self._clock.driver_s - event.t)
            boot.receive(boot.get_time(), [replace(event, t=ended_at)])
