"""The archive's tree of entries and its file."""

import random
import sqlite3
from unittest import mock

import pytest

from testbed.replication.fakes import FakeFile
from tilemesh.protocol.messages import DeltaId, Quality, Submit
from tilemesh.replication.archive.log_tree import LogTree
from tilemesh.replication.archive.messages import LOG_START, LogPosition, Segment
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.raft.messages import Entry

MISSION_ID = "mission"


def open_archive(file, mission_id):
    return Archive(lambda name: file, mission_id, 0)


def create_log(*terms):
    return [
        Entry(term, Submit(DeltaId(9, term, index), 0, 0, Quality.FULL, 1, 0, b"delta" * 20))
        for index, term in enumerate(terms, 1)
    ]


def create_segment(log, start, stop, commit_index=None, is_final=False):
    previous = LogPosition(log[start - 1].term, start) if start else LOG_START
    commit_index = stop if commit_index is None else commit_index
    return Segment(0, previous, tuple(log[start:stop]), commit_index, is_final)


def write_archive(log, step=2):
    archive = open_archive(file := FakeFile(), MISSION_ID)
    for start in range(0, len(log), step):
        archive.add_segment(create_segment(log, start, start + step))
    return archive, file


def read_entries(file, mission_id=MISSION_ID):
    return open_archive(file, mission_id).trees[0].list_logs()[0].entries


@pytest.mark.parametrize("seed", range(10))
def test_segments_give_the_same_logs_in_any_order(seed):
    current, replaced = create_log(1, 1, 3, 3, 3, 4), create_log(1, 1, 2, 2)
    segments = [create_segment(current, *span) for span in ((0, 2), (1, 4), (3, 5), (0, 1))]
    segments += [create_segment(current, 5, 6, 5), create_segment(replaced, 2, 4, 1)]
    random.Random(seed).shuffle(segments)
    tree = LogTree()
    for segment in 2 * segments:
        tree.add_segment(segment)
    assert tree.list_logs() == [(current, 5, False), (replaced, 2, False)]
    assert tree.find_committed_end(tree.end) == LogPosition(3, 5)


def test_an_entry_after_the_final_one_reopens_the_log():
    log, tree = create_log(1, 1, 2), LogTree()
    tree.add_segment(create_segment(log, 0, 2, is_final=True))
    assert tree.is_final(tree.end)
    tree.add_segment(create_segment(log, 2, 3))
    assert not tree.is_final(tree.end)


def test_a_repeated_segment_is_not_stored_again_unless_it_commits_more():
    log, archive = create_log(1, 1, 1), open_archive(file := FakeFile(), MISSION_ID)
    archive.add_segment(create_segment(log, 0, 3, 1))
    size_bytes = len(file.data)
    archive.add_segment(create_segment(log, 1, 3, 1))
    assert len(file.data) == size_bytes
    archive.add_segment(create_segment(log, 3, 3, 3))
    assert open_archive(file, MISSION_ID).trees[0].list_logs() == [(log, 3, False)]


def test_a_torn_write_costs_only_its_own_segment():
    log = create_log(1, 1, 1, 1, 1, 1)
    _, file = write_archive(log)
    for size_bytes in range(len(file.data) - 200, len(file.data), 17):
        torn = FakeFile(file.data[:size_bytes])
        assert read_entries(torn) == log[:4]
        open_archive(torn, MISSION_ID).add_segment(create_segment(log, 4, 6))
        assert read_entries(torn) == log


def test_the_entries_behind_a_damaged_frame_return_once_it_is_fetched_again():
    log = create_log(1, 1, 1, 1, 1, 1)
    _, file = write_archive(log)
    file.data[len(file.data) // 2] ^= 1
    archive = open_archive(file, MISSION_ID)
    assert archive.trees[0].end == LogPosition(1, 2)
    archive.add_segment(create_segment(log, 2, 3))
    archive.add_segment(create_segment(log, 3, 4))
    assert read_entries(file) == log


@pytest.mark.parametrize("damage", ["flip", "delete"])
def test_a_running_tablet_repairs_its_file_from_memory(damage):
    log = create_log(1, 1, 1, 1)
    archive, file = write_archive(log)
    if damage == "flip":
        file.data[30] ^= 1
    else:
        file.truncate(0)
    archive.repair_file()
    assert read_entries(file) == log


def test_a_segment_whose_sync_fails_does_not_count(monkeypatch):
    def raise_error():
        raise sqlite3.OperationalError("disk full")

    log = create_log(1, 1, 1, 1)
    archive, file = write_archive(log[:2])
    with monkeypatch.context() as patch:
        patch.setattr(file, "sync", raise_error)
        with pytest.raises(sqlite3.Error):
            archive.add_segment(create_segment(log, 2, 4))
    assert archive.trees[0].end == LogPosition(1, 2)
    archive.add_segment(create_segment(log, 2, 4))
    assert read_entries(file) == log


def test_the_archive_of_another_mission_is_neither_read_nor_overwritten():
    log = create_log(1, 1)
    _, file = write_archive(log)
    other = open_archive(file, "other")
    assert other.trees[0].end == LOG_START
    other.add_segment(create_segment(other_log := create_log(2), 0, 1))
    assert (read_entries(file), read_entries(file, "other")) == (log, other_log)


def test_two_trees_converge_by_their_term_ends():
    current, superseded = create_log(1, 1, 3, 3, 4), create_log(1, 1, 2, 2)
    first, second = LogTree(), LogTree()
    first.add_segment(create_segment(current, 0, 5, 4, is_final=True))
    second.add_segment(create_segment(superseded, 0, 4))
    for source, target in (first, second), (second, first):
        segments = source.list_missing_segments(0, target.list_term_ends())
        assert not any(target.has_position(s.end) for s in segments if s.entries)
        assert all(segment.previous.index >= 2 for segment in segments)
        for segment in segments:
            target.add_segment(segment)
    assert first.list_logs() == second.list_logs() == [(current, 4, True), (superseded, 4, False)]
    assert first.list_committed_ends() == [LogPosition(3, 4), LogPosition(2, 4)]


def test_segments_that_a_killed_writer_has_not_synced_are_synced_on_opening():
    _, file = write_archive(create_log(1, 1))
    with mock.patch.object(file, "sync") as sync:
        assert open_archive(file, MISSION_ID).trees[0].end.index == 2
    sync.assert_called_once()


def test_log_stays_closed_if_a_later_leader_adds_an_empty_entry():
    log = create_log(1, 1)
    archive, _ = write_archive(log)
    assert archive.list_open_shards([0]) == [0]
    archive.add_segment(create_segment(log, 2, 2, is_final=True))
    archive.add_segment(create_segment([*log, Entry(2, None)], 2, 3))
    assert archive.list_open_shards([0]) == []


def test_every_damaged_byte_is_reported_until_a_writer_has_repaired_it():
    archive, file = write_archive(create_log(1, 1, 1, 1))
    for offset in range(len(file.data)):
        damaged = FakeFile(file.data)
        damaged.data[offset] ^= 1
        assert open_archive(damaged, MISSION_ID).has_unreadable_bytes
    file.data[30] ^= 1
    archive.repair_file()
    assert not open_archive(file, MISSION_ID).has_unreadable_bytes
