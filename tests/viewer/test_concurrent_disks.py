"""A tablet confirms marker writes before it has the records that another disk has written."""

import shutil

import pytest

from tests.viewer.test_api import create_client
from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore, UnknownMarkerError
from tilemesh.viewer.clock import LiveClock


@pytest.fixture
def stores(tmp_path):
    """Two disks with marker 1. The first has restarted at 60 s since, and has edited it."""
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
    first, second = AnnotationStore(tmp_path / "first"), AnnotationStore(tmp_path / "second")
    first.add_marker(30, 0, (1, 1, 0), "victim", "one person")
    shutil.copy(first.directory / DATABASE_NAME, second.directory)
    first.reserve_numbers(60)
    first.update_marker(1, text="safe")
    record_copies(first)
    return first, second


def record_copies(store):
    store.merge_records([], frozenset(store.read_records().values()))


def merge_stores(source, destination):
    destination.merge_records(source.read_records().values(), frozenset())
    return [marker.text for marker in destination.read_markers()]


@pytest.mark.parametrize("boot_s", [200, 40], ids=["correct_clock", "slow_clock"])
@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("texts", [["urgent"], []], ids=["edit", "deletion"])
def test_write_during_a_resync_replaces_the_earlier_ones(stores, boot_s, is_deleted, texts):
    first, second = stores
    if is_deleted:
        first.delete_marker(1)
        record_copies(first)
    second.reserve_numbers(boot_s)
    if texts:
        second.update_marker(1, text=texts[0])
    else:
        second.delete_marker(1)
    second.reserve_numbers(210, is_boot=False)
    assert merge_stores(first, second) == texts
    merge_stores(second, first)
    assert first.read_markers() == second.read_markers()


def test_unknown_id_is_refused_until_the_resync_ends(stores):
    first, second = stores
    marker = first.add_marker(70, 0, (1, 1, 0), "victim", "")
    second.reserve_numbers(3)
    with pytest.raises(UnknownMarkerError):
        second.delete_marker(marker.id)
    second.end_resync()
    assert not second.update_marker(marker.id + 1, text="")


def test_edits_of_unknown_order_are_both_kept(stores):
    first, second = stores
    second.update_marker(1, text="urgent")
    second.reserve_numbers(100, is_boot=False)
    assert merge_stores(first, second) == ["safe", "urgent"]


def test_uncopied_edit_of_a_restored_disk_stays_superseded(stores):
    first, second = stores
    second.update_marker(1, text="earlier")
    second.reserve_numbers(100)
    assert merge_stores(first, second) == ["safe"]


def test_copied_edit_is_not_applied_again(stores):
    first, second = stores
    second.reserve_numbers(40)
    second.update_marker(1, text="earlier")
    record_copies(second)
    assert merge_stores(first, second) == ["safe"]


def test_resumed_server_waits_for_its_node(run_directory):
    client = create_client(run_directory, clock=(clock := LiveClock()))
    assert client.get("/api/status").status_code == 200
    clock._resumed_s = float("inf")  # It stays within the delay on a slow machine too.
    assert client.get("/api/status").status_code == 503
    assert client.get("/api/status?accepts_rollback=true").json()["may_lack_markers"]


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("index", [0, 1], ids=["first_id", "retry_id"])
def test_both_ids_of_a_retried_marker_reach_it(stores, is_edited, index):
    stores[1].reserve_numbers(100)
    ids = [store.add_marker(70, 0, (2, 2, 0), "hazard", "gas", "key").id for store in stores]
    if is_edited:
        stores[1].update_marker(ids[1], text="gas")
    merge_stores(*stores)
    stores[1].end_resync()
    assert stores[1].update_marker(ids[index], text="fire")
    assert merge_stores(*stores) == ["safe", "fire"]
    stores[1].delete_marker(ids[index])
    assert merge_stores(*stores) == ["safe"]


def test_height_that_no_export_can_hold_is_refused(run_directory):
    client, marker = create_client(run_directory), {"floor": 0, "position": [4, 4, 1e39]}
    assert client.post("/api/markers", json=marker).status_code == 422
    assert client.put("/api/markers/1", json=marker).status_code == 422


@pytest.mark.parametrize("texts", [["nobody"], []], ids=["edit", "deletion"])
def test_write_during_an_earlier_boots_resync_does_not_replace_a_later_edit(stores, texts):
    first, second = stores
    second.reserve_numbers(70)
    if texts:
        second.update_marker(1, text=texts[0])
    else:
        second.delete_marker(1)
    first.reserve_numbers(100)
    first.update_marker(1, text="urgent")
    record_copies(first)
    second.reserve_numbers(200)
    assert merge_stores(first, second) == ["urgent", *texts]
