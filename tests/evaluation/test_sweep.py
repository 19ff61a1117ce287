import csv
import json
import shutil
import signal

import pytest
from typer.testing import CliRunner

from testbed.evaluation.missions import TINY_MISSION
from testbed.evaluation.sweeps import OPTIONS, run_sweep
from tilemesh import api
from tilemesh.cli.main import app
from tilemesh.evaluation.sweeps.plan import plan_sweep, split_values
from tilemesh.evaluation.sweeps.results import write_results
from tilemesh.evaluation.sweeps.sweep import Sweep, SweepOptions
from tilemesh.runtime.json_files import write_json
from tilemesh.scenario.errors import ScenarioError


@pytest.fixture
def copy_mission(mission):
    """A stub of `run_mission` that copies a finished run."""

    def run_mission(scenario, path, **_):
        if scenario.radio.loss == 0.9:
            raise ScenarioError("no flyable space")
        shutil.copytree(mission.directory, path)
        write_json(path / "scenario.json", scenario)
        if scenario.radio.loss == 0.8:
            signal.pause()

    return run_mission


def read_rows(directory):
    with (directory / "results.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def test_values_split_outside_brackets_and_quotes():
    assert split_values("1, [2,3],'a,b',{x=1,y=[4,5]}") == ["1", "[2,3]", "'a,b'", "{x=1,y=[4,5]}"]


def test_plan_covers_every_combination_with_safe_names():
    runs = plan_sweep("demo", ["swarm.drones=20,30", "name=../a,..:a", "seed=7"], 2)
    assert len({run.name for run in runs}) == 8
    assert {(run.scenario.swarm.drones, run.scenario.seed) for run in runs} == {
        (drone_count, seed) for drone_count in (20, 30) for seed in (7, 8)
    }
    assert not any("/" in run.name for run in runs)


@pytest.mark.parametrize(
    ("setting", "seed_count", "message"),
    [
        ("radio.loss=0.1,7", 1, "radio.loss"),
        ("radio.los=0.1", 1, "unknown key"),
        ("radio.loss=0.1,", 1, "expected KEY="),
        ("radio.loss=0.1,0.1", 1, "twice"),
        ("radio.loss=0.1,0.2", 10**9, "the limit is"),
    ],
)
def test_bad_settings_are_refused_before_any_run(setting, seed_count, message):
    with pytest.raises(ScenarioError, match=message):
        plan_sweep("demo", [setting], seed_count)


def test_interrupted_sweep_resumes_and_keeps_finished_runs(tmp_path, copy_mission):
    runs = plan_sweep("demo", ["radio.loss=0.1,0.8"], 1)
    steps = Sweep(runs, tmp_path, OPTIONS, copy_mission).run_missions(1)
    next(step for step in steps if (tmp_path / "partial" / runs[1].name / "report.json").exists())
    with pytest.raises(ScenarioError, match="another sweep"):
        next(Sweep(runs, tmp_path, OPTIONS, copy_mission).run_missions(1))
    steps.close()
    marker = tmp_path / "runs" / runs[0].name / "marker"
    marker.touch()

    def finish_mission(scenario, path, **_):
        shutil.copytree(marker.parent, path)

    sweep = Sweep(runs, tmp_path, OPTIONS, finish_mission)
    assert sweep.count_finished() == 1
    messages = [message for _, message in sweep.run_missions(2) if message]
    assert [message.split(":")[0] for message in messages[1:]] == [runs[1].name]
    assert marker.exists()
    assert all(result.report for result in sweep.list_results())


def test_failed_run_is_recorded_and_the_rest_continue(tmp_path, copy_mission):
    sweep = Sweep(plan_sweep("demo", ["radio.loss=0.9,0.1"], 1), tmp_path, OPTIONS, copy_mission)
    list(sweep.run_missions(1))
    write_results(tmp_path, sweep.list_results())
    rows = [(row["error"], row["valid"]) for row in read_rows(tmp_path)]
    assert rows == [("no flyable space", ""), ("", "True")]


def test_directory_with_other_content_is_refused(tmp_path, copy_mission):
    runs = plan_sweep("demo", [], 1)
    list(Sweep(runs, tmp_path, OPTIONS, copy_mission).run_missions(1))
    with pytest.raises(ScenarioError, match="different scenario"):
        Sweep(plan_sweep("demo", ["radio.loss=0.5"], 1), tmp_path, OPTIONS, copy_mission)
    with pytest.raises(ScenarioError, match="mode = simulate"):
        Sweep(runs, tmp_path, SweepOptions("run", stop_when_usable=False), copy_mission)
    with pytest.raises(ScenarioError, match="not empty"):
        Sweep(runs, tmp_path / "runs", OPTIONS, copy_mission)


def test_finished_runs_are_kept_when_a_key_gets_a_second_value(tmp_path, copy_mission):
    run_sweep(tmp_path, copy_mission, "radio.loss=0.1,0.3", "faults[0].at_s=16")
    results = run_sweep(tmp_path, copy_mission, "faults[0].at_s=16,8", "radio.loss=0.1,0.3")
    assert {result.run.name for result in results} == {p.name for p in tmp_path.glob("runs/*")}
    assert all(result.report for result in results)
    assert run_sweep(tmp_path, copy_mission, "radio.loss=0.5")[0].report


def test_other_scenario_with_other_run_names_is_refused(tmp_path, copy_mission):
    run_sweep(tmp_path, copy_mission, "seed=1")
    with pytest.raises(ScenarioError, match="different scenario"):
        run_sweep(tmp_path, copy_mission, "seed=3", source="field-demo")


@pytest.mark.parametrize("keys", [{"format_version": 1}, {"release_digest": "00"}])
def test_sweep_of_another_release_is_read_but_not_extended(tmp_path, copy_mission, keys):
    run_sweep(tmp_path, copy_mission)
    write_json(tmp_path / "sweep.json", {"mode": "simulate", "stop_when_usable": False, **keys})
    assert run_sweep(tmp_path, copy_mission)[0].report
    with pytest.raises(ScenarioError, match="another release"):
        run_sweep(tmp_path, copy_mission, seed_count=2)


@pytest.mark.parametrize("options", [{"mode": "simulate", "stop_when_usable": False}, {}])
def test_sweep_of_a_later_release_is_refused(tmp_path, options):
    write_json(tmp_path / "sweep.json", {**options, "format_version": 3})
    with pytest.raises(ScenarioError, match=r"sweep\.json has format version 3; .* up to 2"):
        Sweep(plan_sweep("demo", [], 1), tmp_path, OPTIONS, api.run_mission)


def test_command_writes_csv_plots_and_reports(tmp_path):
    settings = [*TINY_MISSION[2:], "duration_s=2", "drain_s=0", "faults=[]", "radio.loss=0,0.5"]
    arguments = ["sweep", "demo", "--output", str(tmp_path), *(f"--set={s}" for s in settings)]
    result = CliRunner().invoke(app, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    rows = read_rows(tmp_path)
    assert [(row["radio.loss"], row["time_to_usable_s"]) for row in rows] == [
        ("0", ""),
        ("0.5", ""),
    ]
    assert all((tmp_path / row["directory"] / "report.html").exists() for row in rows)
    assert (tmp_path / "plot-radio.loss.png").read_bytes().startswith(b"\x89PNG")


def test_sweep_is_not_extended_after_an_extension_has_changed(tmp_path, copy_mission, monkeypatch):
    (metadata := tmp_path / "own_radio-1.dist-info").mkdir()
    (metadata / "METADATA").write_text("Name: own-radio\nVersion: 1\n")
    (metadata / "entry_points.txt").write_text("[tilemesh.radio_models]\nown = own_radio:create\n")
    (tmp_path / "own_radio.py").write_text("LOSS = 0.1\n")
    monkeypatch.syspath_prepend(tmp_path)
    run_sweep(tmp_path / "sweep", copy_mission)
    (tmp_path / "own_radio.py").write_text("LOSS = 0.9\n")
    with pytest.raises(ScenarioError, match="another release"):
        run_sweep(tmp_path / "sweep", copy_mission, seed_count=2)


def test_first_releases_default_depth_scale_is_no_other_scenario(tmp_path, copy_mission):
    run_sweep(tmp_path, copy_mission)
    (path,) = tmp_path.glob("runs/*/scenario.json")
    document = json.loads(path.read_text())
    document["building"]["depth_scale"] = 5000
    write_json(path, document)
    assert run_sweep(tmp_path, copy_mission)[0].report
