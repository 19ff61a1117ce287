"""Steers one node, and gossips its knowledge with neighbours at a rate that is fixed per node."""

import math
from collections.abc import Callable, Iterable
from typing import Any, Final

from tilemesh.exploration.contact import Links
from tilemesh.exploration.knowledge import Digest, Knowledge, Update
from tilemesh.exploration.navigator import Command, Navigator
from tilemesh.exploration.pilot import estimate_pilot_bytes
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.messages import Gossip
from tilemesh.protocol.hardware import FlightPhase, SensorFrame, TrafficClass
from tilemesh.protocol.mission import TABLET_ID

SCOUT_GOSSIP_INTERVAL_S: Final = 4.0
SCOUT_DIGEST_PAGE_COUNT: Final = 20
_RELAY_GOSSIP_INTERVAL_S: Final = 2.0
_RELAY_DIGEST_PAGE_COUNT: Final = 48
_IDLE_GOSSIP_INTERVAL_S: Final = 10.0
_NOMINAL_BITRATE_KBIT_S: Final = 250
_PRIORITY_FANOUT: Final = 5
_TICK_S: Final = 1.0
_MAX_UNSAVED_SHARE: Final = 0.45
"""Of the memory. Fixed needs take nearly as much, and caches fill whatever is left."""


class Navigation:
    """Exists on every node of an exploring mission. The tablet and autopilots only gossip."""

    def __init__(self, context: NodeContext) -> None:
        node_id, plan, platform = context.node_id, context.plan, context.platform
        self._node_id, self._plan, self._platform = node_id, plan, platform
        self._mesh, self._send_message = context.mesh, context.send_message
        self.knowledge = Knowledge(plan, platform.charge_operations)
        self.navigator: Navigator | None = None
        self._is_relay = plan.get_role(node_id) != "scout"
        self._gossip_factor = max(1, _NOMINAL_BITRATE_KBIT_S / plan.radio.bitrate_kbit_s)
        self._gossip_factor *= plan.contention_factor
        self._tick_s = self._gossip_s = self._news_s = 0.0
        self._gossip_count = 0
        self.deadline_s = 0.0
        """Frames and radio traffic usually cause the tick before this."""
        self.nbytes = self._count_bytes()

    def get_status(self) -> dict[str, Any]:
        navigator = self.navigator
        if navigator is None:
            return {"priority_sector_count": int(self.knowledge.is_priority.sum())}
        return {"activity": navigator.get_activity(), "goal": navigator.goal}

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None:
        if navigator := self._start_navigator(now):
            self._execute_command(navigator.handle_frame(now, frame))

    def handle_message(self, now: float, source: int, gossip: Gossip) -> None:
        knowledge = self.knowledge
        epoch = knowledge.epoch
        knowledge.merge_update(now, gossip.update)
        if gossip.update.pages:
            self._news_s = now
        if self._is_relay and knowledge.epoch != epoch:
            self._push_priority_region(now)
        if gossip.digest is not None:
            answer = knowledge.answer_digest(now, gossip.digest)
            if answer != Update(knowledge.epoch):
                self._send_gossip(now, source, answer)

    def set_priority_tiles(self, now: float, tiles: Iterable[int]) -> None:
        """Have `tiles` explored first, and again if they already were."""
        knowledge, tile_grid = self.knowledge, self._plan.grid
        sectors = {
            sector
            for tile in tiles
            for sector in knowledge.grid.list_sectors(
                tile_grid.get_tile_origin(tile), tile_grid.tile_size_m
            )
        }
        # The time keeps the epochs ascending across restarts of the tablet.
        knowledge.set_priority_region(max(knowledge.epoch + 1, math.ceil(now)), sectors)
        self._push_priority_region(now)

    def poll(self, now: float, count_unsaved_bytes: Callable[[], int]) -> None:
        if now < self._tick_s:
            return
        self._tick_s, self.deadline_s = now + 0.9 * _TICK_S, now + 1.5 * _TICK_S
        mesh, platform = self._mesh, self._platform
        state = platform.get_flight_state()
        if navigator := self._start_navigator(now):
            links = Links(
                mesh.list_neighbours(), mesh.get_uplink(), len(mesh.list_attached_drones())
            )
            limit_bytes = _MAX_UNSAVED_SHARE * self._plan.memory_bytes
            is_memory_low = not links.neighbours and count_unsaved_bytes() > limit_bytes
            position = platform.get_position()
            self._execute_command(navigator.update(now, position, state, links, is_memory_low))
            self.nbytes = self._count_bytes()
            if navigator.is_relay != self._is_relay:
                self._is_relay = navigator.is_relay
                mesh.set_relaying(now, self._is_relay)
        if now >= self._gossip_s and (navigator or self._node_id == TABLET_ID):
            self._start_gossip(now)

    def _count_bytes(self) -> int:
        """A replica on the ground leaves the memory of its voxel map to its caches."""
        is_replica = self._plan.get_role(self._node_id) == "replica"
        is_released = is_replica and self.navigator and not self.navigator.is_flying
        return self.knowledge.nbytes + (
            0 if is_released else estimate_pilot_bytes(self.knowledge.grid)
        )

    def _start_navigator(self, now: float) -> Navigator | None:
        """Return the navigator, which exists from the launch on unless an autopilot steers."""
        if self.navigator is None:
            platform, state = self._platform, self._platform.get_flight_state()
            if not state.has_autopilot and state.phase is not FlightPhase.WAITING:
                self.navigator = Navigator(
                    self._node_id,
                    self._plan,
                    self.knowledge,
                    platform.random,
                    platform.charge_operations,
                    now,
                    platform.get_position(),
                    is_landed=state.phase is not FlightPhase.FLYING,
                )
        return self.navigator

    def _execute_command(self, command: Command | None) -> None:
        if command is None:
            return
        if command.waypoint is None:
            self._platform.land()
        else:
            self._platform.set_waypoint(command.waypoint, command.yaw_rad)

    def _start_gossip(self, now: float) -> None:
        """A scout reports to its gateway and asks it; a relay asks a random neighbour."""
        knowledge, navigator, generator = self.knowledge, self.navigator, self._platform.random
        focus = knowledge.grid.find_sector(self._platform.get_position())
        self._gossip_count += 1
        if self._is_relay:
            neighbours = self._mesh.list_neighbours()
            peer = generator.choice(neighbours).node_id if neighbours else None
            page_count, interval_s = _RELAY_DIGEST_PAGE_COUNT, _RELAY_GOSSIP_INTERVAL_S
            interval_s = min(max(interval_s, (now - self._news_s) / 4), _IDLE_GOSSIP_INTERVAL_S)
        else:
            peer, page_count, interval_s = self._mesh.get_gateway(), 0, _IDLE_GOSSIP_INTERVAL_S
            if navigator and navigator.is_flying and navigator.goal is not None:
                page_count, interval_s = SCOUT_DIGEST_PAGE_COUNT, SCOUT_GOSSIP_INTERVAL_S
                focus = focus if self._gossip_count % 3 else navigator.goal
        if peer is not None:
            self._gossip_s = now + interval_s * self._gossip_factor - _TICK_S / 2
            has_news = not self._is_relay or (navigator and navigator.is_flying)
            report = (
                knowledge.create_report(now, self._node_id) if has_news else Update(knowledge.epoch)
            )
            self._send_gossip(now, peer, report, knowledge.create_digest(focus, page_count))

    def _push_priority_region(self, now: float) -> None:
        neighbours, update = self._mesh.list_neighbours(), self.knowledge.create_priority_update()
        neighbours = sorted(neighbours, key=lambda neighbour: -neighbour.tablet_cost)
        for neighbour in neighbours[:_PRIORITY_FANOUT]:
            self._send_gossip(now, neighbour.node_id, update)

    def _send_gossip(
        self, now: float, peer: int, update: Update, digest: Digest | None = None
    ) -> None:
        key = "gossip", digest is None, update.priority is None
        self._send_message(now, peer, Gossip(update, digest), TrafficClass.CONTROL, key=key)
