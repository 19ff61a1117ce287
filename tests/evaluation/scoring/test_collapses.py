"""A map is scored against the building as it is at each time."""

import numpy as np
import pytest
import trimesh

from testbed.evaluation.maps import create_true_cells, create_updates, subdivide_building
from testbed.evaluation.missions import SMALL_BUILDING, TINY_MISSION
from tilemesh import api
from tilemesh.evaluation.run_evaluation import evaluate_run, read_report
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


def create_truth(at_s):
    overrides = ["building.collapse=0.05", f"faults=[{{at_s={at_s}, kind='collapse'}}]"]
    return GroundTruth(build_world(load_scenario("demo", SMALL_BUILDING + overrides)))


def create_true_map(truth, t):
    triangles, colors = subdivide_building(truth.building)
    return create_updates(truth.world.grid, t, triangles, create_true_cells(truth), colors)


@pytest.fixture(scope="module")
def initial():
    return create_truth(at_s=122)


def test_stale_map_is_usable_only_until_the_collapse(initial):
    scorer = Scorer(initial.world, initial)
    scorer.add_updates(create_true_map(initial, 100))
    final = scorer.finish(180)
    assert [sample.t for sample in scorer.samples if not sample.failures] == [*range(100, 125, 5)]
    assert final.open_hole_share < 0.9
    assert final.precision_min < 0.95
    assert final.detail_recall_min < 0.95
    assert final.false_free_share > 0
    assert final.final_recall < 0.99


def test_corrected_map_has_perfect_scores_and_keeps_its_delivery_times(initial):
    scorer = Scorer(initial.world, initial)
    (changed,) = initial.collapse_truths
    scorer.add_updates(create_true_map(initial, 100) + create_true_map(changed, 170))
    final = scorer.finish(180)
    assert final.time_to_usable_s == 170
    scores = final.precision_min, final.recall_min, final.open_hole_share, final.final_recall
    assert scores == pytest.approx([1] * 4)
    assert final.surface_delay_s.p50 < 100


def test_collapse_after_the_end_of_the_run_is_ignored(initial):
    scorer = Scorer(initial.world, initial)
    scorer.add_updates(create_true_map(initial, 100))
    assert scorer.finish(121).time_to_usable_s == 100


def test_references_do_not_depend_on_the_time_of_the_collapse(initial):
    early = create_truth(at_s=15)
    for first, second in [(early, initial), (*early.collapse_truths, *initial.collapse_truths)]:
        assert sorted(first.reference.positions.tolist()) == sorted(
            second.reference.positions.tolist()
        )


def test_mission_with_a_collapse_is_valid_and_writes_the_changed_building(tmp_path):
    overrides = ["building.collapse=0", "duration_s=40", "faults=[{at_s=20, kind='collapse'}]"]
    scenario = load_scenario("demo", TINY_MISSION + overrides)
    directory = api.run_mission(scenario, tmp_path).directory
    report = read_report(RunDirectory(directory))
    assert (report.invalid_reasons, report.violations) == ((), ())
    assert [(fault.kind, fault.nodes) for fault in report.faults] == [("collapse", ())]
    vertices = trimesh.load(directory / "truth.ply", process=False).vertices
    assert np.array_equal(vertices, build_world(scenario).get_building(20).vertices)
    assert evaluate_run(directory) == report
