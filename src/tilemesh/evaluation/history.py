"""Typed records of what the clients sent and got back."""

from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from tilemesh.protocol.messages import Quality
from tilemesh.runtime.run_directory import RunDirectory


class Event(msgspec.Struct, frozen=True, kw_only=True, tag_field="event", gc=False):
    t: float
    node: str
    boot: int
    tile: int


class SubmitEvent(Event, frozen=True, kw_only=True, tag="submit"):
    delta: str
    base_version: int
    sample_count: int
    replaces: tuple[str, ...]
    base_quality: Quality | None = None
    base_digest: str | None = None
    """The digest of the view that the delta was fitted on."""
    first_seen_s: float | None = None

    @property
    def is_geometry(self) -> bool:
        """A delta without depth samples carries only appearance."""
        return self.sample_count > 0


class AckEvent(Event, frozen=True, kw_only=True, tag="ack"):
    delta: str
    version: int


class RefuseEvent(Event, frozen=True, kw_only=True, tag="refuse"):
    delta: str
    reason: str
    version: int


class ReadEvent(Event, frozen=True, kw_only=True, tag="read"):
    status: str
    version: int
    digest: str | None = None
    quality: Quality | None = None
    view_digest: str | None = None


HistoryEvent = SubmitEvent | AckEvent | RefuseEvent | ReadEvent


@dataclass
class History:
    tile_events: dict[int, list[HistoryEvent]] = field(default_factory=lambda: defaultdict(list))
    """Per tile, its events; those of one node are in that node's order."""
    submits: dict[str, SubmitEvent] = field(default_factory=dict)
    """The first submission of each delta."""
    acks: dict[str, AckEvent] = field(default_factory=dict)
    refusals: dict[str, RefuseEvent] = field(default_factory=dict)
    malformed: list[str] = field(default_factory=list)
    """A description of each record that lacks a required key."""

    def list_acknowledged(self) -> list[tuple[SubmitEvent, AckEvent]]:
        return [(self.submits[d], ack) for d, ack in self.acks.items() if d in self.submits]

    def list_unanswered(self) -> list[SubmitEvent]:
        answered = self.acks.keys() | self.refusals.keys()
        return [submit for delta, submit in self.submits.items() if delta not in answered]


def read_history(directory: RunDirectory) -> History:
    history = History()
    for name in directory.list_clients():
        for line_number, record in enumerate(directory.read_history(name), 1):
            try:
                event = msgspec.convert(record, HistoryEvent)
            except msgspec.ValidationError as error:
                history.malformed.append(f"history/{name}.jsonl, line {line_number}: {error}")
                continue
            history.tile_events[event.tile].append(event)
            match event:
                case SubmitEvent():
                    history.submits.setdefault(event.delta, event)
                case AckEvent():
                    history.acks.setdefault(event.delta, event)
                case RefuseEvent():
                    history.refusals.setdefault(event.delta, event)
    return history
