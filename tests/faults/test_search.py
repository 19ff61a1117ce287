"""The fixed, quick part of the fault search, and proof that the search can fail."""

from contextlib import suppress

import pytest

from testbed.faults import mutations
from testbed.faults.cases import MIXES, ONE_GROUP, Case, create_case
from testbed.faults.verdict import check_case
from tilemesh.evaluation.audit.completeness import IncompleteRunError
from tilemesh.replication.sharding.shard import Shard


@pytest.mark.parametrize("seed", range(len(MIXES)))
def test_promises_and_progress_hold(seed):
    verdict = check_case(create_case(seed))
    assert verdict.violations == [], f"python -m testbed.faults.search --seeds {seed}"
    assert verdict.counts["acknowledged"] > 0


def test_scouts_that_all_restart_in_flight_with_reset_clocks_start_the_map():
    verdict = check_case(create_case(9510002))
    assert verdict.violations == []


def test_seed_reproduces_its_run(tmp_path):
    histories = []
    for directory in (tmp_path / "first", tmp_path / "second"):
        check_case(create_case(2), directory)
        histories.append({path.name: path.read_bytes() for path in directory.glob("history/*")})
    assert histories[0] == histories[1] != {}


@pytest.mark.parametrize(
    ("mutation", "mix", "promise"),
    [
        (mutations.skip_duplicate_check, "hot_tiles", 2),
        (mutations.check_age_before_duplicate, "hot_tiles", 2),
        (mutations.acknowledge_one_copy, "elections", 1),
        (mutations.acknowledge_inherited_entry, "slow_applies", 1),
        (mutations.ignore_restart_after_commit, "slow_applies", 1),
        (mutations.skip_fsync, "elections", 1),
        (mutations.vote_while_recovering, "elections", 2),
        (mutations.read_below_version, "elections", 3),
        (mutations.accept_earlier_nonce, "readers", 3),
        (mutations.rebase_by_renumbering, "hot_tiles", 4),
    ],
)
def test_injected_bug_is_caught(monkeypatch, mutation, mix, promise):
    def iterate_violations():
        seeds = [seed for seed in range(200) if MIXES[seed % len(MIXES)] == mix]
        # Only the highest seeds reach this mutation.
        for seed in reversed(seeds) if mutation is mutations.accept_earlier_nonce else seeds:
            # The audit refuses a disk that a mutation left behind.
            with suppress(IncompleteRunError):
                yield from check_case(create_case(seed)).violations

    mutation(monkeypatch)
    assert any(violation.startswith(f"promise {promise}:") for violation in iterate_violations())


def check_rollback_of_a_leader(monkeypatch):
    """A leader returns first from a power cut, with a disk that lacks acknowledged entries.

    Its followers have not applied those, so they cannot tell that they are committed. Otherwise
    they would archive and restore them, which hides a wrong election from most random cases.
    """
    advance, has_entries = Shard.advance, Shard._has_entries_to_apply

    def advance_with_slow_followers(self, now, changed_tiles):
        self.is_stalled = 14 < now < 20.2 and not self.group.leader
        return advance(self, now, changed_tiles)

    monkeypatch.setattr(Shard, "advance", advance_with_slow_followers)
    monkeypatch.setattr(
        Shard, "_has_entries_to_apply", lambda s: not s.is_stalled and has_entries(s)
    )
    rollback = {"kind": "rollback", "target": "hottest_leader", "rollback_s": 4}
    faults = [
        rollback | {"at_s": 20, "duration_s": 0.5},
        {"kind": "crash", "target": "replicas", "count": 2, "at_s": 20.01, "duration_s": 1},
    ]
    options = {"radio": {"loss": 0}, "merge": {"send_redundant": True}, "faults": faults}
    return check_case(Case(1, "elections", ONE_GROUP, duration_s=30, drain_s=60, **options))


def test_leader_with_an_old_disk_loses_no_delta(monkeypatch):
    assert check_rollback_of_a_leader(monkeypatch).violations == []


def test_injected_vote_while_recovering_is_caught(monkeypatch):
    mutations.vote_while_recovering(monkeypatch)
    violations = check_rollback_of_a_leader(monkeypatch).violations
    assert any(violation.startswith("promise 2:") for violation in violations)
