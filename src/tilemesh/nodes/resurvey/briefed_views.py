"""Lets a drone match its pose against its briefing, long before a shard can answer a read."""

from contextlib import suppress
from typing import Final

from tilemesh.model.errors import MalformedDataError
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.protocol.messages import Quality

_ENTRY_BYTES: Final = 100
_MAX_VIEWS_PER_FRAME: Final = 4
_MAX_START_DELAY_S: Final = 5.0
"""A later boot is a restart, which has lost the briefing with its memory."""


class BriefedViews:
    def __init__(self, context: NodeContext, now: float) -> None:
        self._context, plan = context, context.team_plan
        is_launch = now < plan.get_launch_time_s(context.node_id) + _MAX_START_DELAY_S
        is_launch |= context.platform.get_flight_state().phase is FlightPhase.WAITING
        self._views = dict(plan.sortie.briefing.views if is_launch else ())
        """Those that the localizer has not had yet."""
        self.nbytes = sum(_ENTRY_BYTES + len(data) for data in self._views.values())

    def poll(self, now: float) -> None:
        """Call this after each frame. The views are only for the pose: no delta is based on one."""
        platform = self._context.platform
        if not self.nbytes or platform.localizer is None:
            return
        if platform.localizer.is_verified:
            self._views, self.nbytes = {}, 0
        tiles = [tile for tile in platform.list_match_tiles(now) if tile in self._views]
        for tile in tiles[:_MAX_VIEWS_PER_FRAME]:
            with suppress(MalformedDataError):
                view = self._context.model.decode_view(self._views.pop(tile), Quality.GEOMETRY)
                platform.record_view(now, tile, view)
