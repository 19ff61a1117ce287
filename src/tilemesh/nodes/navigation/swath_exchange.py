"""A sweeping scout broadcasts what is swept around it, and its claim, to the scouts in range.

Each broadcast repeats most of the one before, so a lost one costs only time.
"""

import math
from typing import Final

from tilemesh.exploration.sector_table import SectorTable
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.messages import Swath
from tilemesh.replication.wire import encode_message

_INTERVAL_M: Final = 1.8
"""Of flight at the swarm's speed."""
_MIN_INTERVAL_S: Final = 1.5
_BUSY_LOAD: Final = 0.6
_SATURATION_WEIGHT: Final = 0.4


class SwathExchange:
    def __init__(self, context: NodeContext, table: SectorTable) -> None:
        self._context, self._table = context, table
        self._interval_s = max(_INTERVAL_M / context.plan.navigation.speed_m_s, _MIN_INTERVAL_S)
        self._sent_at = -math.inf

    def handle_swath(self, now: float, source: int, swath: Swath) -> None:
        table = self._table
        if max(swath.sector, swath.claim) >= table.grid.sector_count:
            return
        table.swaths.merge_window(swath.sector, swath.quadrants)
        if source < len(table.claimed_sectors):
            table.claim_sector(now, source, swath.claim)

    def poll(self, now: float) -> None:
        """Call this about once a second while the scout sweeps."""
        context, table = self._context, self._table
        load_factor = 1 + (context.mesh.get_load() / _BUSY_LOAD) ** 2
        load_factor = max(load_factor, _SATURATION_WEIGHT * context.mesh.get_saturation())
        if now < self._sent_at + self._interval_s * load_factor:
            return
        sector = table.grid.find_sector(context.platform.get_position())
        claim, window = table.claimed_sectors[context.node_id], table.swaths.encode_window(sector)
        payload = encode_message(Swath(sector, int(claim), window))
        if context.mesh.broadcast(now, payload, context.plan.scout_ids):
            self._sent_at = now
