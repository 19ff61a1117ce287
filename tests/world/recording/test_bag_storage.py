"""Every part of a bag is read or named, whatever interrupted its recorder."""

import shutil
import sqlite3
import struct
from contextlib import closing

import pytest

from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import assert_shows_room, open_world, render_lap
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.recording.ros.storage import StorageFile

LAP = render_lap()


def create_writer(suffix):
    """As in a real bag, the static transforms come first."""
    writer = BagWriter(suffix).add_robot(LAP)
    writer.messages = [
        (LAP.times_s[0] - 1 if topic == "/tf_static" else time_s, topic, message)
        for time_s, topic, message in writer.messages
    ]
    return writer


def write_file(directory, suffix, compression=None):
    create_writer(suffix).write_bag(directory, compression=compression)
    return next(directory.rglob(f"*{suffix}*"))


def read_payloads(path):
    file = StorageFile(path)
    return [record.get_payload() for record in file.read_records()], file.damage


@pytest.mark.parametrize("padding_bytes", [0, 100_000])
@pytest.mark.parametrize(
    ("suffix", "compression"),
    [(".bag", "NONE"), (".bag", "LZ4"), (".db3", None), (".mcap", None), (".mcap", "STORAGE")],
)
def test_truncated_bag_gives_its_frames_and_a_warning(tmp_path, suffix, compression, padding_bytes):
    path = write_file(tmp_path, suffix, compression)
    expected, damage = read_payloads(path)
    assert not damage
    data = path.read_bytes()
    path.write_bytes(data[: len(data) * 8 // 10] + bytes(padding_bytes))
    actual, _ = read_payloads(path)
    assert actual == expected[: len(actual)]
    world = open_world({"path": str(path.parent)})
    assert 40 <= len(world.recording.frames) <= 50
    assert_shows_room(world, len(world.recording.frames))
    assert f"{path.name} is cut short" in world.building.warnings[0]


@pytest.mark.parametrize("suffix", [".bag", ".db3", ".mcap"])
@pytest.mark.parametrize("size_bytes", [0, 30])
def test_bag_without_an_intact_message_is_refused(tmp_path, suffix, size_bytes):
    path = write_file(tmp_path, suffix)
    path.write_bytes(path.read_bytes()[:size_bytes])
    with pytest.raises(ScenarioError, match=f"cannot read the bag.*{path.name} is cut short"):
        open_world({"path": str(path)})


@pytest.mark.parametrize("compression", ["NONE", "LZ4", "BZ2"])
def test_active_part_with_an_open_chunk_is_read(tmp_path, compression):
    writer = create_writer(".bag")
    writer.write_bag(tmp_path, "flight_0", slice(150))
    path = writer.write_bag(tmp_path, "flight_1", slice(150, None), compression)
    data = bytearray(path.read_bytes())
    struct.pack_into("<Q", data, data.index(b"index_pos=") + 10, 0)
    size_offset = 13 + 4096 + 4 + struct.unpack_from("<I", data, 13 + 4096)[0]
    end = size_offset + 4 + struct.unpack_from("<I", data, size_offset)[0]
    for offset in size_offset, data.index(b"size=") + 5:
        struct.pack_into("<I", data, offset, 0)
    path.rename(f"{path}.active").write_bytes(data[:end])
    world = open_world({"path": str(tmp_path)})
    assert_shows_room(world)
    assert "flight_1.bag.active is cut short" in world.building.warnings[0]


def test_messages_in_the_write_ahead_log_are_read(tmp_path):
    path = write_file(tmp_path, ".db3")
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        rows = database.execute("SELECT * FROM messages WHERE id > 150").fetchall()
        database.executescript("DELETE FROM messages WHERE id > 150; PRAGMA journal_mode = WAL")
        database.executemany("INSERT INTO messages VALUES (?, ?, ?, ?)", rows)
        shutil.copytree(path.parent, tmp_path / "crashed")
    assert_shows_room(open_world({"path": str(tmp_path / "crashed")}))


@pytest.mark.parametrize("compression", ["FILE", "MESSAGE"])
@pytest.mark.parametrize("suffix", [".db3", ".mcap"])
def test_compressed_bag_needs_no_valid_metadata(tmp_path, suffix, compression):
    path = write_file(tmp_path, suffix, compression)
    (path.parent / "metadata.yaml").write_text('storage_identifier: ""')
    world = open_world({"path": str(path.parent)})
    assert_shows_room(world)
    assert world.building.warnings == ()


def test_missing_and_unread_parts_are_named(tmp_path):
    writer = create_writer(".bag")
    path = writer.write_bag(tmp_path, "flight_0", slice(100))
    writer.write_bag(tmp_path, "flight_2", slice(100, None))
    shutil.copy(path, tmp_path / "flight_0.orig.bag")
    (tmp_path / "flight_3.bag.gz").write_bytes(b"\x1f\x8b")
    world = open_world({"path": str(tmp_path)})
    assert_shows_room(world)
    unread, missing = world.building.warnings
    assert unread.endswith("not read: flight_0.orig.bag, flight_3.bag.gz.")
    assert missing.endswith("missing: flight_1.")
    assert "flight_2.bag" in open_world({"path": str(path)}).building.notes[0]


def test_parts_are_found_and_missed_whatever_the_metadata_lists(tmp_path):
    writer = create_writer(".mcap")
    directory = writer.write_bag(tmp_path, "bag_0", slice(100))
    shutil.copy(writer.write_bag(tmp_path, "bag_1", slice(100, None)) / "bag_1.mcap", directory)
    metadata = directory / "metadata.yaml"
    metadata.write_text(metadata.read_text().replace("bag_0.mcap", "bag_2.mcap"))
    world = open_world({"path": str(directory)})
    assert_shows_room(world)
    assert world.building.warnings[0].endswith("missing: bag_2.mcap.")
