"""The fixed, quick part of the fault search, and proof that the search can fail."""

import pytest

from tests.faults import plants
from tests.faults.cases import MIXES, create_case
from tests.faults.verdict import check_case


@pytest.mark.parametrize("seed", range(len(MIXES)))
def test_promises_and_progress_hold(seed):
    verdict = check_case(create_case(seed))
    assert verdict.violations == [], f"python -m tests.faults.search --seeds {seed}"
    assert verdict.counts["acknowledged"] > 0


def test_seed_reproduces_its_run(tmp_path):
    histories = []
    for directory in (tmp_path / "first", tmp_path / "second"):
        check_case(create_case(2), directory)
        histories.append({path.name: path.read_bytes() for path in directory.glob("history/*")})
    assert histories[0] == histories[1] != {}


@pytest.mark.parametrize(
    ("plant", "mix", "promise"),
    [
        (plants.skip_duplicate_check, "hot_tiles", 2),
        (plants.check_age_before_duplicate, "hot_tiles", 2),
        (plants.acknowledge_one_copy, "elections", 1),
        (plants.acknowledge_inherited_entry, "slow_applies", 1),
        (plants.ignore_restart_after_commit, "slow_applies", 1),
        (plants.skip_fsync, "elections", 1),
        (plants.vote_while_recovering, "elections", 2),
        (plants.read_below_version, "elections", 3),
        (plants.rebase_by_renumbering, "hot_tiles", 4),
    ],
)
def test_planted_bug_is_caught(monkeypatch, plant, mix, promise):
    plant(monkeypatch)
    seeds = (seed for seed in range(200) if MIXES[seed % len(MIXES)] == mix)
    violations = (
        violation for seed in seeds for violation in check_case(create_case(seed)).violations
    )
    assert any(violation.startswith(f"promise {promise}:") for violation in violations)
