"""Runs bare meshes in virtual time over half-duplex lossy radios, without the layers above."""

import heapq
import itertools
import math
import random
from collections import Counter, defaultdict

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES, MissionPlan, RadioSpec, Station
from tilemesh.runtime.radio_budget import RadioBudget
from tilemesh.world.radio.links import LossProcess


def create_plan(positions, scout_count=0, frame_bytes=250, landing_times=None, key=b"secret"):
    """Return a plan with the tablet at `positions[0]` and a replica at each other position."""
    times = landing_times or [0.0] * len(positions)
    return MissionPlan(
        key=key,
        grid=TileGrid((0.0, 0.0, 0.0), (1, 1, 1)),
        floor_levels_m=tuple(3.0 * floor for floor in range(12)),
        entrance=positions[0],
        replica_count=len(positions) - 1,
        stations=tuple(map(Station, positions, times)),
        drone_count=len(positions) - 1 + scout_count,
        radio=RadioSpec(frame_bytes=frame_bytes),
    )


def list_chain_positions(count):
    return [(30.0 * index, 0.0, 0.0) for index in range(count)]


def list_building_positions(floor_count=12, side_count=2):
    """Return the tablet's position, then a square grid of replicas on each floor."""
    return [(32.0, 4.0, 0.5)] + [
        (16.0 + 32 * x, 16.0 + 32 * y, 3.0 * floor + 0.5)
        for floor in range(floor_count)
        for y in range(side_count)
        for x in range(side_count)
    ]


class Host:
    """One node's platform and radio."""

    def __init__(self, testbed, node_id):
        self.testbed = testbed
        self.node_id = node_id
        self.random = random.Random(testbed.random.random())
        self.clock_offset_s = 0.0
        self.mesh = None
        self.radio = RadioBudget(testbed.plan.radio)
        self.losses = LossProcess(testbed.burst_frames, testbed.random)
        self.sending_until = 0.0
        self.timer_at = math.inf
        self.air_bytes = 0
        self.peak_memory_bytes = 0

    @property
    def now(self):
        return self.testbed.now + self.clock_offset_s

    def get_position(self):
        stations = self.testbed.plan.stations
        if self.node_id < len(stations):
            return stations[self.node_id].position
        return self.testbed.scout_path(self.node_id, self.testbed.now)


class Testbed:
    __test__ = False

    def __init__(self, plan, seed=1, loss=0.3, burst_frames=1, duplicate=0.0, reorder=0.0,
                 scout_path=None):  # fmt: skip
        self.plan = plan
        self.random = random.Random(seed)
        self.loss, self.burst_frames = loss, burst_frames
        self.duplicate, self.reorder = duplicate, reorder
        self.scout_path = scout_path
        self.now = 0.0
        self.cut_links = set()
        """(sender, recipient) pairs between which no frame passes."""
        self.deliveries = defaultdict(list)
        """By recipient: (time, source, payload)."""
        self.on_delivery = None
        self.on_transmission = None
        self.counts = Counter()
        self._events = []
        self._order = itertools.count()
        self.hosts = [Host(self, node_id) for node_id in range(plan.drone_count + 1)]
        for host in self.hosts:
            self.start_node(host.node_id)

    def get_mesh(self, node_id):
        return self.hosts[node_id].mesh

    def start_node(self, node_id):
        host = self.hosts[node_id]
        host.mesh = Mesh(node_id, self.plan, host, host.now)
        self._set_timer(host, self.now)

    def crash_node(self, node_id):
        self.hosts[node_id].mesh = None

    def cut_between(self, first_ids, second_ids):
        for first, second in itertools.product(first_ids, second_ids):
            self.cut_links |= {(first, second), (second, first)}

    def send(self, source, destination, payload, traffic_class, **options):
        host = self.hosts[source]
        self._set_timer(host, self.now)
        return host.mesh.send(host.now, destination, payload, traffic_class, **options)

    def multicast(self, source, destinations, payload, traffic_class):
        host = self.hosts[source]
        self._set_timer(host, self.now)
        return host.mesh.multicast(host.now, destinations, payload, traffic_class)

    def repeat(self, interval_s, action):
        """Call `action` every `interval_s`, starting at a random phase."""

        def run_action():
            action()
            self._schedule(self.now + interval_s, run_action)

        self._schedule(self.now + self.random.random() * interval_s, run_action)

    def run_for(self, duration_s):
        end = self.now + duration_s
        while self._events and self._events[0][0] <= end:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
        self.now = end

    def inject_frame(self, node_id, frame):
        host = self.hosts[node_id]
        if host.mesh is None:
            return
        for source, payload in host.mesh.handle_frame(host.now, frame):
            self.deliveries[node_id].append((self.now, source, payload))
            if self.on_delivery:
                self.on_delivery(node_id, source, payload)
        self._drive_node(host)

    def sum_counter(self, name):
        return sum(host.mesh.get_status().get(name, 0) for host in self.hosts if host.mesh)

    def _schedule(self, at, action, *arguments):
        heapq.heappush(self._events, (at, next(self._order), action, arguments))

    def _set_timer(self, host, at):
        if at < host.timer_at:
            host.timer_at = at
            self._schedule(at, self._fire_timer, host, at)

    def _fire_timer(self, host, at):
        if at == host.timer_at:
            host.timer_at = math.inf
            self.counts["wakeups"] += 1
            if host.mesh:
                self._drive_node(host)

    def _drive_node(self, host):
        mesh = host.mesh
        mesh.poll(host.now)
        if self.now >= host.sending_until and (transmission := mesh.pop_transmission(host.now)):
            self._transmit_frame(host, transmission)
        host.peak_memory_bytes = max(host.peak_memory_bytes, mesh.get_memory_bytes())
        if self.now < host.sending_until:
            self._set_timer(host, host.sending_until)
        else:
            assert mesh.get_deadline() > host.now
            self._set_timer(host, mesh.get_deadline() - host.clock_offset_s + 1e-9)

    def _transmit_frame(self, host, transmission):
        frame = transmission.frame
        assert len(frame) <= self.plan.radio.frame_bytes
        self.counts["frames"] += 1
        if self.on_transmission:
            self.on_transmission(host.node_id, transmission)
        host.air_bytes += len(frame) + FRAME_OVERHEAD_BYTES
        host.sending_until = end = host.radio.reserve_send(self.now, len(frame), ())
        for node_id in transmission.recipients:
            self._schedule(end, self._receive_frame, host, self.hosts[node_id], frame)

    def _receive_frame(self, sender, host, frame):
        radio, pair = self.plan.radio, (sender.node_id, host.node_id)
        distance_m = self.plan.compute_radio_distance(sender.get_position(), host.get_position())
        if host.mesh is None or distance_m > radio.range_m or pair in self.cut_links:
            return
        end = host.radio.reserve_receive(self.now, sender.node_id, self.now, len(frame), ())
        if end is None:
            self.counts["overflows"] += 1
            return
        host.air_bytes += len(frame) + FRAME_OVERHEAD_BYTES
        if host.losses.draw_loss(sender.node_id, self.loss):
            return
        for _ in range(1 + (self.random.random() < self.duplicate)):
            delay_s = self.random.uniform(0, 0.25) if self.random.random() < self.reorder else 0.0
            self._schedule(max(end, self.now) + delay_s, self.inject_frame, host.node_id, frame)
