import pytest
from msgspec.structs import replace

from testbed.nodes.feeds import get_receiver
from tilemesh.nodes.feed_messages import FeedViews, SessionId, read_announcement
from tilemesh.protocol.messages import CodedView, Quality, ViewId
from tilemesh.protocol.mission import TABLET_ID


class ViewSource:
    """Sends the tablet chosen views of one real tile. The replicas' own views are dropped."""

    def __init__(self, swarm):
        self.swarm = swarm
        swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, FeedViews)
        swarm.wait_until(lambda: any(version >= 3 for version, _ in swarm.read_tiles().values()))
        swarm.run_for(2)
        tiles = swarm.read_tiles()
        self.tile = max(tiles, key=tiles.get)
        service = swarm.get_node(1)._service
        self.states = [service.load_state(self.tile, version) for version in range(4)]

    def build_view(self, version, quality):
        return self.swarm.model.build_view(self.states[version], quality)

    def encode_view(self, version, quality, reference=None):
        name = reference and ViewId(reference[0], self.states[reference[0]].digest, reference[1])
        data = self.swarm.model.encode_view(
            self.build_view(version, quality), reference and self.build_view(*reference)
        )
        return CodedView(self.tile, version, self.states[version].digest, quality, data, name)

    def send_view(self, coded, nonce=None):
        nonce = get_receiver(self.swarm).nonce if nonce is None else nonce
        shard = self.swarm.placement.tile_shards[self.tile]
        batch = FeedViews(nonce, shard, SessionId(0, 0), 1, 9, False, (coded,))
        self.swarm.inject(1, TABLET_ID, batch)
        self.swarm.get_node(TABLET_ID)._store.sync()

    def list_stored(self):
        return [(view.version, view.quality) for view in self.swarm.read_tablet_views()]


@pytest.fixture
def source(start_swarm):
    return ViewSource(start_swarm("merge.send_redundant=true"))


def test_late_and_repeated_views_are_dropped(source):
    geometry, full = Quality.GEOMETRY, Quality.FULL
    for name in [(2, geometry), (1, full), (2, geometry), (2, full), (2, geometry), (3, full)]:
        source.send_view(source.encode_view(*name))
    assert source.list_stored() == [(2, geometry), (2, full), (3, full)]


def test_difference_is_decoded_only_against_the_view_that_it_names(source):
    first, second = (1, Quality.GEOMETRY), (2, Quality.GEOMETRY)
    difference = source.encode_view(3, Quality.FULL, reference=second)
    source.send_view(difference)
    source.send_view(source.encode_view(*first))
    source.send_view(difference)
    source.send_view(source.encode_view(*second))
    for change in ({"digest": difference.reference.digest ^ 1}, {"quality": Quality.FULL}):
        source.send_view(replace(difference, reference=replace(difference.reference, **change)))
    assert source.list_stored() == [first, second]

    source.send_view(difference)
    stored = source.swarm.read_tablet_views()[-1]
    decoded = source.swarm.model.decode_view(stored.data, stored.quality)
    assert (stored.version, decoded.digest) == (3, source.build_view(3, Quality.FULL).digest)


@pytest.mark.parametrize("fault", ["wipe", "crash", "pause"])
def test_tablet_accepts_no_view_that_was_meant_for_an_earlier_boot(source, fault):
    swarm, old_view = source.swarm, source.encode_view(1, Quality.FULL)
    old_nonce = get_receiver(swarm).nonce
    if fault == "pause":  # Another host may have served newer views meanwhile.
        swarm.simulator.pause_node(TABLET_ID, swarm.now + 6)
        swarm.run_for(7)
    else:
        swarm.restart_node(TABLET_ID, wipes_disk=fault == "wipe")
    source.send_view(old_view, old_nonce)
    swarm.run_for(10)
    source.send_view(old_view, old_nonce)
    assert source.list_stored() == []

    source.send_view(source.encode_view(3, Quality.FULL))
    assert source.list_stored() == [(3, Quality.FULL)]


def test_refinements_pause_while_geometry_fills_the_radio(source):
    swarm, coded = source.swarm, source.encode_view(3, Quality.GEOMETRY)

    def accepts_refinements():
        return read_announcement(swarm.get_node(1)._mesh, TABLET_ID).credit.accepts_refinements

    assert accepts_refinements()
    for _ in range(int(2 * swarm.plan.radio.bytes_per_s / len(coded.data))):
        source.send_view(coded)
    swarm.wait_until(lambda: not accepts_refinements())
    swarm.wait_until(accepts_refinements)
