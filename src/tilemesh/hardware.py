"""Runs one node on the caller's own sensor, pose estimate, radio and flight controller."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any, get_args

from tilemesh.protocol.devices import Clock, Devices, FlightController, Radio, Sensor
from tilemesh.protocol.frame_radio import BROADCAST, ReceivedFrame, SendResult, Transmission
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import Detection, FlightPhase, FlightState, SensorFrame
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.radio import (
    EVERY_NODE,
    RadioCommand,
    RadioEvent,
    Reception,
    ResetPeer,
    Send,
    SendOutcome,
    SendReport,
    Tune,
)
from tilemesh.runtime.launch.device_host import DeviceHost
from tilemesh.runtime.launch.files import LaunchFiles
from tilemesh.runtime.launch.membership import LaunchCommand, LaunchError
from tilemesh.runtime.node_files import claim_node_files, lock_node_files
from tilemesh.runtime.node_kernels import load_node_kernels
from tilemesh.runtime.options import TabletHook
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.software_transceiver import SoftwareTransceiver
from tilemesh.runtime.staged_update import finish_update
from tilemesh.scenario.errors import ScenarioError
from tilemesh.viewer.endpoint import Endpoint, create_endpoint

if TYPE_CHECKING:
    from tilemesh.runtime.deployment.udp_radio import UdpRadio

__all__ = [
    "BROADCAST",
    "EVERY_NODE",
    "Clock",
    "Detection",
    "Devices",
    "Endpoint",
    "FlightController",
    "FlightPhase",
    "FlightState",
    "Hardware",
    "LaunchError",
    "Radio",
    "RadioCommand",
    "RadioEvent",
    "ReceivedFrame",
    "Reception",
    "ResetPeer",
    "Send",
    "SendOutcome",
    "SendReport",
    "SendResult",
    "Sensor",
    "SensorFrame",
    "Transmission",
    "Tune",
    "UdpRadio",
    "Vector",
    "create_endpoint",
    "run_node",
]


def __getattr__(name: str) -> Any:
    """`UdpRadio` needs the simulated air, which no drone should have to load."""
    if name != "UdpRadio":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from tilemesh.runtime.deployment.udp_radio import UdpRadio

    return UdpRadio


class Hardware(ABC):
    """A drone's `Clock`, `Sensor`, `FlightController` and `Radio` as one object."""

    @abstractmethod
    def get_time(self) -> float:
        """Return the seconds since launch.

        Only a tablet's first launch takes this value. Members use the intervals between calls.
        """

    @abstractmethod
    def read_sensor(self) -> SensorFrame | None:
        """Return the newest frame, or None if there has been none since the last call."""

    @abstractmethod
    def get_position(self) -> Vector: ...

    @abstractmethod
    def get_flight_state(self) -> FlightState: ...

    @abstractmethod
    def set_waypoint(self, position: Vector, yaw_rad: float) -> None:
        """Start to fly straight to a pose and hover there, after a vertical take-off if landed."""

    @abstractmethod
    def land(self) -> None:
        """Start to descend vertically."""

    def exchange_radio(self, commands: list[RadioCommand]) -> list[RadioEvent]:
        """Give `commands` to the transceiver at its next exchange, and return its events.

        For a radio that cannot acknowledge and retry by itself, define the next three instead.
        """
        raise NotImplementedError

    def tune_radio(self, channel: int, overhears: bool) -> None:
        """Listen on `channel`. `overhears` is always False."""
        raise NotImplementedError

    def send_frame(self, transmission: Transmission) -> SendResult:
        """Return once the frame has left, or its backoff has given up."""
        raise NotImplementedError

    def receive_frame(self, timeout_s: float) -> ReceivedFrame | None:
        """Return the oldest unread radio frame, or None after `timeout_s` without one."""
        raise NotImplementedError


def run_node(
    directory: str | Path,
    name: str,
    hardware: Devices | Hardware,
    *,
    viewer: Endpoint | None = None,
    launch: LaunchCommand | None = None,
) -> None:
    """Run the node `name` of a directory from `tilemesh plan`, until the mission ends.

    The devices set the limits: no radio, memory or compute budget is enforced. The tablet serves
    its page at `viewer`, which comes from `create_endpoint`. If it finds records but hears no
    swarm, it raises `LaunchError` unless `launch` is "resume" or "new".
    """
    with claim_node(directory, name, viewer, launch) as run_on_devices:
        run_on_devices(hardware)


@contextmanager
def claim_node(
    directory: str | Path, name: str, viewer: Endpoint | None, launch: LaunchCommand | None
) -> Iterator[Callable[[Devices | Hardware], None]]:
    """Check and lock the node's files, and yield the function that runs it.

    Open the devices inside this context, so that a refused start has touched none.
    """
    run_directory = RunDirectory(directory)
    finish_update(run_directory.path)
    plan = run_directory.read_current_plan()
    names = plan.list_names(plan.node_ids)
    if name not in names:
        raise ScenarioError(
            f"name is {name!r}; expected {', '.join(plan.list_names(plan.tablet_ids))}, or "
            f"{names[1]} to {names[plan.drone_ids[-1]]}"
        )
    if launch not in (None, *get_args(LaunchCommand)):
        raise ScenarioError(f'launch is {launch!r}; expected "new", "resume" or None')
    node_id = names.index(name)
    is_tablet = node_id in plan.tablet_ids
    if (viewer or launch) and not is_tablet:
        raise ScenarioError(f"name is {name!r}; only the tablet can have a viewer or a launch")
    if launch == "new" and (plan.sortie.number or plan.joined):
        raise ScenarioError(f'{directory} has later sorties; plan again for a "new" launch')
    if launch == "new" and node_id != TABLET_ID:  # Two that start at once would each launch.
        raise ScenarioError(f'name is {name!r}; only tablet 0 can start a "new" launch')
    files = LaunchFiles(run_directory, plan, node_id)
    if files.record is None or files.record.replaced_launch_id is None:
        claim_node_files(run_directory, files.get_plan(), (node_id,))

    def run_on_devices(devices: Devices | Hardware) -> None:
        if not isinstance(devices, Devices):
            devices = _split_hardware(devices, node_id, plan)
        if not (is_tablet or (devices.sensor and devices.flight)):
            raise ScenarioError(f"name is {name!r}; a drone's Devices need a sensor and a flight")
        DeviceHost(run_directory, files, node_id, devices, launch, hook).run()

    with lock_node_files(run_directory, plan, (node_id,)), ExitStack() as stack:
        hook = _prepare_node(plan, is_tablet, viewer, stack)
        yield run_on_devices


def _split_hardware(hardware: Hardware, node_id: int, plan: MissionPlan) -> Devices:
    radio: Radio = hardware
    if type(hardware).exchange_radio is Hardware.exchange_radio:
        radio = SoftwareTransceiver(node_id, plan, hardware, hardware.get_time)
    return Devices(hardware, radio, hardware, hardware)


def _prepare_node(
    plan: MissionPlan, is_tablet: bool, viewer: Endpoint | None, stack: ExitStack
) -> TabletHook | None:
    """Load the node's kernels, and its page's at the same time. Return a tablet's hook."""
    if not is_tablet:
        load_node_kernels(plan)
        return None
    from tilemesh.viewer.annotation_thread import start_annotation_thread
    from tilemesh.viewer.server import create_viewer_hook
    from tilemesh.viewer.server_process import preload_server

    server = stack.enter_context(preload_server()) if viewer else None
    load_node_kernels(plan)
    if viewer is None or server is None:
        return start_annotation_thread
    server.wait_for_kernels()
    return create_viewer_hook(viewer, preloaded_server=server)
