"""Moves an exchange from the receiver's own channel to one that no other sender probes.

Most senders to a relay cannot hear each other, so long frames on its own channel collide. With
several channels, the acknowledgement of a probe or of a short frame therefore starts a session:
both radios retune, and stay until the backlog is sent. Other senders find the receiver away.
"""

from tilemesh.kernels import compile_inner_kernel
from tilemesh.network.transceiver.bursts import send_burst
from tilemesh.network.transceiver.phy import Phy, sense_carrier, tune_radio
from tilemesh.network.transceiver.state import (
    BURST_FRAMES,
    DEMAND_MEMORY,
    MAX_SESSION_ATTEMPT_COUNT,
    QUERY,
    SENSE_S,
    SESSION_CHANNEL_COUNT,
    Transceivers,
    find_slot,
)
from tilemesh.protocol.radio import MAX_CHANNEL_COUNT


@compile_inner_kernel
def extend_session(units: Transceivers, node: int, peer_id: int, now: float, turn: int) -> bool:
    """Return whether a receiver starts `turn` as soon as its acknowledgement ends."""
    state = units.states[node]
    is_in_session = state.session_peer == peer_id + 1 and not state.is_session_sender
    if not is_in_session:
        state.session_end_s = now + units.tuning.session_length * units.frame_time_s
    if state.last_sender != peer_id:
        state.last_sender = peer_id
        state.contended_until_s = now + DEMAND_MEMORY * units.frame_time_s
    is_extended = bool(turn and now < state.session_end_s)
    state.session_peer = (peer_id + 1) * (is_extended or is_in_session)
    state.is_session_sender, state.awaited_peer, state.sensing_slot = False, 0, 0
    return is_extended


@compile_inner_kernel
def continue_session(channel: Phy, units: Transceivers, node: int, now: float) -> float:
    """Listen or send in the session, and return when to do so next; or end it and return `now`."""
    state, radio, frame_s = units.states[node], channel.radios[node], units.frame_time_s
    peer_id = state.session_peer - 1
    peer = units.peers[node, peer_id]
    # Relays have the lowest ids, and near ones consecutive ids, so neighbours rarely share one.
    count = min(len(channel.carrier_counts), MAX_CHANNEL_COUNT)
    tune_radio(radio, now, count - 1 - min(node, peer_id) % min(count, SESSION_CHANNEL_COUNT))
    if not state.is_session_sender:
        # The sender's turnaround time does not shrink with the frame time.
        silence_s, limit_s = 3 * SENSE_S, state.linger_until_s
        if limit_s == 0:
            silence_s = max(units.tuning.session_silence * frame_s, silence_s)
            limit_s = state.session_end_s + 2 * BURST_FRAMES * frame_s
        if now < radio.listening_since_s + silence_s:
            return float(radio.listening_since_s + silence_s)
        if now < limit_s and sense_carrier(channel, node, now, silence_s):
            return float(now + silence_s / 2)
    elif now < state.session_end_s:
        index = find_slot(units.slots[node], peer_id)
        has_failed = 1 if peer.is_awaited and peer.query_count == 0 else 0
        is_abandoned = has_failed and peer.sent_kind == QUERY
        has_attempt = state.session_failure_count + has_failed < MAX_SESSION_ATTEMPT_COUNT
        if index >= 0 and has_attempt and not is_abandoned:
            state.session_failure_count += has_failed
            peer.failure_count += has_failed
            state.sent_s, state.is_sending = now, True
            return send_burst(channel, units, node, units.slots[node, index], now)
    state.session_peer = 0
    return now
