"""The tablet is a voter, and its destruction excuses no stall."""

import dataclasses
import json
from collections import defaultdict

import pytest

from testbed.faults.cases import ONE_GROUP, Case, create_case
from testbed.faults.field_cases import REPAIR_S
from testbed.faults.verdict import check_case
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.raft import quorum
from tilemesh.replication.raft.reconfiguration import Reconfigurer
from tilemesh.runtime.records import CRASH_KINDS
from tilemesh.runtime.run_directory import RunDirectory


def create_lost_tablet_case(kind, at_s, count):
    faults = [
        {"kind": "destroy", "target": "tablet", "at_s": 15},
        {"kind": kind, "target": "replicas", "at_s": at_s, "duration_s": 1, "count": count},
    ]
    return Case(1, "everything", ONE_GROUP, merge={"send_redundant": True}, faults=faults)


@pytest.mark.parametrize("seed", [910005, 7320175])
def test_promises_hold_and_writes_resume_without_the_tablet(seed):
    assert check_case(create_case(seed)).violations == []


def create_wipe_and_power_cut_case(at_s):
    case = create_lost_tablet_case("wipe", at_s, 1)
    power_cut = {
        "kind": "crash",
        "target": "replicas",
        "at_s": at_s + 0.1,
        "duration_s": 1,
        "count": 3,
    }
    return dataclasses.replace(case, faults=[*case.faults, power_cut])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the tablet's disk and a replica's are lost within one repair, and the others restart",
)
def test_two_lost_disks_and_a_power_cut_leave_a_quorum():
    assert check_case(create_wipe_and_power_cut_case(15.1)).violations == []


def test_recover_command_resumes_every_shard_without_the_tablet():
    case = dataclasses.replace(create_wipe_and_power_cut_case(15.1), allows_recovery=True)
    verdict = check_case(case)
    assert verdict.violations == []
    assert verdict.counts["approved_recoveries"] > 0


def count_shards_without_quorum(directory):
    """Count the shards that needed the tablet's vote `REPAIR_S` after the tablet's destruction.

    A later fault excuses no stall.
    """
    plan, faults = directory.read_plan(), directory.read_run().faults
    (loss_s,) = (f.at_s for f in faults if f.kind == "destroy" and "tablet" in f.nodes)
    unchanged_ids, intact_ids = set(), set()
    copies = defaultdict(list)
    for node_id in range(1, plan.replica_count + 1):
        name = plan.get_node_name(node_id)
        kinds = {f.kind for f in faults if name in f.nodes and f.at_s <= loss_s + REPAIR_S}
        records = list(map(json.loads, directory.get_telemetry_path(name).read_text().splitlines()))
        if "destroy" not in kinds:
            earlier = [record for record in records if record["t"] <= loss_s + REPAIR_S]
            has_restarted = kinds & {*CRASH_KINDS} or earlier[0]["boot"] != earlier[-1]["boot"]
            unchanged_ids |= set() if has_restarted else {node_id}
            intact_ids |= set() if "wipe" in kinds else {node_id}
            for shard, status in earlier[-1]["status"]["shards"].items():
                copies[shard].append(status)

    def needs_tablet(statuses):
        voters = set(max(statuses, key=lambda status: status["configuration"])["voters"])
        has_quorum = 2 * len(voters & unchanged_ids) > len(voters)
        has_quorum |= 2 * len(voters & intact_ids) > len(voters) + 1
        return TABLET_ID in voters and not has_quorum

    return sum(map(needs_tablet, copies.values()))


@pytest.mark.parametrize("seed", [910161, 7351604])
def test_writes_resume_after_two_lost_disks_by_a_recovery_or_the_tablets_return(seed, tmp_path):
    case = create_case(seed)
    verdict = check_case(dataclasses.replace(case, allows_recovery=True), tmp_path)
    assert verdict.violations == []
    stalled_count = count_shards_without_quorum(RunDirectory(tmp_path))
    assert verdict.counts["approved_recoveries"] <= stalled_count
    outage = {"kind": "crash", "duration_s": 100}
    faults = [
        fault | outage if (fault["kind"], fault["target"]) == ("destroy", "tablet") else fault
        for fault in case.faults
    ]
    verdict = check_case(dataclasses.replace(case, faults=faults))
    assert verdict.violations == []
    assert not verdict.counts["approved_recoveries"]


@pytest.mark.parametrize(
    ("kind", "at_s", "count"), [("wipe", 15.1, 1), ("wipe", 55, 1), ("crash", 15.1, 3)]
)
def test_surviving_quorum_makes_progress_without_the_tablet(kind, at_s, count):
    verdict = check_case(create_lost_tablet_case(kind, at_s, count))
    assert verdict.violations == []


def test_tablet_that_stays_a_voter_is_caught(monkeypatch):
    assert check_case(create_wipe_and_power_cut_case(55)).violations == []
    monkeypatch.setattr(Reconfigurer, "_are_losses_known", lambda *_: False)
    violations = check_case(create_wipe_and_power_cut_case(55)).violations
    assert any(violation.startswith("progress:") for violation in violations)


def test_election_that_waits_for_the_tablet_is_caught(monkeypatch):
    def require_all_voters(voters, responders, _):
        return all(voter.node_id in responders for voter in voters)

    monkeypatch.setattr(quorum, "is_quorum_of", require_all_voters)
    violations = check_case(create_lost_tablet_case("crash", 15.1, 3)).violations
    assert any(violation.startswith("progress:") for violation in violations)
