"""Follows the clients' histories, to tell whether a tablet has every acknowledged version."""

import math
from collections.abc import Iterable
from contextlib import suppress
from typing import Final

import msgspec

from tilemesh.protocol.mission import MissionPlan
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
        names = plan.list_names(plan.node_ids)
        self._tails = [LineTail(directory.get_history_path(name)) for name in names]
        self._pending: list[_Event] = []
        self._acknowledged: dict[int, int] = {}
        self._received: dict[str, dict[int, int]] = {
            n: {} for n in plan.list_names(plan.tablet_ids)
        }
        """By tablet name and tile."""
        self._until_s = -math.inf

    def is_complete(
        self, now: float, tablet_name: str, versions: Iterable[tuple[int, int]] = ()
    ) -> bool:
        """Count only events that are a second old, which every simulation worker has written.

        `versions` are further pairs of a tile and a version that the tablet must have.
        """
        if (until_s := math.floor(now) - 1) > self._until_s:
            self._until_s = until_s
            self._read_events()
        received, expected = self._received[tablet_name], (*self._acknowledged.items(), *versions)
        return all(received.get(tile, 0) >= version for tile, version in expected)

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
            elif event.node in self._received and (event.event, event.status) == ("read", "ok"):
                received = self._received[event.node]
                received[tile] = max(version, received.get(tile, 0))
