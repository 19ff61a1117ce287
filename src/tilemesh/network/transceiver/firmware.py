"""The entry points of one transceiver: its host's commands, and its timers."""

import math

from tilemesh.kernels import compile_inner_kernel
from tilemesh.network.transceiver.access import access_medium
from tilemesh.network.transceiver.bursts import handle_ack, release_frames
from tilemesh.network.transceiver.phy import (
    Phy,
    Record,
    draw_uniform,
    has_arrival,
    has_backlog_from,
    pop_arrival,
)
from tilemesh.network.transceiver.receiver import handle_frame, send_ack
from tilemesh.network.transceiver.state import (
    ACK,
    CANCELLED,
    Transceivers,
    get_bits,
)
from tilemesh.protocol.radio import (
    QUEUE_FRAMES,
)


@compile_inner_kernel
def queue_frame(channel: Phy, units: Transceivers, node: int, now: float, new: Record) -> None:
    """Hosts exchange at the same instants, so a first attempt is spread over half an interval."""
    peer, slots, is_first = units.peers[node, new.peer], units.slots[node], True
    free_index = 0
    for index in range(QUEUE_FRAMES):
        if slots[index].frame_id == 0:
            free_index = index
        elif slots[index].peer == new.peer:
            is_first = False
    slots[free_index] = new
    lead_s = units.tuning.priority_lead * units.frame_time_s
    slots[free_index].due_s = now + lead_s * (1 - new.has_priority)
    if is_first and not (peer.turn and peer.ready_s >= now):
        window_s = max(0.5 * units.host_interval_s, peer.window_s)
        peer.ready_s, peer.turn = now + window_s * draw_uniform(channel.radios[node]), 0


@compile_inner_kernel
def reset_peer(units: Transceivers, node: int, peer_id: int, is_accepted: bool) -> None:
    peer = units.peers[node, peer_id]
    peer.is_accepted = is_accepted
    release_frames(units, node, peer_id, -1, CANCELLED, 0.0)


@compile_inner_kernel
def run_transceiver(channel: Phy, units: Transceivers, node: int, now: float) -> float:
    """Do what is due at `now`, and return the time of the next timer."""
    state = units.states[node]
    while has_arrival(channel, node, now):
        signal = pop_arrival(channel, node)
        if get_bits(signal.header, 0, 2) != ACK:
            handle_frame(channel, units, node, signal)
        elif get_bits(signal.header, 2, 3) == units.peers[node, signal.sender].block:
            handle_ack(channel, units, node, signal)
    next_s, index = math.inf, 0
    while index < state.ack_count:
        peer_id = state.ack_peers[index]
        peer = units.peers[node, peer_id]
        if peer.ack_s <= now and not has_backlog_from(channel, node, peer_id):
            state.ack_count, peer.is_ack_due = state.ack_count - 1, False
            state.ack_peers[index] = state.ack_peers[state.ack_count]
            send_ack(channel, units, node, peer_id, now)
        else:  # The next frame of the backlog runs this again.
            next_s, index = min(next_s, peer.ack_s if peer.ack_s > now else math.inf), index + 1
    if state.timer_s <= now:
        state.timer_s = access_medium(channel, units, node, now)
    return float(min(next_s, state.timer_s))
