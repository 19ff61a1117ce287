"""Messages between clients (scouts and the tablet) and replicas.

No message has a field for a camera frame or for samples: the only opaque fields are a coded
delta and a coded view, and both are parsed against the model's tile layout.
"""

from enum import IntEnum
from typing import Annotated, Final

import msgspec

MAX_PAYLOAD_BYTES: Final = 6000
"""Upper bound on one coded delta or view."""

Unsigned = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
Payload = Annotated[bytes, msgspec.Meta(max_length=MAX_PAYLOAD_BYTES)]


class Message(msgspec.Struct, frozen=True, array_like=True):
    """A MessagePack array that starts with an integer tag. Tags from 32 belong to replication."""


class Quality(IntEnum):
    """How much of a tile's state a view holds."""

    EVIDENCE = 0
    """Cell states and counts; no field values."""
    GEOMETRY = 1
    """Evidence and the distance field, precise enough for a usable map."""
    FULL = 2
    """Evidence, the finest distance field and colour."""


class DeltaId(msgspec.Struct, frozen=True, array_like=True, order=True):
    node_id: Unsigned
    boot_id: Unsigned
    sequence: Unsigned

    def __str__(self) -> str:
        return f"{self.node_id}-{self.boot_id:08x}-{self.sequence}"


class CodedView(msgspec.Struct, frozen=True, array_like=True):
    """A view of one tile version, coded whole or as a difference from a view the reader holds."""

    tile: Unsigned
    version: Unsigned
    digest: Unsigned
    """Digest of the tile state at `version`."""
    quality: Quality
    data: Payload
    reference: "ViewId | None" = None


class ViewId(msgspec.Struct, frozen=True, array_like=True):
    """Identifies one view of a tile."""

    version: Unsigned
    digest: Unsigned
    quality: Quality


class ReadRequest(Message, frozen=True, tag=1):
    """Asks for a view at `min_version` or later; answered by `ReadReply` or `Unavailable`."""

    request_id: Unsigned
    tile: Unsigned
    quality: Quality
    min_version: Unsigned
    min_index: Unsigned | None
    """Lower bound on the shard's applied log index. None requests a quorum-confirmed bound."""
    held: ViewId | None = None
    write_priority: Unsigned = 0
    """If positive, the leader replies once it grants a write. Larger values are served first."""


class ReadReply(Message, frozen=True, tag=2):
    request_id: Unsigned
    index: Unsigned
    """The shard's applied log index."""
    view: CodedView


class Unavailable(Message, frozen=True, tag=3):
    """The sender cannot answer `request_id` now. Never final."""

    request_id: Unsigned
    queued: bool = False
    """The leader has queued this request for a grant; repeat it to keep its position."""


class Redirect(Message, frozen=True, tag=4):
    """The sender dropped the request, or names itself to say that it takes requests again."""

    shard: Unsigned
    leader: Unsigned | None
    members: Annotated[tuple[Unsigned, ...], msgspec.Meta(max_length=8)]
    sequence: Unsigned = 0
    """Of the configuration that names `members`; a higher one is newer."""
    pause_s: Unsigned = 0
    """The sender leads, but takes no writes for this long, unless it says otherwise."""


class Release(Message, frozen=True, tag=5):
    """Returns the sender's unused write grant for `tile`."""

    tile: Unsigned


class Submit(Message, frozen=True, tag=6):
    """A tile delta. Its content is frozen until its outcome is final."""

    delta_id: DeltaId
    tile: Unsigned
    base_version: Unsigned
    base_quality: Quality
    sample_count: Unsigned
    model_hash: Unsigned
    payload: Payload

    @property
    def payload_bytes(self) -> int:
        return len(self.payload)


class RestoredDelta(Submit, frozen=True, tag=9):
    """A log command: a delta that a superseded log has applied, within the age limit."""

    base: Payload
    """The view that the delta was fitted on, coded whole."""
    original_version: Unsigned = 0
    """The version that the delta created in the log that first applied it."""
    is_in_view: bool = False
    """Set by the leader: its log has merged a `RestoredView` of `original_version` or later."""

    @property
    def payload_bytes(self) -> int:
        return len(self.payload) + len(self.base)


class RestoredView(Submit, frozen=True, tag=10):
    """A log command: `payload` is a view of `base_version`, of an earlier epoch."""

    observed_s: Unsigned | None = None
    """The time of the view's newest evidence."""
    is_from_replica: bool = False
    """The view is of a replica's stored tile, and not one that the tablet has read."""
    compares_verdicts: bool = False
    """See `SceneModel.merge_view`. Only the logs of earlier releases lack it."""


Restored = RestoredDelta | RestoredView


class OutcomeQuery(Message, frozen=True, tag=7):
    """Asks for the outcome of a delta without sending its payload."""

    delta_id: DeltaId
    tile: Unsigned
    base_version: Unsigned


class Withdrawal(OutcomeQuery, frozen=True, tag=11):
    """Answers `EARLIER_EPOCH`: the leader of `epoch` is to log a refusal, unless it has applied
    the delta. The scout accepts no outcome of an earlier epoch any more.
    """

    model_hash: Unsigned
    epoch: Unsigned

    def create_command(self) -> Submit:
        """Return a delta without content, which every replica refuses as stale."""
        quality = Quality.EVIDENCE
        return Submit(self.delta_id, self.tile, self.base_version, quality, 0, self.model_hash, b"")


class Status(IntEnum):
    APPLIED = 0
    STALE_BASE = 1
    WRONG_MODEL = 2
    MALFORMED = 3
    """The payload does not decode, or the base version does not exist."""
    BUSY = 4
    """Not final: the delta is being replicated, or the leader cannot take it now."""
    UNKNOWN = 5
    """Not final: the leader has no record of the delta, so the scout sends its payload."""
    EARLIER_EPOCH = 6
    """Not final: a superseded log may have applied the delta, so the scout sends a `Withdrawal`."""
    WITHHELD = 7
    """Not final: the delta is applied, but one collapse could destroy all of its copies."""
    UNARCHIVED = 8
    """Not final: its copies are spread, but the radios will stop, and the tablets lack it."""

    @property
    def is_withheld(self) -> bool:
        return self in (Status.WITHHELD, Status.UNARCHIVED)


class Outcome(Message, frozen=True, tag=8):
    """Answers `Submit` and `OutcomeQuery`."""

    delta_id: DeltaId
    status: Status
    version: Unsigned
    """The version that the delta created if it is applied, else the current version."""
