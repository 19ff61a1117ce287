"""When the choice of voters moves a witness."""

import pytest

from testbed.replication.fakes import create_plan
from tilemesh.replication.raft.reconfiguration import Target
from tilemesh.replication.registers.membership import create_initial_configurations
from tilemesh.replication.sharding.voter_ranking import Candidate, Situation, choose_voters

PLAN = create_plan(20, placement="across_floors")
TARGET = Target((1, 2, 3), (4, 5, 6, 7, 8))
SPREAD_FLOORS = (11, 10, 9, 8, 7, 6, 5, 4)


def choose_witnesses(costs, others, floors=SPREAD_FLOORS):
    """`costs` are those of the witnesses of `TARGET`."""
    leader, *voters = map(Candidate, range(1, 9), floors, (0, 1, 1, *costs))
    situation = Situation(leader, TARGET.members, TARGET)
    return set(choose_voters(PLAN, situation, voters + others).witnesses)


def test_distant_witnesses_that_no_quorum_needs_stay():
    assert choose_witnesses((2, 2, 2, 9, 9), [Candidate(9, 8, 2)]) == set(TARGET.witnesses)


def test_distant_witness_that_a_quorum_needs_after_a_loss_is_replaced():
    assert 9 in choose_witnesses((2, 2, 9, 9, 9), [Candidate(9, 8, 2)])


@pytest.mark.parametrize("is_landed", [True, False])
def test_crowded_witness_is_replaced_although_no_quorum_gets_nearer(is_landed):
    other, floors = Candidate(9, 2, 3, is_landed), (11, 10, 9, 7, 7, 7, 7, 4)
    assert 9 in choose_witnesses((2,) * 5, [other], floors)


def test_first_holders_of_the_registers_do_not_fly_to_the_far_floors():
    (configuration,) = create_initial_configurations(create_plan(48))
    assert min(configuration.members) > 48 - 12
