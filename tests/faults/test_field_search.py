"""The quick part of the fault search under field conditions, and proof that it can fail."""

import pytest

from testbed.faults import mutations
from testbed.faults.field_cases import FIELD_MIXES, create_field_case
from testbed.faults.verdict import check_case


@pytest.mark.parametrize("seed", range(len(FIELD_MIXES)), ids=FIELD_MIXES)
def test_promises_and_progress_hold(seed):
    verdict = check_case(create_field_case(seed))
    assert verdict.violations == [], f"python -m testbed.faults.search --field --seeds {seed}"
    assert verdict.counts["acknowledged"] > 100


@pytest.mark.parametrize(
    ("mutation", "mix", "first_index", "check"),
    [
        (mutations.drop_slow_member, "slow_member", 9, "check_acknowledged_survives"),
        (mutations.omit_tablet_witness, "attrition", 0, "check_every_delta_resolved"),
        (mutations.write_in_one_pack, "pack", 1, "check_acknowledged_survives"),
        (mutations.launch_with_odd_voter_count, "launch", 0, "progress: no delta was acknowledged"),
        (mutations.disown_invitation, "new_member", 0, "progress: not drained"),
    ],
)
def test_search_catches_a_reverted_fix(monkeypatch, mutation, mix, first_index, check):
    """A case takes up to a minute, so the search starts at a seed that has failed `check`."""
    mutation(monkeypatch)
    seeds = range(FIELD_MIXES.index(mix), 90, len(FIELD_MIXES))
    cases = map(create_field_case, (*seeds[first_index:], *seeds[:first_index]))
    violations = (violation for case in cases for violation in check_case(case).violations)
    assert any(violation.startswith(check) for violation in violations)
