"""`radio.shared_channel`: carrier sense, so that nodes in range never send at the same time.

Sensing is perfect, and senders that are out of each other's range do not collide: their frames
only compete for the receiver's budget. The state is shared memory, so it spans the processes of
one host.
"""

import mmap
from typing import Final

import numpy as np

from tilemesh.protocol.mission import MissionPlan
from tilemesh.world.motion.flight import FlightPlan

MAX_BACKOFF_S: Final = 0.00224
"""A node senses the channel after a random delay up to this, and again after each busy period."""


class SharedChannel:
    def __init__(self, plan: MissionPlan, flight_plan: FlightPlan) -> None:
        self._radio = plan.radio
        self._upper_levels_m = np.array(plan.floor_levels_m[1:])
        self._flight_plan = flight_plan
        self._busy_until = np.frombuffer(mmap.mmap(-1, 8 * (plan.drone_count + 1)))

    def get_busy_until(self, node_id: int) -> float:
        return float(self._busy_until[node_id])

    def acquire(self, now: float, sender: int, until_s: float) -> bool:
        """If `sender` senses an idle channel, mark it as busy for every node in range."""
        busy_until = self._busy_until
        if busy_until[sender] > now:
            return False
        positions = self._flight_plan.get_positions(now)
        floors = np.searchsorted(self._upper_levels_m, positions[:, 2], side="right")
        distances_m = np.linalg.norm(positions - positions[sender], axis=1)
        distances_m += self._radio.slab_penalty_m * np.abs(floors - floors[sender])
        is_affected = (distances_m <= self._radio.range_m) & (busy_until < until_s)
        if busy_until[sender] > now:  # Another process has acquired it meanwhile.
            return False
        busy_until[is_affected] = until_s
        return True
