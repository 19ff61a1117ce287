"""Broadcasts the operator's order while the tablet's loop is blocked, as in a disk call."""

import threading
from collections.abc import Callable
from typing import Final

from tilemesh.nodes.tablet.order_source import OrderSource
from tilemesh.runtime.launch.clock import read_uptime

_INTERVAL_S: Final = 0.2


class OrderWatchdog:
    def __init__(
        self, orders: OrderSource, now: float, send_broadcast: Callable[[bytes], None]
    ) -> None:
        """`send_broadcast` must be callable beside the radio's other methods."""
        self._orders, self._send_broadcast = orders, send_broadcast
        self.record_cycle(now)
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._run_checks, name="order", daemon=True)
        self._thread.start()

    def record_cycle(self, now: float) -> None:
        self._cycle_times = now, read_uptime()

    def stop(self) -> None:
        self._is_stopping.set()
        self._thread.join()

    def _run_checks(self) -> None:
        while not self._is_stopping.wait(_INTERVAL_S):
            mission_s, uptime_s = self._cycle_times
            stall_s = read_uptime() - uptime_s
            if stall_s > _INTERVAL_S and (frame := self._orders.create_frame(mission_s + stall_s)):
                self._send_broadcast(frame)
