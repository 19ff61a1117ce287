"""All transceivers and the air between them, advanced one host interval at a time.

Nodes interact only through it, so the interval is their lookahead. It reads no clock.
"""

import hashlib
from collections import defaultdict, deque
from collections.abc import Iterable
from typing import Any, Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.network.transceiver import state as transceiver
from tilemesh.network.transceiver.commands import (
    COMMAND,
    OUTCOMES,
    apply_command,
    create_transceivers,
    encode_command,
    encode_release,
)
from tilemesh.network.transceiver.firmware import run_transceiver
from tilemesh.network.transceiver.phy import (
    CARRIER,
    CLASS_COUNT,
    MAX_BACKLOG_FRAMES,
    OUTGOING_COUNT,
    RADIO,
    SIGNAL,
    Records,
)
from tilemesh.network.transceiver.state import RECEPTION, Transceivers, Tuning
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.protocol.radio import (
    MAX_CHANNEL_COUNT,
    RadioCommand,
    RadioEvent,
    Reception,
    Send,
    SendReport,
    TrafficClass,
)
from tilemesh.scenario.schema import RadioSection
from tilemesh.world.radio import channel as physics
from tilemesh.world.radio.channel import (
    BUSY_BIN_S,
    Channel,
    end_frame,
    get_next_frame_time,
)
from tilemesh.world.radio.links import Links
from tilemesh.world.radio.wake_times import (
    create_wake_times,
    find_earliest_node,
    get_wake_time,
    set_wake_time,
)

RATE_WINDOW_S: Final = 5.0
_BUSIEST_SENDER_COUNT: Final = 8
_COUNTER_NAMES: Final = [name for name in RADIO.fields or () if name.startswith("frames_")]


class Air:
    def __init__(
        self, radio: RadioSection, links: Links, duration_s: float, start_s: float = 0.0
    ) -> None:
        """The kernels count time from `start_s`, and their tables cover `duration_s` from then."""
        self.now = self._start_s = start_s
        self.links = links
        self._radio = radio
        count, byte_time_s = len(links.arrays.positions), 1 / radio.create_spec().bytes_per_s
        frame_air_bytes = radio.frame_bytes + FRAME_OVERHEAD_BYTES
        channel_count = min(radio.create_spec().channels, MAX_CHANNEL_COUNT)
        arrival_count = 2 + (MAX_BACKLOG_FRAMES + 2) * frame_air_bytes // FRAME_OVERHEAD_BYTES
        self._channel = Channel(
            is_shared=radio.shared_channel,
            byte_time_s=byte_time_s,
            frame_time_s=frame_air_bytes * byte_time_s,
            stay_probability=1 - 1 / radio.burst_frames,
            links=links.arrays,
            radios=np.zeros(count, RADIO),
            wakes_s=create_wake_times(count),
            outgoing=np.zeros((count, OUTGOING_COUNT), SIGNAL),
            arrivals=np.zeros((count, arrival_count), SIGNAL),
            carriers=np.zeros((channel_count, count * 2 * arrival_count), CARRIER),
            carrier_counts=np.zeros(channel_count, np.int64),
            is_lossy=np.zeros((count, count), np.bool_),
            sender_bytes=np.zeros((count, count), np.int64),
            busy_s=np.zeros((count, int(duration_s / BUSY_BIN_S) + 2), np.float64),
        )
        unit_bytes = max(radio.frame_bytes, transceiver.MIN_UNIT_BYTES * radio.shared_channel)
        frame_time_s = (unit_bytes + FRAME_OVERHEAD_BYTES) * byte_time_s
        self._units = create_transceivers(
            count, count, radio.host_interval_ms / 1000, frame_time_s, Tuning()
        )
        self._commands: dict[int, list[int]] = defaultdict(list)
        self._frames: dict[int, Send] = {}
        self._frame_count = 0
        self._reported: deque[tuple[float, int]] = deque()
        """The expiry and id of frames that a receiver's backlog may still hold."""
        self._retention_s = (OUTGOING_COUNT + MAX_BACKLOG_FRAMES) * self._channel.frame_time_s

    def load_kernels(self) -> None:
        """Call this before any radio is on."""
        physics.power_off(self._channel, 0, 0.0)
        self.advance(self.now)
        self.links.get_link(0, 1)

    def power_on(self, node_id: int, seed: str) -> None:
        channel, units = self._channel, self._units
        if channel.radios["random_state"][node_id]:
            for array in channel.radios, channel.sender_bytes, channel.busy_s, *units[:3]:
                array[node_id] = 0
        radio = channel.radios[node_id]
        radio["is_on"], radio["listening_since_s"] = True, self.now - self._start_s
        radio["random_state"] = int.from_bytes(hashlib.blake2s(seed.encode()).digest()[:8])

    def power_off(self, node_id: int) -> None:
        physics.power_off(self._channel, node_id, self.now - self._start_s)
        self._commands.pop(node_id, None)
        for frame_id in filter(None, self._units.slots["frame_id"][node_id].tolist()):
            self._reported.append((self.now + self._retention_s, frame_id))

    def submit(self, node_id: int, commands: Iterable[RadioCommand], released_count: int) -> None:
        """Pass on a host's commands, and the number of received frames that it has handled.

        The host keeps its unreported frames within `QUEUE_FRAMES`.
        """
        words = self._commands[node_id]
        if released_count:
            words += encode_release(node_id, released_count)
        for command in commands:
            if isinstance(command, Send):
                self._frame_count += 1
                self._frames[self._frame_count] = command
            words += encode_command(node_id, command, self._frame_count)

    def advance(self, until_s: float) -> dict[int, list[RadioEvent]]:
        """Apply the submitted commands at `now`, run until `until_s`, and return the events."""
        words = [word for node_id in sorted(self._commands) for word in self._commands[node_id]]
        self._commands.clear()
        self.links.update(self.now)
        commands = np.array(words, np.int64).view(COMMAND)
        count = _run_interval(
            self._channel, self._units, commands, self.now - self._start_s, until_s - self._start_s
        )
        self.now = until_s
        events: dict[int, list[RadioEvent]] = defaultdict(list)
        frames, reported = self._frames, self._reported
        for node_id, frame_id, outcome, t, *measurements in self._units.events[:count].tolist():
            send = frames[frame_id]
            if outcome == RECEPTION:
                events[node_id].append(Reception(send.frame, self._start_s + t, measurements[1]))
            else:
                events[node_id].append(SendReport(send.token, OUTCOMES[outcome], *measurements))
                reported.append((until_s + self._retention_s, frame_id))
        while reported and reported[0][0] < until_s:
            del frames[reported.popleft()[1]]
        return events

    def get_counters(self, node_id: int) -> dict[str, Any]:
        """Return the radio's fields of `runtime.records.Counters`, since it was powered on."""
        channel = self._channel
        radio, sender_bytes = channel.radios[node_id], channel.sender_bytes[node_id]
        busiest = np.argsort(-sender_bytes, kind="stable")[:_BUSIEST_SENDER_COUNT].tolist()
        window_count = round(RATE_WINDOW_S / BUSY_BIN_S)
        totals_s = np.concatenate([np.zeros(window_count), channel.busy_s[node_id].cumsum()])
        peak_share = (
            float((totals_s[window_count:] - totals_s[:-window_count]).max()) / RATE_WINDOW_S
        )
        return {
            **{name: int(radio[name]) for name in _COUNTER_NAMES},
            "frames_overflowed": int(self._units.states["frames_overflowed"][node_id]),
            "sent_bytes": _name_classes(radio["sent_bytes"].tolist()),
            "received_bytes": _name_classes(radio["received_bytes"].tolist()),
            "busiest_senders": {n: int(sender_bytes[n]) for n in busiest if sender_bytes[n]},
            "peak_radio_kbit_s": round(peak_share * self._radio.bitrate_kbit_s, 3),
        }

    def count_air_bytes(self) -> dict[str, int]:
        """Return what all radios have sent since they were powered on, by `AIR_KINDS`."""
        byte_counts = self._units.states["kind_bytes"].sum(axis=0).tolist()
        return dict(zip(transceiver.AIR_KINDS, byte_counts, strict=True))


def _name_classes(byte_counts: list[int]) -> dict[str, int]:
    named = {item.name.lower(): byte_counts[item] for item in TrafficClass}
    return named | {"link": byte_counts[CLASS_COUNT] - sum(named.values())}


@compile_kernel
def _run_interval(
    channel: Channel, units: Transceivers, commands: Records, now: float, until_s: float
) -> int:
    """Return the number of events."""
    units.event_count[0], wakes_s = 0, channel.wakes_s
    for command in commands:
        if apply_command(channel, units, command, now):
            set_wake_time(wakes_s, command.node, now)
    while True:
        node = find_earliest_node(wakes_s)
        now = get_wake_time(wakes_s, node)
        if now >= until_s:
            return int(units.event_count[0])
        end_frame(channel, node, now)
        timer_s = run_transceiver(channel, units, node, now)
        set_wake_time(wakes_s, node, min(timer_s, get_next_frame_time(channel, node)))
