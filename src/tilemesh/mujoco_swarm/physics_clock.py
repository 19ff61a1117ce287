"""The nodes' uptime, which stands still while the physics stalls.

Otherwise a slow host would look to a node like a silent autopilot, or like a drone that is stuck.
"""

import math
import mmap
import os
from typing import Final

from tilemesh.runtime.launch.clock import read_system_uptime

MAX_LAG_S: Final = 0.25
"""How far the nodes' time may be ahead of the physics."""
_STALL_INDEX: Final = 0
_LIMIT_INDEX: Final = 1
_SIZE_BYTES: Final = 16


class PhysicsClock:
    def __init__(self, descriptor: int | None = None) -> None:
        """The physics creates the clock, and each node opens its `descriptor`."""
        self.descriptor = os.memfd_create("clock") if descriptor is None else descriptor
        os.ftruncate(self.descriptor, _SIZE_BYTES)
        self._words = memoryview(mmap.mmap(self.descriptor, _SIZE_BYTES)).cast("d")

    @property
    def stall_s(self) -> float:
        return self._words[_STALL_INDEX]

    def read_uptime(self) -> float:
        limit_s = self._words[_LIMIT_INDEX]  # First, since `advance_to` writes it last.
        return min(read_system_uptime() - self.stall_s, limit_s)

    def advance_to(self, uptime_s: float) -> float:
        """Record that the physics has reached `uptime_s`, and return how long it is early."""
        limit_s = self._words[_LIMIT_INDEX] or math.inf
        self._words[_STALL_INDEX] = max(self.stall_s, read_system_uptime() - limit_s)
        self._words[_LIMIT_INDEX] = uptime_s + MAX_LAG_S
        return max(0.0, uptime_s - self.read_uptime())

    def close(self) -> None:
        """Let the nodes' time run without the physics, so that they can end."""
        self.advance_to(math.inf)
        os.close(self.descriptor)
