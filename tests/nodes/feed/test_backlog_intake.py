"""The intake of a tablet while many shards drain a backlog, as at the end of a large site."""

import numpy as np
import pytest

from testbed.nodes.feed_load import FeedLoad

GAINS_M2 = np.geomspace(20, 0.5, 64)


def test_price_follows_the_falling_gains_of_a_backlog():
    """This mesh carries 13 kB/s."""
    feed = FeedLoad(4, 4, shared_channel=True, channels=16)
    for bytes_per_s in 5000, 10_000, 20_000:
        feed.offer_load(bytes_per_s, 10)
    feed.add_backlog(GAINS_M2)
    feed.offer_load(0, 20)
    assert feed.offer_load(0, 20)[:, 1].sum() / 20 > 8000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the price rises only after a burst")
def test_backlog_on_an_idle_feed_waits_on_the_leaders_and_not_in_the_mesh():
    feed = FeedLoad(4, 4, shared_channel=True, channels=16)
    feed.add_backlog(GAINS_M2)
    assert np.quantile(feed.offer_load(0, 20)[:, 2], 0.9) < 10
