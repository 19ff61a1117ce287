import pytest

from testbed.faults import mutations
from testbed.faults.recovery_cases import create_recovery_case
from testbed.faults.verdict import check_case


@pytest.mark.parametrize("seed", range(3))
def test_recovery_during_a_partition_breaks_no_promise(seed):
    verdict = check_case(create_recovery_case(seed))
    assert verdict.violations == []
    assert verdict.counts["approved_recoveries"] > 0


def test_search_catches_deltas_that_are_not_restored(monkeypatch):
    mutations.skip_restoration(monkeypatch)
    verdicts = (check_case(create_recovery_case(seed)) for seed in range(10))
    violations = (violation for verdict in verdicts for violation in verdict.violations)
    assert any(violation.startswith("check_acknowledged_survives") for violation in violations)
