"""The content of `report.json`. docs/scoring.md defines every key."""

import itertools
import math
from collections.abc import Collection, Sequence
from functools import partial
from typing import Any, Final, Literal

import msgspec
import numpy as np

from tilemesh.evaluation.audit.completeness import IncompleteRunError
from tilemesh.evaluation.audit.run_audit import AuditResult
from tilemesh.evaluation.history import History
from tilemesh.evaluation.reports import diagnosis, dropouts
from tilemesh.evaluation.reports.flight_causes import list_flight_causes
from tilemesh.evaluation.reports.latencies import (
    LatencyQuantiles,
    list_ack_latencies,
    summarize_latencies,
)
from tilemesh.evaluation.reports.node_series import AIR_CLASSES, NodeSeries, sum_counts
from tilemesh.evaluation.reports.roofline import Roofline, compute_roofline
from tilemesh.evaluation.reports.simplifications import list_simplifications
from tilemesh.evaluation.reports.sorties import SortieScores
from tilemesh.evaluation.reports.timeline import Timeline
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.people import PeopleScores
from tilemesh.evaluation.scoring.scores import (
    DelayQuantiles,
    FinalScores,
    ScoreSample,
    summarize_delays,
)
from tilemesh.evaluation.scoring.thresholds import (
    MIN_BACKLOG_RECALL,
    MIN_FINAL_RECALL,
    MIN_REFERENCE_COVERAGE,
)
from tilemesh.model.field.tile_state import MODEL_BYTES_PER_TILE
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.runtime.records import FaultRecord, RunRecord, describe_outages
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.schema import Scenario

REPORT_FORMAT_VERSION: Final = 1


class DeltaCounts(msgspec.Struct, frozen=True):
    acknowledged: int
    refused: int
    duplicates_suppressed: int
    unresolved: int
    """Submitted, with no final outcome by the end of the run or of that scout's boot."""


class SampleCounts(msgspec.Struct, frozen=True):
    observed: int = 0
    applied: int = 0
    redundant: int = 0
    buffered: int = 0
    shed: int = 0
    lost_in_crash: int = 0


class HotTile(msgspec.Struct, frozen=True):
    peak_writers: int
    longest_wait_s: float


class TabletScores(msgspec.Struct, frozen=True):
    name: str
    time_to_usable_s: float | None
    """From the tablet's start."""
    final_recall: float | None


class Report(FinalScores, frozen=True, kw_only=True):
    format_version: int = REPORT_FORMAT_VERSION
    scenario: str
    seed: int
    valid: bool
    invalid_reasons: tuple[str, ...]
    violations: tuple[str, ...]
    no_loss_failures: tuple[str, ...] = ()
    """The limits that `final_recall` and `backlog_recall` miss; always derived from those two."""
    notes: tuple[str, ...]
    """What was inferred about the building, the flight planner's warnings, and outages."""
    mode: Literal["run", "simulate"]
    speed: float
    end_s: float
    end_reason: str
    process_count: int
    tile_count: int
    model_bytes: int
    deltas: DeltaCounts
    samples: SampleCounts
    ack_latency_s: LatencyQuantiles
    hot_tile: HotTile
    election_count: int
    replacement_count: int
    backlog_peak_bytes: int
    backlog_drain_s: float | None
    dropout: dropouts.DropoutSummary | None
    peak_memory_bytes: int
    peak_radio_kbit_s: float
    peak_pss_bytes: int
    air_bytes: dict[str, int]
    tablet_bytes: int
    tablet_bytes_at_usable: int | None
    faults: tuple[FaultRecord, ...]
    backlog_sent_bytes: int | None = None
    frames_collided: int = 0
    drone_collision_count: int = 0
    simplifications: tuple[str, ...] = ()
    parameter_bytes: int | None = None
    """The parameters of geometry and appearance that are in use at the end."""
    is_recording: bool = False
    """The scores compare the map with the recording's own frames, not with a true building."""
    usable_intervals_s: tuple[tuple[float, float], ...] = ()
    last_floors: tuple[int, ...] = ()
    """The floors that missed a limit in the last sample that was not usable."""
    stalled_shards: tuple[diagnosis.StalledShard, ...] = ()
    full_disks: tuple[str, ...] = ()
    pose_error_m: diagnosis.PoseError | None = None
    flight_causes: tuple[str, ...] = ()
    """Why the scouts saw too little, if the final map is not usable."""
    roofline: Roofline | None = None
    geometry_ack_latency_s: LatencyQuantiles = LatencyQuantiles(None, None)
    view_delay_s: DelayQuantiles = DelayQuantiles(None, None)
    air_bytes_at_usable: dict[str, int] | None = None
    """By traffic class, and their `total`."""
    cut_off_nodes: tuple[str, ...] = ()
    lost_scouts: tuple[str, ...] = ()
    """Those that ended without a verified pose, and with samples that they could not write."""
    withholding_shards: tuple[int, ...] = ()
    """Those that ended with commits, but without acknowledgements."""
    is_audited: bool = True
    """False for an invalid run that lacks records, such as those of a lost host."""
    acknowledged_lost: int | None = None
    """Acknowledged deltas in no log on a surviving tablet or a readable disk. None if unaudited."""
    shutdown_count: int = 0
    """The drones that reached the end of `swarm.radio_time_s`."""
    tablets: tuple[TabletScores, ...] = ()
    sorties: tuple[SortieScores, ...] = ()
    people: PeopleScores | None = None
    """None without `sensor.thermal`."""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "no_loss_failures", _list_no_loss_failures(self))

    @property
    def is_clean(self) -> bool:
        """Whether the run is valid and has no violation."""
        return self.valid and not self.violations


def build_report(
    truth: GroundTruth,
    directory: RunDirectory,
    plan: MissionPlan,
    run: RunRecord,
    scores: FinalScores,
    score_samples: Sequence[ScoreSample],
    history: History,
    timeline: Timeline,
    audit: AuditResult | IncompleteRunError,
) -> Report:
    world, scenario = truth.world, truth.world.scenario
    nodes = timeline.nodes
    records = [record for node in nodes for record in node.final_records]
    statuses = [record.status for record in records]
    down_nodes = diagnosis.list_down_nodes(run, nodes)
    final_boots = {r.node: r.boot for r in records if r.node not in down_nodes}
    latencies = list_ack_latencies(history, run.end_s, final_boots)
    summarize_dropout = partial(dropouts.summarize_dropout, plan, history, latencies, nodes)
    dropout = summarize_dropout(run.faults, score_samples)
    invalid_reasons = (*run.invalid_reasons, *_check_reference(scenario, scores))
    for index, fault in enumerate(scenario.faults):
        if fault.min_base_age or fault.min_radio_use:
            summary = summarize_dropout([f for f in run.faults if f.index == index], score_samples)
            invalid_reasons += tuple(dropouts.list_invalid_reasons(fault, summary))
    if isinstance(audit, IncompleteRunError):
        invalid_reasons += (f"it cannot be audited, since {audit.reason}",)
    air_bytes = np.sum([node.sent_bytes[-1] for node in nodes], axis=0)
    full_disks = diagnosis.list_full_disks(nodes, plan.flash_bytes)
    is_one_flight = len(plan.list_sorties()) == 1
    cut_off_nodes = (
        diagnosis.list_cut_off_nodes(world, directory, run, nodes)
        if is_one_flight and (scores.failures or _list_no_loss_failures(scores))
        else ()
    )
    flight_causes = (
        list_flight_causes(world, directory, run, nodes, scores.explored_s)
        if is_one_flight and scores.failures
        else ()
    )
    return Report(
        **msgspec.structs.asdict(scores),
        scenario=scenario.name,
        seed=scenario.seed,
        valid=run.valid and not invalid_reasons,
        invalid_reasons=invalid_reasons,
        violations=(*run.violations, *(audit.violations if isinstance(audit, AuditResult) else ())),
        is_audited=isinstance(audit, AuditResult),
        acknowledged_lost=audit.acknowledged_lost if isinstance(audit, AuditResult) else None,
        shutdown_count=len(run.shutdowns),
        notes=(
            *world.building.notes,
            *world.building.warnings,
            *world.flight_plan.warnings,
            *dropouts.list_backlog_notes(scenario, run.faults, nodes),
            *(f"{text}." for text in describe_outages(run.outages)),
        ),
        mode=run.mode,
        speed=run.speed,
        end_s=run.end_s,
        end_reason=run.end_reason,
        process_count=run.process_count,
        tile_count=plan.grid.tile_count,
        model_bytes=plan.grid.tile_count * MODEL_BYTES_PER_TILE,
        parameter_bytes=audit.parameter_bytes if isinstance(audit, AuditResult) else None,
        deltas=_count_deltas(history, statuses),
        samples=_count_samples(run, nodes),
        ack_latency_s=summarize_latencies(latency_s for _, latency_s in latencies),
        geometry_ack_latency_s=summarize_latencies(
            latency_s for submit, latency_s in latencies if submit.is_geometry
        ),
        view_delay_s=summarize_delays(timeline.compute_stage_durations()[:, -1]),
        hot_tile=_summarize_hot_tile(statuses),
        election_count=sum(status.get("elections", 0) for status in statuses),
        replacement_count=sum(status.get("replacements", 0) for status in statuses),
        backlog_peak_bytes=int(max(node.backlog_bytes.max() for node in nodes)),
        backlog_drain_s=dropout.drain_s if dropout else None,
        backlog_sent_bytes=dropout.sent_bytes if dropout else None,
        dropout=dropout,
        peak_memory_bytes=_find_peak_drone_memory(nodes),
        peak_radio_kbit_s=max((r.counters.peak_radio_kbit_s for r in records), default=0.0),
        peak_pss_bytes=run.peak_pss_bytes,
        air_bytes=dict(zip(AIR_CLASSES, map(int, air_bytes), strict=True)),
        air_bytes_at_usable=count_sent_bytes(nodes, scores.time_to_usable_s),
        tablet_bytes=int(nodes[TABLET_ID].received_bytes[-1].sum()),
        tablet_bytes_at_usable=count_received_bytes(nodes[TABLET_ID], scores.time_to_usable_s),
        faults=run.faults,
        frames_collided=sum(record.counters.frames_collided for record in records),
        drone_collision_count=len(run.collisions),
        simplifications=list_simplifications(scenario),
        is_recording=world.is_recording,
        usable_intervals_s=_list_usable_intervals(score_samples),
        last_floors=_list_last_floors(score_samples),
        stalled_shards=tuple(diagnosis.list_stalled_shards(directory, run, nodes, full_disks)),
        full_disks=full_disks,
        cut_off_nodes=cut_off_nodes,
        withholding_shards=_list_withholding_shards(nodes, down_nodes),
        lost_scouts=_list_lost_scouts(nodes, down_nodes),
        pose_error_m=diagnosis.measure_pose_error(world, truth.visibility.frames, nodes),
        flight_causes=tuple(flight_causes),
        roofline=compute_roofline(world, directory, plan, nodes, scores, run.end_s),
    )


def _list_usable_intervals(samples: Sequence[ScoreSample]) -> tuple[tuple[float, float], ...]:
    groups = itertools.groupby(samples, lambda sample: sample.is_usable)
    usable_groups = [list(group) for is_usable, group in groups if is_usable]
    return tuple((group[0].t, group[-1].t) for group in usable_groups)


def _list_last_floors(samples: Sequence[ScoreSample]) -> tuple[int, ...]:
    failures = next((sample.failures for sample in reversed(samples) if sample.failures), ())
    return tuple(sorted({failure.floor for failure in failures if failure.floor is not None}))


def _list_no_loss_failures(scores: FinalScores) -> tuple[str, ...]:
    """Values are rounded down, so that none is printed as equal to its limit."""
    return tuple(
        f"{name} {math.floor(recall * 1000) / 1000:.3f} < {limit:.2f}"
        for name, recall, limit in (
            ("final_recall", scores.final_recall, MIN_FINAL_RECALL),
            ("backlog_recall", scores.backlog_recall, MIN_BACKLOG_RECALL),
        )
        if recall is not None and recall < limit
    )


def _check_reference(scenario: Scenario, scores: FinalScores) -> list[str]:
    coverage = scores.reference_coverage or 0.0
    if scenario.building.kind == "parking" and coverage < MIN_REFERENCE_COVERAGE:
        return [f"reference_coverage is {coverage:.3f}, below {MIN_REFERENCE_COVERAGE:.2f}"]
    return []


def _count_deltas(history: History, statuses: Sequence[dict[str, Any]]) -> DeltaCounts:
    return DeltaCounts(
        len(history.acks),
        len(history.refusals),
        sum(status.get("duplicates_suppressed", 0) for status in statuses),
        len(history.list_unanswered()),
    )


def _list_withholding_shards(
    nodes: Sequence[NodeSeries], down_nodes: Collection[str]
) -> tuple[int, ...]:
    records = (r for node in nodes if node.name not in down_nodes for r in node.final_records[-1:])
    states = (item for record in records for item in record.status.get("shards", {}).items())
    return tuple(sorted({int(shard) for shard, state in states if state.get("withholding")}))


def _summarize_hot_tile(statuses: Sequence[dict[str, Any]]) -> HotTile:
    return HotTile(
        max((status.get("peak_writers", 0) for status in statuses), default=0),
        max((status.get("longest_wait_s", 0.0) for status in statuses), default=0.0),
    )


def _find_peak_drone_memory(nodes: Sequence[NodeSeries]) -> int:
    records = [record for node in nodes if node.role != "tablet" for record in node.final_records]
    return max((record.counters.peak_memory_bytes for record in records), default=0)


def count_sent_bytes(nodes: Sequence[NodeSeries], until_s: float | None) -> dict[str, int] | None:
    if until_s is None:
        return None
    counts = {
        name: int(sum(np.interp(until_s, n.times_s, n.sent_bytes[:, index]) for n in nodes))
        for index, name in enumerate(AIR_CLASSES)
    }
    return counts | {"total": sum(counts.values())}


def count_received_bytes(node: NodeSeries, until_s: float | None) -> int | None:
    if until_s is None:
        return None
    return int(np.interp(until_s, node.times_s, node.received_bytes.sum(axis=1)))


def _list_lost_scouts(nodes: Sequence[NodeSeries], down_nodes: Collection[str]) -> tuple[str, ...]:
    return tuple(
        node.name
        for node in nodes
        for record in node.final_records[-1:]
        if node.name not in down_nodes
        and any(map(record.status.get("samples", {}).get, ("buffered", "shed")))
        and (pose := record.status.get("pose"))
        and (pose["is_lost"] or not pose.get("is_verified", True))
    )


def _count_samples(run: RunRecord, nodes: Sequence[NodeSeries]) -> SampleCounts:
    """Samples that a scout held at the last report of a boot that crashed count as lost."""
    down_at_end = diagnosis.list_down_nodes(run, nodes)
    boots = []
    for node in nodes:
        for record in node.final_records:
            counts = dict(record.status.get("samples", {}))
            if record is not node.final_records[-1] or node.name in down_at_end:
                counts["lost_in_crash"] = counts.pop("buffered", 0)
            boots.append(counts)
    return msgspec.convert(dict(sum_counts(boots)), SampleCounts)
