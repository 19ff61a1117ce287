"""Runs bare meshes in virtual time over the true radio, without a building or the layers above."""

import heapq
import itertools
import math
import random
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any, Final

import numpy as np
from msgspec.structs import replace

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.geometry import TileGrid, Vector
from tilemesh.protocol.hardware import FlightPhase, FlightState
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import Reception, Send, TrafficClass
from tilemesh.protocol.stations import plan_stations
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.radio_port import RadioPort
from tilemesh.scenario.schema import RadioSection
from tilemesh.world.radio.air import Air
from tilemesh.world.radio.links import Links
from tilemesh.world.radio.site import SiteParameters

MAX_DURATION_S: Final = 600
FLOOR_HEIGHT_M: Final = 3.0

Path = Callable[[int, float], Vector]
"""(node id, time) -> position."""


def list_chain_positions(count: int) -> list[Vector]:
    return [(30.0 * index, 0.0, 0.0) for index in range(count)]


def list_building_positions(floor_count: int = 12, side_count: int = 2) -> list[Vector]:
    """Return the tablet's position, then a square grid of replicas on each floor."""
    return [(32.0, 4.0, 0.5)] + [
        (16.0 + 32 * x, 16.0 + 32 * y, FLOOR_HEIGHT_M * floor + 0.5)
        for floor in range(floor_count)
        for y in range(side_count)
        for x in range(side_count)
    ]


def create_tower_plan(floor_count: int, side_count: int) -> MissionPlan:
    """Return a plan with a square grid of replicas on each floor, one for each 32 x 32 m."""
    return MissionPlan(
        key=b"secret",
        grid=TileGrid((0.0, 0.0, 0.0), (8 * side_count, 8 * side_count, floor_count)),
        floor_levels_m=tuple(FLOOR_HEIGHT_M * floor for floor in range(floor_count)),
        entrance=(16.0 * side_count, 4.0, 0.5),
        replica_count=floor_count * side_count**2,
        drone_count=floor_count * side_count**2,
    )


def list_station_positions(plan: MissionPlan) -> list[Vector]:
    """Return the tablet's position, then the station of each replica."""
    return [plan.entrance, *map(tuple, plan_stations(plan).tolist())]


class _PathPlatform(NodePlatform):
    def __init__(
        self, seed: str, get_position: Callable[[float], Vector], launch_position: Vector | None
    ) -> None:
        super().__init__("", seed, None, get_position(0), 0)
        self._get_position, self._launch_position = get_position, launch_position

    def get_position(self) -> Vector:
        return self._get_position(self.now)

    def get_flight_state(self) -> FlightState:
        is_still = self.get_position() == self._get_position(self.now + 1) != self._launch_position
        return FlightState(
            FlightPhase.LANDED if is_still else FlightPhase.FLYING, 0, math.inf, True
        )


class MeshHost:
    """One boot of one node, whose computation takes no time."""

    def __init__(
        self, testbed: "MeshTestbed", node_id: int, plan: MissionPlan, mission_s: float
    ) -> None:
        self.node_id = node_id
        self.clock_offset_s = 1000 * testbed.random.random()
        seed, get_position = str(testbed.random.random()), partial(testbed.get_position, node_id)
        self.platform = _PathPlatform(
            seed, get_position, None if node_id in plan.tablet_ids else plan.entrance
        )
        self.mesh = Mesh(node_id, plan, self.platform, self.read_clock(testbed.now), mission_s)
        self.port = RadioPort(plan, testbed.radio, seed)
        self.timer_at = testbed.now
        self.peak_memory_bytes = 0
        self._air = testbed.air

    @property
    def sent_bytes(self) -> int:
        return sum(self._air.get_counters(self.node_id)["sent_bytes"].values())

    def read_clock(self, t: float) -> float:
        self.platform.now = t
        return t + self.clock_offset_s


class MeshTestbed:
    """The tablet and the replicas stand at `positions`, unless they are in `flying_ids`.

    Those and the scouts follow `path`. `radio` holds the keys of a scenario's `[radio]`.
    Without a `plan`, the stations say nothing of `positions`.
    """

    def __init__(
        self,
        positions: Sequence[Vector],
        scout_count: int = 0,
        path: Path = lambda node_id, t: (35.0, 5.0, 0.0),
        *,
        flying_ids: Iterable[int] = (),
        plan: MissionPlan | None = None,
        site: SiteParameters | None = None,
        seed: int = 1,
        **radio: Any,
    ) -> None:
        self.radio = RadioSection(**radio)
        self.plan = replace(
            plan or replace(create_tower_plan(1, 1), grid=TileGrid((0.0, 0.0, 0.0), (1, 1, 1))),
            entrance=positions[0],
            replica_count=len(positions) - 1,
            drone_count=len(positions) - 1 + scout_count,
            radio=self.radio.create_spec(),
        )
        self.scout_ids = range(len(positions), self.plan.drone_count + 1)
        self.random = random.Random(seed)
        self.now = 0.0
        self._path = path
        self._positions = {n: item for n, item in enumerate(positions) if n not in flying_ids}
        self._positions |= zip(self.plan.tablet_ids, self.plan.tablet_positions, strict=False)
        self._node_ids = self.plan.node_ids
        penalties_m = float(self.radio.slab_penalty_m), float(self.radio.shadowing_m)
        site = site or (FLOOR_HEIGHT_M * np.arange(1, 100), *penalties_m, seed)
        self.links = Links(self.radio, site, self._get_positions)
        self.air = Air(self.radio, self.links, MAX_DURATION_S)
        self.deliveries: dict[int, list[tuple[float, int, bytes]]] = defaultdict(list)
        """By recipient: (time, source, payload)."""
        self.on_delivery: Callable[[int, int, bytes], object] = lambda *_: None
        self.on_transmission: Callable[[int, Send], object] = lambda *_: None
        self.hosts: dict[int, MeshHost] = {}
        """The running nodes."""
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._interval_count = 0
        self._order = itertools.count()
        for node_id in self._node_ids:
            self.start_node(node_id)

    def get_position(self, node_id: int, t: float) -> Vector:
        return self._positions.get(node_id) or self._path(node_id, t)

    def get_mesh(self, node_id: int) -> Mesh:
        return self.hosts[node_id].mesh

    def start_node(
        self, node_id: int, plan: MissionPlan | None = None, mission_s: float = 0.0
    ) -> None:
        """Start or restart a node, with a clock of its own. It believes `mission_s`."""
        self.crash_node(node_id)
        self.hosts[node_id] = MeshHost(self, node_id, plan or self.plan, mission_s)
        self.air.power_on(node_id, str(self.random.random()))

    def crash_node(self, node_id: int) -> None:
        if self.hosts.pop(node_id, None):
            self.air.power_off(node_id)

    def cut_between(self, first_ids: Iterable[int], second_ids: Iterable[int]) -> None:
        for first, second in itertools.product(first_ids, second_ids):
            self.links.cut_pairs |= {(first, second), (second, first)}

    def call_mesh(
        self, node_id: int, method: Callable[..., Any], *arguments: Any, **options: Any
    ) -> Any:
        """Call a method of `Mesh` that takes the time first."""
        host = self.hosts[node_id]
        host.timer_at = self.now
        return method(host.mesh, host.read_clock(self.now), *arguments, **options)

    def send(
        self,
        source: int,
        destination: int,
        payload: bytes,
        traffic_class: TrafficClass,
        **options: Any,
    ) -> bool:
        return bool(
            self.call_mesh(source, Mesh.send, destination, payload, traffic_class, **options)
        )

    def repeat(self, interval_s: float, action: Callable[[], object]) -> None:
        """Call `action` every `interval_s`, starting at a random phase."""

        def run_action() -> None:
            action()
            self.schedule(self.now + interval_s, run_action)

        self.schedule(self.now + self.random.random() * interval_s, run_action)

    def schedule(self, at: float, action: Callable[..., object], *arguments: Any) -> None:
        heapq.heappush(self._events, (at, next(self._order), action, arguments))

    def run_for(self, duration_s: float) -> None:
        """Run the scheduled actions, and each mesh once before each exchange with its radio."""
        end_s, interval_s = self.now + duration_s, self.radio.host_interval_ms / 1000
        while True:
            exchange_s = (self._interval_count + 1) * interval_s
            while self._events and self._events[0][0] <= min(end_s, exchange_s):
                self.now, _, action, arguments = heapq.heappop(self._events)
                action(*arguments)
            if exchange_s > end_s + 1e-9:
                self.now = max(self.now, end_s)
                return
            self.now, self._interval_count = exchange_s, self._interval_count + 1
            self._run_exchange()

    def inject_frame(self, node_id: int, frame: bytes, distance_m: float = 10) -> None:
        if host := self.hosts.get(node_id):
            host.timer_at = self.now
            for source, payload in host.mesh.handle_frame(
                host.read_clock(self.now), frame, distance_m, 0
            ):
                self.deliveries[node_id].append((self.now, source, payload))
                self.on_delivery(node_id, source, payload)

    def sum_counter(self, name: str) -> int:
        return sum(host.mesh.get_status().get(name, 0) for host in self.hosts.values())

    def sum_radio_counter(self, name: str) -> int:
        return sum(self.air.get_counters(node_id)[name] for node_id in self.hosts)

    def _get_positions(self, t: float) -> np.ndarray:
        return np.array([self.get_position(node_id, t) for node_id in self._node_ids])

    def _run_exchange(self) -> None:
        """The commands of this exchange cannot depend on its events."""
        for node_id, events in self.air.advance(self.now).items():
            self.hosts[node_id].port.add_events(self.now, events)
        for host in self.hosts.values():
            if host.timer_at <= self.now:
                self._drive_node(host)
            if batch := host.port.pop_batch():
                self.air.submit(host.node_id, *batch)
        for host in list(self.hosts.values()):
            while (event := host.port.pop_event(self.now)) is not None:
                if isinstance(event, Reception):
                    self.inject_frame(host.node_id, event.frame, event.distance_m)
                else:
                    self.call_mesh(host.node_id, Mesh.handle_send_report, event)

    def _drive_node(self, host: MeshHost) -> None:
        mesh, commands, now = host.mesh, host.platform.radio_commands, host.read_clock(self.now)
        mesh.poll(now)
        while host.port.has_room() and (send := mesh.pop_transmission(now)):
            host.port.reserve_slot(send)
            commands.append(send)
            self.on_transmission(host.node_id, send)
        host.port.add_commands(commands)
        commands.clear()
        host.peak_memory_bytes = max(host.peak_memory_bytes, mesh.get_memory_bytes())
        host.timer_at = mesh.get_deadline() - host.clock_offset_s
