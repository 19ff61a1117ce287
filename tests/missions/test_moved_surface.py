"""In a flown mission, fallen slabs and a sagging ceiling reach the tablet, which announces them."""

import numpy as np
import pytest

from testbed.missions.moved_surface import (
    CHANGE_S,
    ChangingWorld,
    draw_boxes,
    measure_moved_fraction,
    read_level_triangles,
)
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.tablet_map import TabletMap


@pytest.mark.parametrize(("seed", "thickness_m"), [(101, 0.1), (102, 0.2)])
def test_patrols_map_surface_that_has_moved(tmp_path, seed, thickness_m):
    random = np.random.default_rng(seed)
    floor_m = float(random.uniform(0.1, 3.1))
    boxes = draw_boxes(random, floor_m, thickness_m)
    record = simulate(ChangingWorld(floor_m, boxes, f"seed={seed}"), tmp_path / "run")
    assert not record.violations
    before, after = (read_level_triangles(tmp_path / "run", t) for t in (CHANGE_S, np.inf))
    assert max(measure_moved_fraction(before, box, floor_m) for box in boxes) < 0.3
    fractions = [min(measure_moved_fraction(after, box, floor_m), 1) for box in boxes]
    assert min(fractions) > 0.5
    assert np.mean(fractions) > 0.8
    tablet_map = TabletMap(find_tablet_directory(tmp_path / "run"))
    assert tablet_map.list_changes(tablet_map.archive.read_snapshot(CHANGE_S)) == []
    changes = tablet_map.list_changes(tablet_map.archive.read_snapshot())
    centers = [np.mean([c.minimum, c.maximum], axis=0) for c in changes if c.kind == "moved"]
    is_inside = np.array([[all(b[:2] < c) and all(c < b[3:5]) for b in boxes] for c in centers])
    assert is_inside.any(axis=1).all()
    assert is_inside.any(axis=0).sum() >= 2
