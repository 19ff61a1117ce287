"""A visible person is reported, or the floor under that person does not count as searched."""

import math
from dataclasses import replace

import numpy as np
import pytest

from testbed.findings import ROOM_GRID, approach_boxes, sample_solid_person
from tilemesh.model.field.cell_sets import convert_to_mask
from tilemesh.model.findings.detector import MIN_CONFIDENCE
from tilemesh.model.findings.tracks import Track
from tilemesh.model.findings.warm_regions import SurfaceCues, WarmRegion
from tilemesh.protocol.hardware import Detection

RED, BLUE = (190, 50, 40), (40, 60, 150)


def create_person(temperature_c, height_m=0.25):
    return [
        ((3.75, -0.85, 0), (4.25, 0, height_m), temperature_c, RED),
        ((3.8, 0, 0), (4.2, 0.85, 0.8 * height_m), temperature_c, BLUE),
    ]


def create_hot_cube(x_m, y_m, temperature_c):
    return (x_m, y_m, 0), (x_m + 0.3, y_m + 0.3, 0.3), temperature_c, 90


def count_reports(reports, y_m=0):
    return sum(math.dist(report.position[:2], (4, y_m)) < 1 for report in reports)


def count_searched_cells(searched_cells, boxes):
    """Count the cells that overlap the footprint of one of `boxes`."""
    count = 0
    for tile, cells in searched_cells.items():
        indices = np.argwhere(convert_to_mask(cells).reshape(8, 8, 6))
        corners = (ROOM_GRID.get_tile_origin(tile) + 0.5 * indices)[:, :2]
        for low, high, *_ in boxes:
            count += ((corners + 0.5 > low[:2]) & (corners < high[:2])).all(axis=1).sum()
    return count


def remove_readings(factor, share, seed=0):
    random = np.random.default_rng(seed)

    def convert_frame(frame):
        thermal = frame.thermal.repeat(factor, 0).repeat(factor, 1)
        thermal[random.random(thermal.shape) < share] = np.nan
        return replace(frame, thermal=thermal)

    return convert_frame


@pytest.mark.parametrize("height_m", [0.25, 0.01], ids=["solid", "flush"])
@pytest.mark.parametrize(
    ("ambient_c", "body_c"), [(-10, 24), (-10, 4), (0, 14), (5, 20), (10, 23), (28, 35)]
)
def test_person_is_reported_on_a_cold_or_a_warm_site(ambient_c, body_c, height_m):
    person = create_person(body_c, height_m)
    reports, searched_cells = approach_boxes(person, ambient_c=ambient_c)
    assert count_reports(reports) == len(reports) == 1
    assert abs(reports[0].peak_c - body_c) <= 2
    assert count_searched_cells(searched_cells, person) == 0


@pytest.mark.parametrize("ambient_c", [-10, 5, 17])
def test_empty_floor_is_searched_and_has_no_report(ambient_c):
    reports, searched_cells = approach_boxes([], ambient_c=ambient_c)
    assert reports == []
    assert count_searched_cells(searched_cells, create_person(0)) >= 8


@pytest.mark.parametrize("ambient_c", [-10, 5, 17, 22, 24.5, 30])
def test_floor_under_a_person_of_low_contrast_is_not_searched(ambient_c):
    person = create_person(min(ambient_c + 6, max(26, ambient_c + 1)))
    assert count_searched_cells(approach_boxes(person, ambient_c=ambient_c)[1], person) == 0


@pytest.mark.parametrize(
    ("factor", "share"), [(1, 0.2), (2, 0.1), (10, 0.03), (20, 0.01), (10, 0.4)]
)
def test_missing_pixels_hide_no_person(factor, share):
    person = create_person(32)
    reports, searched_cells = approach_boxes(person, remove_readings(factor, share))
    assert count_reports(reports) == 1
    assert count_searched_cells(searched_cells, person) == 0
    assert sum(cells.bit_count() for cells in searched_cells.values()) > 50


@pytest.mark.parametrize("has_thermal", [True, False])
def test_floor_beside_a_person_without_depth_is_not_searched(has_thermal):
    """Dark clothes may give no return. A registered image then has no temperature either."""

    def remove_depth(frame):
        is_person = (frame.color == RED).all(axis=2) | (frame.color == BLUE).all(axis=2)
        thermal = frame.thermal.repeat(2, 0).repeat(2, 1)
        thermal[is_person & (not has_thermal)] = np.nan
        return replace(frame, depth=np.where(is_person, 0, frame.depth), thermal=thermal)

    person = create_person(32)
    assert count_searched_cells(approach_boxes(person, remove_depth)[1], person) == 0


@pytest.mark.parametrize("temperature_c", [45, 60, 300])
@pytest.mark.parametrize("corner", [(4, 1.3), (4, -1.4), (5, 0), (2.9, 0.9)])
def test_hot_object_hides_no_person_beside_it(corner, temperature_c):
    person = create_person(32)
    reports, searched_cells = approach_boxes([*person, create_hot_cube(*corner, temperature_c)])
    assert count_reports(reports) == len(reports) == 1
    assert count_searched_cells(searched_cells, person) == 0


@pytest.mark.parametrize("temperature_c", [45, 60, 300])
def test_hot_object_alone_is_not_reported(temperature_c):
    assert approach_boxes([create_hot_cube(4, 0, temperature_c)])[0] == []


@pytest.mark.parametrize("seed", range(60))
def test_person_among_rubble_is_reported_or_not_searched_at_any_temperature(seed):
    posture, y_m, boxes, ambient_c = sample_solid_person(seed)
    random = np.random.default_rng(seed)
    offset_k, part_count = random.uniform(-10, 30) - ambient_c, 1 if posture == "standing" else 2
    person = [(a, b, min(c + offset_k, 35), rgb) for a, b, c, rgb in boxes[:part_count]]
    others = [(a, b, c + offset_k, rgb) for a, b, c, rgb in boxes[part_count:]]
    others += [create_hot_cube(*random.uniform((3, -2), (5, 2)), 80)] * (seed % 3 == 0)
    reports, searched_cells = approach_boxes(
        person + others, remove_readings(2, 0.05, seed), ambient_c=ambient_c + offset_k, seed=seed
    )
    torso = person[:1]  # The legs may be hidden in a wall or under debris.
    assert count_reports(reports, y_m) or count_searched_cells(searched_cells, torso) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="views within 1.3 m are one track")
def test_two_people_side_by_side_are_two_reports():
    people = [((3.85, y - 0.25, 0), (4.15, y + 0.25, 1.7), 31, RED) for y in (-0.5, 0.5)]
    assert len(approach_boxes(people)[0]) == 2


@pytest.mark.parametrize("shape", [(8, 8), (12, 16)])
@pytest.mark.parametrize("seed", range(0, 60, 3))
def test_coarse_image_searches_only_floor_on_which_it_would_find_a_person(shape, seed):
    def coarsen_image(frame):
        blocks = frame.thermal.reshape(shape[0], 24 // shape[0], shape[1], 32 // shape[1])
        return replace(frame, thermal=blocks.mean(axis=(1, 3)))

    _, y_m, boxes, ambient_c = sample_solid_person(seed)
    reports, searched_cells = approach_boxes(boxes, coarsen_image, ambient_c=ambient_c, seed=seed)
    assert count_reports(reports, y_m) or count_searched_cells(searched_cells, boxes[:1]) == 0


@pytest.mark.parametrize("other_count", [0, 8])
def test_floor_under_an_unreported_detection_is_not_searched(other_count):
    def detect_person(frame):
        corners = [(x, y, 0.1) for x in (3.75, 4.25) for y in (-0.85, 0.85)]
        offsets = (corners - frame.position) @ frame.rotation
        shares = ((32 * offsets[:, :2] / offsets[:, 2:] + (32, 24)) / (64, 48)).clip(0, 1)
        others = [Detection((0.0, 0.0, 0.1, 0.1), 0.34)] * other_count
        detection = Detection((*shares.min(axis=0), *shares.max(axis=0)), 0.3)
        return replace(frame, thermal=None, detections=(*others, detection))

    person = create_person(32)
    reports, searched_cells = approach_boxes(person, detect_person)
    assert reports == []
    assert count_searched_cells(searched_cells, person) == 0
    assert sum(cells.bit_count() for cells in searched_cells.values()) > 50


@pytest.mark.parametrize("height_m", [0.25, 0.01], ids=["solid", "flush"])
@pytest.mark.parametrize(("object_c", "report_count"), [(23.5, 0), (30, 1)])
def test_cold_ceiling_does_not_make_a_lukewarm_object_a_person(object_c, report_count, height_m):
    def cool_upper_rows(frame):
        thermal = frame.thermal.copy()
        thermal[: 2 * len(thermal) // 5] = 13
        return replace(frame, thermal=thermal)

    boxes = create_person(object_c, height_m)
    reports, searched_cells = approach_boxes(boxes, cool_upper_rows, ambient_c=19)
    assert len(reports) == report_count
    assert count_searched_cells(searched_cells, boxes) == 0


@pytest.mark.parametrize(("pixel_count", "is_person"), [(3, True), (12, False)])
def test_area_of_a_view_with_few_pixels_does_not_reject_a_person(pixel_count, is_person):
    """A pixel at a grazing angle may cover a square metre."""

    def create_region(pixel_count, area_m2):
        points = np.random.default_rng(0).uniform((0, 0, 0), (1.2, 0.6, 0), (pixel_count, 3))
        shares, areas_m2 = np.ones(pixel_count), np.full(pixel_count, area_m2 / pixel_count)
        cues = SurfaceCues(0.7, 1, 0.9, 0.6, 30)
        return WarmRegion((0.6, 0.3, 0), points, shares, areas_m2, 31, 30, 5.5, 12, cues)

    track = Track(0, (0.6, 0.3, 0))
    track.add_region(0, create_region(pixel_count, 3.3))
    track.add_region(1, create_region(9, 0.6))
    assert (track.compute_confidence() >= MIN_CONFIDENCE) == is_person
