"""A scout that an autopilot flies cannot move to a gap in the mesh, so it relays from its patrol.

It stands in for its floor's relay while that is missing and replicas are unreachable. Neither
holds while merely the tablet is off, a floor is partitioned, or the scout hears nobody. In a swarm
that exceeds the scope of the routes, a neighbour without a route to a tablet is the sign instead.
"""

import math
from typing import Final

from tilemesh.network.discovery.destinations import is_scoped
from tilemesh.nodes.scout.node import Scout
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.mission import MissionPlan

_CHECK_INTERVAL_S: Final = 1.0
_START_DELAY_S: Final = 20.0
_START_SPREAD_S: Final = 20.0
"""Scouts start at different times within this span, so that the first suppresses the others."""
_STOP_DELAY_S: Final = 20.0
_GOLDEN_RATIO: Final = (1 + math.sqrt(5)) / 2
_MIN_UNREACHABLE_COUNT: Final = 2
"""A single unreachable replica is the missing relay itself, whose loss has cut off no other."""


class PlannedScout(Scout):
    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._start_delay_s = _START_DELAY_S + _START_SPREAD_S * (node_id * _GOLDEN_RATIO % 1)
        self._check_s, self._pending_s = now, 0.0
        """When to check next, and for how long the checks have called for the other role."""

    def poll(self, now: float) -> None:
        if now >= self._check_s:
            self._check_s = now + _CHECK_INTERVAL_S
            self._update_relaying(now)
        super().poll(now)

    def _update_relaying(self, now: float) -> None:
        is_relay = self._mesh.is_relaying()
        if self._is_relay_needed(is_relay) == is_relay:
            self._pending_s = max(self._pending_s - _CHECK_INTERVAL_S, 0.0)
            return
        self._pending_s += _CHECK_INTERVAL_S
        if self._pending_s >= (_STOP_DELAY_S if is_relay else self._start_delay_s):
            self._pending_s = 0.0
            self._mesh.set_relaying(now, not is_relay)

    def _is_relay_needed(self, is_relay: bool) -> bool:
        """Of the relays that hear each other on one floor, the lowest id serves for all."""
        context, mesh, plan = self._context, self._mesh, self._context.plan
        floor = plan.get_floor(context.platform.get_position()[2])
        relays = [item for item in mesh.list_neighbours() if item.node_id not in plan.tablet_ids]
        if any(
            plan.get_floor(relay.position[2]) == floor
            for relay in relays
            if relay.node_id < context.node_id or not is_relay
        ):
            return False
        if is_scoped(plan):  # No relay has a route to every replica.
            return any(is_relay or relay.tablet_cost == math.inf for relay in relays)
        return any(
            sum(mesh.estimate_cost_from(relay.node_id, n) == math.inf for n in plan.replica_ids)
            >= (1 if is_relay else _MIN_UNREACHABLE_COUNT)
            for relay in relays
        )
