"""Runs one node of a planned directory on the devices of a devices file."""

import logging
import math
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Final

from tilemesh.adapters.clock import UptimeClock, create_node_clock
from tilemesh.adapters.config import DevicesConfig, load_devices
from tilemesh.adapters.direct_radio import DatagramLink, DirectRadio
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.supervised_sensor import SupervisedSensor
from tilemesh.hardware import Devices, Endpoint, FlightPhase, Vector, claim_node
from tilemesh.protocol.joined_plan import select_team_plan
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.deployment.node_config import load_config
from tilemesh.runtime.launch.files import LaunchFiles
from tilemesh.runtime.launch.membership import LaunchCommand
from tilemesh.runtime.node_kernels import load_node_kernels
from tilemesh.runtime.software_transceiver import load_transceiver_kernels
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.extras import require_extra
from tilemesh.scenario.schema import SensorSection

if TYPE_CHECKING:
    from tilemesh.adapters.mavlink.flight import MavlinkFlight

READY_TEXT: Final = "devices are ready"
_logger = logging.getLogger(__name__)


def load_adapter_kernels(plan: MissionPlan) -> None:
    """Compiling blocks every thread, so no autopilot may depend on one yet."""
    load_node_kernels(plan)
    load_transceiver_kernels()


class AdapterNode:
    def __init__(self, config_path: Path, devices_path: Path) -> None:
        """Raise `ScenarioError` for bad input, before any device is opened."""
        self._config, self.directory = load_config(config_path)
        self._devices, self._plan = load_devices(devices_path), self.directory.read_current_plan()
        if len(self._config.node_ids) != 1:
            raise ScenarioError(
                f"{config_path} lists {len(self._config.node_ids)} nodes; with --devices, pass one "
                "node's config, such as configs/tablet.json"
            )
        (self._node_id,), plan = self._config.node_ids, self._plan
        self.name = plan.get_node_name(self._node_id)
        is_tablet = self._node_id in plan.tablet_ids
        self.tablet_number = plan.tablet_ids.index(self._node_id) if is_tablet else None
        if plan.navigation.mode != "explore" or plan.navigation.autopilot_count:
            raise ScenarioError(
                f'{self.directory.path}: --devices needs a plan with swarm.navigation = "explore" '
                "and no swarm.hotspot_drones"
            )
        if not is_tablet:
            for key in ("frame", "flight", "sensor"):
                if getattr(self._devices, key) is None:
                    raise ScenarioError(f"{devices_path}: {self.name} needs the table [{key}]")
            require_extra("mavlink", 'flight.kind = "mavlink"')
            require_extra("ros", 'sensor.kind = "ros2"')

    def run(
        self, viewer: Endpoint | None, launch: LaunchCommand | None, report: Callable[[str], None]
    ) -> str | None:
        """Return at the end of the mission, with the failure of a device if there was one.

        After such a failure the node keeps its radio and its data. Whatever ends this call, a drone
        that still follows its node lands.
        """
        plan, scenario, flight, sensor = self._plan, self.directory.read_scenario(), None, None
        start_position = plan.get_start_position(self._node_id)

        def get_position() -> Vector:
            return flight.get_position() if flight else start_position

        with ExitStack() as stack:
            # Closing the autopilot lands the drone, so it is opened after all that can be refused.
            run_on_devices = stack.enter_context(
                claim_node(self.directory.path, self.name, viewer, launch)
            )
            load_adapter_kernels(plan)
            link = DatagramLink(
                self._devices.radio, self._config, scenario.radio, get_position, stack, plan
            )
            record = (
                None if launch == "new" else LaunchFiles(self.directory, plan, self._node_id).record
            )
            if self.tablet_number is None:
                flight, sensor = _open_drone(
                    self._devices, select_team_plan(plan, self._node_id), scenario.sensor, stack
                )
            link.discard_frames()
            clock = create_node_clock(record, warns_of_outage=launch == "resume")
            radio = DirectRadio(self._node_id, plan, link, clock, stack)
            report(f"{self.name}'s {READY_TEXT}, on UDP {link.address[0]}:{link.address[1]}")
            run_on_devices(Devices(clock, radio, sensor, flight))
        return flight.failure if flight else None


def _open_drone(
    config: DevicesConfig, plan: MissionPlan, section: SensorSection, stack: ExitStack
) -> tuple["MavlinkFlight", SupervisedSensor]:
    from tilemesh.adapters.mavlink.flight import MavlinkFlight
    from tilemesh.adapters.ros.sensor import RosSensor

    assert config.frame and config.flight and config.sensor  # noqa: PT018
    frame, navigation = LocalFrame(config.frame), plan.navigation
    camera = RosSensor(config.sensor, frame, section, UptimeClock())
    flight = MavlinkFlight(config.flight, frame, navigation, stack)
    sensor = SupervisedSensor(camera, flight, config.sensor, navigation.speed_m_s)
    sensor.wait_until_ready(config.startup_timeout_s)
    offset_m = math.dist(flight.get_position()[:2], plan.entrance[:2])
    is_landed = flight.get_flight_state().phase is FlightPhase.LANDED
    if is_landed and offset_m > navigation.surveyed_radius_m:
        _logger.warning(
            "frame.origin: the drone stands %.1f m from the entrance, beyond "
            "swarm.surveyed_radius_m. A scout writes from there only once it has matched the map.",
            offset_m,
        )
    return flight, sensor
