"""Saved writes reach every complete read, while holders and tablets fail."""

import math
from collections import Counter

import pytest

from testbed.replication.registers import (
    Cluster,
    create_plan,
    run_random_incident,
    run_random_mission,
    run_random_recoveries,
)
from tilemesh.replication.registers import client
from tilemesh.replication.registers.membership import (
    HOLDER_COUNT,
    Candidate,
    create_initial_configurations,
    select_holders,
)
from tilemesh.replication.registers.messages import Configuration, HolderAnnouncement
from tilemesh.replication.registers.session import Session
from tilemesh.replication.registers.writes import Namespace, Registers, Write
from tilemesh.viewer import annotations, number_agreement
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.marker_numbers import BlockSequence
from tilemesh.viewer.sortie_coverage import SortieCoverage, SortieSchedule


def add_marker(cluster, text, index=0):
    return cluster.tablets[index].store.add_marker(cluster.now, 0, (1, 1, 0), "victim", text)


def list_markers(cluster, index=0):
    return [(m.text, m.is_saved) for m in cluster.tablets[index].store.read_markers()]


def get_members(cluster):
    return cluster.tablets[0].client.configurations[-1].members


def has_read(cluster):
    return cluster.tablets[0].client.state.read_at > -math.inf


@pytest.mark.parametrize("first_seed", [0, 4])
def test_no_saved_text_is_lost_and_no_replaced_text_returns(first_seed):
    counts = sum(map(run_random_mission, range(first_seed, first_seed + 4)), Counter())
    events = "saved", "conflicts", "epochs", "crash", "wipe", "rollback", "destroy"
    assert all(counts[event] for event in events)


MUTATIONS = {
    "restarted holders vote": (Session, "is_verified", property(lambda _: True)),
    "one holder is a quorum": (client.RegisterClient, "_has_quorum", lambda _, __, s, ___: bool(s)),
    "unfetched writes count as read": (client, "_is_operator_state_read", lambda s: s.is_listed),
    "a higher sum supersedes": (
        Write,
        "supersedes",
        lambda a, b: sum(dict(a.version).values()) > sum(dict(b.version).values()),
    ),
    "a boot keeps its disk's numbers": (
        AnnotationStore,
        "_get_number_pool",
        lambda _, content: content.settings.number_pool,
    ),
}


@pytest.mark.parametrize("name", MUTATIONS)
def test_search_finds_a_mutation(name, monkeypatch):
    monkeypatch.setattr(*MUTATIONS[name])
    with pytest.raises(AssertionError, match=r"incomplete read|is lost|number|revision"):
        list(map(run_random_mission, range(20)))


def test_tablet_names_each_earlier_sortie_whose_saved_writes_it_lacks():
    counts = sum(map(run_random_incident, range(10)), Counter())
    assert all(counts[event] for event in ("partial", "complete", "covered"))


def test_certificate_of_an_earlier_sortie_waits_for_the_writes_that_it_covers():
    coverage, schedule = SortieCoverage(covered_numbers=frozenset({0})), SortieSchedule(1, (0,))
    registers = Registers([write := Write(Namespace.FINDING_STATE.create_key(b"1"), (), b"")])
    coverage.exchange_certificates(schedule, registers, set(), 10.0)
    assert not registers.list_keys(Namespace.SORTIE_CERTIFICATE)
    coverage.exchange_certificates(schedule, registers, {write.compute_id()}, 11.0)
    assert registers.list_keys(Namespace.SORTIE_CERTIFICATE)


SORTIE_MUTATIONS = {
    "no sortie is missing": (AnnotationStore, "_list_missing_sorties", lambda *_: []),
    "a closed sortie confirms": (annotations, "select_confirmable_ids", lambda _, __, ids: ids),
}


@pytest.mark.parametrize("name", SORTIE_MUTATIONS)
def test_search_over_sorties_finds_a_mutation(name, monkeypatch):
    monkeypatch.setattr(*SORTIE_MUTATIONS[name])
    with pytest.raises(AssertionError, match="missed sortie"):
        list(map(run_random_incident, range(40)))


def test_no_number_is_repeated_or_changed_after_recoveries():
    assert sum(map(run_random_recoveries, range(3)), Counter())["recoveries"]


def test_search_over_recoveries_finds_that_no_blocks_are_skipped(monkeypatch):
    monkeypatch.setattr(BlockSequence, "skip_blocks", lambda *_: None)
    with pytest.raises(AssertionError, match=r"^number"):
        list(map(run_random_recoveries, range(10)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only former holders have it")
def test_marker_keeps_its_number_after_a_move_and_a_wipe_of_its_tablet():
    run_random_recoveries(10)


def test_search_finds_a_number_that_is_final_without_agreement(monkeypatch):
    monkeypatch.setattr(annotations, "FIRST_ROUND", number_agreement.FINAL_ROUND)
    with pytest.raises(AssertionError, match="other number"):
        list(map(run_random_mission, range(20)))


@pytest.mark.parametrize("delay_s", [0, 3, 100])
@pytest.mark.parametrize("isolated_ids", [set(), {0}])
def test_later_sortie_saves_markers_without_two_holders_that_never_answer(delay_s, isolated_ids):
    """The other holders are switched on `delay_s` after the launch, one by one."""
    cluster = Cluster(1, replica_count=5)
    cluster.start_sortie(math.inf, [tablet.file for tablet in cluster.tablets])
    cluster.holders, cluster.isolated_ids = {}, isolated_ids
    add_marker(cluster, "trapped", index=1)
    for node_id in (2, 3, 5):
        cluster.run_for(delay_s)
        cluster.start_holder(node_id, cluster.databases[node_id])
    cluster.run_for(25)
    assert list_markers(cluster, 1) == [("trapped", True)]


@pytest.mark.parametrize("node_ids", [(1, 1, 2, 3), (1, 2, 2, 1, 3, 4)])
def test_later_sortie_saves_markers_if_a_holder_restarts_before_a_majority_is_on(node_ids):
    cluster = Cluster(1, replica_count=5)
    cluster.start_sortie(math.inf, [tablet.file for tablet in cluster.tablets])
    cluster.holders = {}
    add_marker(cluster, "trapped")
    for node_id in node_ids:
        cluster.start_holder(node_id, cluster.databases[node_id])
        cluster.run_for(25)
    assert list_markers(cluster) == [("trapped", True)]


@pytest.mark.parametrize("has_launch_disk", [False, True])
def test_holder_that_loses_its_disk_in_a_later_sortie_completes_no_read(has_launch_disk):
    """It restarts with a clock that is before the launch."""
    cluster = Cluster(1, replica_count=3, loss=0)
    cluster.start_sortie(math.inf, [tablet.file for tablet in cluster.tablets], delay_s=1000)
    cluster.run_for(5)
    cluster.isolated_ids = {3, 2000}
    add_marker(cluster, "trapped")
    cluster.run_for(3)
    assert list_markers(cluster) == [("trapped", True)]
    cluster.restart_tablet(0)
    database = cluster.create_launch_database(1) if has_launch_disk else cluster.create_database()
    cluster.start_holder(1, database)
    cluster.isolated_ids = {2, 2000}
    cluster.run_for(60)
    assert not has_read(cluster)


@pytest.mark.parametrize(
    "has_launch_disk",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="a restored launch disk and holders that no tablet has reached look unused",
            ),
        ),
    ],
)
def test_lost_disk_beside_a_holder_that_was_never_reached_completes_no_read(has_launch_disk):
    cluster = Cluster(1, replica_count=3, loss=0)
    cluster.start_sortie(math.inf, [tablet.file for tablet in cluster.tablets])
    cluster.isolated_ids = {3, 2000}
    add_marker(cluster, "trapped")
    cluster.run_for(5)
    cluster.restart_tablet(0)
    database = cluster.create_launch_database(1) if has_launch_disk else cluster.create_database()
    cluster.start_holder(1, database)
    cluster.isolated_ids = {2, 2000}
    cluster.run_for(60)
    assert not has_read(cluster)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="once the holders are stranded, the tablets' disks are the only copies",
)
def test_saved_marker_outlasts_all_tablets_disks_between_sorties():
    cluster = Cluster(1, loss=0)
    empty_files = [tablet.file.create_copy() for tablet in cluster.tablets]
    add_marker(cluster, "trapped")
    cluster.run_for(20)
    cluster.start_sortie(math.inf, empty_files)
    cluster.run_for(30)
    assert list_markers(cluster) == [("trapped", True)]


@pytest.mark.parametrize("round_trip_s", [6, 7])
def test_lost_holder_is_replaced_over_slow_paths(round_trip_s):
    cluster = Cluster(1, loss=0)
    cluster.run_for(25)
    cluster.delay_s = round_trip_s / 2 - 0.25
    del cluster.holders[lost_id := get_members(cluster)[0]]
    cluster.run_for(120)
    (configuration,) = cluster.tablets[0].client.configurations
    assert lost_id not in configuration.members


def test_lost_frames_void_no_offer_of_a_recovery():
    cluster = Cluster(1, replica_count=5, loss=0)
    cluster.run_for(20)
    del cluster.holders[1], cluster.holders[2], cluster.holders[3]
    cluster.run_for(90)
    recovery_id, cluster.isolated_ids = cluster.tablets[0].client.recovery_id, {4}
    cluster.run_for(14)
    cluster.isolated_ids = set()
    cluster.run_for(8)
    assert cluster.tablets[0].client.recovery_id == recovery_id is not None


def test_wiped_holders_do_not_complete_a_read():
    cluster = Cluster(1, replica_count=5, loss=0)
    cluster.isolated_ids = {4, 5, 2000}
    add_marker(cluster, "trapped")
    cluster.run_for(10)
    assert list_markers(cluster) == [("trapped", True)]
    cluster.restart_tablet(0)
    for node_id in (1, 2):
        cluster.start_holder(node_id, cluster.create_database())
    cluster.isolated_ids = {3, 2000}
    cluster.run_for(60)
    assert not has_read(cluster)
    cluster.isolated_ids = {2000}
    cluster.run_for(10)
    assert has_read(cluster)
    assert list_markers(cluster) == [("trapped", True)]


def test_writes_are_saved_again_after_every_node_has_restarted():
    cluster = Cluster(1)
    cluster.run_for(20)
    for node_id, database in list(cluster.databases.items()):
        cluster.start_holder(node_id, database)
    for index, tablet in enumerate(cluster.tablets):
        cluster.restart_tablet(index, tablet.file)
    add_marker(cluster, "trapped")
    cluster.run_for(60)
    assert list_markers(cluster, 1) == [("trapped", True)]
    assert all(cluster.holders[node_id]._is_verified for node_id in get_members(cluster))


def test_wiped_tablets_find_the_holders_after_all_first_ones_are_destroyed():
    cluster = Cluster(1)
    add_marker(cluster, "trapped")
    for node_id in get_members(cluster):
        cluster.run_for(50)
        del cluster.holders[node_id]
    for index in range(2):
        cluster.restart_tablet(index)
    cluster.run_for(30)
    assert has_read(cluster)
    assert list_markers(cluster) == [("trapped", True)]


@pytest.mark.parametrize("seed", range(5))
def test_five_replicas_outlast_a_crash_and_two_destructions_within_18_s(seed):
    cluster = Cluster(seed, replica_count=5, loss=0.05)
    cluster.run_for(45 + seed)
    del cluster.holders[2], cluster.holders[3]
    cluster.run_for(18)
    del cluster.holders[5]
    cluster.start_holder(2, cluster.databases[2])
    add_marker(cluster, "trapped")
    cluster.run_for(40)
    assert list_markers(cluster, 1) == [("trapped", True)]
    assert get_members(cluster) == (1, 2, 4)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("replica_count", "restart_count"), [(3, 1), (3, 2), (5, 2), (5, 4)])
def test_restarts_long_after_the_loss_of_a_holder_without_a_spare_cost_only_time(
    replica_count, restart_count, seed
):
    cluster = Cluster(seed, replica_count)
    add_marker(cluster, "earlier")
    cluster.run_for(20)
    del cluster.holders[2]
    cluster.run_for(90)
    for node_id in list(cluster.holders)[:restart_count]:
        cluster.start_holder(node_id, cluster.databases[node_id])
    cluster.restart_tablet(0)
    add_marker(cluster, "later")
    cluster.run_for(60)
    assert list_markers(cluster) == [("earlier", True), ("later", True)]
    cluster.start_holder(2, cluster.create_database())
    cluster.run_for(90)
    assert len(get_members(cluster)) == replica_count


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("replica_count", "lost_count"), [(5, 3), (12, 3), (12, 5)])
def test_operator_replaces_holders_that_have_lost_their_majority(replica_count, lost_count, seed):
    cluster = Cluster(seed, replica_count)
    add_marker(cluster, "earlier", index=1)
    cluster.run_for(20)
    for node_id in get_members(cluster)[:lost_count]:
        del cluster.holders[node_id]
    if lost_count < HOLDER_COUNT:
        cluster.restart_tablet(0)
    add_marker(cluster, "later")
    cluster.run_for(120)
    assert list_markers(cluster)[1] == ("later", False)
    tablet_client = cluster.tablets[0].client
    tablet_client.approved_ids = {tablet_client.recovery_id}
    cluster.run_for(60)
    assert [tablet.client.recovery_id for tablet in cluster.tablets] == [None, None]
    for index in range(2):
        cluster.restart_tablet(index)
    cluster.run_for(40)
    assert has_read(cluster)
    assert list_markers(cluster) == [("earlier", True), ("later", True)]


@pytest.mark.parametrize("isolated_ids", [{0}, {0, 1, 2}])
def test_outage_needs_no_recovery_and_voids_its_offer(isolated_ids):
    cluster = Cluster(1, replica_count=5)
    cluster.run_for(20)
    cluster.isolated_ids, tablet_client, offered_ids = isolated_ids, cluster.tablets[0].client, []
    cluster.run_for(120)
    assert (tablet_client.recovery_id is None) == (len(isolated_ids) == 1)
    earlier_id, cluster.isolated_ids = tablet_client.recovery_id, set()
    for _ in range(60):
        cluster.run_for(1)
        offered_ids.append(tablet_client.recovery_id)
    assert set(offered_ids) <= {earlier_id, None}
    tablet_client.approved_ids, cluster.isolated_ids = {earlier_id}, {0, 1, 2}
    cluster.run_for(120)
    assert tablet_client.recovery_id not in (None, earlier_id)


def test_reply_from_before_a_holders_installation_completes_no_read():
    cluster = Cluster(1, loss=0)
    cluster.run_for(20)
    add_marker(cluster, "trapped")
    cluster.run_for(20)
    cluster.restart_tablet(0)
    cluster.isolated_ids = {*get_members(cluster), 2000}
    reader, members = cluster.tablets[0].client, (8, 9, 10)
    for node_id in members:
        cluster.holders[node_id]._is_verified = True  # As after an earlier configuration.
    reader._selected_ids = members
    cluster.run_for(2)
    announcement = HolderAnnouncement((Configuration(1, members),))
    reader.handle_message(cluster.now, members[0], announcement)
    reader.poll(cluster.now)
    assert all(reader._sessions[node_id].is_verified for node_id in members)
    assert not has_read(cluster)


@pytest.mark.parametrize("seed", range(3))
def test_holders_are_replaced_and_verified_while_writes_never_pause(seed):
    cluster = Cluster(seed, loss=0.1)
    cluster.run_for(20)
    destroyed_id, wiped_id = get_members(cluster)[:2]
    del cluster.holders[destroyed_id]
    cluster.start_holder(wiped_id, cluster.create_database())
    for index in range(80):
        add_marker(cluster, str(index), index % 2)
        cluster.run_for(0.5)
    (configuration,) = cluster.tablets[0].client.configurations
    assert destroyed_id not in configuration.members
    assert all(cluster.holders[node_id]._is_verified for node_id in configuration.members)


def test_corrupt_record_is_restored_and_its_holder_does_not_vote_meanwhile():
    cluster = Cluster(1, replica_count=3, loss=0)
    cluster.isolated_ids = {3, 2000}
    add_marker(cluster, "trapped")
    cluster.run_for(10)
    cluster.databases[1].execute("UPDATE markers SET record = zeroblob(20) WHERE slot = 2")
    cluster.restart_tablet(0)
    cluster.isolated_ids = {2, 2000}
    cluster.run_for(40)
    assert not has_read(cluster)
    cluster.isolated_ids = {2000}
    cluster.run_for(40)
    cluster.restart_tablet(0)
    cluster.isolated_ids = {2, 2000}
    cluster.run_for(10)
    assert list_markers(cluster) == [("trapped", True)]


def test_holders_with_full_disks_confirm_nothing_and_are_replaced(monkeypatch):
    cluster = Cluster(1, loss=0)
    cluster.run_for(10)
    full_ids = get_members(cluster)[:2]
    for holder in map(cluster.holders.get, full_ids):
        execute = holder._execute_request
        monkeypatch.setattr(holder, "_execute_request", lambda r, _, f=execute: f(r, False))
    cluster.isolated_ids = {get_members(cluster)[2]}
    add_marker(cluster, "trapped")
    cluster.run_for(30)
    assert list_markers(cluster) == [("trapped", False)]
    cluster.isolated_ids = set()
    cluster.run_for(60)
    assert list_markers(cluster) == [("trapped", True)]
    assert set(full_ids).isdisjoint(get_members(cluster))


def test_traffic_does_not_grow_with_the_swarm():
    def measure_bytes(replica_count):
        cluster = Cluster(1, replica_count, loss=0)
        cluster.run_for(30)
        start_bytes = cluster.counts["bytes"]
        add_marker(cluster, "x" * 500)
        cluster.run_for(30)
        assert list_markers(cluster, 1) == [("x" * 500, True)]
        return cluster.counts["bytes"] - start_bytes

    assert measure_bytes(200) < 1.2 * measure_bytes(HOLDER_COUNT)


def test_holders_are_the_nearest_replicas_of_which_no_floor_has_a_majority():
    candidates = [Candidate(node_id, node_id // 10, node_id) for node_id in range(1, 60)]
    assert select_holders(create_plan(59), candidates) == (1, 2, 10, 11, 20)


@pytest.mark.parametrize(
    ("hosts", "expected"),
    [
        ((0, 0, 0, 0, 0, 0), (1, 2, 3, 4, 5)),
        ((0, 0, 0, 0, 0, 1), (1, 6)),
        ((0, 0, 1, 1, 2, 2), (1, 3, 4, 5, 6)),
    ],
)
def test_every_majority_includes_another_host_than_the_tablets(hosts, expected):
    plan = create_plan(6, node_hosts=(0, *hosts) + (0,) * 2000)
    assert create_initial_configurations(plan)[0].members == expected
