"""Messages of the tablet's feed, which replicas push under a subscription per shard."""

from collections.abc import Iterable
from enum import IntFlag
from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import CodedView, Message, Quality, Unsigned
from tilemesh.protocol.mission import MissionPlan


class StoredVersion(msgspec.Struct, frozen=True, array_like=True):
    """The view of `tile` that the tablet has stored; version 0 if it has none."""

    tile: Unsigned
    version: Unsigned
    quality: Quality


class Subscribe(Message, frozen=True, tag=16):
    """Starts the feed of `shard`, replacing any subscription with another `epoch`."""

    shard: Unsigned
    epoch: Unsigned
    min_index: Unsigned
    """The member serves no state older than this log index."""
    stored_versions: tuple[StoredVersion, ...]
    priority_tiles: tuple[Unsigned, ...]
    is_resyncing: bool = False
    """The tablet has restarted, so every version that it lacks counts as new geometry."""


class FeedAck(Message, frozen=True, tag=17):
    """Acknowledges views and renews the subscription."""

    shard: Unsigned
    epoch: Unsigned
    sequences: tuple[Unsigned, ...]
    """The batches whose views the tablet has stored, except as `stored_versions` says."""
    stored_versions: tuple[StoredVersion, ...]
    accepts_refinements: bool
    """False while new geometry needs most of the tablet's radio."""
    requests_status: bool
    is_resyncing: bool = False


class ViewMetadata(msgspec.Struct, frozen=True, array_like=True):
    """What a tile's state says about its evidence, which a view omits."""

    observed_s: Unsigned
    """The mission time of the newest evidence on its observer's clock; 0 if unknown."""
    radius_code: Annotated[int, msgspec.Meta(ge=0, le=255)]
    is_drifting: bool
    """See `PoseError`."""


class FeedViews(Message, frozen=True, tag=18):
    """A batch of views of one shard's tiles."""

    sequence: Unsigned
    index: Unsigned
    """The shard's applied log index when the views were built."""
    is_refinement: bool
    views: tuple[CodedView, ...]
    metadata: tuple[ViewMetadata, ...] = ()
    """One for each of `views`."""


class FeedStatus(Message, frozen=True, tag=19):
    shard: Unsigned
    epoch: Unsigned
    """0 if the sender has no subscription. With `is_connected`, a leader asks for one."""
    is_connected: bool
    """The sender is caught up and in contact with a majority of the shard."""
    pending_count: Unsigned
    """Tiles whose latest version the tablet does not hold at full quality."""
    outdated_mask: bytes
    """Little-endian bit set over the shard's tiles: those that may have unsent new geometry."""
    unacknowledged_sequences: tuple[Unsigned, ...] = ()
    """The batches of new geometry that may be in transit or lost."""
    unacknowledged_mask: bytes = b""
    """Their tiles, coded like `outdated_mask`."""


class DroneFlag(IntFlag):
    """Added to the code of a `FlightReport`, which keeps its single byte without them."""

    IMPAIRED = 128
    """A replica cannot write its disk, or a flying scout has no usable frames."""
    CARRIED = 256
    """A relay has changed its floor since it heard the drone, or forwarded this in transit."""
    URGENT = 512
    """A scout on a task has just reached this floor, so its gateway reports at once."""
    POSE_UNVERIFIED = 1024
    POSE_LOST = 2048
    """A scout's `PoseState`, unless it is verified."""


class DroneState(Message, frozen=True, tag=21):
    """A scout's report to its gateway: its position in `POSITION_UNIT_M`, and its flight."""

    x: int
    y: int
    z: int
    flight_code: Unsigned
    backlog_box: tuple[Unsigned, Unsigned] | None = None
    """The corner tiles of a box around the evidence that it is late in saving."""


class PositionReport(msgspec.Struct, frozen=True, array_like=True):
    """The positions of a relay and of the drones that it has heard since its last report."""

    positions: tuple[tuple[Unsigned, Unsigned, int, int, int, Unsigned], ...]
    """Node id, seconds since the relay heard that node, x, y, z in `POSITION_UNIT_M`, and the
    code of its `FlightReport` with any `DroneFlag`."""
    backlog_boxes: tuple[tuple[Unsigned, tuple[Unsigned, Unsigned]], ...] = ()
    """Node id and `DroneState.backlog_box` of each of those drones that has one."""


class PositionBatch(Message, frozen=True, tag=20):
    """A relay's message to its uplink."""

    reports: tuple[tuple[Unsigned, Unsigned, PositionReport], ...]
    """The relay that made each report, and how long relays have held it, in `REPORT_AGE_UNIT_S`."""


def compute_window_bytes(plan: MissionPlan, shard_count: int) -> float:
    """Return the bytes of one priority that a shard's feed may have unacknowledged."""
    return _IN_FLIGHT_S * plan.radio.bytes_per_s / shard_count


def count_view_bytes(views: Iterable[CodedView]) -> int:
    return sum(_VIEW_HEADER_BYTES + len(view.data) for view in views)


MAX_ACK_DELAY_S: Final = 8.0
STATUS_INTERVAL_S: Final = 11.0
_IN_FLIGHT_S: Final = 4.0
"""The windows of all shards add up to this much of the tablet's bit rate."""
_VIEW_HEADER_BYTES: Final = 12
"""The typical size of a `CodedView` without its data."""
POSITION_UNIT_M: Final = 0.5
REPORT_AGE_UNIT_S: Final = 0.1
FEED_MESSAGE_TYPES: Final = (
    Subscribe,
    FeedAck,
    FeedViews,
    FeedStatus,
    DroneState,
    PositionBatch,
)
