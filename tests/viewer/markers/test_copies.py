"""Saved markers outlast the tablet's disk, and no request reaches another marker."""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from testbed.browser import wait_until
from testbed.viewer.freshness import read_status, send_request
from testbed.viewer.markers import MarkerSwarm, serve_tablet
from tilemesh.nodes.tablet.store import CellChange, ChangedCell
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.registers.messages import RegisterReply, RegisterRequest
from tilemesh.replication.registers.writes import Namespace
from tilemesh.viewer.annotations import (
    AnnotationStore,
    DeletedMarkerError,
    PriorityRegion,
)
from tilemesh.viewer.marker_collection import collect_markers
from tilemesh.viewer.marker_exchange import exchange_writes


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
    swarm.wait_for_copies()
    expected = swarm.store.read_markers()
    swarm.replace_tablet_disk(earlier_path if is_rollback else None)
    assert swarm.store.read_markers() != expected
    swarm.exchange_until(lambda: swarm.store.read_markers() == expected)


def test_collection_restores_what_a_backup_of_the_tablet_lacks(swarm, tmp_path):
    deleted = swarm.add_marker("mistake")
    backup_path = shutil.copy(swarm.path, tmp_path / "backup")
    swarm.store.delete_marker(deleted.id)
    swarm.add_marker("three trapped")
    swarm.wait_for_copies()
    (victim,) = swarm.store.read_markers()
    shutil.copy(backup_path, swarm.path)
    collect_markers([swarm.mission.directory.path], swarm.mission.directory.path)
    assert swarm.store.read_markers() == [victim]


@pytest.mark.parametrize("marker_count", [1, 150])
def test_wiped_tablet_gives_no_route_before_its_markers_are_back(swarm, marker_count):
    def is_serving_routes():
        return send_request(swarm, "route?floor=0&x=4&y=4").status_code == 200

    for _ in range(marker_count):
        swarm.add_marker("助" * 500)
    swarm.wait_for_copies()
    expected = swarm.store.read_markers()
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
        swarm.add_marker("trapped")
        swarm.exchange_for(55)
        (marker,) = swarm.store.read_markers()
        swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, RegisterReply)
        swarm.replace_tablet_disk()
        swarm.exchange_for(40)
        assert read_status(swarm)["may_lack_markers"]
        swarm.accept_delivery = lambda envelope: True
        swarm.exchange_until(lambda: not read_status(swarm)["may_lack_markers"])
        assert swarm.store.read_markers() == [marker]


def list_texts(swarm):
    return sorted(v.text for marker in swarm.store.read_markers() for v in marker.list_versions())


def write_as_spare(swarm, spare):
    """Store the writes of `spare` on all holders, as another host with the tablet's id would."""
    configurations = swarm.operator_state.client.configurations
    for node_id in configurations[0].members:
        holder = swarm.get_node(node_id)._service._holder
        writes = tuple(spare.read_writes().values())
        request = RegisterRequest(0, configurations, holder._incarnation, writes=writes)
        swarm.inject(TABLET_ID, node_id, request)


@pytest.mark.parametrize(("is_retry", "is_full"), [(False, False), (True, False), (False, True)])
def test_write_that_only_replicas_hold_survives_a_concurrent_one(
    swarm, tmp_path, is_retry, is_full
):
    """The first disk returns with a write that does not know the saved one of a dead spare."""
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
        first.update_marker(marker.id, text="nobody")
        swarm.store.update_marker(marker.id, text="three trapped")
    swarm.wait_for_copies()
    swarm.replace_tablet_disk(first_path)
    if is_full:  # It reads its file, but stores nothing until it is destroyed.
        swarm.operator_state.stored_writes = swarm.store.read_writes()
        swarm.run_for(30)
        swarm.replace_tablet_disk()
    swarm.exchange_for(30)
    assert list_texts(swarm) == ["knocking"] * is_retry + ["nobody", "three trapped"]


def test_restarted_tablet_does_not_read_the_markers_that_it_has(swarm):
    for _ in range(20):
        swarm.add_marker("copied")
    swarm.wait_for_copies()
    swarm.exchange_for(10)
    swarm.add_marker("uncopied")
    swarm.restart_node(TABLET_ID)
    swarm.deliveries.clear()
    swarm.wait_for_copies()
    assert not any(reply.message.writes for reply in swarm.list_deliveries(RegisterReply))


def test_cut_off_tablet_issues_its_reserve_of_numbers_and_later_the_rest(swarm):
    swarm.exchange_for(15)
    swarm.accept_delivery = lambda envelope: TABLET_ID not in envelope[1:3]
    markers = [swarm.add_marker(str(index)) for index in range(23)]
    swarm.exchange_for(30)
    assert [marker.number for marker in markers] == [*range(1, 21), None, None, None]
    assert swarm.store.read_marker_list().uncopied_ids == [m.id for m in swarm.store.read_markers()]
    swarm.accept_delivery = lambda envelope: True
    swarm.wait_for_copies()
    assert [marker.number for marker in swarm.store.read_markers()] == list(range(1, 24))
    assert {marker.id for marker in swarm.store.read_markers()} == {m.id for m in markers}


@pytest.mark.parametrize("is_rollback", [False, True], ids=["wipe", "rollback"])
def test_number_and_revision_that_only_a_lost_disk_had_are_not_reused(swarm, tmp_path, is_rollback):
    swarm.exchange_for(15)
    note = swarm.add_marker("note")
    swarm.wait_for_copies()
    earlier_path = shutil.copy(swarm.path, tmp_path / "earlier")
    swarm.store.update_marker(note.id, text="lost")
    swarm.add_marker("lost")
    lost_note, lost = swarm.store.read_markers()
    swarm.replace_tablet_disk(earlier_path if is_rollback else None)
    swarm.add_marker("later")
    swarm.wait_for_copies()
    swarm.store.update_marker(note.id, text="other")
    other_note, later = swarm.store.read_markers()
    assert other_note.revision > lost_note.revision
    assert lost.number < later.number < 100


@pytest.mark.parametrize(("replica_count", "lost_count"), [(5, 3), (8, 4)])
def test_copies_move_on_while_their_replicas_are_lost_one_by_one(
    tmp_path, replica_count, lost_count
):
    settings = f"swarm.drones={replica_count + 1}", f"swarm.replicas={replica_count}"
    with closing(MarkerSwarm(tmp_path / "run", *settings)) as swarm:
        swarm.add_marker("trapped")
        swarm.exchange_for(40)
        for node_id in swarm.operator_state.client.configurations[-1].members[:lost_count]:
            swarm.simulator.kill_node(node_id)
            swarm.exchange_for(45)
        swarm.replace_tablet_disk()
        swarm.exchange_until(lambda: not read_status(swarm)["may_lack_markers"])
        assert list_texts(swarm) == ["trapped"]


def test_requests_from_before_a_wipe_change_no_other_marker_and_add_none(swarm):
    swarm.exchange_for(15)
    note, deleted = swarm.add_marker("note", "a"), swarm.add_marker("mistake", "b")
    swarm.store.delete_marker(deleted.id)
    swarm.wait_for_copies()
    swarm.replace_tablet_disk()
    swarm.add_marker("victim")
    swarm.store.delete_marker(note.id, note.revision)
    retry = swarm.add_marker("note", "a")
    swarm.add_marker("mistake", "b")
    swarm.wait_for_copies()
    assert list_texts(swarm) == ["note", "victim"]
    assert swarm.store.read_entry(retry.id).marker.id == note.id
    with pytest.raises(DeletedMarkerError):
        swarm.add_marker("mistake", "b")


def test_write_that_the_file_loses_before_its_quorum_is_not_answered_as_saved(swarm):
    """The swarm stands still during the requests, so no drone gets any of them."""

    def list_write_ids():
        return {i for i in swarm.store.read_writes() if i[0] != Namespace.NUMBER_BLOCK}

    swarm.exchange_for(15)
    path = f"markers/{swarm.add_marker('trapped').id}"
    swarm.wait_for_copies()
    requests = [
        ("PUT", path, {"text": "moved"}),
        ("DELETE", path, None),
        ("PUT", "priority-region", {"floor": 0, "corners": [[1, 1], [3, 3]]}),
        ("DELETE", "priority-region", None),
    ]
    with serve_tablet(swarm) as client, ThreadPoolExecutor(1) as pool:
        saved_ids = list_write_ids()
        for method, path, body in requests:
            answer = pool.submit(client.request, method, f"/api/{path}?timeout_s=1", json=body)
            wait_until(lambda: list_write_ids() - saved_ids)
            swarm.path.unlink()
            assert answer.result().status_code == 202
            wait_until(lambda: list_write_ids() == saved_ids)


def test_live_server_says_saved_only_once_a_quorum_has_the_write(swarm):
    def send_until_saved(method, path, **options):
        def get_final_response():
            response = client.request(method, f"/api/{path}?timeout_s=0", **options)
            swarm.run_for(0.5)
            return response.status_code not in (202, 503) and response

        return wait_until(get_final_response)

    marker = {"json": {"floor": 0, "position": [4, 4, 0]}, "headers": {"Idempotency-Key": "a"}}
    region = {"json": {"floor": 0, "corners": [[1, 1], [3, 3]]}}
    swarm.accept_delivery = lambda e: not (e.source == TABLET_ID and e.destination > 2)
    with serve_tablet(swarm) as client:
        for _ in range(5):
            pending = client.post("/api/markers?timeout_s=0.3", **marker)
            assert (pending.status_code, pending.json()["is_saved"]) == (202, False)
            swarm.run_for(5)
        assert client.put("/api/priority-region?timeout_s=0", **region).status_code == 202
        assert client.get("/api/markers").headers["Tilemesh-May-Be-Partial"] == "true"
        swarm.accept_delivery = lambda envelope: True
        first = send_until_saved("POST", "markers", **marker)
        assert (first.status_code, first.json()["id"]) == (201, pending.json()["id"])
        wait_until(lambda: swarm.run_for(1) or read_status(swarm)["uncopied_marker_ids"] == [])
        status_path = "/api/status?accepts_rollback=true"
        wait_until(
            lambda: swarm.run_for(1) or client.get(status_path).json()["is_priority_region_saved"]
        )
    swarm.replace_tablet_disk()
    swarm.accept_delivery = lambda envelope: envelope.destination != TABLET_ID
    with serve_tablet(swarm) as client:
        path, partial = f"markers/{first.json()['id']}", client.get("/api/markers")
        assert (partial.json(), partial.headers["Tilemesh-May-Be-Partial"]) == ([], "true")
        assert client.delete(f"/api/{path}").status_code == 503
        swarm.accept_delivery = lambda envelope: True
        assert send_until_saved("DELETE", path).status_code == 204
        wait_until(lambda: swarm.run_for(1) or swarm.get_node(TABLET_ID)._priority_tiles == {0})
        wait_until(lambda: swarm.run_for(1) or not read_status(swarm)["may_lack_markers"])
        complete = client.get("/api/markers")
        assert (complete.json(), complete.headers["Tilemesh-May-Be-Partial"]) == ([], "false")


def test_priority_region_outlasts_the_tablets_disk(swarm):
    swarm.store.write_priority_region(region := PriorityRegion(0, (1, 1), (3, 3), [0], 1.0))
    swarm.wait_for_copies()
    swarm.replace_tablet_disk()
    swarm.exchange_until(lambda: swarm.store.read_priority_region() == region)


def test_cut_off_tablet_says_that_a_spare_may_have_added_markers(swarm, tmp_path):
    swarm.exchange_for(30)
    assert not read_status(swarm)["may_lack_markers"]
    swarm.accept_delivery = lambda envelope: TABLET_ID not in envelope[1:3]
    swarm.exchange_for(30)
    (spare := AnnotationStore(tmp_path)).add_marker(swarm.now, 0, (4, 4, 0), "hazard", "gas")
    swarm.accept_delivery = lambda envelope: envelope.destination != TABLET_ID
    write_as_spare(swarm, spare)
    swarm.exchange_for(10)
    assert read_status(swarm)["may_lack_markers"]
    assert send_request(swarm, "route?floor=0&x=4&y=4").status_code == 200
    swarm.accept_delivery = lambda envelope: True
    swarm.exchange_until(lambda: not read_status(swarm)["may_lack_markers"])
    assert list_texts(swarm) == ["gas"]


def test_marker_does_not_wait_for_the_writes_of_a_large_collapse(swarm):
    swarm.exchange_for(20)
    state = swarm.operator_state
    for tile in range(1000, 1300):
        key = Namespace.CHANGED_CELLS.create_key(tile.to_bytes(4))
        state.writer.write_value(state.client.registers, key, random.Random(tile).randbytes(900))
    swarm.run_for(1)
    swarm.add_marker("trapped")
    swarm.exchange_until(lambda: not swarm.store.read_marker_list().uncopied_ids, timeout_s=10)


def test_changed_cells_outlast_the_tablets_disk(swarm):
    cells = {0: [ChangedCell(index, CellChange.FREED, 12.5) for index in range(384)]}
    swarm.run_for(10)
    swarm.get_node(TABLET_ID)._changes.add_cells(cells)
    swarm.run_for(10)
    swarm.replace_tablet_disk()
    swarm.exchange_until(lambda: swarm.get_node(TABLET_ID)._changes.changed_cells == cells)


@pytest.mark.parametrize("are_holders_silent", [False, True])
def test_mission_does_not_drain_before_the_markers_are_back(tmp_path, are_holders_silent):
    with closing(MarkerSwarm(tmp_path / "run", "duration_s=60", "drain_s=600")) as swarm:
        for index in range(60):
            swarm.add_marker(f"{index} ".ljust(500, "x"))
        swarm.wait_for_copies()
        expected, return_s = swarm.store.read_markers(), swarm.now + 150 * are_holders_silent
        swarm.replace_tablet_disk()
        swarm.accept_delivery = lambda e: e.t > return_s or not isinstance(e.message, RegisterReply)
        swarm._should_stop = lambda: exchange_writes(swarm.store, swarm.operator_state)
        assert swarm.simulator._run_mission(0.0) == "drained"
        assert swarm.store.read_markers() == expected
        assert not read_status(swarm)["may_lack_markers"]
