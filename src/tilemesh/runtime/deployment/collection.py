"""Merges the hosts' copies of a planned run directory into one ordinary run directory."""

import shutil
import statistics
from collections.abc import Sequence
from pathlib import Path

import msgspec

from tilemesh.runtime.json_files import read_versioned_json
from tilemesh.runtime.records import FORMAT_VERSION, RunRecord
from tilemesh.runtime.reported_poses import write_reported_trajectory
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines
from tilemesh.scenario.errors import ScenarioError


def collect_run(source_paths: Sequence[Path], output_directory: Path) -> RunRecord | None:
    """Create `output_directory` from the sources, which stay unchanged.

    A node may appear in several sources if its host was replaced. Its history then holds the
    boots of all of them, and its disk is that of its last boot. A site whose nodes all used the
    hardware API has no record.
    """
    sources = [RunDirectory(path) for path in source_paths]
    plan, scenario = sources[0].read_plan(), sources[0].read_scenario()
    for source in sources:
        if source.read_plan() != plan:
            raise ScenarioError(f"{source.path} and {sources[0].path} are from different plans")
    paths = [path for source in sources for path in source.path.glob("results/*.json")]
    named_results = [
        (path.stem, read_versioned_json(path, RunRecord, FORMAT_VERSION)) for path in paths
    ]
    results = dict(sorted(named_results, key=lambda pair: pair[1].end_s))
    if not results and scenario.building.kind != "site":
        raise ScenarioError("no source has a file in results/: no host has finished the mission")
    output = RunDirectory(output_directory)
    output.create(scenario, plan)
    names = [plan.get_node_name(node_id) for node_id in range(plan.drone_count + 1)]
    missing_names = [name for name in names if not _collect_node(name, sources, output)]
    if not results:
        return None
    record = _merge_records(results, missing_names)
    violations = [
        boot.violation.partition("\n")[0]
        for name in names
        for boot in output.read_final_telemetry(name)
        if boot.violation is not None
    ]
    record = msgspec.structs.replace(record, violations=tuple(violations))
    output.write_run(record)
    return record


def _collect_node(name: str, sources: Sequence[RunDirectory], output: RunDirectory) -> bool:
    """Copy one node's files, and return whether any source has run it."""
    end_times_s = {source: _find_last_record_time(source, name) for source in sources}
    ordered = sorted(sources, key=end_times_s.__getitem__)
    for get_path in (RunDirectory.get_history_path, RunDirectory.get_telemetry_path):
        if lines := _merge_boots([get_path(source, name) for source in ordered]):
            get_path(output, name).write_bytes(b"\n".join(lines) + b"\n")
    if end_times_s[ordered[-1]] < 0:
        return False
    for get_path in (RunDirectory.get_flight_log_path, RunDirectory.get_pose_log_path):
        if get_path(ordered[-1], name).exists():
            shutil.copy(get_path(ordered[-1], name), get_path(output, name))
    write_reported_trajectory(output, name)
    if ordered[-1].get_node_directory(name).exists():
        shutil.copytree(ordered[-1].get_node_directory(name), output.get_node_directory(name))
    return True


def _find_last_record_time(source: RunDirectory, name: str) -> float:
    """Return -1 if `source` has no record. A power cut can erase telemetry, which is not synced."""
    times_s = [record.t for record in source.read_telemetry(name)]
    times_s += [record["t"] for record in source.read_history(name)]
    return max(times_s, default=-1)


class _BootLine(msgspec.Struct):
    boot: int


def _merge_boots(paths: Sequence[Path]) -> list[bytes]:
    """Return the lines of all boots. Of two copies of one boot, the later path's is used."""
    boots: dict[int, list[bytes]] = {}
    for path in paths:
        copies: dict[int, list[bytes]] = {}
        for line in read_complete_lines(path):
            copies.setdefault(msgspec.json.decode(line, type=_BootLine).boot, []).append(line)
        boots |= copies
    return [line for lines in boots.values() for line in lines]


def _merge_records(results: dict[str, RunRecord], missing_names: list[str]) -> RunRecord:
    records = list(results.values())
    reasons = [f"{name}: {text}" for name, r in results.items() for text in r.invalid_reasons]
    if missing_names:
        reasons.append(
            f"no source has run {len(missing_names)} of the nodes, such as {missing_names[0]}"
        )
    process_counts = [record.process_count for record in records]
    return msgspec.structs.replace(
        max(records, key=lambda record: record.end_s),
        valid=not reasons,
        invalid_reasons=tuple(reasons),
        collisions=tuple({item.node: item for r in records for item in r.collisions}.values()),
        process_count=sum(process_counts),
        peak_pss_bytes=sum(record.peak_pss_bytes for record in records),
        mean_stall_share=statistics.fmean([r.mean_stall_share for r in records], process_counts),
        worst_stall_share=max(record.worst_stall_share for record in records),
    )
