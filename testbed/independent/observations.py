"""What a finished run shows from outside: client histories, replayed logs and the fault schedule.

This package uses the standard library only and reaches Tilemesh through its command line and its
documented file formats.
"""

import json
import math
import sqlite3
import subprocess
import sys
from collections import defaultdict
from contextlib import closing
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

TILEMESH_EXECUTABLE = Path(sys.executable).with_name("tilemesh")
RESTART_KINDS = {"crash", "wipe", "rollback"}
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
    checks_progress: bool = True
    """False for faults after which the documented remedy is the operator's recovery."""

    def select_events(self, *events):
        return [record for record in self.history if record["event"] in events]

    @property
    def is_drained(self):
        return self.run["end_reason"] == "drained"

    @property
    def settled_s(self):
        """Whatever began before this time must be complete at the end of the run."""
        if self.is_drained or not self.checks_progress:
            return math.inf if self.is_drained else -math.inf
        settled_s = self.run["end_s"] - PROGRESS_TIMEOUT_S
        fault_ends_s = (fault["end_s"] or fault["at_s"] for fault in self.run["faults"])
        return settled_s if max(fault_ends_s, default=0) <= settled_s else -math.inf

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
    def unapplied_deltas(self):
        """By tile, the deltas that a log stores and no replica has applied.

        A shard that loses its quorum just after a commit keeps them until its recovery.
        """
        deltas = defaultdict(set)
        for delta in self.submissions.keys() - self.holders.keys() if not self.is_drained else ():
            if any(self._read_log_rows(delta).values()):
                deltas[self.submissions[delta]["tile"]].add(delta)
        return deltas

    def is_version_unapplied(self, tile, version):
        """Return whether applying the stored deltas of `tile` could create `version`."""
        applied_version = max((v for t, v in self.entries_by_version if t == tile), default=0)
        return 0 < version - applied_version <= len(self.unapplied_deltas[tile])

    def find_stored_copies(self, delta):
        """Return the replicas that store the log record from which some replica applied `delta`."""
        rows = self._read_log_rows(delta)
        applied_rows = {min(rows[r]) for r in self.holders.get(delta, rows) if rows.get(r)}
        return {replica for replica in rows if applied_rows.intersection(rows[replica])}

    def _read_log_rows(self, delta):
        query = "SELECT shard, log_index, record FROM log WHERE instr(record, ?)"
        rows = {}
        for replica, path in self.database_paths.items():
            with closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as log:
                rows[replica] = log.execute(query, (encode_delta_id(delta),)).fetchall()
        return rows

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


def encode_delta_id(delta):
    """Return the MessagePack array of the node id, the boot id and the sequence number."""
    data = b"\x93"
    for value in map(int, delta.split("-"), (10, 16, 10)):
        size_exponent = (value >= 2**8) + (value >= 2**16)
        prefix = bytes([0xCC + size_exponent]) if value >= 2**7 else b""
        data += prefix + value.to_bytes(2**size_exponent)
    return data


def parse_json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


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
    replay = subprocess.run(
        [TILEMESH_EXECUTABLE, "replay", run_directory, "--json"], capture_output=True, text=True
    )
    if replay.returncode not in (0, 1):
        raise ValueError(f"tilemesh replay exited with {replay.returncode}: {replay.stderr}")
    return Observations(
        history=history,
        log=parse_json_lines(replay.stdout),
        replay_error=replay.stderr.strip() if replay.returncode else None,
        max_base_age=scenario["merge"]["max_base_age"],
        replica_count=len(list(run_directory.glob("telemetry/replica-*.jsonl"))),
        run=run,
        database_paths={
            path.parent.name: path for path in run_directory.glob("nodes/replica-*/node.sqlite")
        },
    )
