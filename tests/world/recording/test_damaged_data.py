"""Overwritten bytes in a bag, and wrong poses that the depth images hardly show."""

import sqlite3
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest

from testbed.world.recording.bag_poses import read_inferred_keys, write_flight
from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import (
    open_world,
    render_capture,
    render_lap,
    write_tum,
)

LAP = render_lap()


def write_database(directory):
    return next(BagWriter(".db3").add_robot(LAP).write_bag(directory).glob("*.db3"))


def test_messages_after_a_damaged_sqlite_page_are_used(tmp_path):
    path = write_database(tmp_path)
    pages = np.fromfile(path, np.uint8).reshape(-1, 4096)
    leaf_indices = np.flatnonzero(pages[:, 0] == 13)
    pages[leaf_indices[len(leaf_indices) // 2]] = np.random.default_rng(0).integers(256, size=4096)
    pages.tofile(path)
    world = open_world({"path": str(path)})
    assert len(world.recording.frames) >= 58
    assert "damaged" in world.building.warnings[0]


def test_overwritten_raw_pixels_are_read_as_stored_since_sqlite_has_no_checksum(tmp_path):
    path = write_database(tmp_path)
    with closing(sqlite3.connect(path)) as database, database:
        query = "SELECT id, data FROM messages WHERE length(data) / 1000 = 9 LIMIT 1 OFFSET 40"
        row_id, data = database.execute(query).fetchone()
        data = data[:2000] + np.full(500, 0x0808, np.uint16).tobytes() + data[3000:]
        database.execute("UPDATE messages SET data = ? WHERE id = ?", (data, row_id))
    world = open_world({"path": str(path)})
    depths_m = np.array([frame.depth for frame in world.recording.frames])
    is_changed = np.isfinite(depths_m) & (np.abs(depths_m - LAP.depths_m) > 0.001)
    assert np.flatnonzero(is_changed.any(axis=(1, 2))).tolist() == [40]
    assert depths_m[is_changed] == pytest.approx(0x0808 / 1000)
    assert world.building.warnings == ()


def test_frames_after_a_pose_jump_along_a_tunnel_are_skipped(tmp_path):
    capture = render_capture(LAP.positions, LAP.rotations, np.array([[-50, 0, 0], [50, 6, 3]]))
    capture.depths_m[capture.depths_m > 6] = 0
    positions = capture.positions + np.outer(np.arange(60) >= 45, (5, 0, 0))
    world = open_world(write_tum(tmp_path, replace(capture, positions=positions)))
    assert len(world.recording.frames) == 45


def test_jump_that_the_depth_confirms_is_kept(tmp_path):
    capture = replace(LAP.select_frames(np.r_[:25, 45:60]), times_s=LAP.times_s[:40])
    world = open_world(write_tum(tmp_path, capture))
    assert len(world.recording.frames) == 40
    assert "poses jump 1 times" in world.building.warnings[0]


def test_small_time_offset_is_inferred_from_noisy_depth(tmp_path):
    world = open_world(write_flight(tmp_path, (0,) * 6, has_static=True, lag_s=0.03, noise=0.02))
    assert read_inferred_keys(world) == {"time_offset_s": pytest.approx(-0.03, abs=0.01)}
