"""A drone that has started asks the tablets for the operator's order, until one confirms it.

No drone answers, since one that has been out of contact cannot tell what it has missed.
"""

import math
from typing import Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.gossip import scale_interval
from tilemesh.nodes.navigation.messages import OrderQuery, OrderReply
from tilemesh.protocol.flight_order import decode_order
from tilemesh.protocol.hardware import TrafficClass

_MIN_INTERVAL_S: Final = 1.0
_MAX_INTERVAL_S: Final = 8.0
"""The interval grows by the minimum with each query, up to this."""
_LEAD_S: Final = 10.0
"""How long before its launch time a drone begins to ask."""
_CODE_BYTES: Final = 4


class OrderExchange:
    def __init__(self, context: NodeContext) -> None:
        self._context, self._query_count = context, 0
        self._is_tablet = context.node_id in context.plan.tablet_ids
        self._query_at = context.plan.get_launch_time_s(context.node_id) - _LEAD_S

    def handle_message(self, now: float, source: int, message: OrderQuery | OrderReply) -> None:
        context = self._context
        if isinstance(message, OrderReply):
            order = decode_order(message.code.to_bytes(_CODE_BYTES))
            context.mesh.raise_shared_value(order.encode())
            context.is_order_confirmed = True
        elif self._is_tablet and context.is_order_confirmed:
            code = int.from_bytes(context.mesh.get_shared_value()[:_CODE_BYTES])
            self._send_message(now, source, OrderReply(code))

    def poll(self, now: float) -> None:
        """The tablets in contact take turns."""
        context = self._context
        if context.is_order_confirmed or self._is_tablet or now < self._query_at:
            return
        self._query_at = now + _MIN_INTERVAL_S / 4
        get_cost = context.mesh.estimate_cost
        if tablet_ids := [n for n in context.plan.tablet_ids if get_cost(n) < math.inf]:
            self._send_message(now, tablet_ids[self._query_count % len(tablet_ids)], OrderQuery())
            self._query_count += 1
            interval_s = min(_MIN_INTERVAL_S * self._query_count, _MAX_INTERVAL_S)
            self._query_at = now + scale_interval(context, interval_s)

    def _send_message(self, now: float, peer: int, message: OrderQuery | OrderReply) -> None:
        self._context.send_message(now, peer, message, TrafficClass.CONTROL, key=type(message))
