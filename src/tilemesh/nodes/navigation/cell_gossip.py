"""When, and with whom, a node exchanges its cell map.

A scout asks its gateway, and a relay asks a neighbour. The rate per node does not grow with the
swarm. It falls with the measured load, and once the map has stopped changing.
"""

import math
from typing import Final

from tilemesh.exploration.frontiers.cell_map import CellDigest, CellUpdate
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.gossip import scale_interval, select_neighbour
from tilemesh.nodes.navigation.messages import CellGossip
from tilemesh.protocol.hardware import TrafficClass

_SCOUT_INTERVAL_S: Final = 2.8
_RELAY_INTERVAL_S: Final = 3.5
_MAX_INTERVAL_S: Final = 30.0
_QUIET_SHARE: Final = 0.5
"""The interval is at least this share of the time since the last change."""


class CellGossiper:
    def __init__(self, context: NodeContext, table: SectorTable) -> None:
        self._context, self._table = context, table
        self._sent_at = -math.inf
        self._changed_at = 0.0

    def handle_gossip(self, now: float, source: int, gossip: CellGossip) -> None:
        cells = self._table.start_cells()
        if cells is None:
            return
        if cells.merge_update(now, gossip.update):
            self._changed_at = now
        if gossip.digest is not None:
            answer = cells.answer_digest(now, source, gossip.digest)
            if answer != CellUpdate():
                self._send_gossip(now, source, answer)

    def poll(self, now: float, *, is_exploring: bool, is_relay: bool) -> None:
        context, cells = self._context, self._table.cells
        if cells is None:
            return
        self._changed_at = now if is_exploring else self._changed_at
        interval_s = min(_QUIET_SHARE * (now - self._changed_at), _MAX_INTERVAL_S)
        interval_s = max(interval_s, _RELAY_INTERVAL_S if is_relay else _SCOUT_INTERVAL_S)
        if now < self._sent_at + scale_interval(context, interval_s):
            return
        peer = select_neighbour(context, True) if is_relay else context.mesh.get_gateway()
        if peer is None:
            return
        self._sent_at, claimants = now, cells.list_claimants(now)
        focus = cells.find_cell(context.platform.get_position())
        if not is_relay:
            claimants = claimants[claimants == context.node_id]
            focus = int(cells.claimed_cells[context.node_id]) if len(claimants) else focus
        self._send_gossip(now, peer, *cells.create_request(now, focus, claimants))

    def _send_gossip(
        self, now: float, peer: int, update: CellUpdate, digest: CellDigest | None = None
    ) -> None:
        message, key = CellGossip(update, digest), ("cells", digest is None)
        self._context.send_message(
            now, peer, message, TrafficClass.CONTROL, key=key, is_expendable=True
        )
