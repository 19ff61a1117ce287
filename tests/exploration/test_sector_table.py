"""Gossip converges in small messages, and the first goals cover the box."""

import random
import zlib

import msgspec
import numpy as np
import pytest

from testbed.exploration.worlds import create_plan
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.exploration.sector_table import CLAIM_LIFETIME_S, Digest, SectorTable, Update
from tilemesh.exploration.sectors import COMPLETE, FLAG_COUNT, SEEN_OCTANTS, is_finished
from tilemesh.model.kernel import ignore_operations


def create_nodes(count, *plan_arguments):
    return [SectorTable(create_plan(*plan_arguments), ignore_operations) for _ in range(count)]


def pull_update(node, peer, focus=0, now=0):
    update = peer.answer_digest(now, node.create_request(now, 5, focus)[1])
    node.merge_update(now, update)
    return update


def create_report(node, now=0):
    return node.create_request(now, 5, 0)[0]


def test_reports_and_answers_carry_flags_between_scouts():
    first, relay, second = create_nodes(3)
    expected = (
        np.random.default_rng(1).integers(0, 1 << FLAG_COUNT, len(first.flags) - 1) & ~COMPLETE
    )
    first.flags[:-1], second.flags[:-1] = expected & 0x5555555, expected & 0xAAAAAAA
    for scout in (first, second) * 3:
        relay.merge_update(0, create_report(scout))
    for scout in (first, second) * 3:
        pull_update(scout, relay)
    for node in (first, relay, second):
        assert np.array_equal(node.flags[:-1], expected)
    assert create_report(first).pages == pull_update(first, relay).pages == b""


@pytest.mark.parametrize(("shape", "drone_count"), [((16, 16, 12), 240), ((64, 64, 16), 4000)])
def test_messages_and_memory_are_bounded(shape, drone_count):
    scout, relay = create_nodes(2, shape, drone_count, drone_count // 5)
    relay.flags[:] = 0xFFFF
    for node_id in range(drone_count):
        relay.claim_sector(0, node_id, node_id)
    assert len(msgspec.msgpack.encode(pull_update(scout, relay))) < 330
    assert all(map(is_finished, scout.flags.tolist()))
    assert scout.nbytes < 100_000


def test_reopened_sectors_stay_unexplored_despite_reports():
    relay, scout = create_nodes(2)
    relay.flags[:] = scout.flags[:] = COMPLETE | SEEN_OCTANTS
    scout.reopen_sectors([1, 9, 70])
    pull_update(scout, relay)
    assert np.flatnonzero(scout.flags < COMPLETE).tolist() == [1, 9, 70]


def test_one_exchange_tells_which_sectors_around_are_finished():
    first, relay, second = create_nodes(3, (16, 16, 12), 240, 48)
    expected = np.random.default_rng(1).random(256) < 0.5
    first.flags[:256] = expected * COMPLETE
    focus = first.grid.find_sector((32, 32, 1))
    relay.merge_update(0, first.create_request(0, 50, focus)[0])
    assert len(msgspec.msgpack.encode(pull_update(second, relay, focus))) < 120
    assert list(map(is_finished, second.flags[:256].tolist())) == expected.tolist()


def test_newest_claim_wins():
    scout, relay, other = create_nodes(3)
    reports = []
    for now, sector in ((100, 3), (104, 8)):
        scout.claim_sector(now, 5, sector)
        reports.append(create_report(scout, now))
    for report in reversed(reports):
        relay.merge_update(105, report)
    pull_update(other, relay, now=106)
    assert other.claimed_sectors[5] == 8
    assert pull_update(other, relay, now=200).claims == b""


def test_arbitrary_messages_raise_nothing():
    (node,), generator = create_nodes(1), random.Random(1)
    for _ in range(300):
        fields = [
            bytes(generator.choices([0, 0, 3, 255], k=generator.randrange(80))) for _ in range(5)
        ]
        node.merge_update(0, Update(*fields))
        node.merge_update(0, Update(*(zlib.compress(field, wbits=-9) for field in fields)))
        node.answer_digest(0, Digest(generator.randrange(2**16), fields[0], 0, 0))
    assert node.claimed_sectors.max() < node.grid.sector_count


@pytest.mark.parametrize("seed", range(12))
def test_first_goals_are_in_the_box_with_a_station_on_the_nearest_floors(seed):
    generator = random.Random(seed)
    shape = tuple(generator.choice([1, 2, 7, 20]) for _ in range(3))
    replica_count = generator.choice([3, 10, 48])
    plan = create_plan(shape, replica_count + generator.choice([1, 5, 200]), replica_count)
    goals = plan_first_goals(plan)
    assert goals.shape == (plan.drone_count + 1, 3)
    assert ((goals > 0) & (goals < np.multiply(shape, (4, 4, 3)))).all()
    floors = {plan.get_floor(z) for z in goals[1 : replica_count + 1, 2]}
    assert floors == set(range(min(replica_count, shape[2])))


@pytest.mark.parametrize("now", [65_490, 65_520, 19 * 3600, 7 * 86_400])
def test_claim_keeps_its_expiry_after_16_bits_of_seconds(now):
    scout, relay, other = create_nodes(3)
    scout.claim_sector(now, 5, 8)
    relay.merge_update(now + 1, create_report(scout, now))
    pull_update(other, relay, now=now + 20)
    assert other.claimed_sectors[5] == 8
    assert other.claim_expiry_s[5] == now + CLAIM_LIFETIME_S
