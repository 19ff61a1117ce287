"""Puts the operator's order on the air, without waiting for any disk.

It also decides when this tablet knows the order in force. Drones that have restarted stay on the
ground until then, since an old or empty disk may lack an order to land.
"""

import logging
from typing import Final

from tilemesh.nodes.flight_orders import ORDER_KEY, publish_stored_order, read_stored_order
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.messages import OrderReply
from tilemesh.nodes.tablet.operator_state import OperatorState
from tilemesh.protocol.flight_order import NO_ORDER, IssuedOrder, decode_order
from tilemesh.replication.wire import encode_message

_WARNING_DELAY_S: Final = 30.0
_logger = logging.getLogger(__name__)


class OrderSource:
    """One other thread may call `submit_order`, and any `get_latest_order` and `create_frame`."""

    def __init__(self, context: NodeContext, state: OperatorState, now: float) -> None:
        self._mesh, self._plan, self._state = context.mesh, context.plan, state
        self._context = context
        self._submitted = self._sent = NO_ORDER
        is_exploring = self._plan.navigation.mode == "explore"
        self._warning_at = now + _WARNING_DELAY_S if is_exploring else None
        if now < self._plan.sortie.launch_s:  # It hears of any order during the countdown.
            self._context.is_order_confirmed = True

    def submit_order(self, order: IssuedOrder) -> None:
        self._submitted = max(self._submitted, order)

    def get_latest_order(self) -> IssuedOrder:
        return decode_order(self._mesh.get_shared_value())

    def create_frame(self, now: float) -> bytes | None:
        """Return a broadcast of the order, unless this boot has been given none."""
        if self._submitted == NO_ORDER:
            return None
        code = int.from_bytes(max(self._submitted, self.get_latest_order()).encode())
        return self._mesh.create_broadcast_frame(now, encode_message(OrderReply(code)))

    def send_submitted_order(self, now: float) -> None:
        """Call this before the mesh's `poll`, which then sends the beacon."""
        if (order := self._submitted) is not self._sent:
            self._sent = order
            self._mesh.raise_shared_value(order.encode())
            self._context.is_order_confirmed = True
            self._mesh.request_beacon(now)

    def exchange_register(self, now: float) -> None:
        """The holders get a submitted order even if the annotations' file cannot take it."""
        state, registers = self._state, self._state.client.registers
        if self._sent > read_stored_order(registers):
            state.writer.write_value(registers, ORDER_KEY, self._sent.encode())
        publish_stored_order(self._mesh, self._plan, registers)
        if state.has_read_all:
            self._context.is_order_confirmed = True
        if self._warning_at is not None and now >= self._warning_at:
            self._warning_at = None
            if not self._context.is_order_confirmed:
                _logger.warning(
                    "Too few replicas answer to rule out an order to land, so drones that have "
                    "restarted stay on the ground. To fly anyway, give an order and withdraw it."
                )
