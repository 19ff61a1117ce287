"""A radio for one node on the bench, which shares the air of the mission's other hosts."""

import math
import secrets
import time
from pathlib import Path

import numpy as np

from tilemesh.protocol.frame_radio import ReceivedFrame, SendResult, Transmission
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.radio import RadioCommand, RadioEvent, Reception, Send
from tilemesh.runtime.deployment.address_book import AddressBook
from tilemesh.runtime.deployment.deployment import read_config
from tilemesh.runtime.deployment.frame_adapter import FrameAdapter
from tilemesh.runtime.deployment.node_config import list_addresses
from tilemesh.runtime.deployment.shared_air import SharedAir, bind_listener, derive_air_key
from tilemesh.runtime.deployment.shared_clock import read_min_time
from tilemesh.runtime.launch.beacons import PLANNED_LAUNCH, BeaconKind, LaunchBeacon, encode_beacon
from tilemesh.runtime.processes.clock import WallClock
from tilemesh.runtime.radio_port import RadioPort
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import convert_to_vector
from tilemesh.world.radio.air import Air
from tilemesh.world.radio.links import Links
from tilemesh.world.radio.site import create_site_parameters


class UdpRadio:
    """Range, loss and collisions apply to it as to any node. The air does not wait for it."""

    def __init__(self, config_path: str | Path) -> None:
        config, directory = read_config(Path(config_path))
        if len(config.node_ids) != 1:
            raise ScenarioError(f"{config_path} lists several nodes; expected one node's config")
        (self.node_id,) = config.node_ids
        plan, scenario = directory.read_current_plan(), directory.read_scenario()
        self._plan, self._position = plan, plan.entrance
        self._interval_s = scenario.radio.host_interval_ms / 1000
        self._exchanged_s = -math.inf
        self._clock = WallClock(config.speed, config.start_unix_s)
        self._adapter = FrameAdapter(self.node_id, len(plan.node_ids))
        self._port = RadioPort(plan, scenario.radio, secrets.token_hex())
        self._frames = self._adapter.frames
        positions = np.array([plan.get_start_position(node_id) for node_id in plan.node_ids])
        site = create_site_parameters(scenario, plan.floor_levels_m)
        links = Links(scenario.radio, site, lambda t: positions)
        air = Air(scenario.radio, links, scenario.duration_s + scenario.drain_s)
        air.load_kernels()
        addresses, host = list_addresses(config), config.hosts[config.node_hosts[self.node_id]]
        listener = bind_listener((host.bind_address, addresses[self.node_id][1]))
        self._lower_addresses = AddressBook(addresses[: self.node_id])
        self._air = SharedAir(
            air,
            derive_air_key(plan),
            listener,
            self._lower_addresses,
            self._clock,
            lambda t: {self.node_id: self._position},
            min_time_s=read_min_time(directory, [plan.get_node_name(self.node_id)]),
            is_awaited=False,
        )
        self._air.synchronize_clock()
        self._air.power_on(self.node_id, secrets.token_hex())

    def get_time(self) -> float:
        """Return the mission time, which is negative before the launch."""
        return self._clock.get_time()

    def exchange(self, commands: list[RadioCommand], position: Vector) -> list[RadioEvent]:
        """Pass on `commands` at the next exchange with the transceiver, and return its events."""
        self._add_commands(commands, position)
        until_s = (self.get_time() // self._interval_s + 1) * self._interval_s
        time.sleep(
            max(0.0, -self._clock.get_lag(min(until_s, self._exchanged_s + self._interval_s)))
        )
        self._exchanged_s = until_s = self.get_time()
        if batch := self._port.pop_batch():
            self._air.submit(self.node_id, *batch)
        events = self._air.advance(max(0.0, round(until_s, 9))).get(self.node_id, [])
        self._port.add_events(until_s, events)
        events = list(iter(lambda: self._port.pop_event(until_s), None))
        if self._air.has_planned_launch:  # Those hosts share their time through the air instead.
            beacon = LaunchBeacon(self.node_id, BeaconKind.PLANNED, PLANNED_LAUNCH, self.get_time())
            events.insert(0, Reception(encode_beacon(self._plan, beacon), until_s, 0.0))
        return events

    def send_frame(self, transmission: Transmission, position: Vector) -> SendResult:
        """With `receive_frame`, this is the radio of a driver without `exchange_radio`."""
        self._add_commands(self._adapter.convert_transmission(transmission), position)
        return SendResult.SENT

    def receive_frame(self, timeout_s: float) -> ReceivedFrame | None:
        is_due = self.get_time() + timeout_s >= self._exchanged_s + self._interval_s
        if not self._frames and is_due:
            for event in self.exchange([], self._position):
                self._adapter.handle_event(event)
        elif not self._frames:
            time.sleep(timeout_s / self._clock.speed)
        return self._frames.popleft() if self._frames else None

    def close(self) -> None:
        self._air.close()
        self._lower_addresses.close()

    def _add_commands(self, commands: list[RadioCommand], position: Vector) -> None:
        """Raise `LimitError` for a command that the air, which all nodes share, cannot take."""
        self._position = convert_to_vector(np.array(position, np.float64))
        for command in commands:
            if isinstance(command, Send):
                self._port.reserve_slot(command)
            self._port.add_commands([command])
