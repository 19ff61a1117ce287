"""Histories and flight logs outlast a full disk and a damaged byte."""

import resource

import msgspec
import pytest

from testbed.nodes.swarm import build_small_world
from tilemesh.runtime.deployment.shared_clock import read_min_time
from tilemesh.runtime.flight_log import read_legs
from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.records import Counters, Telemetry
from tilemesh.runtime.run_directory import RunDirectory


def test_lines_wait_for_a_full_disk_and_are_written_once(tmp_path):
    writer = LineWriter(tmp_path / "history.jsonl", use_fsync=True)
    writer.lines += [b"first", b"second"]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (9, limits[1]))
    try:
        results = [writer.flush(), writer.flush()]
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    writer.lines.append(b"third")
    assert [*results, writer.flush()] == [False, False, True]
    assert (tmp_path / "history.jsonl").read_bytes() == b"first\nsecond\nthird\n"


def test_lines_after_a_zero_byte_are_kept(tmp_path):
    (tmp_path / "history.jsonl").write_bytes(b"first\nse\0ond\nthird\n")
    LineWriter(tmp_path / "history.jsonl")
    assert (tmp_path / "history.jsonl.damaged").read_bytes() == b"se\0ond\nthird\n"


def test_drone_resumes_from_a_flight_log_with_a_damaged_line(tmp_path):
    world, directory = build_small_world('swarm.navigation="explore"'), RunDirectory(tmp_path)
    path = directory.get_flight_log_path("replica-001")
    path.parent.mkdir()
    (leg,) = read_legs(world, directory, 1, "replica-001")
    line = msgspec.json.encode(leg) + b"\n"
    path.write_bytes(b"\xfb" + line[1:] + line)
    assert read_legs(world, directory, 1, "replica-001") == [leg, leg]


def test_flipped_bit_in_the_last_telemetry_line_blocks_no_start(tmp_path):
    directory = RunDirectory(tmp_path)
    (path := directory.get_telemetry_path("scout-001")).parent.mkdir()
    first, last = (
        msgspec.json.encode(Telemetry(t=t, node="s", boot=1, status={}, counters=Counters()))
        for t in (2, 4)
    )
    for index in range(last.index(b","), len(last)):
        for mask in (1, 128):
            damaged = bytearray(last)
            damaged[index] ^= mask
            path.write_bytes(first + b"\n" + damaged + b"\n")
            assert read_min_time(directory, ["scout-001"]) in (2, 4)


@pytest.mark.parametrize("times_s", [(112, 914), (112, 1e14), (912, 114), (112, 114)])
def test_flipped_digit_in_a_telemetry_time_skips_no_mission_time(tmp_path, times_s):
    directory = RunDirectory(tmp_path)
    (path := directory.get_telemetry_path("scout-001")).parent.mkdir()
    records = [Telemetry(t=t, node="s", boot=1, status={}, counters=Counters()) for t in times_s]
    path.write_bytes(msgspec.json.Encoder().encode_lines(records))
    assert 114 <= read_min_time(directory, ["scout-001"]) <= 120
