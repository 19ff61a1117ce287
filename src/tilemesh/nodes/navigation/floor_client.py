"""When a scout asks the tablet for floor to verify."""

from typing import Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.messages import FloorAssignment, FloorRequest
from tilemesh.nodes.scout.verification_writer import has_spare_air_time
from tilemesh.nodes.tablet_precedence import find_directing_tablet
from tilemesh.protocol.hardware import TrafficClass

_REPLY_TIMEOUT_S: Final = 5.0
_MIN_IDLE_INTERVAL_S: Final = 10.0
_IDLE_INTERVAL_PER_SCOUT_S: Final = 0.5
"""Keeps the rate of unsuccessful requests at the tablet independent of the swarm's size."""
_TASK_RESERVE_S: Final = 150.0
"""The flight time that a scout keeps for the operator's requests."""
_EXPLORER_PERIOD: Final = 5
"""Until the permit, one scout of this many explores to the end, and finds the last rooms."""


class FloorClient:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._assignment_id, self._request_at, self._timeout_count = 0, 0.0, 0
        scout_ids = context.plan.scout_ids
        self._is_explorer = scout_ids.index(context.node_id) % _EXPLORER_PERIOD == 0
        self._has_spare_air_time = has_spare_air_time(context.plan)
        self._idle_interval_s = max(
            _MIN_IDLE_INTERVAL_S, _IDLE_INTERVAL_PER_SCOUT_S * len(scout_ids)
        )

    def request_floor(self, now: float, *, has_permit: bool, is_exploring: bool) -> None:
        """Call while the scout has nothing urgent to do."""
        context, grid = self._context, self._context.plan.grid
        if now < self._request_at:
            return
        if not has_permit and (
            not self._has_spare_air_time or (self._is_explorer and is_exploring)
        ):
            return
        remaining_s = context.platform.get_flight_state().remaining_s
        if remaining_s < _TASK_RESERVE_S or context.mesh.get_uplink() is None:
            return
        tile = grid.find_nearest_tile(context.platform.get_position())
        request = FloorRequest(tile, self._assignment_id)
        tablet_id = find_directing_tablet(context)
        context.send_message(now, tablet_id, request, TrafficClass.CONTROL, key="floor")
        self._timeout_count += 1
        timeout_s = _REPLY_TIMEOUT_S * self._timeout_count
        self._request_at = now + min(timeout_s, 2 * self._idle_interval_s)

    def accept_assignment(self, now: float, assignment: FloorAssignment) -> bool:
        """Return whether `assignment` is new, and has tiles."""
        if assignment.assignment_id != self._assignment_id + 1:
            return False
        self._assignment_id, self._timeout_count = assignment.assignment_id, 0
        self._request_at = now + (0 if assignment.tiles else self._idle_interval_s)
        return bool(assignment.tiles) and max(assignment.tiles) < self._context.plan.grid.tile_count
