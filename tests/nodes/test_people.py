"""Reports of people on their two ways to a tablet: as alerts, and through the shards' logs."""

import math
import random

import numpy as np
import pytest

from testbed.findings import THERMAL_OVERRIDES, create_report
from tilemesh.model.findings.reports import decode_findings
from tilemesh.nodes.alert_messages import AlertReceipt, PersonAlert
from tilemesh.nodes.feed_messages import FeedViews
from tilemesh.nodes.tablet.people import PersonTable
from tilemesh.protocol.messages import Submit
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.registers.messages import RegisterReply
from tilemesh.replication.registers.writes import Registers, Writer

FIGURE_COUNT = 3
"""Of the small world's four. No flight comes near enough for the last to fill four pixels."""


def list_candidates(swarm):
    return swarm.get_node(TABLET_ID)._people.candidates


def count_found_figures(swarm):
    positions = [candidate.position for candidate in list_candidates(swarm)]
    figures = swarm.world.building.figures
    return sum(any(math.dist(figure, p) <= 1 for p in positions) for figure in figures)


def list_logged_reports(swarm):
    reports = set()
    for node_id in swarm.replica_ids:
        service = swarm.get_node(node_id)._service
        for tile in filter(service.get_tile_version, range(swarm.plan.grid.tile_count)):
            reports.update(decode_findings(service.load_state(tile).findings).reports)
    return reports


def drop_messages(swarm, *message_types):
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, message_types)


def test_alerts_list_people_while_no_shard_takes_a_write(start_swarm):
    swarm = start_swarm(*THERMAL_OVERRIDES)
    drop_messages(swarm, Submit, AlertReceipt)
    swarm.run_for(35)
    candidates = list(list_candidates(swarm))
    assert count_found_figures(swarm) == FIGURE_COUNT
    assert sorted(c.number for c in candidates) == list(range(1, len(candidates) + 1))
    assert not any(candidate.is_in_map for candidate in candidates)
    alerted = [
        r for envelope in swarm.list_deliveries(PersonAlert) for r in envelope.message.reports
    ]
    assert len(alerted) > 2 * len(set(alerted))
    assert sorted(r for candidate in candidates for r in candidate.reports) == sorted(set(alerted))

    drop_messages(swarm)
    swarm.drain()
    assert all(candidate.is_in_map for candidate in list_candidates(swarm))
    assert [c.anchor for c in list_candidates(swarm)[: len(candidates)]] == [
        c.anchor for c in candidates
    ]


@pytest.mark.parametrize("lost_type", [FeedViews, RegisterReply])
def test_wiped_tablet_gets_its_people_back_by_either_way(start_swarm, lost_type):
    swarm = start_swarm(*THERMAL_OVERRIDES, "duration_s=30")
    drop_messages(swarm, PersonAlert)
    swarm.run_for(50)
    numbers = {candidate.number: candidate.anchor for candidate in list_candidates(swarm)}
    assert count_found_figures(swarm) == FIGURE_COUNT
    assert None not in numbers
    assert {r for c in list_candidates(swarm) for r in c.reports} >= list_logged_reports(swarm)

    drop_messages(swarm, PersonAlert, lost_type)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    assert list_candidates(swarm) == []
    swarm.wait_until(lambda: len(list_candidates(swarm)) == len(numbers))
    drop_messages(swarm, PersonAlert)
    swarm.wait_until(lambda: all(candidate.number for candidate in list_candidates(swarm)))
    assert {c.number: c.anchor for c in list_candidates(swarm)} == numbers


def test_reports_of_one_body_join_and_those_of_another_floor_do_not():
    table = PersonTable()
    reports = [create_report(5, 5), create_report(6.2, 5, drone=6), create_report(5, 5, 3.15)]
    table.add_reports(1.0, [*reports, create_report(8, 5), *reports])
    assert [len(candidate.reports) for candidate in table.candidates] == [2, 1, 1]
    assert table.candidates[0].position == pytest.approx((5.6, 5, 0.15))


class FakeClient:
    """Its holders save a write when the test exchanges it."""

    def __init__(self, seed):
        self.registers, self.saved_ids = Registers(), set()
        self.table, self._writer = PersonTable(), Writer(random.Random(seed))

    def is_saved(self, now, write_id):
        return write_id in self.saved_ids

    def exchange_numbers(self, holders=None):
        if holders:
            for source, target in (self.registers, holders), (holders, self.registers):
                for write in list(source.writes.values()):
                    target.merge_write(write)
            self.saved_ids = set(holders.writes)
        self.table.exchange_numbers(0.0, self, self._writer, is_directing=True)

    def get_numbers(self):
        return {round(c.position[0]): c.number for c in self.table.candidates}


@pytest.mark.parametrize("seed", range(20))
def test_two_directing_tablets_never_give_one_number_to_two_people(seed):
    generator, holders = np.random.default_rng(seed), Registers()
    clients, owners = [FakeClient(1), FakeClient(2)], {}
    for step in range(120):
        client = clients[generator.integers(2)]
        if step < 40:
            report = create_report(4 * generator.integers(6), 0, observed_s=step)
            client.table.add_reports(0.0, [report])
        client.exchange_numbers(holders if generator.random() < 0.6 else None)
        for x, number in client.get_numbers().items():
            assert number is None or owners.setdefault(number, x) == x
    assert clients[0].get_numbers() == clients[1].get_numbers()
    assert None not in clients[0].get_numbers().values()


def test_number_is_shown_only_once_saved_and_is_written_to_new_holders():
    client = FakeClient(1)
    client.table.add_reports(0.0, [create_report(0, 0), create_report(4, 0)])
    client.exchange_numbers()
    assert client.get_numbers() == {0: None, 4: None}
    client.exchange_numbers(Registers())
    later, other, holders = FakeClient(2), FakeClient(3), Registers()
    later.table = PersonTable(client.table.candidates)
    later.table.add_reports(0.0, [create_report(8, 0)])
    for item in later, later, other:
        item.exchange_numbers(holders)
    assert later.get_numbers() == other.get_numbers() == {0: 1, 4: 2, 8: 3}
