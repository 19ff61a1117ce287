from types import SimpleNamespace

import numpy as np
from matplotlib.figure import Figure

from testbed.viewer.box_maps import BoxMap
from tilemesh.viewer.exports import printed_plans


def test_label_of_an_uncertain_region_keeps_away_from_a_marker(monkeypatch):
    monkeypatch.setattr(printed_plans, "compute_region_uncertainties", lambda *_: {(1, 1): 0.5})
    building, axes = BoxMap(), Figure().add_subplot()
    content = SimpleNamespace(map=SimpleNamespace(grid=building.grid), snapshot=None, markers=[])
    for _ in range(2):
        printed_plans._draw_uncertainties(axes, content, building.compute_plan(0))
        position = (*axes.texts[-1].get_position(), 0)
        content.markers.append(SimpleNamespace(floor=0, position=position))
    assert np.linalg.norm(np.subtract(content.markers[0].position, position)) > 0.75
