"""A simulated swarm that runs only as far as a test allows, with the real viewer process.

Stepping the mission from the test makes every browser test independent of the host's speed.
"""

import math
import queue
import threading
from contextlib import suppress
from unittest import mock

from tilemesh.nodes.flight_orders import read_stored_order
from tilemesh.replication.registers.writes import Registers
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario
from tilemesh.viewer import server
from tilemesh.viewer.annotation_thread import AnnotationThread
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.world.world import build_world

_EXCHANGE_INTERVAL_S = 0.1
SCENARIO = """
duration_s = {duration_s}
drain_s = 0
[building]
floors = 2
width_m = 20
depth_m = 16
stairwells = 1
[swarm]
drones = 11
replicas = 5
hotspot_drones = 0
[sensor]
width = 48
height = 36
rate_hz = 1
"""


def build_small_world(directory, duration_s, faults=""):
    path = directory / "scenario.toml"
    path.write_text(SCENARIO.format(duration_s=duration_s) + faults)
    return build_world(load_scenario(path))


def advance_mission(swarm, tablet, t):
    """Fly to `t`, wait until the page is there too, and return the status."""
    swarm.advance_to(t)
    tablet.wait_for_state(f"state.status.t === {t}")
    return tablet.fetch_json("status")


class _SteppedAnnotations(AnnotationThread):
    """Its thread ends at once. An exchange on the wall clock would make the flights vary."""

    def _run_exchanges(self):
        pass

    def exchange_annotations(self):
        if not self._is_stopping.is_set():
            self._exchange_writes()
            self._apply_annotations()

    def stop(self, has_mission_ended=False):
        self.exchange_annotations()
        super().stop(has_mission_ended)


class SteppedSwarm:
    """The node and the viewer's file exchange writes in each mission second, and during pauses."""

    def __init__(self, world, run_directory, exchanges_registers=False):
        self.world = world
        self.endpoint = create_endpoint()
        self.t = 0.0
        self._exchanges_registers, self._operator_state = exchanges_registers, None
        self.priority_requests = []
        """For each boot of the tablet, the tiles that the viewer last passed to it."""
        self._limit_s, self._annotations = 0.0, None
        self._limits, self._reached_times = queue.Queue(), queue.Queue()
        options = RunOptions(monitor=self._wait_for_limit, tablet_hook=self._start_viewer)
        self._thread = threading.Thread(target=self._run_mission, args=(run_directory, options))
        self._thread.start()
        self._wait_for_pause()

    def advance_to(self, t):
        assert t >= self.t, f"the mission is already at {self.t} s"
        if t > self.t:
            self._limits.put(t)
            self._wait_for_pause()

    def read_stored_order(self):
        """Return the order that the viewer has passed to the tablet's node."""
        return read_stored_order(Registers(self._operator_state.stored_writes.values()))

    def stop(self):
        self._limits.put(math.nan)
        self._thread.join()

    def _wait_for_pause(self):
        self.t = self._reached_times.get()
        assert self.t is not None, "the mission has ended"

    def _run_mission(self, run_directory, options):
        try:
            simulate(self.world, run_directory, options)
        finally:
            self._reached_times.put(None)

    def _wait_for_limit(self, t, _telemetry):
        self._exchange_annotations()
        if t >= self._limit_s:
            self._reached_times.put(t)
        while t >= self._limit_s:
            with suppress(queue.Empty):
                self._limit_s = self._limits.get(timeout=_EXCHANGE_INTERVAL_S)
            self._exchange_annotations()
        return math.isnan(self._limit_s)

    def _exchange_annotations(self):
        if self._annotations:
            self._annotations.exchange_annotations()

    def _start_viewer(self, node, directory, get_time):
        boot = len(self.priority_requests)
        self.priority_requests.append([])

        def set_priority_tiles(tiles, verifies_floor):
            node.set_priority_tiles(tiles, verifies_floor)
            self.priority_requests[boot] = list(tiles)

        self._operator_state = node.operator_state if self._exchanges_registers else None
        host, port = self.endpoint.host, self.endpoint.port
        with mock.patch.object(server, "AnnotationThread", _SteppedAnnotations):
            viewer = server.start_live_viewer(
                directory,
                set_priority_tiles,
                get_time,
                host,
                port,
                approve_recoveries=node.approve_recoveries,
                operator_state=self._operator_state,
                orders=node.orders if self._exchanges_registers else None,
            )
        self._annotations = viewer._annotation_thread
        return viewer.stop
