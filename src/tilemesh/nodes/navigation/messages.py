"""The one-hop messages in which nodes share what is explored."""

from typing import Final

from tilemesh.exploration.sector_table import Digest, Update
from tilemesh.protocol.messages import Message


class Gossip(Message, frozen=True, tag=24):
    update: Update
    digest: Digest | None = None
    """Requests an answer, which has no digest and is omitted if it would be empty."""


NAVIGATION_MESSAGE_TYPES: Final = (Gossip,)
