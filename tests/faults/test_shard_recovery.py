"""No fault exempts a shard from progress: one that provably cannot heal is recovered first."""

import dataclasses
import functools

import pytest

from testbed.faults import mutations
from testbed.faults.cases import Case
from testbed.faults.compound_cases import FIVE_REPLICAS
from testbed.faults.field_cases import FieldLayout, create_field_case
from testbed.faults.verdict import check_case
from tilemesh.replication.raft import quorum


def create_fault(kind, target, at_s, duration_s=1, count=1):
    return {"kind": kind, "target": target, "at_s": at_s, "duration_s": duration_s, "count": count}


STALLS = {
    "last_member_restarts": [
        create_fault("destroy", "replicas", 35, count=2),
        create_fault("crash", "replicas", 35.6, count=3),
    ],
    "two_voters_restart_beside_two_lost": [
        create_fault("crash", "replicas", 10, 60),
        create_fault("crash", "tablet", 48, 20),
        create_fault("destroy", "replicas", 50, count=2),
    ],
}


def create_stall_case(name):
    options = {"merge": {"send_redundant": True}, "is_field": True, "allows_recovery": True}
    return Case(1, "lost_quorum", FIVE_REPLICAS, faults=STALLS[name], **options)


@functools.cache
def check_stall(name):
    return check_case(create_stall_case(name))


def has_stall(verdict):
    return any(violation.startswith("progress:") for violation in verdict.violations)


@pytest.mark.parametrize("name", STALLS)
def test_every_shard_makes_progress_after_the_recovery(name):
    assert check_stall(name).violations == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted disk may be an old one")
@pytest.mark.parametrize("name", STALLS)
def test_restart_beside_two_lost_replicas_needs_no_operator(name):
    assert check_stall(name).counts["approved_recoveries"] == 0


def test_attrition_that_restarts_the_last_member_makes_progress():
    case = dataclasses.replace(create_field_case(7330095), allows_recovery=True)
    assert check_case(case).violations == []


def test_shard_that_needs_the_operator_exempts_no_other(monkeypatch):
    def require_all_voters(voters, responders, _):
        return all(voter.node_id in responders for voter in voters)

    monkeypatch.setattr(quorum, "is_quorum_of", require_all_voters)
    verdict = check_case(create_stall_case("two_voters_restart_beside_two_lost"))
    assert 0 < verdict.counts["approved_recoveries"] < FIVE_REPLICAS.replica_count
    assert has_stall(verdict)


def test_search_checks_progress_after_the_loss_of_floors(monkeypatch):
    fault = {"kind": "destroy", "target": "drones", "at_s": 40, "count": 5, "floors": [1, 2]}
    layout = FieldLayout(replica_count=3, scout_count=1, floor_count=3, seed=1)
    faults = [fault, create_fault("wipe", "tablet", 44)]
    mutations.ignore_recovery(monkeypatch)
    assert has_stall(
        check_case(Case(1, "floors", layout, duration_s=45, is_field=True, faults=faults))
    )
