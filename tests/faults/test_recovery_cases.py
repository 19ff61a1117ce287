import pytest

from tests.faults.recovery_cases import create_recovery_case
from tests.faults.verdict import check_case


@pytest.mark.parametrize("seed", range(3))
def test_recovery_during_a_partition_breaks_no_promise(seed):
    verdict = check_case(create_recovery_case(seed))
    assert verdict.violations == []
    assert verdict.counts["approved_recoveries"] > 0
