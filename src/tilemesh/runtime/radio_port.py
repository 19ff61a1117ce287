"""A node's end of the exchange with its transceiver: the limits on its commands, and its events."""

import math
import random
from collections.abc import Iterable
from heapq import heappop, heappush
from typing import Final, NamedTuple

from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import (
    EVERY_NODE,
    LINK_HEADER_BYTES,
    MAX_CHANNEL_COUNT,
    QUEUE_FRAMES,
    RadioCommand,
    RadioEvent,
    Reception,
    ResetPeer,
    Send,
    Tune,
)
from tilemesh.scenario.schema import RadioSection

MAX_REORDER_DELAY_S: Final = 0.25
"""Duplicates and reordered frames are delayed by a uniform draw up to this."""


class LimitError(Exception):
    """A node exceeded a limit."""


class CommandBatch(NamedTuple):
    """The arguments of `Air.submit`."""

    commands: list[RadioCommand]
    released_count: int


class RadioPort:
    def __init__(
        self,
        plan: MissionPlan,
        radio: RadioSection,
        seed: str,
        slot_count: int = QUEUE_FRAMES,
        id_limit: int | None = None,
    ) -> None:
        """`id_limit` is for a real radio, which may reach drones that `plan` does not list."""
        self._id_limit = id_limit or len(plan.node_ids)
        self._slot_count = slot_count
        self.next_event_s = math.inf
        self.waiting_bytes = 0
        """Of the frames that the node has yet to handle."""
        self._radio = radio
        self._channel_count = min(plan.radio.channels, MAX_CHANNEL_COUNT)
        self._draw = random.Random(f"{seed}/radio").random
        self._events: list[tuple[float, int, RadioEvent | None]] = []
        """A heap of (due time, sequence number, event). None releases a reordered frame's room."""
        self._event_count = self._queued_count = self._released_count = 0
        self._extra_numbers: set[int] = set()
        """Of the delayed events, which take no room in the transceiver."""
        self._commands: list[RadioCommand] = []

    def add_events(self, now: float, events: Iterable[RadioEvent]) -> bool:
        """Apply `radio.duplicate` and `radio.reorder`. Return whether any event waits."""
        radio, draw = self._radio, self._draw
        for event in events:
            is_frame = isinstance(event, Reception)
            is_reordered = is_frame and radio.reorder and draw() < radio.reorder
            is_duplicated = is_frame and radio.duplicate and draw() < radio.duplicate
            self._push_event(now, None if is_reordered else event)
            for _ in range(bool(is_reordered) + bool(is_duplicated)):
                self._push_event(now + draw() * MAX_REORDER_DELAY_S, event)
                self._extra_numbers.add(self._event_count)
        return bool(self._events)

    def pop_event(self, now: float) -> RadioEvent | None:
        """Return the oldest event that is due at `now`."""
        while self.next_event_s <= now:
            _, number, event = heappop(self._events)
            self.next_event_s = self._events[0][0] if self._events else math.inf
            if event is None:
                self._released_count += 1
                continue
            if isinstance(event, Reception):
                self.waiting_bytes -= len(event.frame)
                self._released_count += number not in self._extra_numbers
                self._extra_numbers.discard(number)
            else:
                self._queued_count -= 1
            return event
        return None

    def has_room(self) -> bool:
        return self._queued_count < self._slot_count

    def reserve_slot(self, send: Send) -> None:
        """Count a frame against the transceiver's queue, until the node gets its report."""
        if not self.has_room():
            raise LimitError(f"queued more than {self._slot_count} frames in its transceiver")
        is_broadcast, mask = send.recipient == EVERY_NODE, send.channel_mask
        length = len(send.frame) + (0 if is_broadcast else LINK_HEADER_BYTES)
        if length > self._radio.frame_bytes:
            raise LimitError(
                f"sent a frame of {length} bytes; radio.frame_bytes is {self._radio.frame_bytes}"
            )
        if not is_broadcast:
            self._check_peer(send.recipient)
        if mask <= 0 or (mask.bit_count() > 1 and not is_broadcast):
            raise LimitError(f"used channel_mask {mask} for a frame to node {send.recipient}")
        self._check_channel(mask.bit_length() - 1)
        self._queued_count += 1

    def add_commands(self, commands: list[RadioCommand]) -> None:
        for command in commands:
            if isinstance(command, Tune):
                self._check_channel(command.channel)
            elif isinstance(command, ResetPeer):
                self._check_peer(command.peer)
        self._commands += commands

    def pop_batch(self) -> CommandBatch | None:
        if not self._commands and not self._released_count:
            return None
        batch = CommandBatch(self._commands, self._released_count)
        self._commands, self._released_count = [], 0
        return batch

    def _push_event(self, due_s: float, event: RadioEvent | None) -> None:
        self._event_count += 1
        heappush(self._events, (due_s, self._event_count, event))
        self.next_event_s = self._events[0][0]
        if isinstance(event, Reception):
            self.waiting_bytes += len(event.frame)

    def _check_peer(self, node_id: int) -> None:
        if not 0 <= node_id < self._id_limit:
            raise LimitError(f"addressed a frame to node {node_id}, which does not exist")

    def _check_channel(self, channel: int) -> None:
        if not 0 <= channel < self._channel_count:
            raise LimitError(
                f"used channel {channel}; the channels are 0 to {self._channel_count - 1}"
            )
