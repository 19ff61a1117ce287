"""Timeouts that follow round trips, and the backoff of retries."""

import pytest

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from tilemesh.network.requests import MIN_TIMEOUT_S, RequestTimers, RetrySchedule


@pytest.fixture
def timers():
    testbed = MeshTestbed(list_chain_positions(6), loss=0)
    testbed.run_for(15)
    return RequestTimers(testbed.get_mesh(0))


def test_the_first_timeout_follows_the_length_of_the_path(timers):
    assert (
        MIN_TIMEOUT_S == timers.get_timeout_s(1) < timers.get_timeout_s(3) < timers.get_timeout_s(5)
    )


def test_the_timeout_follows_each_destination_s_round_trips_up_and_down(timers):
    schedule = RetrySchedule(timers)
    for round_trip_s, min_s, max_s in (6, 6, 7), (0.1, MIN_TIMEOUT_S, MIN_TIMEOUT_S):
        for start_s in range(0, 500, 10):
            schedule.record_attempt(start_s, 1)
            schedule.record_reply(start_s + round_trip_s)
        assert min_s <= timers.get_timeout_s(1) <= max_s
        assert timers.get_round_trip_s(2) == MIN_TIMEOUT_S


def test_retries_become_rarer_and_measure_no_round_trip(timers):
    schedule, now, delays_s = RetrySchedule(timers), 0.0, []
    while now < 100:
        schedule.record_attempt(now, 1)
        delays_s.append(schedule.due_at - now)
        now = schedule.due_at
    assert delays_s == pytest.approx(sorted(delays_s))
    assert (delays_s[0], delays_s[-1]) == pytest.approx((MIN_TIMEOUT_S, 12))
    schedule.record_reply(now)
    assert schedule.due_at < now
    assert timers.get_timeout_s(1) == MIN_TIMEOUT_S
