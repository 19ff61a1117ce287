"""Known blind spots of the fault search and of the independent checker."""

from types import SimpleNamespace

import pytest

from testbed.independent.write_checks import check_two_live_copies
from tests.faults.cases import Case
from tests.faults.field_cases import FieldLayout
from tests.faults.verdict import check_case


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any lost disk counts as a copy")
def test_checker_reports_a_single_copy_although_a_non_member_lost_its_disk():
    submit, ack = {"delta": "a", "t": 10}, {"delta": "a", "t": 11}
    observations = SimpleNamespace(
        submissions={"a": submit},
        holders={"a": {"replica-001"}},
        select_events=lambda _: [ack],
        find_stored_copies=lambda _: {"replica-001"},
        list_replica_faults=lambda _: [("replica-009", 500, 501)],
    )
    assert list(check_two_live_copies(observations))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost quorum exempts every shard")
def test_search_checks_progress_after_the_loss_of_floors():
    fault = {"kind": "destroy", "target": "drones", "at_s": 40, "count": 5, "floors": [1, 2]}
    layout = FieldLayout(replica_count=3, scout_count=1, floor_count=3, seed=1)
    case = Case(1, "floors", layout, duration_s=45, is_field=True, faults=[fault])
    assert not check_case(case).counts["progress_unchecked"]
