"""A tablet confirms marker writes before it has the records that another disk has written."""

import random
import shutil

import pytest

from testbed.viewer.clients import create_client
from testbed.viewer.markers import (
    merge_stores,
    record_copies,
    stores,  # noqa: F401
)
from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore, UnknownMarkerError
from tilemesh.viewer.clock import LiveClock

# ruff: noqa: F811


@pytest.mark.parametrize("boot_s", [200, 40], ids=["correct_clock", "slow_clock"])
@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("texts", [["urgent"], []], ids=["edit", "deletion"])
def test_write_during_a_resync_stays_beside_an_edit_that_it_has_not_seen(
    stores, boot_s, is_deleted, texts
):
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
    assert merge_stores(first, second) == texts + ["safe"] * (not is_deleted)
    assert [marker.text for marker in second.read_markers() if marker.id == 1] == texts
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
    first.update_marker(1, text="earlier")
    shutil.copy(first.directory / DATABASE_NAME, second.directory)
    AnnotationStore(first.directory).update_marker(1, text="safe")
    second.reserve_numbers(100)
    assert merge_stores(first, second) == ["safe"]


def test_copied_edit_is_not_applied_again(stores):
    first, second = stores
    second.reserve_numbers(40)
    second.update_marker(1, text="earlier")
    record_copies(second)
    second.reserve_numbers(210, is_boot=False)
    assert merge_stores(first, second) == ["safe", "earlier"]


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


def test_tablets_issue_distinct_ids_after_a_merge(stores):
    first, second = stores
    first.add_marker(70, 0, (4, 8, 0), "note", "spare in service")
    merge_stores(first, second)
    ids = [store.add_marker(80, 0, (5, 8, 0), "victim", "").id for store in stores]
    assert ids[0] != ids[1]


@pytest.mark.parametrize("seed", range(12))
def test_disks_converge_on_each_text_that_no_writer_replaced(tmp_path, seed):
    generator, directories = random.Random(seed), [tmp_path / name for name in "abc"]
    for directory in directories:
        directory.mkdir()
    stores, expected_texts = list(map(AnnotationStore, directories)), set()
    for step in range(1, 60):
        index, text = generator.randrange(3), f"<{step}>"
        store, markers = stores[index], stores[index].read_markers()
        action = generator.choice(
            ["add", "edit", "edit", "edit", "delete", "merge", "merge", "boot"]
        )
        if action == "boot" or step < 4:
            stores[index] = AnnotationStore(directories[index])
            stores[index].reserve_numbers(step)
        elif action == "merge":
            record_copies(source := generator.choice(stores))
            merge_stores(source, store)
        elif action == "add" or not markers:
            store.add_marker(step, 0, (1, 1, 0), "victim", text)
            expected_texts.add(text)
        else:
            marker = generator.choice(markers)
            expected_texts.discard(marker.text)
            if action == "delete":
                store.delete_marker(marker.id)
            else:
                store.update_marker(marker.id, text=text)
                expected_texts.add(text)
    for source, destination in 3 * [(a, b) for a in stores for b in stores if a is not b]:
        merge_stores(source, destination)
    markers = stores[0].read_markers()
    assert markers == stores[1].read_markers() == stores[2].read_markers()
    assert len({marker.id for marker in markers}) == len(markers)
    assert {marker.text for marker in markers} >= expected_texts
