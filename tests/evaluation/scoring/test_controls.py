"""Controls: the truth is usable, and each defect fails the condition that is meant to catch it."""

import numpy as np
import pytest

from testbed.evaluation.maps import (
    create_rectangle,
    create_true_cells,
    create_updates,
    subdivide_building,
)
from testbed.evaluation.missions import SMALL_BUILDING
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.evaluation.scoring.visibility import Outage
from tilemesh.protocol.geometry import CELL_FREE, CELL_UNKNOWN
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import World, build_world

UPDATE_S = 120.0


@pytest.fixture(scope="module")
def mesh(truth):
    assert truth.visibility.sweep_end_s < UPDATE_S
    return subdivide_building(truth.world.building)


def score_triangles(truth, triangles, cells=None, t=UPDATE_S):
    scorer = Scorer(truth.world, truth)
    cells = create_true_cells(truth) if cells is None else cells
    scorer.add_updates(create_updates(truth.world.grid, t, triangles, cells))
    return scorer.score_map(t)


def list_failed_measures(sample):
    return {(failure.measure, failure.floor) for failure in sample.failures}


def test_truth_is_usable_with_perfect_scores(truth, mesh):
    scorer = Scorer(truth.world, truth)
    scorer.add_updates(
        create_updates(truth.world.grid, UPDATE_S + 1, mesh[0], create_true_cells(truth), mesh[1])
    )
    final = scorer.finish(UPDATE_S + 12)
    assert final.time_to_usable_s == UPDATE_S + 5
    assert final.precision_min == final.recall_min == final.detail_recall_min == 1
    assert final.final_recall == final.f_score_10cm == final.open_hole_share == 1
    assert final.color_psnr_db > 35
    assert final.reference_coverage >= 0.9
    assert 0 < final.flight_bound_s <= truth.visibility.sweep_end_s
    delays_s = UPDATE_S + 1 - scorer.find_first_seen()
    assert final.surface_delay_s.p50 == pytest.approx(np.median(delays_s), abs=0.1)


def test_flat_slabs_and_outer_walls_are_not_usable(truth):
    width, depth, height = truth.world.building.bounds[1]
    rectangles = [
        create_rectangle((0, 0, z + offset), (width, 0, 0), (0, depth, 0))
        for z in (0, 3, 6)
        for offset in (0.15, 2.85)
    ]
    for x, y in ((0.25, 0), (width - 0.25, 0), (0, 0.25), (0, depth - 0.25)):
        edge = (0, depth, 0) if x else (width, 0, 0)
        rectangles.append(create_rectangle((x, y, 0), edge, (0, 0, height)))
    failed = list_failed_measures(score_triangles(truth, np.concatenate(rectangles)))
    assert {("detail_recall", floor) for floor in range(3)} | {("open_hole_share", None)} <= failed


def test_closed_holes_fail_condition_3(truth, mesh):
    covers = [
        create_rectangle((x0, y0, hole.z + 0.15), (x1 - x0, 0, 0), (0, y1 - y0, 0))
        for hole in truth.world.building.holes
        for (x0, y0), (x1, y1) in [(hole.minimum_xy, hole.maximum_xy)]
    ]
    assert len(truth.holes.hole_indices) >= 2
    assert score_triangles(truth, np.concatenate([mesh[0], *covers])).space.open_hole_share == 0


def test_missing_floor_fails_only_that_floor(truth, mesh):
    sample = score_triangles(truth, mesh[0][mesh[0].mean(axis=1)[:, 2] < 6])
    assert {floor for _, floor in list_failed_measures(sample)} == {2}
    assert ("recall", 2) in list_failed_measures(sample)


@pytest.mark.parametrize(("offset_m", "is_usable"), [(0.14, True), (0.16, False)])
def test_tolerance_is_15_cm(truth, mesh, offset_m, is_usable):
    triangles = mesh[0].copy()
    is_deck = np.isclose(triangles[:, :, 2], 3.15).all(axis=1)
    triangles[is_deck, :, 2] += offset_m
    sample = score_triangles(truth, triangles)
    assert (("recall", 1) not in list_failed_measures(sample)) == sample.is_usable == is_usable
    assert (sample.floors[1].precision > 0.99) == is_usable


def test_precision_is_weighted_by_area(truth, mesh):
    tiny_rectangle = create_rectangle((10, 8, 20), (0.001, 0, 0), (0, 0.001, 0))
    assert score_triangles(
        truth, np.concatenate([mesh[0], *[tiny_rectangle] * len(mesh[0])])
    ).is_usable
    large_rectangle = create_rectangle((0, 0, 20), (40, 0, 0), (0, 40, 0))
    assert ("precision", 2) in list_failed_measures(
        score_triangles(truth, np.concatenate([mesh[0], large_rectangle]))
    )


def test_free_cells_that_hold_surface_fail_condition_4(truth, mesh):
    cells = create_true_cells(truth)
    cells[:, :, 6] = CELL_FREE
    assert list_failed_measures(score_triangles(truth, mesh[0], cells)) == {
        ("false_free_share", None)
    }


def test_free_cells_that_no_ray_has_crossed_yet_fail_condition_4(truth, mesh):
    assert list_failed_measures(score_triangles(truth, mesh[0], t=10.0)) == {
        ("false_free_share", None)
    }


def test_too_few_free_cells_fail_condition_4(truth, mesh):
    cells = create_true_cells(truth)
    cells[:, :, 1::6] = CELL_UNKNOWN
    assert ("free_recall", None) in list_failed_measures(score_triangles(truth, mesh[0], cells))


def test_missing_path_fails_condition_3(truth, mesh):
    cells = create_true_cells(truth)
    cells[:, :, 9] = CELL_UNKNOWN
    assert list_failed_measures(score_triangles(truth, mesh[0], cells)) == {("path", 2)}


def test_path_cannot_cross_true_surface(truth):
    is_free = np.zeros(truth.visibility.cells.shape, dtype=bool)
    x, y, _ = (int(coordinate / 0.5) for coordinate in truth.world.building.entrance)
    is_free[x, y, :] = True  # A shaft through the slabs above the entrance.
    assert truth.cell_graph.list_unreachable_floors(is_free.ravel()) == [1, 2]


def test_map_must_stay_usable(truth, mesh):
    grid, cells = truth.world.grid, create_true_cells(truth)
    scorer = Scorer(truth.world, truth)
    for t, triangles in (
        (UPDATE_S, mesh[0]),
        (UPDATE_S + 11, mesh[0][:0]),
        (UPDATE_S + 17, mesh[0]),
    ):
        scorer.add_updates(create_updates(grid, t, triangles, cells))
    scorer.sample_until(UPDATE_S + 25)
    assert [sample.is_usable for sample in scorer.samples[-7:]] == [0, 1, 1, 1, 0, 1, 1]
    assert scorer.time_to_usable_s == UPDATE_S + 20
    assert scorer.samples[-1].floors == scorer.samples[-6].floors


def test_empty_map_is_never_usable(truth):
    final = Scorer(truth.world, truth).finish(UPDATE_S)
    assert final.time_to_usable_s is final.surface_delay_s.p50 is final.color_psnr_db is None
    assert final.final_recall == final.open_hole_share == 0


def test_reference_does_not_depend_on_duration_or_faults(truth):
    overrides = [*SMALL_BUILDING, "duration_s=5", "faults=[]"]
    short = GroundTruth(build_world(load_scenario("demo", overrides)))
    assert sorted(short.reference.positions.tolist()) == sorted(truth.reference.positions.tolist())


def test_reference_coverage_detects_an_unswept_floor(truth):
    world = truth.world
    partial_world = World(world.scenario, world.building, world.flight_plan)

    def get_frame_times(node_id, until_s=None):
        times_s = world.get_frame_times(node_id, until_s)
        return times_s[:0] if world.flight_plan.flights[node_id].floor == 2 else times_s

    partial_world.get_frame_times = get_frame_times
    assert GroundTruth(partial_world).reference_coverage < 0.85


def test_loss_is_scored_by_what_each_scout_saw(truth, mesh):
    overrides = [*SMALL_BUILDING, "faults=[{at_s=0, kind='out_of_range', duration_s=170}]"]
    world = build_world(load_scenario("demo", overrides))
    faulty = GroundTruth(world)
    top_floor_scouts = [
        n for n, f in world.flight_plan.flights.items() if (f.role, f.floor) == ("scout", 2)
    ]
    lower_floors = mesh[0][mesh[0].mean(axis=1)[:, 2] < 6]

    def score_outage(kind, end_s):
        scorer = Scorer(world, faulty)
        scorer.add_updates(
            create_updates(world.grid, UPDATE_S, lower_floors, create_true_cells(truth))
        )
        return scorer.finish(160, outages=[Outage(n, kind, 0, end_s) for n in top_floor_scouts])

    disconnected, destroyed = score_outage("out_of_range", 170), score_outage("destroy", np.inf)
    assert disconnected.backlog_point_count > 1000
    assert disconnected.backlog_recall < disconnected.final_recall / 3
    assert disconnected.final_recall + 0.1 < destroyed.final_recall
    assert destroyed.backlog_recall is None
