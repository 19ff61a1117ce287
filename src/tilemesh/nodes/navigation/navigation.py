"""Steers one node, and gossips its knowledge with neighbours at a rate that is fixed per node."""

from collections.abc import Callable
from typing import Any, Final

import numpy as np

from tilemesh.exploration.contact import Links
from tilemesh.exploration.navigator import Command, Navigator
from tilemesh.exploration.pilot import estimate_pilot_bytes
from tilemesh.exploration.sector_table import Digest, SectorTable, Update
from tilemesh.exploration.trail import TRAIL_BYTES
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.messages import Gossip
from tilemesh.nodes.priority_region import MIN_TASK_FLIGHT_S, PriorityRegion, TaskState, TaskStatus
from tilemesh.protocol.hardware import FlightPhase, SensorFrame, TrafficClass
from tilemesh.protocol.mission import TABLET_ID

SCOUT_GOSSIP_INTERVAL_S: Final = 4.0
SCOUT_DIGEST_PAGE_COUNT: Final = 20
_RELAY_GOSSIP_INTERVAL_S: Final = 2.0
_RELAY_DIGEST_PAGE_COUNT: Final = 48
_IDLE_GOSSIP_INTERVAL_S: Final = 10.0
_NOMINAL_BITRATE_KBIT_S: Final = 250
_TICK_S: Final = 1.0
_MAX_UNSAVED_SHARE: Final = 0.45
"""Of the memory. Fixed needs take nearly as much, and caches fill whatever is left."""


class Navigation:
    """Exists on every node of an exploring mission. The tablet and autopilots only gossip."""

    def __init__(self, context: NodeContext) -> None:
        node_id, plan, platform = context.node_id, context.plan, context.platform
        self._node_id, self._plan, self._platform = node_id, plan, platform
        self._mesh, self._send_message = context.mesh, context.send_message
        self.table = SectorTable(plan, platform.charge_operations)
        self.navigator: Navigator | None = None
        self._is_relay = plan.get_role(node_id) != "scout"
        self._gossip_factor = max(1, _NOMINAL_BITRATE_KBIT_S / plan.radio.bitrate_kbit_s)
        self._gossip_factor *= plan.contention_factor
        self._tick_s = self._gossip_s = self._news_s = 0.0
        self._gossip_count = 0
        self._task: PriorityRegion | None = None
        self.deadline_s = 0.0
        """Frames and radio traffic usually cause the tick before this."""
        self.nbytes = self._count_bytes()

    def get_status(self) -> dict[str, Any]:
        navigator = self.navigator
        if navigator is None:
            return {}
        return {"activity": navigator.get_activity(), "goal": navigator.goal}

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None:
        if navigator := self._start_navigator(now):
            self._execute_command(navigator.handle_frame(now, frame))

    def handle_message(self, now: float, source: int, message: Gossip | PriorityRegion) -> None:
        if isinstance(message, Gossip):
            self._handle_gossip(now, source, message)
        elif message.task_id:
            status = TaskStatus(message.task_id, self._handle_task(message))
            self._send_message(now, source, status, TrafficClass.CONTROL, key="task")

    def _handle_task(self, region: PriorityRegion) -> TaskState:
        navigator, grid, task = self.navigator, self._plan.grid, self._task
        is_busy = len(self.table.reopened_sectors) > 0
        if task == region and not is_busy:
            return TaskState.FINISHED
        if navigator is None or navigator.is_relay or region.last_tile >= grid.tile_count:
            return TaskState.DECLINED
        low, high = map(grid.get_tile_origin, (region.first_tile, region.last_tile))
        if task != region and is_busy and not region.is_marked:
            return TaskState.DECLINED
        if self._platform.get_flight_state().remaining_s < MIN_TASK_FLIGHT_S:
            return TaskState.DECLINED
        if task != region:
            self._task = region
            navigator.start_region(
                self.table.grid.list_sectors(low, np.add(high, grid.tile_size_m))
            )
        return TaskState.ACTIVE

    def _handle_gossip(self, now: float, source: int, gossip: Gossip) -> None:
        table = self.table
        table.merge_update(now, gossip.update)
        if gossip.update.pages:
            self._news_s = now
        if gossip.digest is not None:
            answer = table.answer_digest(now, gossip.digest)
            if answer != Update():
                self._send_gossip(now, source, answer)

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
        return (
            self.table.nbytes
            + TRAIL_BYTES
            + (0 if is_released else estimate_pilot_bytes(self.table.grid))
        )

    def _start_navigator(self, now: float) -> Navigator | None:
        """Return the navigator, which exists from the launch on unless an autopilot steers."""
        if self.navigator is None:
            platform, state = self._platform, self._platform.get_flight_state()
            if not state.has_autopilot and state.phase is not FlightPhase.WAITING:
                self.navigator = Navigator(
                    self._node_id,
                    self._plan,
                    self.table,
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
        table, navigator, generator = self.table, self.navigator, self._platform.random
        focus = table.grid.find_sector(self._platform.get_position())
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
            report = table.create_report(now, self._node_id) if has_news else Update()
            self._send_gossip(now, peer, report, table.create_digest(focus, page_count))

    def _send_gossip(
        self, now: float, peer: int, update: Update, digest: Digest | None = None
    ) -> None:
        key = "gossip", digest is None
        self._send_message(now, peer, Gossip(update, digest), TrafficClass.CONTROL, key=key)
