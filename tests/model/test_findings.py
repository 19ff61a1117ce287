"""The person detector on exact scenes, and the findings of a tile."""

import itertools
import math
import random
import sys
import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from testbed.findings import ROOM_GRID, approach_boxes, create_report, render_room
from testbed.model.scenes import apply_frames, create_floor, render_frames
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.cell_sets import ALL_CELLS, convert_to_mask
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.findings.detector import PersonDetector
from tilemesh.model.findings.reports import (
    MAX_TILE_REPORT_COUNT,
    TileFindings,
    decode_findings,
    encode_findings,
    merge_findings,
    read_findings,
)
from tilemesh.model.scene_model import WORKING_MEMORY_BYTES, SceneModel
from tilemesh.protocol.hardware import Detection
from tilemesh.protocol.messages import Quality
from tilemesh.replication.storage import tile_records

BLUE, RED, WET = (40, 60, 150), (190, 50, 40), 60


def create_lying_person(height_m, temperature_c=30, colors=(RED, BLUE)):
    return [
        ((3.7, -0.8, 0), (4.3, 0, height_m), temperature_c, colors[0]),
        ((3.75, 0, 0), (4.25, 0.8, height_m), temperature_c, colors[1]),
    ]


WALL = (4.6, -4, 0), (5, 4, 3), 18, 170
STANDING_PERSON = (3.85, -0.25, 0), (4.15, 0.25, 1.75), 31, 110
PEOPLE = {
    "flat": create_lying_person(0.01),
    "lying in the floor's colour": create_lying_person(0.25, colors=(110, 110)),
    "standing": [STANDING_PERSON],
    "standing at a wall": [STANDING_PERSON, WALL],
    "sitting on a block": [
        ((3.6, -1, 0), (4.6, 1, 0.5), 19, 140),
        ((3.8, -0.25, 0.5), (4.2, 0.25, 1.4), 29, BLUE),
    ],
    "half covered": [*create_lying_person(0.2), ((3.5, 0, 0), (4.5, 1, 0.3), 18, 140)],
}
OBJECTS = {
    "nothing": [WALL],
    "cold": create_lying_person(0.25, 17),
    "hot": create_lying_person(0.25, 55),
    "puddle": [((3.5, -0.7, 0), (4.5, 0.7, 0.01), 30, WET)],
    "pipe": [((3.95, -1.5, 0), (4.1, 1.5, 0.02), 32, RED)],
    "patch on a wall": [WALL, ((4.59, -0.3, 0.3), (5, 0.3, 1.6), 30, RED)],
    "sunlit block": [((3.7, -0.8, 0), (4.3, 0.8, 0.3), 23.5, RED)],
}


def count_cells(searched_cells):
    return sum(cells.bit_count() for cells in searched_cells.values())


@pytest.mark.parametrize("name", PEOPLE)
def test_person_is_reported_once_within_half_a_metre(name):
    (report,), _ = approach_boxes(PEOPLE[name])
    assert math.dist(report.position[:2], (4, 0)) < 0.6
    assert 26 <= report.peak_c <= 34
    assert report.frame_count > 1


@pytest.mark.parametrize("name", OBJECTS)
def test_other_object_is_not_reported(name):
    assert approach_boxes(OBJECTS[name])[0] == []


@pytest.mark.parametrize("factor", [2, 5])
def test_finer_thermal_image_gives_the_same_report(factor):
    def enlarge_image(frame):
        return replace(frame, thermal=frame.thermal.repeat(factor, 0).repeat(factor, 1))

    assert approach_boxes(PEOPLE["flat"], enlarge_image) == approach_boxes(PEOPLE["flat"])


def test_flat_figure_is_found_where_colour_cannot_tell():
    boxes = [*create_lying_person(0.01, colors=(110, 110)), WALL]
    assert len(approach_boxes(boxes)[0]) == len(approach_boxes(boxes, remove_color)[0]) == 1


def test_floor_under_a_rejected_warm_patch_is_not_searched():
    tile = ROOM_GRID.find_nearest_tile((4.1, 0.1, 0))
    cells = [approach_boxes(OBJECTS[name])[1][tile] for name in ("nothing", "puddle")]
    assert [convert_to_mask(item)[0] for item in cells] == [True, False]


def remove_color(frame):
    return replace(frame, color=np.full_like(frame.color, 128))


@pytest.mark.parametrize(("confidence", "count"), [(0.9, 1), (0.1, 0)])
def test_detections_of_a_driver_need_no_thermal_image(confidence, count):
    def detect_person(frame):
        offsets = (np.array(STANDING_PERSON[:2]) - frame.position) @ frame.rotation
        xs, ys = np.sort((32 * offsets[:, :2] / offsets[:, 2:] + (32, 24)) / (64, 48), axis=0).T
        box = np.clip((xs[0], ys[0], xs[1], ys[1]), 0, 1)
        return replace(frame, thermal=None, detections=(Detection(tuple(box), confidence),))

    reports, searched_cells = approach_boxes([STANDING_PERSON, WALL], detect_person)
    assert len(reports) == count
    assert count_cells(searched_cells) > 20
    for report in reports:
        assert math.dist(report.position[:2], (4, 0)) < 0.3
        assert (report.confidence_percent, report.peak_c) == (90, 0)


def test_only_near_floor_in_view_counts_as_searched():
    searched_cells = PersonDetector(ROOM_GRID, 5).add_frame(0.0, render_room([WALL], 0.0))
    centers = np.vstack(
        [
            ROOM_GRID.get_tile_origin(tile)
            + 0.5 * (np.argwhere(convert_to_mask(cells).reshape(8, 8, 6)) + 0.5)
            for tile, cells in searched_cells.items()
        ]
    )
    assert len(centers) > 15
    assert 1.5 < centers[:, 0].min() < centers[:, 0].max() < 4.5
    assert centers[:, 2].max() < 0.3


def test_floor_as_warm_as_a_body_is_not_searched():
    assert approach_boxes([], ambient_c=30.0) == ([], {})


@pytest.mark.fresh_process
def test_detector_accounts_for_its_memory_and_operations():
    boxes = [
        ((x, y, 0), (x + 0.4, y + 0.5, 0.3), 30, RED)
        for x, y in itertools.product(np.arange(2, 60, 1.5), np.arange(-3, 3, 1.5))
    ]
    frames, counts = [render_room(boxes, x_m) for x_m in range(14)], []
    PersonDetector(ROOM_GRID, 5).add_frame(0.0, frames[0])
    tracemalloc.start()
    try:
        detector = PersonDetector(ROOM_GRID, 5, counts.append)
        for index, frame in enumerate(frames):
            detector.add_frame(index, frame)
            sys._clear_type_cache()  # It keeps the names that Numba's dispatch looks up.
        counted_bytes, peak_bytes = detector.nbytes, tracemalloc.get_traced_memory()[1]
        held_bytes = tracemalloc.get_traced_memory()[0]
        del detector
        held_bytes -= tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert 0.5 * counted_bytes < held_bytes <= counted_bytes < 25_000
    assert peak_bytes < WORKING_MEMORY_BYTES
    assert 0.3e6 < sum(counts) / len(frames) < 5e6


def test_merge_of_findings_is_idempotent_and_keeps_the_first_last_and_best_report():
    reports = [
        create_report(1 + n / 100, 1, observed_s=n, confidence_percent=90 if n == 4 else 50)
        for n in range(9)
    ]
    other = create_report(3, 3)
    for seed in range(5):
        data = b""
        for report in random.Random(seed).sample(2 * [*reports, other], 20):
            data = merge_findings(data, TileFindings((report,), 1 << report.observed_s))
        assert decode_findings(data) == ((*reports[::4], other), 0b10111111111)


def test_full_tile_keeps_a_report_of_each_person():
    positions = list(itertools.product((0.3, 1.4, 2.5, 3.6), (0.5, 2, 3.5)))
    reports = [create_report(x, y, observed_s=n) for n in range(3) for x, y in positions]
    kept = decode_findings(merge_findings(b"", TileFindings(tuple(reports)))).reports
    assert len(kept) == MAX_TILE_REPORT_COUNT
    assert sorted(report.position[:2] for report in kept) == positions


def test_damaged_findings_are_refused_or_decode_canonically():
    data, generator = encode_findings(TileFindings((create_report(1, 2),), 12345)), random.Random(1)
    for _ in range(500):
        damaged = bytearray(data[: generator.randint(len(data) - 1, len(data))])
        damaged[generator.randrange(len(damaged))] = generator.randrange(256)
        try:
            assert encode_findings(decode_findings(bytes(damaged))) == damaged
        except MalformedDataError:
            continue


@pytest.fixture(scope="module")
def states():
    """A mapped floor, before and after a delta with findings."""
    model = SceneModel()
    state = apply_frames(
        model, model.create_state(), render_frames([create_floor(0.2)], [(2, 2, 1.5)])
    )
    payload = model.encode_findings(TileFindings((create_report(1, 1),), ALL_CELLS))
    return state, model.merge_delta(state, model.build_view(state, Quality.EVIDENCE), payload)


def test_findings_change_no_geometry_and_survive_storage(states):
    before, after = states
    assert replace(after, findings=b"") == before
    record = tile_records.create_difference(before.to_bytes(), after.to_bytes())
    for source, target in (before, after), (after, before):
        state = TileState.from_bytes(tile_records.apply_differences(source.to_bytes(), [record]))
        assert (state.digest, state.findings) == (target.digest, target.findings)


@pytest.mark.parametrize("quality", Quality)
def test_views_carry_findings_whole_and_as_differences(states, quality):
    model = SceneModel()
    before, after = (model.build_view(state, quality) for state in states)
    for view, reference in (after, None), (after, before), (before, after), (after, after):
        assert model.decode_view(model.encode_view(view, reference), quality, reference) == view
    assert read_findings(model.encode_view(after)).reports == (create_report(1, 1),)
    assert bool(decode_findings(after.findings).searched_cells) == (quality != Quality.GEOMETRY)
    assert model.measure_gain(after, before) >= 8
    assert before.digest != after.digest


def test_restored_view_brings_its_findings(states):
    model, (before, after) = SceneModel(), states
    view = model.build_view(after, Quality.FULL)
    assert model.merge_view(before, before, view, is_newer=True).findings == after.findings


def test_fallen_floor_is_no_longer_searched_and_keeps_its_reports(states):
    model = SceneModel()
    frames = render_frames([create_floor(0.2, (0, 2)), create_floor(-2.5)], [(2, 2, 1.5)] * 3)
    reports, cells = decode_findings(apply_frames(model, states[1], frames, retracts=True).findings)
    is_searched = convert_to_mask(cells).reshape(8, 8, 6)[:, :, 0]
    assert reports == (create_report(1, 1),)
    assert is_searched[:3].mean() > 0.9
    assert is_searched[5:].mean() < 0.5
