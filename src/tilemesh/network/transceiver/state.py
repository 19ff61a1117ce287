"""The state and the parameters of all transceivers, and the events for their hosts."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inner_kernel
from tilemesh.network.transceiver.phy import (
    CLASS_COUNT,
    Phy,
    Record,
    Records,
    compute_air_time,
)
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.protocol.radio import (
    LINK_HEADER_BYTES,
    MAX_CHANNEL_COUNT,
    TURNAROUND_S,
    SendOutcome,
)

RECEPTION: Final = -1
"""As the outcome of an event."""
MAX_BURST_FRAMES: Final = 8
MAX_ACK_COPIES: Final = 3
PENDING_ACK_COUNT: Final = 16
PROBE_BYTES: Final = 2 + LINK_HEADER_BYTES
MAX_NOTICE_BYTES: Final = 16 + LINK_HEADER_BYTES
"""A frame this short, such as a link's confirmation, shows no demand for the radio's time."""

DATA, HANDSHAKE, PROBE, ACK, QUERY = range(5)
"""On the air, a query is a probe. It follows an answer that could not be decoded."""
ACK_BYTES: Final = 6
SHORT_ACK_BYTES: Final = 4
"""Of one that reserves no later turn."""
AIR_KINDS: Final = ("broadcast", "probe", "acknowledgement", "first_attempt", "retry")
"""What a transceiver's air bytes are counted as."""
AIR_BROADCAST, AIR_PROBE, AIR_ACK, AIR_FIRST_ATTEMPT, AIR_RETRY = range(len(AIR_KINDS))
DELIVERED: Final = int(SendOutcome.DELIVERED)
UNANSWERED: Final = int(SendOutcome.UNANSWERED)
REJECTED: Final = int(SendOutcome.REJECTED)
CANCELLED: Final = int(SendOutcome.CANCELLED)
SENSE_S: Final = 1.25 * TURNAROUND_S
"""Longer than the gap before an acknowledgement."""
MAX_ATTEMPT_COUNT: Final = 8
MAX_PROBE_COUNT: Final = 12
"""Replaces that where sessions are used, since most attempts are then short probes."""
MAX_SESSION_ATTEMPT_COUNT: Final = 5
MAX_QUERY_COUNT: Final = 4
SESSION_CHANNEL_COUNT: Final = 11
"""Sessions use the last channels. Of 16, no node listens on those."""
LOAD_GAIN: Final = 0.08
GRANT_COUNT: Final = 64

MIN_UNIT_BYTES: Final = 250
"""Probes, acknowledgements and turnarounds do not shrink with the radio's frames."""

# In units of `Transceivers.frame_time_s`.
BURST_FRAMES: Final = 6
REMAINDER_UNIT: Final = 1 / 10
WAIT_UNIT: Final = 1 / 12
LINGER: Final = 0.5
"""After a session, how long its receiver may wait for a query."""
DEMAND_MEMORY: Final = 150.0
BLOCK_EXPIRY: Final = 60.0

TRANSCEIVER: Final = np.dtype(
    [
        ("timer_s", "f8"),
        ("hold_until_s", "f8"),  # It stays on its channel, for an exchange in progress.
        ("reserved_until_s", "f8", 2),  # By priority.
        ("grants_s", "f8", (GRANT_COUNT, 2)),  # A ring of the latest turns' starts and ends.
        ("grant_count", "i8"),
        ("turn_scale", "f8"),
        ("credit_s", "f8"),  # How long it may still spend on sending before it must listen.
        ("credited_s", "f8"),
        ("is_sending", "?"),
        ("sent_s", "f8"),
        ("received_at", "f8"),
        ("home_channel", "i8"),
        ("session_peer", "i8"),  # Plus 1, while the two are on their session channel.
        ("is_session_sender", "?"),
        ("session_failure_count", "i8"),
        ("linger_until_s", "f8"),  # 0 until the receiver has ended the session.
        ("last_sender", "i8"),
        ("contended_until_s", "f8"),
        ("session_end_s", "f8"),  # When the receiver grants no more turns, or the sender gives up.
        ("sensing_slot", "i8"),  # Plus 1.
        ("awaited_peer", "i8"),  # Plus 1, until the start of its answer is due.
        ("held_count", "i8"),
        ("ack_count", "i8"),
        ("ack_peers", "i8", PENDING_ACK_COUNT),
        ("channel_loads", "f8", MAX_CHANNEL_COUNT),
        ("frames_overflowed", "i8"),
        ("kind_bytes", "i8", len(AIR_KINDS)),
    ],
    align=True,
)
SLOT: Final = np.dtype(
    [
        ("frame_id", "i8"),  # Ascending in the order of the commands; 0 for a free slot.
        ("peer", "i8"),  # The transceiver's own id for a broadcast.
        ("channel_mask", "i8"),
        ("length", "i8"),
        ("has_priority", "i8"),
        ("is_handshake", "i8"),
        ("bit", "i8"),  # In the bitmap of the current block; 0 until the frame is in it.
        ("class_bytes", "i8", CLASS_COUNT),
        ("due_s", "f8"),  # Frames leave in this order, and from then on with priority.
        ("is_sent", "i8"),
    ]
)
PEER: Final = np.dtype(
    [
        ("ready_s", "f8"),
        ("ack_s", "f8"),
        ("received_at", "f8"),
        ("sent_s", "f8"),
        ("answer_s", "f8"),  # By then an answer to the last attempt has started.
        ("delay_s", "f4"),
        ("window_s", "f4"),
        ("block", "i2"),
        ("failure_count", "i2"),
        ("is_awaited", "?"),
        ("is_ack_due", "?"),
        ("sent_kind", "i2"),  # Of the last attempt: `DATA`, `PROBE` or `QUERY`.
        ("has_backlog", "?"),  # As that attempt declared.
        ("query_count", "i2"),  # Those that it may still send for a lost acknowledgement.
        ("turn", "i2"),  # The frames that the peer expects at `ready_s`.
        ("is_accepted", "?"),
        ("received_block", "i2"),
        ("bitmap", "i2"),
        ("backlog", "i2"),
        ("missing_count", "i2"),
        ("has_priority", "i2"),
        ("is_rejected", "i2"),
    ],
    align=True,
)
EVENT: Final = np.dtype(
    [
        ("node", "i8"),
        ("frame_id", "i8"),
        ("outcome", "i8"),
        ("t", "f8"),
        ("attempt_count", "i8"),
        ("distance_m", "f8"),
        ("channel_load", "f8"),
    ]
)


class Tuning(NamedTuple):
    """Times are in units of `Transceivers.frame_time_s`. journal/network/decisions/transceiver.md
    has the search for the values."""

    backlog_target: float = 3.0
    """Without the shared channel: the backlog at which a receiver grants no further turn."""
    turn_gain: float = 0.01
    """How fast it corrects the length of its turns toward that."""
    sending_share: float = 0.5
    """The share of its own bursts by which it postpones turns."""
    ack_margin: float = 2.0
    """What a sender adds to the measured delay of acknowledgements."""
    idle_window: float = 3.2
    """The largest backoff window on an idle channel."""
    busy_window: float = 7000.0
    """Added to that, times the square of the channel's load above `busy_load`."""
    busy_load: float = 0.27
    max_window: float = 70.0
    sense_window: float = 1.1
    """The least window after a busy carrier sense."""
    window_decay: float = 0.7
    """A window above its limit shrinks by this factor with each failure."""
    priority_share: float = 0.1
    """Of a large window, for a frame with priority."""
    crowded_load: float = 0.45
    """Replaces `busy_load` for the least window of a frame without priority, failed or not."""
    crowd_window: float = 50.0
    """Limits that."""
    success_share: float = 0.5
    """Of the window, after an acknowledgement."""
    wait_share: float = 0.5
    """The least window, as a share of the wait that the receiver named."""
    listening_ratio: float = 1.1
    """A radio that others send to listens this many times as long as it sends."""
    idle_listening_ratio: float = 0.06
    priority_lead: float = 25.0
    """A frame with priority goes before those that have waited less than this."""
    max_deficit_frames: float = 10.0
    """The sending time that a radio may owe, and still take its turn."""
    max_deferral: float = 70.0
    """How long it keeps listening for the turns that it granted."""
    max_priority_deficit_frames: float = 10.0
    """The same as `max_deficit_frames`, for a frame with priority."""
    max_credit: float = 8.0
    """The sending time that it can save up."""
    probe_window: float = 5.0
    """From this window on, a probe precedes a long burst."""
    failure_factor: float = 1.5
    """The growth of the window with each unanswered attempt."""
    min_window: float = 0.8
    repeat_count: float = 2.0
    """How often a single frame is repeated before a probe precedes it."""
    short_burst: float = 0.55
    """A shorter burst needs no probe."""
    session_length: float = 20.0
    """After this long, a receiver grants no further turn in a session."""
    session_gap: float = 3.0
    """The least time until that sender's next turn, in which other senders can be heard."""
    contended_gap: float = 5.0
    """Replaces that while sessions have several senders."""
    session_silence: float = 0.25
    """After this long without a carrier, it ends the session."""
    session_burst: float = 0.35
    """A shorter burst needs no session."""
    session_listening_ratio: float = 0.2
    """Replaces `listening_ratio`, since a probe that finds the radio away costs little."""
    min_session_window: float = 2.0
    max_session_window: float = 16.0
    """These bound the window whatever the load, since a receiver is away for a whole session."""
    direct_burst: float = 0.7
    """Replaces `session_burst` at a first attempt, which mostly finds the receiver listening."""
    quiet_window: float = 2.0
    """A larger window shows that it does not."""
    long_backlog: float = 8.0
    backlog_window: float = 4.0
    """The largest window with `long_backlog`, so that a relay gains on those that fill it."""
    turn_factor: float = 1.15
    """A turn is this much longer than its frames, for retries."""


class Transceivers(NamedTuple):
    """Arrays are indexed by node id first. No transceiver reads another's row."""

    states: Records
    slots: Records
    peers: Records
    events: Records
    """Of all nodes, for their hosts."""
    event_count: NDArray[np.int64]
    host_interval_s: float
    frame_time_s: float
    """The unit of its times: the air time of a full frame, or of `MIN_UNIT_BYTES` if longer."""
    tuning: Tuning


@compile_inner_kernel
def get_bits(header: int, shift: int, count: int) -> int:
    return header >> shift & (1 << count) - 1


@compile_inner_kernel
def uses_sessions(channel: Phy) -> bool:
    return channel.is_shared and len(channel.carrier_counts) > 1


@compile_inner_kernel
def find_lowest_bit(mask: int) -> int:
    index = 0
    while not mask >> index & 1:
        index += 1
    return index


@compile_inner_kernel
def add_event(units: Transceivers, node: int, frame_id: int, outcome: int) -> Record:
    event = units.events[units.event_count[0]]
    units.event_count[0] += 1
    event.node, event.frame_id, event.outcome = node, frame_id, outcome
    event.t = event.distance_m = event.channel_load = 0.0
    event.attempt_count = 0
    return event


@compile_inner_kernel
def count_air_bytes(units: Transceivers, node: int, kind: int, length: int) -> None:
    units.states[node].kind_bytes[kind] += length + FRAME_OVERHEAD_BYTES


@compile_inner_kernel
def find_slot(slots: Records, peer_id: int) -> int:
    """Return the index of a frame for `peer_id`, or -1."""
    for index in range(len(slots)):
        if slots[index].frame_id and slots[index].peer == peer_id:
            return index
    return -1


@compile_inner_kernel
def measure_backlog(channel: Phy, slots: Records, peer_id: int) -> float:
    """Return the air time of the frames for `peer_id`."""
    backlog_s = 0.0
    for slot in slots:
        if slot.frame_id and slot.peer == peer_id:
            backlog_s += compute_air_time(channel, slot.length)
    return backlog_s
