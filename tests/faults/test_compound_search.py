"""The quick part of the search over compound faults, and proof that it can fail."""

import pytest

from testbed.faults import mutations
from testbed.faults.compound_cases import COMPOUND_MIXES, create_compound_case
from testbed.faults.verdict import check_case

FAULT_COUNTERS = {
    "damaged_records": "damaged_records",
    "full_disks": "full_disks",
    "overlapping_outages": "destroy",
    "lost_quorum": "approved_recoveries",
    "damaged_logs": "damaged_records",
}


@pytest.mark.parametrize("seed", range(len(COMPOUND_MIXES)), ids=COMPOUND_MIXES)
def test_promises_and_progress_hold(seed):
    verdict = check_case(create_compound_case(seed))
    assert verdict.violations == [], f"python -m testbed.faults.search --compound --seeds {seed}"
    assert min(verdict.counts["acknowledged"], verdict.counts[FAULT_COUNTERS[COMPOUND_MIXES[seed]]])


@pytest.mark.parametrize(
    ("mutation", "mix", "message"),
    [
        (mutations.skip_scrubbing, "damaged_records", "cannot be read"),
        (mutations.truncate_at_corrupt_entry, "damaged_logs", "is on no replica"),
        (mutations.stop_tablet_on_full_disk, "full_disks", "check_no_node_stopped"),
        (mutations.omit_reserves, "overlapping_outages", "progress: not drained"),
        (mutations.ignore_recovery, "lost_quorum", "progress: not drained"),
    ],
)
def test_search_catches_a_reverted_fix(monkeypatch, mutation, mix, message):
    mutation(monkeypatch)
    cases = map(create_compound_case, range(COMPOUND_MIXES.index(mix), 50, len(COMPOUND_MIXES)))
    assert any(message in violation for case in cases for violation in check_case(case).violations)
