"""Lets the redundant writers of a hot tile share one base for a few versions.

The leader then builds and codes fewer views, and every member rebuilds fewer bases. A shared base
is a read of committed state at an earlier log index, as a lagging follower would answer it.
"""

from typing import Final, NamedTuple

from tilemesh.protocol.messages import ReadReply, ReadRequest

_LIFETIME_S: Final = 2.0
_ENTRY_BYTES: Final = 500


class _SharedBase(NamedTuple):
    reply: ReadReply
    expiry_s: float


class SharedBases:
    def __init__(self) -> None:
        self._bases: dict[int, _SharedBase] = {}

    @property
    def nbytes(self) -> int:
        return sum(_ENTRY_BYTES + len(base.reply.view.data) for base in self._bases.values())

    def store_reply(self, now: float, reply: ReadReply) -> None:
        """Keep `reply` unless it is a difference, which only its own reader can decode."""
        self._bases = {tile: base for tile, base in self._bases.items() if now < base.expiry_s}
        if reply.view.reference is None:
            self._bases[reply.view.tile] = _SharedBase(reply, now + _LIFETIME_S)

    def find_reply(self, now: float, request: ReadRequest) -> ReadReply | None:
        """Return an answer to `request` that is no older than anything its reader has seen."""
        base = self._bases.get(request.tile)
        if base is None or now >= base.expiry_s or request.min_index is None:
            return None
        index, view = base.reply.index, base.reply.view
        is_current = index >= request.min_index and view.version >= request.min_version
        if is_current and view.quality == request.quality:
            return ReadReply(request.request_id, index, view)
        return None
