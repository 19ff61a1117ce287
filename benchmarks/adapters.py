"""Each adapter at its device's real rate, against a device in another process on loopback.

python -m benchmarks.adapters [radio | mavlink | ros]
"""

import math
import multiprocessing
import sys
import tempfile
import time
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import numpy as np
from pymavlink.dialects.v20 import common as mavlink

from testbed.adapters.cameras import WallCamera, create_sensor_config
from testbed.adapters.vehicles import FRAME, UdpDrone
from testbed.cli.drivers import SITE
from testbed.runtime.fakes import create_hosts, wait_until
from tilemesh.adapters.clock import UptimeClock
from tilemesh.adapters.config import FlightConfig, RadioConfig
from tilemesh.adapters.direct_radio import DatagramLink, DirectRadio
from tilemesh.adapters.local_frame import LocalFrame
from tilemesh.adapters.mavlink.flight import MavlinkFlight
from tilemesh.adapters.ros.sensor import RosSensor
from tilemesh.mujoco_swarm.autopilot import Estimate
from tilemesh.protocol.mission import NavigationSpec
from tilemesh.protocol.radio import QUEUE_FRAMES, ResetPeer, Send, SendOutcome, SendReport
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.deployment.node_config import load_config
from tilemesh.scenario.loader import parse_scenario
from tilemesh.scenario.schema import SensorSection
from tilemesh.world.world import build_world

DURATION_S = 10.0
CYCLE_S = 0.02


@contextmanager
def start_device(function, *arguments):
    """Yield a connection to the device's process, which gets the other end first."""
    context = multiprocessing.get_context("spawn")
    connection, device_connection = context.Pipe()
    (process := context.Process(target=function, args=(device_connection, *arguments))).start()
    try:
        yield connection
    finally:
        process.kill()
        process.join()


def run_cycles(run_cycle):
    """Return the share of a core that this process has used."""
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    while time.monotonic() < start_s + DURATION_S:
        run_cycle()
    return (time.process_time() - start_cpu_s) / DURATION_S


def open_radio(path, node_id, stack):
    config, directory = load_config(path / "configs" / f"replica-00{node_id}.json")
    air, radio_config = directory.read_scenario().radio, RadioConfig("udp", emulates_air=True)
    link = DatagramLink(radio_config, config, air, lambda: (0, 0, 0), stack)
    radio = DirectRadio(node_id, directory.read_plan(), link, UptimeClock(), stack)
    radio.exchange_radio([ResetPeer(3 - node_id, True)])
    return radio


def run_receiver(connection, path):
    radio = open_radio(path, 2, ExitStack())
    connection.send(None)
    while True:
        radio.exchange_radio([])


def measure_radio(bitrate_kbit_s, loss):
    def run_cycle():
        sends = [Send(0, 2, b"\x40\x01" + bytes(246))] * (QUEUE_FRAMES - counts["queued"])
        reports = [item for item in radio.exchange_radio(sends) if isinstance(item, SendReport)]
        counts["queued"] += len(sends) - len(reports)
        counts["delivered"] += sum(item.outcome is SendOutcome.DELIVERED for item in reports)

    document = {"building": {"kind": "site", **SITE}, "swarm": {"drones": 4}}
    scenario = parse_scenario(
        document | {"radio": {"bitrate_kbit_s": bitrate_kbit_s, "loss": loss}}
    )
    counts = {"queued": 0, "delivered": 0}
    with ExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        plan_deployment(build_world(scenario), create_hosts(5), path, 0)
        stack.enter_context(start_device(run_receiver, path)).recv()
        radio = open_radio(path, 1, stack)
        cpu_share = run_cycles(run_cycle)
        sent_kbit_s = sum(radio.get_counters()["sent_bytes"].values()) * 8e-3 / DURATION_S
    print(
        f"radio, {bitrate_kbit_s} kbit/s, loss {loss}: sent {sent_kbit_s:.0f} kbit/s, delivered "
        f"{counts['delivered'] * 248 * 8e-3 / DURATION_S:.0f} kbit/s, {cpu_share:.1%} of a core"
    )


def run_autopilot(connection):
    drone = UdpDrone()
    connection.send(drone.connection)
    connection.recv()
    connection.send(drone.autopilot.max_setpoint_gap_s)
    drone.is_muted, muted_s = True, time.monotonic()
    while drone.autopilot.is_guided:
        time.sleep(0.001)
    connection.send(time.monotonic() - muted_s)


def measure_mavlink(is_node_busy):
    def run_cycle():
        flight.get_flight_state()
        flight.set_waypoint((math.sin(time.monotonic()), 1.0, 1.0), 0.0)
        sum(range(100_000)) if is_node_busy else time.sleep(CYCLE_S)

    with ExitStack() as stack:
        connection = stack.enter_context(start_device(run_autopilot))
        config = FlightConfig("mavlink", connection.recv())
        flight = MavlinkFlight(config, LocalFrame(FRAME), NavigationSpec(), stack)
        wait_until(lambda: flight.describe_wait() is None)
        flight.set_waypoint((1.0, 1.0, 1.0), 0.0)
        wait_until(lambda: flight.is_following)
        cpu_share = run_cycles(run_cycle)
        connection.send(None)
        gap_s, delay_s = connection.recv(), connection.recv()
    print(
        f"MAVLink {mavlink.WIRE_PROTOCOL_VERSION}, {'busy' if is_node_busy else 'idle'} node: "
        f"longest gap between setpoints {gap_s * 1000:.0f} ms, landing {delay_s:.2f} s after the "
        f"last pose, {cpu_share:.1%} of a core"
    )


def run_camera(connection, config, shape):
    estimate = Estimate(np.zeros(3), np.zeros(3), 0, 0, 0)
    with closing(WallCamera(config, lambda: estimate, shape, rate_hz=30, poses_per_frame=7)):
        connection.recv()


def measure_ros(shape, rate_hz, is_reliable):
    def run_cycle():
        start_s = time.perf_counter()
        if sensor.read_sensor():
            durations_s.append(time.perf_counter() - start_s)
        time.sleep(CYCLE_S)

    config, durations_s = (
        create_sensor_config(color_topic="/bench/color", is_reliable=is_reliable),
        [],
    )
    sensor = RosSensor(config, LocalFrame(FRAME), SensorSection(rate_hz=rate_hz), UptimeClock())
    with start_device(run_camera, config, shape):
        wait_until(sensor.read_sensor)
        cpu_share = run_cycles(run_cycle)
    print(
        f"ROS 2, {shape[1]} x {shape[0]} depth and colour at 30 Hz, poses at 210 Hz, "
        f"{'reliable' if is_reliable else 'best effort'}: {len(durations_s) / DURATION_S:.1f} of "
        f"{rate_hz} frames/s, median {np.median(durations_s) * 1000:.1f} ms each, "
        f"{cpu_share:.1%} of a core"
    )


def main(names):
    if "radio" in names:
        for arguments in ((250, 0), (250, 0.3), (2000, 0)):
            measure_radio(*arguments)
    if "mavlink" in names:
        for is_node_busy in (False, True):
            measure_mavlink(is_node_busy)
    if "ros" in names:
        for arguments in (
            ((480, 640), 2, False),
            ((480, 640), 30, False),
            ((720, 1280), 2, False),
            ((720, 1280), 2, True),
        ):
            measure_ros(*arguments)


if __name__ == "__main__":
    main(sys.argv[1:] or ("radio", "mavlink", "ros"))
