"""From when until when each tablet of a run directory has recorded the mission."""

import math
from contextlib import closing, suppress
from pathlib import Path
from typing import Final, NamedTuple

from tilemesh.nodes.tablet.store import MAX_RECORD_AGE_S, TabletStore
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.runtime.disk import connect_read_only
from tilemesh.runtime.run_directory import RunDirectory

_MAX_START_DELAY_S: Final = 30.0
"""A tablet that starts at most this much later has missed no change."""


class RecordSpan(NamedTuple):
    """The times of the first and of the last status."""

    first_s: float
    last_s: float

    def precedes(self, other: "RecordSpan") -> bool:
        return self.first_s + _MAX_START_DELAY_S < other.first_s


def read_record_span(database_path: Path) -> RecordSpan | None:
    """A launch disk has none."""
    with suppress(*DATABASE_ERRORS), closing(connect_read_only(database_path)) as database:
        if status := (store := TabletStore(database)).read_status():
            return RecordSpan(store.list_status_times(math.inf)[0], status.t)
    return None


def read_record_spans(directory: RunDirectory) -> dict[str, RecordSpan]:
    """Return them by the tablets' names, in the order of their numbers."""
    plan = directory.read_plan()
    paths = {name: directory.get_database_path(name) for name in plan.list_names(plan.tablet_ids)}
    spans = {name: read_record_span(path) for name, path in paths.items() if path.is_file()}
    return {name: span for name, span in spans.items() if span}


def select_longest_record(spans: dict[str, RecordSpan]) -> str | None:
    """Of the tablets that ran to the end, return the lowest one that none of them precedes."""
    end_s = max((span.last_s for span in spans.values()), default=0.0)
    latest = {name: span for name, span in spans.items() if span.last_s >= end_s - MAX_RECORD_AGE_S}
    return next(
        (n for n in latest if not any(s.precedes(latest[n]) for s in latest.values())), None
    )
