"""Routes over stairs that lack a tread, in a flown map."""

import math

import pytest

from testbed.viewer.halls import fly_boxes, list_hall_boxes
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.routing import DEFAULT_PERSON
from tilemesh.viewer.tablet_map import TabletMap

RISE_M, RUN_M, STEP_COUNT, START_X = 0.175, 0.28, 16, 3.0
LANDING_X = START_X + STEP_COUNT * RUN_M


def list_flight_boxes(y):
    """Return stairs between parapets that lack their top tread, and their landing."""
    boxes = [(LANDING_X, y, 2.6, 10.3, y + 1.5, 2.8)]
    sides = y - 0.15, y + 1.5
    boxes += [(LANDING_X, side, 2.6, 10.3, side + 0.15, 3.8) for side in sides]
    for index in range(STEP_COUNT):
        x, z = START_X + index * RUN_M, (index + 1) * RISE_M
        boxes += [(x, side, 0, x + RUN_M, side + 0.15, z + 1) for side in sides]
        if index < STEP_COUNT - 1:
            boxes.append((x, y, max(z - 0.3, 0), x + RUN_M, y + 1.5, z))
    return boxes


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the map closes the slot of a missing top tread"
)
def test_route_over_a_missing_top_tread_is_refused_or_warns_of_the_drop(tmp_path):
    flight_ys = [0.6 + 2.55 * index for index in range(5)]
    boxes = list_hall_boxes(11, 13, 5.4) + [box for y in flight_ys for box in list_flight_boxes(y)]
    directory = fly_boxes(tmp_path, boxes, "floor_levels_m = [0, 2.8]\n")
    tablet_map = TabletMap(find_tablet_directory(directory))
    snapshot, floor = tablet_map.archive.read_snapshot(math.inf), tablet_map.floors[1]
    unwarned_ys = []
    for y in flight_ys:
        route = tablet_map.find_route(snapshot, DEFAULT_PERSON, floor, 9, y + 0.75)
        slot = LANDING_X - RUN_M / 2, y + 0.75, STEP_COUNT * RISE_M
        distances_m = [
            math.dist(point, slot)
            for stretch in route.drop_stretches
            for point in route.points[stretch.first_index : stretch.last_index + 1]
        ]
        if route.reason is None and min(distances_m, default=math.inf) > 1:
            unwarned_ys.append(y)
    assert unwarned_ys == []
