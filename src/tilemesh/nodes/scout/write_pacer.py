"""Spaces a scout's batches while the channel is saturated.

The scouts around a relay share its channel, so their own radios show no load. Each pays for a batch
with the time since its last one, at a price that rises with `Mesh.get_saturation`. So the load
settles where few frames collide, and the largest gains per byte go first.
"""

import math
from typing import Final

from tilemesh.network.mesh import Mesh
from tilemesh.nodes.scout.write_schedule import Batch

_PRICE: Final = 300.0
"""In m2 s per kB, at a saturation of 1."""
_MAX_INTERVAL_S: Final = 30.0
"""At a saturation of 1, so that the smallest gains are written eventually."""
_LOW_MEMORY_FACTOR: Final = 0.5


class WritePacer:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self._started_at = -math.inf

    def is_due(self, now: float, batch: Batch, *, is_memory_low: bool) -> bool:
        interval_s = _PRICE * batch.cost_kb / batch.gain_m2 if batch.gain_m2 else math.inf
        factor = self._mesh.get_saturation() * (_LOW_MEMORY_FACTOR if is_memory_low else 1)
        return now - self._started_at >= factor * min(interval_s, _MAX_INTERVAL_S)

    def record_start(self, now: float) -> None:
        self._started_at = now
