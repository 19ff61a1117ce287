"""What a finished run shows from outside: client histories, replayed logs and the fault schedule.

This package uses the standard library only and reaches Tilemesh through its command line and its
documented file formats.
"""

import bisect
import json
import math
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from testbed.independent import stored_logs
from testbed.independent.sorties import Sortie, read_sorties
from testbed.independent.stored_logs import EPOCH_STRIDE, get_delta_count, get_epoch

TILEMESH_EXECUTABLE = Path(sys.executable).with_name("tilemesh")
RESTART_KINDS = {"crash", "wipe", "rollback"}
TELEMETRY_INTERVAL_S = 2
PROGRESS_TIMEOUT_S = 120
"""Work that has waited this long, with no fault in that time, counts as stalled."""


@dataclass
class Observations:
    """`history` keeps each node's records in file order; `log` holds `replay --json` lines."""

    history: list[dict]
    log: list[dict]
    replay_error: str | None
    max_base_age: int
    replica_count: int
    run: dict
    database_paths: dict[str, Path]
    memberships: list[tuple] = field(default_factory=list)
    """(shard, members, start_s, end_s): telemetry names `members` at some time in between."""
    run_directory: Path | None = None
    can_spread: bool = True
    """False if the surviving replicas have ended on floors that one collapse would take."""
    sorties: list[Sortie] = field(default_factory=list)
    """Empty without `swarm.radio_time_s`."""
    tablet_names: tuple[str, ...] = ("tablet",)
    stalled_tiles: frozenset[int] = frozenset()
    """Those of shards that the caller knows to lack a quorum. Only they need no progress."""
    destroyed_entries: list[dict] = field(default_factory=list)
    """Like `log`: committed, unacknowledged entries whose last copies the caller has destroyed."""

    def select_events(self, *events):
        return [record for record in self.history if record["event"] in events]

    @property
    def is_drained(self):
        return self.run["end_reason"] == "drained"

    @property
    def settled_s(self):
        """The last `PROGRESS_TIMEOUT_S` without a fault began then. Earlier work must be done."""
        if self.is_drained:
            return math.inf
        faults, end_s = [fault for fault in self.run["faults"] if fault["nodes"]], self.run["end_s"]
        periods = [(fault["end_s"] or fault["at_s"], fault["at_s"]) for fault in faults]
        for fault_end_s, fault_start_s in sorted(periods, reverse=True):
            if fault_end_s > end_s - PROGRESS_TIMEOUT_S:
                end_s = min(end_s, fault_start_s)
        return end_s - PROGRESS_TIMEOUT_S

    @cached_property
    def successful_reads(self):
        return [read for read in self.select_events("read") if read["status"] == "ok"]

    @cached_property
    def submissions(self):
        """The first `submit` record of each delta id."""
        return {record["delta"]: record for record in reversed(self.select_events("submit"))}

    @cached_property
    def entries_by_version(self):
        """One replica's log entry for each (tile, version)."""
        return {(entry["tile"], entry["version"]): entry for entry in self.log}

    @cached_property
    def holders(self):
        """The replicas that have applied each delta id."""
        holders = defaultdict(set)
        for entry in self.log:
            holders[entry["delta"]].add(entry["replica"])
        return dict(holders)

    @cached_property
    def stored_log(self):
        """Like `log`, for all that the disks store: unapplied entries and archived logs too.

        A shard that loses its quorum just after a commit leaves entries unapplied.
        """
        paths, entries = self.database_paths, []
        for number in range(1 + max(map(stored_logs.count_archives, paths.values()), default=-1)):
            with tempfile.TemporaryDirectory(prefix="tilemesh-check-") as directory:
                for path in self.run_directory.resolve().iterdir():
                    if path.name != "nodes":
                        Path(directory, path.name).symlink_to(path)
                for path in self.run_directory.resolve().glob("nodes/*/node.sqlite"):
                    output_path = Path(directory, *path.parts[-3:])
                    output_path.parent.mkdir(parents=True)
                    if path.parent.name in paths:
                        stored_logs.copy_as_applied(path, output_path, number)
                    else:
                        output_path.symlink_to(path)
                entries += [entry | {"archive": number} for entry in run_replay(directory)[0]]
        return entries

    @cached_property
    def stored_entries_by_version(self):
        """Uncommitted entries of different leaders can claim one (tile, version)."""
        entries = defaultdict(list)
        for entry in self.stored_log:
            entries[entry["tile"], entry["version"]].append(entry)
        return dict(entries)

    @cached_property
    def _replica_epochs(self):
        return {name: stored_logs.read_epochs(path) for name, path in self.database_paths.items()}

    @cached_property
    def epochs(self):
        return {0, *(epoch for pairs in self._replica_epochs.values() for _, epoch in pairs)}

    def get_log_epoch(self, replica, tile):
        """Return the last epoch of the log in which `replica` holds `tile`."""
        pairs = self._replica_epochs.get(replica, ())
        return max((epoch for key, epoch in pairs if key == self.tile_shards.get(tile)), default=0)

    def _is_superseded(self, entry):
        epochs = {name: self.get_log_epoch(name, entry["tile"]) for name in self.database_paths}
        return entry["archive"] or epochs.get(entry["replica"], 0) < max(epochs.values(), default=0)

    def find_entries(self, tile, version):
        """Return the applied entry that created `version`, or else the stored ones that would.

        A recovery renumbers the versions that it inherits, so those have earlier epochs' entries.
        """
        entries, epoch = self._find_exact_entries(tile, version), get_epoch(version)
        if entries or epoch not in self.epochs:
            return entries
        # If no client has named the earlier number, each side may have its own entry there.
        versions = [e * EPOCH_STRIDE + get_delta_count(version) for e in self.epochs if e < epoch]
        applied = [e for e in self.log if e["tile"] == tile and e["version"] in versions]
        return applied + [e for each in versions for e in self._find_stored_entries(tile, each)]

    def _find_exact_entries(self, tile, version):
        applied = self.entries_by_version.get((tile, version))
        entries = [applied] if applied else self._find_stored_entries(tile, version)
        destroyed = (e for e in self.destroyed_entries if e["tile"] == tile)
        return entries or [entry for entry in destroyed if entry["version"] == version]

    def _find_stored_entries(self, tile, version):
        stored = self.stored_entries_by_version.get((tile, version), ())
        return [each for each in stored if not self.is_drained or self._is_superseded(each)]

    def find_state_digests(self, tile, version):
        """Return the digests that the logs have at `version`; None stands for a blank tile."""
        if version == 0 or (get_delta_count(version) == 0 and get_epoch(version) in self.epochs):
            return {None}
        return {entry["digest"] for entry in self.find_entries(tile, version)}

    @cached_property
    def tile_shards(self):
        """The shard of each tile that has an acknowledged or refused delta on some disk."""
        shards = {}
        for ack in self.select_events("ack", "refuse"):
            for path in self.database_paths.values():
                if ack["tile"] not in shards:
                    rows = stored_logs.read_delta_rows(path, ack["delta"])
                    shards.update((ack["tile"], shard) for shard, _, _ in rows)
        return shards

    def list_members(self, tile, start_s, end_s):
        """Return the replicas that may have been members of the shard of `tile` in that period.

        If only archives are left of that shard, no disk names it, so those of all shards count.
        """
        if self.replica_count <= 3:
            return set(map(get_replica_name, range(1, self.replica_count + 1)))
        return {
            member
            for shard, members, first_s, last_s in self.memberships
            if shard == self.tile_shards.get(tile, shard) and first_s <= end_s and start_s <= last_s
            for member in members
        }

    def find_stored_copies(self, delta):
        """Return the replicas that store the log record from which some replica applied `delta`."""
        paths = self.database_paths
        rows = {replica: stored_logs.read_delta_rows(paths[replica], delta) for replica in paths}
        applied_rows = {min(rows[r]) for r in self.holders.get(delta, rows) if rows.get(r)}
        return {replica for replica in rows if applied_rows.intersection(rows[replica])}

    def list_original_versions(self, delta):
        paths = self.database_paths.values()
        return [v for path in paths for v in stored_logs.read_original_versions(path, delta)]

    def get_acknowledged_versions(self, before_s=float("inf")):
        """Return each tile's highest version that was acknowledged before `before_s`."""
        versions = {}
        for ack in self.select_events("ack"):
            if ack["t"] < before_s:
                versions[ack["tile"]] = max(versions.get(ack["tile"], 0), ack["version"])
        return versions

    def list_restarts(self):
        """Return the faults whose nodes start again at `end_s`."""
        faults = self.run["faults"]
        return [fault for fault in faults if fault["kind"] in RESTART_KINDS and fault["end_s"]]

    def list_replica_faults(self, kinds):
        """Return (replica, start_s, end_s) for each replica that a fault of `kinds` hit."""
        return [
            (node, fault["at_s"], float("inf") if fault["end_s"] is None else fault["end_s"])
            for fault in self.run["faults"]
            if fault["kind"] in kinds
            for node in fault["nodes"]
            if node.startswith("replica")
        ]


def get_replica_name(node_id):
    return f"replica-{node_id:03d}"


def parse_json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def run_replay(run_directory):
    """Return the lines of `tilemesh replay --json`, and its error message or None."""
    replay = subprocess.run(
        [TILEMESH_EXECUTABLE, "replay", run_directory, "--json"], capture_output=True, text=True
    )
    if replay.returncode not in (0, 1):
        raise ValueError(f"tilemesh replay exited with {replay.returncode}: {replay.stderr}")
    return parse_json_lines(replay.stdout), replay.stderr.strip() if replay.returncode else None


def read_memberships(telemetry_path):
    """Yield `Observations.memberships`. Each period extends to the neighbouring records."""
    starts_s, previous_s = {}, -math.inf
    for line in telemetry_path.read_text().splitlines():
        try:
            record = json.loads(line)
        except ValueError:  # The node was killed while it wrote this line.
            continue
        current = {
            (int(shard), frozenset(map(get_replica_name, status["members"])))
            for shard, status in record["status"].get("shards", {}).items()
        }
        yield from ((*key, starts_s[key], record["t"]) for key in starts_s.keys() - current)
        starts_s, previous_s = {key: starts_s.get(key, previous_s) for key in current}, record["t"]
    yield from ((*key, t, previous_s + TELEMETRY_INTERVAL_S) for key, t in starts_s.items())


def check_spread(run_directory, faults):
    """Return `Observations.can_spread`, from the end of each replica's true trajectory."""
    plan = json.loads((run_directory / "plan.json").read_text())
    levels_m, floors = plan["floor_levels_m"], []
    destroyed = {node for fault in faults if fault["kind"] == "destroy" for node in fault["nodes"]}
    for path in run_directory.glob("trajectories/replica-*.csv"):
        if path.stem not in destroyed:
            z = float(path.read_text().splitlines()[-1].split(",")[3])
            floors.append(max(1, bisect.bisect_right(levels_m, z)))
    is_required = plan.get("placement") == "across_floors" and plan["replica_count"] > 3
    return not (is_required and floors) or max(floors) - min(floors) >= min(2, len(levels_m) // 2)


def load_observations(run_directory):
    """Read `run_directory` and replay its logs. Raise ValueError if it cannot be replayed."""
    run = json.loads((run_directory / "run.json").read_text())
    run["faults"] += [
        {"kind": "destroy", "nodes": [collision["node"]], "at_s": collision["t"], "end_s": None}
        for collision in run.get("collisions", ())
    ]
    scenario = json.loads((run_directory / "scenario.json").read_text())
    history = [
        record
        for path in sorted(run_directory.glob("history/*.jsonl"))
        for record in parse_json_lines(path.read_text())
    ]
    log, replay_error = run_replay(run_directory)
    telemetry_paths = list(run_directory.glob("telemetry/replica-*.jsonl"))
    has_radio_time = scenario["swarm"].get("radio_time_s")
    tablet_count = len(scenario.get("tablets", ()))
    return Observations(
        history=history,
        log=log,
        replay_error=replay_error,
        max_base_age=scenario["merge"]["max_base_age"],
        replica_count=len(telemetry_paths),
        run=run,
        database_paths={
            path.parent.name: path for path in run_directory.glob("nodes/replica-*/node.sqlite")
        },
        memberships=[item for path in telemetry_paths for item in read_memberships(path)],
        run_directory=run_directory,
        can_spread=run["end_reason"] == "drained" or check_spread(run_directory, run["faults"]),
        sorties=read_sorties(run_directory, history) if has_radio_time else [],
        tablet_names=("tablet", *(f"tablet-{n}" for n in range(1, tablet_count + 1))),
    )
