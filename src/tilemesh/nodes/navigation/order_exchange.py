"""A node that has started asks its neighbours for the operator's order, until one confirms it."""

from typing import Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.gossip import scale_interval, select_neighbour
from tilemesh.nodes.navigation.messages import OrderQuery, OrderReply
from tilemesh.protocol.flight_order import decode_order
from tilemesh.protocol.hardware import TrafficClass

_QUERY_INTERVAL_S: Final = 0.8
_CODE_BYTES: Final = 4


class OrderExchange:
    def __init__(self, context: NodeContext) -> None:
        self._context, self._query_at, self._query_count = context, 0.0, 0

    def handle_message(self, now: float, source: int, message: OrderQuery | OrderReply) -> None:
        context = self._context
        if isinstance(message, OrderReply):
            order = decode_order(message.code.to_bytes(_CODE_BYTES))
            context.mesh.raise_shared_value(order.encode())
            context.is_order_confirmed = True
        elif context.is_order_confirmed:
            code = int.from_bytes(context.mesh.get_shared_value()[:_CODE_BYTES])
            self._send_message(now, source, OrderReply(code))

    def poll(self, now: float) -> None:
        """Every second query goes toward a tablet, from where the confirmation spreads."""
        context = self._context
        if context.is_order_confirmed or now < self._query_at:
            return
        uplink = None if self._query_count % 2 else context.mesh.get_uplink()
        peer = uplink.node_id if uplink else select_neighbour(context, includes_flying=True)
        if peer is not None:
            self._query_at = now + scale_interval(context, _QUERY_INTERVAL_S)
            self._query_count += 1
            self._send_message(now, peer, OrderQuery())

    def _send_message(self, now: float, peer: int, message: OrderQuery | OrderReply) -> None:
        self._context.send_message(now, peer, message, TrafficClass.CONTROL, key=type(message))
