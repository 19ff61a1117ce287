"""Overload lowers the offered load: the feed's admission control on the bare mesh."""

import numpy as np
import pytest

from testbed.nodes.feed_load import FeedLoad
from tilemesh.nodes.feed_messages import Announcement, Credit, read_announcement


def test_overload_keeps_the_intake_and_short_queues_and_every_view_arrives_in_the_end():
    """At 50 kbit/s, this mesh carries about 2.5 kB/s."""
    intakes = []
    for bytes_per_s in 3000, 10_000:
        feed = FeedLoad(6, 2, shared_channel=True, channels=16, bitrate_kbit_s=50)
        feed.offer_load(bytes_per_s, 60)
        arrivals = feed.offer_load(bytes_per_s, 60)
        assert np.quantile(arrivals[:, 2], 0.9) < 10
        intakes.append(arrivals[:, 1].sum())
    assert min(intakes) > 0.85 * max(intakes)
    assert feed.count_pending_tiles() > 5000
    while feed.count_pending_tiles() and feed.testbed.now < 900:
        feed.offer_load(0, 20)
    feed.offer_load(0, 80)
    assert feed.count_pending_tiles() == 0
    assert feed.price == 1


@pytest.mark.parametrize("price", [1, 37, 12_345])
@pytest.mark.parametrize("has_backlog", [False, True])
def test_announcement_carries_the_price_within_five_percent(price, has_backlog):
    payload = Announcement(7, Credit(64, 128, True, False, price), has_backlog).encode()
    mesh = type("Mesh", (), {"get_announcement": lambda self, tablet_id: payload})()
    expected_credit = 64, 128, True, False, pytest.approx(price, rel=0.05)
    assert read_announcement(mesh, 0) == (7, expected_credit, has_backlog)
