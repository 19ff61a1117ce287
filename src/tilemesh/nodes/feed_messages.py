"""Messages of the feed, in which each shard's leader pushes views to each tablet.

A tablet's beacons carry its `Announcement`. A leader that hears a new nonce confirms its log index
with its members, and then tags all that it sends with that nonce. Whatever an earlier boot has
shown was committed before the nonce existed, so no tagged view is older than that.
"""

import math
import struct
import zlib
from collections.abc import Iterable
from enum import IntEnum
from typing import Annotated, Final, NamedTuple

import msgspec

from tilemesh.network.mesh import Mesh
from tilemesh.protocol.messages import CodedView, Message, Quality, Unsigned
from tilemesh.replication.archive.messages import ArchiveBacklog

TICK_S: Final = 0.25
TICK_COUNT: Final = 4096

_ANNOUNCEMENT: Final = struct.Struct(">IHB")
_CREDIT_BITS: Final = 6
_MAX_CREDIT_CODE: Final = 2**_CREDIT_BITS - 1
_PRICE_STEPS_PER_OCTAVE: Final = 8
PACKET_OVERHEAD_BYTES: Final = 100
_VIEW_HEADER_BYTES: Final = 14
_OBSERVATION_BYTES: Final = 4


class FeedPriority(IntEnum):
    """Also a batch's priority in the mesh."""

    REFINEMENT = 0
    GEOMETRY = 2
    PRIORITY_REGION = 3


class Credit(NamedTuple):
    """What a tablet allows each shard to send to it."""

    bytes_per_s: float
    """For refinements."""
    priority_bytes_per_s: float
    """For the tiles of the priority region, in addition."""
    accepts_refinements: bool
    """False while new geometry needs the tablet's radio."""
    has_permit: bool
    """The map has stopped growing; see `appearance_permit`."""
    price: float = 1.0
    """For new geometry, in m2 s per kB; see `congestion_price`."""


class Announcement(NamedTuple):
    nonce: int
    """32 random bits, which the tablet draws at each boot and after each pause."""
    credit: Credit
    has_backlog: bool = False
    """Some scout is writing the evidence of an outage, which redundant writes must await."""

    def encode(self) -> bytes:
        """Each rate is rounded to a power of the square root of 2."""
        bits = 4 * self.has_backlog + 2 * self.credit.accepts_refinements + self.credit.has_permit
        for rate in self.credit[:2]:
            code = min(round(2 * math.log2(max(rate, 1))), _MAX_CREDIT_CODE)
            bits = bits << _CREDIT_BITS | code
        price_code = round(_PRICE_STEPS_PER_OCTAVE * math.log2(max(self.credit.price, 1)))
        return _ANNOUNCEMENT.pack(self.nonce, bits, min(price_code, 255))


def read_announcement(mesh: Mesh, tablet_id: int) -> Announcement | None:
    """Return the newest one that has arrived. It may be of an earlier boot."""
    payload = mesh.get_announcement(tablet_id)
    if payload is None or len(payload) != _ANNOUNCEMENT.size:
        return None
    nonce, bits, price_code = _ANNOUNCEMENT.unpack(payload)
    bits, priority_code = divmod(bits, 2**_CREDIT_BITS)
    flags, code = divmod(bits, 2**_CREDIT_BITS)
    rates = 2 ** (code / 2), 2 ** (priority_code / 2)
    price = 2 ** (price_code / _PRICE_STEPS_PER_OCTAVE)
    return Announcement(
        nonce, Credit(*rates, bool(flags & 2), bool(flags & 1), price), bool(flags & 4)
    )


class SessionId(msgspec.Struct, frozen=True, array_like=True, order=True):
    """One leader's feed of one shard to one boot of a tablet. A later one compares higher."""

    term: Unsigned
    number: Unsigned
    """Counts the nonces that the leader has heard."""


class ViewMetadata(msgspec.Struct, frozen=True, array_like=True):
    """What a tile's state says about its evidence, which a view omits."""

    evidence_at: Unsigned
    """The mission time of the newest evidence on its observer's clock; 0 if unknown."""
    observed_at: tuple[Unsigned, ...]
    """For each storey of the tile; see `floor_times.encode_times`."""
    radius_code: Annotated[int, msgspec.Meta(ge=0, le=255)]
    """See `PoseError`."""


class Observation(msgspec.Struct, frozen=True, array_like=True):
    """Scouts have seen `tile` again, and found it as in `version`, which was sent in full."""

    tile: Unsigned
    version: Unsigned
    observed_at: tuple[Unsigned, ...]
    """As in `ViewMetadata`."""


class FeedViews(Message, frozen=True, tag=18):
    """A batch of views of one shard's tiles."""

    nonce: Unsigned
    shard: Unsigned
    session_id: SessionId
    sequence: Unsigned
    """Counts the session's batches from 1."""
    index: Unsigned
    """The shard's applied log index when the views were built."""
    is_refinement: bool
    views: tuple[CodedView, ...]
    metadata: tuple[ViewMetadata, ...] = ()
    """One for each of `views`."""
    observations: tuple[Observation, ...] = ()
    demand_m2: Unsigned = 0
    """The expected gain of the shard's batches of new geometry; 0 in any other batch. The shard
    sends at this divided by the price."""
    wait_s: Unsigned = 0
    """For how long such a batch has waited on the leader, which predicts the next one's wait."""
    sent_tick: Unsigned = 0
    """See `convert_to_tick`."""


class FeedStatus(Message, frozen=True, tag=19):
    """From a leader that can commit. Most travel in a `PositionReport`."""

    nonce: Unsigned
    shard: Unsigned
    session_id: SessionId
    first_sequence: Unsigned
    next_sequence: Unsigned
    """A tablet that has stored the batches from `first_sequence` up to this one lacks only what is
    pending. Batch 0 is never sent: it stands for what the shard held before the session."""
    pending_count: Unsigned
    """Tiles whose latest version has not been sent at full quality."""
    outdated_mask: bytes
    """Little-endian bit set over the shard's tiles: those that may have unsent new geometry."""
    priority_checksum: Unsigned = 0
    """Of the priority tiles that the leader knows; see `compute_priority_checksum`."""
    is_withholding: bool = False
    """The shard commits, but acknowledges nothing until its copies are spread over floors."""
    is_out_of_flash: bool = False
    """The shard serves its map, but takes no delta."""
    archive_backlog: ArchiveBacklog | None = None


class StoredVersion(msgspec.Struct, frozen=True, array_like=True):
    """The view of `tile` that the tablet has stored; version 0 if it has none."""

    tile: Unsigned
    version: Unsigned
    quality: Quality


class FeedRequest(Message, frozen=True, tag=106):
    """What a tablet holds and prefers of the shard's tiles from `first_tile` to `last_tile`.

    It is idempotent. A late one only makes views travel again, since a boot's versions never fall.
    """

    nonce: Unsigned
    shard: Unsigned
    session_id: SessionId
    lost_sequence: Unsigned
    """The batches up to this one have arrived only as far as `stored_versions` says."""
    first_tile: Unsigned
    last_tile: Unsigned
    stored_versions: tuple[StoredVersion, ...]
    priority_tiles: tuple[Unsigned, ...]
    is_resyncing: bool
    """The tablet has restarted, so every version that it lacks counts as new geometry."""


class Sighting(msgspec.Struct, frozen=True, array_like=True):
    """The scout has seen nothing in `tile` that `version` lacks or contradicts."""

    tile: Unsigned
    version: Unsigned
    blocks: tuple[tuple[Unsigned, Unsigned], ...]
    """Bit sets of the blocks in which it has seen surface, each with the time since which it has;
    see `tile_blocks`."""
    floor_cells: tuple[Annotated[bytes, msgspec.Meta(max_length=64)], ...] = ()
    """Timed sets of the cells in which it has seen floor; see `floor_times`."""


class Sightings(Message, frozen=True, tag=107):
    """From a scout to a shard's leader. It is advisory: without it, the tiles only look older."""

    items: tuple[Sighting, ...]


def compute_priority_checksum(tiles: Iterable[int]) -> int:
    """Return 0 for no tiles, which costs one bit in a status."""
    return zlib.crc32(msgspec.msgpack.encode(tiles)) if (tiles := sorted(tiles)) else 0


def convert_to_tick(now: float) -> int:
    """Return a short time stamp, which repeats after `TICK_COUNT`."""
    return int(now / TICK_S) % TICK_COUNT


def estimate_batch_bytes(views: Iterable[CodedView], observation_count: int = 0) -> int:
    """Return what a batch costs of a `Credit`."""
    view_bytes = sum(_VIEW_HEADER_BYTES + len(view.data) for view in views)
    return PACKET_OVERHEAD_BYTES + view_bytes + _OBSERVATION_BYTES * observation_count


FEED_MESSAGE_TYPES: Final = (FeedViews, FeedStatus, FeedRequest, Sightings)
