"""Subscriptions over a path whose round trip is long, but within the messages' lifetimes."""

from collections import deque

import pytest

from tilemesh.nodes.feed_messages import STATUS_INTERVAL_S, FeedStatus, Subscribe
from tilemesh.protocol.mission import TABLET_ID


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each timeout draws a new epoch")
@pytest.mark.parametrize("delay_s", [4, 8])
def test_tablet_gains_contact_despite_a_delay_in_each_direction(start_swarm, delay_s):
    swarm = start_swarm("radio.loss=0", "seed=1", "duration_s=20")
    delayed = deque()

    def delay_delivery(envelope):
        if not isinstance(envelope.message, Subscribe | FeedStatus):
            return True
        delayed.append(envelope)
        return False

    swarm.accept_delivery = delay_delivery
    subscriptions = swarm.get_node(TABLET_ID)._subscriptions.values()
    while swarm.now < 100 and not all(s.contact_s for s in subscriptions):
        swarm.run_for(0.5)
        while delayed and delayed[0].t + delay_s <= swarm.now:
            swarm.inject(*delayed.popleft()[1:])
    assert all(s.contact_s for s in subscriptions)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any other epoch restarts it")
def test_reordered_status_of_an_earlier_epoch_ends_no_subscription(start_swarm):
    swarm = start_swarm("radio.loss=0")
    tablet = swarm.get_node(TABLET_ID)
    subscription = tablet._subscriptions[0]
    swarm.wait_until(lambda: subscription.contact_s)
    *_, earlier = (e for e in swarm.list_deliveries(FeedStatus) if e.message.shard == 0)
    tablet.set_priority_tiles(swarm.placement.get_tiles(0)[:1])
    swarm.wait_until(
        lambda: subscription._is_subscribed and subscription._epoch != earlier.message.epoch
    )
    swarm.deliveries.clear()
    swarm.inject(*earlier[1:])
    swarm.run_for(3)
    assert not [e for e in swarm.list_deliveries(Subscribe) if e.message.shard == 0]


def test_tablet_regains_contact_after_a_delayed_subscribe_of_an_earlier_epoch(start_swarm):
    swarm = start_swarm("radio.loss=0", "duration_s=120")
    subscription = (tablet := swarm.get_node(TABLET_ID))._subscriptions[0]
    swarm.wait_until(lambda: subscription.contact_s)
    *_, earlier = (e for e in swarm.list_deliveries(Subscribe) if e.message.shard == 0)
    tablet.set_priority_tiles(swarm.placement.get_tiles(0)[:1])
    swarm.wait_until(
        lambda: subscription._is_subscribed and subscription._epoch != earlier.message.epoch
    )
    swarm.inject(*earlier[1:])
    swarm.run_for(1)
    injected_s = swarm.now
    swarm.run_for(STATUS_INTERVAL_S + 2)
    assert subscription.contact_s > injected_s
