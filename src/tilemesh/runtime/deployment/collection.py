"""Merges the hosts' copies of a planned run directory into one ordinary run directory."""

import shutil
import sqlite3
import stat
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import reduce
from operator import attrgetter
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from tilemesh.protocol.mission import MissionPlan, get_tablet_name
from tilemesh.runtime.archive_files import collect_archives
from tilemesh.runtime.deployment.node_records import (
    decode_boot_line,
    find_outages,
    merge_lines,
    read_boot_times,
    select_last_source,
)
from tilemesh.runtime.deployment.view_collection import collect_views
from tilemesh.runtime.faults.shutdowns import read_shutdowns, write_shutdown
from tilemesh.runtime.host_results import read_host_results
from tilemesh.runtime.line_files import get_quarantine_path, read_damaged_tail
from tilemesh.runtime.lost_logs import LostLogWriter
from tilemesh.runtime.lost_maps import collect_lost_maps
from tilemesh.runtime.node_files import check_marker_file
from tilemesh.runtime.records import OutageRecord, RunRecord, describe_outages
from tilemesh.runtime.reported_poses import write_reported_trajectory
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.sorties import join_records
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.launches import list_launches
from tilemesh.world.motion.drone import Capture, FlightRecord

_Results = dict[str, list[RunRecord]]
"""By config, the record of each start."""
_decode_flight_record: Final = msgspec.json.Decoder(FlightRecord).decode


def _read_flight_time(line: bytes) -> float:
    record = _decode_flight_record(line)
    return float(record.t if isinstance(record, Capture) else record.start_s)


_TIME_READERS: Final[dict[Callable[[RunDirectory, str], Path], Callable[[bytes], float]]] = {
    RunDirectory.get_history_path: lambda line: decode_boot_line(line).t,
    RunDirectory.get_telemetry_path: lambda line: decode_boot_line(line).t,
    RunDirectory.get_flight_log_path: _read_flight_time,
    RunDirectory.get_pose_log_path: lambda line: float(line.partition(b",")[0]),
}


def collect_run(
    source_paths: Sequence[Path],
    output_directory: Path,
    complete_run: Callable[[Path], None] = lambda path: None,
) -> RunRecord | None:
    """Create `output_directory` from the sources, which stay unchanged and may be in any order.

    A node may appear in several sources if its host was replaced or restored. Its files then hold
    the records of all of them, and its disk is that of the last. The tablet's also gets each tile
    of which another source has a newer view. A site whose nodes all used the hardware API has no
    record. `complete_run` may add to the staging directory, so that an interruption leaves no run
    without those additions.
    """
    sources = [RunDirectory(path) for path in source_paths]
    latest = max(sources, key=lambda source: len(source.read_plan().list_sorties()))
    plan, scenario = latest.read_plan(), latest.read_scenario()
    for source in sources:
        if (other := source.read_plan()).key == plan.key and other.launch_id != plan.launch_id:
            raise ScenarioError(
                f"{source.path} and {latest.path} are from different launches; omit the "
                "directories of nodes that did not join"
            )
        if any(a != b for a, b in zip(other.list_sorties(), plan.list_sorties(), strict=False)):
            raise ScenarioError(f"{source.path} and {latest.path} are from different plans")
        check_marker_file(source, plan)
    results = read_host_results(sources)
    output, record = RunDirectory(output_directory), None
    output.check_unused()
    try:
        output.path.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=output.path, prefix=".collect-") as staging_path:
            staging = RunDirectory(staging_path)
            staging.create(scenario, plan.list_sorties()[0])
            for later_plan in plan.list_sorties()[1:]:
                staging.write_plan(later_plan)
            for name in plan.list_names(plan.node_ids):
                _collect_node(name, sources, staging)
            for name in plan.list_names(plan.tablet_ids):
                collect_views(sources, staging, name)
                collect_archives(sources, staging, name)
            collect_lost_maps(sources, staging)
            _collect_lost_logs(sources, staging, plan)
            if results or scenario.building.kind != "site":
                staging.write_run(record := _create_record(staging, plan, results))
            complete_run(staging.path)
            # No command reads a directory before it has plan.json.
            for path in sorted(staging.path.iterdir(), key=lambda path: path.name == "plan.json"):
                path.rename(output.path / path.name)
    except (OSError, sqlite3.OperationalError) as error:
        raise ScenarioError(f"cannot collect into {output.path}: {error}") from error
    return record


def _collect_node(name: str, sources: Sequence[RunDirectory], output: RunDirectory) -> None:
    for get_path, read_time in _TIME_READERS.items():
        paths = [get_path(source, name) for source in sources]
        if lines := merge_lines(paths, read_time):
            get_path(output, name).write_bytes(b"\n".join(lines) + b"\n")
        if damaged_data := b"".join(sorted(set(map(read_damaged_tail, paths)))):
            get_quarantine_path(get_path(output, name)).write_bytes(damaged_data)
    write_reported_trajectory(output, name)
    source = select_last_source(sources, name)
    if source is not None and source.get_node_directory(name).exists():
        _copy_writable(source.get_node_directory(name), output.get_node_directory(name))


def _collect_lost_logs(
    sources: Sequence[RunDirectory], output: RunDirectory, plan: MissionPlan
) -> None:
    sources = sorted(sources, key=attrgetter("path"))
    for writer in (LostLogWriter(output, item) for item in plan.list_logged_sorties()):
        for source in sources:
            writer.add_logs(source)
    for shutdown in (item for source in sources for item in read_shutdowns(source)):
        write_shutdown(output, shutdown)


def _copy_writable(source: Path, destination: Path) -> None:
    """Unlike `shutil.copytree`, do not copy the write protection of a backup."""
    if source.is_dir():
        destination.mkdir()
        for path in source.iterdir():
            _copy_writable(path, destination / path.name)
    else:
        shutil.copy(source, destination)
        destination.chmod(source.stat().st_mode | stat.S_IWUSR)


def _create_record(directory: RunDirectory, plan: MissionPlan, results: _Results) -> RunRecord:
    names = plan.list_names(plan.node_ids)
    node_boots = {name: read_boot_times(directory, name) for name in names}
    last_times_s = [times_s[-1] for boots in node_boots.values() for times_s in boots]
    if not last_times_s and not results:
        raise ScenarioError("no source has a record of any node: the mission has not been flown")
    scenario = directory.read_scenario()
    last_s = min(max(last_times_s, default=0.0), scenario.duration_s + scenario.drain_s)
    launches, sortie_results = list_launches(scenario), _split_results(results)
    numbers = [p.sortie.number for p in plan.list_logged_sorties() if p.sortie.start_s <= last_s]
    records = (
        _merge_results(sortie_results[number], min(last_s, launches[number].next_start_s))
        for number in sorted({*numbers, *sortie_results})
    )
    record = reduce(join_records, records)
    shutdowns = {item.node: item for item in (*record.shutdowns, *read_shutdowns(directory))}
    record = replace(record, shutdowns=tuple(shutdowns.values()))
    violations = []
    start_times_s = {get_tablet_name(n): t.start_s for n, t in enumerate(scenario.all_tablets)}
    for item in plan.list_sorties():
        start_times_s |= dict.fromkeys(item.list_names(item.drone_ids), item.sortie.launch_s)
    outages: list[OutageRecord] = []
    for name, boots in node_boots.items():
        final_records = directory.read_final_telemetry(name)
        violations += [r.violation.partition("\n")[0] for r in final_records if r.violation]
        is_stopped = final_records and final_records[-1].violation
        until_s = final_records[-1].t if is_stopped else record.end_s
        has_died = record.end_reason != "interrupted" and any(r.is_running for r in final_records)
        has_died = has_died and max(map(max, boots)) < until_s
        outages += find_outages(name, boots, record, until_s, has_died, start_times_s.get(name, 0))
    reasons = [*record.invalid_reasons]
    reasons += describe_outages(o for o in outages if o.end_s is None and node_boots[o.node])
    if missing_names := [name for name, boots in node_boots.items() if not boots]:
        reasons.append(
            f"no source has run {len(missing_names)} of the nodes, such as {missing_names[0]}"
        )
    return replace(
        record,
        valid=not reasons,
        invalid_reasons=tuple(reasons),
        violations=tuple(violations),
        outages=tuple(outages),
    )


def _split_results(results: _Results) -> defaultdict[int, _Results]:
    """Return them by sortie. One whose hosts were all killed has none."""
    sorties = defaultdict[int, _Results](dict)
    for name, starts in results.items():
        _, separator, number = name.rpartition("-sortie-")
        sorties[int(number) if separator and number.isdecimal() else 0][name] = starts
    return sorties


def _merge_results(results: _Results, last_s: float) -> RunRecord:
    """`last_s` is the time of the nodes' last record."""
    records = [record for starts in results.values() for record in starts]
    reasons = [
        f"{name}: {text}"
        for name, starts in results.items()
        for record in starts
        for text in record.invalid_reasons
    ]
    finished = [record for record in records if record.end_reason != "interrupted"]
    if finished:  # A host that resumed after the end of the mission states a later `end_s`.
        base = min(finished, key=attrgetter("end_s"))
    else:
        base = _create_interrupted_record(records, last_s)
        reasons.append(f"no host finished the mission, whose records end at {base.end_s:.1f} s")
    base = replace(base, invalid_reasons=tuple(dict.fromkeys(reasons)))
    if not records:
        return base
    process_counts = [starts[-1].process_count for starts in results.values()]
    stall_shares = [
        sum(record.mean_stall_share * record.end_s for record in starts) / (starts[-1].end_s or 1)
        for starts in results.values()
    ]
    return replace(
        base,
        collisions=tuple({item.node: item for r in records for item in r.collisions}.values()),
        shutdowns=tuple({item.node: item for r in records for item in r.shutdowns}.values()),
        process_count=sum(process_counts),
        peak_pss_bytes=sum(max(r.peak_pss_bytes for r in starts) for starts in results.values()),
        mean_stall_share=statistics.fmean(stall_shares, process_counts),
        worst_stall_share=max(record.worst_stall_share for record in records),
    )


def _create_interrupted_record(records: Sequence[RunRecord], last_s: float) -> RunRecord:
    if records:
        latest = max(records, key=attrgetter("end_s"))
        return replace(latest, end_s=max(latest.end_s, last_s))
    return RunRecord(
        mode="run",
        speed=0.0,
        valid=False,
        invalid_reasons=(),
        violations=(),
        process_count=0,
        end_s=last_s,
        end_reason="interrupted",
        faults=(),
    )
