"""Chooses when to send: backoff, carrier sense, and the time left for listening."""

import math
from typing import Final

from tilemesh.kernels import compile_inner_kernel
from tilemesh.network.transceiver.bursts import release_frames, send_burst
from tilemesh.network.transceiver.phy import (
    EPSILON_S,
    Phy,
    Record,
    compute_air_time,
    draw_uniform,
    sense_carrier,
    tune_radio,
)
from tilemesh.network.transceiver.sessions import continue_session
from tilemesh.network.transceiver.state import (
    DEMAND_MEMORY,
    GRANT_COUNT,
    LOAD_GAIN,
    MAX_ATTEMPT_COUNT,
    MAX_PROBE_COUNT,
    MAX_QUERY_COUNT,
    PROBE,
    QUERY,
    SENSE_S,
    SHORT_ACK_BYTES,
    UNANSWERED,
    Transceivers,
    find_lowest_bit,
    find_slot,
    measure_backlog,
    uses_sessions,
)
from tilemesh.protocol.radio import (
    QUEUE_FRAMES,
    TURNAROUND_S,
)

_POLL_S: Final = TURNAROUND_S / 5
"""A query follows an answer's carrier sooner than another sender can find the channel idle."""


@compile_inner_kernel
def _back_off(
    channel: Phy, units: Transceivers, node: int, slot: Record, now: float, has_failed: bool
) -> None:
    """A failure grows the window. Only on one busy channel does it grow large."""
    peer, frame_s, tuning = units.peers[node, slot.peer], units.frame_time_s, units.tuning
    window_s = max(peer.window_s, tuning.sense_window * frame_s)
    load = units.states[node].channel_loads[find_lowest_bit(slot.channel_mask)]
    if has_failed:
        excess = tuning.busy_window * max(0.0, load - tuning.busy_load) ** 2
        start, limit = tuning.min_window, min(tuning.idle_window + excess, tuning.max_window)
        if uses_sessions(channel):
            start, limit = tuning.min_session_window, tuning.max_session_window
            if (
                measure_backlog(channel, units.slots[node], slot.peer)
                > tuning.long_backlog * frame_s
            ):
                limit = tuning.backlog_window
        limit_s = max(limit * frame_s, tuning.window_decay * peer.window_s)
        window_s = max(tuning.failure_factor * peer.window_s, start * frame_s)
        window_s = peer.window_s = min(window_s, limit_s)
    has_priority = False  # All frames for one peer wait together, so the oldest inherits it.
    for other in units.slots[node]:
        has_priority |= other.frame_id != 0 and other.peer == slot.peer and other.has_priority != 0
    if not (has_priority or uses_sessions(channel)):
        crowding = max(0.0, load - tuning.crowded_load) ** 2
        window_s = max(window_s, min(tuning.busy_window * crowding, tuning.crowd_window) * frame_s)
    if has_priority and window_s > tuning.idle_window * frame_s:
        window_s = max(tuning.priority_share * window_s, tuning.idle_window * frame_s)
    peer.ready_s, peer.turn = now + window_s * draw_uniform(channel.radios[node]), 0


@compile_inner_kernel
def _choose_slot(channel: Phy, units: Transceivers, node: int, now: float) -> tuple[int, float]:
    """Expire waits for answers. Return the frame to send or -1, and when the next is ready."""
    best_index, best_rank, next_s = -1, math.inf, math.inf
    for index in range(QUEUE_FRAMES):
        slot = units.slots[node, index]
        peer = units.peers[node, slot.peer]
        if slot.frame_id and peer.is_awaited and peer.ready_s <= now:
            peer.failure_count += 1
            _back_off(channel, units, node, slot, now, True)
            if peer.failure_count >= (
                MAX_PROBE_COUNT if uses_sessions(channel) else MAX_ATTEMPT_COUNT
            ):
                release_frames(units, node, slot.peer, -1, UNANSWERED, 0.0)
            peer.is_awaited = False
        if slot.frame_id == 0:
            continue
        rank = -math.inf if peer.turn else slot.due_s
        if peer.ready_s > now:
            next_s = min(next_s, peer.ready_s)
        elif rank < best_rank:
            best_index, best_rank = index, rank
    return best_index, next_s


@compile_inner_kernel
def _find_departure(
    channel: Phy, units: Transceivers, node: int, slot: Record, now: float
) -> float:
    """Return when the radio may stop listening to send `slot`.

    A radio that others send to listens for longer than it has sent, and during the turns that it
    has granted. Its own turns and frames with priority wait less.
    """
    state, frame_s = units.states[node], units.frame_time_s
    if (
        units.peers[node, slot.peer].turn
        and state.credit_s > -units.tuning.max_deficit_frames * frame_s
    ):
        return now
    is_due = slot.due_s <= now
    deficit_s = -state.credit_s - units.tuning.max_priority_deficit_frames * frame_s * is_due
    if deficit_s > EPSILON_S:
        return float(now + deficit_s * _get_listening_ratio(channel, units, state, now))
    deadline_s = state.sent_s + units.tuning.max_deferral * frame_s / (1 + 3 * is_due)
    if now < state.reserved_until_s[0]:
        for index in range(GRANT_COUNT):
            start_s, end_s = state.grants_s[index]
            if start_s - frame_s < now < end_s - EPSILON_S:
                return float(end_s if now < deadline_s else now)
    return now


@compile_inner_kernel
def _get_listening_ratio(channel: Phy, units: Transceivers, state: Record, now: float) -> float:
    """Return the time for which a radio listens, per time that it has sent."""
    is_in_demand = now - state.received_at < DEMAND_MEMORY * units.frame_time_s
    tuning = units.tuning
    if not is_in_demand:
        return tuning.idle_listening_ratio
    return tuning.session_listening_ratio if uses_sessions(channel) else tuning.listening_ratio


@compile_inner_kernel
def _await_answer(channel: Phy, units: Transceivers, node: int, now: float) -> float:
    """Listen while an answer may be on the air, and then ask again for one that was lost.

    A carrier only decides what is sent next. No frame counts as delivered without its
    acknowledgement. Return when to go on.
    """
    state, peer_id = units.states[node], units.states[node].awaited_peer - 1
    peer, index = units.peers[node, peer_id], find_slot(units.slots[node], peer_id)
    is_waiting = state.hold_until_s == peer.ready_s and peer.is_awaited and index >= 0
    is_busy = is_waiting and sense_carrier(channel, node, now, _POLL_S / 2)
    if now < peer.sent_s + TURNAROUND_S:  # No answer can have started yet.
        if is_waiting and not is_busy:
            return float(peer.answer_s)
        peer.query_count = state.awaited_peer = 0
        return now
    if is_busy and now < peer.ready_s:
        end_s = peer.sent_s + TURNAROUND_S + compute_air_time(channel, SHORT_ACK_BYTES)
        return float(min(peer.ready_s, max(end_s, now + _POLL_S) + _POLL_S))
    state.awaited_peer = 0
    if is_busy or not is_waiting:
        peer.query_count = 0
        return now
    state.hold_until_s = peer.ready_s = now
    state.session_end_s = now + SENSE_S
    # On one channel, too many carriers are not answers, and the queries collide.
    if uses_sessions(channel) and sense_carrier(channel, node, now, now - peer.sent_s):
        has_turn = peer.has_backlog or peer.sent_kind == PROBE
        if has_turn and not state.session_peer:
            state.session_peer, state.is_session_sender = peer_id + 1, True
            state.session_failure_count = 0
        if peer.sent_kind != QUERY:
            peer.query_count = MAX_QUERY_COUNT
    if peer.query_count and not state.session_peer:
        return send_burst(channel, units, node, units.slots[node, index], now)
    return now


@compile_inner_kernel
def access_medium(channel: Phy, units: Transceivers, node: int, now: float) -> float:
    """Start a carrier sense or a burst, or listen. Return when to do so next."""
    state, radio, frame_s = units.states[node], channel.radios[node], units.frame_time_s
    sensing_index, state.sensing_slot = state.sensing_slot - 1, 0
    next_s = _await_answer(channel, units, node, now) if state.awaited_peer else now
    if next_s > now:
        return next_s
    hold_s = state.hold_until_s
    if radio.outgoing_count:
        hold_s = max(hold_s, radio.listening_since_s)
    if hold_s > now:
        return float(hold_s + EPSILON_S)
    next_s = continue_session(channel, units, node, now) if state.session_peer else now
    if next_s > now:
        return next_s
    if sensing_index >= 0:
        slot = units.slots[node, sensing_index]
        peer, is_busy = units.peers[node, slot.peer], sense_carrier(channel, node, now, SENSE_S)
        if peer.turn == 0:
            load = state.channel_loads[radio.channel]
            state.channel_loads[radio.channel] += LOAD_GAIN * (is_busy - load)
        if not is_busy:
            state.sent_s = now
            return send_burst(channel, units, node, slot, now)
        if peer.turn and now < peer.ready_s + frame_s:  # The turn before may end late.
            state.sensing_slot = sensing_index + 1
            return now + SENSE_S
        _back_off(channel, units, node, slot, now, False)
    index, next_s = _choose_slot(channel, units, node, now)
    slot = units.slots[node, index]
    if not channel.is_shared:
        return next_s if index < 0 else send_burst(channel, units, node, slot, now)
    rate = -1.0 if state.is_sending else 1 / _get_listening_ratio(channel, units, state, now)
    credit_s = state.credit_s + rate * (now - state.credited_s)
    state.credit_s = min(credit_s, units.tuning.max_credit * frame_s)
    state.credited_s, state.is_sending = now, False
    if index >= 0:
        next_s = _find_departure(channel, units, node, slot, now)
    if index < 0 or next_s > now:
        tune_radio(radio, now, state.home_channel)
        return next_s
    target = find_lowest_bit(slot.channel_mask)
    is_leaving = target != radio.channel == state.home_channel
    has_turn = units.peers[node, slot.peer].turn > 0
    if is_leaving and not has_turn and sense_carrier(channel, node, now, SENSE_S):
        return now + 0.5 * frame_s * draw_uniform(radio)  # The frame may be for this node.
    tune_radio(radio, now, target)
    state.sensing_slot, state.is_sending = index + 1, True
    return float(max(now, radio.listening_since_s) + SENSE_S)
