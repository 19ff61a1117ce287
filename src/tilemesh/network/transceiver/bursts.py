"""Sends bursts and probes, and releases the frames that an acknowledgement names."""

import math

from tilemesh.kernels import compile_inner_kernel
from tilemesh.network.transceiver.phy import (
    CLASS_COUNT,
    EPSILON_S,
    MAX_BACKLOG_FRAMES,
    Phy,
    Record,
    Records,
    compute_air_time,
    draw_uniform,
    transmit_frame,
)
from tilemesh.network.transceiver.state import (
    ACK_BYTES,
    AIR_BROADCAST,
    AIR_FIRST_ATTEMPT,
    AIR_PROBE,
    BURST_FRAMES,
    DATA,
    DELIVERED,
    MAX_ACK_COPIES,
    MAX_BURST_FRAMES,
    PROBE,
    PROBE_BYTES,
    QUERY,
    REJECTED,
    REMAINDER_UNIT,
    SENSE_S,
    WAIT_UNIT,
    Transceivers,
    add_event,
    count_air_bytes,
    find_lowest_bit,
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
def release_frames(
    units: Transceivers, node: int, peer_id: int, bitmap: int, outcome: int, distance_m: float
) -> None:
    """Report the frames in `bitmap`, or all for -1, and start a new block with the others."""
    state, peer = units.states[node], units.peers[node, peer_id]
    attempt_count, has_block = peer.failure_count + (outcome == DELIVERED), peer.is_awaited
    for index in range(QUEUE_FRAMES):
        slot = units.slots[node, index]
        if slot.frame_id and slot.peer == peer_id:
            has_block |= slot.bit != 0
            if bitmap == -1 or slot.bit & bitmap:
                event = add_event(units, node, slot.frame_id, outcome)
                event.attempt_count, event.distance_m = attempt_count, distance_m
                event.channel_load = state.channel_loads[find_lowest_bit(slot.channel_mask)]
                slot.frame_id = attempt_count = 0
                if state.sensing_slot == index + 1:
                    state.sensing_slot = 0
            slot.bit = 0
    peer.block = peer.block + has_block & 7
    peer.failure_count, peer.is_awaited, peer.turn, peer.query_count = 0, False, 0, 0


@compile_inner_kernel
def handle_ack(channel: Phy, units: Transceivers, node: int, signal: Record) -> None:
    state, peer, header = units.states[node], units.peers[node, signal.sender], signal.header
    delay_s = signal.end_s - peer.sent_s
    peer.delay_s += 0.25 * (max(delay_s, peer.delay_s * (peer.failure_count > 0)) - peer.delay_s)
    if get_bits(header, 5, 1):
        release_frames(units, node, signal.sender, -1, REJECTED, signal.distance_m)
    else:
        peer.is_awaited = True  # A late acknowledgement ends its block too.
        bitmap = get_bits(header, 8, 8)
        release_frames(units, node, signal.sender, bitmap, DELIVERED, signal.distance_m)
    end_s = signal.end_s + get_bits(header, 6, 2) * compute_air_time(channel, signal.length)
    wait_s = get_bits(header, 20, 13) * WAIT_UNIT * units.frame_time_s
    is_session = get_bits(header, 16, 1)
    peer.turn, peer.window_s = (
        BURST_FRAMES if is_session else get_bits(header, 17, 3),
        max(units.tuning.success_share * peer.window_s, units.tuning.wait_share * wait_s),
    )
    peer.ready_s = end_s + (wait_s if peer.turn else wait_s * draw_uniform(channel.radios[node]))
    state.hold_until_s, state.timer_s, state.awaited_peer = end_s, end_s, 0
    state.session_peer, state.is_session_sender = (signal.sender + 1) * is_session, True
    state.session_end_s, state.session_failure_count = end_s + SENSE_S, 0


@compile_inner_kernel
def _list_burst(
    channel: Phy, slots: Records, peer_id: int, limit_s: float
) -> tuple[int, int, float]:
    """Return the next burst: the current block, and then new frames, within `limit_s`.

    The result is the slots' indices as hexadecimal digits, their count, and their air time.
    """
    indices, count, total_s, taken = 0, 0, 0.0, 0
    while count < MAX_BURST_FRAMES:
        best_index, best_rank = -1, math.inf
        for index in range(QUEUE_FRAMES):
            slot = slots[index]
            rank = slot.frame_id - 2.0**50 * (slot.has_priority + 2 * (slot.bit != 0))
            is_candidate = slot.frame_id and slot.peer == peer_id and not taken >> index & 1
            if is_candidate and rank < best_rank:
                best_index, best_rank = index, rank
        air_s = compute_air_time(channel, slots[best_index].length)
        if best_index < 0 or total_s + air_s > limit_s + EPSILON_S:
            break
        indices, count = indices | best_index << 4 * count, count + 1
        total_s, taken = total_s + air_s, taken | 1 << best_index
    return indices, count, total_s


@compile_inner_kernel
def _needs_probe(
    channel: Phy, units: Transceivers, node: int, peer: Record, count: int, burst_s: float
) -> bool:
    tuning, frame_s = units.tuning, units.frame_time_s
    if uses_sessions(channel):
        is_quiet = peer.failure_count == 0 and peer.window_s < tuning.quiet_window * frame_s
        limit = tuning.direct_burst if is_quiet else tuning.session_burst
        return bool(burst_s > limit * frame_s and not units.states[node].session_peer)
    is_doubtful = (
        peer.failure_count > (count == 1) * tuning.repeat_count
        or peer.window_s > tuning.probe_window * frame_s
    )
    return bool(burst_s > tuning.short_burst * frame_s and is_doubtful and peer.turn == 0)


@compile_inner_kernel
def send_burst(channel: Phy, units: Transceivers, node: int, first: Record, now: float) -> float:
    """Send to the recipient of the slot `first`, and return when the radio is free again."""
    state, peer_id, frame_s = units.states[node], first.peer, units.frame_time_s
    peer, radio = units.peers[node, peer_id], channel.radios[node]
    if peer_id == node:
        _send_slot(channel, node, first, EVERY_NODE, DATA, now)
        count_air_bytes(units, node, AIR_BROADCAST, first.length)
        first.channel_mask &= first.channel_mask - 1
        peer.window_s = 0.0
        if first.channel_mask == 0:
            add_event(units, node, first.frame_id, DELIVERED)
            first.frame_id = 0
        return float(radio.busy_until_s + EPSILON_S)
    indices, count, left_s = _list_burst(
        channel, units.slots[node], peer_id, (peer.turn or BURST_FRAMES) * frame_s
    )
    if peer.sent_s == 0:  # The peer may remember a block of this node's last boot.
        peer.block = int(8 * draw_uniform(radio))
    busy_s = radio.busy_until_s
    header = peer.block << 2 | first.has_priority << 8
    if peer.query_count or _needs_probe(channel, units, node, peer, count, left_s):
        _send_probe(channel, units, node, peer_id, header, now)
        count = 1
    else:
        backlog_s = measure_backlog(channel, units.slots[node], peer_id) - left_s
        backlog = math.ceil(min(backlog_s / frame_s - 0.01, BURST_FRAMES))
        header, peer.sent_kind, peer.has_backlog = header | backlog << 15, DATA, backlog > 0
        for position in range(count):
            slot = units.slots[node, get_bits(indices, 4 * position, 4)]
            slot.bit = 1 << position if slot.bit == 0 else slot.bit
            left_s -= compute_air_time(channel, slot.length)
            remainder = math.ceil(left_s / (REMAINDER_UNIT * frame_s) - EPSILON_S)
            fields = header | slot.is_handshake | find_lowest_bit(slot.bit) << 5 | remainder << 9
            _send_slot(channel, node, slot, peer_id, fields, now)
            count_air_bytes(units, node, AIR_FIRST_ATTEMPT + slot.is_sent, slot.length)
            slot.is_sent = 1
    timeout_s = SENSE_S + MAX_ACK_COPIES * compute_air_time(channel, ACK_BYTES)
    timeout_s += REMAINDER_UNIT * frame_s * (count > 1)
    peer.is_awaited, peer.turn, peer.sent_s = True, 0, radio.busy_until_s
    peer.ready_s = peer.sent_s + timeout_s
    if channel.is_shared:
        state.hold_until_s, state.awaited_peer = peer.ready_s, peer_id + 1
        peer.answer_s = peer.ready_s - MAX_ACK_COPIES * compute_air_time(channel, ACK_BYTES)
        state.session_end_s = peer.answer_s + SENSE_S
        return float(peer.sent_s + 0.8 * TURNAROUND_S)
    # The answer waits in both radios' backlogs.
    state.reserved_until_s[0] += units.tuning.sending_share * (peer.sent_s - max(now, busy_s))
    peer.ready_s += min(
        (units.tuning.ack_margin + count**2) * frame_s + 2 * peer.delay_s,
        2 * MAX_BACKLOG_FRAMES * frame_s,
    )
    return float(radio.busy_until_s + EPSILON_S)


@compile_inner_kernel
def _send_probe(
    channel: Phy, units: Transceivers, node: int, peer_id: int, header: int, now: float
) -> None:
    """Ask for the acknowledgement of the current block, and for a turn for the other frames."""
    peer, block_count, backlog_s = units.peers[node, peer_id], 0, 0.0
    for slot in units.slots[node]:
        if slot.frame_id and slot.peer == peer_id:
            block_count += slot.bit != 0
            backlog_s += (slot.bit == 0) * compute_air_time(channel, slot.length)
    backlog = math.ceil(min(backlog_s / units.frame_time_s - EPSILON_S, BURST_FRAMES))
    is_query = peer.query_count > 0
    peer.sent_kind, peer.query_count = QUERY if is_query else PROBE, peer.query_count - is_query
    peer.has_backlog = backlog > 0
    signal = transmit_frame(channel, node, now, peer_id, PROBE_BYTES)
    signal.header = header | PROBE | min(7, block_count) << 5 | backlog << 15
    count_air_bytes(units, node, AIR_PROBE, PROBE_BYTES)


@compile_inner_kernel
def _send_slot(
    channel: Phy, node: int, slot: Record, recipient: int, header: int, now: float
) -> None:
    signal = transmit_frame(channel, node, now, recipient, slot.length)
    signal.frame_id, signal.header = slot.frame_id, header
    for traffic_class in range(CLASS_COUNT):
        signal.class_bytes[traffic_class] = slot.class_bytes[traffic_class]
