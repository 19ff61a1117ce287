"""The pushed feed between real nodes."""

import itertools
import sqlite3
from collections import deque

import pytest
from msgspec.structs import replace

from testbed.faults import mutations
from testbed.nodes.feeds import filter_feed, get_receiver, list_statuses, list_views
from testbed.nodes.recoveries import SWARM, approve_stalls, find_busiest_shard, require_precondition
from tilemesh.nodes.feed_messages import FeedRequest, FeedStatus, FeedViews, StoredVersion
from tilemesh.nodes.position_messages import PositionBatch
from tilemesh.protocol.messages import Quality, ReadRequest, Submit
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.raft.messages import GroupMessage


def wait_for_sensors_to_stop(swarm):
    swarm.wait_until(lambda: swarm.now >= swarm.world.scenario.duration_s)
    swarm.wait_until(
        lambda: all(swarm.get_node(n).get_status()["is_drained"] for n in swarm.scout_ids)
    )


@pytest.mark.parametrize(
    "overrides",
    [
        ("seed=2", "radio.duplicate=0.2", "radio.reorder=0.3"),
        ("seed=3", "radio.frame_bytes=127"),
        ("seed=4", "radio.bitrate_kbit_s=20"),
        ("seed=5", "merge.base=blank"),
    ],
    ids=",".join,
)
def test_mission_drains_and_leaves_every_tile_on_the_tablet_in_colour(start_swarm, overrides):
    start_swarm(*overrides).drain()


def test_colour_waits_for_room_on_the_radio_and_then_travels_as_differences(start_swarm):
    swarm = start_swarm()
    credits = get_receiver(swarm)._credits
    credits.compute_credit = lambda *arguments, compute=credits.compute_credit: compute(
        *arguments
    )._replace(accepts_refinements=False)
    wait_for_sensors_to_stop(swarm)
    geometry = swarm.read_tablet_map()
    assert len(geometry) > len(swarm.read_tiles()) / 2
    assert {view.quality for view in list_views(swarm)} == {Quality.GEOMETRY}

    del credits.compute_credit
    swarm.deliveries.clear()
    swarm.drain()
    assert all(view.reference for view in list_views(swarm) if view.tile in geometry)


def test_priority_tiles_arrive_first_and_in_colour(start_swarm):
    """The tablet hears nothing until the map is complete, so all tiles compete."""
    swarm = start_swarm("radio.loss=0")
    swarm.accept_delivery = lambda envelope: envelope.destination != TABLET_ID
    wait_for_sensors_to_stop(swarm)
    mapped = swarm.read_tiles()
    shard_tiles = [tile for tile in swarm.placement.get_tiles(0) if tile in mapped]
    priority_tiles = shard_tiles[-2:]
    assert len(shard_tiles) > len(priority_tiles)
    swarm.get_node(TABLET_ID).set_priority_tiles(priority_tiles)
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()
    views = [view for view in swarm.read_tablet_views() if view.tile in shard_tiles]
    assert {(v.tile, v.quality) for v in views[:2]} == {(t, Quality.FULL) for t in priority_tiles}


def test_feed_fails_over_to_another_member(start_swarm):
    swarm = start_swarm()
    swarm.wait_until(lambda: swarm.list_deliveries(FeedViews))
    first = swarm.list_deliveries(FeedViews)[0]
    swarm.simulator.kill_node(first.source)
    swarm.wait_until(
        lambda: any(
            e.source != first.source and e.message.shard == first.message.shard
            for e in swarm.list_deliveries(FeedViews)
        )
    )
    wait_for_sensors_to_stop(swarm)
    swarm.wait_until(
        lambda: (
            swarm.read_tablet_map()
            == {tile: (*name, Quality.FULL) for tile, name in swarm.read_tiles().items()}
        )
    )


def test_tablet_asks_for_nothing_while_it_lacks_nothing(start_swarm):
    swarm = start_swarm("radio.loss=0", "duration_s=150", "building.textures=false")
    swarm.run_for(100)
    earlier_statuses = list_statuses(swarm)
    session_ids = {(status.shard, status.session_id) for _, status in earlier_statuses}
    assert len(swarm.list_deliveries(FeedRequest)) < len(session_ids)
    swarm.deliveries.clear()
    swarm.run_for(45)
    assert not [
        e for e in swarm.list_deliveries(FeedRequest | ReadRequest) if e.source == TABLET_ID
    ]
    for shard, feed in get_receiver(swarm).feeds.items():
        assert swarm.now - feed.synced_at < 13
        times_s = [t for t, status in earlier_statuses if status.shard == shard][-1:]
        times_s += [t for t, status in list_statuses(swarm) if status.shard == shard]
        assert max(b - a for a, b in itertools.pairwise([*times_s, swarm.now])) < 12.5


@pytest.mark.parametrize("message_type", [FeedViews, FeedRequest, FeedStatus])
def test_feed_survives_the_loss_of_half_of_its_messages(start_swarm, message_type):
    swarm = start_swarm()
    swarm.run_for(15)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    counter = itertools.count()
    filter_feed(
        swarm, lambda m: not isinstance(m, message_type) or swarm.now > 60 or next(counter) % 2
    )
    swarm.drain()
    assert next(counter) > 1


@pytest.mark.parametrize("delay_s", [4, 8])
def test_restarted_tablet_gets_the_map_despite_a_delay_in_each_direction(start_swarm, delay_s):
    swarm = start_swarm("radio.loss=0", "seed=1", "duration_s=20")
    swarm.run_for(20)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    delayed = deque()

    def delay_delivery(envelope):
        is_feed = isinstance(envelope.message, FeedViews | FeedStatus | FeedRequest | PositionBatch)
        if is_delayed := is_feed and TABLET_ID in (envelope.source, envelope.destination):
            delayed.append(envelope)
        return not is_delayed

    swarm.accept_delivery = delay_delivery
    feeds = get_receiver(swarm).feeds.values()
    while swarm.now < 100 and any(feed.unverified_tiles for feed in feeds):
        swarm.run_for(0.5)
        while delayed and delayed[0].t + delay_s <= swarm.now:
            swarm.inject(*delayed.popleft()[1:])
    assert all(feed.synced_at and not feed.unverified_tiles for feed in feeds)
    swarm.run_for(1)
    assert swarm.read_tablet_map().keys() == swarm.read_tiles().keys()


def test_late_statuses_and_requests_do_not_disturb_the_feed(start_swarm):
    swarm = start_swarm("radio.loss=0", "duration_s=30")
    swarm.run_for(12)
    for tiles in (swarm.placement.get_tiles(0)[:1], ()):
        swarm.get_node(TABLET_ID).set_priority_tiles(tiles)
        swarm.run_for(8)
    swarm.drain()
    late_envelopes = swarm.list_deliveries(FeedStatus | FeedRequest)
    assert {type(envelope.message) for envelope in late_envelopes} == {FeedStatus, FeedRequest}
    for envelope in reversed(late_envelopes):
        swarm.inject(*envelope[1:])
    injected_at = swarm.now
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(13)
    del swarm.simulator.control._is_drained
    for feed in get_receiver(swarm).feeds.values():
        assert feed.synced_at > injected_at + 1
        assert not (feed.outdated_tiles)
        assert not (feed.status.priority_checksum)
    swarm.drain()


def test_request_from_before_a_wipe_hides_no_tile(start_swarm):
    swarm = start_swarm()
    swarm.get_node(TABLET_ID).set_priority_tiles(range(swarm.plan.grid.tile_count))
    wait_for_sensors_to_stop(swarm)
    old_requests = swarm.list_deliveries(FeedRequest)
    stored_versions = tuple(
        StoredVersion(tile, version, Quality.FULL)
        for tile, (version, _) in swarm.read_tiles().items()
    )
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    filter_feed(swarm, lambda message: not isinstance(message, FeedViews))
    feeds = get_receiver(swarm).feeds
    swarm.wait_until(lambda: all(feed.status for feed in feeds.values()))
    assert old_requests
    for envelope in old_requests:
        feed = feeds[envelope.message.shard]
        request = replace(envelope.message, stored_versions=stored_versions, lost_sequence=99)
        swarm.inject(TABLET_ID, feed.leader_id, request)
        swarm.inject(TABLET_ID, feed.leader_id, replace(request, session_id=feed.status.session_id))
    filter_feed(swarm, lambda message: True)
    swarm.drain()


@pytest.mark.parametrize("is_mutated", [False, True])
def test_leader_that_no_member_answers_sends_a_new_boot_nothing(
    start_swarm, monkeypatch, is_mutated
):
    """It cannot know whether a successor has shown the earlier boot newer versions."""
    swarm = start_swarm("radio.loss=0", "duration_s=20")
    swarm.run_for(20)
    if is_mutated:
        mutations.tag_views_unconfirmed(monkeypatch)
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, GroupMessage)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(10)
    assert bool(swarm.read_tablet_views()) == is_mutated
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()


def test_version_of_a_tile_whose_deltas_and_view_are_all_lost_does_not_fall(start_swarm):
    swarm = start_swarm(*SWARM, "duration_s=25", "drain_s=400")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(45)
    versions = {view.tile: view.version for view in swarm.read_tablet_views()}
    for member in find_busiest_shard(swarm)[1]:
        swarm.simulator.kill_node(member)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(90)
    require_precondition(approve_stalls(swarm), "a recovery is offered")
    swarm.run_for(60)
    later_versions = {view.tile: view.version for view in swarm.read_tablet_views()}
    assert [tile for tile in versions if later_versions.get(tile, 0) < versions[tile]] == []


def test_restarted_tablet_is_not_sent_what_it_has_stored(start_swarm):
    swarm = start_swarm()
    swarm.drain()
    stored = swarm.read_tablet_map()
    swarm.restart_node(TABLET_ID)
    swarm.deliveries.clear()
    swarm.drain()
    assert swarm.list_deliveries(FeedRequest)
    assert list_views(swarm) == []
    assert swarm.read_tablet_map() == stored


@pytest.mark.parametrize("gain_m2", [0.0, 0.15])
def test_small_gains_reach_the_tablet_before_the_drain_ends(start_swarm, monkeypatch, gain_m2):
    swarm = start_swarm("building.floors=1", "swarm.drones=4", "duration_s=5", "drain_s=120")
    monkeypatch.setattr(type(swarm.model), "measure_gain", lambda *_: gain_m2)
    swarm.drain()


def test_mission_does_not_end_between_a_late_delta_and_its_view(start_swarm):
    """The tablet is idle, and the tile was refined so recently that its next view waits."""
    swarm = start_swarm("radio.loss=0")
    swarm.drain()
    tile = swarm.read_tablet_views()[-1].tile
    version = swarm.read_tiles()[tile][0]
    last = [e for e in swarm.list_deliveries(Submit) if e.message.tile == tile][-1]
    filter_feed(
        swarm, lambda message: not isinstance(message, FeedStatus) or swarm.now > start_s + 8
    )
    start_s, delta_id = swarm.now, replace(last.message.delta_id, sequence=10**6)
    swarm.inject(last.source, last.destination, replace(last.message, delta_id=delta_id))
    swarm.drain()
    assert swarm.read_tablet_map()[tile][0] == version + 1


def test_view_that_cannot_be_decoded_is_sent_again(start_swarm):
    swarm = start_swarm("radio.loss=0")
    swarm.drain()
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    tablet = swarm.get_node(TABLET_ID)
    tablet._views.decode_view = lambda coded: None
    swarm.deliveries.clear()
    swarm.wait_until(lambda: len(list_views(swarm)) > len(swarm.read_tiles()))
    assert not swarm.read_tablet_views()
    del tablet._views.decode_view
    swarm.drain()


def test_tile_is_resent_if_its_view_is_lost_before_a_disk_error(start_swarm):
    swarm = start_swarm()
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, FeedViews)
    wait_for_sensors_to_stop(swarm)
    swarm.run_for(20)
    requests = swarm.list_deliveries(FeedRequest)
    for replica in map(swarm.get_node, swarm.replica_ids):
        replica._service._handle_disk_error(swarm.now, sqlite3.OperationalError("disk I/O error"))
    for envelope in requests:
        swarm.inject(*envelope[1:])
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()
