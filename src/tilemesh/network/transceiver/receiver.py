"""Takes received frames, acknowledges them, and grants turns to backlogged senders."""

import math

from tilemesh.kernels import compile_inner_kernel
from tilemesh.network.transceiver.phy import (
    EPSILON_S,
    Phy,
    Record,
    compute_air_time,
    transmit_frame,
)
from tilemesh.network.transceiver.sessions import extend_session
from tilemesh.network.transceiver.state import (
    ACK,
    ACK_BYTES,
    AIR_ACK,
    BLOCK_EXPIRY,
    BURST_FRAMES,
    DATA,
    GRANT_COUNT,
    HANDSHAKE,
    LINGER,
    MAX_ACK_COPIES,
    MAX_BURST_FRAMES,
    MAX_NOTICE_BYTES,
    PENDING_ACK_COUNT,
    PROBE,
    RECEPTION,
    REMAINDER_UNIT,
    SENSE_S,
    SHORT_ACK_BYTES,
    WAIT_UNIT,
    Transceivers,
    add_event,
    count_air_bytes,
    get_bits,
    measure_backlog,
    uses_sessions,
)
from tilemesh.protocol.radio import (
    EVERY_NODE,
    QUEUE_FRAMES,
    TURNAROUND_S,
)


@compile_inner_kernel
def handle_frame(channel: Phy, units: Transceivers, node: int, signal: Record) -> None:
    state, peer = units.states[node], units.peers[node, signal.sender]
    header, now = signal.header, signal.end_s
    kind, block = get_bits(header, 0, 2), get_bits(header, 2, 3)
    if state.held_count == QUEUE_FRAMES:
        state.frames_overflowed += 1
        return
    is_new = kind != PROBE
    if signal.recipient != EVERY_NODE:
        if (
            block != peer.received_block
            or now - peer.received_at > BLOCK_EXPIRY * units.frame_time_s
        ):
            peer.received_block, peer.bitmap, peer.is_rejected = block, 0, False
        is_rejected = kind == DATA or (kind == PROBE and peer.is_rejected)
        peer.received_at, peer.is_rejected = now, is_rejected and not peer.is_accepted
        bit = 1 << get_bits(header, 5, 3)
        is_new = is_new and not peer.is_rejected and not peer.bitmap & bit
        peer.bitmap |= bit * is_new
        peer.has_priority, peer.backlog = get_bits(header, 8, 1), get_bits(header, 15, 3)
        if not peer.is_ack_due and state.ack_count < PENDING_ACK_COUNT:
            state.ack_peers[state.ack_count], peer.is_ack_due = signal.sender, True
            state.ack_count += 1
        remainder = get_bits(header, 9, 6) * REMAINDER_UNIT
        peer.missing_count = math.ceil(remainder - EPSILON_S)
        if kind == HANDSHAKE or peer.backlog or signal.length > MAX_NOTICE_BYTES:
            state.received_at = now
        for index in range(get_bits(header, 5, 3)):
            peer.missing_count += not peer.bitmap >> index & 1
        peer.ack_s = now + remainder * (units.frame_time_s + 1000 * EPSILON_S)
        if channel.is_shared:
            state.hold_until_s = max(state.hold_until_s, peer.ack_s + SENSE_S)
    if is_new:
        state.held_count += 1
        event = add_event(units, node, signal.frame_id, RECEPTION)
        event.t, event.distance_m = now, signal.distance_m


@compile_inner_kernel
def _reserve_turn(
    channel: Phy,
    units: Transceivers,
    node: int,
    has_priority: int,
    now: float,
    end_s: float,
    turn: int,
) -> float:
    """Return the start of a turn of `turn` frames, after `end_s` and outside the node's own."""
    state, frame_s = units.states[node], units.frame_time_s
    start_s, duration_s = max(end_s, state.reserved_until_s[has_priority]), turn * frame_s
    if not channel.is_shared:  # Turns may overlap, since the receiver's backlog absorbs them.
        excess = (end_s - now) / frame_s - units.tuning.backlog_target
        state.turn_scale = min(max(state.turn_scale + units.tuning.turn_gain * excess, 0.0), 2.0)
        duration_s *= state.turn_scale + 0.05 * excess
    else:
        overhead_s = MAX_ACK_COPIES * compute_air_time(channel, ACK_BYTES) + 4 * SENSE_S
        duration_s = units.tuning.turn_factor * duration_s + overhead_s
        for slot in units.slots[node]:
            own_s = max(end_s, units.peers[node, slot.peer].ready_s)
            if slot.frame_id and not has_priority and own_s < start_s + duration_s:
                backlog_s = measure_backlog(channel, units.slots[node], slot.peer)
                if units.peers[node, slot.peer].turn == 0:
                    own_s = max(end_s, state.reserved_until_s[0])
                start_s = max(start_s, own_s + min(backlog_s, BURST_FRAMES * frame_s) + overhead_s)
    state.reserved_until_s[0] = max(end_s, state.reserved_until_s[0]) + duration_s
    state.reserved_until_s[has_priority] = start_s + duration_s
    grant = state.grants_s[state.grant_count % GRANT_COUNT]
    grant[0], grant[1] = start_s, start_s + duration_s
    state.grant_count += 1
    return float(start_s)


@compile_inner_kernel
def _grant_turn(
    channel: Phy,
    units: Transceivers,
    node: int,
    peer: Record,
    now: float,
    end_s: float,
    turn: int,
) -> int:
    """Return the turn and the wait of an acknowledgement that ends at `end_s`, as header bits."""
    state, earliest_s = units.states[node], end_s
    if turn > 2 and state.reserved_until_s[peer.has_priority] <= end_s:
        turn = BURST_FRAMES  # Nobody waits, and the sender's host is refilling its queue.
    if uses_sessions(channel):
        is_contended = now < state.contended_until_s
        gap = units.tuning.contended_gap if is_contended else units.tuning.session_gap
        earliest_s += gap * units.frame_time_s
    turn_s = _reserve_turn(channel, units, node, peer.has_priority, now, earliest_s, turn)
    return turn | min(0x1FFF, int((turn_s - end_s) / (WAIT_UNIT * units.frame_time_s) + 0.5)) << 3


@compile_inner_kernel
def send_ack(channel: Phy, units: Transceivers, node: int, peer_id: int, now: float) -> None:
    state, peer, radio = units.states[node], units.peers[node, peer_id], channel.radios[node]
    if radio.outgoing_count + MAX_ACK_COPIES + MAX_BURST_FRAMES > channel.outgoing.shape[1]:
        return
    turn = min(peer.backlog + peer.missing_count, BURST_FRAMES)
    if turn and uses_sessions(channel):
        turn = BURST_FRAMES
    is_immediate = uses_sessions(channel) and extend_session(units, node, peer_id, now, turn)
    length = ACK_BYTES if turn and not is_immediate else SHORT_ACK_BYTES
    is_cheap_to_lose = length == SHORT_ACK_BYTES and (uses_sessions(channel) or peer.bitmap <= 1)
    copy_count = MAX_ACK_COPIES - is_cheap_to_lose
    end_s = max(now + TURNAROUND_S, radio.busy_until_s)
    end_s += copy_count * compute_air_time(channel, length)
    header = ACK | peer.received_block << 2 | peer.is_rejected << 5 | peer.bitmap << 8
    header |= is_immediate << 16
    if length == ACK_BYTES:
        header |= _grant_turn(channel, units, node, peer, now, end_s, turn) << 17
    if uses_sessions(channel):
        state.timer_s = end_s
        state.linger_until_s = 0.0 if is_immediate else end_s + LINGER * units.frame_time_s
        state.hold_until_s = end_s + (0.0 if state.session_peer else 2 * SENSE_S)
    for index in range(copy_count):
        signal = transmit_frame(channel, node, now, peer_id, length)
        count_air_bytes(units, node, AIR_ACK, length)
        signal.header = header | copy_count - 1 - index << 6
