"""A leader's record of the tiles to which other replicas may still restore deltas."""

from typing import Final

from tilemesh.replication.wire import RestoreRequest

_TIMEOUT_S: Final = 60.0
"""Three times the restorer's longest timeout. After that, its replica counts as lost again."""


class PendingRestorations:
    def __init__(self) -> None:
        self._masks: dict[int, tuple[float, int]] = {}
        """By sender, the time and the `pending_mask` of its last request."""

    def record_request(self, now: float, source: int, request: RestoreRequest) -> None:
        self._masks[source] = now, int.from_bytes(request.pending_mask, "little")

    def get_tile_mask(self, now: float) -> int:
        """Return a bit set over the shard's tiles."""
        tile_mask = 0
        for request_s, mask in self._masks.values():
            tile_mask |= mask * (now - request_s < _TIMEOUT_S)
        return tile_mask
