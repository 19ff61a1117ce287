"""Creates transceivers, and passes their hosts' commands to them as records."""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_inner_kernel
from tilemesh.network.transceiver.firmware import queue_frame, reset_peer
from tilemesh.network.transceiver.phy import CLASS_COUNT, Phy, Record
from tilemesh.network.transceiver.state import EVENT, PEER, SLOT, TRANSCEIVER, Transceivers, Tuning
from tilemesh.protocol.radio import (
    EVERY_NODE,
    LINK_HEADER_BYTES,
    QUEUE_FRAMES,
    RadioCommand,
    Send,
    SendOutcome,
    Tune,
)

COMMAND: Final = np.dtype([("node", "i8"), ("kind", "i8"), ("slot", SLOT)])
OUTCOMES: Final = tuple(SendOutcome)
_SEND, _TUNE, _RESET, _RELEASE = range(4)
_COMMAND_WORDS: Final = COMMAND.itemsize // 8


def create_transceivers(
    node_count: int, peer_count: int, host_interval_s: float, frame_time_s: float, tuning: Tuning
) -> Transceivers:
    return Transceivers(
        states=np.zeros(node_count, TRANSCEIVER),
        slots=np.zeros((node_count, QUEUE_FRAMES), SLOT),
        peers=np.zeros((node_count, peer_count), PEER),
        events=np.zeros(node_count * 2 * QUEUE_FRAMES, EVENT),
        event_count=np.zeros(1, np.int64),
        host_interval_s=host_interval_s,
        frame_time_s=frame_time_s,
        tuning=tuning,
    )


def encode_command(node_id: int, command: RadioCommand, frame_id: int) -> list[int]:
    """Return the words of a `COMMAND`. The events of a `Send` have its positive `frame_id`."""
    if isinstance(command, Tune):
        return _pad_words(node_id, _TUNE, 0, command.channel)
    if not isinstance(command, Send):
        return _pad_words(node_id, _RESET, command.is_accepted, command.peer)
    is_broadcast = command.recipient == EVERY_NODE
    class_bytes = [0] * CLASS_COUNT
    for traffic_class, byte_count in command.class_bytes:
        class_bytes[traffic_class] += byte_count
    return _pad_words(
        node_id,
        _SEND,
        frame_id,
        node_id if is_broadcast else command.recipient,
        command.channel_mask,
        len(command.frame) + (0 if is_broadcast else LINK_HEADER_BYTES),
        command.has_priority,
        command.is_handshake,
        0,
        *class_bytes,
    )


def encode_release(node_id: int, frame_count: int) -> list[int]:
    """Return the words that free the room of received frames."""
    return _pad_words(node_id, _RELEASE, 0, frame_count)


def _pad_words(*words: int) -> list[int]:
    return [*words, *(0,) * (_COMMAND_WORDS - len(words))]


@compile_inner_kernel
def apply_command(channel: Phy, units: Transceivers, command: Record, now: float) -> bool:
    """Return whether the transceiver must run at `now`."""
    node, slot = command.node, command.slot
    state = units.states[node]
    if command.kind == _SEND:
        queue_frame(channel, units, node, now, slot)
    elif command.kind == _TUNE:
        state.home_channel = slot.peer
    elif command.kind == _RESET:
        reset_peer(units, node, slot.peer, slot.frame_id != 0)
    else:
        state.held_count = max(0, state.held_count - slot.peer)
    if command.kind == _RELEASE or state.sensing_slot or state.awaited_peer:
        return False
    state.timer_s = now
    return True
