"""A clock that is set back costs no frame, and late messages are no step."""

from dataclasses import replace

import numpy as np
import pytest

from testbed.world.recording.bag_writer import BagWriter
from testbed.world.recording.captures import assert_shows_room, open_world, render_lap, write_tum
from tilemesh.world.recording.clock_steps import Stream, remove_clock_steps

LAP = render_lap()
STEPS = [{36: 4.05}, {20: 9.07}, {30: 0.93}, {20: 2.05, 40: 3.13}]
"""By the index of the first frame after it: each step's size in seconds."""


def set_clock_back(steps):
    offsets_s = sum(step_s * (np.arange(60) >= index) for index, step_s in steps.items())
    return replace(LAP, times_s=LAP.times_s - offsets_s)


@pytest.mark.parametrize("steps", STEPS)
def test_directory_keeps_all_frames(tmp_path, steps):
    world = open_world(write_tum(tmp_path, set_clock_back(steps)))
    assert_shows_room(world)
    assert world.building.warnings == ()
    np.testing.assert_allclose(np.diff(world.recording.frames.times_s), 0.2, atol=0.01)


@pytest.mark.parametrize(("suffix", "poses"), [(".db3", "tf"), (".mcap", "odom")])
@pytest.mark.parametrize("steps", STEPS)
def test_bag_keeps_all_frames(tmp_path, steps, suffix, poses):
    writer = BagWriter(suffix).add_robot(set_clock_back(steps), poses=poses)
    steady = BagWriter(suffix).add_robot(LAP, poses=poses)
    writer.messages = [
        (log[0], *entry[1:]) for log, entry in zip(steady.messages, writer.messages, strict=True)
    ]
    world = open_world({"path": str(writer.write_bag(tmp_path))})
    assert_shows_room(world)
    assert world.building.warnings == ()


def test_slow_and_late_streams_follow_the_step_and_another_clock_does_not():
    true_times_s = np.arange(0, 20, 0.02), np.array([1, 11, 19.0]), np.arange(13, 20, 0.2)
    streams = [Stream(times_s - 8.013 * (times_s >= 12), times_s) for times_s in true_times_s]
    streams.append(Stream(true_times_s[0] + 100, true_times_s[0]))
    assert len(remove_clock_steps(streams)) == 1
    for stream, expected_s in zip(streams, [*true_times_s, true_times_s[0] + 100], strict=True):
        np.testing.assert_allclose(stream.times_s, expected_s, atol=1e-6)


@pytest.mark.parametrize(
    "indices",
    [
        np.r_[:50, 9.5, 50:100],
        np.r_[:50, 900, 50:100],
        np.r_[:40, 42:50, 40, 41, 50:100],
        np.r_[:50, 30:100],
        np.r_[50:100, :50],
        np.r_[:100][::-1],
        sorted(range(20), key=str),
        sorted(range(300), key=str),
    ],
    ids=["old", "future", "late", "resent", "swapped", "reversed", "by-name", "long-by-name"],
)
def test_disorder_is_no_step(indices):
    times_s = np.divide(indices, 10)
    assert remove_clock_steps([Stream(times_s, np.arange(len(times_s)))]) == []
    np.testing.assert_array_equal(times_s, np.divide(indices, 10))
