"""Moves an exchange from the receiver's own channel to one that no other sender probes.

Most senders to a relay cannot hear each other, so long frames on its own channel collide. With
several channels, the acknowledgement of a probe or of a short frame therefore starts a session:
both radios retune, and stay until the backlog is sent. Other senders find the receiver away.
"""

from tilemesh.kernels import compile_inner_kernel
from tilemesh.protocol.radio import MAX_CHANNEL_COUNT
from tilemesh.world.radio.channel import Channel, sense_carrier, tune_radio
from tilemesh.world.radio.transceiver.bursts import send_burst
from tilemesh.world.radio.transceiver.state import (
    BURST_FRAMES,
    DEMAND_MEMORY,
    MAX_SESSION_ATTEMPT_COUNT,
    SENSE_S,
    SESSION_CHANNEL_COUNT,
    Transceivers,
)


@compile_inner_kernel
def extend_session(
    channel: Channel, units: Transceivers, node: int, peer_id: int, end_s: float, turn: int
) -> bool:
    """Return whether a receiver starts `turn` as soon as its acknowledgement ends, at `end_s`."""
    state = units.states[node]
    if state.session_peer != peer_id + 1 or state.is_session_sender:
        state.session_end_s = end_s + units.tuning.session_length * channel.frame_time_s
    if state.last_sender != peer_id:
        state.last_sender = peer_id
        state.contended_until_s = end_s + DEMAND_MEMORY * channel.frame_time_s
    is_extended = bool(turn and end_s < state.session_end_s)
    state.session_peer, state.is_session_sender = (peer_id + 1) * is_extended, False
    state.hold_until_s = state.timer_s = end_s
    state.awaited_peer = state.sensing_slot = 0
    return is_extended


@compile_inner_kernel
def continue_session(channel: Channel, units: Transceivers, node: int, now: float) -> float:
    """Listen or send in the session, and return when to do so next; or end it and return `now`."""
    state, radio, frame_s = units.states[node], channel.radios[node], channel.frame_time_s
    # The sender's turnaround time does not shrink with the frame time.
    silence_s = max(units.tuning.session_silence * frame_s, 2 * SENSE_S)
    peer_id = state.session_peer - 1
    peer = units.peers[node, peer_id]
    # Relays have the lowest ids, and near ones consecutive ids, so neighbours rarely share one.
    count = min(len(channel.carrier_counts), MAX_CHANNEL_COUNT)
    tune_radio(radio, now, count - 1 - min(node, peer_id) % min(count, SESSION_CHANNEL_COUNT))
    if not state.is_session_sender:
        is_early = now < radio.listening_since_s + silence_s
        is_active = is_early or sense_carrier(channel, node, now, silence_s)
        if is_active and now < state.session_end_s + 2 * BURST_FRAMES * frame_s:
            return float(now + silence_s / 2)
    elif now < state.session_end_s:
        failure_count = peer.failure_count + peer.is_awaited
        for slot in units.slots[node]:
            if slot.frame_id and slot.peer == peer_id and failure_count < MAX_SESSION_ATTEMPT_COUNT:
                peer.failure_count, state.sent_s, state.is_sending = failure_count, now, True
                return send_burst(channel, units, node, slot, now)
    state.session_peer = 0
    return now
