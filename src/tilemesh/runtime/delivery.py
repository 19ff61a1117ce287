"""Follows the clients' histories, to tell whether the tablet has every acknowledged version."""

import math
from contextlib import suppress
from itertools import starmap
from typing import Final

import msgspec

from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.runtime.line_files import LineTail
from tilemesh.runtime.run_directory import RunDirectory


class _Event(msgspec.Struct, gc=False):
    t: float
    node: str
    event: str
    tile: int
    version: int = 0
    status: str = ""


_decode_event: Final = msgspec.json.Decoder(_Event).decode


class DeliveryTracker:
    def __init__(self, directory: RunDirectory, plan: MissionPlan) -> None:
        names = [plan.get_node_name(node_id) for node_id in range(plan.drone_count + 1)]
        self._tablet_name = names[TABLET_ID]
        self._tails = [LineTail(directory.get_history_path(name)) for name in names]
        self._pending: list[_Event] = []
        self._acknowledged: dict[int, int] = {}
        self._received: dict[int, int] = {}
        self._until_s, self._is_complete = -math.inf, False

    def is_complete(self, now: float) -> bool:
        """Count only events that are a second old, which every simulation worker has written."""
        if (until_s := math.floor(now) - 1) > self._until_s:
            self._until_s = until_s
            self._read_events()
            self._is_complete = all(starmap(self.has_received, self._acknowledged.items()))
        return self._is_complete

    def has_received(self, tile: int, version: int) -> bool:
        """As of the last `is_complete`."""
        return self._received.get(tile, 0) >= version

    def _read_events(self) -> None:
        events, self._pending = self._pending, []
        for line in (line for tail in self._tails for line in tail.read_new_lines()):
            with suppress(msgspec.DecodeError, UnicodeDecodeError):  # The audit reports it.
                events.append(_decode_event(line))
        for event in events:
            tile, version = event.tile, event.version
            if event.t > self._until_s:
                self._pending.append(event)
            elif event.event == "ack":
                self._acknowledged[tile] = max(version, self._acknowledged.get(tile, 0))
            elif (event.node, event.event, event.status) == (self._tablet_name, "read", "ok"):
                self._received[tile] = max(version, self._received.get(tile, 0))
