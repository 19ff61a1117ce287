"""Debris whose top no scout can see shows only its sides."""

import pytest

from testbed.viewer.change_logs import create_log
from tilemesh.protocol.geometry import CELL_OCCUPIED
from tilemesh.viewer.archive import Snapshot


@pytest.mark.parametrize(
    ("t", "length", "layers", "expected"),
    [
        (30, 5, slice(1, 6), [("debris", (1, 1), (3.5, 3.5))]),
        (30, 3, slice(1, 6), []),
        (10, 5, slice(1, 6), []),
        (30, 5, slice(2, 3), []),
    ],
    ids=["debris", "small", "first_survey", "rail"],
)
def test_two_sides_of_tall_debris_are_a_change(monkeypatch, t, length, layers, expected):
    log = create_log(monkeypatch, (t, 1, 0))
    cells = log._archive.list_views(2)[0].data
    cells[2 : 2 + length, 2, layers] = cells[2, 2 : 2 + length, layers] = CELL_OCCUPIED
    changes = log.list_changes(Snapshot(t, {}, None))
    assert [(change.kind, change.minimum, change.maximum) for change in changes] == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its cells equal a fallen beam's")
def test_rail_between_two_columns_that_is_found_late_is_no_change(monkeypatch):
    log = create_log(monkeypatch, (30, 1, 0))
    log._archive.list_views(2)[0].data[1:7, 2:4, 2] = CELL_OCCUPIED
    assert not log.list_changes(Snapshot(30, {}, None))
