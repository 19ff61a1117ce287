"""The air between the radios, as kernels.

On the shared channel:

- A radio hears nothing for `TURNAROUND_S` after a retune, and from `TURNAROUND_S` before its own
  frame until that ends.
- A receiver in range gets a frame if it listened on the frame's channel throughout, and no
  overlapping frame on that channel came from less than `CAPTURE_RATIO` times the sender's radio
  distance. The loss process applies to what remains.

Without it, each radio sends and receives one frame after another, and drops what arrives while it
is more than `MAX_BACKLOG_FRAMES` behind.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inner_kernel, compile_kernel
from tilemesh.network.transceiver.phy import (
    CLASS_COUNT,
    EPSILON_S,
    MAX_BACKLOG_FRAMES,
    Record,
    Records,
    draw_uniform,
)
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.protocol.radio import EVERY_NODE, TURNAROUND_S
from tilemesh.world.arrays import FloatArray
from tilemesh.world.radio.links import CAPTURE_RATIO, OUT_OF_RANGE, LinkArrays, get_link
from tilemesh.world.radio.wake_times import get_wake_time, set_wake_time

SIGNAL_NOISE_M: Final = 3.0
"""Sigma of the noise on the radio distance that a radio learns with each frame."""
BUSY_BIN_S: Final = 0.25


class Channel(NamedTuple):
    """The `Phy` of all simulated radios. Arrays are indexed by node id first, unless stated."""

    is_shared: bool
    byte_time_s: float
    frame_time_s: float
    stay_probability: float
    """That a loss burst goes on."""
    links: LinkArrays
    radios: Records
    wakes_s: FloatArray
    """No later than each radio's next event; see `wake_times`."""
    outgoing: Records
    """Rings of the signals that each radio is committed to send."""
    arrivals: Records
    """Rings of the signals that each radio has received, from their `end_s` on."""
    carriers: Records
    """By channel: the signals that an unfinished one may overlap."""
    carrier_counts: NDArray[np.int64]
    is_lossy: NDArray[np.bool_]
    """By receiver and sender: the state of the loss process."""
    sender_bytes: NDArray[np.int64]
    """By receiver and sender."""
    busy_s: FloatArray
    """The air time in each `BUSY_BIN_S`."""

    @staticmethod
    @compile_inner_kernel
    def sense_carrier(channel: "Channel", node: int, now: float, duration_s: float) -> bool:
        radio = channel.radios[node]
        since_s = max(now - duration_s, radio.listening_since_s)
        for index in range(channel.carrier_counts[radio.channel] if since_s <= now else 0):
            carrier = channel.carriers[radio.channel, index]
            is_concurrent = carrier.start_s <= now and carrier.end_s > since_s + EPSILON_S
            if is_concurrent and get_link(channel.links, carrier.sender, node)[1] != OUT_OF_RANGE:
                return True
        return False


@compile_inner_kernel
def get_next_frame_time(channel: Channel, node: int) -> float:
    """Return when the radio next ends a frame, in either direction."""
    radio, time_s = channel.radios[node], math.inf
    if radio.outgoing_count:
        time_s = channel.outgoing[node, radio.outgoing_index].end_s
    if radio.arrival_count:
        time_s = min(time_s, channel.arrivals[node, radio.arrival_index].end_s)
    return time_s


@compile_inner_kernel
def end_frame(channel: Channel, node: int, now: float) -> None:
    """Pass the radio's current frame to its receivers, if it ends at `now`."""
    radio = channel.radios[node]
    signal = channel.outgoing[node, radio.outgoing_index]
    if radio.outgoing_count == 0 or signal.end_s > now:
        return
    radio.outgoing_index = (radio.outgoing_index + 1) % channel.outgoing.shape[1]
    radio.outgoing_count -= 1
    radio.frames_sent += 1
    _charge_air_time(channel.busy_s, node, radio.sent_bytes, signal, signal.end_s)
    _discard_carriers(channel, radio.channel, now)
    is_broadcast, radios = signal.recipient == EVERY_NODE, channel.radios
    last = len(radios) - 1 if is_broadcast else signal.recipient
    for receiver in range(max(0, signal.recipient), last + 1):
        is_tuned = radios[receiver].channel == radio.channel
        if radios[receiver].is_on and receiver != node and (is_tuned or not is_broadcast):
            _receive_frame(channel, receiver, signal, radio.channel)


@compile_kernel
def power_off(channel: Channel, node: int, now: float) -> None:
    """Cut the radio's frame short, so that nobody receives it."""
    radio = channel.radios[node]
    radio.is_on = False
    set_wake_time(channel.wakes_s, node, math.inf)
    for index in range(channel.carrier_counts[radio.channel]):
        carrier = channel.carriers[radio.channel, index]
        if carrier.sender == node:
            carrier.end_s = min(carrier.end_s, now) if carrier.start_s < now else -math.inf


@compile_inner_kernel
def _discard_carriers(channel: Channel, index: int, now: float) -> None:
    carriers, count = channel.carriers[index], 0
    for position in range(channel.carrier_counts[index]):
        if carriers[position].end_s > now - channel.frame_time_s - 2 * TURNAROUND_S:
            carriers[count] = carriers[position]
            count += 1
    channel.carrier_counts[index] = count


@compile_inner_kernel
def _receive_frame(channel: Channel, node: int, signal: Record, index: int) -> None:
    radio = channel.radios[node]
    distance_m, loss = get_link(channel.links, signal.sender, node)
    if loss == OUT_OF_RANGE:
        return
    end_s = signal.end_s
    if not channel.is_shared:
        if radio.busy_until_s - end_s > MAX_BACKLOG_FRAMES * channel.frame_time_s + EPSILON_S:
            radio.frames_dropped += 1
            return
        radio.busy_until_s = end_s = end_s + max(0.0, radio.busy_until_s - signal.start_s)
    elif radio.channel != index or radio.listening_since_s > signal.start_s + EPSILON_S:
        radio.frames_missed += signal.recipient == node
        return
    elif _has_collided(channel, node, signal, distance_m):
        radio.frames_collided += 1
        return
    _charge_air_time(channel.busy_s, node, radio.received_bytes, signal, end_s)
    channel.sender_bytes[node, signal.sender] += signal.length + FRAME_OVERHEAD_BYTES
    if _draw_loss(channel, node, signal.sender, loss):
        radio.frames_lost += 1
        return
    position = (radio.arrival_index + radio.arrival_count) % channel.arrivals.shape[1]
    channel.arrivals[node, position] = signal
    radio.arrival_count += 1
    radio.frames_received += 1
    radius = math.sqrt(-2 * math.log(draw_uniform(radio)))
    noise_m = SIGNAL_NOISE_M * radius * math.cos(2 * math.pi * draw_uniform(radio))
    arrival = channel.arrivals[node, position]
    arrival.end_s, arrival.distance_m = end_s, distance_m + noise_m
    set_wake_time(channel.wakes_s, node, min(get_wake_time(channel.wakes_s, node), end_s))


@compile_inner_kernel
def _has_collided(channel: Channel, node: int, signal: Record, distance_m: float) -> bool:
    index = channel.radios[node].channel
    for position in range(channel.carrier_counts[index]):
        other = channel.carriers[index, position]
        if (
            other.sender != signal.sender
            and other.end_s > signal.start_s + EPSILON_S
            and other.start_s < signal.end_s - EPSILON_S
            and get_link(channel.links, other.sender, node)[0] < CAPTURE_RATIO * distance_m
        ):
            return True
    return False


@compile_inner_kernel
def _draw_loss(channel: Channel, node: int, sender: int, loss: float) -> bool:
    """Step a two-state Markov chain whose long-run loss share is `loss`.

    The mean burst length is `burst_frames`, or that of independent losses if that is longer.
    """
    probability, stay = loss, channel.stay_probability
    if stay > loss > 0:
        probability = stay if channel.is_lossy[node, sender] else loss * (1 - stay) / (1 - loss)
    is_lost = channel.is_lossy[node, sender] = draw_uniform(channel.radios[node]) < probability
    return is_lost


@compile_inner_kernel
def _charge_air_time(
    busy_s: FloatArray, node: int, byte_counts: NDArray[np.int64], signal: Record, end_s: float
) -> None:
    byte_counts[CLASS_COUNT] += signal.length + FRAME_OVERHEAD_BYTES
    for traffic_class in range(CLASS_COUNT):
        byte_counts[traffic_class] += signal.class_bytes[traffic_class]
    start_s = end_s - (signal.end_s - signal.start_s)
    for index in range(
        int(start_s / BUSY_BIN_S), min(int(end_s / BUSY_BIN_S) + 1, busy_s.shape[1])
    ):
        busy_s[node, index] += min(end_s, (index + 1) * BUSY_BIN_S) - max(
            start_s, index * BUSY_BIN_S
        )
