"""report.json, the HTML report, the commands and the Python API, on real simulated missions."""

import dataclasses
import html
import io
import json
import multiprocessing
import re
import runpy
import sqlite3
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import trimesh
from msgspec.structs import replace
from rich.console import Console
from scipy.spatial import KDTree
from typer.testing import CliRunner

from testbed.evaluation.missions import DROPOUT, TINY_MISSION
from tilemesh import api
from tilemesh.cli.display import format_progress_line, render_progress
from tilemesh.cli.main import app
from tilemesh.evaluation.history import read_history
from tilemesh.evaluation.progress import ProgressMonitor
from tilemesh.evaluation.reports.dropouts import (
    list_backlog_notes,
    list_invalid_reasons,
    summarize_dropout,
)
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.evaluation.run_evaluation import read_report
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scores import Failure, FloorScore, ScoreSample
from tilemesh.evaluation.scoring.scoring_process import ScoringError, ScoringProcess
from tilemesh.evaluation.scoring.tablet_scorer import TabletScorer
from tilemesh.runtime.json_files import write_checked_json, write_json
from tilemesh.runtime.records import Counters, Telemetry
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.world import build_world

REQUIRED_KEYS = """valid mode speed process_count tile_count model_bytes time_to_usable_s
flight_bound_s reference_coverage precision_min recall_min detail_precision_min detail_recall_min
final_recall backlog_recall color_psnr_db violations deltas.acknowledged deltas.refused
deltas.duplicates_suppressed samples.observed samples.applied samples.redundant samples.buffered
samples.shed samples.lost_in_crash ack_latency_s.p50 ack_latency_s.p99 surface_delay_s.p50
surface_delay_s.p90 hot_tile.peak_writers hot_tile.longest_wait_s backlog_peak_bytes backlog_drain_s
peak_memory_bytes peak_radio_kbit_s air_bytes.delta tablet_bytes faults"""


def test_report_has_every_key_and_consistent_figures(mission):
    document = json.loads((mission.directory / "report.json").read_text())
    for key in REQUIRED_KEYS.split():
        section, _, name = key.rpartition(".")
        assert name in document.get(section, document), key
    report, samples = mission.report, document["samples"]
    assert report.is_clean
    assert report.flight_bound_s <= report.time_to_usable_s
    assert samples.pop("observed") == sum(samples.values())
    assert samples["lost_in_crash"] > 0
    assert report.backlog_peak_bytes >= report.dropout.smallest_backlog_bytes >= 40_000
    assert 0 < report.backlog_sent_bytes < report.dropout.smallest_backlog_bytes
    assert 0 < report.backlog_drain_s < report.end_s - 55
    assert report.dropout.oldest_base_age > 2
    assert 0 < report.tablet_bytes_at_usable < report.tablet_bytes < sum(report.air_bytes.values())
    early_bytes = dict(report.air_bytes_at_usable)
    assert report.tablet_bytes_at_usable < early_bytes.pop("total") == sum(early_bytes.values())
    assert 0 < early_bytes["delta"] < report.air_bytes["delta"]
    assert 0 < report.view_delay_s.p90 < report.end_s
    assert 0 < report.geometry_ack_latency_s.p50 < report.geometry_ack_latency_s.p99


def test_scores_match_an_independent_computation_from_the_files(mission):
    surfaces = [mission.read_tile(tile_id).surface for tile_id in mission.list_tiles()]
    mesh = trimesh.util.concatenate([trimesh.Trimesh(s.vertices, s.faces) for s in surfaces])
    truth, reference = (
        trimesh.load(mission.directory / f"{n}.ply") for n in ("truth", "reference")
    )
    map_points = trimesh.sample.sample_surface(mesh, 600_000, seed=0)[0]
    true_points = trimesh.sample.sample_surface(truth, 1_000_000, seed=0)[0]

    def compute_worst_share(points, targets):
        tree = KDTree(targets, balanced_tree=False, compact_nodes=False)
        is_near = np.isfinite(tree.query(points, distance_upper_bound=0.15)[0])
        return min(is_near[points[:, 2] < 2.95].mean(), is_near[points[:, 2] >= 2.95].mean())

    recall = compute_worst_share(reference.vertices, map_points)
    assert mission.report.recall_min == pytest.approx(recall, abs=0.005)
    precision = compute_worst_share(map_points[:50_000], true_points)
    assert mission.report.precision_min == pytest.approx(precision, abs=0.005)


def test_evaluation_from_files_equals_live_scoring_and_escapes_text(mission, run_copy):
    name = "<script>alert(1)</script>"
    write_json(run_copy.path / "scenario.json", replace(run_copy.read_scenario(), name=name))
    result = CliRunner().invoke(app, ["report", str(run_copy.path)])
    assert result.exit_code == 0
    assert f"usable map {mission.report.time_to_usable_s:.0f} s after launch" in result.output
    assert api.Mission(run_copy.path).report == replace(mission.report, scenario=name)
    scores = [(path / "scores.jsonl").read_bytes() for path in (mission.directory, run_copy.path)]
    assert scores[0] == scores[1]
    page = (run_copy.path / "report.html").read_text()
    assert "<script" not in page
    assert "&lt;script&gt;" in page
    assert re.findall(r'(?:src|href)="(\w+):', page) == ["data"] * 6


def test_live_scoring_starts_again_after_the_tablet_loses_views(run_copy):
    tablet = TabletScorer(GroundTruth(build_world(run_copy.read_scenario())), run_copy)
    tablet.follow_run()
    assert tablet.scorer.time_to_usable_s is not None
    with closing(sqlite3.connect(run_copy.get_database_path("tablet"))) as database, database:
        database.execute("DELETE FROM views WHERE sequence > 3")
    tablet.follow_run()
    assert tablet.scorer.time_to_usable_s is None
    assert 1 <= len(tablet.scorer.get_surfaces()) <= 3


def test_report_notes_whether_the_backlogs_reached_backlog_bytes(tmp_path):
    settings = [setting.replace("duration_s=30,", "duration_s=30, count=3,") for setting in DROPOUT]
    scenario = api.load_scenario("demo", [*TINY_MISSION, *settings, "drain_s=0"])
    report, directory = api.run_mission(scenario, tmp_path).report, RunDirectory(tmp_path)
    assert any("3 of 3 scouts reached backlog_bytes = 40000" in note for note in report.notes)
    faults = replace(scenario.faults[0], backlog_bytes=2_000_000), *scenario.faults[1:]
    nodes = read_node_series(directory, directory.read_plan())
    (note,) = list_backlog_notes(replace(scenario, faults=faults), report.faults, nodes)
    assert "0 of 3 scouts" in note


def test_pollard_dropout_is_valid_only_if_it_was_hard_enough(mission):
    fault = api.load_scenario("pollard-dropout").faults[1]
    limits = {"oldest_base_age": 24, "hot_replica_radio_use": 0.8}
    summary = replace(mission.report.dropout, **limits)
    assert list(list_invalid_reasons(fault, summary)) == []
    for name, limit in limits.items():
        assert len(list(list_invalid_reasons(fault, replace(summary, **{name: limit * 0.99})))) == 1
    assert list(list_invalid_reasons(fault, None))


def test_radio_use_at_the_return_ignores_later_members(mission):
    directory, dropout = RunDirectory(mission.directory), mission.report.dropout
    plan = directory.read_plan()
    nodes = read_node_series(directory, plan)
    for shard in range(plan.replica_count):
        nodes[0].shard_voters[shard] = {((10**6,), (0,), (0,)): dropout.return_s + 1}
    summary = summarize_dropout(plan, read_history(directory), [], nodes, mission.report.faults, [])
    assert summary.hot_replica_radio_use == dropout.hot_replica_radio_use > 0


def test_dropout_that_was_too_easy_makes_the_run_invalid(run_copy):
    scenario = run_copy.read_scenario()
    faults = replace(scenario.faults[0], min_base_age=3, min_radio_use=0.99), *scenario.faults[1:]
    write_json(run_copy.path / "scenario.json", replace(scenario, faults=faults))
    assert CliRunner().invoke(app, ["report", str(run_copy.path)]).exit_code == 1
    (reason,) = read_report(run_copy).invalid_reasons
    assert "below min_radio_use = 0.99" in reason


def test_replay_and_audit_commands(mission, run_copy):
    replay = CliRunner().invoke(app, ["replay", str(mission.directory), "--json"])
    rows = [json.loads(line) for line in replay.stdout.splitlines()]
    assert replay.exit_code == CliRunner().invoke(app, ["audit", str(run_copy.path)]).exit_code == 0
    assert " ".join(rows[0]) == "replica tile version delta base_version sample_count digest"
    digests = {(row["tile"], row["version"]): row["digest"] for row in rows}
    reads = [r for r in run_copy.read_history("tablet") if r["status"] == "ok" and r["version"]]
    assert reads
    assert all(digests[read["tile"], read["version"]] == read["digest"] for read in reads)
    run_copy.get_database_path("replica-001").write_bytes(b"not a database" * 100)
    for command in ("replay", "audit"):
        assert CliRunner().invoke(app, [command, str(run_copy.path)]).exit_code == 1


@pytest.mark.parametrize("command", ["replay", "audit", "report"])
def test_directory_without_a_run_is_bad_input(command, tmp_path):
    with pytest.raises(api.ScenarioError, match="cannot read"):
        CliRunner().invoke(app, [command, str(tmp_path)], catch_exceptions=False)


def test_tiles_can_be_read_at_any_time(mission):
    tile = mission.read_tile(mission.list_tiles()[0])
    earlier = mission.read_tile(tile.tile_id, tile.received_s - 0.001)
    assert (earlier.version, earlier.quality) < (tile.version, tile.quality)
    assert mission.read_tile(tile.tile_id, at_s=0) is None
    assert mission.list_tiles(at_s=0) == []
    with pytest.raises(IndexError, match="tile_id"):
        mission.read_tile(mission.grid.tile_count)
    with pytest.raises(api.ScenarioError, match="already holds a run"):
        api.run_mission("demo", mission.directory)


def test_example_stops_30_s_after_the_map_is_usable(tmp_path, capsys):
    runpy.run_path(Path(__file__).parents[2] / "examples" / "python_api.py")["main"](tmp_path)
    report = api.Mission(tmp_path).report
    assert report.end_reason == "stopped"
    assert 30 <= report.end_s - report.time_to_usable_s <= 35
    assert re.search(
        r"0 violations\n(at \d+ s: [1-9]\d* triangles.*\n){2}", capsys.readouterr().out
    )


def test_display_shows_time_coverage_deltas_radio_and_url():
    floors = (FloorScore((0,), 0.99, 0.5, None, None), FloorScore((1, 2), 0.98, 0.95, 0.9, 0.91))
    progress = api.Progress(
        t=42.0,
        sample=ScoreSample(40.0, floors, None, (Failure(1, "recall", 0, 0.5, 0.9),)),
        usable_since_s=None,
        acknowledged_count=1234,
        refused_count=5,
        radio_use={"tablet": 0.25, "replica-001": 0.75},
        viewer_url="http://127.0.0.1:8000/",
    )
    console = Console(file=io.StringIO(), width=80)
    console.print(render_progress(api.load_scenario("demo"), progress))
    screen, line = console.file.getvalue(), format_progress_line(progress)
    for text in ("42 s", "1,234 acknowledged", "75% (replica-001)", "0.500 < 0.90 on floor 0"):
        assert text in screen
        assert text in line
    assert re.search(r"1\+2 .* 95\.0%", screen)
    assert progress.viewer_url in screen
    assert "as of" not in line
    assert "(as of 40 s)" in format_progress_line(dataclasses.replace(progress, t=90.0))


def test_progress_shows_no_radio_use_for_a_node_that_is_down():
    updates = []
    monitor = ProgressMonitor(
        scenario=api.load_scenario("demo"),
        scoring=Mock(samples=[]),
        stop_when_usable=False,
        is_synchronous=False,
        viewer_url=None,
        on_progress=updates.append,
    )
    for t, record_s in ((2, 2), (4, 4), (20, 4)):
        counters = Counters(sent_bytes={"link": 15_625 * record_s})
        record = Telemetry(t=record_s, node="replica-001", boot=1, status={}, counters=counters)
        monitor(t, {record.node: record})
    assert [update.radio_use["replica-001"] for update in updates] == [0, 0.5, 0]


@pytest.mark.parametrize(
    ("usable_flags", "t", "expected"),
    [("", 29, False), ("", 30, True), ("0000", 49, False), ("0000", 50, True), ("0011", 40, True)],
)
def test_simulation_waits_for_the_scorer_only_when_it_could_stop(usable_flags, t, expected):
    failures = {"0": (Failure(1, "recall", 0, 0.5, 0.9),), "1": ()}
    samples = [ScoreSample(5 * n, (), None, failures[flag]) for n, flag in enumerate(usable_flags)]
    scoring = Mock(samples=samples)
    ProgressMonitor(
        scenario=api.load_scenario("demo"),
        scoring=scoring,
        stop_when_usable=True,
        is_synchronous=True,
        viewer_url=None,
        on_progress=None,
    )(t, {})
    scoring.refresh_samples.assert_called_once_with(wait=expected)


def test_run_of_another_model_or_world_is_refused(run_copy):
    scenario = run_copy.read_scenario()
    plan = json.loads((run_copy.path / "plan.json").read_text())
    building = replace(scenario.building, width_m=16)
    write_json(run_copy.path / "scenario.json", replace(scenario, building=building))
    with pytest.raises(api.ScenarioError, match="no longer gives the tile grid"):
        api.evaluate_mission(run_copy.path)
    write_checked_json(run_copy.path / "plan.json", plan | {"merge_rule": "mean"})
    for command in ("replay", "audit", "report"):
        with pytest.raises(api.ScenarioError, match="was flown with model"):
            CliRunner().invoke(app, [command, str(run_copy.path)], catch_exceptions=False)


def test_tablet_database_of_a_later_release_is_refused(run_copy):
    with closing(sqlite3.connect(run_copy.get_database_path("tablet"))) as database:
        database.execute("PRAGMA user_version = 99")
    for command in ("replay", "audit", "report"):
        with pytest.raises(api.ScenarioError, match="format version 99"):
            CliRunner().invoke(app, [command, str(run_copy.path)], catch_exceptions=False)


def test_report_of_a_later_release_is_refused(run_copy):
    write_json(run_copy.path / "report.json", {"format_version": 2})
    with pytest.raises(api.ScenarioError, match="format version 2"):
        read_report(run_copy)


def test_missed_no_loss_limits_are_stated_in_every_output_and_exit_0(mission, run_copy):
    assert mission.report.no_loss_failures == ()
    assert "NO-LOSS" not in (mission.directory / "report.html").read_text()
    with closing(sqlite3.connect(run_copy.get_database_path("tablet"))) as database, database:
        database.execute("DELETE FROM views WHERE sequence > 3")
    result = CliRunner().invoke(app, ["report", str(run_copy.path)])
    assert result.exit_code == 0
    failures = json.loads((run_copy.path / "report.json").read_text())["no_loss_failures"]
    assert [failure.split()[0] for failure in failures] == ["final_recall", "backlog_recall"]
    statement = f"The NO-LOSS check FAILED: {'; '.join(failures)}."
    assert statement in result.output
    assert html.escape(statement) in (run_copy.path / "report.html").read_text()


def test_report_without_the_no_loss_key_gets_it_from_its_recalls(run_copy):
    document = json.loads((run_copy.path / "report.json").read_text())
    del document["no_loss_failures"]
    recalls = {"final_recall": 0.96999, "backlog_recall": 0.95}
    write_json(run_copy.path / "report.json", document | recalls)
    assert read_report(run_copy).no_loss_failures == ("final_recall 0.969 < 0.97",)


def test_death_of_the_scoring_process_names_the_command_that_scores_the_run(run_copy):
    children = set(multiprocessing.active_children())
    with ScoringProcess(build_world(run_copy.read_scenario()), run_copy) as scoring:
        (process,) = set(multiprocessing.active_children()) - children
        process.kill()
        process.join()
        scoring.refresh_samples(wait=True)
        with pytest.raises(ScoringError, match=r"exit code -9.*tilemesh report"):
            scoring.finish_evaluation()
