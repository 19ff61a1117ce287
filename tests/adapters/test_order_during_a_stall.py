"""The order to land leaves a tablet on the UDP radio while its loop hangs in a disk call."""

import threading
from contextlib import ExitStack, suppress

import pytest

from testbed.cli.drivers import SITE
from testbed.runtime.fakes import create_hosts, wait_until
from tilemesh.adapters.clock import UptimeClock
from tilemesh.adapters.config import RadioConfig
from tilemesh.adapters.direct_radio import DatagramLink, DirectRadio
from tilemesh.nodes.factory import create_node
from tilemesh.protocol.devices import Devices
from tilemesh.protocol.flight_order import NO_ORDER, FlightOrder
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.deployment.node_config import load_config
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.launch.device_host import DeviceHost
from tilemesh.runtime.launch.files import LaunchFiles
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_world

SCOUT_ID = 4


class HostStoppedError(BaseException):
    pass


LOOP_ONLY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the blocked loop may call a driver's radio"
)


@pytest.mark.parametrize("is_thread_safe", [True, pytest.param(False, marks=LOOP_ONLY)])
def test_order_reaches_a_scout_while_the_tablets_disk_hangs(tmp_path, monkeypatch, is_thread_safe):
    if not is_thread_safe:
        monkeypatch.delattr(DirectRadio, "send_broadcast")

    def open_link(name):
        config, _ = load_config(tmp_path / "configs" / f"{name}.json")
        return DatagramLink(RadioConfig("udp"), config, scenario.radio, lambda: (0, 0, 0), stack)

    def record_tablet(node, directory, get_time):
        tablets.append((node, get_time))
        return lambda has_ended: None

    def block_sync(disk):
        is_hanging.set()
        is_released.wait()
        raise HostStoppedError

    def run_host():
        with suppress(HostStoppedError):
            host.run()

    def receive_order():
        while received := scout_link.receive_frame(0):
            scout.handle_radio_frame(now, received.frame, 1.0, 0.0)
        return scout.get_flight_order() is FlightOrder.LAND

    swarm = {"drones": 4, "navigation": "explore"}
    keys = {"duration_s": 86_400, "building": {"kind": "site", **SITE}, "swarm": swarm}
    plan_deployment(build_world(scenario := parse_scenario(keys)), create_hosts(5), tmp_path, 0)
    _, directory = load_config(tmp_path / "configs" / "tablet.json")
    plan, tablets = directory.read_plan(), []
    is_hanging, is_released = threading.Event(), threading.Event()
    with ExitStack() as stack:
        scout_link, clock = open_link("scout-004"), UptimeClock()
        devices = Devices(clock, DirectRadio(0, plan, open_link("tablet"), clock, stack))
        files = LaunchFiles(directory, plan, 0)
        host = DeviceHost(directory, files, 0, devices, None, record_tablet)
        (thread := threading.Thread(target=run_host, daemon=True)).start()
        wait_until(lambda: tablets)
        monkeypatch.setattr(SqliteDisk, "sync", block_sync)
        stack.callback(thread.join)
        stack.callback(is_released.set)
        wait_until(is_hanging.is_set)
        ((tablet, get_time),) = tablets
        platform = NodePlatform("scout", "1", None, (1.0, 1.0, 0.0), 0.0)
        scout = create_node(SCOUT_ID, files.get_plan(), platform, now := get_time())
        tablet.orders.submit_order(NO_ORDER.create_successor(now, FlightOrder.LAND))
        wait_until(receive_order, 120 if is_thread_safe else 1)
