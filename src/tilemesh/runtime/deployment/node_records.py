"""One node's records in the directories of several hosts: their union, and when the node ran."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from operator import attrgetter
from pathlib import Path
from typing import Final, Literal, NamedTuple

import msgspec

from tilemesh.protocol.mission import is_tablet_name
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.runtime.node_loop import TELEMETRY_INTERVAL_S
from tilemesh.runtime.records import CRASH_KINDS, OutageRecord, RunRecord
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines
from tilemesh.runtime.tablet_views import read_tablet_views
from tilemesh.scenario.errors import ScenarioError

MAX_RECORD_GAP_S: Final = 2.5 * TELEMETRY_INTERVAL_S
"""A node that writes no record for longer is not running."""


class BootLine(msgspec.Struct):
    """The keys that history and telemetry records share."""

    t: float
    boot: int


decode_boot_line: Final = msgspec.json.Decoder(BootLine).decode


class _Activity(NamedTuple):
    boot_s: float
    running_s: float
    """The time of the last record that follows another. A host that resumes after the end of the
    mission writes records for one instant only."""
    last_s: float
    source: str


def merge_lines(paths: Iterable[Path], read_time: Callable[[bytes], float]) -> list[bytes]:
    """Return the union of the files' lines by time. Those of one file keep their order."""
    sort_keys: dict[tuple[bytes, int], tuple[float, int, bytes]] = {}
    for path in paths:
        t, counts = -math.inf, Counter[bytes]()
        for index, line in enumerate(read_complete_lines(path)):
            with suppress(ValueError, msgspec.DecodeError):  # Its reader reports a damaged line.
                t = max(t, read_time(line))
            counts[line] += 1
            occurrence, key = (line, counts[line]), (t, index, line)
            sort_keys[occurrence] = min(key, sort_keys.get(occurrence, key))
    return [line for _, _, line in sorted(sort_keys.values())]


def read_boot_times(directory: RunDirectory, name: str) -> list[list[float]]:
    """Return the ascending times of each boot's records, in the order in which the boots began."""
    boots: dict[int, list[float]] = {}
    for path in (directory.get_history_path(name), directory.get_telemetry_path(name)):
        for line_number, line in enumerate(read_complete_lines(path), 1):
            try:
                record = decode_boot_line(line)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise ScenarioError(f"{path}, line {line_number}: {error}") from error
            boots.setdefault(record.boot, []).append(record.t)
    return sorted(map(sorted, boots.values()))


def select_last_source(sources: Sequence[RunDirectory], name: str) -> RunDirectory | None:
    """Return the source that ran the node last.

    Of several at once, it is the one with the most data, then the one whose disk got data last,
    then the one that had the radio, or else the one that started last.
    """
    activities = {
        _Activity(boots[-1][0], _find_running_time(boots[-1]), boots[-1][-1], str(item.path)): item
        for item in sources
        if (boots := read_boot_times(item, name))
    }
    if not activities:
        return None
    last = max(activities, key=attrgetter("running_s"))
    concurrent = {i: source for i, source in activities.items() if i.running_s >= last.boot_s}
    for item in _list_incomplete_boots(concurrent, name) if len(concurrent) > 1 else ():
        del activities[item]
    last = max(activities, key=attrgetter("running_s"))
    # A host without a network runs its own air, so its nodes still receive each other's frames.
    progress_s = {
        item: _find_progress_time(source, name)
        for item, source in activities.items()
        if item.running_s >= min(last.boot_s, last.running_s - MAX_RECORD_GAP_S)
    }
    candidates = [
        i for i, t in progress_s.items() if t >= max(progress_s.values()) - MAX_RECORD_GAP_S
    ]
    min_running_s = max(item.running_s for item in candidates) - MAX_RECORD_GAP_S
    candidates = [item for item in candidates if item.running_s >= min_running_s]
    receptions = (_read_reception(activities[item], name, min_running_s) for item in candidates)
    return activities[max(zip(receptions, candidates, strict=True))[1]]


def _list_incomplete_boots(sources: dict[_Activity, RunDirectory], name: str) -> list[_Activity]:
    """Return those with less data than another, such as a spare that has not caught up."""
    try:
        totals = {item: _measure_data(source, name) for item, source in sources.items()}
    except (*DATABASE_ERRORS, msgspec.DecodeError):
        return []
    return [item for item, total in totals.items() if any(total < t for t in totals.values())]


def _measure_data(directory: RunDirectory, name: str) -> Counter[str]:
    """Return the sum of the tablet's versions, or a replica's commit index by shard."""
    if is_tablet_name(name):
        versions = {
            view.tile: view.version for view in read_tablet_views(directory, name=name).views
        }
        return Counter(versions=sum(versions.values()))
    indices = Counter[str]()
    for record in directory.read_telemetry(name):
        for shard, state in record.status.get("shards", {}).items():
            indices[shard] = state["commit_index"]
    return indices


def _find_progress_time(directory: RunDirectory, name: str) -> float:
    """Return when a replica last committed a new entry, or the tablet last received a view."""
    progress_s, totals = -math.inf, Counter[int | str]()
    for record in directory.read_telemetry(name):
        counts = Counter[int | str]({record.boot: record.status.get("view_bytes", 0)})
        for shard, state in record.status.get("shards", {}).items():
            counts[shard] = state["commit_index"]
        if counts - totals:
            progress_s, totals = max(progress_s, record.t), totals | counts
    return progress_s


def _read_reception(directory: RunDirectory, name: str, start_s: float) -> tuple[int, float]:
    """Return the count of frames received from `start_s` on, and the time of the last reception."""
    frame_count, last_s, boot_totals = 0, -math.inf, Counter[int]()
    for record in directory.read_telemetry(name):
        if (new_count := record.counters.frames_received - boot_totals[record.boot]) > 0:
            boot_totals[record.boot] += new_count
            frame_count += new_count if record.t >= start_s else 0
            last_s = max(last_s, record.t)
    return frame_count, last_s


def _find_running_time(times_s: Sequence[float]) -> float:
    for t in reversed(times_s):
        if t - times_s[bisect_left(times_s, t - MAX_RECORD_GAP_S)] >= TELEMETRY_INTERVAL_S / 2:
            return t
    return times_s[0]


def find_outages(
    name: str,
    boots: Sequence[Sequence[float]],
    run: RunRecord,
    until_s: float,
    has_died: bool,
    first_start_s: float = 0.0,
) -> Iterator[OutageRecord]:
    """Yield the periods before `until_s` without a record that no fault of `run` explains.

    With `has_died`, the last period counts however short it is.
    """
    faults = sorted(
        (fault.at_s, math.inf if fault.end_s is None else fault.end_s)
        for fault in run.list_faults_and_collisions()
        if name in fault.nodes and fault.kind in {*CRASH_KINDS, "pause"}
    )
    records = sorted((t, index) for index, times_s in enumerate(boots) for t in times_s)
    records = [
        (first_start_s, 0),
        *(record for record in records if record[0] < until_s),
        (until_s, -1),
    ]
    for (start_s, boot_index), (end_s, next_index) in pairwise(records):
        is_restart = next_index > boot_index and end_s == boots[next_index][0]
        is_reported = is_restart or (has_died and next_index < 0)
        for fault_start_s, fault_end_s in faults:
            if fault_start_s <= min(end_s, start_s + MAX_RECORD_GAP_S) and start_s < fault_end_s:
                start_s, is_reported = fault_end_s, False
        if is_reported or end_s - start_s > MAX_RECORD_GAP_S:
            has_returned = end_s < until_s
            kind: Literal["crash", "pause"] = "crash" if is_restart or not has_returned else "pause"
            yield OutageRecord(name, kind, start_s, end_s if has_returned else None)
