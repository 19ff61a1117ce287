"""Versions across the operator's recoveries.

A recovery may continue from a shorter log, so it begins an *epoch*: a number that no other history
of the shard has. A tile's version is `epoch * EPOCH_STRIDE` plus the count of its applied deltas,
and the log indices that clients see are offset likewise. A mission starts in epoch 0.
"""

from typing import Final

EPOCH_STRIDE: Final = 1_000_000
EPOCH_COUNT: Final = 4096
"""Versions have 32 bits."""


def get_epoch(version: int) -> int:
    return version // EPOCH_STRIDE


def remove_epoch(version: int) -> int:
    return version % EPOCH_STRIDE


def replace_epoch(version: int, epoch: int) -> int:
    return epoch * EPOCH_STRIDE + remove_epoch(version)
