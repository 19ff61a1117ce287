"""Messages by which a scout learns that the map contradicts a view that it holds."""

from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import Message, Unsigned

MAX_QUERY_TILES: Final = 32


class ConflictQuery(Message, frozen=True, tag=28):
    """Asks a replica about tiles that the sender has just seen. No reply means no change."""

    versions: Annotated[
        tuple[tuple[Unsigned, Unsigned], ...], msgspec.Meta(max_length=MAX_QUERY_TILES)
    ]
    """Each tile, and the version up to which the sender knows of no conflict."""


class ConflictReply(Message, frozen=True, tag=29):
    """Advisory: it decides only which tiles the scout reads."""

    versions: tuple[tuple[Unsigned, Unsigned], ...]
    """The tiles that have only grown, each with its current version."""
    conflicting_tiles: tuple[Unsigned, ...]


REVALIDATION_MESSAGE_TYPES: Final = (ConflictQuery, ConflictReply)
