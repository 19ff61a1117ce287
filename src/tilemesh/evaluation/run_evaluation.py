"""Evaluates a finished run directory, and writes its result files."""

import math
import re
import sqlite3
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
import trimesh
from msgspec.structs import replace

from tilemesh.evaluation.audit.completeness import IncompleteRunError
from tilemesh.evaluation.audit.run_audit import AuditResult, audit_history
from tilemesh.evaluation.flown_world import REPORT_NAME, TRUTH_NAME, rebuild_world
from tilemesh.evaluation.history import read_history
from tilemesh.evaluation.reports.bottleneck import find_bottleneck
from tilemesh.evaluation.reports.html_report import write_html_report
from tilemesh.evaluation.reports.latencies import list_stage_times
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.evaluation.reports.report import (
    REPORT_FORMAT_VERSION,
    Report,
    TabletScores,
    build_report,
)
from tilemesh.evaluation.reports.sorties import SortieScorer, select_first_samples
from tilemesh.evaluation.reports.timeline import Timeline
from tilemesh.evaluation.scoring.ground_truth import GroundTruth, create_run_truth
from tilemesh.evaluation.scoring.people import score_people
from tilemesh.evaluation.scoring.scores import (
    FinalScores,
    find_detailed_time,
    find_legible_time,
    find_usable_time,
)
from tilemesh.evaluation.scoring.tablet_scorer import TabletScorer
from tilemesh.evaluation.scoring.visibility import Outage
from tilemesh.evaluation.trajectories import write_trajectories
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.json_files import read_versioned_json, replace_file, write_json
from tilemesh.runtime.records import SHUTDOWN_TARGET, RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import check_model, read_tablet_views, select_tablet
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.real_site import check_has_model

SCORES_NAME: Final = "scores.jsonl"
_REFERENCE_NAME: Final = "reference.ply"
_VERTEX_COUNT: Final = re.compile(rb"\nelement vertex (\d+)\n")
_REFERENCE_TOLERANCE: Final = 0.0005


def evaluate_run(path: str | Path) -> Report:
    """Score and audit a run from its files alone."""
    directory = RunDirectory(path)
    check_has_model(directory.read_scenario(), "score against")
    run = directory.read_run()  # Refuses an incomplete directory before the expensive steps.
    plan = directory.read_plan()
    check_model(directory, SceneModel(plan.merge_rule))
    truth = create_run_truth(rebuild_world(directory), directory, list_outages(plan, run))
    _check_reference(truth, directory)
    return finish_evaluation(TabletScorer(truth, directory), directory)


def finish_evaluation(tablet: TabletScorer, directory: RunDirectory) -> Report:
    """Score the views that `tablet`, the first one, has not read yet, and write all result files.

    The report's top-level scores are those of the lowest surviving tablet.
    """
    scenario, plan, run = directory.read_scenario(), directory.read_plan(), directory.read_run()
    tablet.truth.visibility.trace_until(run.end_s)
    main_name, tablet_scores, truth = select_tablet(directory), [], tablet.truth
    for name, section in zip(plan.list_names(plan.tablet_ids), scenario.all_tablets, strict=True):
        if name != tablet.name:
            tablet = TabletScorer(tablet.truth, directory, name)
        final_scores = _finish_scoring(tablet, directory)
        samples = select_first_samples(truth.world, tablet.scorer.samples, section.start_s)
        usable_s = find_usable_time(samples)
        delay_s = None if usable_s is None else usable_s - section.start_s
        tablet_scores.append(TabletScores(name, delay_s, final_scores.final_recall))
        if name == main_name:
            scorer, scores, first_samples = tablet.scorer, final_scores, samples
    if scenario.sorties:
        first_end_s = min(run.end_s, truth.world.launch.idle_s)
        scores = replace(
            scores,
            time_to_usable_s=find_usable_time(first_samples),
            time_to_legible_s=find_legible_time(first_samples),
            time_to_detailed_s=find_detailed_time(first_samples),
            explored_s=truth.compute_explored_time(first_end_s, list_outages(plan, run)),
        )
    history, nodes = read_history(directory), read_node_series(directory, plan)
    try:
        audit: AuditResult | IncompleteRunError = audit_history(directory, history)
    except IncompleteRunError as error:
        if run.valid and not run.outages:
            raise
        audit = error  # The map of a mission that lost a host can still be scored.
    delta_times_s = list_stage_times(history, read_tablet_views(directory, name=main_name).views)
    timeline = Timeline(plan, run.end_s, nodes, delta_times_s)
    report = build_report(
        scorer.truth, directory, plan, run, scores, first_samples, history, timeline, audit
    )
    sorties = SortieScorer(truth, directory, main_name, scorer.samples, list_outages(plan, run))
    report = replace(report, tablets=tuple(tablet_scores), sorties=sorties.score_sorties(plan, run))
    if scenario.sensor.thermal:
        frames, outages = truth.visibility.frames, list_outages(plan, run)
        people = score_people(truth.world, directory, main_name, frames, outages)
        report = replace(report, people=people)
        write_json(directory.path / "people.json", truth.world.building.figures)
    if report.roofline:
        withholding_times_s = [t for node in nodes for t in node.withholding_times_s]
        bottleneck = find_bottleneck(
            report, report.roofline, plan, scorer.samples, run.outages, withholding_times_s
        )
        report = replace(report, roofline=replace(report.roofline, **bottleneck._asdict()))
    replace_file(directory.path / SCORES_NAME, msgspec.json.Encoder().encode_lines(scorer.samples))
    _write_truth(scorer.truth, directory.path)
    write_trajectories(scorer.truth.world, plan, run, directory)
    write_json(directory.path / REPORT_NAME, report)
    write_html_report(directory.path, report, scorer, timeline)
    return report


def _finish_scoring(tablet: TabletScorer, directory: RunDirectory) -> FinalScores:
    try:
        tablet.read_views()
    except (sqlite3.DatabaseError, MalformedDataError) as error:
        path = directory.get_database_path(tablet.name)
        raise ScenarioError(f"{path} is damaged and cannot be scored: {error}") from error
    plan, run = directory.read_plan(), directory.read_run()
    sensor_end_s = min(run.end_s, directory.read_scenario().duration_s)
    return tablet.scorer.finish(run.end_s, sensor_end_s, list_outages(plan, run))


def read_report(directory: RunDirectory) -> Report:
    return read_versioned_json(directory.path / REPORT_NAME, Report, REPORT_FORMAT_VERSION)


def _check_reference(truth: GroundTruth, directory: RunDirectory) -> None:
    """Releases plan other flights through some meshes, also with the same grid and stations."""
    run = directory.read_run()
    if truth.world.scenario.building.kind != "mesh" or run.building_digest:
        return
    count, stored_count = len(truth.reference), _read_reference_count(directory)
    if stored_count is None:
        if run.station_checksum_m is None:  # Only the first release lacks it.
            raise ScenarioError(
                f"{directory.path} has neither {REPORT_NAME} nor {_REFERENCE_NAME}, and the first "
                "release stored no other evidence of its flights. Restore one of them, or run "
                "`report` of that release first"
            )
    elif not math.isclose(count, stored_count, rel_tol=_REFERENCE_TOLERANCE):
        raise ScenarioError(
            f"this release plans other flights than {directory.path} flew: they see {count:,} "
            f"points, not {stored_count:,}. Use its stored report, or the release that flew it"
        )


def _read_reference_count(directory: RunDirectory) -> int | None:
    """Return the count of reference points at the last scoring, if a result file has it."""
    if (directory.path / REPORT_NAME).exists():
        return read_report(directory).reference_point_count
    path = directory.path / _REFERENCE_NAME
    match = _VERTEX_COUNT.search(path.read_bytes()) if path.exists() else None
    return int(match[1]) if match else None


def list_outages(plan: MissionPlan, run: RunRecord) -> list[Outage]:
    """A shutdown counts as an endless pause, so that `final_recall` includes what its scout saw."""
    node_ids = {plan.get_node_name(node_id): node_id for node_id in plan.node_ids}
    return [
        Outage(
            node_ids[name],
            "pause" if fault.target == SHUTDOWN_TARGET else fault.kind,
            fault.at_s,
            np.inf if fault.end_s is None else fault.end_s,
        )
        for fault in run.list_faults_and_collisions()
        for name in fault.nodes
    ]


def _write_truth(truth: GroundTruth, output_directory: Path) -> None:
    building, reference = truth.building, truth.reference
    # A recording has no faces, so its truth.ply is a point cloud as well.
    face_colors = building.face_colors if len(building.faces) else None
    meshes = {
        TRUTH_NAME: trimesh.Trimesh(
            building.vertices, building.faces, face_colors=face_colors, process=False
        ),
        _REFERENCE_NAME: trimesh.PointCloud(reference.positions, reference.colors),  # type: ignore[no-untyped-call]
    }
    for name, mesh in meshes.items():
        replace_file(output_directory / name, mesh.export(None, "ply"))  # type: ignore[no-untyped-call]
    targets = [{"points": t.points.tolist(), "bits": t.bits.tolist()} for t in truth.targets]
    replace_file(output_directory / "targets.json", msgspec.json.encode(targets))
