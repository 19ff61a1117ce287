"""The fault model holds a loss back only while the swarm has not healed."""

from testbed.faults.cases import SPARES, Case
from testbed.faults.verdict import check_case


def test_replica_of_a_healed_swarm_is_destroyed_although_the_tablet_is_a_voter():
    fault = {"kind": "destroy", "target": "replicas", "at_s": 60, "count": 1}
    verdict = check_case(Case(1, "replacement", SPARES, faults=[fault]))
    assert verdict.counts["destroy"] == 1
    assert verdict.violations == []
