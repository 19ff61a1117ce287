"""What two disks' writes of one marker become when the disks learn of each other."""

import pytest

from tilemesh.viewer.annotations import (
    AmbiguousIdError,
    AnnotationStore,
    DeletedMarkerError,
    PriorityRegion,
    RevisionConflictError,
)
from tilemesh.viewer.sortie_coverage import SortieSchedule


@pytest.fixture
def stores(tmp_path):
    """Two disks with marker 1. The first has edited it since."""
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
    first, second = AnnotationStore(tmp_path / "first"), AnnotationStore(tmp_path / "second")
    first.add_marker(30, 0, (1, 1, 0), "victim", "one person")
    merge_stores(first, second)
    first.update_marker(1, text="safe", author="first")
    return first, second


def merge_stores(source, destination):
    """Return the texts of all versions, sorted."""
    destination.merge_writes(source.read_writes().values())
    return sorted(v.text for marker in destination.read_markers() for v in marker.list_versions())


def delete_or_edit(store, texts):
    if texts:
        store.update_marker(1, text=texts[0])
    else:
        store.delete_marker(1)


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("texts", [["urgent"], []], ids=["edit", "deletion"])
def test_write_stays_beside_an_edit_that_it_has_not_seen(stores, is_deleted, texts):
    first, second = stores
    if is_deleted:
        first.delete_marker(1)
    delete_or_edit(second, texts)
    assert merge_stores(first, second) == ["safe"] * (not is_deleted) + texts
    merge_stores(second, first)
    assert first.read_markers() == second.read_markers()
    assert {marker.number for marker in first.read_markers()} <= {1}


def test_concurrent_versions_are_replaced_only_by_a_request_that_has_seen_them(stores):
    first, second = stores
    second.update_marker(1, text="gas", kind="hazard", author="second")
    (seen,) = first.read_markers()
    merge_stores(second, first)
    (marker,) = first.read_markers()
    assert [(v.kind, v.author) for v in marker.list_versions()] == [
        ("hazard", "second"),
        ("victim", "first"),
    ]
    for revision, resolves in ((None, True), (seen.revision, True), (marker.revision, False)):
        with pytest.raises(RevisionConflictError):
            first.delete_marker(1, revision, resolves_conflicts=resolves)
    first.update_marker(1, marker.revision, resolves_conflicts=True, text="both")
    assert merge_stores(first, second) == ["both"]
    assert second.read_markers()[0].revision > marker.revision > seen.revision


def test_edit_of_a_restored_disk_stays_superseded(stores):
    first, second = stores
    merge_stores(first, second)
    AnnotationStore(first.directory).update_marker(1, text="later")
    assert merge_stores(second, first) == merge_stores(first, second) == ["later"]


def test_writer_whose_edit_is_lost_does_not_supersede_its_copy(stores):
    first, second = stores
    earlier_writes = second.read_writes().values()
    merge_stores(first, second)
    (first.directory / "annotations.sqlite").unlink()
    first.merge_writes(earlier_writes)
    for text in ("urgent", "more urgent"):
        first.update_marker(1, text=text)
    assert merge_stores(second, first) == ["more urgent", "safe"]


@pytest.mark.parametrize("texts", [["rescued"], []], ids=["edit", "deletion"])
def test_repeated_edit_does_not_return_after_a_later_write(stores, texts):
    first, second = stores
    second.update_marker(1, text="safe")
    assert merge_stores(first, second) == ["safe"]
    delete_or_edit(second, texts)
    assert merge_stores(first, AnnotationStore(second.directory)) == texts
    assert merge_stores(second, first) == texts


@pytest.mark.parametrize("texts", [["rescued"], []], ids=["edit", "deletion"])
def test_outdated_copy_of_a_merged_write_adds_no_version(stores, texts):
    first, second = stores
    outdated_writes = first.read_writes().values()
    delete_or_edit(first, texts)
    second.update_marker(1, text="urgent")
    merge_stores(first, second)
    second.merge_writes(outdated_writes)
    assert merge_stores(second, second) == [*texts, "urgent"]


def test_edit_that_follows_a_merged_write_is_kept(stores):
    first, second = stores
    second.update_marker(1, text="safe")
    merge_stores(first, second)
    first.update_marker(1, text="trapped again")
    assert merge_stores(first, second) == ["safe", "trapped again"]


@pytest.mark.parametrize(
    "attempt",
    [
        (0, (2.0, 2.0, 0.0), "victim", "not breathing"),
        (0, (2.0, 2.0, 0.0), "note", "breathing"),
        (0, (7.0, 2.0, 0.0), "victim", "breathing"),
    ],
    ids=["text", "kind", "position"],
)
def test_attempts_with_other_content_are_versions_of_one_marker(stores, attempt):
    first, second = stores
    retry = 0, (2.0, 2.0, 0.0), "victim", "breathing"
    second.add_marker(130, *attempt, "draft")
    first.add_marker(120, *retry, "draft")
    merge_stores(second, first)
    _, marker = first.read_markers()
    assert {(v.floor, v.position, v.kind, v.text) for v in marker.list_versions()} == {
        attempt,
        retry,
    }


def test_retry_does_not_undo_the_deletion_of_its_original(stores):
    first, second = stores
    first.delete_marker(first.add_marker(70, 0, (2, 2, 0), "hazard", "gas", "key").id)
    second.add_marker(90, 0, (2, 2, 0), "hazard", "gas", "key")
    assert merge_stores(first, second) == ["safe"]
    with pytest.raises(DeletedMarkerError):
        second.add_marker(95, 0, (2, 2, 0), "hazard", "gas", "key")


@pytest.mark.parametrize("edited_index", [None, 0, 1])
@pytest.mark.parametrize("name", ["id", "number"])
@pytest.mark.parametrize("index", [0, 1], ids=["first", "retry"])
def test_id_and_both_numbers_of_a_retried_marker_reach_it(stores, edited_index, name, index):
    added = [
        store.add_marker(50, 0, (2, 2, 0), "hazard", "gas", "key", number=number)
        for store, number in zip(stores, (2, 9), strict=True)
    ]
    assert added[0].id == added[1].id
    ids = [getattr(marker, name) for marker in added]
    if edited_index is not None:
        stores[edited_index].update_marker(ids[edited_index], text="gas")
    merge_stores(*stores)
    assert stores[1].update_marker(ids[index], text="fire")
    assert merge_stores(*stores) == ["fire", "safe"]
    stores[1].delete_marker(ids[index])
    assert merge_stores(*stores) == ["safe"]


def test_tablet_that_missed_a_sortie_repeats_none_of_its_numbers(tmp_path):
    numbers = []
    for sortie_number in range(2):
        (directory := tmp_path / str(sortie_number)).mkdir()
        store = AnnotationStore(directory, None, 7 + sortie_number, SortieSchedule(sortie_number))
        claims = store.merge_writes((), frozenset())
        store.merge_writes((), frozenset(claims))
        numbers.append(store.add_marker(30, 0, (1, 1, 0), "victim", "").number)
    assert numbers == [1, 1001]


def test_markers_of_two_copies_of_a_disk_keep_their_ids_and_numbers(stores):
    expected = [
        store.add_marker(t, 0, (1, 1, 0), "victim", store.directory.name)
        for t, store in enumerate(stores, 40)
    ]
    merge_stores(*stores)
    assert stores[1].read_markers()[1:] == expected
    stores[1].delete_marker(expected[1].id, expected[1].revision)
    assert stores[1].read_markers()[1:] == expected[:1]


def test_request_with_a_number_that_two_markers_have_changes_neither(stores):
    for t, store in enumerate(stores, 40):
        seen = store.add_marker(t, 0, (1, 1, 0), "victim", store.directory.name)
    merge_stores(*stores)
    for _ in range(2):  # An edit does not end the ambiguity.
        with pytest.raises(AmbiguousIdError, match="id 2"):
            stores[1].delete_marker(seen.number, seen.revision)
        with pytest.raises(AmbiguousIdError, match="id 2"):
            stores[1].update_marker(seen.number, text="replaced")
        for marker in stores[1].read_markers()[1:]:
            assert stores[1].update_marker(marker.id, marker.revision, kind="note")
    assert [marker.text for marker in stores[1].read_markers()[1:]] == ["first", "second"]


@pytest.mark.parametrize("is_cleared", [False, True])
def test_later_of_two_concurrent_priority_regions_is_in_force(stores, is_cleared):
    later = None if is_cleared else PriorityRegion(1, (0, 0), (9, 9), list(range(9000, 0, -1)), 20)
    stores[0].write_priority_region(earlier := PriorityRegion(0, (0, 0), (4, 4), [0], 10))
    stores[1].write_priority_region(later, 20)
    merge_stores(*stores)
    merge_stores(*stores[::-1])
    assert [store.read_priority_region() for store in stores] == [later, later]
    assert [store.list_overruled_regions() for store in stores] == [[earlier], [earlier]]
    stores[0].write_priority_region(earlier)
    assert (stores[0].read_priority_region(), stores[0].list_overruled_regions()) == (earlier, [])


def test_text_keeps_the_authors_whose_lines_it_has(stores):
    first, second = stores
    first.update_marker(1, text="two adults", author="North")
    second.update_marker(1, text="子供", author="South")
    merge_stores(second, first)
    for text, author, expected in [
        ("two adults\n子供", "Command", {"North", "South"}),
        ("two adults\n子供\nalive", "North", {"Command", "South"}),
        ("two adults\n子供\nnot alive", "West", set()),
    ]:
        revision = first.read_markers()[0].revision
        first.update_marker(1, revision, resolves_conflicts=True, text=text, author=author)
        (marker,) = first.read_markers()
        assert (marker.author, set(marker.coauthors)) == (author, expected)
