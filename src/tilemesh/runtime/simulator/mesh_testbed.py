"""Runs bare meshes in virtual time over the true radio, without a building or the layers above."""

import heapq
import itertools
import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any, Final

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.geometry import TileGrid, Vector
from tilemesh.protocol.hardware import (
    BROADCAST,
    FlightPhase,
    FlightState,
    SendResult,
    TrafficClass,
    Transmission,
)
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES, MissionPlan
from tilemesh.runtime.host import MAX_REORDER_DELAY_S, SIGNAL_NOISE_M
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.radio_budget import RadioBudget
from tilemesh.scenario.schema import RadioSection
from tilemesh.world.radio.links import Link, Links, LossProcess
from tilemesh.world.radio.shared_channel import SharedChannel
from tilemesh.world.radio.site import MIN_RADIO_DISTANCE_M
from tilemesh.world.radio.transceiver import RadioEvent, ReceptionStatus, Send, SendEnd, Tune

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


class OpenDeckLinks(Links):
    """Links between level floors without shadowing."""

    def __init__(self, radio: RadioSection, get_position: Path) -> None:
        self.cut_pairs: set[tuple[int, int]] = set()
        """(sender, receiver) pairs between which no frame passes."""
        self._radio, self._get_position = radio, get_position
        self.node_ids = range(0)
        self.is_vectorized = False

    def list_candidates(self, t: float, sender: int) -> Iterable[int]:
        return self.node_ids

    def get_link(self, t: float, sender: int, receiver: int) -> Link:
        if (sender, receiver) in self.cut_pairs or sender == receiver:
            return Link(math.inf, None)
        first, second = self._get_position(sender, t), self._get_position(receiver, t)
        slab_count = abs(first[2] // FLOOR_HEIGHT_M - second[2] // FLOOR_HEIGHT_M)
        distance_m = math.dist(first, second) + self._radio.slab_penalty_m * slab_count
        loss = self._radio.loss if distance_m <= self._radio.range_m else None
        return Link(max(MIN_RADIO_DISTANCE_M, distance_m), loss)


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
    """One boot of one node, with its radio."""

    def __init__(self, testbed: "MeshTestbed", node_id: int, plan: MissionPlan) -> None:
        self.node_id = node_id
        self.clock_offset_s = 1000 * testbed.random.random()
        seed, get_position = str(testbed.random.random()), partial(testbed.get_position, node_id)
        self.platform = _PathPlatform(seed, get_position, plan.entrance if node_id else None)
        self.mesh = Mesh(node_id, plan, self.platform, self.read_clock(testbed.now))
        self.budget = RadioBudget(plan.radio)
        self.losses = LossProcess(testbed.radio.burst_frames, testbed.random)
        self.outgoing: Transmission | None = None
        self.timer_at = math.inf
        self.sent_bytes = self.peak_memory_bytes = 0

    def read_clock(self, t: float) -> float:
        self.platform.now = t
        return t + self.clock_offset_s


class MeshTestbed:
    """The tablet and the replicas stand at `positions`, unless they are in `flying_ids`.

    Those and the scouts follow `path`. `radio` holds the keys of a scenario's `[radio]`.
    """

    def __init__(
        self,
        positions: Sequence[Vector],
        scout_count: int = 0,
        path: Path = lambda node_id, t: (35.0, 5.0, 0.0),
        *,
        flying_ids: Iterable[int] = (),
        seed: int = 1,
        **radio: Any,
    ) -> None:
        self.radio = RadioSection(**radio)
        self.plan = MissionPlan(
            key=b"secret",
            grid=TileGrid((0.0, 0.0, 0.0), (1, 1, 1)),
            floor_levels_m=(0.0,),
            entrance=positions[0],
            replica_count=len(positions) - 1,
            drone_count=len(positions) - 1 + scout_count,
            radio=self.radio.create_spec(),
        )
        self.scout_ids = range(len(positions), self.plan.drone_count + 1)
        self.random = random.Random(seed)
        self.now = 0.0
        self.links = OpenDeckLinks(self.radio, self.get_position)
        self.links.node_ids = range(self.plan.drone_count + 1)
        self.deliveries: dict[int, list[tuple[float, int, bytes]]] = defaultdict(list)
        """By recipient: (time, source, payload)."""
        self.on_delivery: Callable[[int, int, bytes], object] = lambda *_: None
        self.on_transmission: Callable[[int, Transmission], object] = lambda *_: None
        self.counts: Counter[str] = Counter()
        self.hosts: dict[int, MeshHost] = {}
        """The running nodes."""
        self._path = path
        self._positions = {n: item for n, item in enumerate(positions) if n not in flying_ids}
        self._channel = SharedChannel(self.radio, self.links, self._queue_event)
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._order = itertools.count()
        for node_id in self.links.node_ids:
            self.start_node(node_id)

    def get_position(self, node_id: int, t: float) -> Vector:
        return self._positions.get(node_id) or self._path(node_id, t)

    def get_mesh(self, node_id: int) -> Mesh:
        return self.hosts[node_id].mesh

    def start_node(self, node_id: int, plan: MissionPlan | None = None) -> None:
        """Start or restart a node, with a clock of its own."""
        self.crash_node(node_id)
        self.hosts[node_id] = host = MeshHost(self, node_id, plan or self.plan)
        self._channel.power_on(node_id, self.now, str(self.random.random()))
        self._set_timer(host, self.now)

    def crash_node(self, node_id: int) -> None:
        if self.hosts.pop(node_id, None):
            self._channel.power_off(node_id, self.now)

    def cut_between(self, first_ids: Iterable[int], second_ids: Iterable[int]) -> None:
        for first, second in itertools.product(first_ids, second_ids):
            self.links.cut_pairs |= {(first, second), (second, first)}

    def call_mesh(
        self, node_id: int, method: Callable[..., Any], *arguments: Any, **options: Any
    ) -> Any:
        """Call a method of `Mesh` that takes the time first."""
        host = self.hosts[node_id]
        self._set_timer(host, self.now)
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
        end_s, channel, events = self.now + duration_s, self._channel, self._events
        while (t := min(channel.next_event_s, events[0][0] if events else math.inf)) <= end_s:
            self.now = t
            if t == channel.next_event_s:
                channel.run_next_event()
            else:
                _, _, action, arguments = heapq.heappop(events)
                action(*arguments)
        self.now = end_s

    def inject_frame(self, node_id: int, frame: bytes, distance_m: float = 10) -> None:
        if host := self.hosts.get(node_id):
            distance_m = self.random.gauss(distance_m, SIGNAL_NOISE_M)
            now = host.read_clock(self.now)
            for source, payload in host.mesh.handle_frame(now, frame, distance_m, 0):
                self.deliveries[node_id].append((self.now, source, payload))
                self.on_delivery(node_id, source, payload)
            self._drive_node(host)

    def sum_counter(self, name: str) -> int:
        return sum(host.mesh.get_status().get(name, 0) for host in self.hosts.values())

    def _set_timer(self, host: MeshHost, at: float) -> None:
        if at < host.timer_at:
            host.timer_at = at
            self.schedule(at, self._fire_timer, host, at)

    def _fire_timer(self, host: MeshHost, at: float) -> None:
        if at == host.timer_at and self.hosts.get(host.node_id) is host:
            host.timer_at = math.inf
            self._drive_node(host)

    def _drive_node(self, host: MeshHost) -> None:
        mesh, platform, now = host.mesh, host.platform, host.read_clock(self.now)
        mesh.poll(now)
        transmission = None if host.outgoing else mesh.pop_transmission(now)
        if platform.tuning:
            self._channel.submit_command(host.node_id, Tune(self.now, *platform.tuning))
            platform.tuning = None
        if transmission:
            self._start_sending(host, transmission)
        host.peak_memory_bytes = max(host.peak_memory_bytes, mesh.get_memory_bytes())
        if host.outgoing is None:
            self._set_timer(host, max(self.now, mesh.get_deadline() - host.clock_offset_s) + 1e-6)

    def _start_sending(self, host: MeshHost, transmission: Transmission) -> None:
        assert len(transmission.frame) <= self.radio.frame_bytes
        host.outgoing, host.platform.send_result = transmission, SendResult.PENDING
        if self.radio.shared_channel:
            self._channel.submit_command(host.node_id, Send(self.now, transmission))
        else:
            end_s = host.budget.reserve_send(self.now, len(transmission.frame), ())
            self.schedule(end_s, self._handle_event, host, SendEnd(end_s, SendResult.SENT, 0))

    def _queue_event(self, node_id: int, event: RadioEvent) -> None:
        self.schedule(event.t, self._handle_event, self.hosts[node_id], event)

    def _handle_event(self, host: MeshHost, event: RadioEvent) -> None:
        if self.hosts.get(host.node_id) is not host:
            return
        if isinstance(event, SendEnd):
            if event.result is SendResult.SENT and host.outgoing and host.outgoing.frame:
                self._record_transmission(host, host.outgoing)
            host.outgoing, host.platform.send_result = None, event.result
            self._drive_node(host)
            return
        self.counts[event.status.name.lower()] += 1
        if event.status is ReceptionStatus.RECEIVED:
            self._accept_frame(host, self.now, event.frame, event.distance_m)

    def _record_transmission(self, sender: MeshHost, transmission: Transmission) -> None:
        recipients, frame = transmission[:2]
        self.counts["frames"] += 1
        self.on_transmission(sender.node_id, transmission)
        sender.sent_bytes += len(frame) + FRAME_OVERHEAD_BYTES
        if self.radio.shared_channel:
            return
        if recipients == BROADCAST:
            recipients = tuple(self.links.list_candidates(self.now, sender.node_id))
        for host in filter(None, map(self.hosts.get, recipients)):
            distance_m, loss = self.links.get_link(self.now, sender.node_id, host.node_id)
            if loss is not None:
                end_s = host.budget.reserve_receive(self.now, 0, self.now, len(frame), ())
                if end_s is not None and not host.losses.draw_loss(sender.node_id, loss):
                    self._accept_frame(host, max(end_s, self.now), frame, distance_m)

    def _accept_frame(self, host: MeshHost, at: float, frame: bytes, distance_m: float) -> None:
        draw = self.random.random
        for _ in range(1 + (draw() < self.radio.duplicate)):
            delay_s = MAX_REORDER_DELAY_S * draw() if draw() < self.radio.reorder else 0.0
            if at + delay_s > self.now:
                self.schedule(at + delay_s, self.inject_frame, host.node_id, frame, distance_m)
            else:  # Before the end of a transmission that this frame aborted.
                self.inject_frame(host.node_id, frame, distance_m)
