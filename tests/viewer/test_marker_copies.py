"""Saved markers outlast the tablet's disk, and no request reaches another marker."""

import random
import shutil
from contextlib import closing

import pytest

from testbed.browser import wait_until
from testbed.viewer.freshness import read_status, send_request
from testbed.viewer.markers import MarkerSwarm, serve_tablet
from tilemesh.protocol.marker_messages import (
    CHANGE_KEY_PREFIX,
    MarkerRecord,
    MarkerRequest,
    MarkerSummary,
)
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.annotations import (
    AnnotationStore,
    DeletedMarkerError,
    UnknownMarkerError,
)
from tilemesh.viewer.marker_collection import collect_markers


@pytest.fixture
def swarm(tmp_path):
    swarm = MarkerSwarm(tmp_path / "run")
    yield swarm
    swarm.close()


@pytest.mark.parametrize("is_rollback", [False, True], ids=["wipe", "rollback"])
def test_markers_edits_and_deletions_outlast_the_tablets_disk(swarm, tmp_path, is_rollback):
    generator = random.Random(is_rollback)
    markers = [swarm.add_marker("助" * generator.choice([0, 20, 500])) for _ in range(25)]
    earlier_path = shutil.copy(swarm.path, tmp_path / "earlier")
    for marker in generator.sample(markers, 8):
        swarm.store.update_marker(marker.id, text="edited", kind="hazard")
    for marker in generator.sample(markers, 8):
        swarm.store.delete_marker(marker.id)
    swarm.add_marker("last")
    expected = swarm.store.read_markers()
    swarm.wait_for_copies()
    swarm.replace_tablet_disk(earlier_path if is_rollback else None)
    assert swarm.store.read_markers() != expected
    swarm.exchange_until(lambda: swarm.store.read_markers() == expected)


@pytest.mark.parametrize(("is_retry", "is_full"), [(False, False), (True, False), (False, True)])
def test_write_that_only_replicas_hold_survives_a_concurrent_one(
    swarm, tmp_path, is_retry, is_full
):
    """The first disk returns with a record that supersedes the copied one of a dead spare."""
    marker = swarm.add_marker("knocking")
    swarm.wait_for_copies()
    (tmp_path / "first").mkdir()
    first_path = shutil.copy(swarm.path, tmp_path / "first")
    first = AnnotationStore(tmp_path / "first", swarm.plan.mission_id)
    swarm.replace_tablet_disk()
    swarm.exchange_for(30)
    if is_retry:
        first.add_marker(5, 0, marker.position, "victim", "nobody", "draft")
        swarm.add_marker("three trapped", "draft")
    else:
        first.reserve_numbers(swarm.now)
        first.update_marker(marker.id, text="nobody")
        swarm.store.update_marker(marker.id, text="three trapped")
    swarm.wait_for_copies()
    swarm.replace_tablet_disk(first_path)
    if is_full:  # It reads its file, but stores nothing until it restarts.
        swarm.get_node(TABLET_ID).marker_backup.stored_records = swarm.store.read_records()
        swarm.run_for(30)
        swarm.restart_node(TABLET_ID)
    swarm.exchange_for(30)
    texts = sorted(marker.text for marker in swarm.store.read_markers())
    assert texts == ["knocking"] * is_retry + ["nobody", "three trapped"]


def test_collection_restores_what_a_backup_of_the_tablet_lacks(swarm, tmp_path):
    deleted = swarm.add_marker("mistake")
    backup_path = shutil.copy(swarm.path, tmp_path / "backup")
    swarm.store.delete_marker(deleted.id)
    victim = swarm.add_marker("three trapped")
    swarm.wait_for_copies()
    shutil.copy(backup_path, swarm.path)
    collect_markers([swarm.mission.directory.path], swarm.mission.directory.path)
    assert swarm.store.read_markers() == [victim]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one new marker changes the digest")
def test_restarted_tablet_does_not_read_the_markers_that_it_has(swarm):
    for _ in range(20):
        swarm.add_marker("copied")
    swarm.wait_for_copies()
    swarm.exchange_for(10)
    swarm.add_marker("uncopied")
    swarm.restart_node(TABLET_ID)
    swarm.exchange_for(20)
    assert not swarm.get_node(TABLET_ID).marker_backup.received_records


def test_marker_counts_as_uncopied_while_no_replica_is_in_reach(swarm):
    first = swarm.add_marker("first")
    swarm.wait_for_copies()
    swarm.accept_delivery = lambda envelope: TABLET_ID not in envelope[1:3]
    second = swarm.add_marker("second")
    swarm.exchange_for(5)
    assert swarm.store.read_marker_list().uncopied_ids == [second.id]
    swarm.exchange_for(25)
    assert swarm.store.read_marker_list().uncopied_ids == [first.id, second.id]
    swarm.accept_delivery = lambda envelope: True
    swarm.wait_for_copies()


def test_copies_move_on_while_their_replicas_are_lost_one_by_one(swarm):
    marker = swarm.add_marker("trapped")
    swarm.wait_for_copies()
    for node_id in list(swarm.get_node(TABLET_ID).marker_backup._holders)[:3]:
        swarm.simulator.kill_node(node_id)
        swarm.exchange_for(45)
    swarm.replace_tablet_disk()
    swarm.exchange_until(lambda: swarm.store.read_markers() == [marker])


def test_requests_from_before_a_wipe_change_no_other_marker_and_add_none(swarm):
    note, deleted = swarm.add_marker("note", "a"), swarm.add_marker("mistake", "b")
    swarm.store.delete_marker(deleted.id)
    swarm.wait_for_copies()
    swarm.replace_tablet_disk()
    victim = swarm.add_marker("victim")
    with pytest.raises(UnknownMarkerError):
        swarm.store.delete_marker(note.id, note.revision)
    retries = [swarm.add_marker("note", "a"), swarm.add_marker("mistake", "b")]
    swarm.exchange_until(lambda: swarm.store.read_markers() == [note, victim])
    with pytest.raises(DeletedMarkerError):
        swarm.add_marker("mistake", "b")
    assert swarm.add_marker("next").id > retries[1].id


def test_live_server_copies_a_marker_and_serves_it_again_after_a_wipe(swarm):
    def read_status():
        swarm.run_for(0.25)
        return client.get("/api/status?accepts_rollback=true").json()

    body = {"floor": 0, "position": [4, 4, 0], "kind": "victim"}
    with serve_tablet(swarm) as client:
        first = client.post("/api/markers", json=body).json()
        assert client.get("/api/status?accepts_rollback=true").json()["uncopied_marker_ids"] == [
            first["id"]
        ]
        wait_until(lambda: not read_status()["uncopied_marker_ids"])
    swarm.path.unlink()
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    with serve_tablet(swarm) as client:
        second = client.post("/api/markers", json=body).json()
        wait_until(lambda: read_status()["markers"] == [first, second])


def test_two_markers_with_one_id_are_both_kept(tmp_path):
    stores = [AnnotationStore(tmp_path / name) for name in ("old", "new")]
    for store in stores:
        store.directory.mkdir()
        store.add_marker(0, 0, (1, 1, 0), "victim", store.directory.name)
    stores[1].merge_records(stores[0].read_records().values(), set())
    assert [(m.id, m.text) for m in stores[1].read_markers()] == [(1, "new"), (2, "old")]


@pytest.mark.parametrize("marker_count", [1, 150])
def test_wiped_tablet_gives_no_route_before_its_markers_are_back(swarm, marker_count):
    def is_serving_routes():
        return send_request(swarm, "route?floor=0&x=4&y=4").status_code == 200

    expected = [swarm.add_marker("助" * 500) for _ in range(marker_count)]
    swarm.wait_for_copies()
    swarm.exchange_for(30)
    swarm.replace_tablet_disk()
    assert read_status(swarm)["may_lack_markers"]
    swarm.exchange_until(is_serving_routes)
    assert swarm.store.read_markers() == expected
    assert not read_status(swarm)["may_lack_markers"]


@pytest.mark.parametrize("has_radio", [False, True])
def test_missing_markers_are_announced_while_their_copies_are_out_of_reach(tmp_path, has_radio):
    fault = 'faults=[{at_s = 50, kind = "out_of_range", target = "tablet", duration_s = 60}]'
    with closing(MarkerSwarm(tmp_path / "run", *[fault] * (not has_radio))) as swarm:
        marker = swarm.add_marker("trapped")
        swarm.exchange_for(55)
        swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, MarkerSummary)
        swarm.replace_tablet_disk()
        swarm.exchange_for(40)
        assert read_status(swarm)["may_lack_markers"]
        swarm.accept_delivery = lambda envelope: True
        swarm.exchange_until(lambda: not read_status(swarm)["may_lack_markers"])
        assert swarm.store.read_markers() == [marker]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an outage hides a spare's markers")
def test_cut_off_tablet_says_that_a_spare_may_have_added_markers(swarm, tmp_path):
    swarm.exchange_for(30)
    swarm.accept_delivery = lambda envelope: TABLET_ID not in envelope[1:3]
    swarm.exchange_for(30)
    (spare := AnnotationStore(tmp_path)).add_marker(swarm.now, 0, (4, 4, 0), "hazard", "gas")
    request = MarkerRequest(tuple(spare.read_records().values()), None)
    for node_id in range(1, swarm.plan.replica_count + 1):
        swarm.get_node(node_id)._service._markers.handle_request(request, can_store=True)
    swarm.exchange_for(10)
    status = read_status(swarm)
    assert status["markers"] or status["may_lack_markers"]


def test_marker_does_not_wait_for_the_records_of_a_large_collapse(swarm):
    swarm.run_for(20)
    records = swarm.get_node(TABLET_ID)._changes.records
    for tile in range(1000, 1300):
        key = CHANGE_KEY_PREFIX + tile.to_bytes(4)
        records[key] = MarkerRecord(key, 1, random.Random(tile).randbytes(900))
    swarm.run_for(1)
    swarm.add_marker("trapped")
    swarm.exchange_until(lambda: not swarm.store.read_marker_list().uncopied_ids, timeout_s=10)


def test_tablet_with_a_full_disk_does_not_overwrite_the_copies_of_its_own_edit(swarm, tmp_path):
    """One replica returns with a spare's concurrent edit, and the tablet is destroyed later."""
    marker = swarm.add_marker("knocking")
    (tmp_path / "spare").mkdir()
    shutil.copy(swarm.path, tmp_path / "spare")
    spare = AnnotationStore(tmp_path / "spare", swarm.plan.mission_id)
    spare.reserve_numbers(10)
    spare.update_marker(marker.id, text="nobody")
    swarm.store.update_marker(marker.id, text="three trapped")
    swarm.wait_for_copies()
    holder_id = swarm.list_deliveries(MarkerSummary)[-1].source
    swarm.inject(TABLET_ID, holder_id, MarkerRequest(tuple(spare.read_records().values()), None))
    swarm.run_for(40)  # Without an exchange, the tablet stores nothing.
    swarm.replace_tablet_disk()
    swarm.exchange_for(30)
    texts = sorted(marker.text for marker in swarm.store.read_markers())
    assert texts == ["nobody", "three trapped"]
