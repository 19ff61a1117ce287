"""The operator's order to all drones. Of any two, the one that was issued later is in force."""

import math
from enum import IntEnum
from typing import Final, NamedTuple

_TICKS_PER_S: Final = 10
_CODE_BYTES: Final = 4
_ORDER_BITS: Final = 2


class FlightOrder(IntEnum):
    """Of orders with equal times, the higher value is in force."""

    NONE = 0
    RETURN = 1
    """Fly to the entrance of the launch, and land there."""
    LAND = 2
    """Descend vertically, and do not take off."""


class IssuedOrder(NamedTuple):
    """Its code compares as it does. A withdrawal is an order of `FlightOrder.NONE`."""

    tick: int = 0
    order: FlightOrder = FlightOrder.NONE

    @property
    def issued_at(self) -> float:
        return self.tick / _TICKS_PER_S

    def create_successor(self, now: float, order: FlightOrder) -> "IssuedOrder":
        """It supersedes this one even if that came from a tablet whose clock is ahead."""
        return IssuedOrder(max(math.ceil(now * _TICKS_PER_S), self.tick + 1), order)

    def select_sortie(self, start_s: float) -> "IssuedOrder":
        """Return no order if this one was issued before a launch at `start_s`."""
        return self if self.issued_at >= start_s else NO_ORDER

    def encode(self) -> bytes:
        """`NO_ORDER` is empty."""
        code = self.tick << _ORDER_BITS | self.order
        return code.to_bytes(_CODE_BYTES) if code else b""


NO_ORDER: Final = IssuedOrder()


def decode_order(data: bytes) -> IssuedOrder:
    """An order that this release does not know stands for `FlightOrder.LAND`."""
    tick, code = divmod(int.from_bytes(data[:_CODE_BYTES]), 1 << _ORDER_BITS)
    return IssuedOrder(tick, FlightOrder(min(code, FlightOrder.LAND)))
