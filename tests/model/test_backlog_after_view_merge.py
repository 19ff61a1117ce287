"""A scout's backlog that arrives after a recovery has merged the tablet's view."""

import pytest

from testbed.model.decks import BLANK, observe, write_store
from testbed.model.rooms import CORNERS, MODEL, ROOM, create_box, measure_area
from tilemesh.protocol.messages import Quality


@pytest.mark.parametrize("observed_s", [10, 110])
def test_backlog_adds_rubble_that_fell_after_the_views_frames(observed_s):
    """A restarted tablet sends the time at which it stored the view as `observed_s`."""
    room = write_store(observe(ROOM, 10, CORNERS), BLANK)
    view = MODEL.build_view(room, Quality.GEOMETRY)
    recovered = MODEL.merge_view(BLANK, BLANK, view, is_newer=True, observed_s=observed_s)
    scene, box = ROOM + create_box((1.2, 2.8), (1.2, 2.8), (0.15, 2.2)), ((1, 1, 0.4), (3, 3, 2.4))
    expected_m2, actual_m2 = (
        measure_area(write_store(observe(scene, 100, CORNERS), state), *box)
        for state in (room, recovered)
    )
    assert actual_m2 > 0.9 * expected_m2 > 5
