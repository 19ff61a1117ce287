"""`radio.shared_channel`: every node's transceiver and the air between them, as discrete events.

It reads no clock. A driver submits commands, and calls `run_next_event` at `next_event_s`.

- A radio hears nothing for `TURNAROUND_S` after a retune, and from `TURNAROUND_S` before its own
  frame until that ends.
- A receiver in range gets a frame if it listened on the frame's channel throughout, and no
  overlapping frame on that channel came from less than `CAPTURE_RATIO` times the sender's radio
  distance. The loss process applies to what remains.
- A frame's links are those at its start.

A command may be submitted after its time. It keeps that time unless this could change a reception
or a carrier sense that is already decided, and is otherwise postponed. The rules above therefore
hold exactly for the times at which frames were really on the air.
"""

import itertools
import math
import random
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from heapq import heappop, heappush
from typing import Final

from tilemesh.protocol.hardware import BROADCAST, TURNAROUND_S, SendResult, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.scenario.schema import RadioSection
from tilemesh.world.radio.links import Link, Links, LossProcess
from tilemesh.world.radio.transceiver import (
    RadioCommand,
    RadioEvent,
    Reception,
    ReceptionStatus,
    SendEnd,
    Tune,
)

CAPTURE_RATIO: Final = 1.26
_HISTORY_S: Final = 0.02
"""How far before the latest event on its channel a late frame may still start."""
_MAX_SINGLE_LINKS: Final = 4
"""About this many link evaluations cost as much as one search for all nodes in range."""
_EPSILON_S: Final = 1e-9
"""Intervals that overlap by less than this only touch, up to rounding."""


@dataclass(slots=True, eq=False)
class _Channel:
    signals: deque["_Signal"] = field(default_factory=deque)
    """The frames that are on the air, or that a late or unfinished frame may overlap."""
    overhearing_ids: set[int] = field(default_factory=set)
    decisions: deque[tuple[float, float, int, float | None]] = field(default_factory=deque)
    """(start, end, receiver, capture distance) of recent receptions, and (time, time, node, None)
    of recent clear carrier senses."""
    decided_s: float = -math.inf
    """The time of the latest frame end or clear carrier sense."""


@dataclass(slots=True, eq=False)
class _Radio:
    node_id: int
    random: random.Random
    losses: LossProcess
    listening_channel: _Channel
    tuned_channel: _Channel
    listening_since_s: float
    """Infinite from the turn to sending until the end of the frame."""
    decided_s: float
    """The time of the latest reception or end of a transmission. It listens at least until then."""
    past_listening: deque[tuple[_Channel, float, float]] = field(
        default_factory=lambda: deque(maxlen=16)
    )
    """(channel, start, end) of the latest listening intervals."""
    overhears: bool = False
    signal: "_Signal | None" = None

    def has_listened(self, channel: _Channel, start_s: float, end_s: float) -> bool:
        if self.listening_since_s <= start_s:
            return self.tuned_channel is channel
        for past_channel, since_s, until_s in reversed(self.past_listening):
            if since_s <= start_s:
                return past_channel is channel and until_s >= end_s
        return False


@dataclass(slots=True, eq=False)
class _Signal:
    """A transmission, from its submission to the end of its frame."""

    radio: _Radio
    transmission: Transmission
    attempt_index: int = 0
    delay_s: float = 0.0
    start_s: float = math.inf
    """Infinite during the backoff."""
    end_s: float = math.inf
    links: dict[int, Link] = field(default_factory=dict)
    """By receiver; filled on demand."""
    candidate_ids: frozenset[int] | None = None
    """A superset of the nodes in range, once enough nodes have sensed to pay for the search."""
    are_candidates_exact: bool = False


class SharedChannel:
    def __init__(
        self, section: RadioSection, links: Links, emit: Callable[[int, RadioEvent], None]
    ) -> None:
        """`emit` gets each event with its node's id, and must not call back."""
        self.next_event_s = math.inf
        self._links, self._emit = links, emit
        self._burst_frames = section.burst_frames
        self._byte_time_s = 1 / section.create_spec().bytes_per_s
        self._max_air_time_s = (section.frame_bytes + FRAME_OVERHEAD_BYTES) * self._byte_time_s
        self._channels = [_Channel() for _ in range(section.channels)]
        self._radios: dict[int, _Radio] = {}
        self._events: list[tuple[float, bool, int, _Signal]] = []
        """(time, is a carrier sense, sequence number, signal); frame ends come first."""
        self._sequence = itertools.count()

    def power_on(self, node_id: int, t: float, seed: str) -> None:
        generator, channel = random.Random(f"{seed}/transceiver"), self._channels[0]
        losses = LossProcess(self._burst_frames, generator)
        self._radios[node_id] = _Radio(node_id, generator, losses, channel, channel, t, t)

    def power_off(self, node_id: int, t: float) -> None:
        """Cut the node's frame short, so that nobody receives it."""
        radio = self._radios.pop(node_id)
        radio.tuned_channel.overhearing_ids.discard(node_id)
        if (signal := radio.signal) is not None:
            signal.end_s = min(t, signal.end_s) if signal.start_s < t else -math.inf
            radio.signal = None

    def submit_command(self, node_id: int, command: RadioCommand) -> None:
        """Apply `command`. A node's next `Send` must wait for the `SendEnd` of its last."""
        radio, t = self._radios[node_id], command.t
        if isinstance(command, Tune):
            radio.listening_channel = self._channels[command.channel]
            radio.overhears = command.overhears
            if radio.signal is None:
                self._tune_radio(radio, t, radio.listening_channel)
            return
        index = command.transmission.channel
        channel = radio.listening_channel if index is None else self._channels[index]
        self._tune_radio(radio, t, channel)
        radio.signal = _Signal(radio, command.transmission)
        self._begin_attempt(radio.signal, max(t, radio.listening_since_s))

    def run_next_event(self) -> None:
        t, is_sensing, _, signal = heappop(self._events)
        self.next_event_s = self._events[0][0] if self._events else math.inf
        if signal.radio.signal is not signal:
            return
        if is_sensing:
            self._sense_carrier(signal, t)
        else:
            self._end_frame(signal)

    def is_next_receiver(self, node_id: int) -> bool:
        """Return whether the next event ends a frame for which the node is listening."""
        (_, is_sensing, _, signal), radio = self._events[0], self._radios[node_id]
        recipients = signal.transmission.recipients
        is_addressed = radio.overhears or recipients == BROADCAST or node_id in recipients
        return not is_sensing and is_addressed and radio.tuned_channel is signal.radio.tuned_channel

    def _schedule_event(self, t: float, signal: _Signal, *, is_sensing: bool) -> None:
        heappush(self._events, (t, is_sensing, next(self._sequence), signal))
        self.next_event_s = self._events[0][0]

    def _tune_radio(self, radio: _Radio, t: float, channel: _Channel) -> None:
        radio.tuned_channel.overhearing_ids.discard(radio.node_id)
        if radio.overhears:
            channel.overhearing_ids.add(radio.node_id)
        if channel is not radio.tuned_channel:
            t = max(t, radio.decided_s)
            radio.past_listening.append((radio.tuned_channel, radio.listening_since_s, t))
            radio.tuned_channel, radio.listening_since_s = channel, t + TURNAROUND_S

    def _get_link(self, signal: _Signal, receiver: int) -> Link:
        link = signal.links.get(receiver)
        if link is None:
            link = self._links.get_link(signal.start_s, signal.radio.node_id, receiver)
            signal.links[receiver] = link
        return link

    def _is_audible(self, signal: _Signal, node_id: int) -> bool:
        if signal.candidate_ids is not None:
            if node_id not in signal.candidate_ids:
                return False
            if signal.are_candidates_exact:
                return True
        elif len(signal.links) >= _MAX_SINGLE_LINKS and self._links.is_vectorized:
            candidates = self._links.list_candidates(signal.start_s, signal.radio.node_id)
            signal.candidate_ids = frozenset(candidates)
            signal.are_candidates_exact = self._links.are_candidates_exact(signal.start_s)
        return self._get_link(signal, node_id).loss is not None

    def _begin_attempt(self, signal: _Signal, t: float) -> None:
        backoff = signal.transmission.backoff
        if backoff is None:
            self._start_frame(signal, t)
        else:
            wait_s = backoff.windows_s[signal.attempt_index] * signal.radio.random.random()
            self._schedule_event(t + backoff.delay_s + wait_s, signal, is_sensing=True)

    def _sense_carrier(self, signal: _Signal, t: float) -> None:
        radio, backoff, idle_s = signal.radio, signal.transmission.backoff, t
        assert backoff is not None
        for other in radio.tuned_channel.signals:
            if (
                other.end_s > idle_s + _EPSILON_S
                and other.start_s <= t
                and self._is_audible(other, radio.node_id)
            ):
                idle_s = other.end_s
        if idle_s == t:
            self._start_frame(signal, t)
        elif signal.attempt_index + 1 == len(backoff.windows_s):
            self._finish_transmission(signal, t, SendResult.BUSY)
        else:
            signal.attempt_index += 1
            self._begin_attempt(signal, idle_s)

    def _start_frame(self, signal: _Signal, t: float) -> None:
        """Turn to sending at `t`."""
        radio, transmission = signal.radio, signal.transmission
        channel = radio.tuned_channel
        air_time_s = (len(transmission.frame) + FRAME_OVERHEAD_BYTES) * self._byte_time_s
        retry_s = max(
            radio.decided_s, self._find_conflict_end(signal, t + TURNAROUND_S, air_time_s)
        )
        if retry_s > t:
            # After the turnaround, so that it senses a frame that the decision started.
            retry_s += 0 if transmission.backoff is None else TURNAROUND_S
            signal.delay_s += retry_s - t
            self._begin_attempt(signal, retry_s)
            return
        if transmission.backoff is not None:
            self._advance_channel(channel, t)
            channel.decisions.append((t, t, radio.node_id, None))
        if not transmission.frame:
            self._finish_transmission(signal, t, SendResult.SENT)
            return
        signal.start_s = t + TURNAROUND_S
        signal.end_s = signal.start_s + air_time_s
        radio.past_listening.append((channel, radio.listening_since_s, t))
        radio.listening_since_s = math.inf
        channel.signals.append(signal)
        self._schedule_event(signal.end_s, signal, is_sensing=False)

    def _find_conflict_end(self, signal: _Signal, start_s: float, air_time_s: float) -> float:
        """Return the time of the last decision that a frame from `start_s` could have changed."""
        channel, sender = signal.radio.tuned_channel, signal.radio.node_id
        if start_s < channel.decided_s - _HISTORY_S:
            return channel.decided_s
        conflict_s = -math.inf
        for first_s, last_s, node_id, capture_m in (
            channel.decisions if start_s < channel.decided_s else ()
        ):
            if last_s > max(start_s, conflict_s) and first_s < start_s + air_time_s:
                link = self._links.get_link(start_s, sender, node_id)
                if link.loss is not None if capture_m is None else link.distance_m < capture_m:
                    conflict_s = last_s
        return conflict_s

    def _advance_channel(self, channel: _Channel, t: float) -> None:
        """Set `decided_s`, and discard what no frame can overlap any more."""
        channel.decided_s = max(channel.decided_s, t)
        horizon_s = t - self._max_air_time_s - _HISTORY_S
        while channel.signals and channel.signals[0].end_s < horizon_s:
            channel.signals.popleft()
        while channel.decisions and channel.decisions[0][1] < horizon_s:
            channel.decisions.popleft()

    def _end_frame(self, signal: _Signal) -> None:
        channel, start_s, end_s = signal.radio.tuned_channel, signal.start_s, signal.end_s
        self._advance_channel(channel, end_s)
        interferers = [
            other
            for other in channel.signals
            if other.end_s > start_s + _EPSILON_S
            and other.start_s < end_s - _EPSILON_S
            and other is not signal
        ]
        for node_id in self._list_receivers(signal, channel):
            radio = self._radios.get(node_id)
            if radio is not None and radio is not signal.radio:
                self._receive_frame(radio, signal, interferers)
        self._finish_transmission(signal, end_s, SendResult.SENT)

    def _list_receivers(self, signal: _Signal, channel: _Channel) -> Iterable[int]:
        """Return the nodes whose address filter passes the frame, less some out of range."""
        recipients, overhearing_ids = signal.transmission.recipients, channel.overhearing_ids
        if recipients != BROADCAST and not overhearing_ids:
            return recipients
        candidates = self._links.list_candidates(signal.start_s, signal.radio.node_id)
        if recipients == BROADCAST:
            return candidates
        return sorted(overhearing_ids.intersection(candidates).union(recipients))

    def _receive_frame(self, radio: _Radio, signal: _Signal, interferers: list[_Signal]) -> None:
        node_id, sender, end_s = radio.node_id, signal.radio.node_id, signal.end_s
        recipients, frame, class_bytes, _, _ = signal.transmission
        channel = signal.radio.tuned_channel
        has_listened = radio.has_listened(channel, signal.start_s + _EPSILON_S, end_s - _EPSILON_S)
        if not has_listened and node_id not in recipients:
            return
        distance_m, loss = self._get_link(signal, node_id)
        if loss is None:
            return
        if not has_listened:
            status = ReceptionStatus.MISSED
        elif interferers and any(
            self._get_link(other, node_id).distance_m < CAPTURE_RATIO * distance_m
            for other in interferers
        ):
            status = ReceptionStatus.COLLIDED
        else:
            radio.decided_s = max(radio.decided_s, end_s)
            channel.decisions.append((signal.start_s, end_s, node_id, CAPTURE_RATIO * distance_m))
            is_lost = radio.losses.draw_loss(sender, loss)
            status = ReceptionStatus.LOST if is_lost else ReceptionStatus.RECEIVED
        self._emit(node_id, Reception(end_s, status, sender, frame, class_bytes, distance_m))
        if (
            radio.signal is not None
            and radio.signal.start_s == math.inf
            and status is ReceptionStatus.RECEIVED
            and node_id in recipients
            and (backoff := radio.signal.transmission.backoff) is not None
            and backoff.aborts_on_receive
        ):
            self._finish_transmission(radio.signal, end_s, SendResult.ABORTED)

    def _finish_transmission(self, signal: _Signal, t: float, result: SendResult) -> None:
        radio = signal.radio
        radio.signal, radio.decided_s = None, max(radio.decided_s, t)
        if radio.listening_since_s == math.inf:
            radio.listening_since_s = t
        self._tune_radio(radio, t, radio.listening_channel)
        self._emit(radio.node_id, SendEnd(t, result, signal.delay_s))
