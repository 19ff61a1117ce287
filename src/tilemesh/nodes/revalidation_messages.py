"""Messages by which a scout learns that the map contradicts a view that it holds."""

from typing import Annotated, Final

import msgspec

from tilemesh.protocol.geometry import TILE_CELLS
from tilemesh.protocol.messages import Message, Unsigned

MAX_QUERY_TILES: Final = 32
_MASK_BYTES: Final = TILE_CELLS[0] * TILE_CELLS[1] // 8


class Opening(msgspec.Struct, frozen=True, array_like=True):
    """Cells at the level of a deck that the sender has seen through, and has no view of."""

    tile: Unsigned
    layer: Annotated[int, msgspec.Meta(ge=0, lt=TILE_CELLS[2])]
    mask: Annotated[bytes, msgspec.Meta(min_length=_MASK_BYTES, max_length=_MASK_BYTES)]
    """One bit per cell of the layer, as `numpy.packbits` orders them."""


class ConflictQuery(Message, frozen=True, tag=28):
    """Asks a replica about tiles that the sender has just seen. No reply means no change."""

    versions: Annotated[
        tuple[tuple[Unsigned, Unsigned], ...], msgspec.Meta(max_length=MAX_QUERY_TILES)
    ]
    """Each tile, and the version up to which the sender knows of no conflict."""
    openings: Annotated[tuple[Opening, ...], msgspec.Meta(max_length=MAX_QUERY_TILES)] = ()


class ConflictReply(Message, frozen=True, tag=29):
    """Advisory: it decides only which tiles the scout reads."""

    versions: tuple[tuple[Unsigned, Unsigned], ...]
    """The tiles that have only grown, each with its current version."""
    conflicting_tiles: tuple[Unsigned, ...]


REVALIDATION_MESSAGE_TYPES: Final = (ConflictQuery, ConflictReply)
