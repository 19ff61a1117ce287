"""Steers one node, takes the tablet's tasks, and gossips with its neighbours."""

import math
from collections.abc import Callable, Iterable
from typing import Any, Final

import numpy as np

from tilemesh.exploration.contact import Links
from tilemesh.exploration.homing.navigator import HomingNavigator
from tilemesh.exploration.navigator import Command
from tilemesh.exploration.passages.table import MAX_TABLE_BYTES
from tilemesh.exploration.pilot import estimate_pilot_bytes
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.trail import TRAIL_BYTES
from tilemesh.localization.localizer import Localizer
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.verification.store import VerificationStore
from tilemesh.network.discovery.destinations import LARGE_PARTITION_SIZE
from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.flight_orders import read_order
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.cell_gossip import CellGossiper
from tilemesh.nodes.navigation.gossip import Gossiper
from tilemesh.nodes.navigation.messages import (
    CellGossip,
    Gossip,
    OrderQuery,
    OrderReply,
    Passages,
    PeerMessage,
    Swath,
)
from tilemesh.nodes.navigation.order_exchange import OrderExchange
from tilemesh.nodes.navigation.passage_exchange import PassageExchange
from tilemesh.nodes.navigation.swath_exchange import SwathExchange
from tilemesh.nodes.priority_region import MIN_TASK_FLIGHT_S, PriorityRegion, TaskState, TaskStatus
from tilemesh.protocol.hardware import FlightPhase, SensorFrame, TrafficClass
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.archive.deadline import compute_closing_time

_TICK_S: Final = 1.0
_MAX_UNCHECKED_GROWTH_BYTES: Final = 10_000
"""The roles' margins hold this until their next check of the memory."""
_ORDER_TIMEOUT_S: Final = 8.0
"""How long a drone at its launch asks for an order that may precede it."""


def estimate_flight_bytes(plan: MissionPlan) -> int:
    """Return the fixed memory of an exploring drone's navigation and localization in flight."""
    table, localizer = (
        SectorTable(plan, ignore_operations),
        Localizer(plan.grid, plan.floor_levels_m),
    )
    table_bytes = table.nbytes + MAX_TABLE_BYTES + table.swaths.quadrants.nbytes
    return table_bytes + TRAIL_BYTES + estimate_pilot_bytes(table) + localizer.nbytes


class Navigation:
    """Exists on every node of an exploring mission. The tablet only gossips."""

    def __init__(
        self,
        context: NodeContext,
        verification: VerificationStore | None = None,
        make_room: Callable[[float], None] = lambda now: None,
    ) -> None:
        """`make_room` has the node free memory, once `nbytes` includes a coming allocation."""
        self._context, self._verification = context, verification
        self._make_room, self._now = make_room, 0.0
        node_id, plan, platform = context.node_id, context.team_plan, context.platform
        self._node_id, self._plan, self._platform = node_id, plan, platform
        self._mesh, self._send_message = context.mesh, context.send_message
        self._reporter, self._mesh_plan = context.reporter, context.plan
        self._has_joined = plan is not context.plan
        """The relays' tables are of their own sortie's flights, so it exchanges none with them."""
        self.table = SectorTable(plan, platform.charge_operations, self._reserve_memory)
        self.navigator: HomingNavigator | None = None
        self._is_relay = plan.get_role(node_id) != "scout"
        self._gossiper, self._tick_s = Gossiper(context, self.table), 0.0
        self._cell_gossiper = CellGossiper(context, self.table)
        self._passage_exchange = PassageExchange(context, self.table)
        self._swath_exchange = SwathExchange(context, self.table)
        self._order_exchange = OrderExchange(context)
        self._has_awaited_launch = False
        self._order_timeout_at = math.inf
        self._task: PriorityRegion | None = None
        self.deadline_s = 0.0
        """Frames and radio traffic usually cause the tick before this."""
        self.nbytes = self._count_bytes()

    @property
    def is_in_transit(self) -> bool:
        navigator = self.navigator
        return navigator is not None and (navigator.is_in_transit or navigator.is_returning)

    @property
    def _has_landed(self) -> bool:
        return self._platform.get_flight_state().phase >= FlightPhase.LANDED

    def get_status(self) -> dict[str, Any]:
        navigator = self.navigator
        if navigator is None:
            return {}
        return {"activity": navigator.get_activity(), "goal": navigator.goal}

    def handle_sensor_frame(self, now: float, frame: SensorFrame) -> None:
        self._now = now
        if navigator := self._start_navigator(now):
            if localizer := self._platform.localizer:
                position = tuple(frame.position.tolist())
                navigator.record_pose(now, position, localizer.is_verified, localizer.shift_count)
                radius_m = localizer.uncertainty_m if localizer.is_verified else math.inf
                navigator.record_pose_error(radius_m)
            self._execute_command(navigator.handle_frame(now, frame))

    def handle_message(
        self, now: float, source: int, message: PeerMessage | PriorityRegion
    ) -> None:
        self._now = now
        if isinstance(message, CellGossip | Gossip | Swath) and not self._is_teammate(source):
            return
        if isinstance(message, CellGossip):
            self._cell_gossiper.handle_gossip(now, source, message)
        elif isinstance(message, Gossip):
            self._gossiper.handle_gossip(now, source, message)
        elif isinstance(message, OrderQuery | OrderReply):
            self._order_exchange.handle_message(now, source, message)
        elif isinstance(message, Passages):
            if not self._has_landed:
                self._passage_exchange.handle_passages(now, message)
        elif isinstance(message, Swath):
            if not self._is_relay:
                self._swath_exchange.handle_swath(now, source, message)
        elif message.task_id:
            status = TaskStatus(message.task_id, self._handle_task(message))
            self._send_message(now, source, status, TrafficClass.CONTROL, key="task")

    def _is_teammate(self, node_id: int) -> bool:
        plan = self._plan
        if self._has_joined:
            return node_id in plan.scout_ids
        return node_id in plan.own_drone_ids or node_id in plan.tablet_ids

    def _handle_task(self, region: PriorityRegion) -> TaskState:
        navigator, grid, task = self.navigator, self._plan.grid, self._task
        is_busy = navigator is not None and navigator.has_task
        if task == region and not is_busy:
            return TaskState.FINISHED
        if navigator is None or not navigator.accepts_tasks or region.last_tile >= grid.tile_count:
            return TaskState.DECLINED
        is_busy &= region.is_optional or not navigator.is_task_optional
        if task != region and (is_busy or navigator.has_tour) and not region.is_marked:
            return TaskState.DECLINED
        if region.is_optional and navigator.is_on_reserve:
            return TaskState.DECLINED
        if self._platform.get_flight_state().remaining_s < MIN_TASK_FLIGHT_S:
            return TaskState.DECLINED
        if task != region:
            self._task, navigator.is_task_optional = region, region.is_optional
            sectors = self._list_sectors(region.first_tile, region.last_tile)
            navigator.start_region(sectors, region.verifies_floor)
        return TaskState.ACTIVE

    def start_floor_area(self, tiles: Iterable[int]) -> None:
        if self.navigator:
            sectors = {sector for tile in tiles for sector in self._list_sectors(tile, tile)}
            self.navigator.start_floor_area(sorted(sectors))

    def _list_sectors(self, first_tile: int, last_tile: int) -> list[int]:
        grid = self._plan.grid
        low, high = map(grid.get_tile_origin, (first_tile, last_tile))
        return self.table.grid.list_sectors(low, np.add(high, grid.tile_size_m))

    def poll(self, now: float, is_memory_low: bool) -> None:
        self._order_exchange.poll(now)
        order = read_order(self._mesh, self._mesh_plan).order
        if now < self._tick_s and (self.navigator is None or order is self.navigator.order):
            return
        self._now = now
        self._tick_s, self.deadline_s = now + 0.9 * _TICK_S, now + 1.5 * _TICK_S
        mesh, platform = self._mesh, self._platform
        state = platform.get_flight_state()
        if navigator := self._start_navigator(now):
            links = self._read_links()
            position, navigator.order = platform.get_position(), order
            navigator.knows_order = (
                self._context.is_order_confirmed or now >= self._order_timeout_at
            )
            navigator.has_had_permit = navigator.has_had_permit or has_permit(self._context)
            navigator.scout_positions = self._reporter.locate_mobile_scouts() if order else ()
            self._execute_command(navigator.update(now, position, state, links, is_memory_low))
            if navigator.is_changing_floor:
                self._passage_exchange.poll(now)
            elif self._has_landed:
                self.table.passages.clear()
            if navigator.is_sweeping:
                self._swath_exchange.poll(now)
            self._reserve_memory(0)
            mesh.set_search_blocked(navigator.is_search_blocked)
            if navigator.is_relay != self._is_relay:
                self._is_relay = navigator.is_relay
                mesh.set_relaying(now, self._is_relay)
        if not self._has_joined and (navigator or self._node_id in self._plan.tablet_ids):
            self._gossiper.poll(now, navigator, self._is_relay)
            is_exploring = navigator is not None and navigator.get_activity() == "exploring"
            self._cell_gossiper.poll(now, is_exploring=is_exploring, is_relay=self._is_relay)

    def _read_links(self) -> Links:
        mesh, replica_count = self._mesh, self._mesh_plan.replica_count
        neighbours, routed_count = mesh.list_neighbours(), 0
        if self._is_relay:
            routed_count = sum(map(mesh.has_route, self._mesh_plan.replica_ids))
            has_majority = routed_count > min(replica_count / 2, LARGE_PARTITION_SIZE)
        else:
            has_majority = any(item.node_id not in self._plan.tablet_ids for item in neighbours)
        attached_count = self._reporter.count_attached_scouts()
        has_all_replicas = routed_count == replica_count
        return Links(neighbours, mesh.get_uplink(), attached_count, has_majority, has_all_replicas)

    def _reserve_memory(self, byte_count: int) -> None:
        """Count what is in use and `byte_count` more, and make room for any growth."""
        previous_bytes, self.nbytes = self.nbytes, self._count_bytes() + byte_count
        if self.nbytes > previous_bytes + _MAX_UNCHECKED_GROWTH_BYTES:
            self._make_room(self._now)

    def _count_bytes(self) -> int:
        """A replica on the ground leaves the memory of its voxel map to its caches."""
        is_replica = self._plan.get_role(self._node_id) == "replica"
        is_released = is_replica and self.navigator and not self.navigator.is_flying
        return (
            self.table.nbytes
            + (self.table.cells.nbytes if self.table.cells else 0)
            + TRAIL_BYTES
            + (0 if is_released else estimate_pilot_bytes(self.table))
        )

    def _start_navigator(self, now: float) -> HomingNavigator | None:
        """Return the navigator, which exists from the launch on unless an autopilot steers."""
        if self.navigator is None:
            platform, state = self._platform, self._platform.get_flight_state()
            self._has_awaited_launch |= state.phase is FlightPhase.WAITING
            if not state.has_autopilot and state.phase is not FlightPhase.WAITING:
                self.navigator = HomingNavigator(
                    self._node_id,
                    self._plan,
                    self.table,
                    platform.random,
                    platform.charge_operations,
                    now,
                    platform.get_position(),
                    is_landed=state.phase is not FlightPhase.FLYING,
                    has_awaited_launch=self._has_awaited_launch,
                    verification=self._verification,
                )
                joined, _ = self._mesh_plan.locate_node(self._node_id)
                last_plan = self._plan if joined and joined.replica_count else self._mesh_plan
                self.navigator.closing_at = compute_closing_time(last_plan)
                if platform.is_launch_boot:
                    self._order_timeout_at = now + _ORDER_TIMEOUT_S
        return self.navigator

    def _execute_command(self, command: Command | None) -> None:
        if command is None:
            return
        if command.waypoint is None:
            self._platform.land()
        else:
            self._platform.set_waypoint(command.waypoint, command.yaw_rad)
