"""A destroyed tablet excuses a stall only if the documented quorum was lost before the repair."""

import pytest

from tests.faults.cases import ONE_GROUP, Case, create_case
from tests.faults.verdict import check_case
from tilemesh.replication.raft import quorum
from tilemesh.replication.raft.reconfiguration import Reconfigurer


def create_lost_tablet_case(kind, at_s, count):
    faults = [
        {"kind": "destroy", "target": "tablet", "at_s": 15},
        {"kind": kind, "target": "replicas", "at_s": at_s, "duration_s": 1, "count": count},
    ]
    return Case(1, "everything", ONE_GROUP, merge={"send_redundant": True}, faults=faults)


@pytest.mark.parametrize("seed", [910005, 910161])
def test_promises_hold_and_writes_resume_if_the_tablet_returns(seed):
    assert check_case(create_case(seed)).violations == []


def test_wipe_before_the_repair_loses_the_quorum():
    verdict = check_case(create_lost_tablet_case("wipe", 15.1, 1))
    assert verdict.violations == []
    assert verdict.counts["quorums_lost_with_tablet"] == 1


@pytest.mark.parametrize(("kind", "at_s", "count"), [("wipe", 55, 1), ("crash", 15.1, 3)])
def test_surviving_quorum_makes_progress_without_the_tablet(kind, at_s, count):
    verdict = check_case(create_lost_tablet_case(kind, at_s, count))
    assert verdict.violations == []
    assert verdict.counts["quorums_lost_with_tablet"] == 0


def test_tablet_that_stays_a_voter_is_caught(monkeypatch):
    monkeypatch.setattr(Reconfigurer, "_are_losses_known", lambda *_: False)
    violations = check_case(create_lost_tablet_case("wipe", 55, 1)).violations
    assert any(violation.startswith("progress:") for violation in violations)


def test_election_that_waits_for_the_tablet_is_caught(monkeypatch):
    def require_all_voters(voters, responders):
        return all(voter.node_id in responders for voter in voters)

    monkeypatch.setattr(quorum, "is_quorum_of", require_all_voters)
    violations = check_case(create_lost_tablet_case("crash", 15.1, 3)).violations
    assert any(violation.startswith("progress:") for violation in violations)
