"""Samples within the layer tolerance above a mapped floor count as that floor."""

import pytest

from testbed.model.decks import BLANK, write_store
from testbed.model.rooms import CORNERS, MODEL, create_box, measure_area
from testbed.model.scenes import GRID, create_floor, render_frames
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.protocol.messages import Quality

THIN_SLAB_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its samples count as the mapped floor"
)


def write_scene(scene, state, time_s):
    store = SampleStore(GRID)
    store.record_view(0, MODEL.build_view(state, Quality.GEOMETRY))
    for frame in render_frames(scene, CORNERS, seed=time_s, pitches=(-0.5, 0)):
        store.add_frame(frame, time_s=time_s)
    return write_store(store, state)


@pytest.mark.parametrize("z", [0.02, 0.38])
@pytest.mark.parametrize("thickness_m", [0.3, pytest.param(0.2, marks=THIN_SLAB_BUG)])
def test_slab_that_falls_on_mapped_floor_is_mapped(z, thickness_m):
    floor, top = [create_floor(z)], z + thickness_m
    state = write_scene(floor, BLANK, 10)
    for time_s in (100, 130):
        state = write_scene(floor + create_box((1.1, 3), (1, 3.1), (z, top)), state, time_s)
    assert measure_area(state, (1.3, 1.3, top - 0.12), (2.8, 2.8, top + 0.1)) > 0.9 * 1.5**2
