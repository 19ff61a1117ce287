"""Flies one alternative system, and scores what its tablet held."""

import math
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Final, Literal, Protocol

import msgspec

from benchmarks.alternatives import map_log
from tilemesh.evaluation.parallel import limit_workers
from tilemesh.evaluation.reports.node_series import read_node_series, sum_counts
from tilemesh.evaluation.reports.report import count_received_bytes, count_sent_bytes
from tilemesh.evaluation.run_evaluation import list_outages
from tilemesh.evaluation.scoring.ground_truth import create_run_truth
from tilemesh.evaluation.scoring.scorer import MapUpdate, Scorer
from tilemesh.evaluation.scoring.scores import FinalScores
from tilemesh.evaluation.scoring.thresholds import SAMPLE_INTERVAL_S, STOP_AFTER_USABLE_S
from tilemesh.protocol.hardware import Node, Platform, SensorFrame
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.runtime.json_files import write_json
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.processes.launcher import launch
from tilemesh.runtime.records import FaultRecord, Telemetry
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.world.world import World

REPORT_FORMAT_VERSION: Final = 1


class System(Protocol):
    def create_node(
        self, node_id: int, plan: MissionPlan, platform: Platform, now: float
    ) -> Node: ...

    def decode_row(self, row: map_log.MapRow) -> MapUpdate: ...

    def load_kernels(self, frame: SensorFrame) -> None:
        """Run every Numba kernel once, so that forked nodes share the compiled code."""


class AlternativeReport(FinalScores, frozen=True, kw_only=True):
    """Keys that Tilemesh's `report.json` also has mean the same.

    The exception is `surface_delay_s`, which can be up to one sample interval too long.
    """

    format_version: int = REPORT_FORMAT_VERSION
    system: str
    settings: dict[str, Any]
    scenario: str
    seed: int
    mode: str
    speed: float
    valid: bool
    invalid_reasons: tuple[str, ...]
    violations: tuple[str, ...]
    end_s: float
    end_reason: str
    peak_memory_bytes: int
    air_bytes: dict[str, int] | None
    air_bytes_at_usable: dict[str, int] | None
    tablet_bytes: int
    tablet_bytes_at_usable: int | None
    counts: dict[str, int]
    """The nodes' own counters, summed."""
    faults: tuple[FaultRecord, ...]


class LogScorer:
    """Scores the tablet's log one sample interval at a time."""

    def __init__(self, world: World, system: System, directory: RunDirectory) -> None:
        self.scorer = Scorer(world, create_run_truth(world, directory))
        self._system, self._directory = system, directory
        self._scored_s = 0.0

    def score_until(self, t: float) -> None:
        while (sample_s := self._scored_s + SAMPLE_INTERVAL_S) <= t:
            rows = map_log.read_rows(self._directory, self._scored_s, sample_s)
            self.scorer.decode_updates(rows, self._system.decode_row)
            self.scorer.sample_until(sample_s)
            self._scored_s = sample_s

    def should_stop(self, t: float, telemetry: Mapping[str, Telemetry]) -> bool:
        """A `RunOptions.monitor` with the rule of `--stop-when-usable`."""
        with limit_workers(1):
            self.score_until(math.nextafter(map_log.read_commit_time(self._directory), 0))
        usable_s = self.scorer.time_to_usable_s
        return usable_s is not None and self._scored_s - usable_s >= STOP_AFTER_USABLE_S


def run_system(
    world: World,
    name: str,
    system: System,
    settings: msgspec.Struct,
    output_directory: Path,
    mode: Literal["run", "simulate"],
    stop_when_usable: bool,
    worker_count: int,
) -> AlternativeReport:
    """Write the run files, `scores.jsonl` and `report.json` to `output_directory`."""
    directory = RunDirectory(output_directory)
    log = LogScorer(world, system, directory)
    scout = next(n for n in world.flight_plan.flights if len(world.get_frame_times(n)))
    system.load_kernels(world.render_frame(scout, 0))
    options = RunOptions(
        worker_count=worker_count,
        node_factory=system.create_node,
        disk_initializer=map_log.initialize_disk,
        monitor=log.should_stop if stop_when_usable else None,
    )
    run = (launch if mode == "run" else simulate)(world, directory.path, options)
    if run.end_reason == "interrupted":
        raise KeyboardInterrupt
    plan = directory.read_plan()
    log.scorer.truth.visibility.trace_until(run.end_s)
    log.score_until(math.ceil(run.end_s / SAMPLE_INTERVAL_S) * SAMPLE_INTERVAL_S)
    sensor_end_s = min(run.end_s, world.scenario.duration_s)
    scores = log.scorer.finish(run.end_s, sensor_end_s, list_outages(plan, run))
    nodes = read_node_series(directory, plan)
    tablet, usable_s = nodes[TABLET_ID], scores.time_to_usable_s
    records = [record for node in nodes for record in node.final_records]
    report = AlternativeReport(
        **msgspec.structs.asdict(scores),
        system=name,
        settings=msgspec.structs.asdict(settings),
        scenario=world.scenario.name,
        seed=world.scenario.seed,
        mode=run.mode,
        speed=run.speed,
        valid=run.valid,
        invalid_reasons=run.invalid_reasons,
        violations=run.violations,
        end_s=run.end_s,
        end_reason=run.end_reason,
        peak_memory_bytes=max(r.counters.peak_memory_bytes for r in records),
        air_bytes=count_sent_bytes(nodes, run.end_s),
        air_bytes_at_usable=count_sent_bytes(nodes, usable_s),
        tablet_bytes=int(tablet.received_bytes[-1].sum()),
        tablet_bytes_at_usable=count_received_bytes(tablet, usable_s),
        counts=dict(sum_counts([record.status.get("counts", {}) for record in records])),
        faults=run.faults,
    )
    samples = msgspec.json.Encoder().encode_lines(log.scorer.samples)
    (directory.path / "scores.jsonl").write_bytes(samples)
    write_json(directory.path / "report.json", report)
    return report
