"""When a scout writes."""

import math

import numpy as np
import pytest

from tilemesh.network.mesh import Relay
from tilemesh.nodes.coverage_messages import (
    COMPLETE_LEVEL,
    PAGE_TILE_COUNT,
    Coverage,
    encode_levels,
)
from tilemesh.nodes.feed_messages import Announcement, Credit
from tilemesh.nodes.scout.evidence import PendingTile
from tilemesh.nodes.scout.node import _MEMORY_MARGIN_BYTES
from tilemesh.nodes.scout.write_schedule import WriteClass

TOWER = ("building.floors=6", "swarm.drones=10", "swarm.replicas=6")


def find_write_time(scout, shard, pending):
    """Return when the first tile of `shard` is written, with evidence that was seen at 0 s."""
    scout._schedule.sensed_s = math.inf
    groups = scout._schedule.group_tiles(0, {scout._context.placement.get_tiles(shard)[0]: pending})
    candidates = groups[shard, WriteClass.FRESH]
    return next(
        now
        for now in range(300)
        if scout._schedule.select_batch(now, shard, WriteClass.FRESH, candidates)
    )


def test_evidence_waits_longer_if_it_is_small_distant_or_probably_mapped(start_swarm):
    swarm = start_swarm(*TOWER)
    scout, heights_m = swarm.get_node(swarm.scout_ids[0]), [c[2] for c in swarm.placement.centers]
    near, far = np.argmin(heights_m).item(), np.argmax(heights_m).item()
    large, small = (PendingTile(0, 0, 0, novelty_m2) for novelty_m2 in (4, 0.2))
    near_s = find_write_time(scout, near, large)
    assert near_s <= 2
    assert near_s < find_write_time(scout, far, large) < find_write_time(scout, near, small)

    from_transit = PendingTile(0, 0, 0, 4, is_transit=True)
    assert (
        5 * near_s
        < find_write_time(scout, near, from_transit)
        < find_write_time(scout, far, from_transit)
    )

    levels = encode_levels(np.full(PAGE_TILE_COUNT, COMPLETE_LEVEL, np.uint8))
    scout._forecast.handle_coverage(0, Coverage(near, 0, levels))
    assert 10 * near_s < find_write_time(scout, near, large) <= 240
    large.is_contradicted = True
    assert find_write_time(scout, near, large) == near_s


def test_smallest_gains_become_due_together_and_none_is_late(start_swarm):
    swarm = start_swarm(*TOWER)
    schedule = swarm.get_node(swarm.scout_ids[0])._schedule
    schedule.sensed_s, due_times_s = math.inf, {}
    pending_tiles = {seen_s: PendingTile(0, 0, seen_s, 0.05) for seen_s in range(0, 90, 10)}
    for now in range(600):
        schedule.mark_final_tiles(now, pending_tiles)
        due_times_s = {t: now for t, item in pending_tiles.items() if item.is_final} | due_times_s
    assert len(set(due_times_s.values())) <= 2
    assert all(300 < due_times_s[seen_s] - seen_s <= 480 for seen_s in pending_tiles)


def test_transit_evidence_waits_for_an_idle_channel_despite_a_permit(start_swarm, monkeypatch):
    swarm = start_swarm(*TOWER)
    scout, shard = swarm.get_node(swarm.scout_ids[0]), 0
    own, from_transit = PendingTile(0, 0, 0, 4), PendingTile(0, 0, 0, 4, is_transit=True)
    own_s, idle_s = (find_write_time(scout, shard, pending) for pending in (own, from_transit))
    monkeypatch.setattr("tilemesh.nodes.scout.write_schedule.has_permit", lambda context: True)
    assert find_write_time(scout, shard, from_transit) == own_s
    scout._mesh.get_load = lambda: 0.3
    assert find_write_time(scout, shard, from_transit) > 4 * idle_s
    assert find_write_time(scout, shard, own) == own_s


@pytest.mark.parametrize("send_redundant", ["false", "true"])
def test_minor_evidence_waits_no_longer_than_redundant_evidence(start_swarm, send_redundant):
    swarm = start_swarm(*TOWER, f"merge.send_redundant={send_redundant}")
    schedule, tile = swarm.get_node(swarm.scout_ids[0])._schedule, swarm.placement.get_tiles(0)[0]
    minor_class = WriteClass.REDUNDANT if send_redundant == "true" else WriteClass.FRESH
    for pending, expected_class in [
        (PendingTile(0, 0, 0, 0.16), minor_class),
        (PendingTile(0, 0, 0, 9, is_transit=True), minor_class),
        (PendingTile(0, 0, 0, 9), WriteClass.FRESH),
        (PendingTile(0, 0, 0, 9, is_transit=True, is_contradicted=True), WriteClass.FRESH),
    ]:
        assert list(schedule.group_tiles(0, {tile: pending})) == [(0, expected_class)]


@pytest.mark.parametrize("is_neighbour", [False, True])
def test_redundant_writes_to_one_neighbour_leave_room_for_another(start_swarm, is_neighbour):
    swarm = start_swarm(*TOWER, "merge.send_redundant=true")
    scout, write_class = swarm.get_node(swarm.scout_ids[0]), WriteClass.REDUNDANT
    scout._mesh.get_relay = lambda node_id: is_neighbour or None
    for tile in swarm.placement.get_tiles(0)[: write_class.window]:
        scout._writer.start_read(0.0, tile, write_class, write_class.write_priority)
    assert scout._writer.count_free_slots(1, write_class) == write_class.window * is_neighbour


def test_small_evidence_waits_longer_on_one_channel_than_on_sixteen(start_swarm):
    times_s = []
    for channel_count in 1, 16:
        swarm = start_swarm(*TOWER, "radio.shared_channel=true", f"radio.channels={channel_count}")
        scout = swarm.get_node(swarm.scout_ids[0])
        times_s.append(find_write_time(scout, 0, PendingTile(0, 0, 0, 8)))
    assert times_s[0] > 2 * times_s[1]


def test_empty_space_in_the_search_box_does_not_delay_writes(start_swarm):
    swarm = start_swarm("building.search_bounds=[[0, 0, 0], [120, 120, 21]]")
    swarm.run_for(30)
    assert swarm.read_history("ack")


@pytest.mark.parametrize("kept_flag", ["is_contradicted", "is_backlog"])
def test_scout_sheds_evidence_from_transit_instead_of_writing_it_early(start_swarm, kept_flag):
    swarm = start_swarm(*TOWER)
    scout = swarm.get_node(swarm.scout_ids[0])
    evidence = scout._evidence
    swarm.wait_until(lambda: scout._is_attached and len(evidence.pending) >= 4)
    while evidence.pack_buffer() or scout._appearance.store.release_bulk():
        pass
    own_tile, kept_tile, *transit_tiles = evidence.pending
    for tile, pending in evidence.pending.items():
        pending.is_transit, pending.is_contradicted = tile != own_tile, False
    setattr(evidence.pending[kept_tile], kept_flag, True)

    scout._available_memory_bytes = scout.get_memory_bytes() + _MEMORY_MARGIN_BYTES - 1
    scout._enforce_memory_limit(swarm.now)
    assert list(evidence.pending) == [own_tile, kept_tile, *transit_tiles[1:]]
    assert not scout._schedule.is_memory_low(swarm.now)

    while evidence.shed_transit_tile():
        pass
    assert list(evidence.pending) == [own_tile, kept_tile]
    counts = evidence.get_sample_counts()
    assert counts["shed"] > 0
    assert counts.pop("observed") == sum(counts.values())


def test_evidence_waits_longer_at_a_high_price_or_behind_long_queues(start_swarm):
    swarm = start_swarm(*TOWER)
    scout, times_s = swarm.get_node(swarm.scout_ids[0]), []
    for price, delay_s in (1, 0), (1000, 0), (1000, 10):
        payload = Announcement(0, Credit(1, 1, False, False, price)).encode()
        scout._mesh.get_announcement = lambda tablet_id, payload=payload: payload
        scout._mesh.get_path_delay_s = lambda tablet_id, delay_s=delay_s: delay_s
        times_s.append(find_write_time(scout, 0, PendingTile(0, 0, 0, 0.5)))
    assert 2 * times_s[0] < times_s[1] < times_s[2] / 1.5


@pytest.mark.parametrize("is_transit", [False, True])
@pytest.mark.parametrize("has_landed_member", [False, True])
def test_surveying_scout_starts_a_shard_whose_first_leader_still_flies(
    start_swarm, is_transit, has_landed_member
):
    swarm = start_swarm(*TOWER)
    scout, shard = swarm.get_node(swarm.scout_ids[0]), 0
    leader, follower, _ = swarm.placement.members[shard]
    relays = {
        leader: Relay(leader, swarm.placement.centers[shard], False, 1),
        follower: Relay(follower, (0.0, 0.0, 15.0), has_landed_member, 1),
    }
    scout._mesh.list_relays, scout._mesh.get_relay = lambda: list(relays.values()), relays.get
    write_s = find_write_time(scout, shard, PendingTile(0, 0, 0, 9, is_transit=is_transit))
    assert (write_s <= 2) == (has_landed_member and not is_transit)
    assert write_s <= 2 or write_s > 15
