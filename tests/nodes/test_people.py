"""Reports of people on their two ways to a tablet: as alerts, and through the shards' logs."""

import itertools
import math
import random
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from scipy.spatial.distance import cdist

from testbed.findings import ROOM_GRID, THERMAL_OVERRIDES, create_report, render_room
from tilemesh.model.field.layout import CELL_COUNT, CELL_POSITIONS
from tilemesh.model.findings.reports import clear_searched_columns, decode_findings, read_findings
from tilemesh.nodes.alert_messages import AlertReceipt, PersonAlert
from tilemesh.nodes.appearance_permit import PermitIssuer
from tilemesh.nodes.feed_messages import FeedViews
from tilemesh.nodes.person_search import PersonSearch
from tilemesh.nodes.tablet.people import PersonTable
from tilemesh.protocol.messages import Outcome, Status, Submit
from tilemesh.protocol.mission import TABLET_ID, Sortie
from tilemesh.protocol.pose_error import PoseState
from tilemesh.replication.registers.messages import RegisterReply, RegisterRequest
from tilemesh.replication.registers.writes import Registers, Writer
from tilemesh.viewer.marker_numbers import BlockSequence, TabletSlot

FIGURE_COUNT = 4
"""All of the small world's."""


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
    assert later.get_numbers() == other.get_numbers() == {0: 101, 4: 102, 8: 103}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a tablet that missed a sortie numbers its people again before it hears their numbers",
)
def test_late_tablet_gives_no_second_number_to_a_person_of_an_earlier_sortie():
    first, late, report = FakeClient(1), FakeClient(2), create_report(0, 0)
    late.table = PersonTable(sortie=1)
    for client, holders in (first, Registers()), (late, Registers()):
        client.table.add_reports(0.0, [report], is_in_map=True)
        for _ in range(2):
            client.exchange_numbers(holders)
    assert late.get_numbers()[0] in (None, first.get_numbers()[0])


def test_people_after_a_recovery_get_no_number_that_only_lost_holders_knew():
    lost, moved, holders = FakeClient(1), FakeClient(2), Registers()
    BlockSequence(0, TabletSlot()).skip_blocks(moved.registers, random.Random(1))
    for x, (client, registers) in enumerate([(lost, Registers()), (moved, holders)]):
        client.table.add_reports(0.0, [create_report(4 * x, 0)])
        for _ in range(2):
            client.exchange_numbers(registers)
    assert lost.get_numbers()[0] + 1000 < moved.get_numbers()[4]


def test_person_whom_only_a_replica_has_seen_outlasts_a_wipe_after_the_receipt(start_swarm):
    swarm, report = start_swarm("swarm.navigation=explore"), create_report(-9, -9)
    swarm.run_for(20)
    search = swarm.get_node(swarm.replica_ids[0])._search
    search._detector.pop_reports = Mock(
        side_effect=itertools.chain([[report]], itertools.repeat([]))
    )
    search.deadline_s = swarm.now
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, RegisterRequest)
    swarm.run_for(10)
    assert report in [candidate.anchor for candidate in list_candidates(swarm)]
    drop_messages(swarm)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(40)
    assert report in [candidate.anchor for candidate in list_candidates(swarm)]
    assert search.is_drained


def test_refused_delta_loses_neither_its_report_nor_its_searched_floor(start_swarm, monkeypatch):
    def record_retraction(data, cells):
        kept_data = clear_searched_columns(data, cells)
        before, after = (decode_findings(item).searched_cells for item in (data, kept_data))
        retractions.append((before, before & ~after))
        return kept_data

    retractions = []
    monkeypatch.setattr("tilemesh.model.findings.reports.clear_searched_columns", record_retraction)
    swarm, refused, delivered_cells = start_swarm(*THERMAL_OVERRIDES), {}, Counter()

    def refuse_first_submit(envelope):
        """Each scout's first delta of a tile with either of them is refused."""
        submit = envelope.message
        if not isinstance(submit, Submit) or not any(findings := read_findings(submit.payload)):
            return True
        key = envelope.source, submit.tile, bool(findings.reports)
        if refused.setdefault(key, submit).delta_id != submit.delta_id:
            delivered_cells[submit.tile] |= findings.searched_cells
            return True
        outcome = Outcome(submit.delta_id, Status.STALE_BASE, submit.base_version)
        pending_outcomes.append((envelope.destination, envelope.source, outcome))
        return False

    pending_outcomes, swarm.accept_delivery = [], refuse_first_submit
    while swarm.now < 70:
        swarm.run_for(1)
        while pending_outcomes:
            swarm.inject(*pending_outcomes.pop())
    reports = {r for submit in refused.values() for r in read_findings(submit.payload).reports}
    logged_reports = list_logged_reports(swarm)
    assert len(reports) >= FIGURE_COUNT
    assert len(reports - logged_reports) < len(reports) / 2  # A tile keeps three of each person.
    assert all(any(math.dist(r.position, o.position) < 1 for o in logged_reports) for r in reports)
    shown_cells = {v.tile: read_findings(v.data).searched_cells for v in swarm.read_tablet_views()}
    for (held_cells, voided_cells), tile in itertools.product(retractions, shown_cells):
        if not held_cells & ~delivered_cells[tile]:  # The retraction was in this tile.
            shown_cells[tile] |= voided_cells
    for submit in refused.values():
        cells = read_findings(submit.payload).searched_cells
        assert not cells & ~delivered_cells[submit.tile]
        assert (cells & ~shown_cells[submit.tile]).bit_count() < 8
    assert any(submit.sample_count for submit in refused.values())


LATE_PICTURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="at 40 s, some candidates have no colour yet"
)


@pytest.mark.parametrize("duration_s", [55, pytest.param(40, marks=LATE_PICTURE)])
def test_picture_of_a_person_arrives_before_other_colour(start_swarm, monkeypatch, duration_s):
    monkeypatch.setattr(PermitIssuer, "check_permit", lambda self, now: False)
    swarm = start_swarm(*THERMAL_OVERRIDES, "building.width_m=20")
    swarm.run_for(duration_s)
    grid, points = swarm.plan.grid, []
    for row in {row.tile: row for row in swarm.read_tablet_views()}.values():
        if appearance := swarm.model.decode_view(row.data, row.quality).appearance:
            blocks = appearance.copy_blocks()
            cells = CELL_POSITIONS[blocks["site"][blocks["weights"][:, 0] > 0] % CELL_COUNT]
            points += list(grid.get_tile_origin(row.tile) + (cells + 0.5) * grid.cell_m)
    distances_m = cdist([candidate.position for candidate in list_candidates(swarm)], points)
    counts = (distances_m < 0.8).sum(axis=1)
    assert len(counts) >= FIGURE_COUNT
    assert np.median(counts) >= 6, counts  # The floor has 8 cells within that radius.
    assert len(points) < 600  # The decks and ceilings alone have 3,800.


@pytest.mark.parametrize(("shift_count", "report_count"), [(0, 1), (1, 0)])
def test_person_seen_from_an_unverified_pose_waits_for_its_verdict(shift_count, report_count):
    localizer = SimpleNamespace(is_lost=False, shift_count=0, uncertainty_m=0.2)
    context = Mock(node_id=5, plan=Mock(grid=ROOM_GRID, tablet_ids=(), sortie=Sortie()))
    context.platform = Mock(localizer=localizer, pose_state=PoseState.UNVERIFIED, boot_id=0)
    search, person = PersonSearch(context), ((3.85, -0.25, 0), (4.15, 0.25, 1.75), 31, 60)
    for index in range(6):
        assert search.add_frame(index / 2, render_room([person], index / 2 - 1)) == {}
        assert search.poll(index / 2) == []
    assert search.poll(100.0) == []
    context.platform.pose_state, localizer.shift_count = PoseState.VERIFIED, shift_count
    assert [report.radius_cm for report in search.poll(101.0)] == [20] * report_count


def test_tablet_that_missed_a_sortie_gives_none_of_its_numbers_again():
    first, late, holders = FakeClient(1), FakeClient(2), Registers()
    first.table.add_reports(0.0, [create_report(0, 0)])
    for _ in range(2):
        first.exchange_numbers(holders)
    restarted, holders = FakeClient(3), Registers()
    restarted.table, late.table = PersonTable(first.table.candidates, 1), PersonTable((), 1)
    late.table.add_reports(0.0, [create_report(8, 0)])
    for client in late, late, restarted, restarted, late:
        client.exchange_numbers(holders)
    assert late.get_numbers() == restarted.get_numbers() == {0: 101, 8: 1001}
