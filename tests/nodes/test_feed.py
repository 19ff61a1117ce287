import sqlite3

import pytest
from msgspec.structs import replace

from tilemesh.nodes.feed_messages import FeedAck, FeedStatus, FeedViews, StoredVersion, Subscribe
from tilemesh.protocol.messages import Quality, Submit
from tilemesh.protocol.mission import TABLET_ID


def list_views(swarm):
    return [view for e in swarm.list_deliveries(FeedViews) for view in e.message.views]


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
    subscriptions = swarm.get_node(TABLET_ID)._subscriptions.values()
    for subscription in subscriptions:
        subscription.poll = lambda now, _, poll=subscription.poll: poll(now, False)
    wait_for_sensors_to_stop(swarm)
    geometry = swarm.read_tablet_map()
    assert len(geometry) > len(swarm.read_tiles()) / 2
    assert {view.quality for view in list_views(swarm)} == {Quality.GEOMETRY}

    for subscription in subscriptions:
        del subscription.poll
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
    shard_tiles = swarm.placement.get_tiles(
        swarm.placement.tile_shards[first.message.views[0].tile]
    )
    swarm.simulator.kill_node(first.source)
    swarm.wait_until(
        lambda: any(
            e.source != first.source and e.message.views[0].tile in shard_tiles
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


@pytest.mark.parametrize("message_type", [FeedViews, FeedAck, FeedStatus, Subscribe])
def test_feed_survives_the_loss_of_half_of_its_messages(start_swarm, message_type):
    swarm = start_swarm()
    dropped = []

    def drop_alternately(envelope):
        if not isinstance(envelope.message, message_type) or swarm.now > 60:
            return True
        is_dropped = len(dropped) <= len(swarm.list_deliveries(message_type))
        dropped.extend([envelope] * is_dropped)
        return not is_dropped

    swarm.accept_delivery = drop_alternately
    swarm.drain()
    assert dropped


def test_delayed_ack_from_before_a_wipe_hides_no_tile(start_swarm):
    swarm = start_swarm()
    wait_for_sensors_to_stop(swarm)
    old_acks = swarm.list_deliveries(FeedAck)
    stored_versions = tuple(
        StoredVersion(tile, version, Quality.FULL)
        for tile, (version, _) in swarm.read_tiles().items()
    )
    swarm.deliveries.clear()
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, FeedViews)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    shard_count = len(swarm.placement.members)
    swarm.wait_until(
        lambda: len({e.message.shard for e in swarm.list_deliveries(FeedStatus)}) == shard_count
    )
    for envelope in old_acks:
        for replica_id in swarm.replica_ids:
            swarm.inject(
                TABLET_ID, replica_id, replace(envelope.message, stored_versions=stored_versions)
            )
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()


def test_restarted_tablet_is_not_sent_what_it_has_stored(start_swarm):
    swarm = start_swarm()
    swarm.drain()
    stored = swarm.read_tablet_map()
    swarm.restart_node(TABLET_ID)
    swarm.deliveries.clear()
    swarm.drain()
    assert swarm.list_deliveries(Subscribe)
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
    swarm.accept_delivery = lambda e: not isinstance(e.message, FeedStatus) or e.t > start_s + 8
    start_s, delta_id = swarm.now, replace(last.message.delta_id, sequence=10**6)
    swarm.inject(last.source, last.destination, replace(last.message, delta_id=delta_id))
    swarm.drain()
    assert swarm.read_tablet_map()[tile][0] == version + 1


def test_rejected_view_is_reported_although_the_subscription_was_repeated(start_swarm):
    """The first statuses are lost, so the tablet subscribes again between a batch and its ack."""
    swarm = start_swarm("radio.loss=0")
    swarm.drain()
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    tablet = swarm.get_node(TABLET_ID)
    tablet.set_priority_tiles(range(swarm.plan.grid.tile_count))
    tablet._views.decode_view = lambda coded: None
    swarm.deliveries.clear()

    def is_repeated():
        subscriptions = [e.message for e in swarm.list_deliveries(Subscribe)]
        return len(subscriptions) > len(set(subscriptions))

    swarm.accept_delivery = lambda e: not isinstance(e.message, FeedStatus) or is_repeated()
    swarm.wait_until(is_repeated)
    assert list_views(swarm)
    del tablet._views.decode_view
    swarm.drain()


def test_tile_is_resent_if_its_view_times_out_during_a_disk_error(start_swarm):
    swarm = start_swarm()
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, FeedViews)
    wait_for_sensors_to_stop(swarm)
    swarm.run_for(20)
    for replica_id in swarm.replica_ids:
        replica = swarm.get_node(replica_id)
        for subscription in replica._feed._subscriptions.values():
            for sequence, batch in subscription.batches.items():
                subscription.batches[sequence] = batch._replace(sent_s=swarm.now - 60)
        replica._service._handle_disk_error(swarm.now, sqlite3.OperationalError("disk I/O error"))
        replica._feed.poll(swarm.now)
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()


def test_subscription_of_a_large_shard_fits_a_message(start_swarm):
    """The operator selects all of 12,288 tiles, and the tablet holds a view of each."""
    swarm = start_swarm()
    tablet = swarm.get_node(TABLET_ID)
    swarm.wait_until(lambda: swarm.read_tablet_views() and tablet._subscriptions[0].contact_s)
    entry = tablet._views.get_entry(swarm.read_tablet_views()[0].tile)
    entry = entry._replace(name=replace(entry.name, version=300))
    tiles = tuple(range(8192, 12_288))
    for tile in tiles:
        tablet._views.store_entry(tile, entry)
    tablet._subscriptions[0]._tiles = tiles
    tablet.set_priority_tiles(tiles)
    stored_version = StoredVersion(tiles[-1], 300, entry.name.quality)
    swarm.wait_until(
        lambda: any(
            stored_version in e.message.stored_versions for e in swarm.list_deliveries(FeedAck)
        )
    )
