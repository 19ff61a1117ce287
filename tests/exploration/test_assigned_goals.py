"""A scout that the tablet has sent to a sector looks into all of it."""

import random
from types import SimpleNamespace

import pytest

from testbed.exploration.worlds import create_plan
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import COMPLETE, TOUCHED
from tilemesh.exploration.survey import Survey


@pytest.mark.parametrize(
    ("is_assigned", "flags", "expected_node"),
    [(True, TOUCHED, 7), (True, COMPLETE, -1), (False, TOUCHED, -1)],
)
def test_sliver_of_a_sector_does_not_finish_an_assigned_goal(is_assigned, flags, expected_node):
    plan, goal = create_plan(), 9
    table = SectorTable(plan, lambda _: None)
    survey = Survey(10, plan, table, random.Random(0), lambda _: None)
    survey.is_deploying = False
    survey.start_region([goal] * is_assigned)
    table.flags[goal] |= flags
    pilot = SimpleNamespace(
        sector=goal + 1,
        voxels=SimpleNamespace(point=table.grid.get_center(goal + 1)),
        select_viewpoint=lambda *_: (7, 1.0),
    )
    assert survey._approach_goal(pilot, 0.0, None, goal) == expected_node
