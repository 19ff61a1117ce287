"""Gives a repair precedence over redundant writes.

A repair is a catch-up of more than `REPAIR_LAG` entries, by a learner or a returning member. It
needs the radios of both replicas and the receiver's processor, which their other shards share.
"""

from typing import Final

from tilemesh.protocol.messages import ReadRequest

REPAIR_LAG: Final = 128
REDUNDANT_PRIORITY: Final = 1
"""The `write_priority` of evidence that adds nothing to the map."""

_SCOUT_INTERVAL_S: Final = 30.0
_SHARD_INTERVAL_S: Final = 2.0
_SCOUT_BYTES: Final = 100


def is_redundant_write(request: ReadRequest) -> bool:
    """Only valid for a `request` that asks for a grant."""
    return request.write_priority <= REDUNDANT_PRIORITY


class WriteThrottle:
    """Limits one shard's redundant writes to one per scout and `_SCOUT_INTERVAL_S`.

    A shard that has admitted none for `_SHARD_INTERVAL_S` admits any scout.
    """

    def __init__(self) -> None:
        self._admitted_s: dict[int, float] = {}

    @property
    def nbytes(self) -> int:
        return len(self._admitted_s) * _SCOUT_BYTES

    def admit_write(self, now: float, scout: int) -> bool:
        recent = {s: t for s, t in self._admitted_s.items() if now - t < _SCOUT_INTERVAL_S}
        if scout in recent and now - max(recent.values()) < _SHARD_INTERVAL_S:
            return False
        self._admitted_s = recent | {scout: now}
        return True
