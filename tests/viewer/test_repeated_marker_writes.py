"""Writes that a client repeats on a second disk, and superseded records that arrive again."""

import pytest

from testbed.viewer.markers import (
    merge_stores,
    stores,  # noqa: F401
)
from tilemesh.viewer.annotations import AnnotationStore

# ruff: noqa: F811


def delete_or_edit(store, texts):
    if texts:
        store.update_marker(1, text=texts[0])
    else:
        store.delete_marker(1)


@pytest.mark.parametrize("texts", [["rescued"], []], ids=["edit", "deletion"])
def test_repeated_edit_does_not_return_after_a_later_write(stores, texts):
    first, second = stores
    second.reserve_numbers(100)
    second.update_marker(1, text="safe")
    assert merge_stores(first, second) == ["safe"]
    delete_or_edit(second, texts)
    assert merge_stores(first, AnnotationStore(second.directory)) == texts


@pytest.mark.parametrize("texts", [["rescued"], []], ids=["edit", "deletion"])
def test_outdated_copy_of_a_merged_write_adds_no_marker(stores, texts):
    first, second = stores
    outdated_records = first.read_records().values()
    delete_or_edit(first, texts)
    second.reserve_numbers(100)
    second.update_marker(1, text="urgent")
    merge_stores(first, second)
    second.merge_records(outdated_records, frozenset())
    assert [marker.text for marker in second.read_markers()] == ["urgent", *texts]


def test_edit_that_follows_a_merged_write_is_kept(stores):
    first, second = stores
    second.reserve_numbers(100)
    second.update_marker(1, text="safe")
    merge_stores(first, second)
    first.update_marker(1, text="trapped again")
    assert merge_stores(first, second) == ["safe", "trapped again"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the merging disk records it")
def test_repeated_edit_does_not_return_on_the_other_disk(stores):
    first, second = stores
    second.reserve_numbers(100)
    second.update_marker(1, text="safe")
    merge_stores(first, second)
    second.delete_marker(1)
    assert merge_stores(second, first) == []


@pytest.mark.parametrize(
    "attempt",
    [
        (110, 0, (2, 2, 0), "victim", "not breathing"),
        (130, 0, (2, 2, 0), "note", "breathing"),
        (130, 0, (7, 2, 0), "victim", "breathing"),
    ],
    ids=["longer_text", "kind_with_fast_clock", "position_with_fast_clock"],
)
def test_first_attempt_with_a_higher_id_does_not_replace_its_retry(stores, attempt):
    first, second = stores
    second.reserve_numbers(100)
    second.add_marker(*attempt, "draft")
    retry = first.add_marker(120, 0, (2, 2, 0), "victim", "breathing", "draft")
    merge_stores(second, first)
    assert retry in first.read_markers()


def test_merged_retry_stays_beside_an_edit_that_has_not_seen_it(stores):
    first, second = stores
    marker = first.add_marker(70, 0, (2, 2, 0), "victim", "adult", "draft")
    second.reserve_numbers(100)
    second.add_marker(110, 0, (2, 2, 0), "victim", "adult and child", "draft")
    assert merge_stores(first, second) == ["safe", "adult and child"]
    first.reserve_numbers(200)
    first.update_marker(marker.id, text="adult, calm")
    assert merge_stores(first, second) == ["safe", "adult, calm", "adult and child"]
