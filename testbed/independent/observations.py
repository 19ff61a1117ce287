"""What a finished run shows from outside: client histories, replayed logs and the fault schedule.

This package uses the standard library only and reaches Tilemesh through its command line.
"""

import json
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

TILEMESH_EXECUTABLE = Path(sys.executable).with_name("tilemesh")
RESTART_KINDS = {"crash", "wipe", "rollback"}


@dataclass
class Observations:
    """`history` keeps each node's records in file order; `log` holds `replay --json` lines."""

    history: list[dict]
    log: list[dict]
    replay_error: str | None
    max_base_age: int
    replica_count: int
    run: dict

    def select_events(self, *events):
        return [record for record in self.history if record["event"] in events]

    @property
    def is_drained(self):
        return self.run["end_reason"] == "drained"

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


def parse_json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def load_observations(run_directory):
    """Read `run_directory` and replay its logs. Raise ValueError if it cannot be replayed."""
    run = json.loads((run_directory / "run.json").read_text())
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
    )
