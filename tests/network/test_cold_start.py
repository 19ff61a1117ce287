"""The routing tests that wait for the first routes, started without that wait."""

import itertools

import pytest

from tests.network import test_routing

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a node accepts messages before it has a route"
)
RADIOS = [{"seed": seed, "shared_channel": True, "channels": 16} for seed in range(1, 41)]


@pytest.fixture(autouse=True)
def skip_route_discovery(monkeypatch):
    monkeypatch.setattr(test_routing, "warm_up", lambda testbed, wait_s, _: testbed.run_for(wait_s))


def test_loss_alone_fails_no_link_from_the_start():
    for radio in RADIOS:
        test_routing.test_loss_alone_fails_no_link({"loss": 0.5}, 0, radio)


def test_moving_scout_gets_replies_from_the_start():
    for radio in RADIOS:
        test_routing.test_a_moving_scout_gets_replies_across_handovers(0, radio)


def test_messages_are_rerouted_three_seconds_after_the_start():
    check = test_routing.test_messages_held_for_a_failed_relay_are_rerouted_within_four_seconds
    for radio, fault in itertools.product(RADIOS, ("crash", "unheard", "deaf")):
        check(fault, 3, radio)
