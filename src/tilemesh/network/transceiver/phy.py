"""The physical layer, as the medium access sees it: a clock, two rings of signals, and a carrier.

The simulated air implements it for all radios, and a host for its one radio.
"""

from typing import Any, Final, Protocol

import numpy as np
from numba.extending import overload
from numpy.typing import NDArray

from tilemesh.kernels import compile_inner_kernel
from tilemesh.kernels.hashing import mix_bits
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.protocol.radio import TURNAROUND_S, TrafficClass

MAX_BACKLOG_FRAMES: Final = 8
"""Without the shared channel, how far a receiver may fall behind its budget."""
OUTGOING_COUNT: Final = 64
CLASS_COUNT: Final = len(TrafficClass)
EPSILON_S: Final = 1e-9
"""Intervals that overlap by less than this only touch, up to rounding."""

Records = NDArray[Any]
Record = Any

SIGNAL: Final = np.dtype(
    [
        ("start_s", "f8"),
        ("end_s", "f8"),
        ("distance_m", "f8"),  # As the receiver measured it.
        ("frame_id", "i8"),  # Stands for the bytes after the link header.
        ("header", "i8"),
        ("sender", "i4"),
        ("recipient", "i4"),
        ("length", "i4"),
        ("class_bytes", "i2", CLASS_COUNT),
    ],
    align=True,
)
RADIO: Final = np.dtype(
    [
        ("is_on", "?"),
        ("channel", "i8"),
        ("listening_since_s", "f8"),
        ("busy_until_s", "f8"),
        ("random_state", "u8"),
        ("outgoing_index", "i8"),
        ("outgoing_count", "i8"),
        ("arrival_index", "i8"),
        ("arrival_count", "i8"),
        ("frames_sent", "i8"),
        ("frames_received", "i8"),
        ("frames_lost", "i8"),
        ("frames_collided", "i8"),
        ("frames_missed", "i8"),
        ("frames_dropped", "i8"),
        ("sent_bytes", "i8", CLASS_COUNT + 1),  # By class, and then in all.
        ("received_bytes", "i8", CLASS_COUNT + 1),
    ],
    align=True,
)
CARRIER: Final = np.dtype([("start_s", "f8"), ("end_s", "f8"), ("sender", "i8")])


class Phy(Protocol):
    """A named tuple, whose class has the kernel `sense_carrier`. Arrays are indexed by node id."""

    @property
    def is_shared(self) -> bool:
        """Whether senders contend. Otherwise each radio has a budget, and senses no carrier."""

    @property
    def byte_time_s(self) -> float: ...

    @property
    def radios(self) -> Records: ...

    @property
    def outgoing(self) -> Records:
        """Rings of the signals that each radio is committed to send."""

    @property
    def arrivals(self) -> Records:
        """Rings of the signals that each radio has received, from their `end_s` on."""

    @property
    def carriers(self) -> Records:
        """By channel, not by node: the signals on the air."""

    @property
    def carrier_counts(self) -> NDArray[np.int64]: ...


def sense_carrier(channel: Any, node: int, now: float, duration_s: float) -> bool:
    """Return whether a sender in range was on the air while the radio listened for `duration_s`."""
    return bool(channel.sense_carrier(channel, node, now, duration_s))


@overload(sense_carrier, inline="always")
def _select_carrier_sense(channel, node, now, duration_s):  # type: ignore[no-untyped-def]
    kernel = channel.instance_class.sense_carrier
    return lambda channel, node, now, duration_s: kernel(channel, node, now, duration_s)


@compile_inner_kernel
def draw_uniform(radio: Record) -> float:
    radio.random_state += np.uint64(0x9E3779B97F4A7C15)
    return (float(mix_bits(radio.random_state) >> np.uint64(11)) + 0.5) / 2.0**53


@compile_inner_kernel
def compute_air_time(channel: Phy, length: int) -> float:
    return (length + FRAME_OVERHEAD_BYTES) * channel.byte_time_s


@compile_inner_kernel
def tune_radio(radio: Record, now: float, index: int) -> None:
    """The radio must have nothing left to send."""
    if radio.channel != index:
        radio.channel, radio.listening_since_s = index, now + TURNAROUND_S


@compile_inner_kernel
def transmit_frame(channel: Phy, node: int, now: float, recipient: int, length: int) -> Record:
    """Send a frame after those that the radio is committed to. The caller adds its content."""
    radio = channel.radios[node]
    start_s = max(now, radio.busy_until_s)
    if channel.is_shared and radio.outgoing_count == 0:
        start_s = max(now, radio.listening_since_s) + TURNAROUND_S
    index = (radio.outgoing_index + radio.outgoing_count) % channel.outgoing.shape[1]
    signal: Record = channel.outgoing[node, index]
    radio.outgoing_count += 1
    signal.start_s, signal.end_s = start_s, start_s + compute_air_time(channel, length)
    signal.sender, signal.recipient, signal.length = node, recipient, length
    for traffic_class in range(CLASS_COUNT):
        signal.class_bytes[traffic_class] = 0
    radio.busy_until_s = radio.listening_since_s = signal.end_s
    if channel.is_shared:
        carrier = channel.carriers[radio.channel, channel.carrier_counts[radio.channel]]
        channel.carrier_counts[radio.channel] += 1
        carrier.start_s, carrier.end_s, carrier.sender = start_s, signal.end_s, node
    return signal


@compile_inner_kernel
def has_arrival(channel: Phy, node: int, now: float) -> bool:
    radio = channel.radios[node]
    return bool(radio.arrival_count and channel.arrivals[node, radio.arrival_index].end_s <= now)


@compile_inner_kernel
def has_backlog_from(channel: Phy, node: int, sender: int) -> bool:
    """Return whether a frame of `sender` has ended, and waits for the radio's budget."""
    radio = channel.radios[node]
    for index in range(radio.arrival_index, radio.arrival_index + radio.arrival_count):
        if channel.arrivals[node, index % channel.arrivals.shape[1]].sender == sender:
            return True
    return False


@compile_inner_kernel
def pop_arrival(channel: Phy, node: int) -> Record:
    radio = channel.radios[node]
    signal = channel.arrivals[node, radio.arrival_index]
    radio.arrival_index = (radio.arrival_index + 1) % channel.arrivals.shape[1]
    radio.arrival_count -= 1
    return signal
