"""Messages between tablets and holders, and the timing that both sides rely on."""

from collections.abc import Iterable
from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import Message, Unsigned
from tilemesh.replication.registers.writes import Write, WriteId

POLL_INTERVAL_S: Final = 5.0
LEASE_S: Final = 15.0
"""How long a reply counts, from the first transmission of its request."""
_PAGE_BYTES: Final = 1000


class Configuration(msgspec.Struct, frozen=True, array_like=True, order=True):
    epoch: Unsigned
    members: Annotated[tuple[Unsigned, ...], msgspec.Meta(min_length=1)]


Configurations = Annotated[tuple[Configuration, ...], msgspec.Meta(min_length=1)]
"""The active ones in ascending order: the installed one, and then proposed successors."""


class RegisterRequest(Message, frozen=True, tag=93):
    """The holder stores `configurations` and `writes`, syncs, and then replies."""

    request_id: Unsigned
    configurations: Configurations
    incarnation: Unsigned | None = None
    """The fields below apply only to this incarnation of the holder."""
    is_verified: bool = False
    """With `writes`, it has everything that an earlier incarnation may have confirmed."""
    cursor: Unsigned = 0
    """The highest sequence number that the holder has listed."""
    fetched_sequences: tuple[Unsigned, ...] = ()
    writes: tuple[Write, ...] = ()


class RegisterReply(Message, frozen=True, tag=94):
    request_id: Unsigned
    configurations: Configurations
    incarnation: Unsigned
    is_verified: bool
    can_store: bool
    entries: tuple[tuple[Unsigned, WriteId], ...]
    """The sequence numbers and ids of the first writes after `cursor`."""
    is_last_page: bool
    writes: tuple[Write, ...]
    """The first of `fetched_sequences`."""
    superseded_sequences: tuple[Unsigned, ...]
    """Those of `fetched_sequences` that a later entry has replaced."""
    is_unused: bool = False
    """The holder has its launch disk, which has never been verified."""


class HolderAnnouncement(Message, frozen=True, tag=95):
    """Tells a tablet that sends no requests, such as a restarted one, who the holders are."""

    configurations: Configurations


REGISTER_MESSAGE_TYPES: Final = (RegisterRequest, RegisterReply, HolderAnnouncement)


def take_page(writes: Iterable[Write]) -> tuple[Write, ...]:
    """Return as many of the first `writes` as one message carries."""
    page, byte_count = [], 0
    for write in writes:
        page.append(write)
        if (byte_count := byte_count + len(msgspec.msgpack.encode(write))) >= _PAGE_BYTES:
            break
    return tuple(page)
