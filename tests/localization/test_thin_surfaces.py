"""A thin level sheet is nearly invisible from its own plane, which is no wrong motion."""

import pytest
import trimesh

from testbed.localization.planned_flights import list_lost_planned_scouts

THIN_SHEET_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rays pass above and below a sheet seen edge-on"
)


@pytest.mark.parametrize("thickness_m", [0.3, pytest.param(0.04, marks=THIN_SHEET_BUG)])
def test_level_sheet_does_not_stop_exact_scouts(tmp_path, thickness_m):
    room = trimesh.creation.box(bounds=[(0, 0, 0), (12, 10, 3)])
    room.invert()
    sheet = trimesh.creation.box(bounds=[(4, 3, 1 - thickness_m), (8, 7, 1)])
    trimesh.util.concatenate([room, sheet]).export(path := tmp_path / "room.obj")
    building = {"kind": "mesh", "path": str(path), "up_axis": "z", "scale": 1}
    assert list_lost_planned_scouts(building, 4) == []
